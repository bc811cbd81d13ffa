//! The settled transfers that workers hand to `replay` sources.

use std::collections::VecDeque;

use parking_lot::Mutex;
use quorumpay_protocol::SignedTransfer;
use rand::Rng;

use super::{Plan, schedule::Random};
use crate::workload::TrafficKind;

/// At low rates the window is longer than a second, so that few transfers are replayed twice.
const MIN_CAPACITY: usize = 25_000;

#[derive(Clone)]
pub struct SettledTransfer {
    pub signed: SignedTransfer,
    /// The home gateway of the client that submitted it, or `None` if the sender's address chose one.
    pub home_gateway: Option<usize>,
}

/// A shard's latest final payments: one second at its peak rate.
pub struct ReplayWindow {
    transfers: Mutex<VecDeque<SettledTransfer>>,
    capacity: usize,
    /// Whether the workload has a `replay` source.
    pub is_used: bool,
}

impl ReplayWindow {
    pub fn new(plan: &Plan) -> Self {
        let traffic = &plan.workload.traffic;
        let payments = traffic.iter().filter(|each| each.kind == TrafficKind::Payment);
        let rate: f64 = payments.map(|each| each.rate.get_peak()).sum();
        Self {
            transfers: Mutex::default(),
            capacity: MIN_CAPACITY.max(rate as usize / plan.shard.count as usize),
            is_used: traffic.iter().any(|each| matches!(each.kind, TrafficKind::Replay { .. })),
        }
    }

    /// Moves `settled` into the window, unless that would wait for another thread.
    pub fn try_append(&self, settled: &mut Vec<SettledTransfer>) {
        if !settled.is_empty()
            && let Some(mut transfers) = self.transfers.try_lock()
        {
            transfers.extend(settled.drain(..));
            let excess_count = transfers.len().saturating_sub(self.capacity);
            transfers.drain(..excess_count);
        }
    }

    pub fn draw_transfer(&self, random: &mut Random) -> Option<SettledTransfer> {
        let transfers = self.transfers.lock();
        transfers.get(random.random_range(0..transfers.len().max(1))).cloned()
    }
}

/// Returns `settling_gateway`, or with probability `miss_ratio` any other of `gateway_count`.
pub fn draw_gateway(
    settling_gateway: usize,
    gateway_count: usize,
    miss_ratio: f64,
    random: &mut Random,
) -> usize {
    if gateway_count < 2 || !random.random_bool(miss_ratio) {
        return settling_gateway;
    }
    (settling_gateway + random.random_range(1..gateway_count)) % gateway_count
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generator::schedule::create_random;

    #[test]
    fn misses_spread_over_the_other_gateways() {
        let random = &mut create_random(1, "test", 0);
        for (miss_ratio, expected) in [(0.0, [0, 10, 0]), (0.4, [2, 6, 2]), (1.0, [5, 0, 5])] {
            let mut counts = [0; 3];
            (0..10_000).for_each(|_| counts[draw_gateway(1, 3, miss_ratio, random)] += 1);
            assert_eq!(counts.map(|count| (count + 500) / 1000), expected);
        }
        assert_eq!(draw_gateway(0, 1, 1.0, random), 0);
    }
}
