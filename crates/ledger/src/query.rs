//! Read-only views of the ledger.

use quorumpay_protocol::{
    AccountState, Address, Amount, Slot,
    limits::MAX_LIST_LENGTH,
    message::{AuditPage, compute_audit_checksum},
};

use crate::{
    AccountIndex, Ledger, TransferLocation,
    locks::LockState,
    table::{Account, Flag},
};

/// Accounts in one audit page: about 0.3 ms of work, and 64 accounts per bucket on average.
const AUDIT_PAGE_ACCOUNTS: u32 = 1 << 14;
/// Archived slots that one list of locks passes over: about 0.3 ms of work.
const MAX_SCANNED_SLOTS: usize = 1 << 16;

/// One slot, with the location of each signed transfer that the validator holds for it.
#[derive(Clone, Debug)]
pub enum SlotLocation {
    Applied,
    SequenceGap,
    Open { lock: Option<TransferLocation>, proof: Option<[TransferLocation; 2]> },
}

/// The sizes of the ledger's parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counts {
    pub accounts: u64,
    pub applied_transfers: u64,
    pub deferred_transfers: u64,
    pub locks: u64,
    pub proofs: u64,
}

impl Ledger {
    pub fn get_counts(&self) -> Counts {
        Counts {
            accounts: self.accounts.len().into(),
            applied_transfers: self.applied_count,
            deferred_transfers: self.deferred.len() as u64,
            locks: self.locks.recent.len() as u64 + self.locks.archived_lock_count,
            proofs: self.locks.proof_count,
        }
    }

    pub fn read_accounts(&self, addresses: &[Address]) -> Vec<AccountState> {
        let states =
            self.accounts.read_many(&self.accounts.find_many(addresses), Account::get_state);
        states.into_iter().map(Option::unwrap_or_default).collect()
    }

    /// Returns the accounts for a client's read, or `None` if one of them is withheld.
    pub fn read_public_accounts(&self, addresses: &[Address]) -> Option<Vec<AccountState>> {
        let states = self.accounts.read_many(&self.accounts.find_many(addresses), |account| {
            let is_withheld =
                account.has_flag(Flag::MayBeStale) && !account.has_flag(Flag::HasProof);
            (!is_withheld).then(|| account.get_state())
        });
        states.into_iter().map(|state| state.unwrap_or(Some(AccountState::default()))).collect()
    }

    /// Returns the position of the only record in which a lookup of the applied `slot` can succeed.
    pub fn find_last_record(&self, slot: &Slot) -> Option<u64> {
        let account = &self.accounts[self.accounts.find(&slot.sender)?];
        (account.next_sequence.checked_sub(1) == Some(slot.sequence))
            .then(|| account.get_last_record())
    }

    pub fn locate_slots(&self, slots: &[Slot]) -> Vec<SlotLocation> {
        let accounts = self.accounts.find_many(slots.iter().map(|slot| &slot.sender));
        slots.iter().zip(accounts).map(|(slot, account)| self.locate_slot(slot, account)).collect()
    }

    fn locate_slot(&self, slot: &Slot, account: Option<AccountIndex>) -> SlotLocation {
        let next_sequence = account.map_or(0, |account| self.accounts[account].next_sequence);
        if slot.sequence < next_sequence {
            return SlotLocation::Applied;
        } else if slot.sequence > next_sequence {
            return SlotLocation::SequenceGap;
        }
        let recent = account.and_then(|account| self.get_recent_lock(account));
        let archived = account.and_then(|account| self.get_archived_slot(account));
        let lock = recent.cloned().map(TransferLocation::Memory);
        SlotLocation::Open {
            lock: lock.or_else(|| archived?.locate_lock()),
            proof: archived.and_then(|archived| archived.locate_proof()),
        }
    }

    /// Of the `slots` of consecutive entries of the lock archive from `start`, returns those that
    /// are still locked on their entry and have no proof.
    pub fn filter_pending_locks(&self, start: u64, slots: &[Slot]) -> Vec<Slot> {
        let accounts = self.accounts.find_many(slots.iter().map(|slot| &slot.sender));
        let pending = (start..).zip(slots).zip(accounts).filter_map(|((entry, slot), account)| {
            let account =
                account.filter(|account| !self.accounts[*account].has_flag(Flag::HasProof))?;
            (self.get_archived_slot(account)?.entry == Some(entry)).then_some(*slot)
        });
        pending.collect()
    }

    /// Lists up to `limit` accounts from `start` that were locked at the log position `cutoff`, each
    /// with the locked transfer, or both transfers of an abstention. Also returns where to continue.
    pub fn list_locks(
        &self,
        start: AccountIndex,
        limit: usize,
        cutoff: u64,
    ) -> (Vec<(AccountIndex, Vec<TransferLocation>)>, Option<AccountIndex>) {
        let mut archived = self.locks.archived.range(start..);
        let mut locks: Vec<_> = (archived.by_ref().take(MAX_SCANNED_SLOTS))
            .filter(|(_, slot)| slot.state != LockState::Unlocked && slot.log_position <= cutoff)
            .map(|(account, slot)| match slot.state {
                LockState::Abstaining => {
                    (*account, slot.locate_proof().into_iter().flatten().collect())
                }
                _ => (*account, slot.locate_lock().into_iter().collect()),
            })
            .take(limit)
            .collect();
        let end = archived.next().map(|(account, _)| *account);
        let recent = self.locks.recent.iter().map(|(_, lock)| lock).filter(|lock| {
            lock.log_position <= cutoff
                && lock.account >= start
                && end.is_none_or(|end| lock.account < end)
        });
        locks.extend(
            recent.map(|lock| (lock.account, vec![TransferLocation::Memory(lock.clone())])),
        );
        locks.sort_by_key(|(account, _)| *account);
        let next = locks.get(limit).map(|(account, _)| *account).or(end);
        locks.truncate(limit);
        (locks, next)
    }

    /// Summarizes the accounts of one page from `start`, and lists those in `bucket`.
    pub fn audit_accounts(&self, start: u32, seed: u64, bucket: Option<u8>) -> AuditPage {
        let end = start.saturating_add(AUDIT_PAGE_ACCOUNTS).min(self.accounts.len());
        let mut page = AuditPage {
            next: (end < self.accounts.len()).then_some(end),
            applied_count: self.applied_count,
            balance_sum: Amount::ZERO,
            checksums: Box::new([0; 256]),
            accounts: Vec::new(),
        };
        for index in start..end {
            if page.accounts.len() == MAX_LIST_LENGTH {
                page.next = Some(index);
                break;
            }
            let account = AccountIndex(index);
            let address = *self.accounts.get_address(account);
            let state = self.accounts[account].get_state();
            let (account_bucket, checksum) = compute_audit_checksum(seed, &address, &state);
            let sum = &mut page.checksums[usize::from(account_bucket)];
            *sum = sum.wrapping_add(checksum);
            page.balance_sum.0 += state.balance.0;
            if bucket == Some(account_bucket) {
                page.accounts.push((address, state));
            }
        }
        page
    }
}
