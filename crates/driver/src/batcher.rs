//! Decides when waiting transfers or reads leave as a batch.
//!
//! After each batch, the next waits for a multiple of the batching delay since the Unix epoch. So the
//! batches of all gateways reach a validator together and share a verification and an fdatasync, and an
//! item that follows an idle interval leaves at once.

use std::{collections::VecDeque, time::Duration};

use quorumpay_protocol::{
    cost::RequestClass,
    limits::{MAX_BATCH_OUTPUTS, MAX_BATCH_TRANSFERS},
};

use crate::context::Context;

/// A batch costs a validator as much as 50 transfers. So while batches queue, their interval grows
/// until a gateway has this many in the queue, which keeps it busy with the least overhead.
const QUEUED_BATCH_COUNT: u32 = 4;
/// The same for the whole latency, because queueing on the link looks like a long round trip.
const OPEN_BATCH_COUNT: u32 = 16;
/// At ten batches per second their cost is negligible.
const MAX_INTERVAL: Duration = Duration::from_millis(100);

pub struct Batcher<I> {
    class: RequestClass,
    delay: Duration,
    /// Each item with its output count.
    items: VecDeque<(I, usize)>,
    next_batch_time: Duration,
}

impl<I> Batcher<I> {
    pub fn new(class: RequestClass, delay: Duration) -> Self {
        Self { class, delay, items: VecDeque::new(), next_batch_time: Duration::ZERO }
    }

    pub fn push_item(&mut self, item: I, output_count: usize) {
        self.items.push_back((item, output_count));
    }

    pub fn get_next_batch_time(&self) -> Duration {
        self.next_batch_time
    }

    /// Returns all waiting items, in as few batches as possible, if it is time.
    pub fn poll_batches<T>(&mut self, context: &mut Context<T>) -> Vec<Vec<I>> {
        if self.items.is_empty() || !context.timer.poll_deadline(self.next_batch_time) {
            return Vec::new();
        }
        let now = context.get_time();
        let (latency, queueing_delay) = context.peers.estimate_quorum_latency(now, self.class);
        let interval = (queueing_delay / QUEUED_BATCH_COUNT).max(latency / OPEN_BATCH_COUNT);
        let skipped = round_down(interval.min(MAX_INTERVAL).saturating_sub(self.delay), self.delay);
        self.next_batch_time = round_down(now, self.delay) + self.delay + skipped;
        std::iter::from_fn(|| (!self.items.is_empty()).then(|| self.take_batch())).collect()
    }

    fn take_batch(&mut self) -> Vec<I> {
        let mut items = Vec::with_capacity(self.items.len().min(MAX_BATCH_TRANSFERS));
        let mut capacity = MAX_BATCH_OUTPUTS;
        while items.len() < MAX_BATCH_TRANSFERS
            && let Some((item, count)) = self.items.pop_front_if(|(_, count)| *count <= capacity)
        {
            capacity -= count;
            items.push(item);
        }
        items
    }
}

/// Returns the greatest multiple of `interval` up to `time`, or `time` if `interval` is zero.
fn round_down(time: Duration, interval: Duration) -> Duration {
    let remainder = time.as_nanos().checked_rem(interval.as_nanos()).unwrap_or(0);
    time - Duration::from_nanos(remainder as u64)
}
