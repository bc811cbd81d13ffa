//! Coalesces the wake-ups of the thread that serves unlisted connections, while they request votes.
//!
//! Such clients send batches of one, and a wake-up of this thread and of the state machine's costs more
//! than the vote. So after one of them, the thread sleeps before it polls its sockets again. It then
//! reads all requests that have arrived, and writes each connection's replies together.

use std::{
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::machine::compute_public_interval;

/// The thread also serves catch-up, whose round trips this lengthens.
const MAX_POLL_DELAY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct WakeUpCoalescer {
    vote_request_count: AtomicU32,
    /// Until then, a flooding connection waits for its next round.
    flood_end_time: Mutex<Option<Instant>>,
}

impl WakeUpCoalescer {
    /// Records a vote request with `transfer_count` transfers from an unlisted connection. An unlisted
    /// gateway's larger batches are coalesced already.
    pub fn record_vote_request(&self, transfer_count: usize) {
        self.vote_request_count.fetch_add((transfer_count == 1).into(), Ordering::Relaxed);
    }

    /// Waits for the next round of a flooding connection, each of whose packets would wake the thread meanwhile.
    pub async fn wait_for_round(&self, round_time: Instant) {
        let extend_flood =
            |end_time: &mut Option<Instant>| *end_time = Some(round_time).max(*end_time);
        extend_flood(&mut self.flood_end_time.lock());
        sleep_until(round_time).await;
    }

    /// Returns how long the thread sleeps, now that it has no task to run. A request would otherwise
    /// spend that time in the state machine, until the next verification.
    pub fn take_poll_delay(&self) -> Duration {
        match self.vote_request_count.swap(0, Ordering::Relaxed) {
            _ if self.flood_end_time.lock().is_some_and(|time| Instant::now() < time) => {
                MAX_POLL_DELAY
            }
            0 => Duration::ZERO,
            count => compute_public_interval(count).min(MAX_POLL_DELAY),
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
        assert_eq!(coalescer.take_poll_delay(), Duration::from_millis(4));
        (0..100).for_each(|_| coalescer.record_vote_request(1));
        assert_eq!(coalescer.take_poll_delay(), MAX_POLL_DELAY);
        assert_eq!(coalescer.take_poll_delay(), Duration::ZERO);
    }
}
