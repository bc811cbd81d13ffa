//! Exponential backoff.

use std::time::Duration;

/// A delay that doubles with each failure.
///
/// A success does not shorten the delay, because a faulty peer could alternate the two. A period
/// of twice the maximum delay without a failure does.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    delay: Duration,
    end_time: Duration,
}

impl Backoff {
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay, delay: Duration::ZERO, end_time: Duration::ZERO }
    }

    pub fn record_failure(&mut self, now: Duration) {
        let is_expired = now >= self.end_time + 2 * self.max_delay;
        let delay = if is_expired { Duration::ZERO } else { 2 * self.delay };
        self.delay = delay.clamp(self.min_delay, self.max_delay);
        self.end_time = now + self.delay;
    }

    /// Returns the earliest time of the next attempt.
    pub fn get_end_time(&self) -> Duration {
        self.end_time
    }
}
