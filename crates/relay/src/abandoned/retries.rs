//! Returns to the locks that their first rounds have not ended, for as long as one can be completed.
//!
//! Only ranges of the lock archive that have held such locks are listed again, in turn. So the delay of a
//! retry depends on the pending locks, not on the length of the archive, and new locks cannot postpone it.

use std::{
    collections::{HashSet, VecDeque},
    ops::Range,
    time::Duration,
};

use quorumpay_protocol::{
    LockPosition, Slot,
    message::{Request, Response},
};
use quorumpay_sansio::Timer;

/// The shortest time from one attempt for a range to the next.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// The shortest interval between two lists of one queue. Each takes a few milliseconds of a worker.
pub(super) const MIN_LIST_INTERVAL: Duration = Duration::from_millis(100);
/// The shortest interval between two queries.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// A query may take the slots of this many intervals, and then delays the next as long. Its packets to and from
/// every peer cost more than a few dozen slots do.
const MAX_MERGED_INTERVALS: usize = 4;

pub(crate) type LockRange = Range<LockPosition>;

/// Ranges of the lock archive, ascending by the time of their next attempt.
#[derive(Default)]
pub(super) struct RangeQueue(VecDeque<(Duration, LockRange)>);

impl RangeQueue {
    pub(super) fn push_range(&mut self, now: Duration, range: LockRange) {
        self.0.push_back((now + RETRY_DELAY, range));
    }

    pub(super) fn poll_range(&mut self, timer: &mut Timer) -> Option<LockRange> {
        self.0.pop_front_if(|(time, _)| timer.poll_deadline(*time)).map(|(_, range)| range)
    }

    /// Takes the response to a list from the start of `requested`. Returns its slots and the range that it
    /// covers, which may be shorter than `requested`, or include the next ranges.
    pub(super) fn handle_list(
        &mut self,
        now: Duration,
        requested: LockRange,
        response: Option<Response>,
    ) -> Option<(Vec<Slot>, LockRange)> {
        let Some(Response::Locks { slots, cursor, .. }) = response else {
            self.push_range(now, requested);
            return None;
        };
        let (listed, mut end) = (requested.start..cursor, requested.end);
        while let Some((_, next)) = self.0.pop_front_if(|(_, next)| listed.contains(&next.start)) {
            end = end.max(next.end);
        }
        if !listed.is_empty() && cursor < end {
            self.0.push_front((now, cursor..end));
        }
        Some((slots, listed))
    }
}

/// Queries every slot that the own validator has still locked, one page and one query at a time. Every
/// holder of a lock does, because the relay of the first round may be faulty, or lack that lock.
#[derive(Default)]
pub(super) struct ProvenSlotRetries {
    pub(super) ranges: RangeQueue,
    /// Whether a list or a query has yet to end.
    is_busy: bool,
    request_time: Duration,
    range: LockRange,
    /// The slots of `range` that have yet to be queried.
    unqueried: Vec<Slot>,
    /// Those that may need another attempt.
    unresolved: HashSet<Slot>,
}

pub(super) enum RetryStep {
    List(Box<Request>, LockRange),
    Query(Vec<Slot>),
}

impl ProvenSlotRetries {
    /// Queries at most `max_slots` slots per second on average.
    pub(super) fn poll_step(&mut self, timer: &mut Timer, max_slots: usize) -> Option<RetryStep> {
        if self.is_busy || !timer.poll_deadline(self.request_time) {
            return None;
        }
        if !self.unqueried.is_empty() {
            let interval_count = (self.unqueried.len() / max_slots).clamp(1, MAX_MERGED_INTERVALS);
            let delay = QUERY_INTERVAL * interval_count as u32;
            (self.is_busy, self.request_time) = (true, timer.now + delay);
            let start = self.unqueried.len().saturating_sub(interval_count * max_slots);
            return Some(RetryStep::Query(self.unqueried.split_off(start)));
        }
        if !self.unresolved.is_empty() {
            self.unresolved.clear();
            self.ranges.push_range(timer.now, self.range.clone());
        }
        let range = self.ranges.poll_range(timer)?;
        (self.is_busy, self.request_time) = (true, timer.now + MIN_LIST_INTERVAL);
        let request = Request::ListLocks { cursor: range.start, includes_proven: true };
        Some(RetryStep::List(request.into(), range))
    }

    pub(super) fn handle_list(
        &mut self,
        now: Duration,
        requested: LockRange,
        response: Option<Response>,
    ) {
        self.is_busy = false;
        if let Some((slots, range)) = self.ranges.handle_list(now, requested, response) {
            self.unresolved = slots.iter().copied().collect();
            (self.unqueried, self.range) = (slots, range);
        }
    }

    /// Takes back slots that the own validator's response has not covered.
    pub(super) fn requeue_slots(&mut self, slots: Vec<Slot>) {
        self.unqueried.extend(slots);
    }

    /// Ends the current query, which has shown that the `resolved` slots need no other attempt.
    pub(super) fn finish_query(&mut self, resolved: &[Slot]) {
        self.is_busy = false;
        resolved.iter().for_each(|slot| _ = self.unresolved.remove(slot));
    }
}
