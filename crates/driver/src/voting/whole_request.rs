//! The request for a vote on a whole batch, in its prefixed and its full form. Both have the same id.

use std::sync::Arc;

use quorumpay_protocol::{
    Batch, CoordinateHint, HintedBatch, MISSING_HINT, PrefixedBatch, ValidatorIndex,
    message::Request,
};

use super::leaves::Leaves;
use crate::{
    ValidatorSet,
    candidate::Candidate,
    context::Context,
    request::{Component, EncodedRequest},
};

pub struct WholeRequest {
    pub id: u64,
    batch: Arc<Batch>,
    /// Empty, or one per transfer.
    hints: Vec<CoordinateHint>,
    prefixed: Option<EncodedRequest>,
    /// Encoded at its first use.
    full: Option<EncodedRequest>,
    /// The validators that have been sent the full form or have reported a miss. They get no prefixes.
    full_form_validators: ValidatorSet,
}

impl WholeRequest {
    /// Also returns the leaves of the batch of `candidates`.
    pub fn new<T>(
        context: &mut Context<T>,
        candidates: Vec<Candidate>,
        sends_coordinate_hints: bool,
    ) -> (Self, Leaves) {
        let (id, now) = (context.allocate_id(Component::Voting), context.get_time());
        let hints = candidates.iter().map(|candidate| candidate.coordinate_hint);
        let has_hints = sends_coordinate_hints && hints.clone().any(|hint| hint != MISSING_HINT);
        let hints = if has_hints { hints.collect() } else { Vec::new() };
        let is_truncated =
            context.prefix_policy.as_ref().map(|policy| policy.select_truncated(now, &candidates));
        let leaves = Leaves::new(candidates);
        let (batch_id, batch) = (leaves.tree.get_batch_id(), leaves.get_batch().clone());
        let prefixed = is_truncated.map(|is_truncated| {
            let (batch, hints) = (batch.clone(), hints.clone());
            let prefixed = PrefixedBatch { batch_id, batch, is_truncated, hints };
            EncodedRequest::new(id, Request::PrefixedVote(prefixed))
        });
        let full_form_validators = ValidatorSet::default();
        (Self { id, batch, hints, prefixed, full: None, full_form_validators }, leaves)
    }

    /// Returns false if `validator` cannot have had a prefix to resolve.
    pub fn record_miss(&mut self, validator: ValidatorIndex) -> bool {
        let is_possible = !self.full_form_validators.contains(validator);
        self.full_form_validators.insert(validator);
        is_possible
    }

    pub fn send_request<T>(&mut self, context: &mut Context<T>, mut validators: ValidatorSet) {
        if let (Some(policy), Some(prefixed)) = (&context.prefix_policy, &self.prefixed) {
            let selected = policy
                .select_validators(context.get_time(), validators - self.full_form_validators);
            context.send_request(selected, prefixed);
            validators = validators - selected;
        }
        if validators.is_empty() {
            return;
        }
        self.full_form_validators = self.full_form_validators | validators;
        let full = self.full.get_or_insert_with(|| {
            let (batch, hints) = (self.batch.clone(), std::mem::take(&mut self.hints));
            let request = match hints.is_empty() {
                true => Request::Vote(batch),
                false => Request::HintedVote(HintedBatch { batch, hints }),
            };
            EncodedRequest::new(self.id, request)
        });
        context.send_request(validators, full);
    }
}
