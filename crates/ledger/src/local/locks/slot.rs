//! The two representations of a slot's lock.

use std::{borrow::Borrow, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    LockPosition, LogPosition, SignedTransfer, TransferId, compact::AccountIndex,
};

use super::migrations::get_stored_prefix;
use crate::batch::HashedBatch;

/// A lock that points into its batch.
#[derive(Clone, Copy, Debug)]
pub struct RecentLock<B = Arc<HashedBatch>> {
    pub(crate) batch: B,
    /// The index of the locked transfer in `batch`.
    pub(crate) index: u16,
    pub(crate) account: AccountIndex,
    pub(crate) locked_at: Duration,
    /// The log position of the first vote for the transfer, or 0 if it predates the last start.
    pub(crate) log_position: LogPosition,
}

/// A lock that borrows its batch, which saves two atomic operations for each transfer.
pub(crate) type BorrowedLock<'a> = RecentLock<&'a Arc<HashedBatch>>;

impl BorrowedLock<'_> {
    pub(crate) fn into_owned(self) -> RecentLock {
        let Self { batch, index, account, locked_at, log_position } = self;
        RecentLock { batch: batch.clone(), index, account, locked_at, log_position }
    }
}

impl<B: Borrow<Arc<HashedBatch>>> RecentLock<B> {
    pub(crate) fn get_id(&self) -> TransferId {
        self.batch.borrow().ids[usize::from(self.index)]
    }

    pub fn get_transfer(&self) -> &SignedTransfer {
        &self.batch.borrow().batch.transfers[usize::from(self.index)]
    }
}

/// A keyed hash of a transfer id. Release 0.3.0 has stored only the first half, for which a sender that
/// knew the key could find two transfers with 2^64 hashes.
pub type Fingerprint = [u8; 32];

/// Random for each ledger, and stored in its snapshots. No result depends on its value.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FingerprintKey([u8; 16]);

impl FingerprintKey {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn compute_fingerprint(&self, id: &TransferId) -> Fingerprint {
        quorumpay_crypto::sha256(&[&self.0, &id.0])
    }
}

/// Recognizes the transfer that a slot is locked on, on any thread.
#[derive(Clone, Copy)]
pub enum LockedId {
    Recent(TransferId),
    Archived(FingerprintKey, Fingerprint),
}

impl LockedId {
    /// Compares the stored bytes only. A vote also requires that [`Self::is_truncated`] is false.
    #[inline]
    pub fn matches(&self, id: &TransferId) -> bool {
        match self {
            Self::Recent(locked_id) => locked_id == id,
            Self::Archived(key, fingerprint) => {
                key.compute_fingerprint(id).starts_with(get_stored_prefix(fingerprint))
            }
        }
    }

    /// Returns whether only half of the fingerprint is known, so that two transfers can match.
    #[inline]
    pub fn is_truncated(&self) -> bool {
        matches!(self, Self::Archived(_, all) if get_stored_prefix(all).len() < all.len())
    }
}

/// The entries of the lock archive that belong to an account's next slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArchivedSlot {
    pub is_abstaining: bool,
    /// Whether the transfer at `entry` is known to need no lock vote. Release 0.4.0 has not stored this.
    pub omits_lock_vote: bool,
    /// That of the transfer at `entry`.
    pub fingerprint: Fingerprint,
    /// The archive position of the transfer that was locked.
    pub entry: Option<LockPosition>,
    /// The archive positions of two conflicting transfers. A slot with an abstention always has
    /// them, and both are funded.
    pub proof: Option<[LockPosition; 2]>,
    /// The [`RecentLock::log_position`] before archiving, or 0. It only shortens reports, so it is
    /// not stored.
    pub log_position: LogPosition,
}

impl ArchivedSlot {
    /// Returns false if the slot has only a proof. It may then have a recent lock.
    pub fn is_locked(&self) -> bool {
        self.is_abstaining || self.entry.is_some()
    }

    /// Returns whether a report has to read the locked transfer to decide on its lock vote.
    pub fn may_need_lock_vote(&self) -> bool {
        self.locate_lock().is_some() && !self.omits_lock_vote
    }

    pub fn locate_lock(&self) -> Option<TransferLocation> {
        self.entry.filter(|_| !self.is_abstaining).map(TransferLocation::Archive)
    }

    /// Locates the locked transfer, or both transfers of an abstention.
    pub fn locate_reported_transfers(&self) -> Vec<TransferLocation> {
        match self.is_abstaining {
            true => self.locate_proof().into_iter().flatten().collect(),
            false => self.locate_lock().into_iter().collect(),
        }
    }

    pub fn locate_proof(&self) -> Option<[TransferLocation; 2]> {
        self.proof.map(|entries| entries.map(TransferLocation::Archive))
    }
}

/// Where a signed transfer is stored.
#[derive(Clone, Debug)]
pub enum TransferLocation {
    Memory(RecentLock),
    /// A position in the lock archive.
    Archive(LockPosition),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_first_half_is_a_match_only_for_the_fingerprint_of_an_earlier_release() {
        let (key, id) = (FingerprintKey([1; 16]), TransferId([2; 32]));
        let mut fingerprint = key.compute_fingerprint(&id);
        assert!(LockedId::Archived(key, fingerprint).matches(&id));
        fingerprint[16..].fill(1);
        assert!(!LockedId::Archived(key, fingerprint).matches(&id));
        fingerprint[16..].fill(0);
        assert!(LockedId::Archived(key, fingerprint).matches(&id));
        assert!(!LockedId::Archived(key, fingerprint).matches(&TransferId([3; 32])));
    }
}
