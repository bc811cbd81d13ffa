//! Locks, equivocation proofs and abstentions. Each belongs to its account's next slot, and ends
//! only when a certificate for that slot is applied.
//!
//! Nearly every lock ends within milliseconds, so a **recent** lock only points into its batch. One
//! that gets old, or meets a conflict, is **archived**: its transfer moves to the lock archive on
//! disk, and memory keeps 48 bytes: a fingerprint of the transfer id, and the archive positions.
//! Whatever else an archived slot stores is a typed entry, which ordinary payments never touch.

mod archived;
mod entries;
mod expiries;
mod late_credits;
mod migrations;
mod packed;
mod reader;
mod recent;
mod relocation;
mod slot;
mod table;

pub use self::{
    entries::{SlotEntries, StoredEntries},
    expiries::ListedExpiry,
    late_credits::LateCredits,
    migrations::{Format1Slot, TruncatedSlot, WithheldListing},
    packed::PackedSlot,
    reader::{LockIdentity, LockReader, SlotLocation},
    recent::MAX_RECENT_LOCK_AGE,
    relocation::{ArchivedTransfer, build_padding_transfer},
    slot::{FingerprintKey, LockedId, RecentLock, TransferLocation},
    table::LockTable,
};
