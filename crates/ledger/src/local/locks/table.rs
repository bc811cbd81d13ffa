//! The state of all locks, and every change to it.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Amount, LockPosition, LogPosition, NetworkId, SignedTransfer, Slot, Transfer, TransferId,
    compact::AccountIndex,
    compute_transfer_ids,
    recovery::{LockVote, TransferEntries},
};

use super::{
    archived::{AccountSet, ArchivedSlots},
    entries::EntryTable,
    expiries::ExpiryTable,
    late_credits::{LateCreditTable, LateCredits},
    packed::PackedSlot,
    recent::RecentLocks,
    slot::{ArchivedSlot, BorrowedLock, FingerprintKey, LockedId},
};
use crate::{
    format::{ConflictKind, LogEntry},
    local::change_log::ChangeLog,
    replicated::AccountStore,
    rules::LockState,
    table::Flag,
};

/// The outputs of the locks that one call archives: about a quarter of a millisecond of work.
const MAX_ARCHIVED_OUTPUTS: usize = 256;

/// Its methods take the accounts, because the annotations of their rows are this table's index.
pub struct LockTable {
    network_id: NetworkId,
    pub(super) recent: RecentLocks,
    pub fingerprint_key: FingerprintKey,
    archived: ArchivedSlots,
    /// Only an archived slot has entries.
    pub entries: EntryTable,
    /// Only an archived slot has these too.
    pub expiries: ExpiryTable,
    late_credits: LateCreditTable,
    /// The accounts with an archived slot, so that listing them scans no rows.
    archived_accounts: AccountSet,
    /// The keys of the recent locks that were taken after their slot's proof, whose key the row holds.
    displaced_keys: BTreeMap<AccountIndex, usize>,
    /// For a snapshot in progress: the earlier value of each archived slot that has changed.
    snapshot_copies: BTreeMap<AccountIndex, PackedSlot>,
    /// The number of archived slots that are not unlocked.
    archived_lock_count: u64,
    proof_count: u64,
    /// The number of archived slots that [`ArchivedSlot::may_need_lock_vote`].
    pub(super) lock_vote_candidate_count: u64,
    /// No slot has an entry of the lock archive before this. It is not stored.
    pub unreferenced_end: LockPosition,
}

impl LockTable {
    pub fn new(network_id: NetworkId) -> Self {
        Self {
            network_id,
            recent: RecentLocks::default(),
            fingerprint_key: FingerprintKey::generate(),
            archived: ArchivedSlots::default(),
            entries: EntryTable::default(),
            expiries: ExpiryTable::default(),
            late_credits: LateCreditTable::default(),
            archived_accounts: AccountSet::default(),
            displaced_keys: BTreeMap::new(),
            snapshot_copies: BTreeMap::new(),
            archived_lock_count: 0,
            proof_count: 0,
            lock_vote_candidate_count: 0,
            unreferenced_end: LockPosition::ZERO,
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

    pub fn list_late_credits(&mut self, now: Duration) -> Arc<LateCredits> {
        self.late_credits.list_credits(&self.recent, now)
    }

    /// Takes the outputs of a snapshot's archived locks from the lock archive. Until then, they are unbounded.
    pub fn load_late_credits(
        &mut self,
        accounts: &AccountStore,
        read_entry: impl Fn(LockPosition) -> Option<Transfer>,
    ) {
        let mut late_credits = mem::take(&mut self.late_credits);
        let get_balance = |account| accounts.get_table()[account].get_state().balance;
        late_credits.list_unlisted_locks(get_balance, |account| {
            let transfer = read_entry(self.get_archived_slot(accounts, account)?.entry?)?;
            // A stale entry of the archive has a valid checksum.
            let id = transfer.compute_id(&self.network_id);
            self.get_locked_id(accounts, account)?.matches(&id).then_some(transfer)
        });
        self.late_credits = late_credits;
    }

    /// Iterates over the accounts with an archived slot in order, from `start`.
    pub fn iter_archived_accounts(
        &self,
        start: AccountIndex,
    ) -> impl Iterator<Item = AccountIndex> {
        self.archived_accounts.iter_from(start)
    }

    #[inline]
    pub fn get_recent_lock(
        &self,
        accounts: &AccountStore,
        account: AccountIndex,
    ) -> Option<BorrowedLock<'_>> {
        let annotations = accounts.get_annotations(account);
        if !annotations.has_flag(Flag::HasRecentLock) {
            return None;
        }
        Some(self.recent.get_lock(match annotations.has_flag(Flag::HasArchivedSlot) {
            true => self.displaced_keys[&account],
            false => annotations.get_lock_key()?,
        }))
    }

    #[inline]
    pub fn get_archived_slot(
        &self,
        accounts: &AccountStore,
        account: AccountIndex,
    ) -> Option<ArchivedSlot> {
        Some(self.archived.get_slot(get_archived_key(accounts, account)?).unpack())
    }

    #[inline]
    pub fn is_locked(&self, accounts: &AccountStore, account: AccountIndex) -> bool {
        accounts.get_annotations(account).has_flag(Flag::HasRecentLock)
            || self.get_archived_slot(accounts, account).is_some_and(|slot| slot.is_locked())
    }

    /// Returns the state of the next slot of `account`, for a vote on the transfer `id`.
    #[inline]
    pub fn get_state(
        &self,
        accounts: &AccountStore,
        account: AccountIndex,
        id: &TransferId,
    ) -> LockState {
        if !self.is_locked(accounts, account) {
            return LockState::Unlocked;
        }
        match self.get_locked_id(accounts, account) {
            Some(locked_id) if !locked_id.matches(id) => LockState::LockedOnOther,
            Some(locked_id) if !locked_id.is_truncated() => LockState::LockedOnSame,
            _ => LockState::Abstaining,
        }
    }

    pub fn get_locked_id(
        &self,
        accounts: &AccountStore,
        account: AccountIndex,
    ) -> Option<LockedId> {
        if let Some(lock) = self.get_recent_lock(accounts, account) {
            return Some(LockedId::Recent(lock.get_id()));
        }
        let slot = self.get_archived_slot(accounts, account)?;
        slot.locate_lock().map(|_| LockedId::Archived(self.fingerprint_key, slot.fingerprint))
    }

    /// Locks the next slot of `lock.account`. The caller logs the lock.
    ///
    /// # Panics
    /// If the slot is not unlocked: an honest validator never accepts two transfers for a slot.
    #[inline]
    pub fn insert_lock(&mut self, accounts: &mut AccountStore, lock: BorrowedLock) {
        let account = lock.account;
        assert!(
            !self.is_locked(accounts, account),
            "the next slot of {account:?} is already locked"
        );
        let (key, mut row) = (self.recent.insert_lock(lock), accounts.get_local_mut(account));
        row.set_slot_used(true);
        let annotations = &mut row.annotations;
        annotations.set_flag(Flag::HasRecentLock);
        match annotations.has_flag(Flag::HasArchivedSlot) {
            true => _ = self.displaced_keys.insert(account, key),
            false => annotations.set_lock_key(Some(key)),
        }
    }

    /// Removes the lock, proof, abstention and entries of the slot of `account` that is being applied.
    #[inline]
    pub fn clear_slot(&mut self, accounts: &mut AccountStore, account: AccountIndex) {
        self.remove_recent_lock(accounts, account);
        if accounts.get_annotations(account).has_flag(Flag::MayBeStale) {
            let annotations = &mut accounts.get_account_mut(account).annotations;
            annotations.clear_flag(Flag::MayBeStale);
            annotations.clear_flag(Flag::IsAdmitted);
        }
        if accounts.get_annotations(account).has_flag(Flag::HasArchivedSlot) {
            self.remove_archived_slot(accounts, account);
            self.entries.take_slot(account);
            self.expiries.clear_slot(account);
            self.late_credits.remove_lock(account);
        }
    }

    /// Flags each account that is locked or cancelled now as [`Flag::MayBeStale`]. Snapshots store that flag, so one
    /// in progress gets a copy of the row. `requires_proof` omits the accounts without an equivocation proof.
    pub fn withhold_locked_accounts(&self, accounts: &mut AccountStore, requires_proof: bool) {
        for account in self.expiries.iter_cancelled_accounts() {
            accounts.get_account_mut(account).annotations.set_flag(Flag::MayBeStale);
        }
        let recent = self.iter_recent_locks().map(|lock| lock.account);
        for account in self.iter_archived_accounts(AccountIndex(0)).chain(recent) {
            let is_skipped =
                requires_proof && !accounts.get_annotations(account).has_flag(Flag::HasProof);
            if !is_skipped && self.is_locked(accounts, account) {
                accounts.get_account_mut(account).annotations.set_flag(Flag::MayBeStale);
            }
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
        self.late_credits.release_expired_list(now);
        let mut output_count = 0;
        while let Some(lock) = self.recent.find_due_lock(now) {
            if output_count >= MAX_ARCHIVED_OUTPUTS {
                return true;
            }
            output_count += lock.get_transfer().transfer.count_outputs();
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
        if self.restore_conflict(accounts, log, &transfers, kind) {
            log.append_entry(&LogEntry::Conflict { transfers, kind });
        }
    }

    /// [`Self::store_conflict`] without its log entry. Returns whether it has changed the slot.
    pub fn restore_conflict(
        &mut self,
        accounts: &mut AccountStore,
        log: &mut ChangeLog,
        transfers: &[SignedTransfer],
        kind: ConflictKind,
    ) -> bool {
        let Some(slot) = transfers.first().map(|signed| signed.transfer.get_slot()) else {
            return false;
        };
        let Some(account) = accounts.get_table().find(&slot.sender) else { return false };
        // A report holds the proof of an abstention instead of the lock, and its receiver ignores
        // unfunded transfers. So an abstention replaces an earlier proof, which anyone can submit.
        let is_known = |archived: ArchivedSlot| match kind {
            ConflictKind::Abstention => archived.is_abstaining,
            ConflictKind::Proof => archived.proof.is_some(),
        };
        if accounts.get_table()[account].get_next_sequence() != slot.sequence
            || self.get_archived_slot(accounts, account).is_some_and(is_known)
        {
            return false;
        }
        let locked_id = self.get_locked_id(accounts, account);
        let ids =
            compute_transfer_ids(&self.network_id, transfers.iter().map(|signed| &signed.transfer));
        let mut rivals = Vec::from_iter(ids.into_iter().zip(transfers));
        rivals.retain(|(id, _)| !locked_id.is_some_and(|locked_id| locked_id.matches(id)));
        // A truncated fingerprint refuses even the locked transfer, which is no proof.
        // Nor is a single transfer that a revocation has refused.
        if rivals.len() + usize::from(self.is_locked(accounts, account)) < 2 {
            return false;
        }
        self.archive_recent_lock(accounts, log, account);
        // The locks of an equivocator may never end, and must not delay its recipients' refusals.
        self.late_credits.remove_lock(account);
        let mut archived = self.get_archived_slot(accounts, account).unwrap_or_default();
        let mut entries = Vec::from_iter(archived.entry);
        for (id, transfer) in rivals.into_iter().take(2 - entries.len()) {
            entries.push(log.archive_transfer(id, transfer));
        }
        archived.proof = entries.try_into().ok();
        archived.is_abstaining |= kind == ConflictKind::Abstention;
        self.set_archived_slot(accounts, account, pack_slot(&archived));
        true
    }

    /// Returns the sender's account, if `slot` is next and locked.
    pub fn find_locked_account(
        &self,
        accounts: &AccountStore,
        slot: &Slot,
    ) -> Option<AccountIndex> {
        accounts.get_table().find(&slot.sender).filter(|account| {
            accounts.get_table()[*account].get_next_sequence() == slot.sequence
                && self.is_locked(accounts, *account)
        })
    }

    /// Returns whether the slot of `account` was locked on the transfer `id`, or has entries of it.
    pub fn has_transfer(
        &self,
        accounts: &AccountStore,
        account: AccountIndex,
        id: &TransferId,
    ) -> bool {
        let has_fingerprint = |slot: ArchivedSlot| {
            slot.entry.is_some() && slot.fingerprint == self.fingerprint_key.compute_fingerprint(id)
        };
        self.get_recent_lock(accounts, account).is_some_and(|lock| lock.get_id() == *id)
            || self.get_archived_slot(accounts, account).is_some_and(has_fingerprint)
            || self.entries.iter_transfers(account).any(|stored| stored.id == *id)
    }

    /// Adds `offered` to its slot, if that is next and locked, and if the slot has the transfer or `offered`
    /// has a funded one. Returns whether it did. The caller logs the change.
    pub fn insert_entries(
        &mut self,
        accounts: &mut AccountStore,
        log: &mut ChangeLog,
        offered: &TransferEntries,
    ) -> bool {
        let TransferEntries { slot, transfer_id, transfer, entries } = offered;
        let Some(account) = self.find_locked_account(accounts, slot) else { return false };
        let balance = accounts.get_table()[account].get_state().balance;
        let position = match transfer {
            _ if self.has_transfer(accounts, account, transfer_id) => None,
            Some(signed) if signed.transfer.get_total() <= balance => {
                Some(log.archive_transfer(*transfer_id, signed))
            }
            _ => return false,
        };
        self.archive_recent_lock(accounts, log, account);
        self.entries.insert_entries(account, *transfer_id, position, entries);
        true
    }

    /// Takes a slot of a snapshot, which lacks the outputs of its lock. See [`Self::load_late_credits`].
    pub fn load_archived_slot(
        &mut self,
        accounts: &mut AccountStore,
        account: AccountIndex,
        packed: PackedSlot,
    ) {
        let slot = packed.unpack();
        if slot.is_locked() && slot.proof.is_none() {
            self.late_credits.insert_unlisted_lock(account, Amount(u64::MAX));
        }
        self.set_archived_slot(accounts, account, packed);
    }

    pub fn set_archived_slot(
        &mut self,
        accounts: &mut AccountStore,
        account: AccountIndex,
        packed: PackedSlot,
    ) {
        self.remove_archived_slot(accounts, account);
        self.archived_accounts.insert(account);
        let mut row = accounts.get_local_mut(account);
        row.set_slot_used(true);
        let (annotations, slot) = (&mut row.annotations, packed.unpack());
        if let Some(recent_key) = annotations.get_lock_key() {
            self.displaced_keys.insert(account, recent_key);
        }
        annotations.set_lock_key(Some(self.archived.insert_slot(packed)));
        annotations.set_flag(Flag::HasArchivedSlot);
        if slot.proof.is_some() {
            annotations.set_flag(Flag::HasProof);
            self.proof_count += 1;
        }
        self.archived_lock_count += u64::from(slot.is_locked());
        self.lock_vote_candidate_count += u64::from(slot.may_need_lock_vote());
    }

    /// Returns the archived slot that `account` had at the start of the snapshot in progress. The
    /// scan is visiting its row, and that row has [`Flag::HasArchivedSlot`] and `key`.
    pub fn get_snapshot_slot(&self, account: AccountIndex, key: usize) -> PackedSlot {
        let packed = self
            .snapshot_copies
            .get(&account)
            .copied()
            .unwrap_or_else(|| self.archived.get_slot(key));
        pack_slot(&ArchivedSlot { log_position: LogPosition::ZERO, ..packed.unpack() })
    }

    /// Frees the copies, once the scan has visited every row that has changed.
    pub fn clear_snapshot_copies(&mut self) {
        self.snapshot_copies.clear();
    }

    /// Every change to an archived slot starts here. A snapshot stores the slot beside its account,
    /// so a snapshot in progress gets a copy of both.
    fn remove_archived_slot(&mut self, accounts: &mut AccountStore, account: AccountIndex) {
        let (key, is_scanning) = (get_archived_key(accounts, account), accounts.is_scanning());
        let annotations = &mut accounts.get_account_mut(account).annotations;
        let Some(key) = key else { return };
        annotations.set_lock_key(None);
        annotations.clear_flag(Flag::HasArchivedSlot);
        annotations.clear_flag(Flag::HasProof);
        self.archived_accounts.remove(account);
        let packed = self.archived.remove_slot(key);
        self.archived_lock_count -= u64::from(packed.unpack().is_locked());
        self.lock_vote_candidate_count -= u64::from(packed.unpack().may_need_lock_vote());
        self.proof_count -= u64::from(packed.unpack().proof.is_some());
        if is_scanning {
            self.snapshot_copies.entry(account).or_insert(packed);
        }
    }

    #[inline]
    fn remove_recent_lock(&mut self, accounts: &mut AccountStore, account: AccountIndex) {
        if !accounts.get_annotations(account).has_flag(Flag::HasRecentLock) {
            return;
        }
        let annotations = &mut accounts.get_local_mut(account).annotations;
        annotations.clear_flag(Flag::HasRecentLock);
        let mut key = annotations.get_lock_key();
        match annotations.has_flag(Flag::HasArchivedSlot) {
            true => key = self.displaced_keys.remove(&account),
            false => annotations.set_lock_key(None),
        }
        self.recent.remove_lock(key.expect("a recent lock has a key"));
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
            is_abstaining: false,
            omits_lock_vote: !LockVote::is_needed(&lock.get_transfer().transfer),
            fingerprint: self.fingerprint_key.compute_fingerprint(&lock.get_id()),
            entry: Some(log.archive_transfer(lock.get_id(), lock.get_transfer())),
            // A slot that was archived while unlocked holds a proof, which stays as it is.
            proof: self.get_archived_slot(accounts, account).and_then(|slot| slot.proof),
            log_position: lock.log_position,
        };
        if slot.proof.is_none() {
            let lock = lock.into_owned();
            self.late_credits.insert_lock(account, &lock.get_transfer().transfer);
        }
        self.remove_recent_lock(accounts, account);
        self.set_archived_slot(accounts, account, pack_slot(&slot));
    }
}

#[inline]
fn get_archived_key(accounts: &AccountStore, account: AccountIndex) -> Option<usize> {
    let annotations = accounts.get_annotations(account);
    annotations.get_lock_key().filter(|_| annotations.has_flag(Flag::HasArchivedSlot))
}

pub(super) fn pack_slot(slot: &ArchivedSlot) -> PackedSlot {
    PackedSlot::new(slot)
        .expect("the table archives a proof after the lock, or as consecutive entries")
}
