//! The operations that an ingress has forwarded, and their fallback.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use foldhash::HashMap;
use metrics::{Counter, counter};
use parking_lot::Mutex;
use quorumpay_client::{
    ClientConfig, Completion, ExpiryOutcome, Operation, Outcome, PendingReason, Pipeline, Refusal,
    Reply, Route, stream::TaggedOperation,
};
use quorumpay_protocol::{
    Address, GatewayEntry, Network, Sequence, SigningKey, codec,
    preflight::{Predicate, Preflight},
};
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Interval, MissedTickBehavior, interval},
};

use super::{
    certificates::RecentCertificates,
    client_tags::{CLIENT_MASK, encode_client},
};
use crate::{
    GatewayMachine,
    session::{Origin, ReplyAddress, Session, Sink},
};

/// The router leaves a silent batcher after 350 ms. With [`FALLBACK_INTERVAL`], this leaves 300 ms of a second
/// for the gateway's own batch.
const FORWARDING_TIMEOUT: Duration = Duration::from_millis(600);
/// Fallbacks start together at this interval, so that refusals cost at most ten batches per second.
const FALLBACK_INTERVAL: Duration = Duration::from_millis(100);
/// The forwarded bytes of one source address, 6,500 payments, and of all. The gateway's own admission gets
/// the excess, so that a flood does not queue ahead of other clients on the connections to the batchers.
const MAX_SOURCE_BYTES: usize = 1 << 20;
const MAX_OPEN_BYTES: usize = 16 << 20;

struct ForwardedOperation {
    address: ReplyAddress,
    operation: Operation,
    cost: usize,
    arrival_time: Duration,
    send_time: Duration,
    /// The preflight that was sent to prove an unsigned result: a read's state, or a delivery.
    substitute: Option<Box<Preflight>>,
    /// Whether a batcher has replied without a proof.
    is_unproven: bool,
    /// Whether the validators may lack the sender's previous certificate.
    may_lack_predecessor: bool,
}

pub struct Forwarder {
    network: Arc<Network>,
    /// `network` with only the batchers as its gateways. It learns key changes from them.
    batcher_network: Arc<Network>,
    copied_key_change_count: usize,
    pipeline: Pipeline,
    receiver: UnboundedReceiver<Vec<Completion>>,
    fallback_interval: Interval,
    /// The inputs of the next poll.
    replies: Vec<Vec<Completion>>,
    is_fallback_due: bool,
    unsent: Vec<TaggedOperation>,
    /// By the tag's counter, so that fallbacks keep the order of their arrival.
    open: BTreeMap<u64, ForwardedOperation>,
    next_counter: u64,
    open_bytes: usize,
    source_bytes: HashMap<u64, usize>,
    proof_time: Duration,
    /// Whether no batcher has returned a proof for a whole timeout. Only probes are then forwarded.
    is_suspended: bool,
    certificates: RecentCertificates,
    forwarded_operations: Counter,
    timeouts: Counter,
    unproven_replies: Counter,
}

impl Forwarder {
    /// Must be called within a Tokio runtime. It connects to each of `batchers` at its first operation.
    pub fn start(network: Arc<Network>, batchers: Vec<GatewayEntry>, key: &SigningKey) -> Self {
        let mut file = network.get_file().clone();
        // Only the binary interface authenticates the ingress.
        file.gateways =
            batchers.into_iter().map(|entry| GatewayEntry { http_url: None, ..entry }).collect();
        let batcher_network = Network::new(file);
        let batcher_network = Arc::new(batcher_network.expect("gateways do not affect validity"));
        let config = ClientConfig {
            timeout: FORWARDING_TIMEOUT,
            identity: Some(key.clone()),
            resend_overloaded: false,
            resend_pending: false,
            sent_tag_mask: CLIENT_MASK,
            ..ClientConfig::new(Route::Gateways)
        };
        let (pipeline, receiver) = Pipeline::connect(batcher_network.clone(), config);
        let mut fallback_interval = interval(FALLBACK_INTERVAL);
        fallback_interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let count_fallbacks =
            |reason| counter!("quorumpay_gateway_fallbacks_total", "reason" => reason);
        Self {
            network,
            batcher_network,
            copied_key_change_count: 0,
            pipeline,
            receiver,
            fallback_interval,
            replies: Vec::new(),
            is_fallback_due: false,
            unsent: Vec::new(),
            open: BTreeMap::new(),
            next_counter: 0,
            open_bytes: 0,
            source_bytes: HashMap::default(),
            proof_time: Duration::ZERO,
            is_suspended: false,
            certificates: RecentCertificates::default(),
            forwarded_operations: counter!("quorumpay_gateway_forwarded_operations_total"),
            timeouts: count_fallbacks("timeout"),
            unproven_replies: count_fallbacks("unproven"),
        }
    }

    /// Returns when a poll is due. Cancel-safe.
    pub async fn wait_for_input(&mut self) {
        tokio::select! {
            1.. = self.receiver.recv_many(&mut self.replies, usize::MAX) => {}
            _ = self.fallback_interval.tick() => self.is_fallback_due = true,
        }
    }

    /// Removes those of `operations` that the next poll forwards.
    pub fn forward_operations(
        &mut self,
        now: Duration,
        session: &Arc<Session>,
        operations: &mut Vec<TaggedOperation>,
    ) {
        if self.is_suspended || session.origin != Origin::Client {
            return;
        }
        for (tag, operation) in std::mem::take(operations) {
            let cost = codec::get_encoded_length(&operation);
            if !is_batched(&operation) || !self.try_reserve_bytes(session, cost) {
                operations.push((tag, operation));
                continue;
            }
            let substitute = match operation {
                Operation::Read { address, min_sequence } => {
                    Some(Preflight::for_state(rand::random(), address, min_sequence).into())
                }
                _ => None,
            };
            self.forwarded_operations.increment(1);
            self.send_operation(ForwardedOperation {
                address: ReplyAddress::new(session.clone(), tag),
                operation,
                cost,
                arrival_time: now,
                send_time: now,
                substitute,
                is_unproven: false,
                may_lack_predecessor: true,
            });
        }
    }

    /// Passes `machine` the proven replies and the fallbacks, and sends the new operations.
    pub fn poll(&mut self, now: Duration, machine: &mut GatewayMachine<ReplyAddress>) {
        self.copy_key_changes();
        for Completion { tag, reply } in std::mem::take(&mut self.replies).into_iter().flatten() {
            self.handle_reply(now, tag & !CLIENT_MASK, reply, machine);
        }
        if std::mem::take(&mut self.is_fallback_due) {
            self.start_fallbacks(now, machine);
        }
        if !self.unsent.is_empty() {
            self.pipeline.send(std::mem::take(&mut self.unsent));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    fn try_reserve_bytes(&mut self, session: &Session, cost: usize) -> bool {
        if self.open_bytes >= MAX_OPEN_BYTES {
            return false;
        }
        let source_bytes = self.source_bytes.entry(session.client.get_source()).or_default();
        if *source_bytes >= MAX_SOURCE_BYTES {
            return false;
        }
        *source_bytes += cost;
        self.open_bytes += cost;
        true
    }

    fn release_bytes(&mut self, open: &ForwardedOperation) {
        self.open_bytes -= open.cost;
        let source = open.address.session.client.get_source();
        self.source_bytes.entry(source).and_modify(|byte_count| *byte_count -= open.cost);
    }

    fn take_counter(&mut self) -> u64 {
        self.next_counter += 1;
        self.next_counter & !CLIENT_MASK
    }

    fn send_operation(&mut self, open: ForwardedOperation) {
        let counter = self.take_counter();
        let operation = match &open.substitute {
            Some(preflight) => Operation::Preflight((**preflight).clone().into()),
            None => open.operation.clone(),
        };
        self.unsent.push((encode_client(open.address.session.client) | counter, operation));
        self.open.insert(counter, open);
    }

    /// A client gets the key changes of `network` ahead of each proof, which may need those of a batcher.
    fn copy_key_changes(&mut self) {
        let committee = self.batcher_network.get_committee();
        if committee.count_key_changes() > self.copied_key_change_count {
            let changes = committee.list_key_changes();
            self.copied_key_change_count = changes.len();
            if let Err(error) = self.network.get_committee().add_key_changes(changes) {
                tracing::warn!(%error, "cannot add the key changes of a batcher");
            }
        }
    }

    fn handle_reply(
        &mut self,
        now: Duration,
        counter: u64,
        reply: Reply,
        machine: &mut GatewayMachine<ReplyAddress>,
    ) {
        let is_proof = is_proof(&self.network, &reply);
        if is_proof {
            (self.proof_time, self.is_suspended) = (now, false);
        }
        let Some(mut open) = self.open.remove(&counter) else { return };
        let proven_reply = match (&open.substitute, &open.operation, reply) {
            (None, Operation::Submit { transfer, .. }, Reply::Spendable) => {
                let slot = transfer.transfer.get_slot();
                open.substitute = Some(Preflight::for_delivery(rand::random(), slot).into());
                return self.send_operation(open);
            }
            (Some(preflight), _, Reply::Preflight(proof)) => {
                let verified = proof.tally_answers(self.network.get_committee(), preflight);
                match verified.and_then(|verified| verified.predicate) {
                    Some(Predicate::State(state)) => Some(Reply::Account(state)),
                    Some(Predicate::MinSequence(_)) => Some(Reply::Spendable),
                    _ => None,
                }
            }
            (None, _, reply) if is_proof => Some(reply),
            (_, _, reply) => {
                open.may_lack_predecessor = matches!(
                    reply,
                    Reply::Outcome(Outcome::Pending(
                        PendingReason::SequenceGap | PendingReason::Unreachable
                    ))
                );
                None
            }
        };
        let Some(reply) = proven_reply else {
            // The router's own timeout is no reply of a batcher.
            open.is_unproven = now < open.send_time + FORWARDING_TIMEOUT;
            self.open.insert(counter, open);
            return;
        };
        let mut has_second_reply = false;
        if let Reply::Outcome(Outcome::Final(certified)) = &reply {
            has_second_reply = open.operation.is_spendable_requested();
            self.certificates.insert_certificate(certified);
        }
        let (address, client) = (open.address.clone(), open.address.session.client);
        machine.complete_forwarded(now, client, address, open.arrival_time, open.cost, reply);
        if has_second_reply {
            (open.address.has_certificate, open.send_time) = (true, now);
            self.open.insert(counter, open);
        } else {
            self.release_bytes(&open);
        }
    }

    fn start_fallbacks(&mut self, now: Duration, machine: &mut GatewayMachine<ReplyAddress>) {
        let is_due = |_: &u64, open: &mut ForwardedOperation| {
            open.is_unproven || now >= open.send_time + FORWARDING_TIMEOUT
        };
        for (_, open) in Vec::from_iter(self.open.extract_if(.., is_due)) {
            self.release_bytes(&open);
            if open.is_unproven {
                self.unproven_replies.increment(1);
            } else {
                self.timeouts.increment(1);
                self.is_suspended |= self.proof_time < open.send_time;
            }
            self.redeliver_predecessor(now, &open, machine);
            let client = open.address.session.client;
            machine.submit_operations(now, client, [(open.address, open.operation)]);
        }
        self.source_bytes.retain(|_, byte_count| *byte_count > 0);
        if self.is_suspended {
            let predicate = Predicate::MinSequence(Sequence::ZERO);
            let probe = Preflight::for_account(rand::random(), Address(rand::random()), predicate);
            let counter = self.take_counter();
            self.unsent.push((counter, Operation::Preflight(probe.into())));
        }
    }

    fn redeliver_predecessor(
        &mut self,
        now: Duration,
        open: &ForwardedOperation,
        machine: &mut GatewayMachine<ReplyAddress>,
    ) {
        let Operation::Submit { transfer, .. } = &open.operation else { return };
        if open.may_lack_predecessor
            && let Some(certificate) =
                self.certificates.take_predecessor(now, transfer.transfer.get_slot())
        {
            let (client, sink) = (open.address.session.client, Sink::Call(Mutex::new(None)));
            let session = Session::new(sink, client, Origin::Client, self.network.clone());
            let operation = Operation::SubmitCertificate(certificate.into());
            machine.submit_operations(now, client, [(ReplyAddress::new(session, 0), operation)]);
        }
    }
}

/// The other operations cost the validators as much from a batcher as from the ingress.
fn is_batched(operation: &Operation) -> bool {
    match operation {
        Operation::Submit { .. }
        | Operation::Read { .. }
        | Operation::Preflight(_)
        | Operation::SubmitExpiry(_) => true,
        Operation::ProposeInBatch(signed) => signed.proposal.is_batchable(),
        Operation::ReadSigned { .. }
        | Operation::ReadSignedBatch(_)
        | Operation::QuerySlot { .. }
        | Operation::Propose { .. }
        | Operation::SubmitCertificate(_)
        | Operation::SubmitPayment(_)
        | Operation::SubmitFile(_) => false,
    }
}

/// Returns whether the router's verification of `reply` shows that it is true.
fn is_proof(network: &Network, reply: &Reply) -> bool {
    match reply {
        // A batcher chooses the answers. After any other refused predicate, a client has a query to fall back to.
        Reply::Preflight(proof) => {
            !(matches!(proof.leaf.predicate, Some(Predicate::Report(_)))
                && proof.is_refused(network.get_committee()))
        }
        Reply::Outcome(
            Outcome::Final(_)
            | Outcome::Superseded(_)
            | Outcome::Invalid
            | Outcome::Refused(Refusal::Equivocation(_) | Refusal::SmallOrderRecipient),
        )
        | Reply::Expiry(ExpiryOutcome::Revoked(_) | ExpiryOutcome::Closed(_)) => true,
        _ => false,
    }
}
