//! A budget that cannot queue its work, and still serves modest clients during a flood.

use std::{collections::BTreeMap, time::Duration};

use crate::{Budget, DecayingSum};

const USAGE_HORIZON: Duration = Duration::from_secs(4);
/// The source address counts this many times as much as the connection, so reconnecting gains little.
const SOURCE_WEIGHT: usize = 3;

/// One connection. The upper bits are equal for all connections from one source address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClientId(pub u64);

impl ClientId {
    const INDEX_MASK: u64 = (1 << 36) - 1;

    pub const fn new(source_hash: u64, index: u64) -> Self {
        Self(source_hash << Self::INDEX_MASK.count_ones() | index & Self::INDEX_MASK)
    }

    pub fn get_source(self) -> u64 {
        self.0 & !Self::INDEX_MASK
    }
}

/// A client leaves as much of the budget as it has recently used, up to half, to clients that have used less.
pub struct FairBudget {
    budget: Budget,
    max_reserve: usize,
    /// The recent costs by source address, and by connection.
    usages: [BTreeMap<u64, DecayingSum>; 2],
    cleanup_time: Duration,
}

impl FairBudget {
    pub fn new(floor_per_s: u64, capacity: usize) -> Self {
        Self {
            budget: Budget::new(floor_per_s, capacity),
            max_reserve: capacity / 2,
            usages: Default::default(),
            cleanup_time: Duration::ZERO,
        }
    }

    /// Withdraws `cost` if the balance exceeds what `client` must leave, and returns whether it did.
    pub fn try_withdraw_cost(&mut self, now: Duration, client: ClientId, cost: usize) -> bool {
        if now >= self.cleanup_time {
            self.usages
                .iter_mut()
                .for_each(|usages| usages.retain(|_, usage| usage.get_value(now) >= 1.0));
            self.cleanup_time = now + USAGE_HORIZON;
        }
        let keys = [client.get_source(), client.0];
        let [source_reserve, connection_reserve] = [0, 1].map(|level| {
            let usage = self.usages[level].get(&keys[level]);
            usage.map_or(0, |usage| usage.get_value(now) as usize).min(self.max_reserve)
        });
        let reserve = (SOURCE_WEIGHT * source_reserve + connection_reserve) / (SOURCE_WEIGHT + 1);
        let is_available = self.budget.get_balance(now) > reserve;
        if is_available {
            self.budget.withdraw_cost(now, cost);
            for (usages, key) in self.usages.iter_mut().zip(keys) {
                usages
                    .entry(key)
                    .or_insert(DecayingSum::new(USAGE_HORIZON))
                    .add_value(now, cost as f64);
            }
        }
        is_available
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_gets_only_what_a_modest_client_leaves() {
        // The flood shares the modest client's address, or reconnects for each request from another.
        for is_reconnecting in [false, true] {
            let (mut budget, mut flood_count) = (FairBudget::new(1000, 1000), 0);
            for step in 1..100_000 {
                let now = Duration::from_secs(1) + Duration::from_micros(100 * step);
                let flooder =
                    if is_reconnecting { ClientId::new(2, step) } else { ClientId::new(1, 1) };
                flood_count += usize::from(budget.try_withdraw_cost(now, flooder, 1));
                assert!(step % 200 != 0 || budget.try_withdraw_cost(now, ClientId::new(1, 0), 1));
            }
            assert!((9500..10_500).contains(&flood_count), "{flood_count} withdrawals in 10 s");
        }
    }
}
