//! Moves a share of a client's accounts away from each gateway that is slower than the others.
//!
//! A gateway sheds load only when it is 200 ms behind, but one that is 20 ms behind already sets the
//! latency tail. The share follows the address, so a resubmission finds the gateway's cache.

use std::time::Duration;

/// Several round trips, so that each step has an effect before the next.
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// A latency without a sample for this long is forgotten.
const MAX_LATENCY_AGE: Duration = Duration::from_secs(5);
/// A gateway is slow beyond this multiple of the median latency, and the margin.
const SLOW_RATIO: f32 = 1.15;
const SLOW_MARGIN: Duration = Duration::from_millis(2);
/// In 256ths for each update: all accounts leave in 2 s, and return in 16 s. A gateway may be fast
/// only because they have left.
const DIVERSION_STEP: u8 = 32;
const RETURN_STEP: u8 = 4;

/// Part of an address. Each gateway looks at a byte of its own: if all diverted the same accounts,
/// those would meet at the one with the lowest share.
pub type DiversionKey = [u8; 16];
/// The key of an operation that is never diverted.
pub const PROBE_KEY: DiversionKey = [u8::MAX; _];

#[derive(Clone, Default)]
struct Estimate {
    latency_sum: Duration,
    sample_count: u32,
    /// A moving average over about a second, and the time of its last update.
    latency: Option<(Duration, Duration)>,
    /// Operations with a lower key byte prefer another gateway.
    diverted_share: u8,
}

impl Estimate {
    fn update_latency(&mut self, now: Duration) {
        self.latency.take_if(|(_, time)| now > *time + MAX_LATENCY_AGE);
        if let Some(mean) = self.latency_sum.checked_div(self.sample_count) {
            let average = self.latency.map_or(mean, |(average, _)| (3 * average + mean) / 4);
            self.latency = Some((average, now));
        }
        (self.latency_sum, self.sample_count) = (Duration::ZERO, 0);
    }
}

pub struct Balancer {
    /// By gateway index.
    estimates: Vec<Estimate>,
    update_time: Duration,
}

impl Balancer {
    pub fn new(gateway_count: usize) -> Self {
        Self { estimates: vec![Estimate::default(); gateway_count], update_time: Duration::ZERO }
    }

    /// Records the time that `gateway` took for one operation.
    pub fn record_latency(&mut self, now: Duration, gateway: usize, latency: Duration) {
        let estimate = &mut self.estimates[gateway];
        estimate.latency_sum += latency;
        estimate.sample_count += 1;
        if now >= self.update_time {
            self.update_time = now + UPDATE_INTERVAL;
            self.update_shares(now);
        }
    }

    /// Returns whether an operation with `key` should avoid `gateway`.
    pub fn is_diverted(&self, gateway: usize, key: &DiversionKey) -> bool {
        key[gateway % key.len()] < self.estimates[gateway].diverted_share
    }

    fn update_shares(&mut self, now: Duration) {
        self.estimates.iter_mut().for_each(|estimate| estimate.update_latency(now));
        let mut latencies: Vec<_> = self.estimates.iter().filter_map(|each| each.latency).collect();
        latencies.sort_unstable();
        // At least half of the measured gateways are not slow, and take the others' load.
        let (median, _) = latencies[(latencies.len() - 1) / 2];
        let limit = median.mul_f32(SLOW_RATIO) + SLOW_MARGIN;
        for Estimate { latency, diverted_share, .. } in &mut self.estimates {
            *diverted_share = match latency.is_some_and(|(latency, _)| latency > limit) {
                true => diverted_share.saturating_add(DIVERSION_STEP),
                false => diverted_share.saturating_sub(RETURN_STEP),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds each latency to its gateway during `seconds`, and returns the diverted key counts.
    fn run_interval<const N: usize>(
        balancer: &mut Balancer,
        seconds: std::ops::Range<u64>,
        latencies_ms: [Option<u64>; N],
    ) -> [usize; N] {
        for time_ms in (1000 * seconds.start..1000 * seconds.end).step_by(50) {
            for (gateway, latency_ms) in latencies_ms.into_iter().enumerate() {
                let Some(latency) = latency_ms.map(Duration::from_millis) else { continue };
                balancer.record_latency(Duration::from_millis(time_ms), gateway, latency);
            }
        }
        std::array::from_fn(|index| {
            (0..=255).filter(|key| balancer.is_diverted(index, &[*key; _])).count()
        })
    }

    #[test]
    fn slow_gateway_keeps_only_probes_until_it_is_fast_again() {
        let balancer = &mut Balancer::new(4);
        assert_eq!(run_interval(balancer, 0..5, [30, 34, 28, 33].map(Some)), [0; 4]);
        assert_eq!(run_interval(balancer, 5..8, [30, 60, 28, 33].map(Some)), [0, 255, 0, 0]);
        assert!(!balancer.is_diverted(1, &PROBE_KEY));
        assert_eq!(run_interval(balancer, 8..28, [30, 30, 28, 33].map(Some)), [0; 4]);
    }

    #[test]
    fn delay_that_all_gateways_share_diverts_nothing() {
        let balancer = &mut Balancer::new(3);
        run_interval(balancer, 0..5, [Some(30); 3]);
        assert_eq!(run_interval(balancer, 5..8, [Some(300); 3]), [0; 3]);
    }

    #[test]
    fn accounts_return_to_a_gateway_without_samples() {
        let balancer = &mut Balancer::new(2);
        assert_eq!(run_interval(balancer, 0..3, [Some(90), Some(30)]), [255, 0]);
        assert_eq!(run_interval(balancer, 3..25, [None, Some(30)]), [0, 0]);
    }
}
