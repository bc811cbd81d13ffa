//! Batched hashing on every backend against the single-message function and a known digest.

use quorumpay_crypto::{Backend, HashBatch, Sha256, sha256};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

#[track_caller]
fn assert_batch_matches(lengths: &[usize], rng: &mut StdRng) {
    let messages: Vec<Vec<u8>> =
        lengths.iter().map(|&length| rng.random_iter().take(length).collect()).collect();
    let expected: Vec<_> = messages.iter().map(|message| sha256(&[message])).collect();
    for backend in Backend::list_supported() {
        let mut batch = HashBatch::with_backend(backend, rng.random_range(0..=lengths.len()));
        for message in &messages {
            let (head, tail) = message.split_at(rng.random_range(0..=message.len()));
            batch.push(&[head, &[], tail]);
        }
        assert_eq!(batch.finish(), expected, "{backend:?}, message lengths {lengths:?}");
    }
}

#[test]
fn every_interface_computes_the_standard_digest() {
    let expected = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    assert_eq!(hex::encode(sha256(&[b"a", b"", b"bc"])), expected);
    let mut hasher = Sha256::new();
    hasher.update(b"ab");
    hasher.update(b"c");
    assert_eq!(hex::encode(hasher.finalize()), expected);
    let mut batch = HashBatch::default();
    batch.push(&[b"abc"]);
    assert_eq!(hex::encode(batch.finish().concat()), expected);
}

#[test]
fn batches_match_at_every_length_and_count() {
    let mut rng = StdRng::seed_from_u64(256);
    for length in 0..=130 {
        for count in 0..=34 {
            assert_batch_matches(&vec![length; count], &mut rng);
        }
    }
}

#[test]
fn batches_of_mixed_lengths_keep_push_order() {
    let mut rng = StdRng::seed_from_u64(256);
    for count in [3, 20, 100, 4096] {
        let lengths: Vec<_> = (0..count).map(|_| rng.random_range(0..140)).collect();
        assert_batch_matches(&lengths, &mut rng);
    }
}
