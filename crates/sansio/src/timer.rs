//! One timer for all deadlines of a state machine.

use std::time::Duration;

/// The time of one poll, and the earliest deadline that the poll has found to be in the future.
#[derive(Debug, Default)]
pub struct Timer {
    pub now: Duration,
    next_timeout: Option<Duration>,
}

impl Timer {
    /// Starts a poll, with no timeout armed.
    pub fn new(now: Duration) -> Self {
        Self { now, next_timeout: None }
    }

    /// Returns true if `deadline` has passed, and otherwise arms the timer for it. As with a future,
    /// only a deadline that is polled causes a wake-up, so poll it after every other condition.
    pub fn poll_deadline(&mut self, deadline: Duration) -> bool {
        if deadline > self.now {
            self.arm_timeout(deadline);
        }
        deadline <= self.now
    }

    /// Requests another poll at `time` at the latest.
    pub fn arm_timeout(&mut self, time: Duration) {
        self.next_timeout = Some(self.next_timeout.map_or(time, |timeout| timeout.min(time)));
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.next_timeout
    }
}
