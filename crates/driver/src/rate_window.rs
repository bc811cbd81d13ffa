//! Little's law as a window: the work that may be open is the rate of completions, times the base latency
//! plus a queueing allowance.
//!
//! While the latency is below that sum, the window exceeds what is open, and the rate can grow
//! exponentially. Above it the window shrinks, and in a stall nothing leaves it, so nothing enters.
//!
//! That growth is slow unless the latency is far below the sum. So work that the window has limited, and that has
//! met no queue, earns more: a **slow start** (journal/slow-start.md).

use std::time::Duration;

use quorumpay_sansio::DecayingSum;

/// With f validators faulty, a payment waits for the slowest of q machines, whose pauses reach 100 ms
/// without any queue. Twice that also covers a change to a much longer route, until that is measured.
pub const QUEUEING_ALLOWANCE: Duration = Duration::from_millis(200);
/// A Byzantine validator can inflate its round trip. With this limit, a payment still meets a gateway's timeout.
const MAX_BASE_LATENCY: Duration = Duration::from_secs(1);
/// The rate is an average over about this time. It exceeds the allowance, so that a pause within the
/// allowance does not close the window. At a latency of 50 ms, the rate grows tenfold in 0.4 s.
const RATE_HORIZON: Duration = Duration::from_millis(500);

/// Work has met no queue if its latency is within this much of the base latency.
const MAX_SLOW_START_DELAY: Duration = Duration::from_millis(100);

pub struct RateWindow {
    size: DecayingSum,
    /// The clock of `size` at the last completion, and the time of that.
    last_completion: (Duration, Duration),
    /// When the window last held work back.
    limit_time: Option<Duration>,
}

impl Default for RateWindow {
    fn default() -> Self {
        Self {
            size: DecayingSum::new(RATE_HORIZON),
            last_completion: Default::default(),
            limit_time: None,
        }
    }
}

impl RateWindow {
    /// Records completed work, whose latency would have been `base_latency` without queueing.
    pub fn record_completion(
        &mut self,
        now: Duration,
        cost: usize,
        latency: Duration,
        base_latency: Duration,
    ) {
        let mut target_latency = base_latency.min(MAX_BASE_LATENCY) + QUEUEING_ALLOWANCE;
        let was_limited = self.limit_time.is_some_and(|time| time + latency >= now);
        if was_limited && latency < base_latency + MAX_SLOW_START_DELAY {
            // That adds `cost` once more, which doubles the window in each round trip.
            target_latency += RATE_HORIZON;
        }
        let time = self.get_clock(now);
        self.size.add_value(time, cost as f64 * target_latency.div_duration_f64(RATE_HORIZON));
        self.last_completion = (time, now);
    }

    /// Records that the window is too small for the waiting work.
    pub fn record_limit(&mut self, now: Duration) {
        self.limit_time = Some(now);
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
