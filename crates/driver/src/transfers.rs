//! The life of a submitted transfer: votes, lookups and retries, until it has an outcome.

use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc, time::Duration};

use lru::LruCache;
use quorumpay_protocol::{
    HashedRecord, Network, TransferId, ValidatorIndex,
    message::{RefusalReason, Response},
};
use quorumpay_sansio::Budget;

use crate::{
    CertifiedTransfer, DriverConfig, Outcome, PendingReason, Refusal, Reply, TransferClass,
    ValidatorSet,
    attempts::{Attempt, Attempts, Submitter},
    cache::FinalCache,
    candidate::Candidate,
    config::estimate_upload_time,
    context::Context,
    delivery::{Deliveries, DeliverySubscribers},
    lookups::{Lookup, LookupKind, LookupResult, Lookups},
    peers::WORK_PER_RETRY,
    round::RETRY_BACKOFF,
    voting::{Decision, Dispute, Hints, Voting},
};

/// Remembered shed lookups: seconds of an overload, in 4 MB.
const MAX_SHED_LOOKUPS: NonZeroUsize = NonZeroUsize::new(1 << 15).unwrap();
/// Outputs that enter a second batch, beyond their share of the certified ones: ten retries each for a
/// hundred senders per second.
const RETRY_BUDGET: Budget = Budget::new(1000, 1000);

pub struct Transfers<T> {
    pub attempts: Attempts<T>,
    pub cache: FinalCache,
    /// Transfers whose slot is applied and whose lookup was shed, each with the validators left to ask.
    /// A resubmission skips the vote, so shedding it again costs no validator anything.
    shed_lookups: LruCache<TransferId, ValidatorSet>,
    /// The attempts that enter another batch at each time.
    retries: BTreeMap<Duration, Vec<TransferId>>,
    retry_budget: Budget,
    output_upload_time: Duration,
    /// How long before its deadline a submitter learns of a sequence gap.
    gap_lead_time: Duration,
    pub voting: Voting,
    pub lookups: Lookups,
    pub deliveries: Deliveries<T>,
}

impl<T: Clone> Transfers<T> {
    pub fn new(network: &Arc<Network>, config: &DriverConfig) -> Self {
        Self {
            attempts: Attempts::new(config.timeout),
            cache: FinalCache::new(config.cached_outputs),
            shed_lookups: LruCache::sparse(MAX_SHED_LOOKUPS),
            retries: BTreeMap::new(),
            retry_budget: RETRY_BUDGET,
            output_upload_time: config.output_upload_time,
            gap_lead_time: config.timeout.saturating_sub(config.sequence_gap_timeout),
            voting: Voting::new(network.clone(), config),
            lookups: Lookups::new(network.clone(), config),
            deliveries: Deliveries::new(config.timeout),
        }
    }

    pub fn submit_transfer(
        &mut self,
        context: &mut Context<T>,
        submitter: Submitter<T>,
        candidate: Candidate,
    ) {
        let (id, output_count) = (candidate.id, candidate.transfer.transfer.count_outputs());
        let upload_time = estimate_upload_time(self.output_upload_time, output_count);
        if let Some(certified) = self.cache.find_transfer(&id) {
            context.output.unproductive.push(submitter.tag.clone());
            self.send_earlier_certificate(context, &[submitter], &certified);
        } else if self.attempts.add_submitter(context, id, submitter, upload_time) {
            let Some(sources) = self.shed_lookups.pop(&id) else {
                return self.voting.push_transfer(candidate);
            };
            self.attempts.record_refusal(context, &id);
            self.lookups.start_lookup(
                context,
                LookupKind::Certificate,
                candidate,
                sources,
                ValidatorSet::default(),
            );
        }
    }

    pub fn handle_lookup_response(
        &mut self,
        context: &mut Context<T>,
        validator: ValidatorIndex,
        request_id: u64,
        response: Response,
    ) {
        if let Some(late) = self.lookups.handle_response(validator, request_id, response) {
            self.cache.insert_certificate(&late);
            self.voting.remove_transfer(&late.get_id());
            let submitters = self.attempts.take_submitters(&late.get_id());
            self.send_earlier_certificate(context, &submitters, &late);
        }
    }

    pub fn handle_frame_progress(&mut self, now: Duration, validator: ValidatorIndex) {
        for (id, deadline) in self.lookups.postpone_downloads(now, validator) {
            if let Some(attempt) = self.attempts.get_attempt_mut(&id) {
                attempt.transit_deadline = attempt.transit_deadline.max(deadline);
            }
        }
    }

    /// Certificates leave before vote requests, so that a sender's next transfer finds its predecessor
    /// applied.
    pub fn poll(&mut self, context: &mut Context<T>) {
        if let Some(ended) = self.attempts.poll_deadlines(context) {
            ended.iter().for_each(|id| self.voting.remove_transfer(id));
            // No transfer enters a batch after its last submitter has been answered.
            self.voting.drop_queued_transfers(|id| self.attempts.end_abandoned_attempt(id));
        }
        self.poll_lookups(context);
        for decision in self.voting.poll_decisions(context) {
            self.handle_decision(context, decision);
        }
        self.deliveries.poll(context);
        self.queue_due_retries(context.get_time());
        for dispute in self.voting.request_votes(context) {
            self.look_up_dispute(context, &dispute);
        }
        self.poll_lookups(context);
        self.retries.keys().next().inspect(|time| context.timer.arm_timeout(**time));
    }

    fn handle_decision(&mut self, context: &mut Context<T>, decision: Decision) {
        match decision {
            Decision::Certified(record, holders) => self.complete_record(context, record, holders),
            Decision::Suspended(id) => self.attempts.record_refusal(context, &id),
            Decision::Unproductive(id) => self.attempts.record_unproductive(context, &id),
            Decision::UploadEstimate(id, end_time) => self.attempts.limit_transit(&id, end_time),
            Decision::Expired(id) => {
                self.attempts.send_outcome(context, &id, Outcome::Pending(PendingReason::NoQuorum));
            }
            Decision::Refused(refused, reason) => {
                let (candidate, hints) = *refused;
                self.attempts.record_refusal(context, &candidate.id);
                self.handle_refusal(context, candidate, &hints, reason);
            }
        }
    }

    /// Answers the submitters of a new record, and delivers it.
    fn complete_record(
        &mut self,
        context: &mut Context<T>,
        record: Arc<HashedRecord>,
        holders: ValidatorSet,
    ) {
        self.cache.insert_record(&record);
        self.retry_budget.deposit_cost(record.ids.len() / WORK_PER_RETRY);
        context.output.completions.reserve(record.ids.len());
        let mut spendable = Vec::new();
        for ((position, index), id) in record.record.indexes.iter().enumerate().zip(&record.ids) {
            for Submitter { tag, notify_spendable, .. } in self.attempts.take_submitters(id) {
                spendable.extend(notify_spendable.then(|| tag.clone()));
                let certified = CertifiedTransfer { record: record.clone(), position, index };
                context.send_reply(tag, Reply::Outcome(Outcome::Final(certified)));
            }
        }
        let subscribers = DeliverySubscribers::new(spendable);
        self.deliveries.deliver_record(context, record, holders, subscribers);
    }

    fn handle_refusal(
        &mut self,
        context: &mut Context<T>,
        candidate: Candidate,
        hints: &Hints,
        reason: RefusalReason,
    ) {
        let (kind, sources) = match reason {
            RefusalReason::Applied => (LookupKind::Certificate, hints.applied),
            RefusalReason::Conflict => (LookupKind::Conflict, hints.conflict),
            RefusalReason::SequenceGap => {
                return self.retry_transfer(context, candidate, PendingReason::SequenceGap);
            }
            RefusalReason::InsufficientFunds => {
                let outcome = Outcome::Refused(Refusal::InsufficientFunds);
                return self.attempts.send_outcome(context, &candidate.id, outcome);
            }
            RefusalReason::OpeningFee => {
                let refusal = Refusal::OpeningFee(context.network.get_opening_fee().amount);
                return self.attempts.send_outcome(
                    context,
                    &candidate.id,
                    Outcome::Refused(refusal),
                );
            }
            RefusalReason::SmallOrderRecipient => {
                let outcome = Outcome::Refused(Refusal::SmallOrderRecipient);
                return self.attempts.send_outcome(context, &candidate.id, outcome);
            }
            RefusalReason::Frozen => {
                let outcome = Outcome::Refused(Refusal::Frozen);
                return self.attempts.send_outcome(context, &candidate.id, outcome);
            }
            RefusalReason::AppliedEarlier => {
                let outcome = Outcome::Pending(PendingReason::OutcomeUnknown);
                return self.attempts.send_outcome(context, &candidate.id, outcome);
            }
        };
        self.lookups.start_lookup(
            context,
            kind,
            candidate,
            sources,
            hints.find_lagging_validators(),
        );
    }

    /// Looks up both kinds of hint, because Byzantine validators may give the more frequent one. The transfer stays in its
    /// batch meanwhile.
    fn look_up_dispute(&mut self, context: &mut Context<T>, dispute: &Dispute) {
        let Dispute { id, hints, .. } = dispute;
        let Some(attempt) = self.attempts.get_attempt_mut(id) else { return };
        for (kind, sources) in
            [(LookupKind::Certificate, hints.applied), (LookupKind::Conflict, hints.conflict)]
        {
            if attempt.has_lookup[kind as usize] {
                continue;
            }
            let sources = context.peers.withdraw_disputes(context.get_time(), sources);
            if !sources.is_empty() {
                attempt.has_lookup[kind as usize] = true;
                let (candidate, lagging) =
                    (self.voting.get_candidate(dispute), hints.find_lagging_validators());
                self.lookups.start_lookup(context, kind, candidate, sources, lagging);
            }
        }
    }

    fn poll_lookups(&mut self, context: &mut Context<T>) {
        for (lookup, result) in self.lookups.poll(context) {
            self.handle_lookup_result(context, lookup, result);
        }
    }

    fn handle_lookup_result(
        &mut self,
        context: &mut Context<T>,
        lookup: Lookup,
        result: LookupResult,
    ) {
        let id = lookup.candidate.id;
        if !lookup.is_confirmed {
            context.peers.refund_disputes(lookup.sources);
            if matches!(result, LookupResult::NoEvidence | LookupResult::Shed) {
                if let Some(attempt) = self.attempts.get_attempt_mut(&id) {
                    attempt.has_lookup[lookup.kind as usize] = false;
                }
                return;
            }
            context.peers.refund_disputes(lookup.last_source.into_iter().collect());
            self.attempts.record_refusal(context, &id);
            self.voting.remove_transfer(&id);
        }
        let outcome = match result {
            LookupResult::Certificate(certified) => {
                self.cache.insert_certificate(&certified);
                self.deliveries.forward_record(context, &certified.record, lookup.lagging);
                if certified.get_id() == id {
                    let submitters = self.attempts.take_submitters(&id);
                    return self.send_earlier_certificate(context, &submitters, &certified);
                }
                self.voting.check_double_votes(&certified);
                Outcome::Superseded(certified)
            }
            LookupResult::Conflict(other) => {
                let other_id = other.transfer.compute_id(context.network.get_id());
                if let Some(certified) = self.cache.find_transfer(&other_id) {
                    self.voting.check_double_votes(&certified);
                }
                Outcome::Refused(Refusal::Equivocation(other))
            }
            LookupResult::Shed => {
                // Without an honest, connected source, only a new vote finds one.
                let sources = lookup.sources & context.peers.get_connected();
                if lookup.kind == LookupKind::Certificate
                    && sources.len() > context.get_max_faulty()
                {
                    self.shed_lookups.put(id, sources);
                }
                Outcome::Overloaded
            }
            LookupResult::NoEvidence if lookup.kind == LookupKind::Certificate => {
                Outcome::Pending(PendingReason::OutcomeUnknown)
            }
            // The conflicting transfer may have been applied since the vote.
            LookupResult::NoEvidence => {
                return self.retry_transfer(context, lookup.candidate, PendingReason::NoQuorum);
            }
        };
        self.attempts.send_outcome(context, &id, outcome);
    }

    /// Schedules a transfer that an honest validator has refused for another batch, which costs far less
    /// than a record of its own. Without a budget it answers `pending`.
    fn retry_transfer(
        &mut self,
        context: &mut Context<T>,
        candidate: Candidate,
        reason: PendingReason,
    ) {
        let (id, now) = (candidate.id, context.get_time());
        let Some(attempt) = self.attempts.get_attempt_mut(&id) else { return };
        let is_gap_lasting = reason == PendingReason::SequenceGap
            && attempt.retry_count > 0
            && attempt.get_first_deadline().is_some_and(|time| time <= now + self.gap_lead_time);
        if !attempt.has_submitters()
            || is_gap_lasting
            || candidate.charge.class == TransferClass::Restricted
            || !self
                .retry_budget
                .try_withdraw_cost(now, candidate.transfer.transfer.count_outputs())
        {
            return self.attempts.send_outcome(context, &id, Outcome::Pending(reason));
        }
        let time = now + RETRY_BACKOFF.get_delay(attempt.retry_count.into());
        self.retries.entry(time).or_default().push(id);
        attempt.retry_count = attempt.retry_count.saturating_add(1);
        (attempt.pending_reason, attempt.waiting) = (reason, Some(candidate.into()));
    }

    fn queue_due_retries(&mut self, now: Duration) {
        for id in self.retries.extract_if(..=now, |_, _| true).flat_map(|(_, ids)| ids) {
            let waiting = self.attempts.get_attempt_mut(&id).and_then(Attempt::start_retry);
            if let Some(candidate) = waiting {
                self.voting.push_transfer(*candidate);
            }
        }
    }

    /// Answers with a certificate whose delivery this driver is not tracking.
    fn send_earlier_certificate(
        &mut self,
        context: &mut Context<T>,
        submitters: &[Submitter<T>],
        certified: &CertifiedTransfer,
    ) {
        let mut spendable = Vec::new();
        for Submitter { tag, notify_spendable, .. } in submitters {
            context.send_reply(tag.clone(), Reply::Outcome(Outcome::Final(certified.clone())));
            spendable.extend(notify_spendable.then(|| tag.clone()));
        }
        if !spendable.is_empty() {
            let waiting = submitters.iter().filter(|submitter| submitter.notify_spendable);
            let clients = waiting.map(|submitter| submitter.client);
            self.deliveries.deliver_replay(context, certified, spendable, clients);
        }
    }
}
