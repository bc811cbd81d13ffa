//! A sum that forgets exponentially, which measures a recent rate without a timer.

use std::time::Duration;

/// At a steady rate, the sum is the total of the last `horizon`.
#[derive(Clone, Copy, Debug)]
pub struct DecayingSum {
    horizon: Duration,
    value: f64,
    update_time: Duration,
}

impl DecayingSum {
    pub const fn new(horizon: Duration) -> Self {
        Self { horizon, value: 0.0, update_time: Duration::ZERO }
    }

    pub fn add_value(&mut self, now: Duration, value: f64) {
        (self.value, self.update_time) = (self.get_value(now) + value, now);
    }

    pub fn get_value(&self, now: Duration) -> f64 {
        self.value * (-now.saturating_sub(self.update_time).div_duration_f64(self.horizon)).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_follows_the_rate_and_fades_without_input() {
        let mut sum = DecayingSum::new(Duration::from_secs(1));
        (0..10_000).for_each(|time_ms| sum.add_value(Duration::from_millis(time_ms), 3.0));
        assert!((2990.0..3010.0).contains(&sum.get_value(Duration::from_secs(10))));
        assert!(sum.get_value(Duration::from_secs(15)) < 30.0);
    }
}
