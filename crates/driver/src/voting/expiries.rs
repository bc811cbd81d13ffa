//! Revocations, cancellations and confirmations: their batches, votes and outcomes.
//!
//! They are rare next to transfers, so a batch has one form, and a validator that may still change its vote
//! gets all of it again.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use quorumpay_protocol::{
    BatchTree, IndexSet, TransferId, ValidatorIndex,
    access::SlotQuery,
    cost::RequestClass,
    expiry::{Certified, ExpiryBatch, ExpiryRequest},
    message::{RefusalReason, Rejection, Request, Response},
};

use super::{hints::Hints, tally::Tally, views::Announcements};
use crate::{
    CertifiedTransfer, DriverConfig, ExpiryOutcome, Failure, Reply, TransferClass, ValidatorSet,
    batcher::Batcher,
    config::estimate_upload_time,
    context::Context,
    delivery::DeliverySubscribers,
    peers::{REQUEST_COST_IN_TRANSFERS, REQUEST_LIFETIME},
    request::{Component, EncodedRequest},
    round::{RETRY_BACKOFF, RetryTimer, Round},
    transfers::Transfers,
};

/// How long a request that a quorum has answered, and not accepted, waits for the other validators. After a
/// revocation is refused the owner confirms the payment, so slow honest validators need this chance.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Each request of a batch postpones the next batch by this long, so batches grow above 200 requests per second.
/// A batch of revocations costs every validator q signature checks for each later batch that has one of its proofs.
const INTERVAL_PER_REQUEST: Duration = Duration::from_millis(5);
/// A small part of a gateway's timeout of 2 s.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// A validator's window admits a whole batch, and payments wait behind it. This is over one interval at a gateway's
/// documented rate.
const MAX_BATCH_REQUESTS: usize = 256;
/// An honest owner's request meets a conflict when its payment wins a race. Only a longer one is then unproductive.
const MAX_FREE_OUTPUTS: usize = 32;

/// The leaf of a request. Two kinds share one only if their certificates have the same use.
type LeafId = TransferId;

struct Submitter<T> {
    tag: T,
    class: TransferClass,
    deadline: Duration,
}

/// A decision for an applied slot, whose certificate the driver must look up.
pub struct ExpiryLookup<T> {
    pub tag: T,
    pub class: TransferClass,
    pub query: SlotQuery,
}

enum LeafResult {
    Outcome(ExpiryOutcome<CertifiedTransfer>),
    /// More than f validators refuse it for this reason.
    Refused(RefusalReason),
    Lost,
}

struct OpenBatch {
    batch: Arc<ExpiryBatch>,
    ids: Vec<LeafId>,
    tree: BatchTree,
    open_indexes: BTreeSet<usize>,
    request: EncodedRequest,
    round: Round,
    tally: Tally,
    /// For each open request with a refusal, as of the last evaluation.
    hints: BTreeMap<usize, Hints>,
    retry_timer: RetryTimer,
    is_answered: bool,
    refusal_time: Duration,
    expiry_time: Duration,
}

pub struct Expiries<T> {
    timeout: Duration,
    output_upload_time: Duration,
    batcher: Batcher<(LeafId, ExpiryRequest)>,
    announcements: Announcements,
    /// For each queued or open request, oldest first. A resubmission joins it.
    submitters: BTreeMap<LeafId, VecDeque<Submitter<T>>>,
    deadlines: BTreeSet<(Duration, LeafId)>,
    /// The open requests that await no healthy validator.
    answered_ids: BTreeSet<LeafId>,
    /// By request id.
    batches: BTreeMap<u64, OpenBatch>,
}

impl<T: Clone> Expiries<T> {
    pub fn new(config: &DriverConfig) -> Self {
        Self {
            timeout: config.timeout,
            output_upload_time: config.output_upload_time,
            batcher: Batcher::new(RequestClass::Vote, config.batch_delay),
            announcements: Announcements::default(),
            submitters: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            answered_ids: BTreeSet::new(),
            batches: BTreeMap::new(),
        }
    }

    pub fn submit_request(
        &mut self,
        context: &mut Context<T>,
        transfers: &Transfers<T>,
        tag: T,
        class: TransferClass,
        request: ExpiryRequest,
    ) {
        let id = request.compute_id(context.network.get_id());
        if let Some(certified) = transfers.cache.find_transfer(&id) {
            context.output.unproductive.push(tag.clone());
            return context.send_reply(tag, Reply::Expiry(ExpiryOutcome::Closed(certified)));
        }
        let output_count = count_outputs(&request);
        let upload_time = estimate_upload_time(self.output_upload_time, output_count);
        let deadline = context.get_time() + upload_time + self.timeout;
        if !self.submitters.contains_key(&id) {
            self.batcher.push_item((id, request), output_count);
        } else if self.answered_ids.contains(&id) {
            context.output.repeated.push(tag.clone());
        }
        self.submitters.entry(id).or_default().push_back(Submitter { tag, class, deadline });
        self.deadlines.insert((deadline, id));
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context<T>,
        validator: ValidatorIndex,
        request_id: u64,
        response: Response,
    ) {
        let Some(OpenBatch { round, tally, batch, .. }) = self.batches.get_mut(&request_id) else {
            return;
        };
        if !round.record_response(validator) {
            return;
        }
        match response {
            Response::Vote(reply) => {
                tally.add_reply(context, &mut self.announcements, validator, reply, None);
            }
            Response::Rejected(Rejection::InvalidSignature) => {
                context.send_key_changes(
                    validator,
                    batch.iter_vote_lists().flat_map(|votes| votes.iter()),
                );
                round.record_failure(validator);
            }
            _ => round.record_failure(validator),
        }
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.batches.values_mut().for_each(|batch| batch.round.handle_disconnected(validator));
    }

    pub fn poll(
        &mut self,
        context: &mut Context<T>,
        transfers: &mut Transfers<T>,
    ) -> Vec<ExpiryLookup<T>> {
        let (mut batches, mut lookups) = (std::mem::take(&mut self.batches), Vec::new());
        batches.retain(|_, batch| {
            for (index, result) in batch.poll_results(context, &self.announcements, transfers) {
                let request = &batch.batch.get_requests()[index];
                self.finish_request(context, batch.ids[index], request, &result, &mut lookups);
            }
            if batch.poll_answered(context) {
                let open_ids = batch.open_indexes.iter().map(|index| &batch.ids[*index]);
                self.answered_ids.extend(open_ids.clone());
                let submitters = open_ids.filter_map(|id| self.submitters.get(id)).flatten();
                context.output.answered.extend(submitters.map(|each| each.tag.clone()));
            }
            batch.request_votes(context);
            !batch.open_indexes.is_empty()
        });
        self.batches = batches;
        self.expire_submitters(context);
        if context.is_quorum_connected() {
            let start_times = std::iter::empty();
            for items in self.batcher.poll_batches(context, start_times) {
                let interval = (INTERVAL_PER_REQUEST * items.len() as u32).min(MAX_BATCH_INTERVAL);
                self.batcher.postpone_next_batch(context.get_time(), interval);
                let mut requests = items.into_iter().map(|(_, request)| request);
                while requests.len() > 0 {
                    for batch in ExpiryBatch::split(requests.by_ref().take(MAX_BATCH_REQUESTS)) {
                        self.start_batch(context, batch);
                    }
                }
            }
        }
        lookups
    }

    fn start_batch(&mut self, context: &mut Context<T>, batch: ExpiryBatch) {
        let (batch, network_id) = (Arc::new(batch), *context.network.get_id());
        let (ids, tree) = (batch.compute_ids(&network_id), batch.build_tree(&network_id));
        let request = encode_batch(context.allocate_id(Component::Expiries), &batch);
        let output_count = batch.get_requests().iter().map(count_outputs).sum();
        let upload_end =
            context.get_time() + estimate_upload_time(self.output_upload_time, output_count);
        // A gateway's submitters would time out just before the refusal.
        let deadlines = ids.iter().filter_map(|id| Some(self.submitters[id].front()?.deadline));
        let refusal_time = (deadlines.min().unwrap_or(Duration::MAX))
            .clamp(upload_end + REFUSAL_TIMEOUT / 2, upload_end + REFUSAL_TIMEOUT);
        context.peers.deposit_retries(ids.len());
        let mut open = OpenBatch {
            open_indexes: (0..ids.len()).collect(),
            round: Round::for_secondary(request.class),
            tally: Tally::new(tree.get_batch_id(), ids.len()),
            hints: BTreeMap::new(),
            retry_timer: RetryTimer::new(RETRY_BACKOFF),
            is_answered: false,
            refusal_time,
            expiry_time: upload_end + REQUEST_LIFETIME,
            batch,
            ids,
            tree,
            request,
        };
        context.timer.arm_timeout(open.expiry_time);
        open.request_votes(context);
        self.batches.insert(open.request.id, open);
    }

    fn finish_request(
        &mut self,
        context: &mut Context<T>,
        id: LeafId,
        request: &ExpiryRequest,
        result: &LeafResult,
        lookups: &mut Vec<ExpiryLookup<T>>,
    ) {
        self.answered_ids.remove(&id);
        for Submitter { tag, class, deadline } in self.submitters.remove(&id).into_iter().flatten()
        {
            self.deadlines.remove(&(deadline, id));
            let is_unproductive = match result {
                LeafResult::Refused(RefusalReason::Conflict)
                | LeafResult::Outcome(ExpiryOutcome::Refused) => {
                    count_outputs(request) > MAX_FREE_OUTPUTS
                }
                LeafResult::Refused(_) => true,
                LeafResult::Outcome(_) | LeafResult::Lost => false,
            };
            if is_unproductive {
                context.output.unproductive.push(tag.clone());
            }
            let reply = match result {
                LeafResult::Refused(RefusalReason::Applied)
                    if let Some(query) = build_decision_query(request) =>
                {
                    lookups.push(ExpiryLookup { tag, class, query });
                    continue;
                }
                LeafResult::Refused(RefusalReason::Frozen) => Reply::Expiry(ExpiryOutcome::Frozen),
                LeafResult::Refused(_) => Reply::Expiry(ExpiryOutcome::Refused),
                LeafResult::Outcome(outcome) => Reply::Expiry(outcome.clone()),
                LeafResult::Lost => Reply::Failed(Failure::NoQuorum),
            };
            context.send_reply(tag, reply);
        }
    }

    /// An open batch outlives its submitters, so that a late vote still counts. A queued request does not.
    fn expire_submitters(&mut self, context: &mut Context<T>) {
        let mut has_expired = false;
        while let Some(&(deadline, id)) = self.deadlines.first()
            && context.timer.poll_deadline(deadline)
        {
            self.deadlines.pop_first();
            let Some(submitters) = self.submitters.get_mut(&id) else { continue };
            while let Some(expired) = submitters.pop_front_if(|each| each.deadline <= deadline) {
                context.send_reply(expired.tag, Reply::Failed(Failure::NoQuorum));
            }
            has_expired = true;
        }
        if has_expired {
            self.batcher.retain_items(|(id, _)| {
                !self.submitters[id].is_empty() || self.submitters.remove(id).is_none()
            });
        }
    }
}

impl OpenBatch {
    /// Returns true once: when a quorum has voted, and every healthy validator. Otherwise a liar's prompt refusals would
    /// admit more requests than the slow validator that they need can serve.
    fn poll_answered<T>(&mut self, context: &Context<T>) -> bool {
        let voters = self.tally.get_voters();
        let has_answers = !self.is_answered
            && voters.len() >= context.get_quorum()
            && (context.peers.get_healthy(context.get_time()) - voters).is_empty();
        self.is_answered |= has_answers;
        has_answers
    }

    /// Closes the requests that have a result, and delivers the new record if there is one.
    fn poll_results<T: Clone>(
        &mut self,
        context: &mut Context<T>,
        announcements: &Announcements,
        transfers: &mut Transfers<T>,
    ) -> Vec<(usize, LeafResult)> {
        self.tally.remove_superseded_votes(context, announcements, &mut self.round);
        let mut results = loop {
            self.hints = self.tally.collect_hints(|index| self.open_indexes.contains(&index));
            if let Some(results) = self.certify_requests(context, transfers) {
                break results;
            }
        };
        let has_quorum = self.tally.iter_votes().len() >= context.get_quorum();
        let is_overdue = has_quorum && context.timer.poll_deadline(self.refusal_time);
        let is_lost = context.timer.poll_deadline(self.expiry_time);
        let (committee, connected) =
            (context.network.get_committee(), context.peers.get_connected());
        results.iter().for_each(|(index, _)| _ = self.open_indexes.remove(index));
        self.open_indexes.retain(|index| {
            let hints = self.hints.get(index);
            let result =
                match hints.and_then(|each| each.find_confirmed_reason(committee, connected)) {
                    Some(reason) => LeafResult::Refused(reason),
                    None if is_overdue => LeafResult::Outcome(ExpiryOutcome::Refused),
                    None if is_lost => LeafResult::Lost,
                    None => return true,
                };
            results.push((*index, result));
            false
        });
        self.hints.retain(|index, _| self.open_indexes.contains(index));
        results
    }

    /// Returns the outcomes of the requests that a quorum accepts, or `None` if a vote turned out to be forged.
    fn certify_requests<T: Clone>(
        &mut self,
        context: &mut Context<T>,
        transfers: &mut Transfers<T>,
    ) -> Option<Vec<(usize, LeafResult)>> {
        let (vote_count, quorum) = (self.tally.iter_votes().len(), context.get_quorum());
        let count_refusals = |index| self.hints.get(index).map_or(0, |hints| hints.refusers.len());
        let accepted =
            self.open_indexes.iter().filter(|index| vote_count - count_refusals(index) >= quorum);
        let indexes: IndexSet = accepted.copied().collect();
        // Each record costs every validator q signature checks, so a part waits for the expected votes.
        let is_partial = indexes.len() < self.open_indexes.len();
        if indexes.is_empty()
            || (is_partial
                && self.round.poll_expected(&mut context.timer)
                && context.get_time() < self.refusal_time)
        {
            return Some(Vec::new());
        }
        let committee = context.network.get_committee();
        let votes = self.tally.select_votes(committee, &indexes, quorum, &mut context.peers)?;
        let certified = self.batch.build_certified(&self.tree, votes, committee);
        let outcomes = match certified.expect("a quorum of the votes accepts each index") {
            Certified::Revocations(proofs) => Vec::from_iter(
                proofs
                    .into_iter()
                    .map(|(index, proof)| (index, ExpiryOutcome::Revoked(proof.into()))),
            ),
            Certified::Record(record) => {
                let record = record.compute_hashes(context.network.get_id());
                let record = Arc::new(record.expect("the record is built from its batch"));
                transfers.cache.insert_record(&record);
                let (holders, subscribers) =
                    (ValidatorSet::default(), DeliverySubscribers::new(Vec::new()));
                transfers.deliveries.deliver_record(context, record.clone(), holders, subscribers);
                let certified = CertifiedTransfer::iter_record(&record);
                certified.map(|each| (each.get_index(), ExpiryOutcome::Closed(each))).collect()
            }
        };
        let outcomes = outcomes.into_iter().filter(|(index, _)| self.open_indexes.contains(index));
        Some(outcomes.map(|(index, outcome)| (index, LeafResult::Outcome(outcome))).collect())
    }

    fn request_votes<T>(&mut self, context: &mut Context<T>) {
        if self.open_indexes.is_empty() {
            return;
        }
        // After a refusal, the owner looks for a quorum that stores its revocation or a lock.
        let missing_count =
            context.network.get_committee().get_size() - self.tally.iter_votes().len();
        let recipients = self.round.poll_recipients(context, missing_count);
        context.send_request(recipients, &self.request);
        if !self.hints.is_empty()
            && !self.round.poll_expected(&mut context.timer)
            && self.retry_timer.poll_retry(&mut context.timer)
        {
            self.retry_refusers(context);
        }
    }

    /// Asks the validators again that may have lagged, or that admit a confirmation with f + 1 votes for it.
    fn retry_refusers<T>(&mut self, context: &mut Context<T>) {
        let committee = context.network.get_committee();
        let (mut refusers, mut endorsed) = (ValidatorSet::default(), IndexSet::default());
        for (index, hints) in &self.hints {
            refusers = refusers | (hints.refusers - hints.find_permanent_refusers());
            if !hints.find_endorsement_recipients(committee).is_empty() {
                endorsed.push(*index);
            }
        }
        if !endorsed.is_empty() {
            let vote_count = committee.get_max_faulty() + 1;
            let votes =
                self.tally.select_votes(committee, &endorsed, vote_count, &mut context.peers);
            let Some(endorsements) = votes else { return };
            Arc::make_mut(&mut self.batch).endorsements = endorsements;
            self.request = encode_batch(self.request.id, &self.batch);
        }
        let idle = context.peers.find_available(context.get_time(), self.request.class, true)
            - self.round.get_outstanding();
        let cost = REQUEST_COST_IN_TRANSFERS
            + self.batch.get_requests().iter().map(count_outputs).sum::<usize>();
        let validators = context.peers.withdraw_retries(context.get_time(), idle & refusers, cost);
        self.round.record_request(validators);
        context.send_request(validators, &self.request);
    }
}

fn encode_batch(id: u64, batch: &Arc<ExpiryBatch>) -> EncodedRequest {
    EncodedRequest {
        is_secondary: true,
        ..EncodedRequest::new(id, Request::ExpiryVote(batch.clone()))
    }
}

fn count_outputs(request: &ExpiryRequest) -> usize {
    request.get_transfer().map_or(1, |signed| signed.transfer.count_outputs())
}

/// Returns the query for the slot's certificate. The signature of a suspension or a revocation opens no slot.
fn build_decision_query(request: &ExpiryRequest) -> Option<SlotQuery> {
    match request {
        ExpiryRequest::Cancellation(request) => Some(SlotQuery::from(request)),
        request => request.get_transfer().map(SlotQuery::from),
    }
}
