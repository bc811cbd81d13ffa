//! The state of all locks, and every change to it.

use std::{collections::BTreeMap, time::Duration};

use quorumpay_protocol::{NetworkId, SignedTransfer, compact::AccountIndex, compute_transfer_ids};

use super::{
    recent::RecentLocks,
    slot::{ArchivedSlot, BorrowedLock},
};
use crate::{
    format::{ConflictKind, LogEntry},
    local::change_log::ChangeLog,
    replicated::AccountStore,
    rules::LockState,
    table::{Annotations, Flag},
};

/// The outputs of the locks that one call archives: about a quarter of a millisecond of work.
const MAX_ARCHIVED_OUTPUTS: usize = 512;

/// Its methods take the accounts, because the annotations of their rows are this table's index.
pub struct LockTable {
    network_id: NetworkId,
    pub(super) recent: RecentLocks,
    archived: BTreeMap<AccountIndex, ArchivedSlot>,
    /// For a snapshot in progress: the earlier value of each archived slot that has changed.
    snapshot_copies: BTreeMap<AccountIndex, ArchivedSlot>,
    /// The number of archived slots that are not unlocked.
    archived_lock_count: u64,
    proof_count: u64,
}

impl LockTable {
    pub fn new(network_id: NetworkId) -> Self {
        Self {
            network_id,
            recent: RecentLocks::default(),
            archived: BTreeMap::new(),
            snapshot_copies: BTreeMap::new(),
            archived_lock_count: 0,
            proof_count: 0,
        }
    }

    pub fn get_lock_count(&self) -> u64 {
        self.recent.len() as u64 + self.archived_lock_count
    }

    pub fn get_proof_count(&self) -> u64 {
        self.proof_count
    }

    pub fn iter_recent_locks(&self) -> impl Iterator<Item = BorrowedLock<'_>> {
        self.recent.iter()
    }

    /// Iterates over the archived slots in account order, from `start`.
    pub fn iter_archived_slots(
        &self,
        start: AccountIndex,
    ) -> impl Iterator<Item = (&AccountIndex, &ArchivedSlot)> {
        self.archived.range(start..)
    }

    #[inline]
    pub fn get_recent_lock(
        &self,
        accounts: &AccountStore,
        account: AccountIndex,
    ) -> Option<BorrowedLock<'_>> {
        accounts.get_annotations(account).get_recent_lock_key().map(|key| self.recent.get_lock(key))
    }

    #[inline]
    pub fn get_archived_slot(
        &self,
        accounts: &AccountStore,
        account: AccountIndex,
    ) -> Option<&ArchivedSlot> {
        let is_archived = accounts.get_annotations(account).has_flag(Flag::HasArchivedSlot);
        is_archived.then(|| &self.archived[&account])
    }

    #[inline]
    pub fn get_state(&self, accounts: &AccountStore, account: AccountIndex) -> LockState {
        if let Some(lock) = self.get_recent_lock(accounts, account) {
            return LockState::Locked(lock.get_id());
        }
        self.get_archived_slot(accounts, account).map_or(LockState::Unlocked, |slot| slot.state)
    }

    /// Locks the next slot of `lock.account`. The caller logs the lock.
    ///
    /// # Panics
    /// If the slot is not unlocked: an honest validator never accepts two transfers for a slot.
    #[inline]
    pub fn insert_lock(&mut self, accounts: &mut AccountStore, lock: BorrowedLock) {
        let account = lock.account;
        assert!(
            matches!(self.get_state(accounts, account), LockState::Unlocked),
            "the next slot of {account:?} is already locked"
        );
        accounts
            .get_annotations_mut(account)
            .set_recent_lock_key(Some(self.recent.insert_lock(lock)));
    }

    /// Removes the lock, proof and abstention of the slot of `account` that is being applied.
    #[inline]
    pub fn clear_slot(&mut self, accounts: &mut AccountStore, account: AccountIndex) {
        let annotations = accounts.get_annotations_mut(account);
        self.remove_recent_lock(annotations);
        annotations.clear_flag(Flag::MayBeStale);
        if annotations.has_flag(Flag::HasArchivedSlot) {
            self.remove_archived_slot(accounts, account);
        }
    }

    /// Flags each account that is locked now and has no proof as [`Flag::MayBeStale`].
    pub fn withhold_locked_accounts(&self, accounts: &mut AccountStore) {
        let archived = self.archived.iter().filter(|(_, slot)| slot.proof.is_none());
        let recent = self.iter_recent_locks().map(|lock| lock.account);
        for account in archived.map(|(account, _)| *account).chain(recent) {
            accounts.get_annotations_mut(account).set_flag(Flag::MayBeStale);
        }
    }

    /// Archives the oldest locks that are due, and returns whether more are.
    /// It needs no log entry: after a restart they are recent again.
    pub fn archive_old_locks(
        &mut self,
        accounts: &mut AccountStore,
        log: &mut ChangeLog,
        now: Duration,
    ) -> bool {
        let mut output_count = 0;
        while let Some(lock) = self.recent.find_due_lock(now) {
            if output_count >= MAX_ARCHIVED_OUTPUTS {
                return true;
            }
            output_count += lock.get_transfer().transfer.get_outputs().len();
            let account = lock.account;
            self.archive_recent_lock(accounts, log, account);
        }
        self.recent.shrink_to_fit();
        false
    }

    /// Stores a proof from `transfers`: two that conflict, or one that conflicts with the lock. It
    /// does nothing unless their slot is next and has no conflict of this `kind` yet.
    pub fn store_conflict(
        &mut self,
        accounts: &mut AccountStore,
        log: &mut ChangeLog,
        transfers: Vec<SignedTransfer>,
        kind: ConflictKind,
    ) {
        let Some(slot) = transfers.first().map(|signed| signed.transfer.get_slot()) else { return };
        let Some(account) = accounts.get_table().find(&slot.sender) else { return };
        // A report holds the proof of an abstention instead of the lock, and its receiver ignores
        // unfunded transfers. So an abstention replaces an earlier proof, which anyone can submit.
        let is_known = |archived: &ArchivedSlot| match kind {
            ConflictKind::Abstention => archived.state == LockState::Abstaining,
            ConflictKind::Proof => archived.proof.is_some(),
        };
        if accounts.get_table()[account].get_next_sequence() != slot.sequence
            || self.get_archived_slot(accounts, account).is_some_and(is_known)
        {
            return;
        }
        self.archive_recent_lock(accounts, log, account);
        let mut archived = self.get_archived_slot(accounts, account).copied().unwrap_or_default();
        let ids =
            compute_transfer_ids(&self.network_id, transfers.iter().map(|signed| &signed.transfer));
        let mut entries = Vec::from_iter(archived.entry);
        for (id, transfer) in ids.into_iter().zip(&transfers) {
            if entries.len() < 2 && archived.state != LockState::Locked(id) {
                entries.push(log.archive_transfer(id, transfer));
            }
        }
        archived.proof = entries.try_into().ok();
        if kind == ConflictKind::Abstention {
            archived.state = LockState::Abstaining;
        }
        self.set_archived_slot(accounts, account, archived);
        log.append_entry(&LogEntry::Conflict { transfers, kind });
    }

    pub fn set_archived_slot(
        &mut self,
        accounts: &mut AccountStore,
        account: AccountIndex,
        slot: ArchivedSlot,
    ) {
        self.remove_archived_slot(accounts, account);
        let annotations = accounts.get_annotations_mut(account);
        annotations.set_flag(Flag::HasArchivedSlot);
        if slot.proof.is_some() {
            annotations.set_flag(Flag::HasProof);
            self.proof_count += 1;
        }
        self.archived_lock_count += u64::from(slot.state != LockState::Unlocked);
        self.archived.insert(account, slot);
    }

    /// Returns the archived slot that `account` had at the start of the snapshot in progress. The
    /// scan is visiting its row, and that row has [`Flag::HasArchivedSlot`].
    pub fn get_snapshot_slot(&self, account: AccountIndex) -> ArchivedSlot {
        *self.snapshot_copies.get(&account).unwrap_or_else(|| &self.archived[&account])
    }

    /// Frees the copies, once the scan has visited every row that has changed.
    pub fn clear_snapshot_copies(&mut self) {
        self.snapshot_copies.clear();
    }

    /// Every change to an archived slot starts here. A snapshot stores the slot beside its account,
    /// so a snapshot in progress gets a copy of both.
    fn remove_archived_slot(&mut self, accounts: &mut AccountStore, account: AccountIndex) {
        let annotations = &mut accounts.get_account_mut(account).annotations;
        annotations.clear_flag(Flag::HasArchivedSlot);
        annotations.clear_flag(Flag::HasProof);
        let Some(slot) = self.archived.remove(&account) else { return };
        self.archived_lock_count -= u64::from(slot.state != LockState::Unlocked);
        self.proof_count -= u64::from(slot.proof.is_some());
        if accounts.is_scanning() {
            self.snapshot_copies.entry(account).or_insert(slot);
        }
    }

    #[inline]
    fn remove_recent_lock(&mut self, annotations: &mut Annotations) {
        if let Some(key) = annotations.get_recent_lock_key() {
            annotations.set_recent_lock_key(None);
            self.recent.remove_lock(key);
        }
    }

    fn archive_recent_lock(
        &mut self,
        accounts: &mut AccountStore,
        log: &mut ChangeLog,
        account: AccountIndex,
    ) {
        let Some(lock) = self.get_recent_lock(accounts, account) else {
            return;
        };
        let slot = ArchivedSlot {
            state: LockState::Locked(lock.get_id()),
            entry: Some(log.archive_transfer(lock.get_id(), lock.get_transfer())),
            // A slot that was archived while unlocked holds a proof, which stays as it is.
            proof: self.get_archived_slot(accounts, account).and_then(|slot| slot.proof),
            log_position: lock.log_position,
        };
        self.remove_recent_lock(accounts.get_annotations_mut(account));
        self.set_archived_slot(accounts, account, slot);
    }
}
