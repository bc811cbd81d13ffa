//! The timers of all open operations.

use std::{collections::BTreeMap, time::Duration};

/// Half the shortest resend backoff. The default timeout spans 2,000 ticks at any operation count.
const TICK_MILLIS: u64 = 5;

/// Tags by due time. An entry is never cancelled, so the owner must ignore stale ones.
#[derive(Default)]
pub struct TimerQueue {
    tags_by_time: BTreeMap<Duration, Vec<u64>>,
}

impl TimerQueue {
    /// Returns the entry's due time: `time`, rounded up to a tick.
    pub fn insert_timer(&mut self, time: Duration, tag: u64) -> Duration {
        let millis = u64::from(time.subsec_nanos()).div_ceil(TICK_MILLIS * 1_000_000) * TICK_MILLIS;
        let due_time = Duration::from_secs(time.as_secs()) + Duration::from_millis(millis);
        self.tags_by_time.entry(due_time).or_default().push(tag);
        due_time
    }

    /// Removes the earliest tick if it is due, and returns its time and tags.
    pub fn pop_due(&mut self, now: Duration) -> Option<(Duration, Vec<u64>)> {
        let entry = self.tags_by_time.first_entry().filter(|entry| *entry.key() <= now)?;
        Some(entry.remove_entry())
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.tags_by_time.keys().next().copied()
    }
}
