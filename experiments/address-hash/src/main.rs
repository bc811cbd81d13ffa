//! Times the candidates for the account table's hash: `cargo run --release`.

use std::{
    hash::{BuildHasher, RandomState},
    hint::black_box,
    time::Instant,
};

use aes::{
    Aes128,
    cipher::{BlockCipherEncrypt, KeyInit},
};

const KEY_COUNT: u64 = 4096;
const ROUND_COUNT: usize = 2001;

/// Prints the time per key of the fastest and the median round. A round is shorter than a time slice.
fn measure_hash(name: &str, hash_key: impl Fn(u64) -> u64) {
    let measure_round = |_| {
        let start_time = Instant::now();
        black_box((0..KEY_COUNT).map(|key| hash_key(black_box(key))).fold(0, u64::wrapping_add));
        start_time.elapsed().as_nanos() as f64 / KEY_COUNT as f64
    };
    let mut times = Vec::from_iter((0..ROUND_COUNT).map(measure_round));
    times.sort_by(f64::total_cmp);
    println!("{name}: minimum {:.1} ns, median {:.1} ns", times[0], times[ROUND_COUNT / 2]);
}

fn main() {
    let (fold, sip) = (foldhash::quality::RandomState::default(), RandomState::new());
    let cipher = Aes128::new(&black_box([7; 16]).into());
    let build_address = |key: u64| {
        let mut address = [0; 32];
        address[..8].copy_from_slice(&key.to_le_bytes());
        black_box(address)
    };
    measure_hash("foldhash, prefix", |key| fold.hash_one(key));
    measure_hash("SipHash-1-3, prefix", |key| sip.hash_one(key));
    measure_hash("AES-128, prefix", |key| {
        let mut block = u128::from(key).to_le_bytes().into();
        cipher.encrypt_block(&mut block);
        u128::from_le_bytes(block.into()) as u64
    });
    measure_hash("foldhash, 32 bytes", |key| fold.hash_one(build_address(key)));
    measure_hash("SipHash-1-3, 32 bytes", |key| sip.hash_one(build_address(key)));
}
