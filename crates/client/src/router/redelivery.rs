//! A gateway returns a certificate before the validators have it. If it fails in between, they refuse the
//! sender's next transfer until a relay has completed the slot, after about 5 s. So the router uploads the
//! certificate, once, if it is among a failed gateway's last ones and the sender's next transfer is late.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use foldhash::HashMap;
use quorumpay_protocol::{Address, Certificate, HashedRecord, Slot};
use quorumpay_sansio::Timer;

use crate::{CertifiedTransfer, Operation};

/// How much older than a gateway's last record an undelivered one can be. A delivery waits for the next
/// batch, which is at most 40 ms away by default.
const DELIVERY_WINDOW: Duration = Duration::from_millis(100);
/// Most of those records are delivered, and the next transfer is then final within this time.
const UPLOAD_DELAY: Duration = Duration::from_millis(100);
/// Under overload every transfer is late. The checks then queue, and most transfers are final before theirs.
const UPLOAD_INTERVAL: Duration = Duration::from_millis(10);
/// Relays have completed the slot by this time.
const CERTIFICATE_LIFETIME: Duration = Duration::from_secs(15);
/// On a slow link, a needless upload of a longer transfer would delay the next one by more than a relay.
const MAX_OUTPUTS: usize = 64;

pub struct Redelivery {
    /// By gateway, with their arrival times, ascending.
    recent_records: Vec<VecDeque<(Duration, Arc<HashedRecord>)>>,
    /// The last certificates of failed gateways, by sender, with their expiry times.
    certificates: HashMap<Address, (Duration, CertifiedTransfer)>,
    /// The tags of those senders' submissions, ascending by the time at which they are late.
    checks: VecDeque<(Duration, u64)>,
    next_upload_time: Duration,
}

impl Redelivery {
    pub fn new(gateway_count: usize) -> Self {
        Self {
            recent_records: vec![VecDeque::new(); gateway_count],
            certificates: HashMap::default(),
            checks: VecDeque::new(),
            next_upload_time: Duration::ZERO,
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
            let short_transfers = CertifiedTransfer::iter_record(&record)
                .filter(|certified| certified.get_transfer().count_outputs() <= MAX_OUTPUTS);
            self.certificates.extend(short_transfers.map(|certified| {
                let sender = certified.get_transfer().get_slot().sender;
                (sender, (time + CERTIFICATE_LIFETIME, certified))
            }));
        }
    }

    /// Schedules a check of `tag` if `operation` submits the successor of a kept certificate.
    pub fn schedule_check(&mut self, now: Duration, tag: u64, operation: &Operation) {
        if let Operation::Submit { transfer, .. } = operation
            && !self.certificates.is_empty()
            && self.has_predecessor(now, transfer.transfer.get_slot())
        {
            self.checks.push_back((now + UPLOAD_DELAY, tag));
        }
    }

    /// Returns a tag whose check is due.
    pub fn poll_check(&mut self, timer: &mut Timer) -> Option<u64> {
        let is_due =
            |(time, _): &mut (Duration, u64)| timer.poll_deadline(self.next_upload_time.max(*time));
        self.checks.pop_front_if(is_due).map(|(_, tag)| tag)
    }

    /// Removes and returns the sender's certificate of a slot before `slot`, which postpones the next check.
    pub fn take_predecessor(&mut self, now: Duration, slot: &Slot) -> Option<Certificate> {
        if !self.has_predecessor(now, slot) {
            return None;
        }
        self.next_upload_time = now + UPLOAD_INTERVAL;
        self.certificates.remove(&slot.sender).map(|(_, certified)| certified.to_certificate())
    }

    fn has_predecessor(&self, now: Duration, slot: &Slot) -> bool {
        self.certificates.get(&slot.sender).is_some_and(|(expiry_time, certified)| {
            now < *expiry_time && certified.get_transfer().get_slot().sequence < slot.sequence
        })
    }
}
