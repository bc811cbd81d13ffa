//! The signature checks of admitted operations, as a job that the machine's host runs on any thread.
//!
//! Verification precedes everything that is keyed by a transfer id, so a forgery can neither displace the
//! honest transfer with its id nor share that transfer's outcome.

use std::{sync::Arc, time::Duration};

use quorumpay_client::{Completion, Operation, VerifiedOperation, verify_operations};
use quorumpay_crypto::Backend;
use quorumpay_protocol::Network;
use rayon::prelude::*;

use super::{OpenOperation, PAYMENT_BYTES, admission::Class};

/// Waking another thread costs about 50 µs, so it gets at least this much work.
const MIN_CHUNK_DURATION: Duration = Duration::from_micros(600);

/// The operations of one admission. Their class admits no others until the machine has the result.
#[must_use]
pub struct VerificationJob<T> {
    pub(super) network: Arc<Network>,
    pub(super) unix_time: Duration,
    pub(super) class: Class,
    pub(super) cost: usize,
    pub(super) operations: Vec<(OpenOperation<T>, Operation)>,
}

/// The argument of [`GatewayMachine::handle_verification`](super::GatewayMachine::handle_verification).
#[must_use]
pub struct VerificationResult<T> {
    pub(super) class: Class,
    pub(super) cost: usize,
    /// In the order of admission.
    pub(super) chunks: Vec<VerifiedChunk<OpenOperation<T>>>,
}

/// The valid operations, and the replies to the others.
type VerifiedChunk<T> = (Vec<(T, VerifiedOperation)>, Vec<Completion<T>>);

impl<T: Send> VerificationJob<T> {
    /// Returns whether the job is too short to be worth the wake-ups of another thread.
    pub fn is_short(&self) -> bool {
        self.count_chunks() == 0
    }

    /// Returns the size of the job, in the signatures of ordinary payments.
    pub fn estimate_signature_count(&self) -> usize {
        if self.class.is_read() { 0 } else { self.cost / PAYMENT_BYTES }
    }

    /// Verifies on the calling thread.
    pub fn run(self) -> VerificationResult<T> {
        let chunks = vec![verify_operations(&self.network, self.unix_time, self.operations)];
        VerificationResult { class: self.class, cost: self.cost, chunks }
    }

    /// Divides a long job among the threads of the current Rayon pool.
    pub fn run_in_parallel(self) -> VerificationResult<T> {
        let chunk_count = self.count_chunks().min(rayon::current_num_threads());
        if chunk_count < 2 {
            return self.run();
        }
        let Self { network, unix_time, class, cost, operations } = self;
        let chunk_length = operations.len().div_ceil(chunk_count).max(1);
        let chunks = operations.into_par_iter().chunks(chunk_length);
        let chunks = chunks.map(|chunk| verify_operations(&network, unix_time, chunk)).collect();
        VerificationResult { class, cost, chunks }
    }

    fn count_chunks(&self) -> usize {
        let signature_duration = Backend::get_selected().estimate_signature_duration();
        let duration = signature_duration * self.estimate_signature_count() as u32;
        duration.div_duration_f32(MIN_CHUNK_DURATION) as usize
    }
}
