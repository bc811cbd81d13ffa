//! Ends the own validator's old locks: with a certificate if the sender has abandoned its transfer,
//! and with a proof if it has equivocated.
//!
//! A transfer is offered for votes only after a quorum, and every active validator, has shown no conflicting
//! one, so a relay never helps either half of an equivocation. [`collection`] completes a half that has a quorum already.

mod collection;
mod query;
mod refusals;
mod retries;
mod schedule;

use std::{
    collections::{BTreeMap, HashSet, VecDeque, btree_map::Entry},
    time::Duration,
};

use quorumpay_driver::{
    Driver, DriverConfig, ExpiryOutcome, Operation, Outcome, Reply, verify_operations,
};
use quorumpay_protocol::{
    EquivocationProof, SignedTransfer, Slot, codec,
    limits::{MAX_BATCH_OUTPUTS, OUTPUTS_PER_OPENING_FEE, TARGET_LIST_BYTES},
    message::{Rejection, Request, Response},
};
use rand::{Rng, seq::SliceRandom};

use self::{
    collection::{Collection, QuorumLock},
    query::{Query, QueryKind},
    refusals::RefusedSlots,
    retries::{LockRange, ProvenSlotRetries, RetryStep},
    schedule::{DueSlot, ListKind, Schedule},
};
use crate::{
    context::{Context, OutgoingFrame, RequestResult},
    expiry::revocations::RevocationFinder,
};

/// Slots wait for others to share a query's 2n requests with. Each slot of a query delays the next query
/// by this much, so a flood of equivocations makes queries larger and less frequent.
const QUERY_DELAY_PER_SLOT: Duration = Duration::from_millis(15);
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(250);
/// Below the interval between two rounds, so that the first relay's proof precedes the second's query.
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// The slots of one query of every relay together: 12,800 per second, which covers 5,000
/// equivocations with a third of the relays down. Each slot costs every validator a read, and an
/// overloaded network has far more old locks than that, most of which their gateways will finish.
const MAX_NETWORK_QUERY_SLOTS: usize = 12_800;
/// The retries add at most one part in this many to that load.
const RETRY_LOAD_DIVISOR: usize = 10;
/// Enough for queries that all wait for a silent peer.
const MAX_QUERIES: usize = 4;
/// The due slots fill at most this many queries, or four seconds. A slot beyond that waits for its
/// next round, or for the rescan.
const MAX_DUE_QUERIES: usize = 4;
/// Outputs of the transfers in the driver. A transfer beyond the bound waits for its next round.
const MAX_COMPLETING_OUTPUTS: usize = 4 * MAX_BATCH_OUTPUTS;
/// About 10 MB, and twice the uncovered locks that a validator's allowance admits.
const MAX_LARGE_PROOF_SLOTS: usize = 110_000;

pub(crate) enum RequestKind {
    ListLocks(ListKind),
    QueryOwn(Vec<DueSlot>),
    ListProven(LockRange),
    QueryOwnProven(Vec<Slot>),
    QueryPeer {
        query_id: u64,
        offset: usize,
    },
    CollectVote {
        query_id: u64,
    },
    /// Proofs, or the record of a collection.
    Submit,
}

pub(crate) struct StaleLockResolver {
    /// It outlives the own validator's connection, like the requests that it has sent to peers.
    pub(crate) driver: Driver<Slot>,
    pub(crate) revocations: RevocationFinder,
    /// The output count of each transfer in the driver.
    completing: BTreeMap<Slot, usize>,
    schedule: Schedule,
    retries: ProvenSlotRetries,
    refused_slots: RefusedSlots,
    /// New locks precede those of rescans.
    due_slots: VecDeque<DueSlot>,
    /// `None` while the own validator is being queried.
    query_time: Option<Duration>,
    queries: BTreeMap<u64, Query>,
    /// By the id of the query that found their transfers. Each ends within one request timeout.
    collections: BTreeMap<u64, Collection>,
    next_query_id: u64,
    /// The slots with a submitted proof that validators may have dropped for its size. The own validator
    /// then keeps listing them, and they get no further round.
    large_proof_slots: HashSet<Slot>,
}

impl StaleLockResolver {
    pub(crate) fn new(context: &mut Context<impl From<RequestKind>>) -> Self {
        let config = DriverConfig {
            cached_outputs: 0,
            monitors_activity: true,
            sequence_gap_timeout: Duration::MAX,
            ..DriverConfig::default()
        };
        Self {
            driver: Driver::new(context.network.clone(), config, context.random.random()),
            revocations: RevocationFinder::default(),
            completing: BTreeMap::new(),
            schedule: Schedule::new(&context.network, context.own_validator, context.timer.now),
            retries: ProvenSlotRetries::default(),
            refused_slots: RefusedSlots::default(),
            due_slots: VecDeque::new(),
            query_time: Some(Duration::ZERO),
            queries: BTreeMap::new(),
            collections: BTreeMap::new(),
            next_query_id: 0,
            large_proof_slots: HashSet::new(),
        }
    }

    /// Starts over with a validator whose locks and lock cursors may have changed.
    pub(crate) fn restart<K>(&mut self, context: &Context<K>) {
        self.schedule = Schedule::new(&context.network, context.own_validator, context.timer.now);
        self.query_time = Some(context.timer.now);
        self.retries = ProvenSlotRetries::default();
        self.due_slots.clear();
        self.queries.clear();
        self.collections.clear();
        self.large_proof_slots.clear();
        self.revocations.cancel_query();
    }

    /// Finds and queries old locks. It needs an active own validator.
    pub(crate) fn poll_locks(&mut self, context: &mut Context<impl From<RequestKind>>) {
        while let Some((request, kind)) = self.schedule.poll_request(&mut context.timer) {
            context.send_own_request(&request, RequestKind::ListLocks(kind));
        }
        let network = context.network.clone();
        let committee = network.get_committee();
        let active = self.driver.get_active_validators(context.timer.now);
        let is_finished = |_: &u64, query: &mut Query| {
            query
                .get_end_time(committee, active)
                .is_some_and(|time| context.timer.poll_deadline(time))
        };
        let finished: Vec<_> = self.queries.extract_if(.., is_finished).collect();
        for (query_id, mut query) in finished {
            if query.kind == QueryKind::Retry {
                self.retries.finish_query(&query.list_resolved_slots(committee));
            }
            submit_proofs(context, &mut self.large_proof_slots, query.take_proofs());
            let locks = query.list_quorum_locks(committee, context.own_validator);
            self.start_collection(context, query_id, locks);
            let peers = context.iter_peers().collect();
            let (abandoned, recheck) =
                query.into_abandoned(committee, peers, active, context.timer.now);
            self.complete_transfers(context, abandoned);
            self.send_query(context, recheck);
        }
        let max_retry_slots = get_max_query_slots(context) / RETRY_LOAD_DIVISOR;
        match self.retries.poll_step(&mut context.timer, max_retry_slots) {
            Some(RetryStep::List(request, range)) => {
                context.send_own_request(&request, RequestKind::ListProven(range));
            }
            Some(RetryStep::Query(slots)) => {
                let request = build_slot_request(slots.iter().copied());
                context.send_own_request(&request, RequestKind::QueryOwnProven(slots));
            }
            None => {}
        }
        if !self.due_slots.is_empty()
            && self.queries.values().filter(|query| query.kind == QueryKind::Round).count()
                < MAX_QUERIES
            && self.driver.get_connected_validators().len() >= committee.get_quorum()
            && self.query_time.is_some_and(|time| context.timer.poll_deadline(time))
        {
            self.start_round(context);
        }
    }

    /// Queries the own validator about the next due slots. It omits those that an earlier round has passed
    /// to a recheck or the driver, whose responses further queries would delay on a slow link, and
    /// those with a recent refusal.
    fn start_round(&mut self, context: &mut Context<impl From<RequestKind>>) {
        let rechecks =
            self.queries.values().filter(|query| matches!(query.kind, QueryKind::Recheck { .. }));
        let rechecked: HashSet<Slot> = rechecks.flat_map(|query| query.get_slots(0)).collect();
        self.due_slots.retain(|DueSlot { slot, .. }| {
            !rechecked.contains(slot)
                && !self.completing.contains_key(slot)
                && !self.refused_slots.is_delayed(context.timer.now, slot)
        });
        let count = self.due_slots.len().min(get_max_query_slots(context));
        if count > 0 {
            self.query_time = None;
            let due: Vec<_> = self.due_slots.drain(..count).collect();
            let request = build_slot_request(due.iter().map(|due| due.slot));
            context.send_own_request(&request, RequestKind::QueryOwn(due));
        }
    }

    pub(crate) fn poll_driver(&mut self, context: &mut Context<impl From<RequestKind>>) {
        let output = self.driver.poll(context.timer.now);
        for frame in output.frames {
            let copy_frame = |validator| OutgoingFrame { validator, bytes: frame.bytes.clone() };
            context.frames.extend(frame.validators.iter().map(copy_frame));
        }
        let mut next_operations = Vec::new();
        for completion in output.completions {
            let (slot, reply) = (completion.tag, completion.reply);
            let output_count = self.completing.remove(&slot).unwrap_or(0);
            if let Some(operation) = self.revocations.build_next_operation(&slot, &reply) {
                next_operations.push(((slot, output_count), operation));
                continue;
            }
            if let Reply::Outcome(Outcome::Refused(_))
            | Reply::Expiry(ExpiryOutcome::Refused | ExpiryOutcome::Frozen) = reply
            {
                self.refused_slots.record_refusal(context.timer.now, slot, output_count);
            }
            if let Reply::Outcome(Outcome::Final(_)) | Reply::Expiry(ExpiryOutcome::Closed(_)) =
                reply
            {
                context.statistics.completed_transfer_count += 1;
            } else {
                self.revocations.record_failure(slot);
            }
        }
        if !next_operations.is_empty() {
            self.submit_operations(context, next_operations);
            context.timer.arm_timeout(context.timer.now);
        }
        if let Some(timeout) = self.driver.get_next_timeout() {
            context.timer.arm_timeout(timeout);
        }
    }

    fn complete_transfers<K>(&mut self, context: &Context<K>, transfers: Vec<SignedTransfer>) {
        let mut output_count: usize = self.completing.values().sum();
        let operations = transfers.into_iter().filter_map(|transfer| {
            let tag = (*transfer.transfer.get_slot(), transfer.transfer.count_outputs());
            if self.revocations.is_revoked(&tag.0) || self.completing.contains_key(&tag.0) {
                return None;
            }
            output_count += tag.1;
            (output_count <= MAX_COMPLETING_OUTPUTS)
                .then(|| (tag, self.revocations.start_operation(transfer)))
        });
        let operations = operations.collect();
        self.submit_operations(context, operations);
    }

    /// Each operation comes with its slot and its output count.
    fn submit_operations<K>(
        &mut self,
        context: &Context<K>,
        operations: Vec<((Slot, usize), Operation)>,
    ) {
        let (valid, _) = verify_operations(&context.network, context.timer.now, operations);
        for ((slot, output_count), operation) in valid {
            if self.completing.insert(slot, output_count).is_none() {
                self.driver.submit_operation(context.timer.now, slot, operation);
            }
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        kind: RequestKind,
        reply: RequestResult,
    ) {
        let due = match kind {
            RequestKind::ListLocks(kind) => self.schedule.handle_list(
                kind,
                reply.response,
                context.timer.now,
                &mut self.retries.ranges,
            ),
            RequestKind::ListProven(range) => {
                return self.retries.handle_list(context.timer.now, range, reply.response);
            }
            RequestKind::QueryOwnProven(slots) => {
                return self.start_retry(context, slots, reply.response);
            }
            RequestKind::QueryOwn(due) => self.start_query(context, due, reply.response),
            RequestKind::QueryPeer { query_id, offset } => {
                return self.handle_peer_statuses(context, query_id, offset, reply);
            }
            RequestKind::CollectVote { query_id } => {
                return self.handle_vote(context, query_id, reply);
            }
            // A validator that missed a proof still lists the slot to its own relay.
            RequestKind::Submit => return,
        };
        let needs_round = |DueSlot { slot, .. }: &DueSlot| {
            !self.large_proof_slots.contains(slot) && !self.revocations.is_revoked(slot)
        };
        self.due_slots.extend(due.into_iter().filter(needs_round));
        self.due_slots.make_contiguous().sort_by_key(|due| due.is_rescan);
        self.due_slots.truncate(MAX_DUE_QUERIES * get_max_query_slots(context));
    }

    /// Queries the peers about the slots that the own validator has answered for, and returns the
    /// other slots.
    fn start_query(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        mut due: Vec<DueSlot>,
        response: Option<Response>,
    ) -> Vec<DueSlot> {
        self.query_time = Some(context.timer.now + MIN_QUERY_INTERVAL);
        let statuses = match response {
            Some(Response::Slots(statuses)) => statuses,
            Some(Response::Rejected(Rejection::Unreadable)) => return due.split_off(1),
            _ => return due,
        };
        let unanswered = due.split_off(statuses.len().min(due.len()));
        let query =
            Query::new_round(&due, statuses, context.iter_peers().collect(), context.timer.now);
        let slot_count = query.get_slots(0).len();
        let interval = QUERY_DELAY_PER_SLOT * slot_count as u32;
        self.query_time =
            Some(context.timer.now + interval.clamp(MIN_QUERY_INTERVAL, MAX_QUERY_INTERVAL));
        context.statistics.queried_slot_count += slot_count as u64;
        self.send_query(context, query);
        unanswered
    }

    /// A slot without a status stays unresolved, and so gets another attempt.
    fn start_retry(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        mut slots: Vec<Slot>,
        response: Option<Response>,
    ) {
        let statuses = match response {
            Some(Response::Slots(statuses)) => statuses,
            _ => Vec::new(),
        };
        self.retries.requeue_slots(slots.split_off(statuses.len().clamp(1, slots.len())));
        let query =
            Query::new_retry(&slots, statuses, context.iter_peers().collect(), context.timer.now);
        if query.get_slots(0).is_empty() {
            self.retries.finish_query(&[]);
        }
        self.send_query(context, query);
    }

    fn send_query(&mut self, context: &mut Context<impl From<RequestKind>>, query: Query) {
        let slots = query.get_slots(0);
        if !slots.is_empty() {
            let (query_id, request) = (self.next_query_id, build_slot_request(slots));
            self.next_query_id += 1;
            self.queries.insert(query_id, query);
            for peer in context.iter_peers() {
                context.send_request(
                    peer,
                    &request,
                    RequestKind::QueryPeer { query_id, offset: 0 },
                );
            }
        }
    }

    fn start_collection(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        query_id: u64,
        mut locks: Vec<QuorumLock>,
    ) {
        if !locks.is_empty() {
            // Transfers that never get their votes must not fill the batch of every attempt.
            locks.shuffle(&mut context.random);
            let (collection, requests) = Collection::start(&context.network, locks);
            self.collections.insert(query_id, collection);
            for (holder, request) in requests {
                context.send_request(holder, &request, RequestKind::CollectVote { query_id });
            }
        }
    }

    /// Hands the record of a finished collection to the own validator. The others fetch it from there.
    fn handle_vote(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        query_id: u64,
        reply: RequestResult,
    ) {
        let committee = context.network.get_committee();
        if let Entry::Occupied(mut entry) = self.collections.entry(query_id)
            && entry.get_mut().votes.add_response(committee, reply.validator, reply.response)
            && let Some(record) = entry.remove().into_record(committee)
        {
            context.statistics.completed_transfer_count += record.transfers.len() as u64;
            context.send_own_request(&Request::Apply(vec![record.encode()]), RequestKind::Submit);
        }
    }

    fn handle_peer_statuses(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        query_id: u64,
        offset: usize,
        reply: RequestResult,
    ) {
        let Some(query) = self.queries.get_mut(&query_id) else { return };
        let statuses = match reply.response {
            Some(Response::Slots(statuses)) if !statuses.is_empty() => statuses,
            // The peer cannot read the first slot, and is asked for the others.
            Some(Response::Rejected(Rejection::Unreadable)) => Vec::new(),
            _ => return query.finish_peer(reply.validator, false, context.timer.now),
        };
        let end = offset + statuses.len().max(1);
        let result =
            query.record_statuses(context.network.get_id(), reply.validator, offset, statuses);
        if query.has_full_proof_list() {
            submit_proofs(context, &mut self.large_proof_slots, query.take_proofs());
        }
        let remaining = query.get_slots(end);
        if result.is_err() {
            context.record_peer_failure(reply.validator);
            query.finish_peer(reply.validator, false, context.timer.now);
        } else if remaining.is_empty() {
            query.finish_peer(reply.validator, true, context.timer.now);
        } else {
            let kind = RequestKind::QueryPeer { query_id, offset: end };
            context.send_request(reply.validator, &build_slot_request(remaining), kind);
        }
    }
}

fn get_max_query_slots<K>(context: &Context<K>) -> usize {
    MAX_NETWORK_QUERY_SLOTS / context.network.get_committee().get_size()
}

/// Sends `proofs` to every validator, whose relay then stops querying their slots. One that validators may
/// drop is sent only if its slot is new to `large_proof_slots`.
fn submit_proofs(
    context: &mut Context<impl From<RequestKind>>,
    large_proof_slots: &mut HashSet<Slot>,
    mut proofs: Vec<EquivocationProof>,
) {
    if large_proof_slots.len() >= MAX_LARGE_PROOF_SLOTS {
        large_proof_slots.clear();
    }
    proofs.retain(|EquivocationProof(pair)| {
        pair.iter().all(|signed| signed.transfer.count_outputs() <= OUTPUTS_PER_OPENING_FEE)
            || large_proof_slots.insert(*pair[0].transfer.get_slot())
    });
    context.statistics.proof_count += proofs.len() as u64;
    let mut proofs = proofs.into_iter().peekable();
    while proofs.peek().is_some() {
        let (mut list, mut byte_count) = (Vec::new(), 0);
        while let Some(proof) = proofs.next_if(|_| byte_count < TARGET_LIST_BYTES) {
            byte_count += codec::get_encoded_length(&proof);
            list.push(proof);
        }
        let request = Request::SubmitProofs(list);
        for validator in context.network.get_committee().iter_indexes() {
            context.send_request(validator, &request, RequestKind::Submit);
        }
    }
}

fn build_slot_request(slots: impl IntoIterator<Item = Slot>) -> Request {
    Request::QuerySlots(slots.into_iter().map(Into::into).collect())
}
