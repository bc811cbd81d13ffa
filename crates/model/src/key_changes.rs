//! One seat with several keys, whose holders may all run at once.
//!
//! There are four seats, of which one is Byzantine and has no state, as in the crate root. Seat 0 has its
//! genesis key and two new ones, which quorums have approved with the same counter. An owner has signed two
//! transfers for one slot, and both must never be certified. An active holder never learns that it is replaced.
//!
//! A new holder starts with an empty disk and recovers, or succeeds another holder on that one's log. A successor
//! needs only q - 1 attestations, so any number of seats can rotate their keys at once.
//!
//! A successor whose volume is not mounted has only the watermark. It starts a recovery, and resumes on the log if
//! that returns first.
//!
//! A disk loss is followed by an incarnation above all earlier ones of that key, which the model of the
//! crate root establishes.

use std::num::NonZeroUsize;

use clap::ValueEnum;
use stateright::{Model, Property};

use crate::search::{Outcome, Search, search_model};
use crate::state::{MessageSet, View};

/// The seat of each honest process. The last two have the new keys.
const SEATS: [usize; 5] = [0, 1, 2, 0, 0];
const FIRST_NEW_HOLDER: usize = 3;
/// The honest signers in a quorum of votes or reports.
const HONEST_QUORUM: usize = 2;
/// An incarnation is this times the key version, plus the recovery count.
const COUNTS_PER_VERSION: u8 = 16;

/// A rule that the invariant depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Rule {
    /// Two keys of one seat never have the same version.
    DistinctVersions,
    /// An incarnation includes the key version. Without it, a new holder counts on from the others' views.
    VersionInIncarnation,
    /// A new holder recovers before it votes.
    NewHolderRecovers,
    /// A quorum counts each seat once, whatever keys it has.
    SeatCountsOnce,
    /// A successor counts only attesters that have stored its key change.
    AttesterStoresChange,
    /// A successor recovers if an attester knows a later incarnation of the seat than the log does.
    LaterIncarnationEndsSuccession,
    /// A report carries the key changes, and a holder that learns of a later key abandons its recovery.
    LaterKeyEndsRecovery,
    /// A successor without its log collects its attestations before its announcement hides a later incarnation.
    AttestBeforeAnnouncement,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct KeyChangeModel {
    /// Disk losses and absent volumes of any process, in total. It is below 15.
    pub max_loss_count: u8,
    /// Remove this rule from the protocol.
    pub removed_rule: Option<Rule>,
}

/// One atomic step. `process` and `reporter` are 0 to 2 for the genesis keys, and 3 or 4 for a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A new holder starts with an empty disk.
    Start { process: usize },
    /// `predecessor` stops, and the new holder `process` starts on its log.
    Succeed { process: usize, predecessor: usize },
    /// The volume of a successor is absent before its first attestation.
    Unmount { process: usize },
    /// That volume returns before the recovery has completed.
    Mount { process: usize },
    /// `attester` stores the key change of the successor `process`, and attests to its view.
    Attest { process: usize, attester: usize },
    /// `process` loses its disk, and announces its next incarnation.
    LoseDisk { process: usize },
    /// `reporter` records the incarnation of `process`, and reports its locks and its view.
    Report { process: usize, reporter: usize },
    /// `process` locks `transfer`, and the adversary keeps its vote for a certificate.
    Vote { process: usize, transfer: usize },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    is_started: bool,
    is_stopped: bool,
    /// Whether it is a successor that waits for an honest attestation. The Byzantine seat gives the other.
    is_checking: bool,
    /// The highest key version of seat 0 that it stores.
    known_version: u8,
    /// `None` once it is active.
    reports: Option<MessageSet>,
    locks: [bool; 2],
    view: View,
    /// The locks and the view of a log that can still return.
    absent_log: Option<([bool; 2], View)>,
}

/// A state of the whole system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    processes: [Process; SEATS.len()],
    votes: [MessageSet; 2],
    /// By transfer, the processes whose votes are in `votes`.
    voters: [[bool; SEATS.len()]; 2],
    loss_count: u8,
}

impl Process {
    fn is_active(&self) -> bool {
        self.is_started && !self.is_stopped && !self.is_checking && self.reports.is_none()
    }
}

impl State {
    fn is_certified(&self, transfer: usize) -> bool {
        self.voters[transfer].iter().filter(|has_voted| **has_voted).count() == HONEST_QUORUM
    }
}

impl KeyChangeModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn choose_first_incarnation(&self, state: &State, process: usize) -> u8 {
        if !self.has_rule(Rule::VersionInIncarnation) {
            return state.processes[1].view.0[0].max(state.processes[2].view.0[0]) + 1;
        }
        self.get_version(process) * COUNTS_PER_VERSION + 1
    }

    fn get_version(&self, process: usize) -> u8 {
        let has_higher_hash = process > FIRST_NEW_HOLDER && self.has_rule(Rule::DistinctVersions);
        u8::from(process >= FIRST_NEW_HOLDER) + u8::from(has_higher_hash)
    }

    fn list_starts(&self, state: &State, process: usize, actions: &mut Vec<Action>) {
        actions.push(Action::Start { process });
        for (predecessor, other) in state.processes.iter().enumerate() {
            if SEATS[predecessor] == SEATS[process]
                && other.is_active()
                && self.get_version(predecessor) < self.get_version(process)
            {
                actions.push(Action::Succeed { process, predecessor });
            }
        }
    }

    fn apply_attestation(&self, state: &mut State, process: usize, attester: usize) {
        let version = self.get_version(process);
        let other = &mut state.processes[attester];
        if self.has_rule(Rule::AttesterStoresChange) {
            other.known_version = other.known_version.max(version);
        }
        let (view, first) = (other.view, self.choose_first_incarnation(state, process));
        let own = &mut state.processes[process];
        own.is_checking = false;
        if view.0[0] > own.view.0[0] && self.has_rule(Rule::LaterIncarnationEndsSuccession) {
            (own.reports, own.absent_log) = (Some(MessageSet::default()), None);
            own.view.record_incarnation(0, first.max(own.view.0[0] + 1));
        } else if own.absent_log.is_some() {
            own.view.record_incarnation(0, first);
        } else {
            own.view.merge_view(view);
            own.view.record_incarnation(0, version * COUNTS_PER_VERSION);
        }
    }
}

impl Model for KeyChangeModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.processes[..FIRST_NEW_HOLDER].iter_mut().for_each(|each| each.is_started = true);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (process, own) in state.processes.iter().enumerate() {
            let seat = SEATS[process];
            if !own.is_started {
                self.list_starts(state, process, actions);
                continue;
            } else if own.is_stopped {
                continue;
            } else if own.is_checking {
                let has_announced = own.view.0[0] >= self.get_version(process) * COUNTS_PER_VERSION;
                if own.absent_log.is_none()
                    && !has_announced
                    && state.loss_count < self.max_loss_count
                {
                    actions.push(Action::Unmount { process });
                }
                let attesters =
                    (1..FIRST_NEW_HOLDER).filter(|index| state.processes[*index].is_active());
                actions.extend(attesters.map(|attester| Action::Attest { process, attester }));
                continue;
            }
            if state.loss_count < self.max_loss_count {
                actions.push(Action::LoseDisk { process });
            }
            actions.extend(own.absent_log.map(|_| Action::Mount { process }));
            if let Some(reports) = own.reports {
                for (reporter, other) in state.processes.iter().enumerate() {
                    if other.is_active()
                        && (SEATS[reporter] != seat && !reports.signers[SEATS[reporter]])
                        && other.view.0[seat] <= own.view.0[seat]
                        && reports.is_compatible(SEATS[reporter], other.view)
                    {
                        actions.push(Action::Report { process, reporter });
                    }
                }
                continue;
            }
            for (transfer, votes) in state.votes.iter().enumerate() {
                let has_voted = match self.has_rule(Rule::SeatCountsOnce) {
                    true => votes.signers[seat],
                    false => state.voters[transfer][process],
                };
                if !has_voted
                    && !state.is_certified(transfer)
                    && !own.locks[1 - transfer]
                    && votes.is_compatible(seat, own.view)
                {
                    actions.push(Action::Vote { process, transfer });
                }
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        let restart = |process: usize, incarnation, reports| {
            let mut view = View::default();
            view.record_incarnation(SEATS[process], incarnation);
            let known_version = self.get_version(process);
            Process { is_started: true, known_version, reports, view, ..Process::default() }
        };
        match action {
            Action::Start { process } => {
                let reports = self.has_rule(Rule::NewHolderRecovers).then(MessageSet::default);
                let incarnation = self.choose_first_incarnation(previous, process);
                state.processes[process] = restart(process, incarnation, reports);
            }
            Action::Succeed { process, predecessor } => {
                let known_version = self.get_version(process);
                state.processes[process] =
                    Process { is_checking: true, known_version, ..previous.processes[predecessor] };
                state.processes[predecessor] =
                    Process { is_started: true, is_stopped: true, ..Process::default() };
            }
            Action::Unmount { process } => {
                let Process { locks, view, .. } = previous.processes[process];
                let is_checking = self.has_rule(Rule::AttestBeforeAnnouncement);
                let incarnation = if is_checking {
                    view.0[0]
                } else {
                    self.choose_first_incarnation(previous, process)
                };
                let empty = restart(process, incarnation, Some(MessageSet::default()));
                state.processes[process] =
                    Process { is_checking, absent_log: Some((locks, view)), ..empty };
                state.loss_count += 1;
            }
            Action::Mount { process } => {
                let own = &mut state.processes[process];
                let (locks, mut view) = own.absent_log.take()?;
                view.record_incarnation(0, own.view.0[0]);
                let known_version = self.get_version(process);
                *own = Process {
                    is_checking: true,
                    reports: None,
                    known_version,
                    locks,
                    view,
                    ..*own
                };
            }
            Action::Attest { process, attester } => {
                self.apply_attestation(&mut state, process, attester)
            }
            Action::LoseDisk { process } => {
                let incarnation = previous.processes[process].view.0[SEATS[process]] + 1;
                state.processes[process] = restart(process, incarnation, Some(Default::default()));
                state.loss_count += 1;
            }
            Action::Report { process, reporter } => {
                let incarnation = previous.processes[process].view.0[SEATS[process]];
                state.processes[reporter].view.record_incarnation(SEATS[process], incarnation);
                let Process { locks, view, known_version, .. } = state.processes[reporter];
                let own = &mut state.processes[process];
                own.locks = [0, 1].map(|transfer| own.locks[transfer] || locks[transfer]);
                own.view.merge_view(view);
                own.known_version = own.known_version.max(known_version);
                own.is_stopped = SEATS[process] == 0
                    && own.known_version > self.get_version(process)
                    && self.has_rule(Rule::LaterKeyEndsRecovery);
                own.reports.as_mut()?.add_message(SEATS[reporter], view);
                own.reports.take_if(|reports| reports.count_signers() == HONEST_QUORUM);
                own.absent_log = own.absent_log.filter(|_| own.reports.is_some());
            }
            Action::Vote { process, transfer } => {
                state.processes[process].locks[transfer] = true;
                state.votes[transfer].add_message(SEATS[process], previous.processes[process].view);
                state.voters[transfer][process] = true;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("at most one certificate", |_, state: &State| {
                !(state.is_certified(0) && state.is_certified(1))
            }),
            Property::sometimes("a certificate has a new holder's vote", |_, state: &State| {
                state.is_certified(0) && state.voters[0][FIRST_NEW_HOLDER]
            }),
            Property::sometimes("a successor votes without a recovery", |_, state: &State| {
                state.voters[0][FIRST_NEW_HOLDER]
                    && state.processes[FIRST_NEW_HOLDER].view.0[0] == COUNTS_PER_VERSION
            }),
            Property::sometimes("two holders vote for different transfers", |_, state: &State| {
                state.voters[0][0] && state.voters[1][FIRST_NEW_HOLDER]
            }),
        ]
    }
}

/// Visits every reachable state of `model`, or stops at a counterexample.
pub fn check_key_changes(
    model: KeyChangeModel,
    search: Search,
    thread_count: NonZeroUsize,
) -> Outcome<Action> {
    search_model(model, search, thread_count)
}
