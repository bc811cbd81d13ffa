//! The window of a class other than payments: how much of its admitted work may await the validators.
//!
//! Work beyond it waits in the fair queue, and is shed there. Behind that queue it would wait for its deadline,
//! oldest first, and under a lasting overload every reply would come too late.

use std::time::Duration;

use quorumpay_client::driver::RateWindow;

/// A status request queues on a congested link, and then overstates the base latency. With this limit the
/// classes leave a payment over half of its timeout.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(500);

pub struct ClassWindow {
    min_size: usize,
    earned_window: RateWindow,
    open_cost: usize,
}

/// Operations of one class that no longer await the validators.
#[derive(Clone, Copy)]
pub struct Release {
    pub cost: usize,
    /// The part of `cost` that counts toward the class's rate.
    pub earned_cost: usize,
    /// The time since their admission.
    pub latency: Duration,
}

impl ClassWindow {
    pub fn new(min_size: usize) -> Self {
        Self { min_size, earned_window: RateWindow::default(), open_cost: 0 }
    }

    pub fn get_size(&self, now: Duration) -> usize {
        self.min_size + self.earned_window.get_size(now)
    }

    pub fn get_open_cost(&self) -> usize {
        self.open_cost
    }

    pub fn add_cost(&mut self, cost: usize) {
        self.open_cost += cost;
    }

    /// Records that the window is too small for the waiting work.
    pub fn record_limit(&mut self, now: Duration) {
        self.earned_window.record_limit(now);
    }

    pub fn release_cost(&mut self, now: Duration, release: Release, base_latency: Duration) {
        self.open_cost -= release.cost;
        let base_latency = base_latency.min(MAX_BASE_LATENCY);
        self.earned_window.record_completion(
            now,
            release.earned_cost,
            release.latency,
            base_latency,
        );
    }
}
