//! The signature checks of admitted operations, as a job that the machine's host runs on any thread.
//!
//! Verification precedes everything that is keyed by a transfer id, so a forgery can neither displace the
//! honest transfer with its id nor share that transfer's outcome.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use quorumpay_client::{Completion, Operation, VerifiedOperation, verify_operations};
use quorumpay_crypto::Backend;
use quorumpay_protocol::Network;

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
    /// Returns whether the job is too short to be worth the wake-ups of another thread. That of restricted clients
    /// never is: a forgery makes it several times as long, and no batch must wait for it.
    pub fn is_short(&self) -> bool {
        self.class != Class::Restricted && self.count_chunks() == 0
    }

    /// Returns the size of the job, in the signatures of ordinary payments.
    pub fn estimate_signature_count(&self) -> usize {
        let is_signed = |(_, operation): &&(_, Operation)| matches!(operation, Operation::Preflight(signed) if signed.signature.is_some());
        match self.class {
            Class::Preflight => self.operations.iter().filter(is_signed).count(),
            class if class.is_read() => 0,
            _ => self.cost / PAYMENT_BYTES,
        }
    }

    /// Verifies on the calling thread.
    pub fn run(self) -> VerificationResult<T> {
        let chunks = vec![verify_operations(&self.network, self.unix_time, self.operations)];
        VerificationResult { class: self.class, cost: self.cost, chunks }
    }

    /// Starts the job on up to `thread_count` blocking threads of the current Tokio runtime. Unlike Rayon's, those do not
    /// spin, and each chunk wakes only one.
    pub(crate) fn spawn_chunks(
        self,
        thread_count: usize,
    ) -> impl Future<Output = VerificationResult<T>>
    where
        T: 'static,
    {
        let chunk_count = self.count_chunks().clamp(1, thread_count);
        let Self { network, unix_time, class, cost, mut operations } = self;
        let spawn_chunk = |remaining_count: usize| {
            let chunk = match remaining_count {
                1 => std::mem::take(&mut operations),
                _ => operations.split_off(operations.len() - operations.len() / remaining_count),
            };
            let network = network.clone();
            tokio::task::spawn_blocking(move || verify_operations(&network, unix_time, chunk))
        };
        let tasks = Vec::from_iter((1..=chunk_count).rev().map(spawn_chunk));
        async move {
            match try_join_all(tasks.into_iter().rev()).await {
                Ok(chunks) => VerificationResult { class, cost, chunks },
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down.
                Err(_) => std::future::pending().await,
            }
        }
    }

    fn count_chunks(&self) -> usize {
        let signature_duration = Backend::get_selected().estimate_signature_duration();
        let duration = signature_duration * self.estimate_signature_count() as u32;
        duration.div_duration_f32(MIN_CHUNK_DURATION) as usize
    }
}
