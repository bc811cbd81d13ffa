//! Exponential backoff.

use std::time::Duration;

/// A delay that starts at `min_delay` and doubles with each retry, up to `max_delay`.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay }
    }

    /// Returns `min_delay * 2^retry_count`, or `max_delay` if that is lower.
    pub fn get_delay(&self, retry_count: u32) -> Duration {
        self.min_delay.saturating_mul(2u32.saturating_pow(retry_count)).min(self.max_delay)
    }
}

/// Applies a [`Backoff`] to the failures of one peer.
///
/// A success does not reset the delay, because a faulty peer could alternate successes and
/// failures. A period of `2 * max_delay` without a failure does.
#[derive(Clone, Copy, Debug)]
pub struct BackoffTimer {
    backoff: Backoff,
    failure_count: u32,
    end_time: Duration,
}

impl BackoffTimer {
    pub const fn new(backoff: Backoff) -> Self {
        Self { backoff, failure_count: 0, end_time: Duration::ZERO }
    }

    pub fn record_failure(&mut self, now: Duration) {
        if now.saturating_sub(self.end_time) / 2 >= self.backoff.max_delay {
            self.failure_count = 0;
        }
        self.end_time = now + self.backoff.get_delay(self.failure_count);
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Returns the earliest time of the next attempt.
    pub fn get_end_time(&self) -> Duration {
        self.end_time
    }

    /// Forgets all failures.
    pub fn reset(&mut self) {
        *self = Self::new(self.backoff);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));

    #[test]
    fn delay_doubles_up_to_the_maximum() {
        let delays = [0, 1, 2, 3, u32::MAX].map(|count| BACKOFF.get_delay(count).as_secs());
        assert_eq!(delays, [1, 2, 4, 5, 5]);
    }

    #[test]
    fn timer_resets_after_twice_the_maximum_delay() {
        let mut timer = BackoffTimer::new(BACKOFF);
        let end_times = [0, 1, 12, 26].map(|now| {
            timer.record_failure(Duration::from_secs(now));
            timer.get_end_time().as_secs()
        });
        assert_eq!(end_times, [1, 3, 16, 27]);
    }
}
