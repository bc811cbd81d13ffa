//! Prints the single-thread cost of verification, signing and hashing on each backend.
//!
//! Usage: `cargo run --release -p quorumpay-crypto --example throughput [BACKEND]`
//!
//! Each figure is the median time of the calls in 100 ms. Successive calls take different inputs
//! from a pool of distinct keys, and every verification result is checked.

use std::hint::black_box;
use std::time::{Duration, Instant};

use quorumpay_crypto::{
    Backend, HashBatch, MISSING_HINT, PreparedKeys, PreparedSignature, SignedDigest, SigningKey,
    sha256,
};

const POOL_SIZE: usize = 16_384;
const COMMITTEE_SIZE: usize = 40;
const QUORUM_SIZE: usize = 27;
const MEASUREMENT_DURATION: Duration = Duration::from_millis(100);

fn main() {
    let requested_name = std::env::args().nth(1);
    let keys: Vec<_> =
        (0..POOL_SIZE).map(|index| SigningKey::from_seed(&derive_bytes("seed", index))).collect();
    for backend in Backend::list_supported() {
        if requested_name.as_ref().is_none_or(|name| name == backend.get_name()) {
            println!("{}", backend.get_name());
            report_distinct_keys(backend, &keys);
            report_prepared_keys(backend, &keys[..COMMITTEE_SIZE]);
            report_hashing(backend);
        }
    }
    let signing_time = measure_chunks(&keys, 1, |keys| {
        black_box(keys[0].sign(&[0; 32]));
    });
    println!("sign: {signing_time:.1} us");
}

fn derive_bytes(label: &str, index: usize) -> [u8; 32] {
    sha256(&[label.as_bytes(), &index.to_le_bytes()])
}

/// The median microseconds that `operation` takes for `chunk_size` consecutive `items`.
fn measure_chunks<T>(items: &[T], chunk_size: usize, operation: impl Fn(&[T])) -> f64 {
    let deadline = Instant::now() + MEASUREMENT_DURATION;
    let mut durations = Vec::new();
    for chunk in items.chunks_exact(chunk_size).cycle() {
        let start = Instant::now();
        operation(black_box(chunk));
        durations.push(start.elapsed());
        if start > deadline && durations.len() >= 3 {
            break;
        }
    }
    durations.sort();
    durations[durations.len() / 2].as_secs_f64() * 1e6
}

fn print_row(label: &str, sizes: &[usize], measure: impl Fn(usize) -> f64) {
    let cells: Vec<_> = sizes.iter().map(|&size| format!("{size}: {:.2}", measure(size))).collect();
    println!("  {label}\n    {}", cells.join(" | "));
}

fn report_distinct_keys(backend: Backend, keys: &[SigningKey]) {
    let pool: Vec<_> = keys
        .iter()
        .enumerate()
        .map(|(index, key)| {
            let digest = derive_bytes("digest", index);
            SignedDigest { public_key: key.get_public_key(), digest, signature: key.sign(&digest) }
        })
        .collect();
    let sizes = [1, 8, 32, 64, 128, 256, 512, 1024, 2048, 4096];
    print_row("verify_batch, us per signature by batch size", &sizes, |size| {
        measure_chunks(&pool, size, |batch| assert!(backend.verify_batch(batch))) / size as f64
    });

    let mut hints = vec![MISSING_HINT; POOL_SIZE];
    assert!(backend.verify_batch_with_hints(&pool, &mut hints));
    for (label, hints) in [
        ("missing hints, which it produces", vec![MISSING_HINT; POOL_SIZE]),
        ("wrong hints", vec![[7; 32]; POOL_SIZE]),
        ("correct hints", hints),
    ] {
        let pairs: Vec<_> = pool.chunks(1024).zip(hints.chunks(1024)).collect();
        print_row(&format!("the same with {label}"), &[32, 256, 1024], |size| {
            let microseconds = measure_chunks(&pairs, 1, |pair| {
                let (batch, mut hints) = (pair[0].0, pair[0].1.to_vec());
                for (batch, hints) in batch.chunks(size).zip(hints.chunks_mut(size)) {
                    assert!(backend.verify_batch_with_hints(batch, hints));
                }
            });
            microseconds / 1024.0
        });
    }

    print_row("find_invalid, us per signature of 1024 by forgery count", &[1, 16], |count| {
        let expected: Vec<_> = (0..1024).step_by(1024 / count).collect();
        let mut forged_pool = pool.clone();
        forged_pool.iter_mut().step_by(1024 / count).for_each(|signed| signed.digest[0] ^= 1);
        let find_forgeries = |batch: &[_]| assert_eq!(backend.find_invalid(batch), expected);
        measure_chunks(&forged_pool, 1024, find_forgeries) / 1024.0
    });
}

fn report_prepared_keys(backend: Backend, keys: &[SigningKey]) {
    let public_keys: Vec<_> = keys.iter().map(SigningKey::get_public_key).collect();
    let prepared_keys = PreparedKeys::with_backend(backend, &public_keys);
    let pool: Vec<_> = (0..POOL_SIZE / 4)
        .map(|index| {
            let (key_index, digest) = (index % keys.len(), derive_bytes("vote", index));
            PreparedSignature { key_index, digest, signature: keys[key_index].sign(&digest) }
        })
        .collect();
    let measure =
        |size| measure_chunks(&pool, size, |batch| assert!(prepared_keys.verify_batch(batch)));
    print_row("prepared keys, us per call by signature count", &[1, 4, 8], measure);
    print_row("27 of 40 prepared keys, us per certificate by count", &[1, 2, 4, 16], |count| {
        measure(count * QUORUM_SIZE) / count as f64
    });
}

fn report_hashing(backend: Backend) {
    let pool: Vec<_> = (0..POOL_SIZE).map(|index| derive_bytes("message", index)).collect();
    report_hash_batch("41-byte", backend, &pool, |batch, bytes| {
        batch.push(&[&[0], bytes, &[1; 8]])
    });
    report_hash_batch("65-byte", backend, &pool, |batch, bytes| batch.push(&[&[0], bytes, bytes]));
}

fn report_hash_batch(
    label: &str,
    backend: Backend,
    pool: &[[u8; 32]],
    push_message: impl Fn(&mut HashBatch, &[u8; 32]),
) {
    // Each timed call hashes 1024 messages, so that reading the clock is negligible.
    const MESSAGE_COUNT: usize = 1024;
    print_row(
        &format!("HashBatch, ns per {label} message by count"),
        &[1, 4, 8, 16, 1024],
        |count| {
            let microseconds = measure_chunks(pool, MESSAGE_COUNT, |messages| {
                for chunk in messages.chunks(count) {
                    let mut batch = HashBatch::with_backend(backend, count);
                    chunk.iter().for_each(|bytes| push_message(&mut batch, bytes));
                    black_box(batch.finish());
                }
            });
            microseconds * 1e3 / MESSAGE_COUNT as f64
        },
    );
}
