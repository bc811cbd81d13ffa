//! The bounds of the ledger model, and the rule to remove.

use clap::{Args, ValueEnum};

/// An apply rule that an invariant depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Rule {
    /// The slot model's guarantee: every certified reserve covers the certified transfer.
    ReserveCoversTransfer,
    /// A release for the next slot is deferred while the balance is below its reserve.
    DeferUnfundedRelease,
    /// The part of a hold that a late transfer or a lower release leaves returns to the balance.
    RefundRemainder,
    /// A delivered certificate is skipped only if it is settled, not if its sequence has passed.
    AcknowledgeOnlySettled,
    /// A deferred certificate is deleted only when it is settled, not when its sequence passes.
    DeferUntilSettled,
    /// A slot may have several deferred certificates.
    DeferSeveralPerSlot,
    /// A refund retries the account's deferred certificates, as a credit does.
    RetryAfterRefund,
    /// Every applied certificate is archived, even if it does not advance the sequence.
    ArchiveUnsettled,
    /// A record is pruned only if it is settled in the checkpoint, not if its sequence has passed.
    PruneOnlySettled,
}

/// The bounds of one check.
#[derive(Args, Clone, Copy, Debug)]
pub struct Config {
    /// Number of accounts.
    #[arg(long = "accounts", default_value_t = 2)]
    pub account_count: u8,
    /// Number of slots of each account.
    #[arg(long = "slots", default_value_t = 2)]
    pub slot_count: u8,
    /// The largest amount and the largest reserve.
    #[arg(long, default_value_t = 2)]
    pub max_amount: u8,
    /// The genesis balance of each account.
    #[arg(long = "balance", default_value_t = 1)]
    pub genesis_balance: u8,
    /// Also model the archive, checkpoints and pruning. The archive's order multiplies the state
    /// count (journal/release-model.md), so use it with small bounds.
    #[arg(long = "archive")]
    pub has_archive: bool,
    /// Remove this rule from the ledger.
    #[arg(long = "without")]
    pub removed_rule: Option<Rule>,
}

impl Config {
    pub(super) fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }
}
