//! One batch of preflights, from its request to the last proof.

use std::{collections::BTreeMap, mem::take, ops::Range, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Sequence, ValidatorIndex,
    codec::get_encoded_length,
    message::{Rejection, Request, Response},
    preflight::{
        AccountHint, AnswerList, Predicate, Preflight, PreflightBatch, PreflightProof,
        PreflightReply, PreflightTree, ProposalBatch, ReportRequests, ReportTree,
    },
    proposal::SignedProposal,
};
use quorumpay_sansio::Budget;

use super::{correction::correct_predicate, request::BatchRequest};
use crate::{
    Announcements, DriverConfig, Failure, Reply, ValidatorSet, context::Context,
    estimate_upload_time, remove_forged_statements, request::Component, round::Round,
};

/// The first correction is exact, and the second also holds for an account that keeps receiving credits.
const MAX_CORRECTIONS: u8 = 2;
/// How long a predicate without further corrections waits for overdue validators that could still prove it. A
/// client that gets no proof sends requests that every validator signs singly.
const SLOW_REPLY_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Entry<T> {
    pub tag: T,
    pub preflight: Preflight,
    /// What the request has in place of `preflight`, in a batch of proposals.
    pub proposal: Option<Box<SignedProposal>>,
    /// The lowest sequence of a [`Predicate::State`] that the client accepts.
    pub min_sequence: Sequence,
    pub correction_count: u8,
    /// After this time it enters no further batch.
    pub correction_deadline: Duration,
}

/// What limits the cost of the replies of all batches.
pub struct ReplyBudgets {
    /// By validator.
    pub locks: Vec<Budget>,
    pub report_bytes: Budget,
}

/// An unanswered entry with its position in the batch.
struct Leaf<T> {
    entry: Entry<T>,
    index: usize,
    first_index: usize,
}

/// Which further answers a batch may still get.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// Some are expected.
    Collecting,
    /// Only overdue ones.
    Overdue,
    Closed,
}

pub struct OpenBatch<T> {
    pub round: Round,
    /// The answers that a proof has: a quorum, or f + 1 in a partial batch.
    threshold: usize,
    request: BatchRequest,
    tree: PreflightTree,
    report_requests: ReportRequests,
    /// That of each valid reply, if the batch asks for reports.
    report_trees: BTreeMap<ValidatorIndex, ReportTree>,
    leaves: Vec<Leaf<T>>,
    start_time: Duration,
    deadline: Duration,
    unverified: Vec<PreflightReply>,
    /// Valid, compatible, and ascending by signer.
    replies: Vec<PreflightReply>,
    /// The stage of the last evaluation, and the further answers that its remaining leaves needed.
    evaluation: Option<(Stage, usize)>,
}

impl<T: Clone> OpenBatch<T> {
    pub fn start(
        context: &mut Context<T>,
        config: &DriverConfig,
        component: Component,
        threshold: usize,
        mut entries: Vec<Entry<T>>,
    ) -> Self {
        // The likely refusals are adjacent, so that they are one run of each refused set.
        entries.sort_by_key(|entry| {
            let predicate = entry.preflight.get_predicate();
            let is_guess = matches!(predicate, Some(Predicate::State(_)));
            is_guess && entry.correction_count == 0
        });
        let batch = PreflightBatch(entries.iter().map(|entry| entry.preflight.clone()).collect());
        let proposals = entries.iter_mut().filter_map(|entry| Some(*entry.proposal.take()?));
        let proposals = ProposalBatch(proposals.collect());
        let positions = batch.iter_indexed().map(|(first_index, _)| first_index).enumerate();
        let leaves = (entries.into_iter().zip(positions))
            .map(|(entry, (index, first_index))| Leaf { entry, index, first_index })
            .collect();
        // A predicate has at most half the length of the largest output.
        let transfers = proposals.0.iter().filter_map(|each| each.proposal.transfer.as_ref());
        let output_count = batch.count_predicates() / 2
            + transfers.map(|each| each.count_outputs()).sum::<usize>();
        let upload_time = estimate_upload_time(config.output_upload_time, output_count);
        let (tree, report_requests) = (batch.build_tree(), ReportRequests::new(&batch));
        // The second phase of a ballot needs validators that have reserved its room in the first.
        let (mut request, recipient_count) = match proposals.0.is_empty() {
            true => (
                BatchRequest::for_preflights(context, tree.get_batch_id(), batch.into()),
                threshold,
            ),
            false => (
                BatchRequest::new(context, component, Request::ProposeBatch(Arc::new(proposals))),
                context.network.get_committee().get_size(),
            ),
        };
        let mut round = Round::new(request.initial.class);
        if threshold < context.get_quorum() {
            round =
                round.spare_validators(context.peers.find_slowest(context.get_time(), threshold));
        }
        let recipients = round.poll_recipients(context, recipient_count);
        request.send_request(context, recipients);
        Self {
            round,
            threshold,
            request,
            tree,
            report_requests,
            report_trees: BTreeMap::new(),
            leaves,
            start_time: context.get_time(),
            deadline: context.get_time() + upload_time + config.timeout,
            unverified: Vec::new(),
            replies: Vec::new(),
            evaluation: None,
        }
    }

    pub fn get_id(&self) -> u64 {
        self.request.initial.id
    }

    pub fn has_entries(&self) -> bool {
        !self.leaves.is_empty()
    }

    /// Returns the start time, until it has its first answers, if it needs `threshold` of them.
    pub fn get_open_time(&self, threshold: usize) -> Option<Duration> {
        (self.evaluation.is_none() && self.threshold == threshold).then_some(self.start_time)
    }

    /// Returns whether the expected answers would complete the first proofs.
    pub fn lacks_only_expected(&self) -> bool {
        let answer_count = self.replies.len() + self.unverified.len();
        answer_count < self.threshold
            && answer_count + self.round.get_expected().len() >= self.threshold
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context<T>,
        announcements: &mut Announcements,
        validator: ValidatorIndex,
        response: Response,
    ) {
        if matches!(response, Response::Rejected(Rejection::UnresolvedPrefix))
            && self.round.get_outstanding().contains(validator)
            && self.request.resend_in_full(context, validator)
        {
            return;
        }
        if !self.round.record_response(validator) {
            return;
        }
        let committee = context.network.get_committee();
        match response {
            Response::Preflight(reply)
                if reply.answer.signer == validator
                    && announcements.adopt_entries(
                        committee,
                        &reply.answer.body.view,
                        &reply.announcements,
                    ) =>
            {
                self.unverified.push(*reply)
            }
            Response::Preflight(reply) if reply.answer.body.view.has_unknown_key(committee) => {
                self.round.record_failure(validator)
            }
            Response::Rejected(_) => self.round.record_failure(validator),
            _ => context.peers.record_forgery(validator),
        }
    }

    /// Appends the entries that enter another batch to `corrected`.
    pub fn poll(
        &mut self,
        context: &mut Context<T>,
        announcements: &Announcements,
        budgets: &mut ReplyBudgets,
        corrected: &mut Vec<Entry<T>>,
    ) {
        if !self.unverified.is_empty()
            && self.replies.len() + self.unverified.len() >= self.threshold
        {
            self.verify_replies(context, announcements);
            self.evaluate_leaves(context, Stage::Collecting, budgets, corrected);
        }
        if self.has_entries() && context.timer.poll_deadline(self.deadline) {
            self.evaluate_leaves(context, Stage::Closed, budgets, corrected);
            for leaf in take(&mut self.leaves) {
                context.send_reply(leaf.entry.tag, Reply::Failed(Failure::NoQuorum));
            }
        }
        if !self.has_entries() {
            return;
        }
        let missing_count = match self.evaluation {
            Some((_, missing_count)) => missing_count,
            None => self.threshold - self.replies.len() - self.unverified.len(),
        };
        let recipients = self.round.poll_recipients(context, missing_count);
        self.request.send_request(context, recipients);
        if let Some((last_stage, _)) = self.evaluation
            && !self.round.poll_expected(&mut context.timer)
        {
            let is_closed = self.round.get_outstanding().is_empty()
                || context.timer.poll_deadline(self.start_time + SLOW_REPLY_TIMEOUT);
            let stage = if is_closed { Stage::Closed } else { Stage::Overdue };
            if stage > last_stage {
                self.evaluate_leaves(context, stage, budgets, corrected);
            }
        }
    }

    fn verify_replies(&mut self, context: &mut Context<T>, announcements: &Announcements) {
        let mut valid = Vec::from_iter(self.unverified.iter().map(|reply| reply.answer.clone()));
        remove_forged_statements(&context.network, &self.tree.get_batch_id(), &mut valid);
        let valid_signers = ValidatorSet::from_iter(valid.iter().map(|answer| answer.signer));
        for reply in take(&mut self.unverified) {
            match valid_signers.contains(reply.answer.signer) && self.add_report_tree(&reply) {
                true => self.replies.push(reply),
                false => context.peers.record_forgery(reply.answer.signer),
            }
        }
        self.replies.retain(|PreflightReply { answer, .. }| {
            let incarnation = answer.body.view.get_incarnation(answer.signer);
            incarnation >= announcements.get_incarnation(answer.signer)
        });
        self.replies.sort_by_key(|reply| reply.answer.signer);
    }

    /// Returns whether the hints of `reply` have the reports that it has signed.
    fn add_report_tree(&mut self, reply: &PreflightReply) -> bool {
        let tree = self.report_requests.build_tree(&reply.hints);
        let is_valid = tree.is_none() == self.report_requests.is_empty()
            && tree.as_ref().map(ReportTree::get_root) == reply.answer.body.report_root;
        self.report_trees.extend(tree.map(|tree| (reply.answer.signer, tree)));
        is_valid
    }

    /// Answers or corrects each leaf that waits for no further answer at `stage`.
    fn evaluate_leaves(
        &mut self,
        context: &mut Context<T>,
        stage: Stage,
        budgets: &mut ReplyBudgets,
        corrected: &mut Vec<Entry<T>>,
    ) {
        let network = context.network.clone();
        let committee = network.get_committee();
        self.evaluation = None;
        if self.replies.len() < self.threshold {
            return;
        }
        if self.threshold < committee.get_quorum() {
            self.evaluation = Some((stage, 0));
            return self.evaluate_partial_leaves(context, stage, corrected);
        }
        let (mut selector, mut max_missing_count) =
            (AnswerSelector::new(&self.replies, self.threshold), 0);
        for mut leaf in take(&mut self.leaves) {
            let Entry { preflight, min_sequence, correction_count, correction_deadline, .. } =
                &mut leaf.entry;
            let account_end = leaf.first_index + usize::from(preflight.account.is_some());
            let (acceptors, mut missing_count) =
                (selector.find_acceptors(leaf.first_index..account_end), 0);
            let shown_lock = preflight.get_private_slot().and_then(|slot| {
                let mut holders =
                    selector.iter_lock_holders(acceptors, leaf.first_index, slot.sequence);
                holders.find(|each| {
                    budgets.locks[usize::from(*each)].try_withdraw_cost(context.get_time(), 1)
                })
            });
            if shown_lock.is_none()
                && let Some((_, predicate)) = &mut preflight.account
                && acceptors.len() < predicate.get_threshold(committee)
            {
                // A repeat of a refused bound would miss the same slow validator.
                let may_correct = *correction_count < MAX_CORRECTIONS
                    && !matches!(predicate, Predicate::MaxBalance(_))
                    && context.get_time() < *correction_deadline;
                let last_waiting_stage =
                    if may_correct { Stage::Collecting } else { Stage::Overdue };
                let refusal_count = self.replies.len() - acceptors.len();
                if refusal_count <= committee.get_max_faulty() && stage <= last_waiting_stage {
                    missing_count = predicate.get_threshold(committee) - acceptors.len();
                } else if may_correct
                    && let Some(correction) = correct_predicate(
                        *predicate,
                        *min_sequence,
                        &selector.list_hints(acceptors, leaf.first_index),
                        acceptors.len(),
                        committee.get_max_faulty(),
                        *correction_count + 1 == MAX_CORRECTIONS,
                    )
                {
                    (*predicate, *correction_count) = (correction, *correction_count + 1);
                    corrected.push(leaf.entry);
                    continue;
                }
            }
            if missing_count == 0 {
                let mut proof = PreflightProof {
                    leaf: self.tree.build_leaf(leaf.index, leaf.first_index, preflight),
                    answers: selector.select_answers(
                        shown_lock.map_or(acceptors, |each| ValidatorSet::from_iter([each])),
                    ),
                };
                if let Some(Predicate::Report(_)) = proof.leaf.predicate
                    && !proof.is_refused(committee)
                {
                    let trees = proof.answers.iter().map(|each| &self.report_trees[&each.signer]);
                    let reports = self.report_requests.collect_reports(leaf.first_index, trees);
                    let byte_count = get_encoded_length(&reports);
                    if !budgets.report_bytes.try_withdraw_cost(context.get_time(), byte_count) {
                        context.send_reply(leaf.entry.tag, Reply::Failed(Failure::Overloaded));
                        continue;
                    }
                    proof.leaf.reports = reports.map(Box::new);
                }
                // While validators change their fee, a quorum may not have f + 1 equal ones.
                if selector.has_one_fee || proof.tally_answers(committee, preflight).is_some() {
                    context.send_reply(leaf.entry.tag, Reply::Preflight(proof));
                    continue;
                }
            }
            max_missing_count = max_missing_count.max(missing_count).max(1);
            self.leaves.push(leaf);
        }
        self.evaluation = Some((stage, max_missing_count));
    }

    /// Answers each leaf whose predicates f + 1 validators accept. Any other enters a quorum's batch, unless the
    /// expected answers could still prove it.
    fn evaluate_partial_leaves(
        &mut self,
        context: &mut Context<T>,
        stage: Stage,
        corrected: &mut Vec<Entry<T>>,
    ) {
        let mut selector = AnswerSelector::new(&self.replies, self.threshold);
        let expected_count =
            if stage == Stage::Collecting { self.round.get_expected().len() } else { 0 };
        for Leaf { mut entry, index, first_index } in take(&mut self.leaves) {
            let indexes = first_index..first_index + entry.preflight.count_predicates();
            let acceptors = selector.find_acceptors(indexes);
            if acceptors.len() >= self.threshold {
                let leaf = self.tree.build_leaf(index, first_index, &entry.preflight);
                let answers = selector.select_answers(acceptors);
                context.send_reply(entry.tag, Reply::Preflight(PreflightProof { leaf, answers }));
            } else if acceptors.len() + expected_count >= self.threshold {
                self.leaves.push(Leaf { entry, index, first_index });
            } else {
                let hints = selector.list_hints(acceptors, first_index);
                if let Some((_, predicate)) = &mut entry.preflight.account {
                    let max_faulty = self.threshold - 1;
                    *predicate = correct_predicate(
                        *predicate,
                        entry.min_sequence,
                        &hints,
                        acceptors.len(),
                        max_faulty,
                        false,
                    )
                    .unwrap_or(*predicate);
                }
                corrected.push(Entry { correction_count: 1, ..entry });
            }
        }
    }
}

/// Chooses the answers of each proof. Proofs with the same signers share one list.
struct AnswerSelector<'a> {
    replies: &'a [PreflightReply],
    signers: ValidatorSet,
    threshold: usize,
    has_one_fee: bool,
    /// By their signers.
    lists: Vec<(ValidatorSet, AnswerList)>,
}

impl<'a> AnswerSelector<'a> {
    fn new(replies: &'a [PreflightReply], threshold: usize) -> Self {
        let fee = replies[0].answer.body.opening_fee;
        Self {
            replies,
            threshold,
            signers: replies.iter().map(|reply| reply.answer.signer).collect(),
            has_one_fee: replies.iter().all(|reply| reply.answer.body.opening_fee == fee),
            lists: Vec::new(),
        }
    }

    /// Returns the validators that accept each predicate of `indexes`.
    fn find_acceptors(&self, indexes: Range<usize>) -> ValidatorSet {
        let answers = self.replies.iter().map(|reply| &reply.answer);
        let refusals =
            answers.filter(|each| indexes.clone().any(|index| each.body.refused.contains(index)));
        self.signers - refusals.map(|answer| answer.signer).collect()
    }

    fn list_hints(&self, acceptors: ValidatorSet, index: usize) -> Vec<AccountHint> {
        let refusals = self.replies.iter().filter(|reply| !acceptors.contains(reply.answer.signer));
        refusals.filter_map(|reply| reply.find_hint(index).copied()).collect()
    }

    /// Iterates over the validators whose hint for `index` has a lock on `sequence`.
    fn iter_lock_holders(
        &self,
        acceptors: ValidatorSet,
        index: usize,
        sequence: Sequence,
    ) -> impl Iterator<Item = ValidatorIndex> {
        let replies = if acceptors == self.signers { &[] } else { self.replies };
        let is_lock =
            move |hint: &AccountHint| hint.is_locked && hint.state.next_sequence == sequence;
        let holders =
            replies.iter().filter(move |reply| reply.find_hint(index).is_some_and(is_lock));
        holders.map(|reply| reply.answer.signer)
    }

    /// Returns `threshold` answers with the most of `preferred`, or all answers if their fees differ.
    fn select_answers(&mut self, preferred: ValidatorSet) -> AnswerList {
        // Each further list costs a client a quorum of signature checks.
        let is_optimal = |signers: ValidatorSet| {
            (preferred - signers).is_empty()
                || (signers - preferred).is_empty()
                || !self.has_one_fee
        };
        if let Some((_, list)) = self.lists.iter().find(|(signers, _)| is_optimal(*signers)) {
            return list.clone();
        }
        let count = if self.has_one_fee { self.threshold } else { usize::MAX };
        let ranked = preferred.iter().chain((self.signers - preferred).iter());
        let selected = ValidatorSet::from_iter(ranked.take(count));
        let answers = self.replies.iter().map(|reply| &reply.answer);
        let list =
            AnswerList::from_iter(answers.filter(|each| selected.contains(each.signer)).cloned());
        self.lists.push((selected, list.clone()));
        list
    }
}
