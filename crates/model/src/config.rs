//! The committee size, the fault bounds, and the rule to remove.

use clap::{Args, ValueEnum};

use crate::scenario::MAX_REQUEST_COUNT;

/// A rule of voting or recovery that an invariant depends on.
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
    /// A returning log is resumed only if the watermark names it.
    WatermarkNamesLog,
    /// A recovery replaces the watermark before its first vote.
    ReplaceWatermark,
    /// The start-up check compares attested votes with the log's incarnation, not the watermark's.
    EvidenceBeforeRaise,
    /// The start-up check fails on a higher announcement that the watermark has not recorded.
    OnlyRecordedAnnouncements,
    /// The watermark records its attempts' announcements. Only the reachability of a resumption
    /// depends on this rule.
    RecordAnnouncements,
    /// A round of reports confirms the watermark's incarnation before that records the next.
    ConfirmBeforeIncrement,
    /// A recovery within the watermark's range completes 2 above the incarnation that it has found.
    IncrementTwice,
    /// A recovery completes in a new range of incarnations unless its watermark has the highest one.
    ExclusiveRanges,
    /// A round of reports precedes the choice of that range.
    ReportsBeforeRange,
    /// The announcement of that range needs new reports.
    ReportsAfterRange,
    /// The watermark does not record the start of a new range before that recovery completes.
    RecordOnlyOwnRange,
    /// A validator with one lock reports it with a lock vote, which the recovering validator stores.
    ReportLockVote,
    /// A report includes the lock votes that the reporter has stored.
    ForwardLockVotes,
    /// Of two lock votes of one validator, that of the higher incarnation is stored.
    KeepLatestLockVote,
    /// Unfunded transfers, and those with other signers, are discarded before the pair is selected.
    PairIsFunded,
    /// A validator with a lock or an abstention refuses a revocation.
    LockRefusesRevocation,
    /// A validator with a revocation refuses a transfer.
    RevocationRefusesTransfer,
    /// It does so even if f + 1 votes endorse the transfer.
    RevocationOverridesEndorsements,
    /// A revocation's certificate does not close the slot.
    RevocationIsNeverApplied,
    /// A revocation takes no entry of an abstention's pair.
    RevocationIsOutsidePair,
    /// A cancellation needs the certificate of a revocation.
    CancellationNeedsCertificate,
    /// A validator with a confirmation refuses a cancellation.
    ConfirmationRefusesCancellation,
    /// A validator with a lock accepts a cancellation.
    CancellationIgnoresLocks,
    /// A validator with a cancellation refuses a confirmation.
    CancellationRefusesConfirmation,
    /// A validator with the lock of another transfer refuses a confirmation.
    OtherLockRefusesConfirmation,
    /// A confirmation locks its transfer.
    ConfirmationTakesLock,
    /// A confirmation does not delete a stored revocation.
    ConfirmationKeepsRevocation,
    /// Votes for a confirmation never form a certificate together with votes for its transfer.
    ConfirmationVotesAreSeparate,
    /// The vote rule also applies to a revocation, cancellation or confirmation that is stored.
    RecheckStoredRequest,
    /// A report includes the stored revocation.
    ReportRevocation,
    /// A report includes the stored cancellation.
    ReportCancellation,
    /// A report includes the stored confirmations.
    ReportConfirmations,
    /// An honest owner may decide to confirm its transfer.
    OwnerConfirms,
    /// An honest owner signs no confirmation after a cancellation.
    CancellationIsFinalDecision,
    /// An honest owner signs no cancellation after a confirmation.
    ConfirmationIsFinalDecision,
    /// A relay cannot confirm a transfer without the owner's decision.
    ConfirmationNeedsOwner,
    /// An honest owner signs the revocation only after the suspension is certified.
    RevocationFollowsSuspension,
    /// A validator with a lock refuses a suspension.
    LockRefusesSuspension,
    /// A validator with a suspension refuses a transfer without a reinstatement's certificate.
    SuspensionRefusesTransfer,
    /// A validator with a reinstatement refuses a revocation, even with the suspension's certificate.
    ReinstatementRefusesRevocation,
    /// A validator with a revocation refuses a reinstatement.
    RevocationRefusesReinstatement,
    /// A reinstatement locks its transfer, so that the owner can confirm it.
    ReinstatementTakesLock,
    /// A report includes the stored suspension.
    ReportSuspension,
    /// A report includes the stored reinstatement.
    ReportReinstatement,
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
    /// Maximum number of recoveries that begin while the log exists and may return, in total.
    #[arg(long = "misplacements", default_value_t = 0)]
    pub max_misplacement_count: u8,
    /// Maximum number of moves between a validator's host and its replacement host, in total.
    #[arg(long = "switches", default_value_t = 0)]
    pub max_switch_count: u8,
    /// Maximum number of validators that have a replacement host.
    #[arg(long = "replacements", default_value_t = 1)]
    pub max_replacement_count: usize,
    /// A disk loss may also restore any earlier watermark of the validator.
    #[arg(long = "old-watermarks")]
    pub restores_watermarks: bool,
    /// Number of incarnations in a range, from 3 to 9. One recovery exhausts a range of 3.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..=9))]
    pub range_length: u8,
    /// Also check that all validators can become active once the faults end. That holds only for at most
    /// f losses, without a replacement host or an exhausted range. It omits rollbacks, which are losses too.
    #[arg(long = "progress")]
    pub checks_progress: bool,
    /// Also explore the actions that only add locks, applied certificates or view entries. This
    /// checks the argument for omitting them, and multiplies the state count
    /// (journal/recovery-model.md), so use it with 4 validators.
    #[arg(long)]
    pub all_actions: bool,
    /// Remove this rule from the protocol.
    #[arg(long = "without")]
    pub removed_rule: Option<Rule>,
}

impl Config {
    /// Four validators with all rules, none of which ever recovers.
    pub const WITHOUT_FAULTS: Self = Self {
        validator_count: 4,
        max_loss_count: 0,
        max_restart_count: 0,
        max_misplacement_count: 0,
        max_switch_count: 0,
        max_replacement_count: 1,
        restores_watermarks: false,
        range_length: 3,
        checks_progress: false,
        all_actions: false,
        removed_rule: None,
    };

    /// Without it, the watermark is not tracked, and each attempt has one round of reports, in a range
    /// of length 1.
    pub(crate) fn models_resumption(&self) -> bool {
        self.max_misplacement_count > 0
            || self.max_replacement_count > 1
            || self.restores_watermarks
    }

    /// A bound on the number of recovery attempts, in which one counts once for every 3 incarnations
    /// of a range. A misplaced log can also fail its start-up check.
    pub(crate) fn get_max_attempt_count(&self) -> u16 {
        let counts = [self.max_loss_count, self.max_restart_count, self.max_switch_count];
        u16::from(self.range_length.div_ceil(3))
            * (counts.map(u16::from).iter().sum::<u16>()
                + 2 * u16::from(self.max_misplacement_count))
    }
}

/// Each attempt raises an incarnation by at most one range of 3, and 85 ranges fit in a `u8`.
pub(crate) const MAX_ATTEMPT_COUNT: u16 = 85;

/// Bounds that the state cannot represent.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    /// The committee has no Byzantine validator, or too many honest ones.
    #[error("the validator count must be from 4 to 7, but is {0}")]
    ValidatorCount(usize),
    /// An incarnation could overflow its `u8`.
    #[error("the bounds must allow at most {MAX_ATTEMPT_COUNT} recovery attempts, but allow {0}")]
    AttemptCount(u16),
    /// The scenario has too many requests.
    #[error("the request count must be at most {MAX_REQUEST_COUNT}, but is {0}")]
    RequestCount(usize),
    /// The scenario contradicts its honest owner.
    #[error("an honest owner needs expiry and exactly one transfer, which the balance covers")]
    HonestOwner,
}
