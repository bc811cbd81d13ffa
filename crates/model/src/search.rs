//! The exhaustive search that checks a model's properties.

use std::hash::Hash;
use std::num::NonZeroUsize;

use clap::ValueEnum;
use stateright::{Checker, Expectation, HasDiscoveries, Model};

use crate::action::Action;

/// The order in which states are visited. Both orders are exhaustive.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Search {
    /// Needs the least memory.
    DepthFirst,
    /// Finds short counterexamples.
    BreadthFirst,
}

/// The result of a search in a model with actions of type `A`.
#[derive(Debug)]
pub struct Outcome<A = Action> {
    /// The distinct states visited, after symmetry reduction.
    pub state_count: usize,
    /// An execution that violates an invariant. The search stops soon after the first one.
    pub counterexample: Option<Vec<A>>,
    /// The invariant that the last state of `counterexample` violates.
    pub violated_invariant: Option<&'static str>,
    /// The reachability properties that no visited state satisfies. If there is one, the absence of
    /// a counterexample says nothing about that situation.
    pub unreached_properties: Vec<&'static str>,
}

impl<A> Outcome<A> {
    /// Whether every invariant holds and every reachability property was reached.
    pub fn is_success(&self) -> bool {
        self.counterexample.is_none() && self.unreached_properties.is_empty()
    }
}

/// Visits every reachable state of `model`, or stops at a counterexample.
pub fn search_model<M>(model: M, search: Search, thread_count: NonZeroUsize) -> Outcome<M::Action>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + PartialEq + Send + Sync,
{
    let builder =
        model.checker().threads(thread_count.get()).finish_when(HasDiscoveries::AnyFailures);
    match search {
        Search::DepthFirst => collect_outcome(&builder.spawn_dfs().join()),
        Search::BreadthFirst => collect_outcome(&builder.spawn_bfs().join()),
    }
}

/// Of several violated invariants, reports the one that the model lists first.
fn collect_outcome<M: Model>(checker: &impl Checker<M>) -> Outcome<M::Action>
where
    M::State: Clone + PartialEq,
    M::Action: Clone + PartialEq,
{
    let mut discoveries = checker.discoveries();
    let (invariants, reachability_properties): (Vec<_>, Vec<_>) = (checker.model().properties())
        .into_iter()
        .partition(|property| property.expectation == Expectation::Always);
    let (violated_invariant, path) =
        invariants.iter().find_map(|invariant| discoveries.remove_entry(invariant.name)).unzip();
    Outcome {
        state_count: checker.unique_state_count(),
        counterexample: path.map(|path| path.into_actions()),
        violated_invariant,
        unreached_properties: (reachability_properties.iter().map(|property| property.name))
            .filter(|name| !discoveries.contains_key(name))
            .collect(),
    }
}
