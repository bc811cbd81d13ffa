//! A token bucket on the driver's clock.

use std::time::Duration;

pub struct RateLimit {
    interval: Duration,
    burst: u32,
    /// The time at which the bucket is full again.
    full_at: Duration,
}

impl RateLimit {
    pub fn new(rate_per_s: u32, burst: u32) -> Self {
        Self { interval: Duration::from_secs(1) / rate_per_s, burst, full_at: Duration::ZERO }
    }

    /// Returns the earliest time at which [`Self::try_acquire`] succeeds.
    pub fn get_available_time(&self) -> Duration {
        self.full_at.saturating_sub(self.interval * (self.burst - 1))
    }

    pub fn try_acquire(&mut self, now: Duration) -> bool {
        let is_available = now >= self.get_available_time();
        if is_available {
            self.full_at = self.full_at.max(now) + self.interval;
        }
        is_available
    }

    /// Returns a token whose work turned out to cost nothing.
    pub fn release_token(&mut self) {
        self.full_at = self.full_at.saturating_sub(self.interval);
    }
}
