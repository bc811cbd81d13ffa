//! The names of the invariants, as [`Outcome`](crate::Outcome) reports them.

/// In every invariant, the certificate of a confirmation counts as one of its transfer.
pub const SINGLE_TRANSFER: &str = "at most one transfer is certified";
pub const CANCELLATION: &str = "the slot is never both paid and cancelled";
/// Checked while no validator is recovering.
pub const CLOSABLE_SLOT: &str = "honest validators alone can close an honest owner's slot";
/// Checked while no validator is recovering.
pub const AVAILABILITY: &str = "an honest validator stores or has applied the certified transfer";
/// Checked while no validator is recovering. It excludes a certificate that has needed a reinstatement.
pub const COMPLETABLE_TRANSFER: &str =
    "honest validators can certify a final transfer again without its owner";
pub const PROGRESS: &str = "all validators can become active once the faults end";

pub const CHECKPOINT_ORDER: &str = "one of two certified checkpoints includes the other";

pub const NO_LOSS: &str = "an installation keeps every applied transfer";
pub const COMPLETE_REPORT: &str =
    "a complete report gives its subject every transfer of the reporter";
/// The devices of an honest owner sign at most one transfer for a slot.
pub const ONE_SIGNED_TRANSFER: &str = "the devices sign one transfer";

/// The slot closes with one transfer or with its cancellation.
pub const ONE_CERTIFICATE: &str = "the slot has at most one outcome";
pub const ONE_OWNER: &str = "at most one store owns the slot";
pub const NO_ACCOUNT_LOCK: &str = "some store can close the slot with the honest validators";
pub const INDEPENDENT_STORES: &str =
    "each store alone can close the slot with the honest validators";
pub const NEVER_PAID: &str =
    "a payment that a store has reported as cancelled or expired is not made";
pub const UNPAID_REPORT: &str =
    "a transfer that the original has signed before its backup's check gets no certificate";
