//! The properties of the slot model.

use std::num::NonZeroUsize;

use stateright::{Model, Property};

use crate::action::Action;
use crate::invariant;
use crate::operation::Operation;
use crate::protocol::Protocol;
use crate::scenario::Request;
use crate::search::{Outcome, Search, search_model};
use crate::state::{Phase, State, Validator};
use crate::symmetry::SymmetricState;

/// Visits every reachable state of `protocol`, or stops at a counterexample.
pub fn check_model(protocol: Protocol, search: Search, thread_count: NonZeroUsize) -> Outcome {
    search_model(ProtocolModel(protocol), search, thread_count)
}

struct ProtocolModel(Protocol);

type Condition = fn(&ProtocolModel, &SymmetricState) -> bool;

const INVARIANTS: [(&str, Condition); 5] = [
    (invariant::SINGLE_TRANSFER, has_at_most_one_transfer),
    (invariant::CANCELLATION, is_cancellation_exclusive),
    (invariant::COVERAGE, is_transfer_covered),
    (invariant::AVAILABILITY, is_transfer_available),
    (invariant::PROGRESS, can_make_progress),
];

impl ProtocolModel {
    /// The pairs of distinct funded requests whose first takes a lock.
    fn list_request_pairs(&self) -> impl Iterator<Item = [Request; 2]> {
        let Protocol { requests, scenario, .. } = &self.0;
        (self.0.get_locking_requests().iter())
            .flat_map(|&first| {
                requests[first.index + 1..].iter().map(move |&second| [first, second])
            })
            .filter(|pair| {
                pair.iter().all(|request| request.operation.get_debit() <= scenario.balance)
            })
    }

    /// The reachability properties that need certain requests in the scenario.
    fn list_scenario_properties(&self) -> Vec<Property<Self>> {
        let has_pair = |predicate: fn(Operation, Operation) -> bool| {
            self.list_request_pairs()
                .any(|[first, second]| predicate(first.operation, second.operation))
        };
        let mut properties = Vec::new();
        let mut add_property =
            |name, condition: Condition| properties.push(Property::sometimes(name, condition));
        if has_pair(|_, second| second.takes_lock()) {
            add_property("a recovered validator abstains", has_abstaining_validator);
        }
        if has_pair(Operation::excludes_operation) {
            add_property("a validator votes for two conflicting requests", has_double_voter);
        }
        if has_pair(|first, second| !second.takes_lock() && first.excludes_operation(second)) {
            add_property("a validator inherits a lock above its reserve", has_lock_above_reserve);
        }
        if has_pair(|first, second| !first.excludes_operation(second)) {
            add_property("a transfer and a release are both certified", has_transfer_and_release);
            if self.0.applies_certificates() {
                add_property("a late transfer is payable from a hold", has_late_transfer);
            }
        }
        properties
    }

    /// The certified transfers and signer changes.
    fn list_certified_transfers(&self, state: &State) -> impl Iterator<Item = Request> {
        self.0.list_certificates(state).filter(|request| request.operation.takes_lock())
    }

    fn find_lowest_certified_reserve(&self, state: &State) -> Option<u8> {
        self.0.list_certificates(state).filter_map(|request| request.operation.get_reserve()).min()
    }
}

impl Model for ProtocolModel {
    type State = SymmetricState;
    type Action = Action;

    fn init_states(&self) -> Vec<SymmetricState> {
        let has_equal_transfers = match self.0.get_locking_requests() {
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
    model.list_certified_transfers(&current.state).count() < 2
}

fn is_cancellation_exclusive(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.find_lowest_certified_reserve(&current.state) != Some(0) || !has_transfer(model, current)
}

fn is_transfer_covered(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.find_lowest_certified_reserve(&current.state).is_none_or(|reserve| {
        let mut transfers = model.list_certified_transfers(&current.state);
        transfers.all(|transfer| transfer.operation.is_covered_by(reserve))
    })
}

fn is_transfer_available(model: &ProtocolModel, current: &SymmetricState) -> bool {
    let validators = &current.state.validators;
    !model.0.scenario.checks_availability
        || validators.iter().any(|validator| validator.phase != Phase::Active)
        || (model.list_certified_transfers(&current.state))
            .all(|transfer| model.0.is_transfer_retained(&current.state, transfer.index))
}

fn can_make_progress(model: &ProtocolModel, current: &SymmetricState) -> bool {
    !model.0.config.checks_progress || model.0.can_activate_all(current.state)
}

fn has_transfer(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.list_certified_transfers(&current.state).next().is_some()
}

fn has_transfer_and_release(model: &ProtocolModel, current: &SymmetricState) -> bool {
    has_transfer(model, current) && model.find_lowest_certified_reserve(&current.state).is_some()
}

fn has_late_transfer(model: &ProtocolModel, current: &SymmetricState) -> bool {
    has_transfer(model, current)
        && current.state.validators.iter().any(|validator| validator.slot.status.get_hold() > 0)
}

fn has_lock_above_reserve(model: &ProtocolModel, current: &SymmetricState) -> bool {
    list_recovered(&current.state).any(|(_, Validator { slot, .. })| {
        let mut locks = slot.locks.iter().map(|index| model.0.requests[index].operation);
        slot.lowest_reserve.is_some_and(|reserve| locks.any(|lock| !lock.is_covered_by(reserve)))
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
    model.list_request_pairs().any(|pair| {
        let [first, second] = pair.map(|request| &current.state.votes[request.index].signers);
        pair[0].operation.excludes_operation(pair[1].operation)
            && (0..model.0.honest_count).any(|signer| first[signer] && second[signer])
    })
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
