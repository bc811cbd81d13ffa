//! The request of one batch: with truncated addresses, and in full for a validator that cannot resolve them.

use std::sync::Arc;

use quorumpay_protocol::{
    Hash, ValidatorIndex,
    message::Request,
    preflight::{PrefixedPreflights, PreflightBatch},
};

use crate::{
    ValidatorSet,
    context::Context,
    prefixes::Form,
    request::{Component, EncodedRequest},
};

pub struct BatchRequest {
    /// What each validator gets at first.
    pub initial: EncodedRequest,
    /// Set if `initial` has prefixes.
    fallback: Option<Fallback>,
}

struct Fallback {
    batch: Arc<PreflightBatch>,
    /// The full form, once it is needed.
    request: Option<EncodedRequest>,
    recipients: ValidatorSet,
}

impl BatchRequest {
    pub fn new<T>(context: &mut Context<T>, component: Component, request: Request) -> Self {
        Self { initial: context.encode_request(component, request), fallback: None }
    }

    pub fn for_preflights<T>(
        context: &mut Context<T>,
        batch_id: Hash,
        batch: Arc<PreflightBatch>,
    ) -> Self {
        if context.preflight_prefix_policy.is_none() {
            return Self::new(context, Component::Preflights, Request::Preflight(batch));
        }
        let prefixed = PrefixedPreflights::new(batch_id, &batch);
        let fallback = (prefixed.count_omitted_bytes() > 0).then(|| Fallback {
            batch,
            request: None,
            recipients: ValidatorSet::default(),
        });
        let request = Request::PrefixedPreflight(prefixed);
        Self { fallback, ..Self::new(context, Component::Preflights, request) }
    }

    pub fn send_request<T>(&mut self, context: &mut Context<T>, mut validators: ValidatorSet) {
        if let (Some(fallback), Some(policy)) =
            (&mut self.fallback, &context.preflight_prefix_policy)
        {
            let needs_full_form = |validator: &ValidatorIndex| {
                fallback.recipients.contains(*validator)
                    || policy.select_form(context.timer.now, *validator) == Form::Full
            };
            let selected = ValidatorSet::from_iter(validators.iter().filter(needs_full_form));
            if !selected.is_empty() {
                let request = fallback.request.get_or_insert_with(|| {
                    EncodedRequest::new(self.initial.id, Request::Preflight(fallback.batch.clone()))
                });
                context.send_request(selected, request);
                (fallback.recipients, validators) =
                    (fallback.recipients | selected, validators - selected);
            }
        }
        context.send_request(validators, &self.initial);
    }

    /// Sends the full form after an unresolved prefix. Returns false if `validator` has had no prefix.
    pub fn resend_in_full<T>(
        &mut self,
        context: &mut Context<T>,
        validator: ValidatorIndex,
    ) -> bool {
        let (Some(fallback), Some(policy)) =
            (&mut self.fallback, &mut context.preflight_prefix_policy)
        else {
            return false;
        };
        if fallback.recipients.contains(validator) {
            return false;
        }
        fallback.recipients.insert(validator);
        policy.record_miss(context.timer.now, validator, Form::Senders);
        self.send_request(context, ValidatorSet::from_iter([validator]));
        true
    }
}
