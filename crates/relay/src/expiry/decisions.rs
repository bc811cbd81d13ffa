//! Completes the cancellations and confirmations that the own validator stores, and that their owners have
//! abandoned.
//!
//! It lists them in passes. A slot is forwarded in its passes 4, 8, 16 and so on, by four times as many
//! relays each time, so a slot that never closes costs little.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
    sync::Arc,
    time::Duration,
};

use quorumpay_protocol::{
    NetworkId, Slot,
    expiry::{Certified, ExpiryBatch, ExpiryRequest, SlotDetails},
    message::{Rejection, Request, Response, SlotStatus},
};

use super::send_to_connected;
use crate::{
    context::{Context, RequestResult},
    rank::Ranking,
    vote_set::VoteSet,
};

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// Until then the owner's gateway is probably still collecting votes.
const FIRST_FORWARDED_PASS: u64 = 4;
/// The longest interval between two attempts for one slot, in passes.
const MAX_RETRY_PASSES: u64 = 64;

pub(crate) enum RequestKind {
    List,
    Query,
    Vote { batch_number: u64 },
    Apply,
}

/// It has one list, one query, or the batches of one query in flight.
#[derive(Default)]
pub(crate) struct DecisionForwarder {
    is_awaiting_own_validator: bool,
    /// Whether the own validator's last status has counted a lock or an expiry request.
    pub(crate) has_open_slots: bool,
    pass_time: Duration,
    /// The start of the next page, or `None` between two passes.
    next_start: Option<u32>,
    /// The number of passes that have listed each slot, up to the previous pass and up to this one.
    previous_pass_counts: HashMap<Slot, u64>,
    pass_counts: HashMap<Slot, u64>,
    due_slots: Vec<Slot>,
    batches: BTreeMap<u64, (Arc<ExpiryBatch>, VoteSet)>,
    next_batch_number: u64,
}

impl DecisionForwarder {
    /// It needs an active own validator.
    pub(crate) fn poll(&mut self, context: &mut Context<impl From<RequestKind>>) {
        if self.is_awaiting_own_validator || !self.batches.is_empty() {
            return;
        }
        if !self.due_slots.is_empty() {
            let queries = self.due_slots.iter().map(|slot| (*slot).into()).collect();
            context.send_own_request(&Request::QuerySlotDetails(queries), RequestKind::Query);
        } else if let Some(start) = self.next_start {
            context.send_own_request(&Request::ListDecisions { start }, RequestKind::List);
        } else if self.has_open_slots && context.timer.poll_deadline(self.pass_time) {
            self.previous_pass_counts = mem::take(&mut self.pass_counts);
            context.send_own_request(&Request::ListDecisions { start: 0 }, RequestKind::List);
        } else {
            return;
        }
        self.is_awaiting_own_validator = true;
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        kind: RequestKind,
        reply: RequestResult,
    ) {
        match kind {
            RequestKind::List => self.handle_list(context, reply.response),
            RequestKind::Query => self.handle_details(context, reply.response),
            RequestKind::Vote { batch_number } => self.handle_vote(context, batch_number, reply),
            // If the own validator has missed the record, it still lists the slots.
            RequestKind::Apply => {}
        }
    }

    fn handle_list<K>(&mut self, context: &Context<K>, response: Option<Response>) {
        (self.is_awaiting_own_validator, self.next_start) = (false, None);
        self.pass_time = context.timer.now + PASS_INTERVAL;
        let Some(Response::Decisions { slots, next }) = response else {
            return self.pass_counts.extend(self.previous_pass_counts.drain());
        };
        self.next_start = next;
        let ranking = Ranking::new(&context.network, context.own_validator);
        for slot in slots {
            let pass_count = self.previous_pass_counts.remove(&slot).unwrap_or(0) + 1;
            self.pass_counts.insert(slot, pass_count);
            let is_attempt =
                pass_count.is_power_of_two() || pass_count.is_multiple_of(MAX_RETRY_PASSES);
            let rank_limit = (pass_count / FIRST_FORWARDED_PASS).saturating_pow(2);
            if is_attempt && ranking.compute_rank(&slot) < rank_limit {
                self.due_slots.push(slot);
            }
        }
    }

    fn handle_details(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        response: Option<Response>,
    ) {
        self.is_awaiting_own_validator = false;
        let details = match response {
            Some(Response::SlotDetails(details)) if !details.is_empty() => details,
            // The validator cannot read the first slot.
            Some(Response::Rejected(Rejection::Unreadable)) => {
                self.due_slots.remove(0);
                return;
            }
            _ => return self.due_slots.clear(),
        };
        let slots = self.due_slots.drain(..details.len().min(self.due_slots.len()));
        let network_id = context.network.get_id();
        let requests = slots.zip(details).filter_map(|each| build_decision(network_id, each));
        for batch in ExpiryBatch::split(requests) {
            self.send_batch(context, batch);
        }
    }

    fn send_batch(&mut self, context: &mut Context<impl From<RequestKind>>, batch: ExpiryBatch) {
        let (batch, batch_number) = (Arc::new(batch), self.next_batch_number);
        self.next_batch_number += 1;
        let (network, request) = (context.network.clone(), Request::ExpiryVote(batch.clone()));
        let validators = network.get_committee().iter_indexes();
        let build_kind = || RequestKind::Vote { batch_number };
        let request_count = send_to_connected(context, validators, &request, build_kind);
        if request_count > 0 {
            let votes = VoteSet::new(batch.build_tree(network.get_id()), request_count);
            self.batches.insert(batch_number, (batch, votes));
        }
    }

    /// Hands the record of a finished batch to the own validator. The others fetch it from there.
    fn handle_vote(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        batch_number: u64,
        reply: RequestResult,
    ) {
        let Some((batch, mut vote_set)) = self.batches.remove(&batch_number) else { return };
        let committee = context.network.get_committee();
        if !vote_set.add_response(committee, reply.validator, reply.response) {
            self.batches.insert(batch_number, (batch, vote_set));
            return;
        }
        let (votes, certified) = vote_set.count_votes(committee);
        let requests = batch.get_requests();
        // Validators that do not admit a confirmed transfer accept it with f + 1 votes.
        if certified.len() < requests.len()
            && matches!(requests[0], ExpiryRequest::Confirmation(_))
            && batch.endorsements.is_empty()
            && votes.len() > committee.get_max_faulty()
        {
            let mut endorsed = Arc::unwrap_or_clone(batch);
            endorsed.endorsements = votes;
            self.send_batch(context, endorsed);
        } else if let Some(Certified::Record(record)) =
            batch.build_certified(&vote_set.tree, votes, committee)
        {
            context.statistics.completed_decision_count += record.transfers.len() as u64;
            context.send_own_request(&Request::Apply(vec![record.encode()]), RequestKind::Apply);
        }
    }
}

/// Returns the slot's decision, unless the own validator lacks its transfer or its revocation proof.
fn build_decision(
    network_id: &NetworkId,
    (slot, SlotDetails { status, expiry }): (Slot, SlotDetails),
) -> Option<ExpiryRequest> {
    let confirmation = match status {
        SlotStatus::Open { lock: Some(lock), .. } => expiry.to_confirmation(network_id, &lock),
        _ => None,
    };
    (confirmation.map(ExpiryRequest::Confirmation))
        .or_else(|| expiry.to_cancellation(slot).map(ExpiryRequest::Cancellation))
}
