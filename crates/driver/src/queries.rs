//! A wallet's queries, which go to every validator unbatched: signed reads, slot queries and proposals.

use std::{collections::BTreeMap, time::Duration};

use quorumpay_protocol::{
    Slot, ValidatorIndex,
    limits::MAX_OUTPUTS,
    message::{Rejection, Request, Response},
};

use crate::{
    DriverConfig, Failure, Reply, TransferClass, ValidatorSet,
    answers::Answers,
    config::estimate_upload_time,
    context::Context,
    request::{Component, EncodedRequest},
    round::Round,
    slot_proofs::{IncompleteQueries, SlotProofs},
};

/// How long a query that has a quorum of replies waits for others that could change its result. A
/// restored wallet needs all n, so this is longer than any round trip.
const SLOW_REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// Each reply about a slot may hold three of the largest transfers, which the request does not show. A
/// wallet has one query open, on each of a few devices.
const MAX_QUERIES_PER_SLOT: usize = 4;
/// For the same reason, restricted clients together have this many slot queries open.
const MAX_RESTRICTED_SLOT_QUERIES: usize = 4;
/// Anyone can forge a certificate that causes one, and each takes an eighth of a validator's minimum window.
const MAX_KEY_QUERIES: usize = 2;

struct Query<T> {
    tag: T,
    class: TransferClass,
    request: EncodedRequest,
    round: Round,
    answers: Answers,
    answered: ValidatorSet,
    /// The validators that have responded to a proposal in any way.
    responded: ValidatorSet,
    /// The validators that do not support the request. They are not asked again.
    unsupported: ValidatorSet,
    /// The length of each validator's latest response that its budget of long responses did not admit.
    dropped_lengths: BTreeMap<ValidatorIndex, usize>,
    start_time: Duration,
    deadline: Duration,
}

impl<T> Query<T> {
    /// Returns the proofs of a slot query that needs further proofs for a quorum.
    fn find_incomplete_proofs(&self, quorum: usize) -> Option<&SlotProofs> {
        let Answers::Slot { proofs, .. } = &self.answers else { return None };
        let unserved = proofs.list_unserved();
        (self.answers.count_verified() < quorum
            && !unserved.is_empty()
            && (self.answered | unserved).len() >= quorum)
            .then_some(proofs)
    }

    /// Returns whether the validators that may support the request are no quorum.
    fn is_unsupported(&self, context: &Context<T>) -> bool {
        context.network.get_committee().get_size() - self.unsupported.len() < context.get_quorum()
    }

    /// Returns a length that an honest validator's dropped response has reached, if more than f have been dropped.
    /// Retries would only download those again, ahead of other clients' queries.
    fn find_dropped_length(&self, max_faulty: usize) -> Option<usize> {
        let lengths = self.dropped_lengths.values().copied();
        lengths.min().filter(|_| self.dropped_lengths.len() > max_faulty)
    }

    /// Returns whether the query has ended.
    fn poll(&mut self, context: &mut Context<T>) -> bool {
        let awaited = context.peers.get_connected() - self.answered - self.unsupported;
        let has_ended = context.timer.poll_deadline(self.deadline)
            || (self.find_incomplete_proofs(context.get_quorum()))
                .is_some_and(|proofs| (awaited - proofs.list_unserved()).is_empty())
            || self.is_unsupported(context)
            || self.find_dropped_length(context.get_max_faulty()).is_some()
            || self.answers.is_refused(&context.network)
            || (self.answered.len() >= context.get_quorum()
                && (self.answers.is_complete(&context.network)
                    || awaited.is_empty()
                    || (self.answers.count_verified() >= context.get_quorum()
                        && context.timer.poll_deadline(self.start_time + SLOW_REPLY_TIMEOUT))));
        if !has_ended {
            let missing_count = context.network.get_committee().get_size() - self.answered.len();
            let mut recipients = self.round.poll_recipients(context, missing_count);
            if let Answers::Slot { proofs, .. } = &self.answers {
                for (validator, request) in proofs.iter_other_requests() {
                    if recipients.remove(validator) {
                        let request = EncodedRequest::new(self.request.id, request);
                        context.send_request(ValidatorSet::from_iter([validator]), &request);
                    }
                }
            }
            context.send_request(recipients, &self.request);
        }
        has_ended
    }
}

pub struct Queries<T> {
    timeout: Duration,
    output_upload_time: Duration,
    /// By request id.
    queries: BTreeMap<u64, Query<T>>,
    /// The slot of the last query without a quorum. Only a late validator may have its accepted transfer.
    timed_out_slot: Option<Slot>,
    pub incomplete: IncompleteQueries,
}

impl<T: Clone> Queries<T> {
    pub fn new(&DriverConfig { timeout, output_upload_time, .. }: &DriverConfig) -> Self {
        Self {
            timeout,
            output_upload_time,
            queries: BTreeMap::new(),
            timed_out_slot: None,
            incomplete: IncompleteQueries::new(),
        }
    }

    pub fn start_query(
        &mut self,
        context: &mut Context<T>,
        tag: T,
        class: TransferClass,
        request: Request,
        answers: Answers,
    ) {
        let is_key_query = |answers: &Answers| matches!(answers, Answers::KeyChanges { .. });
        let key_queries = self.queries.values().filter(|query| is_key_query(&query.answers));
        if answers.get_slot().is_some_and(|slot| !self.can_query_slot(&slot, class))
            || (is_key_query(&answers) && key_queries.count() >= MAX_KEY_QUERIES)
        {
            return context.send_reply(tag, Reply::Failed(Failure::Overloaded));
        }
        let output_count = match &request {
            // Each answer to a first phase may hold an accepted transfer of any size.
            Request::Propose(signed) => {
                signed.proposal.transfer.as_ref().map_or(MAX_OUTPUTS, |each| each.count_outputs())
            }
            // An address and its state together have about half the length of the largest output.
            Request::Read(read) => read.addresses.len() / 2,
            _ => 0,
        };
        let upload_time = estimate_upload_time(self.output_upload_time, output_count);
        let request = context.encode_request(Component::Queries, request);
        let (round, start_time) = (Round::new(request.class), context.get_time());
        let query = Query {
            tag,
            class,
            request,
            round,
            answers,
            answered: ValidatorSet::default(),
            responded: ValidatorSet::default(),
            unsupported: ValidatorSet::default(),
            dropped_lengths: BTreeMap::new(),
            start_time,
            deadline: start_time + upload_time + self.timeout,
        };
        self.queries.insert(query.request.id, query);
    }

    /// Records that a response of `byte_count` bytes was not decoded.
    pub fn record_dropped_response(
        &mut self,
        validator: ValidatorIndex,
        request_id: u64,
        byte_count: usize,
    ) {
        if let Some(query) = self.queries.get_mut(&request_id)
            && query.round.get_outstanding().contains(validator)
        {
            query.dropped_lengths.insert(validator, byte_count);
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context<T>,
        validator: ValidatorIndex,
        request_id: u64,
        response: Response,
    ) {
        if let Some(query) = self.queries.get_mut(&request_id)
            && query.round.record_response(validator)
        {
            query.responded.insert(validator);
            if response == Response::Rejected(Rejection::Unsupported) {
                return query.unsupported.insert(validator);
            }
            if let Answers::Slot { proofs, .. } = &mut query.answers
                && let Response::Rejected(Rejection::InvalidProof(error)) = response
                && proofs.record_rejection(validator, error)
            {
                return;
            }
            match query.answers.add_response(&context.network, validator, response) {
                true => {
                    query.answered.insert(validator);
                    query.dropped_lengths.remove(&validator);
                }
                false => query.round.record_failure(validator),
            }
            if query.answers.count_verified() == context.get_quorum() {
                context.output.answered.push(query.tag.clone());
            }
            // A quorum's responses show the size, so that a silent validator does not cost the maximum.
            if let Answers::Proposal { proposal, report, .. } = &query.answers
                && proposal.transfer.is_none()
                && query.responded.len() >= context.get_quorum()
                && self.timed_out_slot != Some(proposal.slot)
            {
                let count = report.transfer.as_ref().map_or(0, |each| each.count_outputs());
                let timeout = self.timeout + estimate_upload_time(self.output_upload_time, count);
                query.deadline = query.deadline.min(context.get_time() + timeout);
            }
        }
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.queries.values_mut().for_each(|query| query.round.handle_disconnected(validator));
    }

    pub fn poll(&mut self, context: &mut Context<T>) {
        let ended = self.queries.extract_if(.., |_, query| query.poll(context));
        for (_, query) in ended.collect::<Vec<_>>() {
            let dropped_length = query.find_dropped_length(context.get_max_faulty());
            let fetched_bytes =
                query.answers.count_fetched_bytes().max(dropped_length.unwrap_or(0));
            let slot = query.answers.get_slot();
            let error = query.find_incomplete_proofs(context.get_quorum()).and_then(|proofs| {
                self.incomplete.insert_query(proofs.clone());
                proofs.find_error()
            });
            let reply = match error {
                Some(error) => Reply::Failed(Failure::InvalidProof(error)),
                None if query.is_unsupported(context) => Reply::Failed(Failure::Unsupported),
                None if dropped_length.is_some() => Reply::Failed(Failure::Overloaded),
                None => query.answers.into_reply(&context.network),
            };
            if matches!(reply, Reply::Failed(Failure::NoQuorum)) {
                self.timed_out_slot = slot.or(self.timed_out_slot);
            }
            if matches!(reply, Reply::Failed(_)) {
                context.output.discarded_bytes.push((query.tag.clone(), fetched_bytes));
            }
            context.send_reply(query.tag, reply);
        }
    }

    fn can_query_slot(&self, slot: &Slot, class: TransferClass) -> bool {
        let open = self
            .queries
            .values()
            .filter_map(|query| Some((query.answers.get_slot()?, query.class)));
        open.clone().filter(|(each, _)| each == slot).count() < MAX_QUERIES_PER_SLOT
            && (class == TransferClass::Regular
                || open.filter(|(_, each)| *each == class).count() < MAX_RESTRICTED_SLOT_QUERIES)
    }
}
