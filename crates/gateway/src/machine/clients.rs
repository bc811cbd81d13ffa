//! How much of each client's recent work was unproductive.
//!
//! Before the vote, a gateway cannot tell a payment from an overdraft, a replay or a future sequence. So a
//! client pays for those afterwards: while they dominate its work, all of it is **restricted** to a small
//! share.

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

struct ClientRecord {
    admitted: DecayingSum,
    unproductive: DecayingSum,
}

#[derive(Default)]
pub struct Clients {
    /// Its order never affects the output.
    records: HashMap<ClientId, ClientRecord>,
    /// The number of records at which the faded ones are removed.
    cleanup_count: usize,
}

impl Clients {
    pub fn is_restricted(&self, now: Duration, client: ClientId) -> bool {
        self.records.get(&client).is_some_and(|record| {
            let limit = FREE_BYTES + MAX_UNPRODUCTIVE_RATIO * record.admitted.get_value(now);
            record.unproductive.get_value(now) > limit
        })
    }

    pub fn record_admitted(&mut self, now: Duration, client: ClientId, cost: usize) {
        self.get_record_mut(now, client).admitted.add_value(now, cost as f64);
    }

    pub fn record_unproductive(&mut self, now: Duration, client: ClientId, cost: usize) {
        self.get_record_mut(now, client).unproductive.add_value(now, cost as f64);
    }

    fn get_record_mut(&mut self, now: Duration, client: ClientId) -> &mut ClientRecord {
        if self.records.len() > self.cleanup_count {
            self.records.retain(|_, record| {
                record.admitted.get_value(now).max(record.unproductive.get_value(now)) >= 1.0
            });
            self.cleanup_count = 2 * self.records.len();
        }
        let sum = DecayingSum::new(HORIZON);
        self.records.entry(client).or_insert(ClientRecord { admitted: sum, unproductive: sum })
    }
}
