//! The request for a vote on a whole batch, in each [`Form`]. All have the same id.

use std::sync::Arc;

use quorumpay_protocol::{
    Batch, BatchId, HintList, HintedBatch, MISSING_HINT, PrefixedBatch, ValidatorIndex,
    message::Request,
};

use super::leaves::Leaves;
use crate::{
    ValidatorSet,
    candidate::Candidate,
    context::Context,
    prefixes::Form,
    request::{Component, EncodedRequest},
};

pub struct WholeRequest {
    pub id: u64,
    batch_id: BatchId,
    batch: Arc<Batch>,
    hints: HintList,
    /// For each address, the shortest form that has it in full.
    address_forms: Vec<Form>,
    /// By form: the request without and with hints, each encoded at its first use.
    requests: [[Option<EncodedRequest>; 2]; Form::ALL.len()],
    /// By form: the validators that have been sent it.
    recipients: [ValidatorSet; Form::ALL.len()],
}

impl WholeRequest {
    /// Also returns the leaves of the batch of `candidates`.
    pub fn new<T>(context: &mut Context<T>, candidates: Vec<Candidate>) -> (Self, Leaves) {
        context.request_hint_demands();
        let hints = candidates.iter().map(|candidate| candidate.coordinate_hint);
        let has_hints =
            context.hint_policy.is_enabled() && hints.clone().any(|hint| hint != MISSING_HINT);
        let hints =
            if has_hints { HintList::new(&Vec::from_iter(hints)) } else { HintList::default() };
        let address_forms =
            Form::classify_addresses(&candidates, context.network.get_opening_fee());
        let leaves = Leaves::new(candidates);
        let request = Self {
            id: context.allocate_id(Component::Voting),
            batch_id: leaves.tree.get_batch_id(),
            batch: leaves.get_batch().clone(),
            hints,
            address_forms,
            requests: Default::default(),
            recipients: Default::default(),
        };
        (request, leaves)
    }

    /// Makes `validator` get the full form from now on, and returns the longest form that it had.
    pub fn record_miss(&mut self, validator: ValidatorIndex) -> Form {
        let was_sent = |form: &Form| self.recipients[*form as usize].contains(validator);
        let form = Form::ALL.into_iter().rfind(was_sent).unwrap_or(Form::Full);
        self.recipients[Form::Full as usize].insert(validator);
        form
    }

    pub fn send_request<T>(&mut self, context: &mut Context<T>, validators: ValidatorSet) {
        let mut selections = [[ValidatorSet::default(); 2]; Form::ALL.len()];
        for validator in validators.iter() {
            let form = match &context.prefix_policy {
                Some(policy) if !self.recipients[Form::Full as usize].contains(validator) => {
                    policy.select_form(context.get_time(), validator)
                }
                _ => Form::Full,
            };
            let has_hints = !self.hints.is_empty() && context.hint_policy.is_recipient(validator);
            selections[form as usize][usize::from(has_hints)].insert(validator);
        }
        for (form, has_hints) in
            Form::ALL.into_iter().flat_map(|form| [(form, false), (form, true)])
        {
            let (form_index, hint_index) = (form as usize, usize::from(has_hints));
            let selected = selections[form_index][hint_index];
            if !selected.is_empty() {
                let request = self.requests[form_index][hint_index].take();
                let request = request.unwrap_or_else(|| self.encode_request(form, has_hints));
                context
                    .send_request(selected, self.requests[form_index][hint_index].insert(request));
                self.recipients[form_index] = self.recipients[form_index] | selected;
            }
        }
    }

    fn encode_request(&self, form: Form, has_hints: bool) -> EncodedRequest {
        let (batch_id, batch) = (self.batch_id, self.batch.clone());
        let hints = if has_hints { self.hints.clone() } else { HintList::default() };
        let request = match form {
            Form::Full if hints.is_empty() => Request::Vote(batch),
            Form::Full => Request::HintedVote(HintedBatch { batch, hints }),
            Form::SendersAndRecipients | Form::Senders => {
                let is_truncated = self.address_forms.iter().map(|each| form < *each).collect();
                Request::PrefixedVote(PrefixedBatch { batch_id, batch, is_truncated, hints })
            }
        };
        EncodedRequest::new(self.id, request)
    }
}
