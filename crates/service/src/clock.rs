//! The time source for state machines.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// Returns the system clock's time since the Unix epoch. Expiry times are compared with this, because
/// a [`Clock`] does not follow a correction of the system clock.
pub fn read_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Time since the Unix epoch that never decreases: the system clock is read once, and the monotonic
/// clock advances it. Copies agree with each other.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start_time: Duration,
    start_instant: Instant,
}

impl Clock {
    /// Starts at the current system time.
    pub fn new() -> Self {
        Self { start_time: read_unix_time(), start_instant: Instant::now() }
    }

    /// Returns the time since the Unix epoch.
    pub fn now(&self) -> Duration {
        self.start_time + self.start_instant.elapsed()
    }

    /// Returns the instant at which [`now`](Self::now) reaches `time`, for a timer. A time before the
    /// clock's start is already due, and one more than a century later is capped.
    pub fn to_instant(&self, time: Duration) -> Instant {
        const MAX_OFFSET: Duration = Duration::from_hours(100 * 365 * 24);
        self.start_instant + time.saturating_sub(self.start_time).min(MAX_OFFSET)
    }
}

impl Default for Clock {
    fn default() -> Self {
        Self::new()
    }
}
