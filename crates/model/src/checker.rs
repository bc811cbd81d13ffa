//! The properties of the slot model.

use std::num::NonZeroUsize;

use stateright::{Model, Property};

use crate::action::Action;
use crate::index_set::IndexSet;
use crate::invariant;
use crate::operation::Operation;
use crate::protocol::Protocol;
use crate::search::{Outcome, Search, search_model};
use crate::state::{Phase, State, Validator};
use crate::symmetry::SymmetricState;

/// Visits every reachable state of `protocol`, or stops at a counterexample.
pub fn check_model(protocol: Protocol, search: Search, thread_count: NonZeroUsize) -> Outcome {
    search_model(ProtocolModel(protocol), search, thread_count)
}

struct ProtocolModel(Protocol);

type Condition = fn(&ProtocolModel, &SymmetricState) -> bool;

const INVARIANTS: [(&str, Condition); 6] = [
    (invariant::SINGLE_TRANSFER, has_at_most_one_transfer),
    (invariant::CANCELLATION, is_cancellation_exclusive),
    (invariant::CLOSABLE_SLOT, is_slot_closable),
    (invariant::COMPLETABLE_TRANSFER, is_transfer_completable),
    (invariant::AVAILABILITY, is_transfer_available),
    (invariant::PROGRESS, can_make_progress),
];

impl ProtocolModel {
    /// The reachability properties that need certain requests in the scenario.
    fn list_scenario_properties(&self) -> Vec<Property<Self>> {
        let (protocol, mut properties) = (&self.0, Vec::new());
        let mut add_property =
            |name, condition: Condition| properties.push(Property::sometimes(name, condition));
        let transfers = protocol.get_transfers().iter();
        if transfers.filter(|transfer| protocol.is_funded(transfer.index)).count() > 1 {
            add_property("a recovered validator abstains", has_abstaining_validator);
            add_property("a validator votes for two transfers", has_double_voter);
        }
        if protocol.scenario.has_expiry {
            add_property("the slot is cancelled beside a lock", is_cancelled_beside_lock);
            add_property("a revoked transfer is paid", is_revoked_transfer_paid);
            if protocol.scenario.has_suspension {
                add_property("a suspended transfer is paid", is_suspended_transfer_paid);
            }
            if !protocol.scenario.has_honest_owner {
                add_property("a validator inherits both decisions", has_both_decisions);
            }
        }
        properties
    }

    /// The indexes of the transfers that have a certificate, or whose confirmation has one.
    fn find_paid_transfers(&self, state: &State) -> IndexSet {
        self.0.list_certificates(state).filter_map(|request| request.get_transfer_index()).collect()
    }

    fn is_cancelled(&self, state: &State) -> bool {
        (self.0.list_certificates(state))
            .any(|request| request.get_transfer_index().is_none() && self.0.closes_slot(request))
    }
}

impl Model for ProtocolModel {
    type State = SymmetricState;
    type Action = Action;

    fn init_states(&self) -> Vec<SymmetricState> {
        let has_equal_transfers = match &self.0.requests[..] {
            [first, second] => first.operation == second.operation && !self.0.models_lock_votes(),
            _ => false,
        };
        let honest_count = self.0.honest_count;
        vec![SymmetricState { state: State::default(), honest_count, has_equal_transfers }]
    }

    fn actions(&self, current: &SymmetricState, actions: &mut Vec<Action>) {
        // A counterexample ends at its first violation.
        if INVARIANTS.iter().all(|(_, condition)| condition(self, current)) {
            self.0.list_actions(&current.state, actions);
        }
    }

    fn next_state(&self, current: &SymmetricState, action: Action) -> Option<SymmetricState> {
        let mut next = *current;
        self.0.apply_action(&mut next.state, action);
        (next != *current).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties =
            Vec::from(INVARIANTS.map(|(name, condition)| Property::always(name, condition)));
        properties.extend([
            Property::sometimes("a certificate forms", has_certificate),
            Property::sometimes("a recovery completes", has_recovered_validator),
            Property::sometimes("a certificate has a recovered signer", has_recovered_signer),
        ]);
        properties.extend(self.list_scenario_properties());
        let config = self.0.config;
        // With f = 1, a recovery needs a report from every other honest validator.
        if config.validator_count == 7 && config.max_loss_count >= 2 {
            properties.push(Property::sometimes("two recoveries overlap", has_overlapping_quorums));
        }
        // Two attempts announce incarnations 1 and 2, and the third completes with 1. With
        // confirmations, that needs a log, a watermark or a host from before the announcement.
        let can_forget_announcement = !config.models_resumption()
            || config.max_misplacement_count > 0
            || config.max_loss_count + config.max_switch_count >= 2;
        if config.max_loss_count + config.max_restart_count >= 3 && can_forget_announcement {
            properties.push(Property::sometimes(
                "a recovery completes below an abandoned announcement",
                has_superseded_validator,
            ));
        }
        if config.max_misplacement_count > 0 {
            properties.push(Property::sometimes(
                "a log can resume after another validator has recorded an announcement",
                can_resume_after_announcement,
            ));
        }
        properties
    }
}

fn has_at_most_one_transfer(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.find_paid_transfers(&current.state).len() < 2
}

fn is_cancellation_exclusive(model: &ProtocolModel, current: &SymmetricState) -> bool {
    !(model.is_cancelled(&current.state) && is_paid(model, current))
}

fn is_slot_closable(model: &ProtocolModel, current: &SymmetricState) -> bool {
    !model.0.scenario.has_honest_owner
        || has_inactive_validator(&current.state)
        || model.0.can_close_slot(&current.state)
}

fn is_transfer_completable(model: &ProtocolModel, current: &SymmetricState) -> bool {
    !(model.0.scenario.has_honest_owner && model.0.scenario.has_suspension)
        || has_inactive_validator(&current.state)
        || model.0.can_complete_transfer(&current.state)
}

fn is_suspended_transfer_paid(model: &ProtocolModel, current: &SymmetricState) -> bool {
    [Operation::Suspension, model.0.requests[0].operation]
        .into_iter()
        .all(|operation| model.0.is_certified(&current.state, operation))
}

fn is_transfer_available(model: &ProtocolModel, current: &SymmetricState) -> bool {
    !model.0.scenario.checks_availability
        || has_inactive_validator(&current.state)
        || (model.find_paid_transfers(&current.state).iter())
            .all(|index| model.0.is_transfer_retained(&current.state, index))
}

fn can_make_progress(model: &ProtocolModel, current: &SymmetricState) -> bool {
    !model.0.config.checks_progress || model.0.can_activate_all(current.state)
}

fn has_inactive_validator(state: &State) -> bool {
    state.validators.iter().any(|validator| validator.phase != Phase::Active)
}

fn is_paid(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.find_paid_transfers(&current.state).len() > 0
}

fn is_cancelled_beside_lock(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.is_cancelled(&current.state)
        && current.state.validators.iter().any(|validator| validator.slot.locks.len() > 0)
}

fn is_revoked_transfer_paid(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.0.is_revocation_certified(&current.state) && is_paid(model, current)
}

fn has_both_decisions(model: &ProtocolModel, current: &SymmetricState) -> bool {
    list_recovered(&current.state).any(|(_, &Validator { slot, .. })| {
        model.0.stores_confirmation(slot) && model.0.stores_operation(slot, Operation::Cancellation)
    })
}

fn has_certificate(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.0.list_certificates(&current.state).next().is_some()
}

fn has_recovered_validator(_: &ProtocolModel, current: &SymmetricState) -> bool {
    list_recovered(&current.state).next().is_some()
}

fn has_recovered_signer(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.0.list_certificates(&current.state).any(|request| {
        let votes = &current.state.votes[request.index];
        (0..model.0.honest_count).any(|signer| votes.signers[signer] && votes.view.0[signer] > 0)
    })
}

fn has_abstaining_validator(_: &ProtocolModel, current: &SymmetricState) -> bool {
    list_recovered(&current.state).any(|(_, validator)| validator.slot.has_conflict())
}

fn has_double_voter(model: &ProtocolModel, current: &SymmetricState) -> bool {
    let votes = &current.state.votes[..model.0.get_transfers().len()];
    (0..model.0.honest_count)
        .any(|signer| votes.iter().filter(|set| set.signers[signer]).count() > 1)
}

/// Whether two recovering validators hold a quorum of reports at the same time.
fn has_overlapping_quorums(model: &ProtocolModel, current: &SymmetricState) -> bool {
    let reply_sets = current.state.validators.iter().map(|validator| &validator.replies);
    reply_sets.filter(|replies| replies.count_signers() == model.0.honest_quorum).count() >= 2
}

fn has_superseded_validator(_: &ProtocolModel, current: &SymmetricState) -> bool {
    list_recovered(&current.state)
        .any(|(index, validator)| current.state.announced.0[index] > validator.view.0[index])
}

fn can_resume_after_announcement(model: &ProtocolModel, current: &SymmetricState) -> bool {
    current.state.validators.iter().enumerate().any(|(index, validator)| {
        validator.phase == Phase::Checking
            && validator.replies.view.0[index] > validator.view.0[index]
            && matches!(model.0.decide_start_up(validator, index), Action::Resume { .. })
    })
}

/// The active validators that have completed a recovery, with their indexes.
fn list_recovered(state: &State) -> impl Iterator<Item = (usize, &Validator)> {
    let validators = state.validators.iter().enumerate();
    validators.filter(|&(index, validator)| {
        validator.phase == Phase::Active && validator.view.0[index] > 0
    })
}
