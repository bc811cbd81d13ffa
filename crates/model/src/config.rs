//! The committee size, the fault bounds, and the rule to remove.

use clap::{Args, ValueEnum};

/// A rule of the recovery protocol that safety depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Rule {
    /// No vote of a certificate has a view that supersedes another signer's incarnation.
    CompatibleVotes,
    /// The watermark is synced before a report leaves, as it is before a vote.
    WatermarkCoversReports,
    /// A recovering validator applies everything up to each report's archive position.
    CatchUp,
    /// A recovering validator adopts the maximum of the reports' views.
    AdoptViews,
    /// No report of an attempt has a view that supersedes another reporter's incarnation.
    CompatibleReports,
    /// A new incarnation is chosen from the statuses of validators that are not recovering.
    ActiveStatusSources,
    /// A recovering validator signs no report.
    ActiveReporters,
    /// A validator that abstains reports the conflict to later recoveries.
    ReportConflicts,
    /// All pages of a report come from one incarnation of the reporter.
    SingleIncarnationReports,
    /// A validator that finds a higher incarnation of its own in a report begins a new attempt,
    /// instead of adopting that incarnation with the rest of the view.
    RejectHigherOwnIncarnation,
}

/// The bounds of one check.
#[derive(Args, Clone, Copy, Debug)]
pub struct Config {
    /// Committee size n, from 4 to 7, including the f Byzantine validators.
    #[arg(long = "validators", default_value_t = 4)]
    pub validator_count: usize,
    /// Maximum number of wiped or rolled-back disks, in total.
    #[arg(long = "losses", default_value_t = 2)]
    pub max_loss_count: u8,
    /// Maximum number of recovery attempts that begin without a disk loss, in total.
    #[arg(long = "restarts", default_value_t = 0)]
    pub max_restart_count: u8,
    /// Also explore the actions that only add locks, applied certificates or view entries. This
    /// checks the argument for omitting them, and multiplies the state count
    /// (journal/recovery-model.md), so use it with 4 validators.
    #[arg(long)]
    pub all_actions: bool,
    /// Remove this rule from the protocol.
    #[arg(long = "without")]
    pub removed_rule: Option<Rule>,
}

/// A [`Config`] that the state cannot represent.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    /// The committee has no Byzantine validator, or too many honest ones.
    #[error("the validator count must be from 4 to 7, but is {0}")]
    ValidatorCount(usize),
    /// An incarnation could overflow its `u8`.
    #[error("losses and restarts must total at most 255, but total {0}")]
    AttemptCount(u16),
}
