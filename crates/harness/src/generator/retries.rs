//! The requests that wait to be submitted again.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use quorumpay_wallet::benchmark::RETRY_BACKOFF;

/// The unused budget that may be spent at once.
const MAX_RETRY_BURST: Duration = Duration::from_millis(50);

/// Tags by their due time. The default has no budget, as independent wallets have none.
#[derive(Default)]
pub struct RetryQueue {
    queue: BinaryHeap<Reverse<(Duration, u64)>>,
    /// The time that one retry takes from the budget.
    retry_interval: Duration,
    /// The earliest time at which the budget allows a retry.
    next_allowed_time: Duration,
}

impl RetryQueue {
    /// Allows `rate` retries per second, and at least one.
    pub fn with_budget(rate: f64) -> Self {
        Self { retry_interval: Duration::from_secs_f64(rate.max(1.0).recip()), ..Self::default() }
    }

    pub fn push_at(&mut self, tag: u64, time: Duration) {
        self.queue.push(Reverse((time, tag)));
    }

    pub fn push_with_backoff(&mut self, tag: u64, attempt_count: u32, now: Duration) {
        self.push_at(tag, now + RETRY_BACKOFF.get_delay(attempt_count.saturating_sub(1)));
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.queue.peek().map(|Reverse((time, _))| self.next_allowed_time.max(*time))
    }

    pub fn pop_due(&mut self, now: Duration) -> Option<u64> {
        self.get_next_time().filter(|time| *time <= now)?;
        let start = self.next_allowed_time.max(now.saturating_sub(MAX_RETRY_BURST));
        self.next_allowed_time = start + self.retry_interval;
        self.queue.pop().map(|Reverse((_, tag))| tag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_due_tags(mut retries: RetryQueue) -> [usize; 4] {
        retries.push_with_backoff(1000, u32::MAX, Duration::ZERO);
        (0..1000).for_each(|tag| retries.push_with_backoff(tag, 1, Duration::ZERO));
        let times = [19, 20, 30, 900].map(Duration::from_millis);
        times.map(|now| std::iter::from_fn(|| retries.pop_due(now)).count())
    }

    #[test]
    fn retries_wait_for_the_backoff_and_any_budget() {
        assert_eq!(count_due_tags(RetryQueue::with_budget(1000.0)), [0, 21, 10, 51]);
        assert_eq!(count_due_tags(RetryQueue::default()), [0, 1000, 0, 0]);
    }
}
