//! An explicit-state model of pruning, of installing a checkpoint, and of a report on a pruned archive.
//!
//! The crate root assumes that a recovering validator obtains everything that a reporter has applied,
//! and that no validator loses a transfer otherwise. This model checks both for one reporter and one
//! subject. Transfers apply in any order, and the adversary certifies any chain of checkpoints,
//! which [`checkpoint`](crate::checkpoint) justifies. A checkpoint's rank is its transfer count.

use std::fmt;
use std::num::NonZeroUsize;

use clap::{Args, ValueEnum, value_parser};
use stateright::{Model, Property};

use crate::index_set::IndexSet;
use crate::invariant;
use crate::search::{Outcome, Search, search_model};

const REPORTER: usize = 0;
const SUBJECT: usize = 1;

/// A rule without which a validator loses a transfer, or a recovery misses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Rule {
    /// A record is pruned only by a checkpoint that covers it.
    PruneOnlyCovered,
    /// A validator installs only a checkpoint that is newer than those it has used.
    InstallOnlyNewer,
    /// An installation keeps the archived transfers beyond the cut.
    KeepTransfersBeyondCut,
    /// A report names a checkpoint that covers the pruned records.
    ReportPrunedCheckpoint,
    /// A report names a checkpoint that includes the installed one.
    ReportInstalledCheckpoint,
    /// A report completes only if the subject includes its checkpoint.
    IncludeReportedCheckpoint,
}

/// The bounds of one check.
#[derive(Args, Clone, Copy, Debug)]
pub struct PruningModel {
    /// Number of transfers. Three give 10 million states.
    #[arg(long = "transfers", default_value_t = 2, value_parser = value_parser!(u8).range(2..=4))]
    pub transfer_count: u8,
    /// Remove this rule from the protocol.
    #[arg(long = "without")]
    pub removed_rule: Option<Rule>,
}

/// A step of the adversary, the reporter (validator 0) or the subject (validator 1).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Certifies the newest checkpoint plus `transfer`.
    Certify {
        transfer: usize,
    },
    Apply {
        validator: usize,
        transfer: usize,
    },
    /// The validator learns that it has applied a whole checkpoint.
    Record {
        validator: usize,
        rank: usize,
    },
    /// Deletes the oldest record. A report that skips a covered prefix has the same effect.
    Prune {
        validator: usize,
        rank: usize,
    },
    Install {
        validator: usize,
        rank: usize,
    },
    Report,
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Validator {
    applied: IndexSet,
    /// What was applied before any installation.
    acknowledged: IndexSet,
    archive: Vec<usize>,
    newest_rank: usize,
    pruned_rank: usize,
    installed_rank: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Report {
    rank: usize,
    suffix: IndexSet,
    /// The reporter's state, which the subject does not see.
    applied: IndexSet,
}

/// The global state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The checkpoint of each rank is that many of these transfers.
    certified: Vec<usize>,
    validators: [Validator; 2],
    report: Option<Report>,
}

/// Visits every reachable state of `model`, or stops at a counterexample.
pub fn check_pruning(
    model: PruningModel,
    search: Search,
    thread_count: NonZeroUsize,
) -> Outcome<Action> {
    search_model(model, search, thread_count)
}

impl PruningModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns `None` if `condition` is false and `rule` requires it.
    fn check_rule(&self, rule: Rule, condition: bool) -> Option<()> {
        (condition || !self.has_rule(rule)).then_some(())
    }

    fn find_complete_report(&self, state: &State) -> Option<Report> {
        let (report, subject) = (state.report?, &state.validators[SUBJECT]);
        self.check_rule(Rule::IncludeReportedCheckpoint, subject.newest_rank >= report.rank)?;
        subject.applied.is_superset(report.suffix).then_some(report)
    }
}

impl Model for PruningModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let uncertified =
            (0..self.transfer_count.into()).filter(|transfer| !state.certified.contains(transfer));
        actions.extend(uncertified.map(|transfer| Action::Certify { transfer }));
        actions.extend(state.report.is_none().then_some(Action::Report));
        for (validator, Validator { applied, .. }) in state.validators.iter().enumerate() {
            let missing =
                (0..self.transfer_count.into()).filter(|transfer| !applied.contains(*transfer));
            actions.extend(missing.map(|transfer| Action::Apply { validator, transfer }));
            for rank in 1..=state.certified.len() {
                actions.push(Action::Record { validator, rank });
                actions.push(Action::Prune { validator, rank });
                actions.push(Action::Install { validator, rank });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let get_cut = |rank: usize| IndexSet::from_iter(state.certified[..rank].iter().copied());
        let mut next = state.clone();
        match action {
            Action::Certify { transfer } => next.certified.push(transfer),
            Action::Apply { validator, transfer } => {
                let own = &mut next.validators[validator];
                own.applied.insert(transfer);
                own.archive.push(transfer);
            }
            Action::Record { validator, rank } => {
                let own = &mut next.validators[validator];
                own.applied.is_superset(get_cut(rank)).then_some(())?;
                own.newest_rank = own.newest_rank.max(rank);
            }
            Action::Prune { validator, rank } => {
                let own = &mut next.validators[validator];
                let oldest = own.archive.first().filter(|_| rank <= own.newest_rank)?;
                self.check_rule(Rule::PruneOnlyCovered, get_cut(rank).contains(*oldest))?;
                own.archive.remove(0);
                own.pruned_rank = own.pruned_rank.max(rank);
            }
            Action::Install { validator, rank } => {
                let own = &mut next.validators[validator];
                self.check_rule(Rule::InstallOnlyNewer, rank > own.newest_rank)?;
                let kept =
                    own.archive.iter().filter(|_| self.has_rule(Rule::KeepTransfersBeyondCut));
                own.acknowledged = own.acknowledged.union(own.applied);
                own.applied = get_cut(rank).union(kept.copied().collect());
                (own.newest_rank, own.installed_rank) = (rank, rank);
            }
            Action::Report => {
                let reporter = &state.validators[REPORTER];
                let get_rank = |rule, rank| if self.has_rule(rule) { rank } else { 0 };
                next.report = Some(Report {
                    rank: get_rank(Rule::ReportPrunedCheckpoint, reporter.pruned_rank)
                        .max(get_rank(Rule::ReportInstalledCheckpoint, reporter.installed_rank)),
                    suffix: reporter.archive.iter().copied().collect(),
                    applied: reporter.applied,
                });
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(invariant::NO_LOSS, |_, state: &State| {
                state.validators.iter().all(|own| own.applied.is_superset(own.acknowledged))
            }),
            Property::always(invariant::COMPLETE_REPORT, |model: &Self, state: &State| {
                let applied = state.validators[SUBJECT].applied;
                model
                    .find_complete_report(state)
                    .is_none_or(|report| applied.is_superset(report.applied))
            }),
            Property::sometimes("a report on a pruned archive completes", |model: &Self, state| {
                let report = model.find_complete_report(state);
                report
                    .is_some_and(|report| (1..report.applied.len()).contains(&report.suffix.len()))
            }),
        ]
    }
}
