//! The life of a submitted transfer: batches, retries and lookups, until it has an outcome.

use std::{collections::hash_map::Entry, num::NonZeroUsize, sync::Arc, time::Duration};

use foldhash::HashMap;
use lru::LruCache;
use quorumpay_protocol::{
    CoordinateHint, HashedRecord, Network, SignedTransfer, TransferId, ValidatorIndex,
    message::Response,
};
use smallvec::SmallVec;

use crate::{
    CertifiedTransfer, DriverConfig, Outcome, PendingReason, Refusal, Reply, ValidatorSet,
    batcher::Batcher,
    cache::FinalCache,
    delivery::{Deliveries, DeliverySubscribers},
    health::Health,
    lookups::{Lookup, LookupKind, LookupResult, Lookups},
    outbox::Outbox,
    tally::Hints,
    voting::{Candidate, Decision, Voting},
};

/// Remembered shed lookups: seconds of an overload, in 4 MB.
const MAX_SHED_LOOKUPS: NonZeroUsize = NonZeroUsize::new(1 << 15).unwrap();

/// One submission of a transfer.
pub struct Submitter<T> {
    pub tag: T,
    pub notify_spendable: bool,
}

/// What all concurrent submissions of one transfer id share.
struct Attempt<T> {
    submitters: SmallVec<[Submitter<T>; 1]>,
    retry_count: u8,
    /// Whether a lookup of an unconfirmed hint is running.
    has_lookup: bool,
}

pub struct Transfers<T> {
    network: Arc<Network>,
    timeout: Duration,
    /// Never iterated, so its order cannot affect the output.
    attempts: HashMap<TransferId, Attempt<T>>,
    cache: FinalCache,
    /// Transfers whose slot is applied and whose lookup was shed, each with the validators left to ask.
    /// A resubmission skips the vote, so shedding it again costs no validator anything.
    shed_lookups: LruCache<TransferId, ValidatorSet>,
    batcher: Batcher<Candidate>,
    pub voting: Voting,
    pub lookups: Lookups,
    pub deliveries: Deliveries<T>,
}

impl<T: Clone> Transfers<T> {
    pub fn new(network: Arc<Network>, config: &DriverConfig, health: Health) -> Self {
        Self {
            timeout: config.timeout,
            attempts: HashMap::default(),
            cache: FinalCache::new(config.cached_outputs),
            shed_lookups: LruCache::sparse(MAX_SHED_LOOKUPS),
            batcher: Batcher::new(config.batch_delay),
            voting: Voting::new(network.clone(), health, config.coordinate_hints),
            lookups: Lookups::new(network.clone()),
            deliveries: Deliveries::new(network.clone(), config.timeout),
            network,
        }
    }

    pub fn submit_transfer(
        &mut self,
        now: Duration,
        submitter: Submitter<T>,
        id: TransferId,
        transfer: SignedTransfer,
        coordinate_hint: CoordinateHint,
        outbox: &mut Outbox<T>,
    ) {
        if let Some(certified) = self.cache.find_transfer(&id) {
            return self.send_earlier_certificate(now, &[submitter], certified, outbox);
        }
        match self.attempts.entry(id) {
            Entry::Occupied(attempt) => attempt.into_mut().submitters.push(submitter),
            Entry::Vacant(entry) => {
                let submitters = SmallVec::from_buf([submitter]);
                entry.insert(Attempt { submitters, retry_count: 0, has_lookup: false });
                let output_count = transfer.transfer.get_outputs().len();
                let deadline = now + self.timeout;
                let candidate = Candidate { id, transfer, coordinate_hint, deadline };
                match self.shed_lookups.pop(&id) {
                    None => self.batcher.push_item(now, candidate, output_count, 0),
                    Some(sources) => self.lookups.start_lookup(Lookup {
                        kind: LookupKind::Certificate,
                        candidate,
                        sources,
                        other_voters: ValidatorSet::default(),
                        is_confirmed: true,
                        miss_count: 0,
                    }),
                }
            }
        }
    }

    /// Certificates leave before new batches, so that a sender's next transfer finds its
    /// predecessor applied.
    pub fn poll(&mut self, now: Duration, outbox: &mut Outbox<T>) {
        self.deliveries.poll(now, outbox);
        for decision in self.voting.poll(now, outbox) {
            match decision {
                Decision::Certified(record, holders) => {
                    let subscribers =
                        DeliverySubscribers::new(self.complete_record(&record, outbox));
                    self.deliveries.quarantined =
                        self.voting.health.get_quarantined_validators(now);
                    self.deliveries.deliver_record(now, record, holders, subscribers, outbox);
                }
                Decision::Uncertified(uncertified) => {
                    let (candidate, hints) = *uncertified;
                    self.handle_uncertified(now, candidate, hints, outbox);
                }
            }
        }
        for (lookup, result) in self.lookups.poll(now, &self.voting.health, outbox) {
            self.handle_lookup_result(now, lookup, result, outbox);
        }
        self.voting.double_votes.submit_evidence(self.voting.health.get_connected(), outbox);
        while let Some(batch) = self.batcher.close_batch(now, &self.voting.health) {
            self.voting.start_batch(now, batch, outbox);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = [
            self.batcher.get_next_timeout(),
            self.voting.get_next_timeout(),
            self.lookups.get_next_timeout(),
            self.deliveries.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Answers the submitters of a new record, and returns those that wait until it is spendable.
    fn complete_record(&mut self, record: &Arc<HashedRecord>, outbox: &mut Outbox<T>) -> Vec<T> {
        self.cache.insert_record(record);
        outbox.output.completions.reserve(record.ids.len());
        let mut spendable = Vec::new();
        for ((position, index), id) in record.record.indexes.iter().enumerate().zip(&record.ids) {
            let Some(attempt) = self.attempts.remove(id) else { continue };
            for Submitter { tag, notify_spendable } in attempt.submitters {
                spendable.extend(notify_spendable.then(|| tag.clone()));
                let certified = CertifiedTransfer { record: record.clone(), position, index };
                outbox.send_reply(tag, Reply::Outcome(Outcome::Final(certified)));
            }
        }
        spendable
    }

    fn handle_uncertified(
        &mut self,
        now: Duration,
        candidate: Candidate,
        hints: Hints,
        outbox: &mut Outbox<T>,
    ) {
        let committee = self.network.get_committee();
        let max_faulty = committee.get_max_faulty();
        let Some(attempt) = self.attempts.get_mut(&candidate.id) else { return };
        if hints.insufficient_count >= committee.get_quorum() {
            let outcome = Outcome::Refused(Refusal::InsufficientFunds);
            return self.send_outcome(&candidate.id, outcome, outbox);
        }
        let applied_count = hints.applied.len();
        if hints.applied_earlier_count > max_faulty && applied_count <= max_faulty {
            let outcome = Outcome::Pending(PendingReason::OutcomeUnknown);
            return self.send_outcome(&candidate.id, outcome, outbox);
        }
        // A confirmed `applied` hint comes first; otherwise the more frequent hint is the likelier.
        let (kind, sources) = if applied_count > max_faulty || applied_count > hints.conflict.len()
        {
            (LookupKind::Certificate, hints.applied)
        } else {
            (LookupKind::Conflict, hints.conflict)
        };
        let (is_confirmed, other_voters) = (sources.len() > max_faulty, hints.voters - sources);
        let create_lookup = |candidate| Lookup {
            kind,
            candidate,
            sources,
            other_voters,
            is_confirmed,
            miss_count: 0,
        };
        if is_confirmed {
            return self.lookups.start_lookup(create_lookup(candidate));
        }
        if !sources.is_empty() && attempt.retry_count > 0 && !attempt.has_lookup {
            attempt.has_lookup = true;
            let transfer = candidate.transfer.clone();
            self.lookups.start_lookup(create_lookup(Candidate { transfer, ..candidate }));
        }
        let has_gap = hints.gap_count > max_faulty;
        let reason = if has_gap { PendingReason::SequenceGap } else { PendingReason::NoQuorum };
        self.retry_transfer(now, candidate, reason, outbox);
    }

    pub fn handle_lookup_response(
        &mut self,
        validator: ValidatorIndex,
        id: u64,
        response: Response,
    ) {
        // Its lookup has moved on or ended, so a late certificate serves the resubmission.
        if let Some(late) = self.lookups.handle_response(validator, id, response) {
            self.cache.insert_certificate(&late);
        }
    }

    fn handle_lookup_result(
        &mut self,
        now: Duration,
        lookup: Lookup,
        result: LookupResult,
        outbox: &mut Outbox<T>,
    ) {
        let id = lookup.candidate.id;
        let outcome = match result {
            LookupResult::Certificate(certified) => {
                let record = certified.record.clone();
                self.cache.insert_certificate(&certified);
                self.deliveries.forward_record(now, record, lookup.other_voters, outbox);
                if certified.get_id() == id {
                    let submitters = self.take_submitters(&id);
                    return self.send_earlier_certificate(now, &submitters, certified, outbox);
                }
                self.voting.check_double_votes(now, &certified);
                Outcome::Superseded(certified)
            }
            LookupResult::Conflict(other) => {
                let other_id = other.transfer.compute_id(self.network.get_id());
                if let Some(certified) = self.cache.find_transfer(&other_id) {
                    self.voting.check_double_votes(now, &certified);
                }
                Outcome::Refused(Refusal::Equivocation(other))
            }
            LookupResult::NoEvidence | LookupResult::Shed if !lookup.is_confirmed => {
                self.attempts.entry(id).and_modify(|attempt| attempt.has_lookup = false);
                return;
            }
            LookupResult::Shed => {
                self.remember_shed_lookup(&lookup);
                Outcome::Overloaded
            }
            LookupResult::NoEvidence if lookup.kind == LookupKind::Certificate => {
                Outcome::Pending(PendingReason::OutcomeUnknown)
            }
            // The conflicting transfer may have been applied since the vote.
            LookupResult::NoEvidence => {
                return self.retry_transfer(now, lookup.candidate, PendingReason::NoQuorum, outbox);
            }
        };
        self.send_outcome(&id, outcome, outbox);
    }

    fn remember_shed_lookup(&mut self, lookup: &Lookup) {
        // Without an honest, connected source, only a new vote finds one.
        let sources = lookup.sources & self.voting.health.get_connected();
        let has_honest_source = sources.len() > self.network.get_committee().get_max_faulty();
        if lookup.kind == LookupKind::Certificate && has_honest_source {
            self.shed_lookups.put(lookup.candidate.id, sources);
        }
    }

    /// Queues the transfer for a new batch, or answers `pending` if its deadline has passed.
    fn retry_transfer(
        &mut self,
        now: Duration,
        candidate: Candidate,
        reason: PendingReason,
        outbox: &mut Outbox<T>,
    ) {
        if now >= candidate.deadline {
            self.send_outcome(&candidate.id, Outcome::Pending(reason), outbox);
        } else if let Some(attempt) = self.attempts.get_mut(&candidate.id) {
            attempt.retry_count = attempt.retry_count.saturating_add(1);
            let output_count = candidate.transfer.transfer.get_outputs().len();
            self.batcher.push_item(now, candidate, output_count, attempt.retry_count);
        }
    }

    /// Answers with a certificate whose delivery this driver is not tracking.
    fn send_earlier_certificate(
        &mut self,
        now: Duration,
        submitters: &[Submitter<T>],
        certified: CertifiedTransfer,
        outbox: &mut Outbox<T>,
    ) {
        let mut spendable = Vec::new();
        for Submitter { tag, notify_spendable } in submitters {
            outbox.send_reply(tag.clone(), Reply::Outcome(Outcome::Final(certified.clone())));
            spendable.extend(notify_spendable.then(|| tag.clone()));
        }
        if !spendable.is_empty() {
            self.deliveries.deliver_certificate(
                now,
                &certified,
                DeliverySubscribers::new(spendable),
                outbox,
            );
        }
    }

    fn send_outcome(
        &mut self,
        id: &TransferId,
        outcome: Outcome<CertifiedTransfer>,
        outbox: &mut Outbox<T>,
    ) {
        for submitter in self.take_submitters(id) {
            outbox.send_reply(submitter.tag, Reply::Outcome(outcome.clone()));
        }
    }

    fn take_submitters(&mut self, id: &TransferId) -> SmallVec<[Submitter<T>; 1]> {
        self.attempts.remove(id).map(|attempt| attempt.submitters).unwrap_or_default()
    }
}
