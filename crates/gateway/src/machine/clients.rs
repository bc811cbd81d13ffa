//! How much of each client's recent work was unproductive.
//!
//! Before the vote, a gateway cannot tell a payment from an overdraft, a replay or a future sequence. So a
//! client pays for those afterwards: while they dominate its work, all of it is **restricted** to a small
//! share.
//!
//! A new connection has no such past. So while they dominate the work of a source address, its connections
//! are on **probation**: each starts with one transfer, and its certificates admit further ones.

use std::time::Duration;

use foldhash::HashMap;
pub use quorumpay_sansio::ClientId;
use quorumpay_sansio::DecayingSum;

/// Longer than a stall, so that the resubmissions after one do not dominate an honest client's work.
const HORIZON: Duration = Duration::from_secs(4);
/// Unproductive work takes room in the payment window without enlarging it. Up to this ratio, the window
/// still allows two thirds of its queueing. An honest backend's duplicates are near a tenth.
const MAX_UNPRODUCTIVE_RATIO: f64 = 1.0 / 3.0;
/// Unproductive bytes that never restrict a client: 30 payments, more than a wallet resends.
const FREE_BYTES: f64 = 5000.0;

/// A connection on probation gets a further transfer of any size while less than this is open or unproductive.
const PROBATION_BYTES: usize = 256;
/// Its certified transfers add this multiple of their size, so an honest backend has its window after a few round trips.
const PROBATION_GROWTH: f64 = 8.0;

/// How the past of its client affects an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Regular,
    /// A transfer of a connection on probation without a certificate. It is admitted with the payments, and the
    /// driver treats it as a restricted one.
    Unproven,
}

#[derive(Clone, Copy)]
struct Usage {
    admitted: DecayingSum,
    answered: DecayingSum,
    certified: DecayingSum,
    unproductive: DecayingSum,
}

impl Usage {
    fn is_unproductive(&self, now: Duration) -> bool {
        let limit = FREE_BYTES + MAX_UNPRODUCTIVE_RATIO * self.admitted.get_value(now);
        self.unproductive.get_value(now) > limit
    }

    /// Returns the room that certified transfers have earned, which is negative while other work exceeds it.
    fn get_earned_room(&self, now: Duration) -> f64 {
        let [admitted, answered, certified, unproductive] =
            [self.admitted, self.answered, self.certified, self.unproductive]
                .map(|sum| sum.get_value(now));
        // A replay counts as both certified and unproductive.
        PROBATION_GROWTH * (certified - unproductive).max(0.0)
            - (admitted - answered)
            - unproductive
    }
}

#[derive(Default)]
struct UsageTable {
    /// Its order never affects the output.
    usages: HashMap<u64, Usage>,
    /// The number of usages at which the faded ones are removed.
    cleanup_count: usize,
}

impl UsageTable {
    fn get_usage_mut(&mut self, now: Duration, key: u64) -> &mut Usage {
        if self.usages.len() > self.cleanup_count {
            self.usages.retain(|_, usage| {
                usage.admitted.get_value(now).max(usage.unproductive.get_value(now)) >= 1.0
            });
            self.cleanup_count = 2 * self.usages.len();
        }
        let sum = DecayingSum::new(HORIZON);
        self.usages.entry(key).or_insert(Usage {
            admitted: sum,
            answered: sum,
            certified: sum,
            unproductive: sum,
        })
    }
}

#[derive(Default)]
pub struct Clients {
    connections: UsageTable,
    sources: UsageTable,
}

impl Clients {
    pub fn is_restricted(&self, now: Duration, client: ClientId) -> bool {
        self.connections.usages.get(&client.0).is_some_and(|usage| usage.is_unproductive(now))
    }

    pub fn is_on_probation(&self, now: Duration, client: ClientId) -> bool {
        self.sources
            .usages
            .get(&client.get_source())
            .is_some_and(|usage| usage.is_unproductive(now))
    }

    /// Returns the cost up to which further transfers of `client` may start during a probation.
    pub fn get_probation_room(&self, now: Duration, client: ClientId) -> usize {
        let usage = self.connections.usages.get(&client.0);
        (usage.map_or(0.0, |usage| usage.get_earned_room(now)) + PROBATION_BYTES as f64) as usize
    }

    /// Returns whether `client` is on probation, and has had no more certificates than unproductive work.
    pub fn is_unproven(&self, now: Duration, client: ClientId) -> bool {
        self.is_on_probation(now, client)
            && (self.connections.usages.get(&client.0)).is_none_or(|usage| {
                usage.certified.get_value(now) <= usage.unproductive.get_value(now)
            })
    }

    pub fn record_admitted(&mut self, now: Duration, client: ClientId, cost: usize) {
        for usage in self.get_usages_mut(now, client) {
            usage.admitted.add_value(now, cost as f64);
        }
    }

    /// `certified_cost` is the part of `cost` whose reply is a certificate.
    pub fn record_answered(
        &mut self,
        now: Duration,
        client: ClientId,
        cost: usize,
        certified_cost: usize,
    ) {
        let usage = self.connections.get_usage_mut(now, client.0);
        usage.answered.add_value(now, cost as f64);
        usage.certified.add_value(now, certified_cost as f64);
    }

    pub fn record_unproductive(&mut self, now: Duration, client: ClientId, cost: usize) {
        for usage in self.get_usages_mut(now, client) {
            usage.unproductive.add_value(now, cost as f64);
        }
    }

    fn get_usages_mut(&mut self, now: Duration, client: ClientId) -> [&mut Usage; 2] {
        let source = self.sources.get_usage_mut(now, client.get_source());
        [self.connections.get_usage_mut(now, client.0), source]
    }
}
