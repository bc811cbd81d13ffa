//! The threads that verify sender signatures in batches, across connections.
//!
//! Verification precedes everything that is keyed by a transfer id, so a forgery can neither
//! displace the honest transfer with its id nor share that transfer's outcome.

use std::{
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use flume::{Receiver, Sender};
use parking_lot::Mutex;
use quorumpay_client::{VerifiedOperation, verify_operations};
use quorumpay_protocol::Network;
use quorumpay_service::Clock;
use tokio::sync::mpsc;

use crate::session::{AdmissionPermit, GatewayState, VerificationJob};

/// Larger batches are hardly cheaper per signature, and would leave other threads idle.
const TARGET_BATCH_SIZE: usize = 512;
/// A smaller batch starts no sooner than this after the previous one. An idle gateway verifies at
/// once; a busy one adds half of this on average, and avoids the cost of tiny batches.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(1);

pub type VerifiedJob = Vec<(AdmissionPermit, VerifiedOperation)>;

struct JobQueue {
    jobs: Receiver<VerificationJob>,
    next_batch_time: Instant,
}

impl JobQueue {
    /// Returns `None` when every sender is dropped.
    fn take_batch(&mut self) -> Option<VerificationJob> {
        let mut batch = self.jobs.recv().ok()?;
        self.fill_batch(&mut batch);
        if batch.len() < TARGET_BATCH_SIZE {
            // One sleep instead of a wake-up for each arriving job.
            thread::sleep(self.next_batch_time.saturating_duration_since(Instant::now()));
            self.fill_batch(&mut batch);
        }
        self.next_batch_time = Instant::now() + MIN_BATCH_INTERVAL;
        Some(batch)
    }

    fn fill_batch(&self, batch: &mut VerificationJob) {
        while batch.len() < TARGET_BATCH_SIZE
            && let Ok(mut job) = self.jobs.try_recv()
        {
            batch.append(&mut job);
        }
    }
}

/// Starts the threads, which end when the returned sender and its clones are dropped. Both channels
/// hold only admitted operations, which the window bounds.
pub fn start_verifiers(
    thread_count: usize,
    network: &Arc<Network>,
    state: &Arc<GatewayState>,
) -> io::Result<(Sender<VerificationJob>, mpsc::UnboundedReceiver<VerifiedJob>)> {
    let (job_sender, jobs) = flume::unbounded();
    let (verified_sender, verified_jobs) = mpsc::unbounded_channel();
    let queue = Arc::new(Mutex::new(JobQueue { jobs, next_batch_time: Instant::now() }));
    for index in 0..thread_count {
        let (queue, network, state) = (queue.clone(), network.clone(), state.clone());
        let output = verified_sender.clone();
        let take_batch = move || queue.lock().take_batch();
        thread::Builder::new().name(format!("verifier-{index}")).spawn(move || {
            while let Some(mut batch) = take_batch() {
                let suspect = batch.extract_if(.., |(ticket, _)| ticket.session.has_forged());
                let suspect = suspect.collect();
                for job in
                    [batch, suspect].into_iter().filter(|job: &VerificationJob| !job.is_empty())
                {
                    let (valid, invalid) = verify_operations(&network, Clock::new().now(), job);
                    // The engine is gone only after a shutdown.
                    output.send(valid).ok();
                    invalid.iter().for_each(|completion| completion.tag.session.record_forgery());
                    state.send_completions(invalid);
                }
            }
        })?;
    }
    Ok((job_sender, verified_jobs))
}
