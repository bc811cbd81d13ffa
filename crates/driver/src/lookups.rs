//! Turns unsigned hints into evidence: the certificate of an applied slot, or the other signed
//! transfer of a conflicting one.
//!
//! A lookup asks one hinting validator at a time, and at most f + 1 of them, which include an
//! honest one if there are that many. Conflict lookups for one validator share a request, and
//! the certificate lookups of one poll go to one validator, so that they share packets.
//!
//! A timeout must not add load to a slow validator. So it gets no further lookup until it has answered
//! its overdue ones, and a late certificate still counts.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, SignedTransfer, Slot, SlotEvidence, ValidatorIndex,
    access::SlotQuery,
    message::{Request, Response, SlotStatus},
};
use quorumpay_sansio::{PendingRequest, RequestTable};

use crate::{
    CertifiedTransfer, ValidatorSet, Verifier,
    health::Health,
    outbox::{Component, Outbox},
    rate_limit::RateLimit,
    voting::Candidate,
};

/// The first certificate of a batch costs q signature checks, so this rate takes at most about a
/// third of the thread. A response that needs no signature check returns its token.
const REQUESTS_PER_S: u32 = 4000;
/// The lookups of one batch at that rate and a long batching delay, so that they leave together.
const REQUEST_BURST: u32 = 128;
/// Waiting lookups of each kind. They stay admitted at a gateway, and must leave most of its
/// smallest window, 4,096, to payments.
const MAX_QUEUED_LOOKUPS: usize = 1024;
/// Slots in one request, whose verification takes about a millisecond.
const MAX_SLOTS_PER_REQUEST: usize = 256;
/// A validator gets twice its vote latency plus this, because it may read its disk.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
/// A response that is this much later than its timeout counts as lost. It exceeds the time after
/// which a silent connection closes.
const MAX_LATENESS: Duration = Duration::from_secs(10);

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
    /// The validators that voted without the hint.
    pub other_voters: ValidatorSet,
    /// Whether more than f validators gave the hint. Otherwise it may be a lie, and the transfer is
    /// retried while the lookup runs.
    pub is_confirmed: bool,
    /// The validators that answered without evidence.
    pub miss_count: usize,
}

impl Lookup {
    fn get_slot(&self) -> &Slot {
        self.candidate.transfer.transfer.get_slot()
    }

    fn build_query(&self) -> SlotQuery {
        SlotQuery::from(&self.candidate.transfer)
    }
}

pub enum LookupResult {
    Certificate(CertifiedTransfer),
    Conflict(Box<SignedTransfer>),
    /// More than f hinting validators have no evidence.
    NoEvidence,
    /// The queue was full, the deadline passed, or too few validators answered.
    Shed,
}

pub struct Lookups {
    network: Arc<Network>,
    /// Indexed by [`LookupKind`].
    queues: [VecDeque<Lookup>; 2],
    requests: RequestTable<ValidatorIndex, Vec<Lookup>>,
    /// The unanswered requests that have timed out.
    overdue: RequestTable<ValidatorIndex, ()>,
    results: Vec<(Lookup, LookupResult)>,
    rate_limit: RateLimit,
    verifier: Verifier,
    /// The index of the queue that was served last.
    turn: usize,
    /// Selects among the hinting validators, and advances with each poll that has lookups.
    rotation: usize,
}

impl Lookups {
    pub fn new(network: Arc<Network>) -> Self {
        Self {
            verifier: Verifier::new(network.clone()),
            network,
            queues: Default::default(),
            requests: RequestTable::default(),
            overdue: RequestTable::default(),
            results: Vec::new(),
            rate_limit: RateLimit::new(REQUESTS_PER_S, REQUEST_BURST),
            turn: 0,
            rotation: 0,
        }
    }

    pub fn start_lookup(&mut self, lookup: Lookup) {
        // Hints that may be lies cannot displace confirmed ones.
        let limit = if lookup.is_confirmed { MAX_QUEUED_LOOKUPS } else { MAX_QUEUED_LOOKUPS / 4 };
        match &mut self.queues[lookup.kind as usize] {
            queue if queue.len() < limit => queue.push_back(lookup),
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
            self.answer_lookups(lookups, response);
            return None;
        }
        self.overdue.match_response(id, validator)?;
        let Response::Certificate(Some(certificate)) = response else { return None };
        self.verifier.verify_certificate(&certificate)
    }

    fn answer_lookups(&mut self, lookups: Vec<Lookup>, response: Response) {
        let results = match (lookups[0].kind, response) {
            (LookupKind::Certificate, Response::Certificate(Some(certificate)))
                if certificate.transfer.get_slot() == lookups[0].get_slot() =>
            {
                let memoized_count = self.verifier.get_memoized_count();
                let certified = self.verifier.verify_certificate(&certificate);
                if self.verifier.get_memoized_count() > memoized_count {
                    self.rate_limit.release_token();
                }
                vec![certified.map(LookupResult::Certificate)]
            }
            (LookupKind::Certificate, Response::Certificate(_)) => {
                self.rate_limit.release_token();
                vec![None]
            }
            (LookupKind::Conflict, Response::Slots(statuses)) => {
                self.find_conflicts(&lookups, statuses)
            }
            _ => Vec::new(),
        };
        let mut results = results.into_iter();
        for mut lookup in lookups {
            match results.next() {
                Some(Some(result)) => self.results.push((lookup, result)),
                answer => {
                    lookup.miss_count += usize::from(answer.is_some());
                    self.continue_lookup(lookup);
                }
            }
        }
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.requests.expire_peer(validator);
        self.overdue.expire_peer(validator);
    }

    /// Sends the requests that are due, and returns the lookups that have ended.
    pub fn poll<T>(
        &mut self,
        now: Duration,
        health: &Health,
        outbox: &mut Outbox<T>,
    ) -> Vec<(Lookup, LookupResult)> {
        self.overdue.take_expired(now);
        for PendingRequest { id, peer, deadline, state } in self.requests.take_expired(now) {
            // The request of a closed connection has the deadline 0.
            if !deadline.is_zero() {
                self.overdue.insert_request(id, peer, deadline + MAX_LATENESS, ());
            }
            state.into_iter().for_each(|lookup| self.continue_lookup(lookup));
        }
        let available = health.get_connected() - self.overdue.iter_peers().copied().collect();
        self.rotation += usize::from(self.has_queued_lookups());
        while self.has_queued_lookups() && self.rate_limit.try_acquire(now) {
            // The kinds take turns while both have lookups.
            if !self.queues[1 - self.turn].is_empty() {
                self.turn = 1 - self.turn;
            }
            self.send_request(now, self.turn, available, health, outbox);
        }
        std::mem::take(&mut self.results)
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let send_time = self.has_queued_lookups().then(|| self.rate_limit.get_available_time());
        self.requests.get_next_deadline().into_iter().chain(send_time).min()
    }

    fn has_queued_lookups(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    fn continue_lookup(&mut self, lookup: Lookup) {
        if lookup.miss_count > self.network.get_committee().get_max_faulty() {
            self.results.push((lookup, LookupResult::NoEvidence));
        } else {
            self.queues[lookup.kind as usize].push_front(lookup);
        }
    }

    /// Serves the first lookup of a queue.
    fn send_request<T>(
        &mut self,
        now: Duration,
        kind: usize,
        available: ValidatorSet,
        health: &Health,
        outbox: &mut Outbox<T>,
    ) {
        let queue = &mut self.queues[kind];
        while let Some(expired) = queue.pop_front_if(|lookup| lookup.candidate.deadline <= now) {
            self.results.push((expired, LookupResult::Shed));
        }
        let Some(first) = queue.pop_front() else { return };
        let available = first.sources & available;
        let healthy = available & health.get_healthy(now);
        let sources = if healthy.is_empty() { available } else { healthy };
        let Some(validator) = sources.iter().nth(self.rotation % sources.len().max(1)) else {
            return self.results.push((first, LookupResult::Shed));
        };
        let timeout = now + 2 * health.estimate_latency(now, validator) + TIMEOUT_MARGIN;
        let timeout = timeout.min(first.candidate.deadline);
        let can_share = |lookup: &mut Lookup| {
            lookup.sources.contains(validator) && lookup.candidate.deadline >= timeout
        };
        let mut lookups = vec![first];
        let request = match lookups[0].kind {
            LookupKind::Certificate => Request::GetCertificate(lookups[0].build_query()),
            LookupKind::Conflict => {
                for _ in 0..queue.len().min(MAX_SLOTS_PER_REQUEST - 1) {
                    match queue.pop_front_if(can_share) {
                        Some(lookup) => lookups.push(lookup),
                        None => queue.rotate_left(1),
                    }
                }
                Request::QuerySlots(lookups.iter().map(Lookup::build_query).collect())
            }
        };
        for lookup in &mut lookups {
            lookup.sources.remove(validator);
        }
        let request = outbox.encode_request(Component::Lookups, request);
        outbox.send_request(ValidatorSet::from_iter([validator]), &request);
        self.requests.insert_request(request.id, validator, timeout, lookups);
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
