//! The names of the invariants, as [`Outcome`](crate::Outcome) reports them.

/// A signer change counts as a transfer in this and the next two invariants.
pub const SINGLE_TRANSFER: &str = "at most one transfer is certified";
pub const CANCELLATION: &str = "a certified cancellation excludes every transfer";
pub const COVERAGE: &str = "every certified reserve covers the certified transfer";
/// Checked while no validator is recovering.
pub const AVAILABILITY: &str = "an honest validator stores or has applied the certified transfer";
pub const PROGRESS: &str = "all validators can become active once the faults end";

pub const NON_NEGATIVE: &str = "no balance is negative";
pub const SUPPLY: &str = "balances plus holds equal the supply";
pub const ACKNOWLEDGMENT: &str = "every acknowledged certificate is settled or deferred";
/// Checked while no retry is pending.
pub const CONVERGENCE: &str = "the accounts depend only on the set of delivered certificates";
pub const REPLAY: &str = "the checkpoint and the archive reproduce the accounts";

pub const CHECKPOINT_ORDER: &str = "one of two certified checkpoints includes the other";

pub const NO_LOSS: &str = "an installation keeps every applied transfer";
pub const COMPLETE_REPORT: &str =
    "a complete report gives its subject every transfer of the reporter";
/// The devices of an honest owner sign at most one transfer for a slot.
pub const ONE_SIGNED_TRANSFER: &str = "the devices sign one transfer";
