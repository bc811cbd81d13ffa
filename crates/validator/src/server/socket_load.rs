//! Detects a queue in front of the listed gateways' socket threads, whose requests the state machine has not seen.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use crate::machine::VOTE_BACKLOG_DELAY;

const IDLE: u64 = u64::MAX;

pub struct SocketLoad {
    start_time: Instant,
    /// For each thread, the nanoseconds from `start_time` to its last wake-up, or [`IDLE`].
    wake_times: Vec<AtomicU64>,
}

impl SocketLoad {
    pub fn new(thread_count: usize) -> Self {
        let wake_times = (0..thread_count).map(|_| IDLE.into()).collect();
        Self { start_time: Instant::now(), wake_times }
    }

    pub fn record_wake_up(&self, thread_index: usize, now: Instant) {
        self.wake_times[thread_index].store((now - self.start_time).as_nanos() as u64, Relaxed);
    }

    /// Returns the time since the thread's wake-up.
    pub fn record_idle(&self, thread_index: usize, now: Instant) -> Duration {
        let wake_time = Duration::from_nanos(self.wake_times[thread_index].swap(IDLE, Relaxed));
        (now - self.start_time).saturating_sub(wake_time)
    }

    /// Returns whether a thread has had unread requests for [`VOTE_BACKLOG_DELAY`] without a pause.
    pub fn has_backlog(&self, now: Instant) -> bool {
        let oldest = self.wake_times.iter().map(|time| time.load(Relaxed)).min().unwrap_or(IDLE);
        now - self.start_time >= Duration::from_nanos(oldest) + VOTE_BACKLOG_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_needs_one_thread_that_has_not_been_idle() {
        let load = SocketLoad::new(2);
        let (start, end) = (load.start_time, load.start_time + VOTE_BACKLOG_DELAY);
        assert!(!load.has_backlog(end));
        load.record_wake_up(0, start);
        load.record_wake_up(1, end);
        assert!(!load.has_backlog(end - Duration::from_millis(1)));
        assert!(load.has_backlog(end));
        assert_eq!(load.record_idle(0, end), VOTE_BACKLOG_DELAY);
        assert!(!load.has_backlog(end));
    }
}
