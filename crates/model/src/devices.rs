//! An explicit-state model of the Paxos with which one account's devices choose a slot's transfer.
//!
//! Ballots are unique and a device keeps nothing between them, so each ballot has its own proposer and
//! its own transfer. That covers any number of devices, restarts and copies of a store. A request
//! arrives at any time, repeatedly or never, and its answer may be lost. A Byzantine validator grants every request,
//! and reports no transfer or any that the owner has proposed in a lower ballot.
//!
//! A validator that refuses a proposal for its fee or size is one at which the request never arrives. A
//! device that disregards the answers beyond a quorum has lost them, and one that pauses is slow.

use std::num::NonZeroUsize;

use stateright::{Model, Property};

use crate::index_set::IndexSet;
use crate::invariant;
use crate::search::{Outcome, Search, search_model};

/// A rule without which the devices sign two transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A validator grants no ballot below its promise.
    RefuseLowerBallots,
    /// A device proposes the reported transfer with the highest ballot instead of its own.
    AdoptHighestAccepted,
    /// A device signs only after a quorum has accepted its proposal.
    AwaitAcceptance,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct DeviceModel {
    pub validator_count: usize,
    pub byzantine_count: usize,
    /// The honest validators that may lose their proposals, each any number of times.
    pub lossy_count: usize,
    pub ballot_count: u8,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Promise {
        validator: usize,
        ballot: u8,
        is_answered: bool,
    },
    /// Ends the first phase. The Byzantine validators report the proposal of the ballot `reported`.
    Propose {
        ballot: u8,
        reported: Option<u8>,
    },
    Accept {
        validator: usize,
        ballot: u8,
    },
    LoseDisk {
        validator: usize,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Acceptor {
    promised: u8,
    accepted: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Proposer {
    /// The honest validators that have granted the present phase.
    granted: IndexSet,
    highest_accepted: Option<u8>,
    /// Set in the second phase. A transfer has the number of the ballot that first proposed it.
    transfer: Option<u8>,
}

/// The global state.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    acceptors: Vec<Acceptor>,
    /// By ballot.
    proposers: Vec<Proposer>,
}

/// Visits every reachable state of `model`, or stops at a counterexample.
pub fn check_devices(
    model: DeviceModel,
    search: Search,
    thread_count: NonZeroUsize,
) -> Outcome<Action> {
    search_model(model, search, thread_count)
}

impl DeviceModel {
    fn lacks_rule(&self, rule: Rule) -> bool {
        self.removed_rule == Some(rule)
    }

    fn has_quorum(&self, proposer: &Proposer) -> bool {
        let max_faulty = (self.validator_count - 1) / 3;
        proposer.granted.len() + self.byzantine_count >= self.validator_count - max_faulty
    }

    fn list_signed_transfers(&self, state: &State) -> IndexSet {
        let can_sign =
            |each: &&Proposer| self.has_quorum(each) || self.lacks_rule(Rule::AwaitAcceptance);
        state
            .proposers
            .iter()
            .filter(can_sign)
            .filter_map(|each| each.transfer)
            .map(usize::from)
            .collect()
    }

    fn promise_ballot(&self, acceptor: &mut Acceptor, ballot: u8) -> Option<()> {
        let is_granted = ballot >= acceptor.promised || self.lacks_rule(Rule::RefuseLowerBallots);
        is_granted.then(|| acceptor.promised = ballot)
    }
}

impl Model for DeviceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            acceptors: vec![Acceptor::default(); self.validator_count - self.byzantine_count],
            proposers: vec![Proposer::default(); self.ballot_count.into()],
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..self.lossy_count).map(|validator| Action::LoseDisk { validator }));
        for (ballot, proposer) in (0..).zip(&state.proposers) {
            let validators = 0..state.acceptors.len();
            if proposer.transfer.is_some() {
                actions.extend(validators.map(|validator| Action::Accept { validator, ballot }));
            } else if self.has_quorum(proposer) {
                let reports = (0..ballot).map(Some).chain([None]);
                actions.extend(reports.map(|reported| Action::Propose { ballot, reported }));
            } else {
                actions.extend(validators.flat_map(|validator| {
                    [true, false].map(|is_answered| Action::Promise {
                        validator,
                        ballot,
                        is_answered,
                    })
                }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let State { mut acceptors, mut proposers } = state.clone();
        match action {
            Action::Promise { validator, ballot, is_answered } => {
                self.promise_ballot(&mut acceptors[validator], ballot)?;
                if is_answered {
                    let proposer = &mut proposers[usize::from(ballot)];
                    proposer.granted.insert(validator);
                    proposer.highest_accepted =
                        proposer.highest_accepted.max(acceptors[validator].accepted);
                }
            }
            Action::Propose { ballot, reported } => {
                let highest = proposers[usize::from(ballot)].highest_accepted.max(reported);
                let transfer =
                    match highest.filter(|_| !self.lacks_rule(Rule::AdoptHighestAccepted)) {
                        Some(accepted) => proposers[usize::from(accepted)].transfer?,
                        None => ballot,
                    };
                proposers[usize::from(ballot)] =
                    Proposer { transfer: Some(transfer), ..Proposer::default() };
            }
            Action::Accept { validator, ballot } => {
                self.promise_ballot(&mut acceptors[validator], ballot)?;
                acceptors[validator].accepted = Some(ballot);
                proposers[usize::from(ballot)].granted.insert(validator);
            }
            Action::LoseDisk { validator } => acceptors[validator] = Acceptor::default(),
        }
        Some(State { acceptors, proposers })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(invariant::ONE_SIGNED_TRANSFER, |model: &Self, state| {
                model.list_signed_transfers(state).len() <= 1
            }),
            Property::sometimes(
                "a device signs another's transfer",
                |model: &Self, state: &State| {
                    state.proposers[1].transfer == Some(0) && model.has_quorum(&state.proposers[1])
                },
            ),
            Property::sometimes("an accepted transfer loses", |model: &Self, state: &State| {
                state.acceptors.iter().any(|acceptor| acceptor.accepted == Some(0))
                    && model.list_signed_transfers(state).contains(1)
            }),
        ]
    }
}
