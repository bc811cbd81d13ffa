//! Decides when waiting transfers or reads leave as a batch.
//!
//! After each batch, the next waits for a multiple of the batching delay since the Unix epoch. So the
//! batches of all gateways reach a validator together and share a verification and an fdatasync, and an
//! item that follows an idle interval leaves at once.

use std::{collections::VecDeque, time::Duration};

use quorumpay_protocol::{
    cost::RequestClass,
    limits::{MAX_BATCH_OUTPUTS, MAX_LIST_LENGTH},
};
use quorumpay_sansio::Backoff;

use crate::context::Context;

/// A batch costs a validator as much as 50 transfers, so larger batches relieve one that has a queue. With
/// more than this many open, each further one doubles the interval. That is 30 to 60 ms of latency.
const MAX_QUEUED_BATCHES: usize = 6;
/// Batches in transit do not count, up to those of a round trip between continents.
const MAX_BATCHES_IN_TRANSIT: usize = 16;
/// A gateway sends a quarter of its window at once, so a longer interval would limit its rate.
const MAX_INTERVAL: Duration = Duration::from_millis(40);
/// Twice this many transfers are divided, so that sending, verifying and applying them overlap.
const MIN_DIVIDED_BATCH_TRANSFERS: usize = 512;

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

    /// Returns all waiting items, as batches, if it is time. `open_batches` has the start times of the
    /// batches that lack a quorum, ascending. Those that left together count as one.
    pub fn poll_batches<T>(
        &mut self,
        context: &mut Context<T>,
        open_batches: impl Iterator<Item = Duration>,
    ) -> Vec<Vec<I>> {
        if self.items.is_empty() || !context.timer.poll_deadline(self.next_batch_time) {
            return Vec::new();
        }
        let now = context.get_time();
        let round_trip =
            context.peers.get_quorum_round_trip(now, self.class).unwrap_or(Duration::MAX);
        let transit_count =
            (round_trip.div_duration_f32(self.delay) as usize).min(MAX_BATCHES_IN_TRANSIT);
        let mut start_times = Vec::from_iter(open_batches);
        start_times.dedup();
        let excess = (start_times.len() + 1).saturating_sub(MAX_QUEUED_BATCHES + transit_count);
        let interval = Backoff::new(self.delay, MAX_INTERVAL).get_delay(excess as u32);
        let skipped = round_down(interval.saturating_sub(self.delay), self.delay);
        self.next_batch_time = round_down(now, self.delay) + self.delay + skipped;
        std::iter::from_fn(|| (!self.items.is_empty()).then(|| self.take_batch())).collect()
    }

    fn take_batch(&mut self) -> Vec<I> {
        let batch_count = match self.class {
            RequestClass::Vote => (self.items.len() / MIN_DIVIDED_BATCH_TRANSFERS).max(1),
            _ => self.items.len().div_ceil(MAX_LIST_LENGTH),
        };
        let item_count = self.items.len().div_ceil(batch_count);
        let mut items = Vec::with_capacity(item_count);
        let mut capacity = MAX_BATCH_OUTPUTS;
        while items.len() < item_count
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
