//! Paces the listed gateways' requests by the load of the thread that reads them (journal/validator-rounds.md).
//!
//! A **round** starts when a thread reads those gateways' sockets. Its requests share their wake-ups, a verification, a
//! commit and one write to each gateway. A busy validator starts rounds less often, and passes their jobs to workers.

use std::time::Duration;

/// The time constant of the average load. It spans many rounds, and ends soon after a pause of the host.
const AVERAGING_DURATION: Duration = Duration::from_millis(100);
/// A request waits for at most this long. Longer rounds save little more CPU time.
const MAX_ROUND_DURATION: Duration = Duration::from_millis(4);
/// From the first of these loads to the second, a round grows from zero to [`MAX_ROUND_DURATION`].
const PACING_LOADS: (f64, f64) = (0.1, 0.25);
/// From this load, the wait behind a job costs more than the two wake-ups of a worker.
const MAX_INLINE_LOAD: f64 = 0.3;

pub struct RoundPacer {
    update_time: Duration,
    /// The exponential moving average of the share of the time in which the thread was not idle. It includes the
    /// time for which the kernel or a hypervisor has withheld its core.
    load: f64,
}

impl RoundPacer {
    pub fn new(now: Duration) -> Self {
        Self { update_time: now, load: 0.0 }
    }

    /// Records whether the thread has been busy from the previous call until `now`.
    pub fn record_time(&mut self, now: Duration, was_busy: bool) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.update_time, now));
        let decay = (-elapsed.div_duration_f64(AVERAGING_DURATION)).exp();
        self.load = self.load * decay + f64::from(was_busy) * (1.0 - decay);
    }

    /// Returns the least time from the start of one round to the next.
    pub fn get_round_duration(&self) -> Duration {
        let (min_load, max_load) = PACING_LOADS;
        let fraction = ((self.load - min_load) / (max_load - min_load)).clamp(0.0, 1.0);
        MAX_ROUND_DURATION.mul_f64(fraction)
    }

    /// Returns whether the thread has the time to run a short job itself.
    pub fn can_run_job(&self) -> bool {
        self.load < MAX_INLINE_LOAD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_lengthen_before_jobs_go_to_the_workers_and_both_end_with_the_load() {
        let (mut pacer, mut now) = (RoundPacer::new(Duration::ZERO), Duration::ZERO);
        // For 1 s, the thread is busy for `busy_us` of every millisecond.
        for (busy_us, expected) in
            [(50, (0, true)), (200, (2, true)), (280, (4, true)), (400, (4, false)), (0, (0, true))]
        {
            for _ in 0..1000 {
                pacer.record_time(now + Duration::from_micros(busy_us), true);
                now += Duration::from_millis(1);
                pacer.record_time(now, false);
            }
            let round_ms = pacer.get_round_duration().as_millis();
            assert_eq!((round_ms, pacer.can_run_job()), expected, "busy_us = {busy_us}");
        }
    }
}
