//! The network, the valid values and the memory bound that the targets share.

use std::sync::LazyLock;

use quorumpay_protocol::{Address, Certificate, Record, SigningKey, testing::TestNetwork};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const VALIDATOR_COUNT: usize = 4;
/// The supply is `u64::MAX`, so that sums reach the edge of overflow.
const BALANCES: [u64; 4] = [1000, 1000, 10, u64::MAX - 2010];
/// A decoder may reserve one list of the greatest length at each of a few nesting levels.
const FIXED_MEMORY_BYTES: u64 = 4 << 20;
/// The decoded size of the smallest list item, with the slack of a growing vector.
const MEMORY_BYTES_PER_INPUT_BYTE: u64 = 128;

pub static TEST: LazyLock<TestNetwork> =
    LazyLock::new(|| TestNetwork::new(VALIDATOR_COUNT, &BALANCES));
/// The funded accounts, and two that the genesis lacks.
pub static ACCOUNT_KEYS: LazyLock<[SigningKey; 6]> =
    LazyLock::new(|| std::array::from_fn(TestNetwork::derive_account_key));
/// A certified batch whose transfers all apply to the genesis.
pub static RECORD: LazyLock<Record> = LazyLock::new(|| {
    TEST.certify_batch(&[
        TEST.sign_transfer(0, 0, &[(1, 5), (4, 6), (5, 7)]),
        TEST.sign_transfer(1, 0, &[(0, 300)]),
        TEST.sign_transfer(3, 0, &[(2, 1 << 63)]),
    ])
});

pub fn get_address(account: usize) -> Address {
    Address::from(&ACCOUNT_KEYS[account])
}

/// Returns the certificate of the first transfer of [`RECORD`].
pub fn extract_certificate() -> Certificate {
    let hashed = RECORD.clone().verify(&TEST.network).expect("the record is valid");
    hashed.extract_certificate(0).expect("the record has a transfer")
}

/// Returns the seeds of a target that reads its input as a sequence of choices.
pub fn generate_random_seeds() -> Vec<Vec<u8>> {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let generate_seed = |index: usize| {
        let mut seed = vec![0; 64 * index];
        rng.fill_bytes(&mut seed);
        seed
    };
    (1..=32).map(generate_seed).collect()
}

/// Runs `decode`, and asserts that its peak heap usage is at most linear in the length of `input`.
pub fn limit_memory<T>(input: &[u8], decode: impl FnOnce() -> T) -> T {
    let mut result = None;
    let peak_bytes = allocation_counter::measure(|| result = Some(decode())).bytes_max;
    let limit = FIXED_MEMORY_BYTES + MEMORY_BYTES_PER_INPUT_BYTE * input.len() as u64;
    assert!(peak_bytes <= limit, "{} input bytes took {peak_bytes} heap bytes", input.len());
    result.expect("measure calls its argument")
}
