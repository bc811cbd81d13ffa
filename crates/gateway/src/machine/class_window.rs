//! The window of a class other than payments: how much of its admitted work may await the validators.
//!
//! Work beyond it waits in the fair queue, and is shed there. Behind that queue it would wait for its deadline,
//! oldest first, and under a lasting overload every reply would come too late.

use std::{ops::RangeInclusive, time::Duration};

use quorumpay_client::driver::{QUEUEING_ALLOWANCE, RateWindow};

/// A Byzantine validator can inflate its round trip. With this limit the classes leave a payment over half of its timeout.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(500);
/// Below the minimum of payments, so that they keep the largest share of a congested link.
const MIN_BURST_SIZE: usize = 16 << 10;
/// On a longer route the burst grows in proportion, so that a step in load starts at the same rate.
const BURST_DURATION: Duration = Duration::from_millis(80);
/// After this long without a release, an empty window knows nothing about the queue.
const IDLE_DURATION: Duration = Duration::from_secs(1);

/// All classes together use this many bursts: those of a wallet's preflights and of its reads. Bursts precede any
/// feedback, and one of each class would be seconds of a slow validator's time.
const SHARED_BURST_COUNT: usize = 2;
/// How long a class counts as overloaded after it has shed an operation.
const OVERLOAD_DURATION: Duration = Duration::from_secs(2);

pub struct ClassWindow {
    /// The part of the window that needs no measured rate. Under a lasting overload it would be a standing queue
    /// ahead of payments, so each late operation takes its cost from it, and each prompt one returns that.
    burst_size: usize,
    max_burst_size: usize,
    short_route_burst_size: usize,
    release_time: Duration,
    overload_end: Duration,
    earned_window: RateWindow,
    open_cost: usize,
    base_latency: Duration,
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
    pub fn new(max_burst_size: usize) -> Self {
        Self {
            burst_size: max_burst_size,
            max_burst_size,
            short_route_burst_size: max_burst_size,
            release_time: Duration::ZERO,
            overload_end: Duration::ZERO,
            earned_window: RateWindow::default(),
            open_cost: 0,
            base_latency: Duration::ZERO,
        }
    }

    /// `other_burst_size` is the sum of [`Self::get_used_burst_size`] over the other classes.
    pub fn get_size(&self, now: Duration, other_burst_size: usize) -> usize {
        let free_size = (SHARED_BURST_COUNT * self.max_burst_size).saturating_sub(other_burst_size);
        self.get_burst_size(now).min(free_size).max(MIN_BURST_SIZE)
            + self.earned_window.get_size(now)
    }

    /// Returns the open cost that only the burst covers, beyond its minimum.
    pub fn get_used_burst_size(&self, now: Duration) -> usize {
        if self.open_cost <= MIN_BURST_SIZE {
            return 0;
        }
        let unearned_cost = self.open_cost.saturating_sub(self.earned_window.get_size(now));
        unearned_cost.min(self.burst_size).saturating_sub(MIN_BURST_SIZE)
    }

    pub fn is_overloaded(&self, now: Duration) -> bool {
        now < self.overload_end
    }

    fn get_burst_size(&self, now: Duration) -> usize {
        let is_idle = self.open_cost == 0 && now >= self.release_time + IDLE_DURATION;
        if is_idle { self.max_burst_size } else { self.burst_size }
    }

    pub fn get_open_cost(&self) -> usize {
        self.open_cost
    }

    /// `base_latency` follows from the lowest round trip.
    pub fn add_cost(&mut self, now: Duration, cost: usize, base_latency: Duration) {
        let factor =
            base_latency.clamp(BURST_DURATION, MAX_BASE_LATENCY).div_duration_f64(BURST_DURATION);
        self.max_burst_size = (self.short_route_burst_size as f64 * factor) as usize;
        self.burst_size = self.get_burst_size(now);
        self.open_cost += cost;
    }

    pub fn record_shed(&mut self, now: Duration) {
        self.overload_end = now + OVERLOAD_DURATION;
    }

    /// Records that the window is too small for the waiting work.
    pub fn record_limit(&mut self, now: Duration) {
        self.earned_window.record_limit(now);
    }

    /// `base_latencies` follow from the lowest and the latest round trip. The latest includes the queue of a link, so a
    /// window that followed it would grow with its own queue. It counts only once the window is too small to be the cause.
    pub fn release_cost(
        &mut self,
        now: Duration,
        release: Release,
        base_latencies: RangeInclusive<Duration>,
    ) {
        self.open_cost -= release.cost;
        let (lowest, latest) = base_latencies.into_inner();
        if latest < self.base_latency || self.get_size(now, 0) < 2 * MIN_BURST_SIZE {
            self.base_latency = latest;
        }
        let base_latency = self.base_latency.max(lowest).min(MAX_BASE_LATENCY);
        let burst_size = match release.latency > base_latency + QUEUEING_ALLOWANCE {
            true => self.burst_size.saturating_sub(release.cost),
            false => self.burst_size + release.earned_cost,
        };
        self.burst_size = burst_size.clamp(MIN_BURST_SIZE, self.max_burst_size);
        self.release_time = now;
        self.earned_window.record_completion(
            now,
            release.earned_cost,
            release.latency,
            base_latency,
        );
    }
}
