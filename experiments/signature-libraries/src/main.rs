//! Times Commonware's AVX-512 Ed25519 verifier and SHA-256 alternately with `quorumpay-crypto`.
//! Both start from encoded bytes. Run with `cargo run --release`; see
//! `journal/signature-verification.md` and `journal/hashing.md`.

use std::hint::black_box;
use std::time::Instant;

use commonware_codec::{Copying, ReadExt};
use commonware_cryptography::{BatchEntry, BatchVerifier, Hasher, Sha256};
use commonware_cryptography_curve25519::signing::{SigningKey, VerifyingKey};
use commonware_parallel::Sequential;
use quorumpay_crypto::{HashBatch, SignedDigest, sha256};

const POOL_SIZE: usize = 16_384;

/// The median nanoseconds per item of each operation, alternating over the chunks of the pool.
fn compare(chunk_size: usize, operations: [&dyn Fn(std::ops::Range<usize>); 2]) -> [f64; 2] {
    let mut samples = [Vec::new(), Vec::new()];
    for offset in (0..POOL_SIZE).step_by(chunk_size).cycle().take(101) {
        for (operation, samples) in operations.iter().zip(&mut samples) {
            let start = Instant::now();
            operation(offset..offset + chunk_size);
            samples.push(start.elapsed());
        }
    }
    samples.map(|mut samples| {
        samples.sort();
        samples[samples.len() / 2].as_secs_f64() * 1e9 / chunk_size as f64
    })
}

fn main() {
    let (mut library_pool, mut kernel_pool) = (Vec::new(), Vec::new());
    for index in 0..POOL_SIZE {
        let seed = sha256(&[&index.to_le_bytes()]);
        let digest = sha256(&[&seed]);
        let key = SigningKey::read(&mut Copying(&seed)).unwrap();
        library_pool.push((key.verifying_key().to_vec(), digest, key.sign(b"", &digest)));
        let key = quorumpay_crypto::SigningKey::from_seed(&seed);
        let (public_key, signature) = (key.get_public_key(), key.sign(&digest));
        kernel_pool.push(SignedDigest { public_key, digest, signature });
    }
    // Decoding only copies the bytes: the library decompresses keys during verification.
    let library_keys: Vec<_> = library_pool
        .iter()
        .map(|(key, ..)| VerifyingKey::read(&mut Copying(key)).unwrap())
        .collect();

    for size in [1, 8, 32, 64, 128, 256, 512, 1024, 2048] {
        let verify_with_library = |range: std::ops::Range<usize>| {
            let items: Vec<_> = range.map(|i| (&library_keys[i], &library_pool[i])).collect();
            assert!(VerifyingKey::verify_batch(
                &mut rand::rng(),
                &items,
                |_, (public_key, (_, message, signature))| BatchEntry {
                    namespace: b"",
                    message,
                    public_key,
                    signature,
                },
                &Sequential,
            ));
        };
        let [library, kernel] = compare(
            size,
            [&verify_with_library, &|range| {
                assert!(quorumpay_crypto::verify_batch(&kernel_pool[range]));
            }],
        );
        println!("verify {size}: library {library:.0} ns, kernel {kernel:.0} ns");
    }

    for length in [41, 65] {
        let messages: Vec<_> = (0..POOL_SIZE).map(|index| vec![index as u8; length]).collect();
        let hash_with_kernel = |range: std::ops::Range<usize>| {
            let mut batch = HashBatch::with_capacity(range.len());
            messages[range].iter().for_each(|message| batch.push(&[message]));
            black_box(batch.finish());
        };
        let hash_with_library = |range: std::ops::Range<usize>| {
            black_box(Sha256::hash_many(&messages[range], &Sequential));
        };
        let [library, kernel] = compare(1024, [&hash_with_library, &hash_with_kernel]);
        println!("hash {length} bytes: library {library:.1} ns, kernel {kernel:.1} ns");
    }
}
