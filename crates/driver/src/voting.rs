//! Collects votes on batches, and turns them into records.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Batch, BatchId, BatchTree, CoordinateHint, HashedRecord, HintedBatch, IndexSet, MISSING_HINT,
    Network, Record, SignedTransfer, TransferId, ValidatorIndex, Vote, VoteList,
    message::{Request, Response, VoteReply},
};

use crate::{
    BatchStatistics, CertifiedTransfer, ValidatorSet,
    batcher::ClosedBatch,
    double_votes::DoubleVoteDetector,
    health::{Health, MAX_PENALTY},
    outbox::{Component, Outbox},
    round::Round,
    tally::{Hints, Progress, Tally},
    views::Announcements,
};

/// Finished batches whose late votes still affect their signers' health: over half a second of them.
const MAX_FINISHED_BATCHES: usize = 128;
/// The penalty for refusing every supported transfer of a batch. A fraction costs in proportion.
const REFUSAL_PENALTY: Duration = Duration::from_secs(2);
/// Up to one transfer in this many is retried in a later batch, instead of widening its own. A
/// resubmission that races its certificate splits the voters, and many batches contain one.
const TRANSFERS_PER_RETRY: usize = 16;

/// A transfer with a verified signature.
pub struct Candidate {
    pub id: TransferId,
    pub transfer: SignedTransfer,
    pub coordinate_hint: CoordinateHint,
    pub deadline: Duration,
}

/// What one poll decided.
pub enum Decision {
    /// Newly certified transfers, and the validators that hold their batch.
    Certified(Arc<HashedRecord>, ValidatorSet),
    /// A transfer that its batch did not certify.
    Uncertified(Box<(Candidate, Hints)>),
}

struct OpenBatch {
    round: Round,
    tally: Tally,
    progress: Progress,
    /// Whether the next poll evaluates the votes.
    needs_tally: bool,
    batch: Arc<Batch>,
    ids: Vec<TransferId>,
    coordinate_hints: Vec<CoordinateHint>,
    deadlines: Vec<Duration>,
    tree: BatchTree,
    start_time: Duration,
}

impl OpenBatch {
    fn build_record(&self, indexes: IndexSet, votes: VoteList) -> HashedRecord {
        let (mut ids, mut transfers) =
            (Vec::with_capacity(indexes.len()), Vec::with_capacity(indexes.len()));
        for index in indexes.iter() {
            ids.push(self.ids[index]);
            transfers.push(self.batch.transfers[index].transfer.clone());
        }
        let (leaf_count, cover) = (self.tree.get_leaf_count(), self.tree.get_cover(indexes.iter()));
        let record = Record { leaf_count, indexes, cover, votes, transfers };
        HashedRecord { record, ids, tree: self.tree.clone() }
    }

    /// Returns how many certifiable transfers the round gives up instead of asking more validators.
    fn get_retry_limit(&self) -> usize {
        if self.round.is_broadcast() { 0 } else { self.ids.len() / TRANSFERS_PER_RETRY }
    }

    /// With fewer than q votes a new batch would fare no better, so only the deadline ends the wait.
    fn is_finished(&self, now: Duration, quorum: usize) -> bool {
        let Progress { vote_count, certifiable_count, .. } = self.progress;
        // Widening would send the whole batch to validators that have applied its record, and
        // their refusals would count against them.
        let is_settled = certifiable_count <= self.get_retry_limit()
            && (self.round.get_expected_count() == 0 || self.round.has_waited(now));
        self.tally.get_open_count() == 0
            || self.round.is_expired(now)
            || (vote_count >= quorum && (is_settled || self.round.is_exhausted()))
    }
}

struct FinishedBatch {
    request_id: u64,
    batch_id: BatchId,
    supported: IndexSet,
    /// At most one for each validator, including those that no certificate holds.
    votes: Vec<Vote>,
}

pub struct Voting {
    network: Arc<Network>,
    pub health: Health,
    sends_coordinate_hints: bool,
    announcements: Announcements,
    /// Ascending by request id.
    batches: Vec<OpenBatch>,
    finished: VecDeque<FinishedBatch>,
    pub double_votes: DoubleVoteDetector,
}

impl Voting {
    pub fn new(network: Arc<Network>, health: Health, sends_coordinate_hints: bool) -> Self {
        let announcements = Announcements::default();
        Self {
            double_votes: DoubleVoteDetector::new(network.clone()),
            network,
            health,
            sends_coordinate_hints,
            announcements,
            batches: Vec::new(),
            finished: VecDeque::new(),
        }
    }

    pub fn start_batch<T>(
        &mut self,
        now: Duration,
        ClosedBatch { items, scope }: ClosedBatch<Candidate>,
        outbox: &mut Outbox<T>,
    ) {
        let coordinate_hints: Vec<_> = items.iter().map(|item| item.coordinate_hint).collect();
        let (ids, deadlines, transfers): (Vec<_>, Vec<_>, Vec<_>) =
            items.into_iter().map(|item| (item.id, item.deadline, item.transfer)).collect();
        let (tree, batch) = (BatchTree::build(&ids), Arc::new(Batch { transfers }));
        let has_hints = coordinate_hints.iter().any(|hint| *hint != MISSING_HINT);
        let request = if self.sends_coordinate_hints && has_hints {
            Request::HintedVote(HintedBatch {
                batch: batch.clone(),
                hints: coordinate_hints.clone(),
            })
        } else {
            Request::Vote(batch.clone())
        };
        let request = outbox.encode_request(Component::Voting, request);
        let deadline = deadlines.iter().copied().fold(Duration::MAX, Duration::min);
        self.batches.push(OpenBatch {
            round: Round::start(now, request, scope, deadline, &mut self.health, outbox),
            tally: Tally::new(tree.get_batch_id(), ids.len()),
            progress: Progress::default(),
            needs_tally: false,
            start_time: now,
            batch,
            ids,
            coordinate_hints,
            deadlines,
            tree,
        });
    }

    pub fn handle_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        request_id: u64,
        response: Response,
    ) {
        let is_vote = matches!(response, Response::Vote(_));
        self.health.record_response(now, validator, request_id, is_vote);
        match self.batches.binary_search_by_key(&request_id, |batch| batch.round.get_id()) {
            Ok(position) => {
                if self.batches[position].round.record_response(now, validator, is_vote)
                    && let Response::Vote(reply) = response
                {
                    self.add_vote(now, position, validator, reply);
                }
            }
            Err(_) => {
                let finished =
                    self.finished.iter_mut().rfind(|batch| batch.request_id == request_id);
                if let (Some(finished), Response::Vote(reply)) = (finished, response)
                    && reply.vote.signer == validator
                {
                    finished.assess_vote(now, &self.network, &reply.vote, &mut self.health);
                    if finished.votes.iter().all(|vote| vote.signer != validator) {
                        finished.votes.push(reply.vote);
                    }
                }
            }
        }
    }

    pub fn handle_disconnected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.health.handle_disconnected(now, validator);
        self.batches.iter_mut().for_each(|batch| batch.round.handle_disconnected(validator));
    }

    pub fn poll<T>(&mut self, now: Duration, outbox: &mut Outbox<T>) -> Vec<Decision> {
        let mut decisions = Vec::new();
        let mut position = 0;
        while position < self.batches.len() {
            self.update_tally(now, position, outbox, &mut decisions);
            let batch = &mut self.batches[position];
            let quorum = self.health.get_quorum();
            if !batch.is_finished(now, quorum) {
                let was_broadcast = batch.round.is_broadcast();
                batch.round.poll_timers(now, batch.progress.usable_count, &mut self.health, outbox);
                if batch.round.is_broadcast() != was_broadcast {
                    // The votes of probed validators count from now on.
                    batch.needs_tally = true;
                    continue;
                }
            }
            if batch.is_finished(now, quorum) {
                let batch = self.batches.remove(position);
                self.finish_batch(now, batch, outbox, &mut decisions);
            } else {
                position += 1;
            }
        }
        decisions
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.batches.iter().map(|batch| batch.round.get_next_timeout()).min()
    }

    /// Compares the known votes on `certified` with those on the other transfers of its slot.
    pub fn check_double_votes(&mut self, now: Duration, certified: &CertifiedTransfer) {
        if self.double_votes.has_slot(certified.get_transfer().get_slot()) {
            let batch_id = certified.record.tree.get_batch_id();
            let finished = self.finished.iter().rfind(|batch| batch.batch_id == batch_id);
            self.double_votes.check_certified(
                now,
                certified,
                finished.map_or(&[], |batch| &batch.votes),
            );
        }
    }

    fn add_vote(
        &mut self,
        now: Duration,
        position: usize,
        validator: ValidatorIndex,
        reply: VoteReply,
    ) {
        let batch = &mut self.batches[position];
        if batch.tally.is_well_formed(validator, &reply)
            && self.announcements.adopt_view(self.network.get_committee(), &reply)
        {
            batch.tally.add_vote(reply);
            batch.needs_tally = true;
        } else {
            self.health.record_forgery(now, validator);
        }
    }

    fn update_tally<T>(
        &mut self,
        now: Duration,
        position: usize,
        outbox: &mut Outbox<T>,
        decisions: &mut Vec<Decision>,
    ) {
        let batch = &mut self.batches[position];
        if !std::mem::take(&mut batch.needs_tally) {
            return;
        }
        batch.tally.retain_votes(|vote| {
            let Some(announcement) = self.announcements.find_superseding(vote) else { return true };
            // The signer stops voting when it sees its own higher announcement, and recovers.
            let request = Request::Announce(vec![announcement.clone()]);
            let request = outbox.encode_request(Component::Voting, request);
            outbox.send_request(ValidatorSet::from_iter([vote.signer]), &request);
            batch.round.discard_response(now, vote.signer);
            self.health.add_penalty(now, vote.signer, MAX_PENALTY / 5);
            false
        });
        let (committee, counted) = (self.network.get_committee(), batch.round.get_counted());
        // Each certificate costs every validator and client a verification, and each liar could cause
        // one. A timer may end the wait for the selected voters, so every poll looks again.
        batch.needs_tally = !batch.round.has_waited(now)
            && !batch.round.is_expired(now)
            && batch.round.get_expected_count() > 0
            && batch.tally.would_split_again(committee, counted);
        if !batch.needs_tally
            && let Some((indexes, votes)) =
                batch.tally.certify_transfers(now, committee, counted, &mut self.health)
        {
            let record = Arc::new(batch.build_record(indexes, votes));
            decisions.push(Decision::Certified(record, batch.round.get_recipients()));
        }
        batch.progress = batch.tally.measure_progress(committee, counted, batch.get_retry_limit());
    }

    fn finish_batch<T>(
        &mut self,
        now: Duration,
        batch: OpenBatch,
        outbox: &mut Outbox<T>,
        decisions: &mut Vec<Decision>,
    ) {
        for (index, hints) in batch.tally.collect_hints() {
            let transfer = batch.batch.transfers[index].clone();
            let (id, deadline) = (batch.ids[index], batch.deadlines[index]);
            let coordinate_hint = batch.coordinate_hints[index];
            let candidate = Candidate { id, transfer, coordinate_hint, deadline };
            decisions.push(Decision::Uncertified(Box::new((candidate, hints))));
        }
        outbox.output.batches.push(BatchStatistics {
            transfer_count: batch.ids.len(),
            certified_count: batch.ids.len() - batch.tally.get_open_count(),
            is_broadcast: batch.round.is_broadcast(),
            duration: now.saturating_sub(batch.start_time),
        });
        let contested = batch.tally.find_contested_indexes(|index| {
            self.double_votes.has_slot(batch.batch.transfers[index].transfer.get_slot())
        });
        if !contested.is_empty() {
            let votes = batch.tally.iter_votes().cloned().collect();
            self.double_votes.add_contested(now, batch.build_record(contested, votes));
        }
        let finished = FinishedBatch {
            request_id: batch.round.get_id(),
            batch_id: batch.tree.get_batch_id(),
            supported: batch.tally.get_supported_indexes(self.network.get_committee()),
            votes: batch.tally.into_votes(),
        };
        for vote in &finished.votes {
            finished.assess_vote(now, &self.network, vote, &mut self.health);
        }
        if self.finished.len() == MAX_FINISHED_BATCHES {
            self.finished.pop_front();
        }
        self.finished.push_back(finished);
    }
}

impl FinishedBatch {
    /// Penalizes the signer if the vote would not have helped.
    fn assess_vote(&self, now: Duration, network: &Network, vote: &Vote, health: &mut Health) {
        let refused = vote.body.refused.iter();
        let refusal_count = refused.filter(|index| self.supported.contains(*index)).count();
        if refusal_count > 0 {
            let penalty = REFUSAL_PENALTY * refusal_count as u32 / self.supported.len() as u32;
            health.add_penalty(now, vote.signer, penalty);
        }
        if health.is_signature_check_due(now, vote.signer)
            && !vote.verify(network.get_committee(), &self.batch_id)
        {
            health.record_forgery(now, vote.signer);
        }
    }
}
