//! The signing rules, and the part of a recovery that they depend on.

use std::fmt;

use clap::{Args, ValueEnum, value_parser};

use crate::index_set::IndexSet;

/// The honest validators of a committee of 7.
const MAX_HONEST_COUNT: usize = 5;
const TRANSFERS: [usize; 2] = [0, 1];

/// A rule without which two certified checkpoints can each lack a transfer of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Rule {
    /// A validator signs only a cut that it has applied.
    ApplyCut,
    /// The cut includes the base: the validator's own state at the start of the turn.
    IncludeBase,
    /// A base serves one signature, so the next base includes the signed cut.
    SignOncePerBase,
    /// The base is taken while the validator is active, in the incarnation in which it signs.
    TakeBaseAfterRecovery,
    /// A recovery applies what each reporter has applied.
    ApplyReportedState,
    /// The signature has the view at the time of signing, and not that at the start of the turn.
    SignCurrentView,
    /// The signatures of a certificate are compatible.
    CompatibleSignatures,
}

/// The bounds of one check.
#[derive(Args, Clone, Copy, Debug)]
pub struct SigningModel {
    /// Number of validators, of which f are Byzantine.
    #[arg(long = "validators", default_value_t = 4, value_parser = value_parser!(u8).range(4..=7))]
    pub validator_count: u8,
    /// Total number of disk losses.
    #[arg(long = "losses", default_value_t = 1)]
    pub loss_count: u8,
    /// Remove this rule from the protocol.
    #[arg(long = "without")]
    pub removed_rule: Option<Rule>,
}

/// A step of an honest validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Apply {
        validator: usize,
        transfer: usize,
    },
    StartTurn {
        validator: usize,
    },
    /// Signs the cut that holds only `transfer`.
    Sign {
        validator: usize,
        transfer: usize,
    },
    LoseDisk {
        validator: usize,
    },
    Report {
        reporter: usize,
        subject: usize,
    },
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

type View = [u8; MAX_HONEST_COUNT];

fn merge_views(view: &mut View, other: View) {
    view.iter_mut().zip(other).for_each(|(entry, other)| *entry = other.max(*entry));
}

/// Honest signatures or reports, with the maximum of their views.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Quorum {
    pub signers: IndexSet,
    pub view: View,
}

impl Quorum {
    fn is_compatible(&self, signer: usize, view: View) -> bool {
        view[signer] >= self.view[signer]
            && self.signers.iter().all(|member| view[member] <= self.view[member])
    }

    fn add_signer(&mut self, signer: usize, view: View) {
        self.signers.insert(signer);
        merge_views(&mut self.view, view);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Validator {
    applied: IndexSet,
    view: View,
    /// The state at the start of the turn, and the view then if the model signs that one.
    base: Option<(IndexSet, Option<View>)>,
    /// The reports of a recovery in progress.
    reports: Option<Quorum>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    validators: [Validator; MAX_HONEST_COUNT],
    /// By transfer, the signatures of the cut that holds only that one.
    pub(super) signatures: [Quorum; 2],
    loss_count: u8,
}

impl SigningModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn get_max_faulty(&self) -> usize {
        usize::from(self.validator_count - 1) / 3
    }

    fn get_honest_count(&self) -> usize {
        usize::from(self.validator_count) - self.get_max_faulty()
    }

    /// Returns whether `quorum` has q members together with the Byzantine validators.
    pub(super) fn is_complete(&self, quorum: &Quorum) -> bool {
        quorum.signers.len() + self.get_max_faulty() >= self.get_honest_count()
    }

    pub(super) fn list_actions(&self, actions: &mut Vec<Action>) {
        let honest = 0..self.get_honest_count();
        for validator in honest.clone() {
            actions.extend([Action::StartTurn { validator }, Action::LoseDisk { validator }]);
            actions.extend(TRANSFERS.map(|transfer| Action::Apply { validator, transfer }));
            actions.extend(TRANSFERS.map(|transfer| Action::Sign { validator, transfer }));
            actions.extend(
                honest.clone().map(|subject| Action::Report { reporter: validator, subject }),
            );
        }
    }

    /// Returns `None` if the rules do not permit `action`.
    pub(super) fn apply_action(&self, mut state: State, action: Action) -> Option<State> {
        let is_permitted = match action {
            Action::Apply { validator, transfer } => {
                state.validators[validator].applied.insert(transfer);
                true
            }
            Action::StartTurn { validator } => {
                let Validator { applied, view, base, reports } = &mut state.validators[validator];
                *base = Some((*applied, (!self.has_rule(Rule::SignCurrentView)).then_some(*view)));
                reports.is_none() || !self.has_rule(Rule::TakeBaseAfterRecovery)
            }
            Action::Sign { validator, transfer } => {
                self.sign_cut(&mut state, validator, transfer)?
            }
            Action::LoseDisk { validator } => {
                let mut view = View::default();
                view[validator] = state.validators[validator].view[validator] + 1;
                state.validators[validator] =
                    Validator { view, reports: Some(Quorum::default()), ..Validator::default() };
                state.loss_count += 1;
                state.loss_count <= self.loss_count
            }
            Action::Report { reporter, subject } => {
                self.add_report(&mut state, reporter, subject)?
            }
        };
        is_permitted.then_some(state)
    }

    fn sign_cut(&self, state: &mut State, signer: usize, transfer: usize) -> Option<bool> {
        let (validator, signatures) =
            (&mut state.validators[signer], &mut state.signatures[transfer]);
        let (base, old_view) = validator.base.filter(|_| validator.reports.is_none())?;
        let view = old_view.unwrap_or(validator.view);
        let conditions = [
            (Rule::ApplyCut, validator.applied.contains(transfer)),
            (Rule::IncludeBase, base.iter().all(|applied| applied == transfer)),
            (Rule::CompatibleSignatures, signatures.is_compatible(signer, view)),
        ];
        validator.base.take_if(|_| self.has_rule(Rule::SignOncePerBase));
        signatures.add_signer(signer, view);
        Some(conditions.into_iter().all(|(rule, holds)| holds || !self.has_rule(rule)))
    }

    fn add_report(&self, state: &mut State, index: usize, subject: usize) -> Option<bool> {
        let [reporter, validator] = state.validators.get_disjoint_mut([index, subject]).ok()?;
        let reports = validator.reports.as_mut().filter(|_| reporter.reports.is_none())?;
        reporter.view[subject] = validator.view[subject];
        let is_compatible = reports.is_compatible(index, reporter.view);
        reports.add_signer(index, reporter.view);
        merge_views(&mut validator.view, reporter.view);
        if self.has_rule(Rule::ApplyReportedState) {
            validator.applied = validator.applied.union(reporter.applied);
        }
        validator.reports.take_if(|reports| self.is_complete(reports));
        Some(is_compatible)
    }
}
