//! A processor or a link, which serves its work in order.

use std::{ops::Range, time::Duration};

#[derive(Default)]
pub struct Resource {
    idle_time: Duration,
    /// Work that starts in such a period takes this many times as long.
    slowdowns: Vec<(Range<Duration>, f64)>,
}

impl Resource {
    /// With an infinite `factor`, the resource stops for the period.
    pub fn add_slowdown(&mut self, period: Range<Duration>, factor: f64) {
        self.slowdowns.push((period, factor));
    }

    /// Queues work of `duration`, and returns when it ends.
    pub fn queue_work(&mut self, now: Duration, duration: Duration) -> Duration {
        let start = now.max(self.idle_time);
        self.idle_time = match self.slowdowns.iter().find(|(period, _)| period.contains(&start)) {
            None => start + duration,
            Some((period, factor)) => {
                let slow_work = (period.end - start).div_f64(*factor);
                match duration.checked_sub(slow_work) {
                    Some(remainder) => period.end + remainder,
                    None => start + duration.mul_f64(*factor),
                }
            }
        };
        self.idle_time
    }
}
