//! The two representations of a slot's lock.

use std::{borrow::Borrow, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    LockPosition, LogPosition, SignedTransfer, TransferId, compact::AccountIndex,
};

use crate::{batch::HashedBatch, rules::LockState};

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

/// The entries of the lock archive that belong to an account's next slot.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct ArchivedSlot {
    /// A recent lock takes precedence over `Unlocked`.
    pub state: LockState,
    /// The archive position of the transfer that was locked.
    pub entry: Option<LockPosition>,
    /// The archive positions of two conflicting transfers. A slot with an abstention always has
    /// them, and both are funded.
    pub proof: Option<[LockPosition; 2]>,
    /// The [`RecentLock::log_position`] before archiving, or 0. It only shortens reports, so it is
    /// not stored.
    #[borsh(skip)]
    pub log_position: LogPosition,
}

impl ArchivedSlot {
    pub fn locate_lock(&self) -> Option<TransferLocation> {
        self.entry.filter(|_| self.state != LockState::Abstaining).map(TransferLocation::Archive)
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
