//! Delivers certificates to every validator, and counts their acknowledgments.
//!
//! A validator that holds the batch gets only the votes. The others get the record, which needs no
//! sender signatures. Records wait for a validator's window, oldest first, for a bounded time and in
//! bounded memory; relays deliver whatever remains.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use quorumpay_protocol::{
    BatchCertificate, HashedRecord, PaymentCertificate, ValidatorIndex, Vote,
    cost::RequestClass,
    message::{ApplyResult, Request, Response},
};
use quorumpay_sansio::{Budget, ClientId, FairBudget};

use crate::{
    CertifiedTransfer, Failure, Reply, ValidatorSet,
    cache::{VOTES_WEIGHT, get_record_weight},
    context::Context,
    late_records::LateRecordPacer,
    peers::CERTIFICATE_BACKOFF,
    request::{Component, EncodedRequest},
};

/// One timer serves all deliveries, at 2% of the shortest lifetime.
const SCAN_INTERVAL: Duration = Duration::from_millis(20);
/// How long a record that a quorum has acknowledged is offered to the remaining validators: until their
/// relays have found it.
const ACKNOWLEDGED_LIFETIME: Duration = Duration::from_secs(1);
/// How long a record without a quorum of acknowledgments is offered: longer than a restart.
const MAX_LIFETIME: Duration = Duration::from_secs(15);
/// How long a delivery relies on outstanding acknowledgments before it asks those that declined: a
/// round trip between continents.
const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_millis(250);
/// Retained outputs: over two seconds at 200,000 transfers/s, and about 150 MB.
const MAX_RETAINED_WEIGHT: usize = 1 << 19;
/// The record of a single transfer costs each validator q signature checks: at this rate, 10% of a core.
const SINGLE_RECORDS_PER_S: u64 = 1000;
const SINGLE_RECORD_BURST: usize = 1024;
const SINGLE_RECORD_BUDGET: Budget = Budget::new(SINGLE_RECORDS_PER_S, SINGLE_RECORD_BURST);
/// How long a fetched certificate waits for the record of its batch, which another gateway is usually
/// delivering. A validator that gets the certificate first archives the batch in two parts with new ids,
/// and every relay fetches both as duplicates.
const FORWARDING_DELAY: Duration = ACKNOWLEDGED_LIFETIME;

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

    fn send_failure(&mut self, context: &mut Context<T>, failure: Failure) {
        for tag in self.spendable.drain(..).chain(self.acknowledged.take()) {
            context.send_reply(tag, Reply::Failed(failure));
        }
    }
}

enum Payload {
    Record(Arc<HashedRecord>),
    /// One that a client has supplied or asked for again. It is secondary to the gateway's own records.
    ClientRecord(Arc<HashedRecord>),
    /// A validator that lacks the transfer declines it until its relay has fetched the record.
    Payment(Box<PaymentCertificate>),
}

impl Payload {
    fn build_request(&self) -> Request {
        match self {
            Self::Record(hashed) | Self::ClientRecord(hashed) => {
                Request::Apply(vec![hashed.record.encode()])
            }
            Self::Payment(payment) => Request::ApplyPayment(payment.clone()),
        }
    }

    fn get_votes(&self) -> &[Vote] {
        match self {
            Self::Record(hashed) | Self::ClientRecord(hashed) => &hashed.record.votes,
            Self::Payment(payment) => &payment.proof.votes,
        }
    }

    fn get_class(&self) -> RequestClass {
        match self {
            Self::Record(_) | Self::ClientRecord(_) => RequestClass::Certificate,
            Self::Payment(_) => RequestClass::Query,
        }
    }

    fn get_weight(&self) -> usize {
        match self {
            Self::Record(hashed) | Self::ClientRecord(hashed) => get_record_weight(hashed),
            Self::Payment(_) => VOTES_WEIGHT,
        }
    }
}

struct Delivery<T> {
    id: u64,
    payload: Payload,
    weight: usize,
    apply_request: Option<EncodedRequest>,
    subscribers: DeliverySubscribers<T>,
    start_time: Duration,
    /// The validators that have not acknowledged the record.
    remaining: ValidatorSet,
    /// Those that get it as soon as their window has room.
    unsent: ValidatorSet,
    outstanding: ValidatorSet,
    /// Those that need only the votes, until they have answered or lost that request.
    holders: ValidatorSet,
    /// Those that have rejected the whole record. They get it again at `rejection_retry_time`.
    rejecters: ValidatorSet,
    rejection_retry_time: Duration,
    deferred: ValidatorSet,
    resend_time: Duration,
    resend_count: u32,
}

impl<T> Delivery<T> {
    /// Sends the record to those of `candidates` that can take it now, and returns those that have got more than its votes.
    fn send_record(&mut self, context: &mut Context<T>, candidates: ValidatorSet) -> ValidatorSet {
        if candidates.is_empty() {
            return candidates;
        }
        let is_secondary = matches!(self.payload, Payload::ClientRecord(_));
        let validators = candidates
            & context.peers.find_available(
                context.get_time(),
                self.payload.get_class(),
                is_secondary,
            );
        let (holders, others) = (validators & self.holders, validators - self.holders);
        if let Payload::Record(hashed) = &self.payload
            && !holders.is_empty()
        {
            let (batch_id, votes) = (hashed.tree.get_batch_id(), hashed.record.votes.clone());
            let certify = Request::Certify(BatchCertificate { batch_id, votes });
            context.send_request(holders, &EncodedRequest::new(self.id, certify));
        }
        if !others.is_empty() {
            let request = self.apply_request.get_or_insert_with(|| EncodedRequest {
                is_secondary,
                ..EncodedRequest::new(self.id, self.payload.build_request())
            });
            context.send_request(others, request);
        }
        self.unsent = self.unsent - validators;
        self.outstanding = self.outstanding | validators;
        others
    }

    /// The record's age doubles between retries, which bounds them whatever a validator answers.
    fn retry_rejecters(&mut self, now: Duration) {
        if !self.rejecters.is_empty() && now >= self.rejection_retry_time {
            let age = now.saturating_sub(self.start_time);
            self.rejection_retry_time = now + age.min(CERTIFICATE_BACKOFF.get_delay(u32::MAX));
            self.unsent = self.unsent | std::mem::take(&mut self.rejecters);
        }
    }

    /// A validator that declines is far behind, so it is asked again only while a quorum needs it.
    fn schedule_resend(&mut self, now: Duration, max_faulty: usize) {
        let missing = match self.subscribers.spendable.is_empty() {
            true => self.remaining,
            false => self.remaining | self.deferred,
        };
        let is_recent = now < self.start_time + ACKNOWLEDGMENT_TIMEOUT;
        let unexpected = if is_recent { missing - self.outstanding } else { missing };
        let validators = missing - self.outstanding - self.unsent - self.rejecters;
        if unexpected.len() > max_faulty && now >= self.resend_time && !validators.is_empty() {
            self.resend_count += 1;
            self.resend_time = now + CERTIFICATE_BACKOFF.get_delay(self.resend_count);
            self.unsent = self.unsent | validators;
        }
    }
}

struct ForwardedRecord {
    send_time: Duration,
    record: Arc<HashedRecord>,
    recipients: ValidatorSet,
}

pub struct Deliveries<T> {
    /// How long subscribers wait.
    timeout: Duration,
    /// By request id, and so oldest first.
    deliveries: BTreeMap<u64, Box<Delivery<T>>>,
    /// Includes the `unsent` validators of every delivery.
    unsent: ValidatorSet,
    late_record_pacer: LateRecordPacer,
    retained_weight: usize,
    scan_time: Duration,
    client_certificate_budget: Budget,
    /// For resubmissions of final transfers with `notify_spendable`.
    replay_budget: FairBudget,
    forwarding_budget: Budget,
    /// Ordered by send time, and bounded by `forwarding_budget`.
    forwarding_queue: VecDeque<ForwardedRecord>,
}

impl<T> Deliveries<T> {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            deliveries: BTreeMap::new(),
            unsent: ValidatorSet::default(),
            late_record_pacer: LateRecordPacer::default(),
            retained_weight: 0,
            scan_time: Duration::ZERO,
            client_certificate_budget: SINGLE_RECORD_BUDGET,
            replay_budget: FairBudget::new(SINGLE_RECORDS_PER_S, SINGLE_RECORD_BURST),
            forwarding_budget: SINGLE_RECORD_BUDGET,
            forwarding_queue: VecDeque::new(),
        }
    }

    /// Delivers a new record to all validators, of which `holders` have its batch.
    pub fn deliver_record(
        &mut self,
        context: &mut Context<T>,
        record: Arc<HashedRecord>,
        holders: ValidatorSet,
        subscribers: DeliverySubscribers<T>,
    ) {
        let everyone = context.network.get_committee().iter_indexes().collect();
        self.start_delivery(context, Payload::Record(record), everyone, holders, subscribers);
    }

    /// Delivers a record that was fetched from a validator to those that lacked it, after
    /// [`FORWARDING_DELAY`].
    pub fn forward_record(
        &mut self,
        context: &mut Context<T>,
        record: &Arc<HashedRecord>,
        recipients: ValidatorSet,
    ) {
        let now = context.get_time();
        if !recipients.is_empty() && self.forwarding_budget.try_withdraw_cost(now, 1) {
            let (send_time, record) = (now + FORWARDING_DELAY, record.clone());
            self.forwarding_queue.push_back(ForwardedRecord { send_time, record, recipients });
            context.timer.arm_timeout(send_time);
        }
    }

    /// Delivers one certificate at a client's request, within a budget.
    pub fn deliver_certificate(
        &mut self,
        context: &mut Context<T>,
        certified: &CertifiedTransfer,
        tag: T,
    ) {
        if !self.client_certificate_budget.try_withdraw_cost(context.get_time(), 1) {
            return context.send_reply(tag, Reply::Failed(Failure::Overloaded));
        }
        let subscribers = DeliverySubscribers { spendable: Vec::new(), acknowledged: Some(tag) };
        self.deliver_single_record(context, certified, subscribers);
    }

    /// Delivers the certificate of a resubmitted transfer, if the share of any of `clients` allows it.
    pub fn deliver_replay(
        &mut self,
        context: &mut Context<T>,
        certified: &CertifiedTransfer,
        spendable: Vec<T>,
        mut clients: impl Iterator<Item = ClientId>,
    ) {
        let (now, mut subscribers) = (context.get_time(), DeliverySubscribers::new(spendable));
        match clients.any(|client| self.replay_budget.try_withdraw_cost(now, client, 1)) {
            true => self.deliver_single_record(context, certified, subscribers),
            false => subscribers.send_failure(context, Failure::Overloaded),
        }
    }

    fn deliver_single_record(
        &mut self,
        context: &mut Context<T>,
        certified: &CertifiedTransfer,
        subscribers: DeliverySubscribers<T>,
    ) {
        let record = (certified.to_certificate().to_record())
            .and_then(|record| record.compute_hashes(context.network.get_id()))
            .expect("a certificate from a verified record is well formed");
        let everyone = context.network.get_committee().iter_indexes().collect();
        let payload = Payload::ClientRecord(record.into());
        self.start_delivery(context, payload, everyone, ValidatorSet::default(), subscribers);
    }

    /// Does what [`Self::deliver_certificate`] does, for a verified certificate of one output.
    pub fn deliver_payment(
        &mut self,
        context: &mut Context<T>,
        payment: Box<PaymentCertificate>,
        tag: T,
    ) {
        if !self.client_certificate_budget.try_withdraw_cost(context.get_time(), 1) {
            return context.send_reply(tag, Reply::Failed(Failure::Overloaded));
        }
        let everyone = context.network.get_committee().iter_indexes().collect();
        let subscribers = DeliverySubscribers { spendable: Vec::new(), acknowledged: Some(tag) };
        self.start_delivery(
            context,
            Payload::Payment(payment),
            everyone,
            ValidatorSet::default(),
            subscribers,
        );
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context<T>,
        validator: ValidatorIndex,
        request_id: u64,
        response: Response,
    ) {
        let Some(delivery) = self.deliveries.get_mut(&request_id) else { return };
        if !delivery.outstanding.remove(validator) {
            return;
        }
        let was_holder = delivery.holders.remove(validator);
        let Response::Applied(results) = response else {
            if !was_holder {
                return delivery.rejecters.insert(validator);
            }
            delivery.unsent.insert(validator);
            return self.unsent.insert(validator);
        };
        match results[..] {
            [ApplyResult::Applied(_) | ApplyResult::Duplicate(_)] => {
                delivery.deferred.remove(validator);
            }
            [ApplyResult::Deferred(_)] => delivery.deferred.insert(validator),
            // The votes are verified, so the validator may lack one of their keys. Release 0.5.0 then says `Invalid`.
            [ApplyResult::Declined | ApplyResult::Invalid] => {
                return context.send_key_changes(validator, delivery.payload.get_votes());
            }
            _ => return,
        }
        let max_faulty = context.get_max_faulty();
        if delivery.remaining.remove(validator) && delivery.remaining.len() == max_faulty {
            let latency = context.get_time().saturating_sub(delivery.start_time);
            context.output.delivery_latencies.push(latency);
            if let Some(tag) = delivery.subscribers.acknowledged.take() {
                context.send_reply(tag, Reply::Acknowledged);
            }
        }
        if (delivery.remaining | delivery.deferred).len() <= max_faulty {
            let tags = delivery.subscribers.spendable.drain(..);
            tags.for_each(|tag| context.send_reply(tag, Reply::Spendable));
        }
        if delivery.remaining.is_empty() && delivery.subscribers.is_empty() {
            self.retained_weight -= delivery.weight;
            self.deliveries.remove(&request_id);
        }
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.unsent.insert(validator);
        for delivery in self.deliveries.values_mut() {
            if delivery.outstanding.remove(validator) {
                delivery.holders.remove(validator);
                delivery.unsent.insert(validator);
            }
        }
    }

    pub fn poll(&mut self, context: &mut Context<T>) {
        self.send_forwarded_records(context);
        if !self.deliveries.is_empty() && context.timer.poll_deadline(self.scan_time) {
            self.scan_time = context.get_time() + SCAN_INTERVAL;
            context.timer.arm_timeout(self.scan_time);
            self.late_record_pacer.start_interval(context.get_time(), SCAN_INTERVAL);
            self.scan_deliveries(context);
        }
        self.send_waiting_records(context);
    }

    fn send_forwarded_records(&mut self, context: &mut Context<T>) {
        while let Some(ForwardedRecord { record, recipients, .. }) =
            self.forwarding_queue.pop_front_if(|next| context.timer.poll_deadline(next.send_time))
        {
            let (holders, subscribers) =
                (ValidatorSet::default(), DeliverySubscribers::new(Vec::new()));
            self.start_delivery(context, Payload::Record(record), recipients, holders, subscribers);
        }
    }

    fn scan_deliveries(&mut self, context: &mut Context<T>) {
        let (now, max_faulty) = (context.get_time(), context.get_max_faulty());
        self.deliveries.retain(|_, delivery| {
            let age = now.saturating_sub(delivery.start_time);
            if age >= self.timeout {
                delivery.subscribers.send_failure(context, Failure::NoQuorum);
            }
            let is_acknowledged = delivery.remaining.len() <= max_faulty;
            let lifetime = if is_acknowledged { ACKNOWLEDGED_LIFETIME } else { MAX_LIFETIME };
            if age >= lifetime && delivery.subscribers.is_empty() {
                self.retained_weight -= delivery.weight;
                return false;
            }
            delivery.retry_rejecters(now);
            delivery.schedule_resend(now, max_faulty);
            self.unsent = self.unsent | delivery.unsent;
            true
        });
    }

    fn send_waiting_records(&mut self, context: &mut Context<T>) {
        if (self.unsent & context.peers.get_available(RequestClass::Certificate)).is_empty() {
            return;
        }
        self.unsent = ValidatorSet::default();
        for delivery in self.deliveries.values_mut() {
            let pacer = &mut self.late_record_pacer;
            let is_late = delivery.remaining.len() <= context.get_max_faulty()
                && delivery.subscribers.is_empty();
            let paused = if is_late { pacer.get_exhausted() } else { ValidatorSet::default() };
            let recipients = delivery.send_record(context, delivery.unsent - paused);
            if is_late {
                pacer.record_late(recipients, delivery.weight);
            }
            // The next scan adds those that are paused.
            self.unsent = self.unsent | (delivery.unsent - paused);
        }
    }

    fn start_delivery(
        &mut self,
        context: &mut Context<T>,
        payload: Payload,
        recipients: ValidatorSet,
        holders: ValidatorSet,
        subscribers: DeliverySubscribers<T>,
    ) {
        self.send_waiting_records(context);
        let now = context.get_time();
        let mut delivery = Box::new(Delivery {
            id: context.allocate_id(Component::Delivery),
            weight: payload.get_weight(),
            payload,
            apply_request: None,
            subscribers,
            start_time: now,
            remaining: recipients,
            unsent: recipients,
            outstanding: ValidatorSet::default(),
            holders,
            rejecters: ValidatorSet::default(),
            rejection_retry_time: now,
            deferred: ValidatorSet::default(),
            resend_time: now,
            resend_count: 0,
        });
        delivery.send_record(context, recipients);
        self.late_record_pacer.record_new(now, delivery.weight);
        context.timer.arm_timeout(now + SCAN_INTERVAL);
        self.unsent = self.unsent | delivery.unsent;
        self.retained_weight += delivery.weight;
        self.deliveries.insert(delivery.id, delivery);
        while self.retained_weight > MAX_RETAINED_WEIGHT
            && let Some((_, mut oldest)) = self.deliveries.pop_first()
        {
            self.retained_weight -= oldest.weight;
            oldest.subscribers.send_failure(context, Failure::Overloaded);
        }
    }
}
