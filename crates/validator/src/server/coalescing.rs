//! Coalesces the wake-ups of the thread that serves unlisted connections, while they request votes.
//!
//! Such clients send batches of one, and a wake-up of this thread and of the state machine's costs more
//! than the vote. So after one of them, the thread sleeps before it polls its sockets again. It then
//! reads all requests that have arrived, and writes each connection's replies together.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

/// The shortest interval between two verifications of unlisted clients' batches, for which a request
/// would otherwise wait in the state machine.
const POLL_DELAY: Duration = Duration::from_millis(4);

#[derive(Default)]
pub struct WakeUpCoalescer {
    has_vote_request: AtomicBool,
}

impl WakeUpCoalescer {
    /// Records a vote request with `transfer_count` transfers from an unlisted connection. An unlisted
    /// gateway's larger batches are coalesced already.
    pub fn record_vote_request(&self, transfer_count: usize) {
        self.has_vote_request.fetch_or(transfer_count == 1, Ordering::Relaxed);
    }

    /// Returns how long the thread sleeps, now that it has no task to run.
    pub fn take_poll_delay(&self) -> Duration {
        match self.has_vote_request.swap(false, Ordering::Relaxed) {
            true => POLL_DELAY,
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_poll_after_a_batch_of_one_is_delayed() {
        let coalescer = WakeUpCoalescer::default();
        coalescer.record_vote_request(300);
        assert_eq!(coalescer.take_poll_delay(), Duration::ZERO);
        [1, 1, 300].into_iter().for_each(|count| coalescer.record_vote_request(count));
        assert_eq!(coalescer.take_poll_delay(), POLL_DELAY);
        assert_eq!(coalescer.take_poll_delay(), Duration::ZERO);
    }
}
