//! Verifies the admitted operations of one poll together.
//!
//! Verification precedes everything that is keyed by a transfer id, so a forgery can neither displace the
//! honest transfer with its id nor share that transfer's outcome.

use std::time::Duration;

use quorumpay_client::{Completion, Operation, VerifiedOperation, verify_operations};
use quorumpay_crypto::Backend;
use quorumpay_protocol::Network;
use rayon::{ThreadPool, prelude::*};

/// Waking another thread costs about 50 µs, so it gets at least this much work.
const MIN_CHUNK_DURATION: Duration = Duration::from_micros(600);

/// Like [`verify_operations`], but a large number of signatures is divided among `threads`.
pub fn verify_in_parallel<T: Send>(
    threads: Option<&ThreadPool>,
    network: &Network,
    now: Duration,
    operations: Vec<(T, Operation)>,
) -> (Vec<(T, VerifiedOperation)>, Vec<Completion<T>>) {
    let duration = Backend::get_selected().estimate_signature_duration() * operations.len() as u32;
    let chunk_count = duration.div_duration_f32(MIN_CHUNK_DURATION) as usize;
    let Some(threads) = threads.filter(|_| chunk_count > 1) else {
        return verify_operations(network, now, operations);
    };
    let chunk_length = operations.len().div_ceil(chunk_count.min(threads.current_num_threads()));
    let chunks = operations.into_par_iter().chunks(chunk_length);
    let (valid, invalid): (Vec<_>, Vec<_>) =
        threads.install(|| chunks.map(|chunk| verify_operations(network, now, chunk)).unzip());
    (valid.into_iter().flatten().collect(), invalid.into_iter().flatten().collect())
}
