//! Delivers certificates to every validator, and counts their acknowledgments.
//!
//! A validator that holds the batch gets only the votes. The others get the record, which needs no
//! sender signatures. Resending is bounded in time and memory; relays deliver whatever remains. A validator
//! that keeps declining is catching up, and gets only an occasional record until it accepts one. So
//! does a forger.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use quorumpay_protocol::{
    BatchCertificate, HashedRecord, Network, ValidatorIndex,
    message::{ApplyResult, Rejection, Request, Response},
};
use quorumpay_sansio::Backoff;

use crate::{
    CertifiedTransfer, Failure, Reply, ValidatorSet,
    cache::get_record_weight,
    outbox::{Component, EncodedRequest, Outbox},
    rate_limit::RateLimit,
};

/// One timer serves all deliveries.
const SWEEP_INTERVAL: Duration = Duration::from_millis(20);
const RESEND_BACKOFF: Backoff = Backoff::new(SWEEP_INTERVAL, Duration::from_millis(500));
/// How long a record that a quorum has acknowledged is offered to the remaining validators.
const ACKNOWLEDGED_LIFETIME: Duration = Duration::from_secs(1);
/// How long a record without a quorum of acknowledgments is offered: longer than a restart.
const MAX_LIFETIME: Duration = Duration::from_secs(15);
/// A validator that has declined this many records in a row gets one in each probe interval.
const MAX_DECLINES: u8 = 8;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// How long a delivery relies on outstanding acknowledgments before it asks those that declined.
const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_millis(250);
/// Retained outputs: over two seconds at 200,000 transfers/s, and about 150 MB.
const MAX_RETAINED_WEIGHT: usize = 1 << 19;
/// A client's certificate costs each validator q signature checks: at this rate, 10% of a core.
const CLIENT_CERTIFICATES_PER_S: u32 = 1000;
const CLIENT_CERTIFICATE_BURST: u32 = 1024;

/// The operations that wait for a delivery.
pub struct DeliverySubscribers<T> {
    /// Answered when a quorum has applied the record.
    pub spendable: Vec<T>,
    /// Answered when a quorum has applied or deferred it.
    pub acknowledged: Option<T>,
}

impl<T> DeliverySubscribers<T> {
    pub fn new(spendable: Vec<T>) -> Self {
        Self { spendable, acknowledged: None }
    }

    fn is_empty(&self) -> bool {
        self.spendable.is_empty() && self.acknowledged.is_none()
    }

    fn send_failure(&mut self, failure: Failure, outbox: &mut Outbox<T>) {
        for tag in self.spendable.drain(..).chain(self.acknowledged.take()) {
            outbox.send_reply(tag, Reply::Failed(failure));
        }
    }
}

struct Delivery<T> {
    id: u64,
    record: Arc<HashedRecord>,
    weight: usize,
    apply_request: Option<EncodedRequest>,
    subscribers: DeliverySubscribers<T>,
    start_time: Duration,
    /// The validators that have not acknowledged the record.
    remaining: ValidatorSet,
    outstanding: ValidatorSet,
    /// Outstanding validators that were sent only the votes.
    holders: ValidatorSet,
    deferred: ValidatorSet,
    declined: ValidatorSet,
    resend_time: Duration,
    resend_count: u32,
}

impl<T> Delivery<T> {
    fn send_record(&mut self, validators: ValidatorSet, outbox: &mut Outbox<T>) {
        if validators.is_empty() {
            return;
        }
        let request = self.apply_request.get_or_insert_with(|| {
            EncodedRequest::new(self.id, Request::Apply(vec![self.record.record.encode()]))
        });
        self.outstanding = self.outstanding | validators;
        outbox.send_request(validators, request);
    }

    fn resend_record(
        &mut self,
        now: Duration,
        connected: ValidatorSet,
        max_faulty: usize,
        outbox: &mut Outbox<T>,
    ) {
        let missing = match self.subscribers.spendable.is_empty() {
            true => self.remaining,
            false => self.remaining | self.deferred,
        };
        // A validator that declines is far behind. It is asked again only while a quorum needs it.
        let is_recent = now < self.start_time + ACKNOWLEDGMENT_TIMEOUT;
        let unexpected = if is_recent { missing - self.outstanding } else { missing };
        let validators =
            if unexpected.len() > max_faulty { missing } else { missing - self.declined };
        let validators = (validators & connected) - self.outstanding;
        if now >= self.resend_time && !validators.is_empty() {
            self.resend_count += 1;
            self.resend_time = now + RESEND_BACKOFF.get_delay(self.resend_count);
            self.send_record(validators, outbox);
        }
    }
}

pub struct Deliveries<T> {
    network: Arc<Network>,
    /// How long subscribers wait.
    timeout: Duration,
    connected: ValidatorSet,
    /// Known liars, whose records would take a fifth of the traffic if there are f of them.
    pub quarantined: ValidatorSet,
    /// For each validator, the records that it has declined since it last accepted one.
    decline_counts: Vec<u8>,
    probe_time: Duration,
    deliveries: BTreeMap<u64, Delivery<T>>,
    retained_weight: usize,
    sweep_time: Duration,
    client_certificates: RateLimit,
}

impl<T> Deliveries<T> {
    pub fn new(network: Arc<Network>, timeout: Duration) -> Self {
        Self {
            decline_counts: vec![0; network.get_committee().get_size()],
            probe_time: Duration::ZERO,
            network,
            timeout,
            connected: ValidatorSet::default(),
            quarantined: ValidatorSet::default(),
            deliveries: BTreeMap::new(),
            retained_weight: 0,
            sweep_time: Duration::ZERO,
            client_certificates: RateLimit::new(
                CLIENT_CERTIFICATES_PER_S,
                CLIENT_CERTIFICATE_BURST,
            ),
        }
    }

    /// Delivers a new record to all validators, of which `holders` have its batch.
    pub fn deliver_record(
        &mut self,
        now: Duration,
        record: Arc<HashedRecord>,
        holders: ValidatorSet,
        subscribers: DeliverySubscribers<T>,
        outbox: &mut Outbox<T>,
    ) {
        let everyone = self.network.get_committee().iter_indexes().collect();
        self.start_delivery(now, record, everyone, holders, subscribers, outbox);
    }

    /// Delivers a record that was fetched from a validator to those that are known to lack it.
    pub fn forward_record(
        &mut self,
        now: Duration,
        record: Arc<HashedRecord>,
        recipients: ValidatorSet,
        outbox: &mut Outbox<T>,
    ) {
        if !recipients.is_empty() {
            let subscribers = DeliverySubscribers::new(Vec::new());
            self.start_delivery(
                now,
                record,
                recipients,
                ValidatorSet::default(),
                subscribers,
                outbox,
            );
        }
    }

    /// Delivers one certificate at a client's request, within a rate limit.
    pub fn deliver_certificate(
        &mut self,
        now: Duration,
        certified: &CertifiedTransfer,
        mut subscribers: DeliverySubscribers<T>,
        outbox: &mut Outbox<T>,
    ) {
        if !self.client_certificates.try_acquire(now) {
            return subscribers.send_failure(Failure::Overloaded, outbox);
        }
        let record = (certified.to_certificate().to_record())
            .and_then(|record| record.compute_hashes(self.network.get_id()))
            .expect("a certificate from a verified record is well formed");
        self.deliver_record(now, Arc::new(record), ValidatorSet::default(), subscribers, outbox);
    }

    pub fn handle_response(
        &mut self,
        validator: ValidatorIndex,
        request_id: u64,
        response: Response,
        outbox: &mut Outbox<T>,
    ) {
        if let Response::Applied(results) = &response {
            let count = &mut self.decline_counts[usize::from(validator)];
            *count = if *results == [ApplyResult::Declined] { count.saturating_add(1) } else { 0 };
        }
        let Some(delivery) = self.deliveries.get_mut(&request_id) else { return };
        if !delivery.outstanding.remove(validator) {
            return;
        }
        let is_holder = delivery.holders.remove(validator);
        match response {
            Response::Rejected(Rejection::UnknownBatch) if is_holder => {
                delivery.send_record(ValidatorSet::from_iter([validator]), outbox);
            }
            Response::Applied(results) => match results[..] {
                [ApplyResult::Applied(_) | ApplyResult::Duplicate(_)] => {
                    delivery.remaining.remove(validator);
                    delivery.deferred.remove(validator);
                }
                [ApplyResult::Deferred(_)] => {
                    delivery.remaining.remove(validator);
                    delivery.deferred.insert(validator);
                }
                _ => delivery.declined.insert(validator),
            },
            _ => {}
        }

        let max_faulty = self.network.get_committee().get_max_faulty();
        if delivery.remaining.len() <= max_faulty
            && let Some(tag) = delivery.subscribers.acknowledged.take()
        {
            outbox.send_reply(tag, Reply::Acknowledged);
        }
        if (delivery.remaining | delivery.deferred).len() <= max_faulty {
            let tags = delivery.subscribers.spendable.drain(..);
            tags.for_each(|tag| outbox.send_reply(tag, Reply::Spendable));
        }
        if delivery.remaining.is_empty() && delivery.subscribers.is_empty() {
            self.retained_weight -= delivery.weight;
            self.deliveries.remove(&request_id);
        }
    }

    pub fn handle_connected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.connected.insert(validator);
        // The next poll sends the missed records before any new batch.
        self.sweep_time = now;
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.connected.remove(validator);
        for delivery in self.deliveries.values_mut() {
            delivery.outstanding.remove(validator);
            delivery.holders.remove(validator);
        }
    }

    pub fn poll(&mut self, now: Duration, outbox: &mut Outbox<T>) {
        if now < self.sweep_time {
            return;
        }
        self.sweep_time = now + SWEEP_INTERVAL;
        let max_faulty = self.network.get_committee().get_max_faulty();
        self.deliveries.retain(|_, delivery| {
            let age = now.saturating_sub(delivery.start_time);
            if age >= self.timeout {
                delivery.subscribers.send_failure(Failure::NoQuorum, outbox);
            }
            let is_acknowledged = delivery.remaining.len() <= max_faulty;
            let lifetime = if is_acknowledged { ACKNOWLEDGED_LIFETIME } else { MAX_LIFETIME };
            if age >= lifetime && delivery.subscribers.is_empty() {
                self.retained_weight -= delivery.weight;
                return false;
            }
            delivery.resend_record(now, self.connected, max_faulty, outbox);
            true
        });
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        (!self.deliveries.is_empty()).then_some(self.sweep_time)
    }

    /// Returns the validators that get a new record only if a quorum needs them, or none if a probe is due.
    fn select_skipped(&mut self, now: Duration) -> ValidatorSet {
        if now >= self.probe_time {
            self.probe_time = now + PROBE_INTERVAL;
            return ValidatorSet::default();
        }
        let is_lagging =
            |index: &ValidatorIndex| self.decline_counts[usize::from(*index)] >= MAX_DECLINES;
        self.quarantined | self.connected.iter().filter(is_lagging).collect()
    }

    fn start_delivery(
        &mut self,
        now: Duration,
        record: Arc<HashedRecord>,
        recipients: ValidatorSet,
        holders: ValidatorSet,
        subscribers: DeliverySubscribers<T>,
        outbox: &mut Outbox<T>,
    ) {
        let (id, holders) = (outbox.allocate_id(Component::Delivery), holders & self.connected);
        let (batch_id, votes) = (record.tree.get_batch_id(), record.record.votes.clone());
        let certify = Request::Certify(BatchCertificate { batch_id, votes });
        outbox.send_request(holders, &EncodedRequest::new(id, certify));
        let mut delivery = Delivery {
            id,
            weight: get_record_weight(&record),
            record,
            apply_request: None,
            subscribers,
            start_time: now,
            remaining: recipients,
            outstanding: holders,
            holders,
            deferred: ValidatorSet::default(),
            declined: self.select_skipped(now) - holders,
            resend_time: now,
            resend_count: 0,
        };
        delivery.send_record((recipients & self.connected) - holders - delivery.declined, outbox);
        self.retained_weight += delivery.weight;
        self.deliveries.insert(id, delivery);
        while self.retained_weight > MAX_RETAINED_WEIGHT
            && let Some((_, mut oldest)) = self.deliveries.pop_first()
        {
            self.retained_weight -= oldest.weight;
            oldest.subscribers.send_failure(Failure::Overloaded, outbox);
        }
    }
}
