//! The five bytes of local state in an account's row.

use bytemuck::{Pod, Zeroable};

/// Each flag is written by one component, which its comment names.
#[derive(Clone, Copy)]
pub enum Flag {
    /// `LockTable`: the account's next slot has entries in the lock archive.
    HasArchivedSlot = 1,
    /// `AccountStore`: the row is ahead of the scan in progress, and was copied for it.
    IsCopied = 2,
    /// `LockTable`: the next slot may have been applied here before a disk loss.
    MayBeStale = 4,
    /// `LockTable`: the archived slot has an equivocation proof.
    HasProof = 8,
    /// `DeferredSet`: a sender without this flag has no deferred transfer.
    MayHaveDeferred = 16,
    /// `LockTable`: the next slot has a recent lock.
    HasRecentLock = 32,
    /// `AccountStore`: the loaded snapshot and its base have different balances, so no snapshot may omit the row.
    DiffersFromBase = 64,
    /// `lock_batch`: the inherited lock has had a vote since the start. It is cleared with `MayBeStale`.
    IsAdmitted = 128,
}

/// Local state that shares the account's cache line, so that reading it costs no second cache miss.
/// Only [`Flag::MayBeStale`] is stored: each component sets its part again when it is loaded.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Annotations {
    flags: u8,
    /// Zero, or one more than a key: of the archived slot if there is one, and otherwise of the recent lock.
    lock_key: [u8; 4],
}

impl Annotations {
    pub fn get_lock_key(&self) -> Option<usize> {
        (u32::from_ne_bytes(self.lock_key) as usize).checked_sub(1)
    }

    pub fn set_lock_key(&mut self, key: Option<usize>) {
        self.lock_key = key.map_or(0, |key| key as u32 + 1).to_ne_bytes();
    }

    pub fn has_flag(&self, flag: Flag) -> bool {
        self.flags & flag as u8 != 0
    }

    pub fn set_flag(&mut self, flag: Flag) {
        self.flags |= flag as u8;
    }

    pub fn clear_flag(&mut self, flag: Flag) {
        self.flags &= !(flag as u8);
    }
}
