//! Queries that join the locks with the accounts.

use std::cmp::Ordering;

use quorumpay_protocol::{
    AccountState, Address, Amount, EquivocationProof, LockPosition, LogPosition, NetworkId,
    Sequence, SignedTransfer, Slot, TransferId,
    compact::AccountIndex,
    recovery::{LockVote, TransferEntries},
};

use super::{
    entries::SlotEntries,
    slot::{ArchivedSlot, LockedId, TransferLocation},
    table::LockTable,
};
use crate::{
    replicated::AccountStore,
    table::{Account, Flag, PREFETCH_GROUP_LENGTH},
};

/// Archived slots that one page of locks scans: about 1 ms of work, at two cache misses each.
const MAX_SCANNED_SLOTS: usize = 1 << 13;

/// Accounts with the locations of their reported transfers, and the start of the next page.
type LockPage = (Vec<(AccountIndex, Vec<TransferLocation>)>, Option<AccountIndex>);

/// One slot, with the location of each signed transfer that the validator holds for it.
#[derive(Clone, Debug)]
pub enum SlotLocation {
    Applied,
    SequenceGap,
    Open { lock: Option<TransferLocation>, proof: Option<[TransferLocation; 2]> },
}

/// What memory retains of a lock or an abstention.
pub struct LockIdentity {
    pub slot: Slot,
    /// `None` for an abstention.
    pub locked_id: Option<LockedId>,
    balance: Amount,
}

impl LockIdentity {
    /// Returns whether a recovery that adopts `transfers` gets this lock, or abstains too. A stale entry
    /// of the lock archive has a valid checksum and signature, and a recovery ignores unfunded transfers.
    pub fn matches_transfers(&self, network_id: &NetworkId, transfers: &[SignedTransfer]) -> bool {
        let compute_id = |signed: &SignedTransfer| signed.transfer.compute_id(network_id);
        transfers.iter().all(|signed| self.accepts_transfer(network_id, signed))
            && match (self.locked_id, transfers) {
                (Some(_), [_]) => true,
                (None, [first, second]) => compute_id(first) != compute_id(second),
                _ => false,
            }
    }

    /// Returns whether `signed` is the lock, or can be one of the two transfers of the abstention.
    pub fn accepts_transfer(&self, network_id: &NetworkId, signed: &SignedTransfer) -> bool {
        let transfer = &signed.transfer;
        *transfer.get_slot() == self.slot
            && transfer.get_total() <= self.balance
            && self.locked_id.is_none_or(|id| id.matches(&transfer.compute_id(network_id)))
    }
}

/// Read-only access to a ledger's locks and proofs.
#[derive(Clone, Copy)]
pub struct LockReader<'a> {
    pub(crate) locks: &'a LockTable,
    pub(crate) accounts: &'a AccountStore,
}

impl LockReader<'_> {
    /// Returns the states for a client's read. That of an account whose lock a recovery has inherited is
    /// [`AccountState::new_withheld`]. See [`crate::Ledger::set_recovering`].
    pub fn read_public_accounts(&self, addresses: &[Address]) -> Vec<AccountState> {
        let table = self.accounts.get_table();
        let read_state = |account: &Account| account.get_view().get_public_state();
        let states = table.read_many(&table.find_many(addresses), read_state);
        states.into_iter().map(Option::unwrap_or_default).collect()
    }

    /// Returns whether recent locks keep so much memory that they are archived early.
    pub fn exceeds_memory_bound(&self) -> bool {
        self.locks.recent.exceeds_memory_bound()
    }

    /// Returns what identifies the transfers that [`Self::list_locks`] locates for `account`.
    pub fn identify_lock(&self, account: AccountIndex) -> LockIdentity {
        let table = self.accounts.get_table();
        let AccountState { balance, next_sequence, .. } = table[account].get_state();
        LockIdentity {
            slot: Slot { sender: *table.get_address(account), sequence: next_sequence },
            locked_id: self.locks.get_locked_id(self.accounts, account),
            balance,
        }
    }

    /// Returns what [`Self::identify_lock`] and [`Self::list_locks`] do, if `slot` has an archived lock or
    /// abstention.
    pub fn find_archived_lock(&self, slot: &Slot) -> Option<(LockIdentity, Vec<TransferLocation>)> {
        let account = self.accounts.get_table().find(&slot.sender)?;
        let archived = self.locks.get_archived_slot(self.accounts, account)?;
        let identity = self.identify_lock(account);
        (identity.slot == *slot && archived.is_locked())
            .then(|| (identity, archived.locate_reported_transfers()))
    }

    /// Lists the `addresses` whose next slot has a lock or an abstention, each by its index. Only a lock has
    /// a location.
    pub fn locate_locks(
        &self,
        addresses: &[Address],
    ) -> Vec<(usize, LockIdentity, Option<TransferLocation>)> {
        let accounts = self.accounts.get_table().find_many(addresses).into_iter().enumerate();
        let locks = accounts.filter_map(|(index, account)| {
            let account = account.filter(|each| self.locks.is_locked(self.accounts, *each))?;
            let identity = self.identify_lock(account);
            let location = match self.locate_slot(&identity.slot, Some(account)) {
                SlotLocation::Open { lock, .. } => lock,
                SlotLocation::Applied | SlotLocation::SequenceGap => None,
            };
            Some((index, identity, location))
        });
        locks.collect()
    }

    pub fn get_entries(&self, account: AccountIndex) -> SlotEntries {
        self.locks.entries.get_slot(account)
    }

    /// Returns the number of transfers with entries, in all slots.
    pub fn get_entry_transfer_count(&self) -> u64 {
        self.locks.entries.get_transfer_count()
    }

    /// Returns false if a report has no entry.
    pub fn may_report_entries(&self) -> bool {
        self.locks.lock_vote_candidate_count + self.get_entry_transfer_count() > 0
            || (self.locks.iter_recent_locks())
                .any(|lock| LockVote::is_needed(&lock.get_transfer().transfer))
    }

    /// Removes the entries of `offered` that [`crate::Ledger::store_entries`] would ignore.
    pub fn retain_new_entries(&self, offered: &mut TransferEntries) {
        let account = self.locks.find_locked_account(self.accounts, &offered.slot);
        (offered.entries).retain(|entry| {
            account.is_some_and(|account| self.locks.entries.is_new(account, entry))
        });
    }

    /// Returns whether `slot` is open, and can store entries of the transfer `id` without a copy of it.
    pub fn has_transfer(&self, slot: &Slot, id: &TransferId) -> bool {
        let account = self.locks.find_locked_account(self.accounts, slot);
        account.is_some_and(|account| self.locks.has_transfer(self.accounts, account, id))
    }

    /// Lists the transfers that the next slot of `sender` stores only for their entries.
    pub fn locate_entry_transfers(&self, sender: &Address) -> Vec<(TransferId, TransferLocation)> {
        let account = self.accounts.get_table().find(sender);
        (account.into_iter().flat_map(|account| self.locks.entries.iter_transfers(account)))
            .filter_map(|stored| Some((stored.id, TransferLocation::Archive(stored.position?))))
            .collect()
    }

    pub fn locate_slots(&self, slots: &[Slot]) -> Vec<SlotLocation> {
        let senders = self.find_senders(slots);
        slots.iter().zip(senders).map(|(slot, sender)| self.locate_slot(slot, sender)).collect()
    }

    /// `senders` belong to consecutive entries of the lock archive, from the position `start`. Returns the
    /// slots that are still locked on their entry and, unless `includes_proven`, have no proof.
    pub fn filter_pending_locks(
        &self,
        start: LockPosition,
        senders: &[Option<AccountIndex>],
        includes_proven: bool,
    ) -> Vec<Slot> {
        let (table, mut pending) = (self.accounts.get_table(), Vec::new());
        for (offset, sender) in senders.iter().enumerate() {
            if offset % PREFETCH_GROUP_LENGTH == 0 {
                let group = senders[offset..].iter().take(PREFETCH_GROUP_LENGTH);
                table.prefetch(group.flatten().copied());
            }
            if let Some(sender) = *sender
                && (includes_proven || !self.has_proof(sender))
                && let Some(archived) = self.locks.get_archived_slot(self.accounts, sender)
                && archived.entry == Some(start + offset as u64)
            {
                let sequence = table[sender].get_next_sequence();
                pending.push(Slot { sender: *table.get_address(sender), sequence });
            }
        }
        pending
    }

    /// Returns the `proofs` whose slot is next and has no proof yet, each with its slot's lock.
    pub fn select_new_proofs(
        &self,
        proofs: Vec<EquivocationProof>,
    ) -> Vec<(EquivocationProof, Option<LockedId>)> {
        let senders = self.find_senders(proofs.iter().map(EquivocationProof::get_slot));
        let select_proof = |(proof, sender): (EquivocationProof, Option<AccountIndex>)| {
            let sender = sender.filter(|sender| !self.has_proof(*sender))?;
            if self.accounts.get_table()[sender].get_next_sequence() != proof.get_slot().sequence {
                return None;
            }
            Some((proof, self.locks.get_locked_id(self.accounts, sender)))
        };
        proofs.into_iter().zip(senders).filter_map(select_proof).collect()
    }

    /// Lists up to `limit` accounts from `start` that were locked at the log position `cutoff`, each
    /// with the locked transfer, or both transfers of an abstention. Also returns the `start` of
    /// the next page.
    pub fn list_locks(&self, start: AccountIndex, limit: usize, cutoff: LogPosition) -> LockPage {
        self.list_selected_locks(start, limit, cutoff, |_, _| true)
    }

    /// Like [`Self::list_locks`], without the archived slots for which a report has no entry.
    pub fn list_entry_locks(
        &self,
        start: AccountIndex,
        limit: usize,
        cutoff: LogPosition,
    ) -> LockPage {
        if !self.may_report_entries() {
            return LockPage::default();
        }
        self.list_selected_locks(start, limit, cutoff, |account, slot| {
            slot.may_need_lock_vote() || self.locks.entries.iter_transfers(account).next().is_some()
        })
    }

    fn list_selected_locks(
        &self,
        start: AccountIndex,
        limit: usize,
        cutoff: LogPosition,
        is_selected: impl Fn(AccountIndex, &ArchivedSlot) -> bool,
    ) -> LockPage {
        let mut archived = self.locks.iter_archived_accounts(start);
        let mut locks: Vec<_> = (archived.by_ref().take(MAX_SCANNED_SLOTS))
            .filter_map(|account| {
                Some((account, self.locks.get_archived_slot(self.accounts, account)?))
            })
            .filter(|(_, slot)| slot.is_locked() && slot.log_position <= cutoff)
            .filter(|(account, slot)| is_selected(*account, slot))
            .map(|(account, slot)| (account, slot.locate_reported_transfers()))
            .take(limit)
            .collect();
        let end = archived.next();
        let recent = self.locks.iter_recent_locks().filter(|lock| {
            lock.log_position <= cutoff
                && lock.account >= start
                && end.is_none_or(|end| lock.account < end)
        });
        locks.extend(
            recent.map(|lock| (lock.account, vec![TransferLocation::Memory(lock.into_owned())])),
        );
        locks.sort_by_key(|(account, _)| *account);
        let next = locks.get(limit).map(|(account, _)| *account).or(end);
        locks.truncate(limit);
        (locks, next)
    }

    fn find_senders<'a>(
        &self,
        slots: impl IntoIterator<Item = &'a Slot>,
    ) -> Vec<Option<AccountIndex>> {
        self.accounts.get_table().find_many(slots.into_iter().map(|slot| &slot.sender))
    }

    fn has_proof(&self, account: AccountIndex) -> bool {
        self.accounts.get_annotations(account).has_flag(Flag::HasProof)
    }

    fn locate_slot(&self, slot: &Slot, sender: Option<AccountIndex>) -> SlotLocation {
        let Self { locks, accounts } = self;
        let next_sequence = sender
            .map_or(Sequence::ZERO, |sender| accounts.get_table()[sender].get_next_sequence());
        match slot.sequence.cmp(&next_sequence) {
            Ordering::Less => SlotLocation::Applied,
            Ordering::Greater => SlotLocation::SequenceGap,
            Ordering::Equal => {
                let recent = sender.and_then(|sender| locks.get_recent_lock(accounts, sender));
                let archived = sender.and_then(|sender| locks.get_archived_slot(accounts, sender));
                let lock = recent.map(|lock| TransferLocation::Memory(lock.into_owned()));
                SlotLocation::Open {
                    lock: lock.or_else(|| archived?.locate_lock()),
                    proof: archived.and_then(|archived| archived.locate_proof()),
                }
            }
        }
    }
}
