//! The order of an endpoint's requests, in which failing messages do not hold back the others.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    time::Duration,
};

use tokio::time::Instant;

/// About 1 GB with 40 validators. The feed then waits, and the indexer keeps the rest.
const MAX_UNANSWERED_MESSAGES: usize = 250_000;
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Attempt {
    due_time: Instant,
    pub number: u64,
    failure_count: u32,
    /// Whether it counts toward [`MAX_UNANSWERED_MESSAGES`]. Any payer can add messages that an endpoint
    /// rejects for ever, so those do not.
    is_unanswered: bool,
}

/// Only the outbox is durable, so a restart retries every message at once.
#[derive(Default)]
pub struct Schedule {
    first_attempts: VecDeque<Attempt>,
    retries: BinaryHeap<Reverse<Attempt>>,
    unanswered_count: usize,
    is_retry_next: bool,
    /// A failure makes the newest message the next, so that it passes a backlog of failing ones.
    is_newest_next: bool,
}

impl Schedule {
    /// Takes the numbers of the messages of an earlier run.
    pub fn new(numbers: &[u64]) -> Self {
        let due_time = Instant::now();
        let build_attempt =
            |&number| Reverse(Attempt { due_time, number, failure_count: 0, is_unanswered: false });
        Self { retries: numbers.iter().map(build_attempt).collect(), ..Self::default() }
    }

    pub fn add_message(&mut self, number: u64) {
        let due_time = Instant::now();
        let attempt = Attempt { due_time, number, failure_count: 0, is_unanswered: true };
        self.first_attempts.push_back(attempt);
        self.unanswered_count += 1;
    }

    pub fn is_full(&self) -> bool {
        self.unanswered_count >= MAX_UNANSWERED_MESSAGES
    }

    pub fn count_waiting(&self) -> usize {
        self.first_attempts.len() + self.retries.len()
    }

    pub fn find_due_time(&self) -> Option<Instant> {
        let retry = self.retries.peek().map(|Reverse(attempt)| attempt);
        self.first_attempts.front().or(retry).map(|attempt| attempt.due_time)
    }

    /// First attempts and due retries alternate. [`Self::find_due_time`] must have passed.
    pub fn take_attempt(&mut self) -> Option<Attempt> {
        self.is_retry_next = !self.is_retry_next;
        let is_retry_due =
            self.retries.peek().is_some_and(|Reverse(first)| first.due_time <= Instant::now());
        if self.first_attempts.is_empty() || (self.is_retry_next && is_retry_due) {
            self.retries.pop().map(|Reverse(attempt)| attempt)
        } else if std::mem::take(&mut self.is_newest_next) {
            self.first_attempts.pop_back()
        } else {
            self.first_attempts.pop_front()
        }
    }

    pub fn record_delivery(&mut self, attempt: &Attempt) {
        self.unanswered_count -= usize::from(attempt.is_unanswered);
    }

    /// `is_rejected` is false if the endpoint accepts no message at present.
    pub fn record_failure(&mut self, mut attempt: Attempt, is_rejected: bool) {
        if is_rejected {
            self.unanswered_count -= usize::from(std::mem::take(&mut attempt.is_unanswered));
            self.is_newest_next = true;
        }
        let delay = FIRST_RETRY_DELAY.saturating_mul(2u32.saturating_pow(attempt.failure_count));
        let delay = delay.min(MAX_RETRY_DELAY).mul_f64(rand::random_range(0.75..1.0));
        attempt.due_time = Instant::now() + delay;
        attempt.failure_count = attempt.failure_count.saturating_add(1);
        self.retries.push(Reverse(attempt));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unanswered_messages_make_the_feed_wait() {
        let mut schedule = Schedule::default();
        (0..MAX_UNANSWERED_MESSAGES as u64).for_each(|number| schedule.add_message(number));
        for (is_rejected, expected) in [(false, true), (true, false)] {
            let attempt = schedule.take_attempt().unwrap();
            schedule.record_failure(attempt, is_rejected);
            assert_eq!(schedule.is_full(), expected);
        }
    }

    #[test]
    fn new_message_passes_stored_and_failing_ones() {
        let mut schedule = Schedule::new(&Vec::from_iter(0..1000));
        (1000..=2000).for_each(|number| schedule.add_message(number));
        let numbers = Vec::from_iter((0..4).map(|_| {
            let attempt = schedule.take_attempt().unwrap();
            let number = attempt.number;
            schedule.record_failure(attempt, true);
            number
        }));
        assert_eq!(numbers, [0, 2000, 1, 1999]);
    }
}
