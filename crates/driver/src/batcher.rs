//! Decides when waiting transfers or reads leave as a batch.
//!
//! Queue 0 holds new items and first retries. It closes at once after an idle interval, and
//! otherwise at the next multiple of the batching delay since the Unix epoch, so that the batches
//! of all gateways reach a validator together and share a verification and an fdatasync.
//!
//! Later retries wait in queues whose delays double. That is their backoff, and it bounds the
//! batches that any number of failing items can cause to 125 per second. Those batches go to all
//! validators.

use std::{collections::VecDeque, time::Duration};

use quorumpay_protocol::limits::{MAX_BATCH_OUTPUTS, MAX_BATCH_TRANSFERS};
use quorumpay_sansio::Backoff;

use crate::{health::Health, round::Scope};

/// Queue 0, and one queue for each delay of `RETRY_BACKOFF`.
const QUEUE_COUNT: usize = 6;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(16), Duration::from_millis(256));

/// Items that leave together.
pub struct ClosedBatch<I> {
    pub items: Vec<I>,
    pub scope: Scope,
}

struct Queue<I> {
    /// Each item with its output count.
    items: VecDeque<(I, usize)>,
    output_count: usize,
    close_time: Option<Duration>,
}

impl<I> Queue<I> {
    fn is_full(&self) -> bool {
        self.items.len() >= MAX_BATCH_TRANSFERS || self.output_count >= MAX_BATCH_OUTPUTS
    }

    fn take_items(&mut self) -> Vec<I> {
        let mut items = Vec::with_capacity(self.items.len().min(MAX_BATCH_TRANSFERS));
        let mut capacity = MAX_BATCH_OUTPUTS;
        while items.len() < MAX_BATCH_TRANSFERS
            && let Some((item, count)) = self.items.pop_front_if(|(_, count)| *count <= capacity)
        {
            capacity -= count;
            self.output_count -= count;
            items.push(item);
        }
        self.close_time.take_if(|_| self.items.is_empty());
        items
    }
}

pub struct Batcher<I> {
    queues: [Queue<I>; QUEUE_COUNT],
    min_delay: Duration,
    delay: Duration,
    /// The time from which queue 0 counts as idle.
    idle_time: Duration,
}

impl<I> Batcher<I> {
    pub fn new(min_delay: Duration) -> Self {
        let create_queue = |_| Queue { items: VecDeque::new(), output_count: 0, close_time: None };
        let queues = std::array::from_fn(create_queue);
        Self { queues, min_delay, delay: min_delay, idle_time: Duration::ZERO }
    }

    pub fn push_item(&mut self, now: Duration, item: I, output_count: usize, retry_count: u8) {
        let index = usize::from(retry_count.saturating_sub(1)).min(QUEUE_COUNT - 1);
        let queue = &mut self.queues[index];
        queue.items.push_back((item, output_count));
        queue.output_count += output_count;
        queue.close_time.get_or_insert_with(|| match index {
            0 if now >= self.idle_time => now,
            0 => round_up_time(now, self.delay),
            _ => now + get_retry_delay(index),
        });
    }

    /// Returns a batch that is full or due, if there is one.
    pub fn close_batch(&mut self, now: Duration, health: &Health) -> Option<ClosedBatch<I>> {
        let is_due = |queue: &Queue<I>| queue.close_time.is_some_and(|time| time <= now);
        let index = match self.queues[0].is_full() {
            true => 0,
            false => self.queues.iter().position(is_due)?,
        };
        let items = self.queues[index].take_items();
        if index > 0 {
            // The wait grows with the backoff, so that the slowest honest validator is heard.
            let scope = Scope::All { extra_wait: 2 * get_retry_delay(index) };
            return Some(ClosedBatch { items, scope });
        }
        // Larger batches relieve busy validators. Powers of two keep the gateways' ticks aligned.
        let queueing_delay = health.estimate_quorum_queueing_delay(now);
        let thresholds = [2 * self.min_delay, 5 * self.min_delay];
        let exponent = thresholds.iter().filter(|threshold| queueing_delay > **threshold).count();
        self.delay = self.min_delay * (1 << exponent);
        self.idle_time = now + self.delay;
        Some(ClosedBatch { items, scope: Scope::Selected })
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.queues.iter().filter_map(|queue| queue.close_time).min()
    }
}

fn get_retry_delay(queue_index: usize) -> Duration {
    RETRY_BACKOFF.get_delay(queue_index as u32 - 1)
}

/// Returns the first multiple of `interval` after `time`.
fn round_up_time(time: Duration, interval: Duration) -> Duration {
    let remainder = time.as_nanos().checked_rem(interval.as_nanos()).unwrap_or(0);
    time + interval - Duration::from_nanos(remainder as u64)
}
