//! Locks, equivocation proofs and abstentions. Each belongs to its account's next slot, and ends
//! only when a certificate for that slot is applied.
//!
//! Nearly every lock ends within milliseconds, so a **recent** lock only points into its batch. One
//! that outlasts [`MAX_RECENT_AGE`], or meets a conflict, moves to the lock archive on disk, and
//! memory keeps its id and entry number.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Batch, EquivocationProof, NetworkId, RecordId, SignedTransfer, Transfer, TransferId, codec,
    compute_transfer_ids, recovery::ArchiveCursor,
};

use slab::Slab;

use crate::{
    AccountIndex, ArchiveEntry, Ledger,
    log::{FORMAT_VERSION, LogEntry},
    table::Flag,
};

/// Several wide-area round trips, after which the batch's memory should be freed.
const MAX_RECENT_AGE: Duration = Duration::from_secs(1);
/// Locks archived in one call: about a millisecond of work.
const MAX_ARCHIVED_PER_CALL: usize = 2048;

/// A batch and the id of each of its transfers.
#[derive(Debug)]
pub struct Proposal {
    pub batch: Arc<Batch>,
    pub ids: Vec<TransferId>,
}

impl Proposal {
    pub fn new(batch: Arc<Batch>, network_id: &NetworkId) -> Arc<Self> {
        Arc::new(Self { ids: batch.compute_ids(network_id), batch })
    }

    pub(crate) fn iter_transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.batch.transfers.iter().map(|signed| &signed.transfer)
    }
}

/// A lock that points into its batch.
#[derive(Clone, Debug)]
pub struct RecentLock {
    proposal: Arc<Proposal>,
    position: u16,
    pub(crate) account: AccountIndex,
    locked_at: Duration,
    /// The log position of the first vote for it, or 0 if it predates the last start.
    pub(crate) log_position: u64,
}

impl RecentLock {
    fn get_id(&self) -> TransferId {
        self.proposal.ids[usize::from(self.position)]
    }

    pub fn get_transfer(&self) -> &SignedTransfer {
        &self.proposal.batch.transfers[usize::from(self.position)]
    }
}

/// What a validator may accept for a slot.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum LockState {
    #[default]
    Unlocked,
    Locked(TransferId),
    /// Recovery found conflicting locks, and this validator may have voted for either.
    Abstaining,
}

/// The entries of the lock archive that belong to an account's next slot.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ArchivedSlot {
    /// A recent lock takes precedence over `Unlocked`.
    pub state: LockState,
    /// The transfer that was locked.
    pub entry: Option<u64>,
    /// Two conflicting transfers. A slot with an abstention always has them, and both are funded.
    pub proof: Option<[u64; 2]>,
    /// That of the recent lock, or 0. It only shortens reports, so a restart may forget it.
    #[borsh(skip)]
    pub log_position: u64,
}

impl ArchivedSlot {
    pub fn locate_lock(&self) -> Option<TransferLocation> {
        self.entry.filter(|_| self.state != LockState::Abstaining).map(TransferLocation::Archive)
    }

    pub fn locate_proof(&self) -> Option<[TransferLocation; 2]> {
        self.proof.map(|entries| entries.map(TransferLocation::Archive))
    }
}

/// Where a signed transfer is kept.
#[derive(Clone, Debug)]
pub enum TransferLocation {
    Memory(RecentLock),
    /// An entry number of the lock archive.
    Archive(u64),
}

#[derive(Default)]
pub(crate) struct Locks {
    /// Each account holds its key. Freed keys are reused first, so the live entries stay cached.
    pub recent: Slab<RecentLock>,
    pub archived: BTreeMap<AccountIndex, ArchivedSlot>,
    /// The end of the lock archive, with a chain hash over the transfer ids of its entries.
    pub archive: ArchiveCursor,
    /// The number of archived slots that are not unlocked.
    pub archived_lock_count: u64,
    pub proof_count: u64,
}

impl Locks {
    /// Replaces the archived slot of `account`, and keeps the counts.
    fn set_archived(&mut self, account: AccountIndex, slot: Option<ArchivedSlot>) {
        let previous = match slot {
            Some(slot) => self.archived.insert(account, slot),
            None => self.archived.remove(&account),
        };
        let count_locks = |slot: Option<ArchivedSlot>| {
            u64::from(slot.is_some_and(|slot| slot.state != LockState::Unlocked))
        };
        let count_proofs =
            |slot: Option<ArchivedSlot>| u64::from(slot.is_some_and(|slot| slot.proof.is_some()));
        self.archived_lock_count =
            self.archived_lock_count + count_locks(slot) - count_locks(previous);
        self.proof_count = self.proof_count + count_proofs(slot) - count_proofs(previous);
    }
}

impl Ledger {
    #[inline]
    pub(crate) fn get_recent_lock(&self, account: AccountIndex) -> Option<&RecentLock> {
        self.accounts[account].get_recent_lock().map(|key| &self.locks.recent[key])
    }

    #[inline]
    pub(crate) fn get_archived_slot(&self, account: AccountIndex) -> Option<ArchivedSlot> {
        let is_archived = self.accounts[account].has_flag(Flag::HasArchivedSlot);
        is_archived.then(|| self.locks.archived[&account])
    }

    #[inline]
    pub(crate) fn get_lock_state(&self, account: AccountIndex) -> LockState {
        match self.get_recent_lock(account) {
            Some(lock) => LockState::Locked(lock.get_id()),
            None => self.get_archived_slot(account).map_or(LockState::Unlocked, |slot| slot.state),
        }
    }

    /// Locks the unlocked next slot of `account` on a transfer of `proposal`. The caller logs it.
    #[inline]
    pub(crate) fn insert_lock(
        &mut self,
        account: AccountIndex,
        proposal: &Arc<Proposal>,
        position: usize,
        now: Duration,
        log_position: u64,
    ) {
        let lock = RecentLock {
            proposal: proposal.clone(),
            position: position as u16,
            account,
            locked_at: now,
            log_position,
        };
        self.accounts[account].replace_recent_lock(Some(self.locks.recent.insert(lock)));
    }

    #[inline]
    fn take_recent_lock(&mut self, account: AccountIndex) -> Option<RecentLock> {
        self.accounts[account].replace_recent_lock(None).map(|key| self.locks.recent.remove(key))
    }

    /// Forgets everything about the slot of `account` that is being applied.
    #[inline]
    pub(crate) fn release_slot(&mut self, account: AccountIndex) {
        self.take_recent_lock(account);
        self.accounts[account].take_flag(Flag::MayBeStale);
        if self.accounts[account].take_flag(Flag::HasArchivedSlot) {
            self.accounts[account].take_flag(Flag::HasProof);
            self.locks.set_archived(account, None);
        }
    }

    /// Withholds the state of each account that is locked now, until its slot is applied or has an
    /// equivocation proof. A slot that only a lost disk had applied comes back as a lock, and a read
    /// must not show its sequence going backwards before relays have completed it again.
    pub fn withhold_locked_accounts(&mut self) {
        let archived = self.locks.archived.iter().filter(|(_, slot)| slot.proof.is_none());
        let recent = self.locks.recent.iter().map(|(_, lock)| lock.account);
        for account in archived.map(|(account, _)| *account).chain(recent) {
            self.accounts[account].set_flag(Flag::MayBeStale);
        }
    }

    /// Moves old locks to the lock archive, and returns whether more are due. It needs no log
    /// entry: after a restart they are recent again.
    pub fn archive_old_locks(&mut self, now: Duration) -> bool {
        let old =
            self.locks.recent.iter().filter(|(_, lock)| lock.locked_at + MAX_RECENT_AGE <= now);
        let mut old: Vec<_> = old.map(|(_, lock)| (lock.locked_at, lock.account)).collect();
        let has_more = old.len() > MAX_ARCHIVED_PER_CALL;
        if has_more {
            old.select_nth_unstable(MAX_ARCHIVED_PER_CALL);
            old.truncate(MAX_ARCHIVED_PER_CALL);
        }
        old.sort_unstable();
        old.into_iter().for_each(|(_, account)| self.archive_recent_lock(account));
        self.locks.recent.shrink_to_fit();
        has_more
    }

    fn archive_recent_lock(&mut self, account: AccountIndex) {
        let Some(lock) = self.take_recent_lock(account) else { return };
        let (id, state) = (lock.get_id(), LockState::Locked(lock.get_id()));
        let entry = self.append_lock_entry(id, lock.get_transfer());
        // A slot that was archived while unlocked holds a proof, which stays as it is.
        let proof = self.get_archived_slot(account).and_then(|slot| slot.proof);
        let (entry, log_position) = (Some(entry), lock.log_position);
        self.set_archived_slot(account, ArchivedSlot { state, entry, proof, log_position });
    }

    fn append_lock_entry(&mut self, id: TransferId, transfer: &SignedTransfer) -> u64 {
        let payload = codec::encode(&(FORMAT_VERSION, transfer));
        let archive = &mut self.locks.archive;
        archive.advance(&RecordId(id.0));
        self.changes.locks.push(ArchiveEntry { id: id.0, chain: archive.chain.0, payload });
        archive.record_count - 1
    }

    pub(crate) fn set_archived_slot(&mut self, account: AccountIndex, slot: ArchivedSlot) {
        self.save_for_snapshot(account);
        self.accounts[account].set_flag(Flag::HasArchivedSlot);
        match slot.proof {
            Some(_) => self.accounts[account].set_flag(Flag::HasProof),
            None => drop(self.accounts[account].take_flag(Flag::HasProof)),
        }
        self.locks.set_archived(account, Some(slot));
    }

    /// Returns the proofs whose slot is next and has none yet, each with the id that it is locked on.
    pub fn select_new_proofs(
        &self,
        proofs: Vec<EquivocationProof>,
    ) -> Vec<(EquivocationProof, Option<TransferId>)> {
        let senders = self.accounts.find_many(proofs.iter().map(|proof| &proof.get_slot().sender));
        let select_proof = |(proof, sender): (EquivocationProof, Option<AccountIndex>)| {
            let account = &self.accounts[sender?];
            if account.next_sequence != proof.get_slot().sequence
                || account.has_flag(Flag::HasProof)
            {
                return None;
            }
            match self.get_lock_state(sender?) {
                LockState::Locked(id) => Some((proof, Some(id))),
                LockState::Unlocked | LockState::Abstaining => Some((proof, None)),
            }
        };
        proofs.into_iter().zip(senders).filter_map(select_proof).collect()
    }

    /// Stores a proof, if its slot is next and has none yet. `transfers` have verified signatures, and
    /// omit the one that the slot is locked on.
    pub fn store_proof(&mut self, transfers: Vec<SignedTransfer>) {
        self.store_conflict(transfers, false);
    }

    /// Stores a proof from `transfers`: two that conflict, or one that conflicts with the lock.
    /// With `abstains`, the validator accepts nothing more for the slot.
    pub(crate) fn store_conflict(&mut self, transfers: Vec<SignedTransfer>, abstains: bool) {
        let Some(slot) = transfers.first().map(|signed| *signed.transfer.get_slot()) else {
            return;
        };
        let account = self.accounts.find(&slot.sender);
        let Some(account) = account.filter(|a| self.accounts[*a].next_sequence == slot.sequence)
        else {
            return;
        };
        // A report holds the proof of an abstention in place of the lock, and its receiver ignores
        // unfunded transfers. So an abstention replaces an earlier proof, which anyone can submit.
        let is_known = |slot: ArchivedSlot| match abstains {
            true => slot.state == LockState::Abstaining,
            false => slot.proof.is_some(),
        };
        if self.get_archived_slot(account).is_some_and(is_known) {
            return;
        }
        self.archive_recent_lock(account);
        let mut archived = self.get_archived_slot(account).unwrap_or_default();
        let ids =
            compute_transfer_ids(self.network.get_id(), transfers.iter().map(|s| &s.transfer));
        let others = ids.into_iter().zip(&transfers);
        let others = others.filter(|(id, _)| archived.state != LockState::Locked(*id));
        let others = others.map(|(id, transfer)| self.append_lock_entry(id, transfer));
        let entries: Vec<u64> = archived.entry.into_iter().chain(others).take(2).collect();
        archived.proof = entries.try_into().ok();
        if abstains {
            archived.state = LockState::Abstaining;
        }
        self.set_archived_slot(account, archived);
        self.changes.append_entry(&LogEntry::Conflict { transfers, abstains });
    }
}
