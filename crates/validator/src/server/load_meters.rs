//! The measurements from which the state thread sets the limits of side traffic.

use std::{mem, time::Duration};

/// The time constant of the average in [`BacklogHistory`].
const HISTORY_DURATION: Duration = Duration::from_secs(1);
/// A backlog is chronic from the first of these shares of the time, until it falls below the second.
const CHRONIC_SHARES: (f64, f64) = (0.3, 0.05);
/// The interval over which the process's CPU usage is measured. It spans several pauses of a busy host.
const USAGE_INTERVAL: Duration = Duration::from_millis(500);

/// Keeps the limit between the frequent backlogs of a slow host. The requests that have waited would otherwise
/// take all the time that a pause leaves, and cause the next backlog (journal/side-traffic-budget.md).
#[derive(Default)]
pub struct BacklogHistory {
    update_time: Duration,
    has_backlog: bool,
    /// The exponential moving average of `has_backlog`.
    share: f64,
    is_chronic: bool,
}

impl BacklogHistory {
    /// Records whether votes queue from `now` on, and returns whether side traffic is limited.
    pub fn record_backlog(&mut self, now: Duration, has_backlog: bool) -> bool {
        let elapsed = now.saturating_sub(mem::replace(&mut self.update_time, now));
        let previous = f64::from(mem::replace(&mut self.has_backlog, has_backlog));
        let decay = (-elapsed.div_duration_f64(HISTORY_DURATION)).exp();
        self.share = previous + (self.share - previous) * decay;
        let (start_share, end_share) = CHRONIC_SHARES;
        self.is_chronic = self.share >= if self.is_chronic { end_share } else { start_share };
        has_backlog || self.is_chronic
    }
}

/// A tenth of a core can be all that a validator on a busy host gets, so the public's rates follow its CPU usage.
/// While votes queue, that is the available CPU time (journal/bugs/byzantine-backlog.md).
#[derive(Default)]
pub struct UsageMeter {
    sample_time: Duration,
    cpu_time: Duration,
}

impl UsageMeter {
    /// Returns the cores that the process has used since the previous result, once in [`USAGE_INTERVAL`].
    pub fn poll_core_count(
        &mut self,
        now: Duration,
        read_cpu_time: impl FnOnce() -> Duration,
    ) -> Option<f64> {
        let elapsed = now.saturating_sub(self.sample_time);
        (elapsed >= USAGE_INTERVAL).then(|| {
            let previous = mem::replace(self, Self { sample_time: now, cpu_time: read_cpu_time() });
            self.cpu_time.saturating_sub(previous.cpu_time).div_duration_f64(elapsed)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_is_that_of_the_latest_interval() {
        let mut meter = UsageMeter::default();
        let samples = [(500, 1000), (700, 1050), (1500, 1250)].map(|(now_ms, cpu_ms)| {
            meter.poll_core_count(Duration::from_millis(now_ms), || Duration::from_millis(cpu_ms))
        });
        assert_eq!(samples, [Some(2.0), None, Some(0.25)]);
    }

    #[test]
    fn limit_outlasts_only_frequent_backlogs() {
        let (mut history, mut now) = (BacklogHistory::default(), Duration::ZERO);
        // For 4 s, a backlog takes `backlog_ms` of every 200 ms.
        for (backlog_ms, expected) in [(40, false), (80, true), (20, true), (2, false), (40, false)]
        {
            let mut is_limited = false;
            for _ in 0..20 {
                assert!(history.record_backlog(now, true));
                is_limited = history.record_backlog(now + Duration::from_millis(backlog_ms), false);
                now += Duration::from_millis(200);
            }
            assert_eq!(is_limited, expected, "backlog_ms = {backlog_ms}");
        }
    }
}
