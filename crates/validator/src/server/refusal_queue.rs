//! Delays the refusals of a connection that floods, because each invites a retry.

use std::{mem, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

/// Each refusal delays its connection's next ones by this much, beyond a burst of 750.
const DELAY_PER_REFUSAL: Duration = Duration::from_millis(4);
const BURST_DURATION: Duration = Duration::from_secs(3);
/// With the rate of shedding, this bounds all queues together to about 500,000 ids for each class.
const MAX_DELAY: Duration = Duration::from_secs(20);

/// The ids of one connection's shed requests.
#[derive(Default)]
pub struct RefusalQueue {
    state: Mutex<State>,
    id_pushed: Notify,
}

#[derive(Default)]
struct State {
    ids: Vec<u64>,
    /// When the whole burst is available again.
    refill_time: Option<Instant>,
}

impl RefusalQueue {
    pub fn push_id(&self, id: u64) {
        self.state.lock().ids.push(id);
        self.id_pushed.notify_one();
    }

    /// Waits until refusals are due, and returns all that are queued.
    pub async fn take_ids(&self) -> Vec<u64> {
        self.id_pushed.notified().await;
        let refill_time = self.state.lock().refill_time.unwrap_or_else(Instant::now);
        if refill_time > Instant::now() + BURST_DURATION {
            sleep_until(refill_time - BURST_DURATION).await;
        }
        let (mut state, now) = (self.state.lock(), Instant::now());
        let refill_time = refill_time.max(now) + DELAY_PER_REFUSAL * state.ids.len() as u32;
        state.refill_time = Some(refill_time.min(now + BURST_DURATION + MAX_DELAY));
        mem::take(&mut state.ids)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refusals_beyond_the_burst_delay_the_next_ones_up_to_the_maximum() {
        let queue = RefusalQueue::default();
        for (count, expected_delay_s) in [(500, 0), (500, 0), (10_000, 1), (1, 20)] {
            let start_time = Instant::now();
            (0..count).for_each(|id| queue.push_id(id));
            assert_eq!(queue.take_ids().await, Vec::from_iter(0..count));
            assert_eq!(start_time.elapsed(), Duration::from_secs(expected_delay_s));
        }
    }
}
