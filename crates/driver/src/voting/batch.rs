//! One open batch. It stays open until each transfer is certified or has a confirmed reason against it,
//! however many validators have replied and however long the others take.
//!
//! A transfer that lacks votes goes first to validators that have not been asked, and then again to those
//! that refused it. The other votes still count, so a false refusal makes work for its author alone.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use quorumpay_protocol::{
    HashedRecord, IndexSet, PartialBatch, TransferId, ValidatorIndex, VoteList,
    cost::RequestClass,
    message::{RefusalReason, Request, VoteReply},
};
use quorumpay_sansio::Backoff;

use super::{
    hints::Hints,
    leaves::{LeafState, Leaves},
    tally::Tally,
    views::Announcements,
    whole_request::WholeRequest,
};
use crate::{
    RecordStatistics, ValidatorSet,
    candidate::{Candidate, OpenBytes},
    config::estimate_upload_time,
    context::Context,
    peers::{REQUEST_COST_IN_TRANSFERS, REQUEST_LIFETIME},
    prefixes::Form,
    request::EncodedRequest,
    round::{RETRY_BACKOFF, RetryTimer, Round},
};

/// A record costs every validator q signature checks, and each Byzantine validator could cause one. So a record that
/// leaves more than one in this many of the open transfers waits for the expected votes, and a backoff.
const LEAVES_PER_REMAINDER: usize = 8;
/// It allows a batch at most eight such records.
const RECORD_BACKOFF: Backoff = Backoff::new(Duration::from_millis(32), REQUEST_LIFETIME);

/// An open transfer of which at most f validators say that its slot is applied, and at most f that it
/// is locked.
pub struct Dispute {
    pub id: TransferId,
    pub hints: Hints,
    pub request_id: u64,
    pub index: usize,
}

/// What a poll found out about transfers.
pub enum Decision {
    /// Newly certified transfers, and the validators that need only their votes.
    Certified(Arc<HashedRecord>, ValidatorSet),
    /// It has left its batch, because an honest validator refuses it for this reason.
    Refused(Box<(Candidate, Hints)>, RefusalReason),
    /// It has left its batch, whose requests are lost, or the blocked transfers have no room for it.
    Expired(TransferId),
    /// It stays in its batch, although more than f validators refuse it.
    Suspended(TransferId),
    /// It stays in its batch, although healthy validators that it needs say that its slot is taken.
    Unproductive(TransferId),
    /// It stays in its batch, whose copies have all left the client's link by this time.
    UploadEstimate(TransferId, Duration),
}

/// What batches write to.
#[derive(Default)]
pub struct Results {
    pub decisions: Vec<Decision>,
    pub open_bytes: OpenBytes,
}

pub struct OpenBatch {
    pub leaves: Leaves,
    pub tally: Tally,
    pub start_time: Duration,
    /// When its unanswered requests count as lost.
    pub expiry_time: Duration,
    round: Round,
    /// Partial requests have the same id.
    request: WholeRequest,
    /// The outstanding validators that have reported a miss, and get the full form at the next poll.
    pending_resends: ValidatorSet,
    /// The unanswered partial requests.
    partial_requests: BTreeMap<ValidatorIndex, IndexSet>,
    /// The validators that were sent the whole batch.
    holders: ValidatorSet,
    /// For each open transfer with a refusal, as of the last evaluation.
    hints: BTreeMap<usize, Hints>,
    needs_evaluation: bool,
    record_timer: RetryTimer,
    retry_timer: RetryTimer,
    request_count: usize,
    has_record: bool,
    is_settled: bool,
    needs_upload_estimate: bool,
}

impl OpenBatch {
    pub fn start<T>(
        context: &mut Context<T>,
        candidates: Vec<Candidate>,
        output_upload_time: Duration,
    ) -> Self {
        let output_count: usize =
            candidates.iter().map(|each| each.transfer.transfer.count_outputs()).sum();
        let upload_time = estimate_upload_time(output_upload_time, output_count);
        context.peers.deposit_retries(candidates.len());
        let (request, leaves) = WholeRequest::new(context, candidates);
        let mut batch = Self {
            tally: Tally::new(leaves.tree.get_batch_id(), leaves.get_count()),
            leaves,
            start_time: context.get_time(),
            expiry_time: context.get_time() + upload_time + REQUEST_LIFETIME,
            round: Round::new(RequestClass::Vote),
            request,
            pending_resends: ValidatorSet::default(),
            partial_requests: BTreeMap::new(),
            holders: ValidatorSet::default(),
            hints: BTreeMap::new(),
            needs_evaluation: false,
            record_timer: RetryTimer::new(RECORD_BACKOFF),
            retry_timer: RetryTimer::new(RETRY_BACKOFF),
            request_count: 0,
            has_record: false,
            is_settled: false,
            needs_upload_estimate: !upload_time.is_zero(),
        };
        batch.request_votes(context);
        batch
    }

    pub fn get_request_id(&self) -> u64 {
        self.request.id
    }

    pub fn is_hedged(&self) -> bool {
        self.request_count > 1
    }

    /// Returns the validators that have yet to answer their first request for the whole batch.
    pub fn get_late_voters(&self) -> ValidatorSet {
        let partial_voters = self.partial_requests.keys().copied().collect();
        self.round.get_outstanding() - partial_voters - self.tally.get_voters()
    }

    /// Returns true once: when nearly all transfers are decided, and no further vote is expected.
    pub fn poll_settled<T>(&mut self, context: &mut Context<T>) -> bool {
        let has_settled = !self.is_settled
            && self.is_nearly_decided()
            && !self.round.poll_expected(&mut context.timer);
        self.is_settled |= has_settled;
        has_settled
    }

    /// Returns whether its age shows a queue at the validators, and not a dispute about some of its transfers.
    pub fn is_queued<T>(&self, context: &Context<T>) -> bool {
        let open_count = match self.has_record {
            true => self.leaves.get_open_regular_count(),
            false => self.leaves.get_open_count(),
        };
        open_count > self.leaves.get_count() / LEAVES_PER_REMAINDER && !self.has_all_votes(context)
    }

    fn is_nearly_decided(&self) -> bool {
        self.leaves.get_open_count() <= self.leaves.get_count() / LEAVES_PER_REMAINDER
    }

    /// Returns whether a quorum has voted, and every connected validator.
    fn has_all_votes<T>(&self, context: &Context<T>) -> bool {
        self.tally.iter_votes().len() >= context.get_quorum()
            && (context.peers.get_connected() - self.tally.get_voters()).is_empty()
    }

    /// Returns whether the expected votes would complete the first quorum, or are only spares.
    pub fn is_collecting_votes(&self, quorum: usize) -> bool {
        let (vote_count, expected_count) =
            (self.tally.iter_votes().len(), self.round.get_expected().len());
        let lacks_only_expected = vote_count < quorum && vote_count + expected_count >= quorum;
        let awaits_spares = self.leaves.get_open_count() == 0 && expected_count > 0;
        (lacks_only_expected || awaits_spares) && !self.needs_upload_estimate && !self.is_settled
    }

    pub fn is_open(&self) -> bool {
        !self.is_settled || self.leaves.get_open_count() > 0
    }

    /// Handles an unresolved prefix. Returns whether the request stays open, and is resent in full.
    pub fn handle_miss<T>(&mut self, context: &mut Context<T>, validator: ValidatorIndex) -> bool {
        let form = self.request.record_miss(validator);
        if let Some(policy) = &mut context.prefix_policy {
            policy.record_miss(context.timer.now, validator, form);
        }
        if self.partial_requests.contains_key(&validator) || form == Form::Full {
            context.peers.record_forgery(validator);
            return false;
        }
        let is_resent =
            self.round.get_outstanding().contains(validator) && !self.is_nearly_decided();
        if is_resent {
            self.pending_resends.insert(validator);
        }
        is_resent
    }

    /// Handles a vote, or with `None` a rejection or a disconnection.
    pub fn handle_reply<T>(
        &mut self,
        context: &mut Context<T>,
        announcements: &mut Announcements,
        validator: ValidatorIndex,
        reply: Option<VoteReply>,
    ) {
        if !self.round.record_response(validator) {
            return;
        }
        self.pending_resends.remove(validator);
        let partial_indexes = self.partial_requests.remove(&validator);
        let Some(reply) = reply else {
            if !self.tally.get_voters().contains(validator) {
                self.holders.remove(validator);
                self.round.record_failure(validator);
            }
            return;
        };
        self.needs_evaluation |= self.tally.add_reply(
            context,
            announcements,
            validator,
            reply,
            partial_indexes.as_ref(),
        );
    }

    /// Estimates the end of the upload, once. Of f + 1 voters one is honest, so the client's link has
    /// carried a copy since `start_time`, and carries n copies in n times as long.
    pub fn report_upload_estimate<T>(&mut self, context: &Context<T>, results: &mut Results) {
        if self.needs_upload_estimate && self.tally.get_voters().len() > context.get_max_faulty() {
            self.needs_upload_estimate = false;
            let validator_count = context.network.get_committee().get_size() as u32;
            let copy_time = context.get_time().saturating_sub(self.start_time);
            let end_time = self.start_time + copy_time * validator_count;
            let ids = self.leaves.iter_open().map(|index| self.leaves.get_id(index));
            results.decisions.extend(ids.map(|id| Decision::UploadEstimate(id, end_time)));
        }
    }

    /// Certifies the transfers that a quorum accepts, and removes those with a confirmed refusal.
    pub fn evaluate_votes<T>(
        &mut self,
        context: &mut Context<T>,
        announcements: &Announcements,
        results: &mut Results,
    ) {
        while self.needs_evaluation {
            let has_quorum = self.tally.iter_votes().len() >= context.get_quorum();
            if !has_quorum && self.round.poll_expected(&mut context.timer) {
                return;
            }
            self.tally.remove_superseded_votes(context, announcements, &mut self.round);
            self.hints = self.tally.collect_hints(|index| self.leaves.get_state(index).is_open());
            self.remove_refused_transfers(context, results);
            let indexes = self.find_accepted_indexes(context.get_quorum());
            if indexes.is_empty() {
                self.needs_evaluation = false;
            } else if self.has_nearly_all(&indexes) || self.poll_partial_record(context) {
                // A forged vote is removed, and the others are evaluated again.
                self.needs_evaluation = !self.certify_transfers(context, indexes, results);
            } else {
                return;
            }
        }
    }

    /// Asks further validators for the votes that the open transfers lack.
    pub fn request_votes<T>(&mut self, context: &mut Context<T>) {
        if self.leaves.get_open_count() == 0 {
            return;
        }
        if !self.pending_resends.is_empty() {
            self.request.send_request(context, std::mem::take(&mut self.pending_resends));
        }
        let committee = context.network.get_committee();
        let missing_counts = self.hints.values().map(|hints| hints.count_missing_votes(committee));
        let min_missing_count =
            committee.get_quorum().saturating_sub(self.tally.iter_votes().len());
        let missing_count = match self.needs_evaluation && min_missing_count > 0 {
            true => min_missing_count,
            false => missing_counts.fold(min_missing_count, usize::max),
        };
        let recipients = self.round.poll_recipients(context, missing_count);
        self.send_open_transfers(context, recipients);
    }

    /// Handles the transfers with a refusal, if a retry is due.
    pub fn poll_retry<T>(
        &mut self,
        context: &mut Context<T>,
        results: &mut Results,
        disputes: &mut Vec<Dispute>,
    ) {
        if !self.hints.is_empty()
            && !self.round.poll_expected(&mut context.timer)
            && self.retry_timer.poll_retry(&mut context.timer)
        {
            self.block_transfers(context, results);
            self.retry_refusers(context);
            disputes.extend(self.iter_disputes());
        }
    }

    /// Removes the transfer with `id`, if it is open and has a refusal.
    pub fn remove_transfer(&mut self, id: &TransferId, open_bytes: &mut OpenBytes) {
        let index = self.hints.keys().copied().find(|index| self.leaves.get_id(*index) == *id);
        if let Some(index) = index {
            self.hints.remove(&index);
            self.leaves.set_state(index, LeafState::Removed, open_bytes);
        }
    }

    pub fn expire_transfers(&mut self, results: &mut Results) {
        for index in self.leaves.iter_open().collect::<Vec<_>>() {
            self.leaves.set_state(index, LeafState::Removed, &mut results.open_bytes);
            results.decisions.push(Decision::Expired(self.leaves.get_id(index)));
        }
        self.hints.clear();
    }

    fn remove_refused_transfers<T>(&mut self, context: &Context<T>, results: &mut Results) {
        let (committee, leaves) = (context.network.get_committee(), &mut self.leaves);
        self.hints.retain(|&index, hints| {
            if let Some(reason) =
                hints.find_confirmed_reason(committee, context.peers.get_connected())
            {
                leaves.set_state(index, LeafState::Removed, &mut results.open_bytes);
                // A Byzantine validator that accepts replays must not have their certificates sent to slow validators.
                let acceptors = hints.voters - hints.refusers;
                if !acceptors.is_empty()
                    && !(acceptors & context.peers.get_healthy(context.get_time())).is_empty()
                {
                    hints.awaited = self.round.get_outstanding();
                }
                let refused = Box::new((leaves.to_candidate(index), *hints));
                results.decisions.push(Decision::Refused(refused, reason));
                return false;
            }
            if hints.refusers.len() > committee.get_max_faulty()
                && leaves.get_state(index) != LeafState::Suspended
            {
                leaves.set_state(index, LeafState::Suspended, &mut results.open_bytes);
                results.decisions.push(Decision::Suspended(leaves.get_id(index)));
            }
            true
        });
    }

    /// Takes the transfers that wait for no first vote out of the caller's window, which exists to bound the
    /// queues of those votes. A connected validator that is unhealthy may only be stalled, so its vote is
    /// awaited unless the refusers are healthy.
    fn block_transfers<T>(&mut self, context: &Context<T>, results: &mut Results) {
        let (voters, quorum) = (self.tally.get_voters(), context.get_quorum());
        if voters.len() < quorum {
            return;
        }
        let (connected, healthy) =
            (context.peers.get_connected(), context.peers.get_healthy(context.get_time()));
        let prevents_quorum = |refusers, awaited| ((voters | awaited) - refusers).len() < quorum;
        self.hints.retain(|&index, hints| {
            let is_blocked = prevents_quorum(hints.refusers, connected)
                || prevents_quorum(hints.refusers & healthy, healthy);
            if !is_blocked || self.leaves.get_state(index) != LeafState::Voting {
                return true;
            }
            let has_room = self.leaves.try_block_leaf(index, &mut results.open_bytes);
            let (id, permanent_refusers) =
                (self.leaves.get_id(index), hints.find_permanent_refusers() & healthy);
            if !prevents_quorum(permanent_refusers, healthy) {
                return true;
            }
            // Only a short transfer that awaits a stalled validator may stay in the window, so that a stall closes it.
            let is_kept = has_room
                || !(self.leaves.is_long(index) || prevents_quorum(permanent_refusers, connected));
            if has_room || !is_kept {
                results.decisions.push(Decision::Unproductive(id));
            }
            if !is_kept {
                self.leaves.set_state(index, LeafState::Removed, &mut results.open_bytes);
                results.decisions.push(Decision::Expired(id));
            }
            is_kept
        });
    }

    /// Returns whether `accepted` has nearly all open transfers. Those of restricted clients do not delay the first record,
    /// because an equivocator chooses how many validators refuse them.
    fn has_nearly_all(&self, accepted: &IndexSet) -> bool {
        let is_nearly_all = |count: usize, open_count: usize| {
            count > 0 && open_count - count <= open_count.div_ceil(LEAVES_PER_REMAINDER)
        };
        let count_regular =
            || accepted.iter().filter(|index| self.leaves.is_regular(*index)).count();
        is_nearly_all(accepted.len(), self.leaves.get_open_count())
            || (!self.has_record
                && is_nearly_all(count_regular(), self.leaves.get_open_regular_count()))
    }

    /// Returns whether to certify a part of the batch. Byzantine validators that help with a part must not set the rate: the
    /// validator that the rest needs would fall behind with the records, and then stall everything.
    fn poll_partial_record<T>(&mut self, context: &mut Context<T>) -> bool {
        let has_all_votes = self.has_all_votes(context);
        let is_decided = |hints: &Hints| {
            let has_quorum = |refusers| (hints.voters - refusers).len() >= context.get_quorum();
            has_quorum(hints.refusers) || !has_quorum(hints.find_permanent_refusers())
        };
        // Neither another validator nor a retry would enlarge the batch's first record.
        if has_all_votes && self.hints.values().all(is_decided) && !self.has_record {
            return true;
        }
        (has_all_votes || context.timer.poll_deadline(self.round.get_hedge_time()))
            && self.record_timer.poll_retry(&mut context.timer)
    }

    fn find_accepted_indexes(&self, quorum: usize) -> IndexSet {
        let Some(spare_count) = self.tally.iter_votes().len().checked_sub(quorum) else {
            return IndexSet::default();
        };
        let refused = self.hints.iter().filter(|(_, hints)| hints.refusers.len() > spare_count);
        let mut refused = refused.map(|(index, _)| *index).peekable();
        self.leaves.iter_open().filter(|index| refused.next_if_eq(index).is_none()).collect()
    }

    /// Returns false if a vote turned out to be forged.
    fn certify_transfers<T>(
        &mut self,
        context: &mut Context<T>,
        indexes: IndexSet,
        results: &mut Results,
    ) -> bool {
        let Context { network, peers, timer, output, .. } = context;
        let committee = network.get_committee();
        let Some(votes) =
            self.tally.select_votes(committee, &indexes, committee.get_quorum(), peers)
        else {
            return false;
        };
        let signers: ValidatorSet = votes.iter().map(|vote| vote.signer).collect();
        let mut voters = self.tally.iter_votes().map(|vote| vote.signer);
        let latency = timer.now.saturating_sub(self.start_time);
        output.records.push(RecordStatistics {
            byte_count: self.leaves.count_bytes(&indexes),
            latency,
            base_latency: peers.get_max_round_trip(signers).unwrap_or_default().min(latency),
            last_voter: voters.rfind(|voter| signers.contains(*voter)).expect("a quorum has voted"),
        });
        for index in indexes.iter() {
            self.leaves.set_state(index, LeafState::Certified, &mut results.open_bytes);
        }
        self.hints.retain(|index, _| !indexes.contains(*index));
        self.record_timer.stop();
        self.has_record = true;
        let record = Arc::new(self.leaves.build_record(indexes, votes));
        results.decisions.push(Decision::Certified(record, self.holders));
        true
    }

    fn iter_disputes(&self) -> impl Iterator<Item = Dispute> {
        let disputed =
            self.hints.iter().filter(|(_, hints)| !(hints.applied | hints.conflict).is_empty());
        disputed.map(|(&index, &hints)| Dispute {
            id: self.leaves.get_id(index),
            hints,
            request_id: self.request.id,
            index,
        })
    }

    fn retry_refusers<T>(&mut self, context: &mut Context<T>) {
        let open_count = self.leaves.get_open_count();
        let is_remainder = open_count <= self.leaves.get_count() / 2;
        // While most of the batch waits for a slow validator, one refusal does not repeat all of it.
        let is_worthwhile = |validator: &ValidatorIndex| {
            let refused = self.hints.values().filter(|hints| hints.refusers.contains(*validator));
            let refusal_count = refused.count();
            let repeated_count = open_count - refusal_count;
            is_remainder || repeated_count <= refusal_count.max(REQUEST_COST_IN_TRANSFERS)
        };
        let refusers = self.hints.values().fold(ValidatorSet::default(), |set, h| set | h.refusers);
        let idle = context.peers.get_available(RequestClass::Vote) - self.round.get_outstanding();
        let minor_refusers = refusers - refusers.iter().filter(is_worthwhile).collect();
        // If these together block half of the batch, no other vote can reduce it to a remainder.
        let blocked =
            self.hints.values().filter(|hints| !(hints.refusers & minor_refusers).is_empty());
        let is_blocked = blocked.count() > self.leaves.get_count() / 2;
        let candidates = idle & if is_blocked { refusers } else { refusers - minor_refusers };
        let cost = REQUEST_COST_IN_TRANSFERS + open_count;
        let validators = context.peers.withdraw_retries(context.get_time(), candidates, cost);
        self.round.record_request(validators);
        let endorsed = self.send_endorsements(context, validators);
        self.send_open_transfers(context, validators - endorsed);
    }

    /// Asks those of `validators` again that have not admitted a transfer which f + 1 others accept, and
    /// returns them. Its sender could neither complete nor replace such a transfer.
    fn send_endorsements<T>(
        &mut self,
        context: &mut Context<T>,
        validators: ValidatorSet,
    ) -> ValidatorSet {
        let committee = context.network.get_committee();
        let (mut indexes, mut recipients) = (IndexSet::default(), ValidatorSet::default());
        for (index, hints) in &self.hints {
            let refusers = hints.find_endorsement_recipients(committee) & validators;
            if !refusers.is_empty() {
                indexes.push(*index);
                recipients = recipients | refusers;
            }
        }
        if recipients.is_empty() {
            return recipients;
        }
        let vote_count = committee.get_max_faulty() + 1;
        let Some(votes) =
            self.tally.select_votes(committee, &indexes, vote_count, &mut context.peers)
        else {
            self.needs_evaluation = true;
            return ValidatorSet::default();
        };
        recipients.iter().for_each(|validator| context.send_key_changes(validator, &*votes));
        self.send_partial_request(context, recipients, votes);
        recipients
    }

    fn send_open_transfers<T>(&mut self, context: &mut Context<T>, validators: ValidatorSet) {
        if validators.is_empty() {
            return;
        }
        self.request_count += 1;
        let leaf_count = self.leaves.get_count();
        let closed_count = leaf_count - self.leaves.get_open_count();
        // A validator that gets only a part needs its transfers again, in their record. For one that has
        // waited for its window, that would cost more than a minority of refused transfers does.
        let is_first_request = (validators & self.holders).is_empty()
            && closed_count < leaf_count / 2
            && !self.has_record;
        if is_first_request || closed_count <= leaf_count / LEAVES_PER_REMAINDER {
            self.holders = self.holders | validators;
            return self.request.send_request(context, validators);
        }
        self.send_partial_request(context, validators, VoteList::default());
    }

    fn send_partial_request<T>(
        &mut self,
        context: &mut Context<T>,
        validators: ValidatorSet,
        endorsements: VoteList,
    ) {
        let indexes: IndexSet = self.leaves.iter_open().collect();
        self.partial_requests.extend(validators.iter().map(|index| (index, indexes.clone())));
        let partial = PartialBatch { endorsements, ..self.leaves.build_partial_batch(indexes) };
        let request = Request::PartialVote(partial);
        context.send_request(validators, &EncodedRequest::new(self.request.id, request));
    }
}
