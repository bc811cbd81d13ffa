//! Little's law as a window: the work that may be open is the rate of completions, times the base latency
//! plus a queueing allowance.
//!
//! While the latency is below that sum, the window exceeds what is open, and the rate can grow
//! exponentially. Above it the window shrinks, and in a stall nothing leaves it, so nothing enters.

use std::time::Duration;

use quorumpay_sansio::DecayingSum;

/// With f validators faulty, a payment waits for the slowest of q machines, whose pauses reach 100 ms
/// without any queue. Twice that also covers a change to a much longer route, until that is measured.
pub const QUEUEING_ALLOWANCE: Duration = Duration::from_millis(200);
/// A liar can inflate its round trip. With this limit, a payment still meets a gateway's timeout.
const MAX_BASE_LATENCY: Duration = Duration::from_secs(1);
/// The rate is an average over about this time. It exceeds the allowance, so that a pause within the
/// allowance does not close the window. At a latency of 50 ms, the rate grows tenfold in 0.4 s.
const RATE_HORIZON: Duration = Duration::from_millis(500);

pub struct RateWindow {
    size: DecayingSum,
    /// The clock of `size` at the last completion, and the time of that.
    last_completion: (Duration, Duration),
}

impl Default for RateWindow {
    fn default() -> Self {
        Self { size: DecayingSum::new(RATE_HORIZON), last_completion: Default::default() }
    }
}

impl RateWindow {
    /// Records completed work, whose latency would have been `base_latency` without queueing.
    pub fn record_completion(&mut self, now: Duration, cost: usize, base_latency: Duration) {
        let target_latency = base_latency.min(MAX_BASE_LATENCY) + QUEUEING_ALLOWANCE;
        let time = self.get_clock(now);
        self.size.add_value(time, cost as f64 * target_latency.div_duration_f64(RATE_HORIZON));
        self.last_completion = (time, now);
    }

    /// It starts at zero, so the caller adds a minimum.
    pub fn get_size(&self, now: Duration) -> usize {
        self.size.get_value(self.get_clock(now)) as usize
    }

    /// The clock stops during a stall. The open work has filled the window by then, and the rate before
    /// the stall is the best estimate of the rate after it.
    fn get_clock(&self, now: Duration) -> Duration {
        let (clock, time) = self.last_completion;
        clock + now.saturating_sub(time).min(QUEUEING_ALLOWANCE)
    }
}
