//! An explicit-state model of the Paxos with which one account's devices choose a slot's transfer.
//!
//! Ballots are unique and a device keeps nothing between them, so each ballot has its own proposer and
//! its own transfer. That covers any number of devices, restarts and copies of a store. A request
//! arrives at any time, repeatedly or never, and its answer may be lost. A Byzantine validator grants every request,
//! and reports no transfer or any that the owner has proposed in a lower ballot.
//!
//! A validator that refuses a proposal for its fee or size is one at which the request never arrives. A
//! device that disregards the answers beyond a quorum has lost them, and one that pauses is slow.
//!
//! A validator that loses its disk answers nothing until a quorum of others has recorded its new incarnation and
//! reported. A Byzantine report has nothing, or any proposal of the owner.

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
    /// A recovery adopts the highest promise and acceptance of its reports.
    RestoreProposals,
    /// A quorum has no answer whose signer another of its answers shows in a later incarnation.
    FenceAnswers,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct DeviceModel {
    pub validator_count: usize,
    pub byzantine_count: usize,
    /// The disk losses of honest validators, in total.
    pub loss_count: u8,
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
        is_answered: bool,
    },
    LoseDisk {
        validator: usize,
    },
    Report {
        subject: usize,
        reporter: usize,
    },
    /// A Byzantine report has the second phase of `ballot`. A first phase equals an unanswered [`Self::Promise`].
    ReportAcceptance {
        subject: usize,
        ballot: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Acceptor {
    promised: u8,
    accepted: Option<u8>,
    view: View,
    /// The honest reporters so far, during a recovery.
    reporters: Option<IndexSet>,
}

/// The incarnation of each honest validator.
type View = [u8; 7];

fn merge_views(view: &mut View, other: &View) {
    view.iter_mut().zip(other).for_each(|(own, other)| *own = *other.max(own));
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Proposer {
    /// The honest validators that have granted the present phase.
    granted: IndexSet,
    /// The incarnation in which each has answered.
    incarnations: View,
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
    /// The losses so far of each validator. Recoveries never reuse an incarnation.
    loss_counts: View,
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

    fn is_quorum(&self, honest: IndexSet) -> bool {
        let max_faulty = (self.validator_count - 1) / 3;
        honest.len() + self.byzantine_count >= self.validator_count - max_faulty
    }

    fn has_quorum(&self, proposer: &Proposer) -> bool {
        self.is_quorum(proposer.granted)
    }

    /// Returns the answers of `proposer` that one with `view` fences.
    fn find_fenced(&self, proposer: &Proposer, view: &View) -> IndexSet {
        proposer.granted.filter_indexes(|each| {
            proposer.incarnations[*each] < view[*each] && !self.lacks_rule(Rule::FenceAnswers)
        })
    }

    /// Drops the answers that the new one fences.
    fn add_answer(&self, proposer: &mut Proposer, validator: usize, view: &View) {
        let fenced = self.find_fenced(proposer, view);
        proposer.granted = proposer.granted.filter_indexes(|each| !fenced.contains(*each));
        proposer.granted.insert(validator);
        proposer.incarnations[validator] = view[validator];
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
        (is_granted && acceptor.reporters.is_none()).then(|| acceptor.promised = ballot)
    }
}

impl Model for DeviceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            acceptors: vec![Acceptor::default(); self.validator_count - self.byzantine_count],
            proposers: vec![Proposer::default(); self.ballot_count.into()],
            loss_counts: View::default(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (subject, acceptor) in state.acceptors.iter().enumerate() {
            // Honest validators are interchangeable, so they have their first losses in order.
            let is_next = subject == 0 || state.loss_counts[subject - 1] > 0;
            if is_next && state.loss_counts.iter().sum::<u8>() < self.loss_count {
                actions.push(Action::LoseDisk { validator: subject });
            }
            if acceptor.reporters.is_some() {
                let reporters = 0..state.acceptors.len();
                actions.extend(reporters.map(|reporter| Action::Report { subject, reporter }));
                let ballots = (0..self.ballot_count).filter(|_| self.byzantine_count > 0);
                actions.extend(ballots.map(|ballot| Action::ReportAcceptance { subject, ballot }));
            }
        }
        for (ballot, proposer) in (0..).zip(&state.proposers) {
            let validators = 0..state.acceptors.len();
            if proposer.transfer.is_some() {
                actions.extend(validators.flat_map(|validator| {
                    [true, false].map(|is_answered| Action::Accept {
                        validator,
                        ballot,
                        is_answered,
                    })
                }));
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
        let State { mut acceptors, mut proposers, mut loss_counts } = state.clone();
        match action {
            Action::Promise { validator, ballot, is_answered } => {
                self.promise_ballot(&mut acceptors[validator], ballot)?;
                if is_answered {
                    let proposer = &mut proposers[usize::from(ballot)];
                    self.add_answer(proposer, validator, &acceptors[validator].view);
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
            Action::Accept { validator, ballot, is_answered } => {
                self.promise_ballot(&mut acceptors[validator], ballot)?;
                acceptors[validator].accepted = Some(ballot);
                let proposer = &mut proposers[usize::from(ballot)];
                let view = &acceptors[validator].view;
                if !is_answered {
                    // A second phase gains from a lost answer only if that would fence another.
                    self.find_fenced(proposer, view).iter().next()?;
                } else if !self.has_quorum(proposer) {
                    self.add_answer(proposer, validator, view);
                }
            }
            Action::LoseDisk { validator } => {
                loss_counts[validator] += 1;
                acceptors[validator] =
                    Acceptor { reporters: Some(IndexSet::default()), ..Acceptor::default() };
                acceptors[validator].view[validator] = loss_counts[validator];
            }
            Action::Report { subject, reporter } => {
                let report = Some(acceptors[reporter]).filter(|each| each.reporters.is_none())?;
                acceptors[reporter].view[subject] = loss_counts[subject];
                let acceptor = &mut acceptors[subject];
                let earlier = acceptor.reporters?;
                merge_views(&mut acceptor.view, &report.view);
                if !self.lacks_rule(Rule::RestoreProposals) {
                    acceptor.promised = acceptor.promised.max(report.promised);
                    acceptor.accepted = acceptor.accepted.max(report.accepted);
                }
                // A report is requested again if a later one shows that its signer has recovered.
                let is_current = |each: &usize| {
                    earlier.contains(*each)
                        && state.acceptors[subject].view[*each] >= report.view[*each]
                };
                let reporters = IndexSet::from_iter(
                    (0..report.view.len()).filter(is_current).chain([reporter]),
                );
                acceptor.reporters = (!self.is_quorum(reporters)).then_some(reporters);
            }
            Action::ReportAcceptance { subject, ballot } => {
                proposers[usize::from(ballot)].transfer?;
                let acceptor = &mut acceptors[subject];
                acceptor.promised = acceptor.promised.max(ballot);
                acceptor.accepted = acceptor.accepted.max(Some(ballot));
            }
        }
        Some(State { acceptors, proposers, loss_counts })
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
