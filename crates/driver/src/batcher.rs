//! Decides when waiting transfers or reads leave as a batch.
//!
//! After each batch, the next waits for a multiple of the batching delay since the Unix epoch. So the
//! batches of all gateways reach a validator together and share a verification and an fdatasync, and an
//! item that follows an idle interval leaves at once. While several payers share batches, reads and preflights
//! leave with those, in one write to each validator (journal/one-write-per-tick.md).

use std::{collections::VecDeque, time::Duration};

use quorumpay_protocol::{
    ValidatorIndex,
    cost::RequestClass,
    limits::{MAX_BATCH_OUTPUTS, MAX_LIST_LENGTH},
};

use crate::{ValidatorSet, context::Context};

/// A batch costs a validator as much as 50 transfers, so larger batches relieve one that has a queue. The
/// interval grows until a gateway has about this many in that queue, beyond the one in service.
const QUEUED_BATCH_COUNT: u32 = 2;
/// A slow validator that becomes needed gets all batches of the last round trips at once, each with its fixed
/// cost. While that may happen, a round trip has only this many (journal/alternating-liars.md).
const BATCHES_IN_TRANSIT: u32 = 4;
/// A batch is not queued during its round trip, up to that between continents.
const MAX_TRANSIT_TIME: Duration = Duration::from_millis(200);
/// A gateway sends a quarter of its window at once, so a longer interval would limit its rate.
const MAX_INTERVAL: Duration = Duration::from_millis(40);
/// The batching delay of a full batch, so that a longer one limits no rate. It is not zero, so the refusals
/// of a burst's first batch can restrict its client before the burst has filled the gateway's window.
const FULL_BATCH_DELAY: Duration = Duration::from_millis(5);
/// Twice this many transfers are divided, so that sending, verifying and applying them overlap.
const MIN_DIVIDED_BATCH_TRANSFERS: usize = 512;
/// The same while batches queue. They overlap then anyway, and each further one would take capacity.
const MIN_DIVIDED_QUEUED_BATCH_TRANSFERS: usize = 2048;

/// A batch of several transfers, which shows that another is likely to follow.
#[derive(Clone, Copy)]
pub struct SharedBatch {
    next_tick: Duration,
    next_batch_time: Duration,
}

pub struct Batcher<I> {
    class: RequestClass,
    delay: Duration,
    /// Each item with its output count.
    items: VecDeque<(I, usize)>,
    next_batch_time: Duration,
    next_full_batch_time: Duration,
    last_batch_time: Duration,
}

impl<I> Batcher<I> {
    pub fn new(class: RequestClass, delay: Duration) -> Self {
        Self {
            class,
            delay,
            items: VecDeque::new(),
            next_batch_time: Duration::ZERO,
            next_full_batch_time: Duration::ZERO,
            last_batch_time: Duration::ZERO,
        }
    }

    pub fn push_item(&mut self, item: I, output_count: usize) {
        self.items.push_back((item, output_count));
    }

    pub fn retain_items(&mut self, mut is_retained: impl FnMut(&I) -> bool) {
        self.items.retain(|(item, _)| is_retained(item));
    }

    pub fn get_next_batch_time(&self, is_full: bool) -> Duration {
        if is_full { self.next_full_batch_time } else { self.next_batch_time }
    }

    /// Schedules the waiting items, if there are any, as a full batch.
    pub fn mark_batch_full(&mut self) {
        if !self.items.is_empty() {
            self.next_batch_time = self.next_full_batch_time;
        }
    }

    /// Makes the next batch wait for about `interval` after `now`, if it would leave earlier.
    pub fn postpone_next_batch(&mut self, now: Duration, interval: Duration) {
        let time = compute_batch_time(now, self.delay, interval);
        self.next_batch_time = self.next_batch_time.max(time);
    }

    /// Makes the next batch wait for the tick after `shared`.
    pub fn wait_for_tick(&mut self, shared: SharedBatch) {
        self.next_batch_time = self.next_batch_time.max(shared.next_tick);
    }

    /// Also skips the ticks that the transfers skip for a slow validator, within [`MAX_INTERVAL`].
    pub fn wait_for_transfers(&mut self, shared: SharedBatch) {
        let latest_time = compute_batch_time(self.last_batch_time, self.delay, MAX_INTERVAL);
        self.next_batch_time = self.next_batch_time.max(shared.next_batch_time.min(latest_time));
        self.wait_for_tick(shared);
    }

    /// Returns all waiting items, as batches, if it is time. `open_batches` has the start times of the
    /// batches that lack a quorum, ascending.
    pub fn poll_batches<T>(
        &mut self,
        context: &mut Context<T>,
        mut open_batches: impl Iterator<Item = Duration>,
    ) -> Vec<Vec<I>> {
        if self.items.is_empty() || !context.timer.poll_deadline(self.next_batch_time) {
            return Vec::new();
        }
        let now = context.get_time();
        let round_trip = context.peers.get_quorum_round_trip(now, self.class);
        let transit_time = round_trip.map_or(MAX_TRANSIT_TIME, |time| time.min(MAX_TRANSIT_TIME));
        // The oldest may be a lone transfer that waits for a lagging validator.
        let age = open_batches.nth(1).map_or(Duration::ZERO, |time| now.saturating_sub(time));
        let mut interval = age.saturating_sub(transit_time) / QUEUED_BATCH_COUNT;
        let transit_interval =
            round_trip.map_or(Duration::ZERO, |_| transit_time / BATCHES_IN_TRANSIT);
        if transit_interval > interval.max(FULL_BATCH_DELAY)
            && context.peers.may_need_slow_validator(now)
        {
            interval = transit_interval;
        }
        let interval = interval.min(MAX_INTERVAL);
        self.last_batch_time = now;
        let delay = choose_delay(context, self.delay);
        self.next_batch_time = compute_batch_time(now, delay, interval);
        if self.class == RequestClass::Vote && self.items.len() > 1 {
            let next_tick = compute_batch_time(now, delay, Duration::ZERO);
            context.shared_batch =
                Some(SharedBatch { next_tick, next_batch_time: self.next_batch_time });
        }
        self.next_full_batch_time =
            compute_batch_time(now, FULL_BATCH_DELAY, interval).min(self.next_batch_time);
        let min_divided_count = match interval > FULL_BATCH_DELAY || delay > self.delay {
            true => MIN_DIVIDED_QUEUED_BATCH_TRANSFERS,
            false => MIN_DIVIDED_BATCH_TRANSFERS,
        };
        std::iter::from_fn(|| (!self.items.is_empty()).then(|| self.take_batch(min_divided_count)))
            .collect()
    }

    fn take_batch(&mut self, min_divided_count: usize) -> Vec<I> {
        let batch_count = match self.class {
            RequestClass::Vote => (self.items.len() / min_divided_count).max(1),
            // A batch of reads gets one more address.
            _ => self.items.len().div_ceil(MAX_LIST_LENGTH - 1),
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

/// Doubles `delay` if the quorum needs a validator that lacks CPU time, and whose votes already take longer than that.
/// So it does while one that may be needed soon is behind with the records. Much of their cost is per batch, and
/// every other tick is still common to all gateways.
fn choose_delay<T>(context: &Context<T>, delay: Duration) -> Duration {
    let (now, peers, long_delay) = (context.get_time(), &context.peers, 2 * delay);
    let is_slow = |index: &ValidatorIndex| peers.estimate_vote_delay(now, *index) > long_delay;
    let busy =
        ValidatorSet::from_iter(context.hint_policy.get_demanding(now).iter().filter(is_slow));
    let is_needed = context.is_quorum_connected()
        && (peers.get_connected() - busy).len() < context.get_quorum();
    if (is_needed || peers.has_record_backlog(now)) && long_delay <= MAX_INTERVAL {
        long_delay
    } else {
        delay
    }
}

/// Returns the first multiple of `delay` after `now`, or a later one if `interval` spans several.
fn compute_batch_time(now: Duration, delay: Duration, interval: Duration) -> Duration {
    round_down(now, delay) + delay + round_down(interval.saturating_sub(delay), delay)
}

/// Returns the greatest multiple of `interval` up to `time`, or `time` if `interval` is zero.
fn round_down(time: Duration, interval: Duration) -> Duration {
    let remainder = time.as_nanos().checked_rem(interval.as_nanos()).unwrap_or(0);
    time - Duration::from_nanos(remainder as u64)
}
