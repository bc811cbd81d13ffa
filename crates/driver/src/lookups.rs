//! Turns unsigned hints into evidence: the certificate of an applied slot, or the other signed
//! transfer of a conflicting one.
//!
//! A lookup asks one hinting validator at a time, and at most f + 1 of them, which
//! include an honest one if there are that many. A [`CertificateSearch`] continues a certificate lookup
//! from there. Conflict lookups for one validator share a request, and the certificate lookups of one
//! poll go to one validator, so that they share packets.
//!
//! A timeout must not add load to a slow validator. So it gets no further lookup until it has answered
//! its overdue ones, and a late certificate still counts.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use quorumpay_protocol::{
    Network, SignedTransfer, Slot, SlotEvidence, TransferId, ValidatorIndex,
    access::SlotQuery,
    codec::get_encoded_length,
    cost::RequestClass,
    message::{Request, Response, SlotStatus},
};
use quorumpay_sansio::{Budget, PendingRequest, RequestTable};

use crate::{
    CertifiedTransfer, DriverConfig, TransferClass, ValidatorSet, Verifier, candidate::Candidate,
    certificate_search::CertificateSearch, config::estimate_upload_time, context::Context,
    peers::REQUEST_LIFETIME, request::Component,
};

/// The first certificate of a batch costs q signature checks, so this rate takes at most about a third
/// of the thread. A response that needs no signature check is refunded. The capacity is the lookups of a
/// few batches, so that those of one leave together.
const CERTIFICATE_BUDGET: Budget = Budget::new(4000, 128);
/// A conflict costs up to three signature checks, so this rate takes at most a tenth of the thread.
const CONFLICT_BUDGET: Budget = Budget::new(10_000, 2 * MAX_SLOTS_PER_REQUEST);
/// Waiting lookups of each kind: what a failed gateway had in flight, and a second of the budget.
const MAX_QUEUED_LOOKUPS: usize = 4096;
/// The part of that queue for hints that may be lies, whose transfers occupy the payment window.
const MAX_QUEUED_DISPUTES: usize = MAX_QUEUED_LOOKUPS / 2;
/// The part for restricted clients.
const MAX_QUEUED_LOW_PRIORITY_LOOKUPS: usize = MAX_QUEUED_LOOKUPS / 8;
/// Slots in one request, whose verification takes about a millisecond.
const MAX_SLOTS_PER_REQUEST: usize = 256;
/// After a response with long transfers, the next request asks for about this much, because votes queue behind it.
const TARGET_RESPONSE_BYTES: usize = 384 << 10;
/// A validator gets twice its latency plus this, because it may read its disk.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
/// On a slow link, a long certificate is overdue after this time without a byte.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// The lookups of an unconfirmed and of a confirmed hint can share a slow link.
const MAX_CONCURRENT_DOWNLOADS: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LookupKind {
    Certificate,
    Conflict,
}

pub struct Lookup {
    pub kind: LookupKind,
    pub candidate: Candidate,
    /// The hinting validators that have not been asked.
    pub sources: ValidatorSet,
    /// The validator that was asked last.
    pub last_source: Option<ValidatorIndex>,
    /// The validators that lack the certificate, if there is one.
    pub lagging: ValidatorSet,
    /// Whether more than f validators gave the hint. Otherwise it may be a lie, and the transfer stays
    /// in its batch while the lookup runs.
    pub is_confirmed: bool,
    /// The validators that answered without evidence.
    pub misses: ValidatorSet,
    pub deadline: Duration,
    /// The latest timeout of its current request, however slowly the response arrives.
    download_deadline: Duration,
}

impl Lookup {
    fn get_queue_limit(&self) -> usize {
        match self.candidate.charge.class {
            TransferClass::Regular if self.is_confirmed => MAX_QUEUED_LOOKUPS,
            TransferClass::Regular => MAX_QUEUED_DISPUTES,
            TransferClass::Restricted => MAX_QUEUED_LOW_PRIORITY_LOOKUPS,
        }
    }

    pub fn get_slot(&self) -> &Slot {
        self.candidate.transfer.transfer.get_slot()
    }

    pub fn build_query(&self) -> SlotQuery {
        SlotQuery::from(&self.candidate.transfer)
    }
}

pub enum LookupResult {
    Certificate(CertifiedTransfer),
    Conflict(Box<SignedTransfer>),
    /// More than f hinting validators have no conflict, or a quorum has no certificate and no other
    /// validator answers with one.
    NoEvidence,
    /// The queue was full, the deadline passed, or too few validators answered.
    Shed,
}

pub struct Lookups {
    network: Arc<Network>,
    /// Indexed by [`LookupKind`].
    queues: [VecDeque<Lookup>; 2],
    requests: RequestTable<ValidatorIndex, Vec<Lookup>>,
    /// The validators that get no request for conflicts until one ends, because their votes would queue behind
    /// a megabyte for each: those that every quorum needs, and those whose last response had long transfers.
    busy_sources: ValidatorSet,
    /// For each validator, the most slots in its next request for conflicts.
    slot_limits: Vec<usize>,
    /// The unanswered requests that have timed out.
    overdue: RequestTable<ValidatorIndex, ()>,
    /// By request id.
    searches: BTreeMap<u64, CertificateSearch>,
    /// The lookups that become searches at the next poll.
    exhausted: Vec<Lookup>,
    results: Vec<(Lookup, LookupResult)>,
    timeout: Duration,
    /// The time that one output of a certificate can take to arrive.
    output_download_time: Duration,
    /// Indexed by [`LookupKind`].
    budgets: [Budget; 2],
    verifier: Verifier,
    /// Selects among the hinting validators, and advances with each poll that has lookups.
    rotation: usize,
}

impl Lookups {
    pub fn new(network: Arc<Network>, config: &DriverConfig) -> Self {
        let validator_count = network.get_committee().get_size() as u32;
        Self {
            output_download_time: config.output_upload_time * MAX_CONCURRENT_DOWNLOADS
                / validator_count,
            verifier: Verifier::new(network.clone()),
            slot_limits: vec![MAX_SLOTS_PER_REQUEST; network.get_committee().get_size()],
            network,
            queues: Default::default(),
            requests: RequestTable::default(),
            busy_sources: ValidatorSet::default(),
            overdue: RequestTable::default(),
            searches: BTreeMap::new(),
            exhausted: Vec::new(),
            results: Vec::new(),
            timeout: config.timeout,
            budgets: [CERTIFICATE_BUDGET, CONFLICT_BUDGET],
            rotation: 0,
        }
    }

    pub fn start_lookup<T>(
        &mut self,
        context: &Context<T>,
        kind: LookupKind,
        candidate: Candidate,
        sources: ValidatorSet,
        lagging: ValidatorSet,
    ) {
        let is_confirmed = sources.len() > context.get_max_faulty();
        let deadline = context.get_time() + self.timeout;
        let lookup = Lookup {
            kind,
            candidate,
            sources,
            lagging,
            is_confirmed,
            last_source: None,
            misses: ValidatorSet::default(),
            deadline,
            download_deadline: Duration::ZERO,
        };
        match &mut self.queues[kind as usize] {
            queue if queue.len() < lookup.get_queue_limit() => queue.push_back(lookup),
            _ => self.results.push((lookup, LookupResult::Shed)),
        }
    }

    /// Returns the certificate of a response that has outlasted its request's timeout.
    pub fn handle_response(
        &mut self,
        validator: ValidatorIndex,
        id: u64,
        response: Response,
    ) -> Option<CertifiedTransfer> {
        if let Some(lookups) = self.requests.match_response(id, validator) {
            self.release_source(validator, &lookups);
            if let Response::Slots(statuses) = &response {
                let slot_count = TARGET_RESPONSE_BYTES
                    .saturating_mul(statuses.len())
                    .div_ceil(get_encoded_length(statuses));
                self.slot_limits[usize::from(validator)] =
                    slot_count.clamp(1, MAX_SLOTS_PER_REQUEST);
            }
            self.answer_lookups(lookups, response);
            return None;
        }
        if let Some(search) = self.searches.get_mut(&id) {
            search.handle_response(&mut self.verifier, validator, response);
            return None;
        }
        self.overdue.match_response(id, validator)?;
        let Response::Certificate(Some(certificate)) = response else { return None };
        self.verifier.verify_certificate(&certificate)
    }

    /// Postpones the timeouts of the certificate requests to `validator`, from which part of a response
    /// has arrived. Returns the transfer id and the timeout of each.
    pub fn postpone_downloads(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
    ) -> Vec<(TransferId, Duration)> {
        let mut postponed = Vec::new();
        self.requests.update_deadlines(validator, |PendingRequest { deadline, state, .. }| {
            // The request of a closed connection has the deadline 0.
            if state[0].kind != LookupKind::Certificate || deadline.is_zero() {
                return *deadline;
            }
            let deadline = (now + PROGRESS_TIMEOUT).min(state[0].download_deadline).max(*deadline);
            postponed.push((state[0].candidate.id, deadline));
            deadline
        });
        postponed
    }

    fn release_source(&mut self, validator: ValidatorIndex, lookups: &[Lookup]) {
        if lookups[0].kind == LookupKind::Conflict {
            self.busy_sources.remove(validator);
        }
    }

    fn answer_lookups(&mut self, lookups: Vec<Lookup>, response: Response) {
        let results = match (lookups[0].kind, response) {
            (LookupKind::Certificate, Response::Certificate(Some(certificate)))
                if certificate.transfer.get_slot() == lookups[0].get_slot() =>
            {
                let memoized_count = self.verifier.get_memoized_count();
                let certified = self.verifier.verify_certificate(&certificate);
                if self.verifier.get_memoized_count() > memoized_count {
                    self.budgets[LookupKind::Certificate as usize].deposit_cost(1);
                }
                vec![certified.map(LookupResult::Certificate)]
            }
            (LookupKind::Certificate, Response::Certificate(_)) => {
                self.budgets[LookupKind::Certificate as usize].deposit_cost(1);
                vec![None]
            }
            (LookupKind::Conflict, Response::Slots(statuses)) => {
                self.find_conflicts(&lookups, statuses)
            }
            _ => Vec::new(),
        };
        let has_evidence = results.iter().any(Option::is_some);
        let mut results = results.into_iter();
        for mut lookup in lookups {
            match results.next() {
                // Long transfers have filled the response.
                None if has_evidence => {
                    lookup.sources = lookup.sources | lookup.last_source.into_iter().collect();
                    self.continue_lookup(lookup);
                }
                Some(Some(result)) => self.results.push((lookup, result)),
                answer => {
                    if let Some(source) = answer.and(lookup.last_source) {
                        lookup.misses.insert(source);
                    }
                    self.continue_lookup(lookup);
                }
            }
        }
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.requests.expire_peer(validator);
        self.overdue.expire_peer(validator);
        self.searches.values_mut().for_each(|search| search.handle_disconnected(validator));
    }

    /// Sends the requests that are due, and returns the lookups that have ended.
    pub fn poll<T>(&mut self, context: &mut Context<T>) -> Vec<(Lookup, LookupResult)> {
        let now = context.get_time();
        self.overdue.take_expired(now);
        for PendingRequest { id, peer, deadline, state } in self.requests.take_expired(now) {
            // The request of a closed connection has the deadline 0.
            if !deadline.is_zero() {
                self.overdue.insert_request(id, peer, deadline + REQUEST_LIFETIME, ());
            }
            self.release_source(peer, &state);
            state.into_iter().for_each(|lookup| self.continue_lookup(lookup));
        }
        let mut has_sent = false;
        for kind in [LookupKind::Certificate, LookupKind::Conflict] {
            while self.send_request(context, kind) {
                has_sent = true;
            }
        }
        self.rotation += usize::from(has_sent);
        self.poll_searches(context);
        self.requests.get_next_deadline().inspect(|time| context.timer.arm_timeout(*time));
        std::mem::take(&mut self.results)
    }

    fn continue_lookup(&mut self, lookup: Lookup) {
        if lookup.misses.len() <= self.network.get_committee().get_max_faulty() {
            self.queues[lookup.kind as usize].push_front(lookup);
        } else if lookup.kind == LookupKind::Certificate {
            self.exhausted.push(lookup);
        } else {
            self.results.push((lookup, LookupResult::NoEvidence));
        }
    }

    fn poll_searches<T>(&mut self, context: &mut Context<T>) {
        for lookup in self.exhausted.drain(..) {
            if self.searches.len() < lookup.get_queue_limit() {
                let search = CertificateSearch::new(context, lookup);
                self.searches.insert(search.get_request_id(), search);
            } else {
                self.results.push((lookup, LookupResult::Shed));
            }
        }
        let ended = self.searches.extract_if(.., |_, search| search.poll(context));
        self.results.extend(ended.map(|(_, search)| search.into_result()));
    }

    /// Serves the first lookup of `kind` that does not wait for `busy_sources`. Returns false if there is
    /// none or it must wait.
    fn send_request<T>(&mut self, context: &mut Context<T>, kind: LookupKind) -> bool {
        let (queue, now) = (&mut self.queues[kind as usize], context.get_time());
        if queue.is_empty() {
            return false;
        }
        let overdue = self.overdue.iter_peers().copied().collect();
        let reachable = context.peers.get_connected() - overdue;
        let busy =
            if kind == LookupKind::Conflict { self.busy_sources } else { ValidatorSet::default() };
        let is_ready = |lookup: &Lookup| {
            (lookup.sources & busy).is_empty() || !((lookup.sources & reachable) - busy).is_empty()
        };
        let Some(ready_index) = queue.iter().position(is_ready) else { return false };
        queue.rotate_left(ready_index);
        let first = &queue[0];
        let sources = first.sources & reachable;
        let available = (sources - busy) & context.peers.get_available(RequestClass::Query);
        // Only an honest source is worth waiting for.
        let can_wait = sources.len() > context.get_max_faulty();
        if (available.is_empty() && !can_wait) || context.timer.poll_deadline(first.deadline) {
            self.results.extend(queue.pop_front().map(|lookup| (lookup, LookupResult::Shed)));
            return true;
        }
        let budget = &mut self.budgets[kind as usize];
        if available.is_empty() || !context.timer.poll_deadline(budget.get_available_time()) {
            return false;
        }
        let best = context.peers.find_best(now, RequestClass::Query, available);
        let validator = best.iter().nth(self.rotation % best.len()).expect("the index is in range");
        let estimate_latency = |class| context.peers.estimate_latency(now, class, validator);
        let latency =
            estimate_latency(RequestClass::Query).max(estimate_latency(RequestClass::Vote));
        let mut timeout = now + 2 * latency + TIMEOUT_MARGIN;
        let can_share = |lookup: &mut Lookup| lookup.sources.contains(validator);
        let mut lookups = Vec::from_iter(queue.pop_front());
        let request = match kind {
            LookupKind::Certificate => {
                let output_count = lookups[0].candidate.transfer.transfer.count_outputs();
                let download_time = estimate_upload_time(self.output_download_time, output_count);
                lookups[0].download_deadline = timeout + download_time;
                // On a slow link, the request queues behind the uploads to other validators.
                timeout += download_time.min(PROGRESS_TIMEOUT);
                Request::GetCertificate(lookups[0].build_query())
            }
            LookupKind::Conflict => {
                let slot_limit = self.slot_limits[usize::from(validator)];
                for _ in 0..queue.len().min(slot_limit - 1) {
                    match queue.pop_front_if(can_share) {
                        Some(lookup) => lookups.push(lookup),
                        None => queue.rotate_left(1),
                    }
                }
                let is_needed = context.peers.get_connected().len() <= context.get_quorum();
                if is_needed || slot_limit < MAX_SLOTS_PER_REQUEST {
                    self.busy_sources.insert(validator);
                }
                Request::QuerySlots(lookups.iter().map(Lookup::build_query).collect())
            }
        };
        budget.withdraw_cost(now, lookups.len());
        for lookup in &mut lookups {
            lookup.sources.remove(validator);
            lookup.last_source = Some(validator);
        }
        let request = context.encode_request(Component::Lookups, request);
        context.send_request(ValidatorSet::from_iter([validator]), &request);
        self.requests.insert_request(request.id, validator, timeout, lookups);
        true
    }

    /// Returns an answer for each status: another validly signed transfer for the slot, or `None`.
    fn find_conflicts(
        &self,
        lookups: &[Lookup],
        statuses: Vec<SlotStatus>,
    ) -> Vec<Option<LookupResult>> {
        let candidates =
            lookups.iter().take(statuses.len()).map(|lookup| lookup.candidate.transfer.clone());
        let mut evidences: Vec<_> = candidates.map(SlotEvidence::from_transfer).collect();
        SlotEvidence::add_statuses(self.network.get_id(), evidences.iter_mut().zip(statuses));
        let conflicts = evidences.iter().map(|evidence| evidence.get_conflict().cloned());
        conflicts.map(|conflict| conflict.map(Box::new).map(LookupResult::Conflict)).collect()
    }
}
