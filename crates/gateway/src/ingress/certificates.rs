//! A batcher may return a certificate and then fail to deliver it, which blocks the sender's next transfer.
//! So an ingress keeps the last certificate of its recent senders.

use std::{num::NonZeroUsize, time::Duration};

use lru::LruCache;
use quorumpay_client::CertifiedTransfer;
use quorumpay_protocol::{Address, Certificate, Slot};
use quorumpay_sansio::Budget;

/// The senders of half a second at 4,000 payments/s.
const MAX_SENDERS: NonZeroUsize = NonZeroUsize::new(2048).unwrap();
/// A certificate keeps its whole record in memory, so one with more outputs in that record is not kept.
const MAX_RECORD_OUTPUTS: usize = 256;
/// Certificates per second. In a stall of the validators they would only add work.
const REDELIVERY_BUDGET: Budget = Budget::new(16, 16);

pub struct RecentCertificates {
    by_sender: LruCache<Address, CertifiedTransfer>,
    budget: Budget,
}

impl Default for RecentCertificates {
    fn default() -> Self {
        Self { by_sender: LruCache::new(MAX_SENDERS), budget: REDELIVERY_BUDGET }
    }
}

impl RecentCertificates {
    pub fn insert_certificate(&mut self, certified: &CertifiedTransfer) {
        let transfers = certified.get_record().record.transfers.iter().take(MAX_RECORD_OUTPUTS + 1);
        if transfers.map(|each| each.count_outputs().max(1)).sum::<usize>() <= MAX_RECORD_OUTPUTS {
            self.by_sender.put(certified.get_transfer().get_slot().sender, certified.clone());
        }
    }

    /// Returns the sender's certificate of a slot before `slot`, if the budget permits its delivery.
    pub fn take_predecessor(&mut self, now: Duration, slot: &Slot) -> Option<Certificate> {
        let sequence = self.by_sender.peek(&slot.sender)?.get_transfer().get_slot().sequence;
        if sequence >= slot.sequence || !self.budget.is_available(now) {
            return None;
        }
        self.budget.withdraw_cost(now, 1);
        self.by_sender.pop(&slot.sender).map(|certified| certified.to_certificate())
    }
}
