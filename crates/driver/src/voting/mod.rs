//! Puts transfers into batches, collects their votes, and turns them into records.

mod batch;
mod double_votes;
pub mod expiries;
mod hints;
mod leaves;
mod tally;
pub mod views;
mod whole_request;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub use batch::{Decision, Dispute};
use batch::{OpenBatch, Results};
use double_votes::DoubleVoteDetector;
pub use hints::Hints;
use leaves::LeafState;
use quorumpay_protocol::{
    BatchId, IndexSet, Network, TransferId, ValidatorIndex, Vote, VoteList,
    cost::RequestClass,
    message::{Rejection, Response},
};
use smallvec::SmallVec;
use views::Announcements;

use crate::{
    BatchStatistics, CertifiedTransfer, DriverConfig, TransferClass, ValidatorSet,
    batcher::Batcher, candidate::Candidate, context::Context, peers::Peers,
};

/// Settled batches whose late votes are still assessed: over half a second of them.
const MAX_SETTLED_BATCHES: usize = 128;

/// What remains of a batch once nearly all of it is decided.
struct SettledBatch {
    batch_id: BatchId,
    certified: IndexSet,
    /// The validators that have yet to vote on the whole batch.
    late_voters: ValidatorSet,
    /// At most one for each validator, including those that no certificate holds.
    votes: Vec<Vote>,
}

impl SettledBatch {
    /// Only the refusal of a certified transfer counts against a validator.
    fn assess_refusals(&self, peers: &mut Peers, validator: ValidatorIndex, refused: &IndexSet) {
        if !self.certified.is_empty() {
            let refusal_count =
                refused.iter().filter(|index| self.certified.contains(*index)).count();
            peers.record_vote(validator, refusal_count as f32 / self.certified.len() as f32);
        }
    }
}

pub struct Voting {
    output_upload_time: Duration,
    batcher: Batcher<Candidate>,
    pub is_batch_held: bool,
    announcements: Announcements,
    /// Both by request id, and so oldest first. A batch with a few open transfers is in both.
    batches: BTreeMap<u64, Box<OpenBatch>>,
    settled: BTreeMap<u64, SettledBatch>,
    results: Results,
    pub double_votes: DoubleVoteDetector,
}

impl Voting {
    pub fn new(network: Arc<Network>, config: &DriverConfig) -> Self {
        Self {
            output_upload_time: config.output_upload_time,
            batcher: Batcher::new(RequestClass::Vote, config.batch_delay),
            is_batch_held: false,
            announcements: Announcements::default(),
            batches: BTreeMap::new(),
            settled: BTreeMap::new(),
            results: Results::default(),
            double_votes: DoubleVoteDetector::new(network),
        }
    }

    pub fn get_open_bytes(&self, class: TransferClass) -> usize {
        self.results.open_bytes.get_total(class)
    }

    pub fn get_next_batch_time(&self, is_full: bool) -> Duration {
        self.batcher.get_next_batch_time(is_full)
    }

    pub fn mark_batch_full(&mut self) {
        self.batcher.mark_batch_full();
    }

    /// Returns whether a vote in response to `request_id` can still help.
    pub fn is_awaiting(&self, request_id: u64) -> bool {
        self.batches.get(&request_id).is_some_and(|batch| batch.leaves.get_open_count() > 0)
    }

    /// Returns whether the batch of `request_id` has nothing to do before a further vote or a timeout.
    pub fn is_collecting_votes<T>(&self, context: &Context<T>, request_id: u64) -> bool {
        let batch = self.batches.get(&request_id);
        batch.is_some_and(|batch| batch.is_collecting_votes(context.get_quorum()))
    }

    /// Queues `candidate` for the next batch.
    pub fn push_transfer(&mut self, candidate: Candidate) {
        self.results.open_bytes.add_charge(candidate.charge);
        let output_count = candidate.transfer.transfer.count_outputs();
        self.batcher.push_item(candidate, output_count);
    }

    /// Drops the queued transfers for which `is_dropped` returns true.
    pub fn drop_queued_transfers(&mut self, mut is_dropped: impl FnMut(&TransferId) -> bool) {
        self.batcher.retain_items(|candidate| {
            let is_dropped = is_dropped(&candidate.id);
            if is_dropped {
                self.results.open_bytes.remove_charge(candidate.charge);
            }
            !is_dropped
        });
    }

    /// Stops collecting votes for a disputed or suspended transfer.
    pub fn remove_transfer(&mut self, id: &TransferId) {
        let batches = self.batches.values_mut();
        batches.for_each(|batch| batch.remove_transfer(id, &mut self.results.open_bytes));
    }

    pub fn handle_response<T>(
        &mut self,
        context: &mut Context<T>,
        validator: ValidatorIndex,
        request_id: u64,
        response: Response,
    ) {
        if matches!(response, Response::Rejected(Rejection::UnresolvedPrefix))
            && let Some(batch) = self.batches.get_mut(&request_id)
            && batch.handle_miss(context, validator)
        {
            return;
        }
        let reply = if let Response::Vote(reply) = response { Some(reply) } else { None };
        if let Some(settled) = self.settled.get_mut(&request_id)
            && settled.late_voters.remove(validator)
            && let Some(vote) = reply.as_ref().map(|reply| &reply.vote)
        {
            let is_forged = vote.signer != validator
                || (context.peers.has_forged(validator)
                    && !vote.verify(context.network.get_committee(), &settled.batch_id));
            if is_forged {
                context.peers.record_forgery(validator);
            } else {
                settled.assess_refusals(&mut context.peers, validator, &vote.body.refused);
                settled.votes.push(vote.clone());
                self.double_votes.add_late_vote(request_id, vote);
            }
        }
        if let Some(batch) = self.batches.get_mut(&request_id) {
            batch.handle_reply(context, &mut self.announcements, validator, reply);
        }
    }

    pub fn handle_disconnected<T>(&mut self, context: &mut Context<T>, validator: ValidatorIndex) {
        self.double_votes.handle_disconnected(validator);
        for batch in self.batches.values_mut() {
            batch.handle_reply(context, &mut self.announcements, validator, None);
        }
    }

    /// Evaluates the new votes, and returns what has been decided since the last call.
    pub fn poll_decisions<T>(&mut self, context: &mut Context<T>) -> Vec<Decision> {
        let mut batches = std::mem::take(&mut self.batches);
        batches.retain(|_, batch| {
            batch.report_upload_estimate(context, &mut self.results);
            batch.evaluate_votes(context, &self.announcements, &mut self.results);
            if batch.leaves.get_open_count() > 0 && context.timer.poll_deadline(batch.expiry_time) {
                batch.expire_transfers(&mut self.results);
            }
            if batch.poll_settled(context) {
                self.settle_batch(context, batch);
            }
            let is_open = batch.is_open();
            context.output.batches.extend((!is_open).then(|| BatchStatistics {
                transfer_count: batch.leaves.get_count(),
                certified_count: batch.leaves.get_certified().len(),
                is_hedged: batch.is_hedged(),
            }));
            is_open
        });
        self.batches = batches;
        std::mem::take(&mut self.results.decisions)
    }

    /// Asks for the votes that open batches lack, oldest first, and then starts the new batches. Returns
    /// the disputed transfers whose hints should be looked up.
    pub fn request_votes<T>(&mut self, context: &mut Context<T>) -> Vec<Dispute> {
        self.double_votes.submit_evidence(context);
        let mut disputes = Vec::new();
        for batch in self.batches.values_mut() {
            batch.request_votes(context);
            batch.poll_retry(context, &mut self.results, &mut disputes);
        }
        // A new batch would only leave locks (journal/no-transfer-without-a-quorum.md).
        if !context.is_quorum_connected() || self.is_batch_held {
            return disputes;
        }
        let queued_batches = self.batches.values().filter(|batch| batch.is_queued(context));
        let start_times: SmallVec<[_; 2]> =
            queued_batches.map(|batch| batch.start_time).take(2).collect();
        for candidates in self.batcher.poll_batches(context, start_times.into_iter()) {
            let batch = OpenBatch::start(context, candidates, self.output_upload_time);
            context.timer.arm_timeout(batch.expiry_time);
            self.batches.insert(batch.get_request_id(), batch.into());
        }
        disputes
    }

    /// Returns the transfer of a dispute from the latest [`Self::request_votes`].
    pub fn get_candidate(&self, dispute: &Dispute) -> Candidate {
        self.batches[&dispute.request_id].leaves.to_candidate(dispute.index)
    }

    /// Compares the known votes on `certified` with those on the other transfers of its slot.
    pub fn check_double_votes(&mut self, certified: &CertifiedTransfer) {
        if self.double_votes.has_slot(certified.get_transfer().get_slot()) {
            let batch_id = certified.record.tree.get_batch_id();
            let settled = self.settled.values_mut().rfind(|batch| batch.batch_id == batch_id);
            self.double_votes.check_certified(certified, settled.map(|batch| &mut batch.votes));
        }
    }

    /// Assesses the votes of `batch` and shows them to the double-vote detector.
    fn settle_batch<T>(&mut self, context: &mut Context<T>, batch: &OpenBatch) {
        let OpenBatch { leaves, tally, .. } = batch;
        let settled = SettledBatch {
            batch_id: leaves.tree.get_batch_id(),
            certified: leaves.get_certified(),
            late_voters: batch.get_late_voters(),
            votes: tally.iter_votes().cloned().collect(),
        };
        for (validator, refused) in tally.get_first_refusals() {
            settled.assess_refusals(&mut context.peers, *validator, refused);
        }
        let is_relevant = |index: &usize| {
            leaves.get_state(*index) != LeafState::Certified
                || self.double_votes.has_slot(leaves.get_slot(*index))
        };
        let contested: IndexSet = tally.iter_contested_indexes().filter(is_relevant).collect();
        if !contested.is_empty() {
            let record = leaves.build_record(contested, VoteList::default());
            self.double_votes.add_contested(batch.get_request_id(), record, settled.votes.clone());
        }
        self.settled.insert(batch.get_request_id(), settled);
        if self.settled.len() > MAX_SETTLED_BATCHES {
            self.settled.pop_first();
        }
    }
}
