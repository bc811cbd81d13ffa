//! Decides when the state thread wakes up.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

/// Within a round, inputs of this total weight wake the thread: a quarter of a queue of requests.
const ROUND_WEIGHT: usize = 1024;
pub const REQUEST_WEIGHT: usize = 1;
/// Sixteen events are half of the query jobs that a class may have running.
pub const EVENT_WEIGHT: usize = ROUND_WEIGHT / 16;

/// It has no lock, because threads of all priorities use it.
pub struct WakeUpSignal {
    start_time: Instant,
    thread: OnceLock<Thread>,
    /// The nanoseconds from `start_time` to the end of the wait.
    deadline_ns: AtomicU64,
    /// The total weight of the further inputs that end the wait. At zero, no input does.
    remaining_weight: AtomicUsize,
}

impl Default for WakeUpSignal {
    /// The first wait ends at once.
    fn default() -> Self {
        let (thread, deadline_ns, remaining_weight) = Default::default();
        Self { start_time: Instant::now(), thread, deadline_ns, remaining_weight }
    }
}

impl WakeUpSignal {
    /// Makes the next input end the wait or, `is_within_round`, only many of them.
    pub fn watch_inputs(&self, is_within_round: bool) {
        self.remaining_weight.swap(if is_within_round { ROUND_WEIGHT } else { 1 }, SeqCst);
    }

    pub fn ignore_inputs(&self) {
        self.remaining_weight.store(0, SeqCst);
    }

    /// Counts an input that is in its queue.
    pub fn add_weight(&self, weight: usize) {
        let subtract_weight = |remaining: usize| Some(remaining.saturating_sub(weight));
        let previous = self.remaining_weight.fetch_update(SeqCst, SeqCst, subtract_weight);
        if previous.is_ok_and(|remaining| (1..=weight).contains(&remaining)) {
            self.wake_thread();
        }
    }

    pub fn wake_thread(&self) {
        self.limit_wait(self.start_time);
    }

    /// Ends the present or the next wait by `deadline`.
    pub fn limit_wait(&self, deadline: Instant) {
        let deadline_ns = deadline.saturating_duration_since(self.start_time).as_nanos() as u64;
        if self.deadline_ns.fetch_min(deadline_ns, SeqCst) > deadline_ns
            && let Some(thread) = self.thread.get()
        {
            thread.unpark();
        }
    }

    /// Blocks the calling thread, which is always the same, until the earliest deadline. All deadlines are then void.
    pub fn wait_for_deadline(&self) {
        self.thread.get_or_init(thread::current);
        while let Some(timeout) = self.get_timeout() {
            thread::park_timeout(timeout);
        }
        self.deadline_ns.swap(u64::MAX, SeqCst);
    }

    fn get_timeout(&self) -> Option<Duration> {
        Duration::from_nanos(self.deadline_ns.load(SeqCst)).checked_sub(self.start_time.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_input_ends_a_wait_outside_a_round_and_only_many_within_one() {
        for (is_within_round, weight, expected_count) in
            [(false, REQUEST_WEIGHT, 1), (true, EVENT_WEIGHT, 16), (true, REQUEST_WEIGHT, 1024)]
        {
            let signal = WakeUpSignal::default();
            signal.wait_for_deadline();
            signal.add_weight(ROUND_WEIGHT);
            signal.watch_inputs(is_within_round);
            for _ in 0..expected_count {
                assert!(signal.get_timeout().is_some());
                signal.add_weight(weight);
            }
            assert_eq!(signal.deadline_ns.load(SeqCst), 0);
        }
    }

    #[test]
    fn earlier_deadline_from_another_thread_ends_a_wait() {
        let signal = WakeUpSignal::default();
        signal.wait_for_deadline();
        signal.limit_wait(Instant::now() + Duration::from_hours(1));
        thread::scope(|scope| {
            scope.spawn(|| signal.limit_wait(Instant::now() + Duration::from_millis(1)));
            signal.wait_for_deadline();
        });
        assert_eq!(signal.deadline_ns.load(SeqCst), u64::MAX);
    }
}
