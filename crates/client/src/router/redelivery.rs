//! A gateway returns a certificate before the validators have it. If it fails in between, they refuse the
//! sender's next transfer until a relay has completed the slot, after about 5 s. So the router keeps a failed
//! gateway's last certificates, and uploads one when another gateway reports that sequence gap, or a
//! refusal of the next slot's preflight.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use foldhash::HashMap;
use quorumpay_protocol::{Address, Certificate, HashedRecord, Slot};

use crate::CertifiedTransfer;

/// How much older than a gateway's last record an undelivered one can be. A delivery waits for the next
/// batch, which is at most 40 ms away by default.
const DELIVERY_WINDOW: Duration = Duration::from_millis(100);
/// Relays have completed the slot by this time.
const CERTIFICATE_LIFETIME: Duration = Duration::from_secs(15);

pub struct Redelivery {
    /// By gateway, with their arrival times, ascending.
    recent_records: Vec<VecDeque<(Duration, Arc<HashedRecord>)>>,
    /// The last certificates of failed gateways, by sender, with their expiry times.
    certificates: HashMap<Address, (Duration, CertifiedTransfer)>,
}

impl Redelivery {
    pub fn new(gateway_count: usize) -> Self {
        Self {
            recent_records: vec![VecDeque::new(); gateway_count],
            certificates: HashMap::default(),
        }
    }

    pub fn insert_record(&mut self, now: Duration, gateway: usize, record: Arc<HashedRecord>) {
        let records = &mut self.recent_records[gateway];
        while records.pop_front_if(|(time, _)| *time + DELIVERY_WINDOW < now).is_some() {}
        records.push_back((now, record));
    }

    pub fn record_failure(&mut self, now: Duration, gateway: usize) {
        if self.recent_records[gateway].is_empty() {
            return;
        }
        self.certificates.retain(|_, (expiry_time, _)| now < *expiry_time);
        for (time, record) in self.recent_records[gateway].drain(..) {
            for certified in CertifiedTransfer::iter_record(&record) {
                let slot = *certified.get_transfer().get_slot();
                let is_earlier = |(_, kept): &(_, CertifiedTransfer)| {
                    kept.get_transfer().get_slot().sequence <= slot.sequence
                };
                if self.certificates.get(&slot.sender).is_none_or(is_earlier) {
                    self.certificates.insert(slot.sender, (time + CERTIFICATE_LIFETIME, certified));
                }
            }
        }
    }

    /// Removes and returns the sender's certificate of a slot before `slot`.
    pub fn take_predecessor(&mut self, slot: &Slot) -> Option<Certificate> {
        let (_, certified) = self.certificates.get(&slot.sender)?;
        let certificate = (certified.get_transfer().get_slot().sequence < slot.sequence)
            .then(|| certified.to_certificate())?;
        self.certificates.remove(&slot.sender);
        Some(certificate)
    }
}
