//! Decides whether a validator lacks CPU time, from how long its verification jobs take. That includes a slow
//! processor, a host that withholds cores, and the wait for a worker (journal/prepared-batches.md).

use std::time::Duration;

/// Long enough to span the pauses of a busy host, and half of a gateway's polling interval.
const SAMPLE_DURATION: Duration = Duration::from_millis(250);
/// The load is high once jobs occupy this share of the workers. All other work takes about as much again.
const HIGH_SHARE: f64 = 0.2;
/// Hints and larger jobs save less than half, so they cannot end a high load by themselves.
const LOW_SHARE: f64 = 0.08;

pub(super) struct VerificationLoad {
    worker_count: usize,
    sample_start: Duration,
    update_time: Duration,
    /// The sum of the jobs' durations since `sample_start`.
    busy_time: Duration,
    is_high: bool,
}

impl VerificationLoad {
    pub fn new(worker_count: usize) -> Self {
        let [sample_start, update_time, busy_time] = [Duration::ZERO; 3];
        let worker_count = worker_count.max(1);
        Self { worker_count, sample_start, update_time, busy_time, is_high: false }
    }

    pub fn is_high(&self) -> bool {
        self.is_high
    }

    /// Records that `job_count` jobs have been running since the previous call.
    pub fn advance_time(&mut self, now: Duration, job_count: usize) {
        self.busy_time += now.saturating_sub(self.update_time) * job_count as u32;
        self.update_time = now;
        let elapsed = now.saturating_sub(self.sample_start);
        if elapsed >= SAMPLE_DURATION {
            let share = self.busy_time.div_duration_f64(elapsed) / self.worker_count as f64;
            self.is_high = share >= if self.is_high { LOW_SHARE } else { HIGH_SHARE };
            (self.sample_start, self.busy_time) = (now, Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_stays_high_until_it_falls_by_more_than_hints_save() {
        let (mut load, mut now) = (VerificationLoad::new(4), Duration::ZERO);
        // One job runs for `busy_ms` of every 10 ms.
        for (busy_ms, expected) in [(7, false), (9, true), (4, true), (3, false), (7, false)] {
            for _ in 0..100 {
                load.advance_time(now + Duration::from_millis(busy_ms), 1);
                now += Duration::from_millis(10);
                load.advance_time(now, 0);
            }
            assert_eq!(load.is_high(), expected, "busy_ms = {busy_ms}");
        }
    }
}
