//! The properties of the signing model.

use std::num::NonZeroUsize;

use stateright::{Model, Property};

use super::rules::{Action, SigningModel, State};
use crate::invariant;
use crate::search::{Outcome, Search, search_model};

/// Visits every reachable state of `model`, or stops at a counterexample.
pub fn check_signing(
    model: SigningModel,
    search: Search,
    thread_count: NonZeroUsize,
) -> Outcome<Action> {
    search_model(model, search, thread_count)
}

impl Model for SigningModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        self.list_actions(actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        self.apply_action(state.clone(), action).filter(|next| next != state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(invariant::CHECKPOINT_ORDER, |model: &Self, state: &State| {
                !state.signatures.iter().all(|quorum| model.is_complete(quorum))
            }),
            Property::sometimes(
                "a recovered validator signs a certified cut",
                has_recovered_signer,
            ),
        ]
    }
}

fn has_recovered_signer(model: &SigningModel, state: &State) -> bool {
    let mut certified = state.signatures.iter().filter(|quorum| model.is_complete(quorum));
    certified
        .any(|quorum| quorum.signers.iter().any(|signer| quorum.view[signer] == model.loss_count))
}
