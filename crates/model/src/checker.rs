//! The properties, and the search that checks them.

use std::num::NonZeroUsize;

use clap::ValueEnum;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::action::Action;
use crate::protocol::Protocol;
use crate::state::{Phase, Slot, State, Validator};
use crate::symmetry::SymmetricState;

const SAFETY_PROPERTY: &str = "at most one transfer is certified";

/// The order in which states are visited. Both orders are exhaustive.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Search {
    /// Needs the least memory.
    DepthFirst,
    /// Finds short counterexamples.
    BreadthFirst,
}

/// The result of [`check_model`].
#[derive(Debug)]
pub struct Outcome {
    /// The distinct states visited, after symmetry reduction.
    pub state_count: usize,
    /// An execution that certifies both transfers. The search stops at the first one.
    pub counterexample: Option<Vec<Action>>,
    /// The reachability properties that no visited state satisfies. If there is one, the absence of
    /// a counterexample says nothing about that situation.
    pub unreached_properties: Vec<&'static str>,
}

/// Visits every reachable state of `protocol`, or stops at a counterexample.
pub fn check_model(protocol: Protocol, search: Search, thread_count: NonZeroUsize) -> Outcome {
    let builder = ProtocolModel(protocol)
        .checker()
        .threads(thread_count.get())
        .finish_when(HasDiscoveries::AnyFailures);
    match search {
        Search::DepthFirst => collect_outcome(&builder.spawn_dfs().join()),
        Search::BreadthFirst => collect_outcome(&builder.spawn_bfs().join()),
    }
}

fn collect_outcome(checker: &impl Checker<ProtocolModel>) -> Outcome {
    let mut discoveries = checker.discoveries();
    let property_names = checker.model().properties().into_iter().map(|property| property.name);
    Outcome {
        state_count: checker.unique_state_count(),
        counterexample: discoveries.remove(SAFETY_PROPERTY).map(|path| path.into_actions()),
        unreached_properties: property_names
            .filter(|&name| name != SAFETY_PROPERTY && !discoveries.contains_key(name))
            .collect(),
    }
}

struct ProtocolModel(Protocol);

impl Model for ProtocolModel {
    type State = SymmetricState;
    type Action = Action;

    fn init_states(&self) -> Vec<SymmetricState> {
        vec![SymmetricState { state: State::default(), honest_count: self.0.honest_count }]
    }

    fn actions(&self, current: &SymmetricState, actions: &mut Vec<Action>) {
        // A counterexample ends at its second certificate.
        if is_safe(self, current) {
            self.0.list_actions(&current.state, actions);
        }
    }

    fn next_state(&self, current: &SymmetricState, action: Action) -> Option<SymmetricState> {
        let mut next = *current;
        self.0.apply_action(&mut next.state, action);
        (next != *current).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(SAFETY_PROPERTY, is_safe),
            Property::sometimes("a certificate forms", has_certificate),
            Property::sometimes("a recovery completes", has_recovered_validator),
            Property::sometimes("a certificate has a recovered signer", has_recovered_signer),
            Property::sometimes("a recovered validator abstains", has_abstaining_validator),
            Property::sometimes("a validator votes for both transfers", has_double_voter),
        ];
        let config = self.0.config;
        // With f = 1, a recovery needs a report from every other honest validator.
        if config.validator_count == 7 && config.max_loss_count >= 2 {
            properties.push(Property::sometimes("two recoveries overlap", has_overlapping_quorums));
        }
        // Two attempts announce incarnations 1 and 2, and the third completes with 1.
        if config.max_loss_count + config.max_restart_count >= 3 {
            properties.push(Property::sometimes(
                "a recovery completes below an abandoned announcement",
                has_superseded_validator,
            ));
        }
        properties
    }
}

fn is_safe(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.0.list_certificates(&current.state).count() < 2
}

fn has_certificate(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.0.list_certificates(&current.state).next().is_some()
}

fn has_recovered_validator(_: &ProtocolModel, current: &SymmetricState) -> bool {
    list_recovered(&current.state).next().is_some()
}

fn has_recovered_signer(model: &ProtocolModel, current: &SymmetricState) -> bool {
    model.0.list_certificates(&current.state).any(|votes| {
        (0..model.0.honest_count).any(|signer| votes.signers[signer] && votes.view.0[signer] > 0)
    })
}

fn has_abstaining_validator(_: &ProtocolModel, current: &SymmetricState) -> bool {
    list_recovered(&current.state).any(|(_, validator)| validator.slot == Slot::Conflict)
}

fn has_double_voter(model: &ProtocolModel, current: &SymmetricState) -> bool {
    (0..model.0.honest_count)
        .any(|signer| current.state.votes.iter().all(|votes| votes.signers[signer]))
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

/// The active validators that have completed a recovery, with their indexes.
fn list_recovered(state: &State) -> impl Iterator<Item = (usize, &Validator)> {
    let validators = state.validators.iter().enumerate();
    validators.filter(|&(index, validator)| {
        validator.phase == Phase::Active && validator.view.0[index] > 0
    })
}
