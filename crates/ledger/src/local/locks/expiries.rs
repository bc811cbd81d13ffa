//! The revocations, cancellations and confirmations of open slots.
//!
//! They are in memory, the log and snapshots, and not in the lock archive. A slot with one is archived, so
//! the flag that ordinary payments already test keeps them away from this table.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use quorumpay_protocol::{
    LogPosition, Slot, codec::get_encoded_length, compact::AccountIndex, expiry::SlotExpiry,
};

use super::{packed::PackedSlot, reader::LockReader, table::LockTable};
use crate::{replicated::AccountStore, table::Flag};

/// The encoded size of all stored revocation proofs: 25,000 of a committee of 40. An owner that also signs a
/// confirmation can keep its slot open for ever, so a cancellation beyond this is stored without its proof.
const MAX_PROOF_BYTES: usize = 64 << 20;

/// An account, its next slot, and the requests of that.
pub type ListedExpiry = (AccountIndex, Slot, Arc<SlotExpiry>);

struct StoredExpiry {
    expiry: Arc<SlotExpiry>,
    /// The log position of the slot's first request, or 0 if that predates the last start.
    log_position: LogPosition,
}

#[derive(Default)]
pub struct ExpiryTable {
    slots: BTreeMap<AccountIndex, StoredExpiry>,
    /// The accounts with a cancellation or a confirmation.
    decided_accounts: BTreeSet<AccountIndex>,
    proof_bytes: usize,
}

fn measure_proof(expiry: &SlotExpiry) -> usize {
    expiry.revocation_proof.as_ref().map_or(0, get_encoded_length)
}

impl ExpiryTable {
    pub fn get_slot(&self, account: AccountIndex) -> Option<&SlotExpiry> {
        self.slots.get(&account).map(|stored| &*stored.expiry)
    }

    pub fn list_slots(&self) -> Vec<(AccountIndex, Arc<SlotExpiry>)> {
        self.slots.iter().map(|(account, stored)| (*account, stored.expiry.clone())).collect()
    }

    pub fn iter_cancelled_accounts(&self) -> impl Iterator<Item = AccountIndex> {
        (self.decided_accounts.iter().copied())
            .filter(|account| self.slots[account].expiry.cancellation.is_some())
    }

    /// Removes from `offered` what `account` stores already, and a proof without room or a cancellation.
    /// Returns whether anything remains.
    pub fn retain_new_requests(&self, account: AccountIndex, offered: &mut SlotExpiry) -> bool {
        let empty = SlotExpiry::default();
        let stored = self.get_slot(account).unwrap_or(&empty);
        let needs_proof = stored.revocation_proof.is_none()
            && offered.cancellation.is_some()
            && self.proof_bytes + measure_proof(offered) <= MAX_PROOF_BYTES;
        offered.revocation_proof.take_if(|_| !needs_proof);
        let is_stronger = (offered.is_revoked() && !stored.is_revoked())
            || (offered.is_reinstated && !stored.is_reinstated);
        if stored.revocation.is_some() && !is_stronger {
            (offered.revocation, offered.is_suspension, offered.is_reinstated) =
                (None, false, false);
        }
        offered.cancellation.take_if(|_| stored.cancellation.is_some());
        // Any confirmation excludes the cancellation, and the lock decides which one gets a vote.
        offered.confirmation.take_if(|_| stored.confirmation.is_some());
        *offered != empty
    }

    fn merge_requests(&mut self, account: AccountIndex, new: SlotExpiry, position: LogPosition) {
        let (old, log_position) = match self.remove_slot(account) {
            Some(stored) => (Arc::unwrap_or_clone(stored.expiry), stored.log_position),
            None => (SlotExpiry::default(), position),
        };
        let strongest = if new.is_revoked() || old.revocation.is_none() { &new } else { &old };
        let expiry = SlotExpiry {
            revocation: strongest.revocation,
            is_suspension: strongest.is_suspension,
            is_reinstated: old.is_reinstated || new.is_reinstated,
            cancellation: old.cancellation.or(new.cancellation),
            confirmation: old.confirmation.or(new.confirmation),
            revocation_proof: old.revocation_proof.or(new.revocation_proof),
        };
        self.proof_bytes += measure_proof(&expiry);
        if expiry.cancellation.is_some() || expiry.confirmation.is_some() {
            self.decided_accounts.insert(account);
        }
        self.slots.insert(account, StoredExpiry { expiry: expiry.into(), log_position });
    }

    pub(super) fn clear_slot(&mut self, account: AccountIndex) {
        self.remove_slot(account);
    }

    fn remove_slot(&mut self, account: AccountIndex) -> Option<StoredExpiry> {
        let stored = self.slots.remove(&account)?;
        self.proof_bytes -= measure_proof(&stored.expiry);
        self.decided_accounts.remove(&account);
        Some(stored)
    }
}

impl LockTable {
    /// Returns whether the slot has a suspension or a revocation.
    #[inline]
    pub fn is_revoked(&self, accounts: &AccountStore, account: AccountIndex) -> bool {
        accounts.get_annotations(account).has_flag(Flag::HasArchivedSlot)
            && self.expiries.get_slot(account).is_some_and(|stored| stored.revocation.is_some())
    }

    /// Adds `requests` to the next slot of `account`. The caller logs them at `log_position`.
    pub fn insert_expiry(
        &mut self,
        accounts: &mut AccountStore,
        account: AccountIndex,
        requests: SlotExpiry,
        log_position: LogPosition,
    ) {
        if self.get_archived_slot(accounts, account).is_none() {
            self.set_archived_slot(accounts, account, PackedSlot::default());
        }
        self.expiries.merge_requests(account, requests, log_position);
    }
}

impl LockReader<'_> {
    /// Returns the sender's account, if `slot` is its next.
    pub(crate) fn find_open_account(&self, slot: &Slot) -> Option<AccountIndex> {
        let table = self.accounts.get_table();
        let is_next = |account: &AccountIndex| table[*account].get_next_sequence() == slot.sequence;
        table.find(&slot.sender).filter(is_next)
    }

    /// Returns the stored requests of `slot`, which has none unless it is open.
    pub fn get_expiry(&self, slot: &Slot) -> Option<Arc<SlotExpiry>> {
        Some(self.locks.expiries.slots.get(&self.find_open_account(slot)?)?.expiry.clone())
    }

    /// Returns the number of slots with a stored request.
    pub fn get_expiry_count(&self) -> u64 {
        self.locks.expiries.slots.len() as u64
    }

    /// Removes from `offered` what [`crate::Ledger::adopt_expiries`] would ignore, and returns whether
    /// anything remains.
    pub fn retain_new_requests(&self, slot: &Slot, offered: &mut SlotExpiry) -> bool {
        (self.find_open_account(slot))
            .is_some_and(|account| self.locks.expiries.retain_new_requests(account, offered))
    }

    /// Scans up to `limit` slots from the account `start`, and returns those that had a request at the log
    /// position `cutoff`. Also returns the `start` of the next page.
    pub fn list_expiries(
        &self,
        start: AccountIndex,
        limit: usize,
        cutoff: LogPosition,
    ) -> (Vec<ListedExpiry>, Option<AccountIndex>) {
        let mut slots = self.locks.expiries.slots.range(start..);
        let page =
            (slots.by_ref().take(limit)).filter(|(_, stored)| stored.log_position <= cutoff).map(
                |(account, stored)| (*account, self.get_next_slot(*account), stored.expiry.clone()),
            );
        (page.collect(), slots.next().map(|(account, _)| *account))
    }

    /// Lists up to `limit` slots with a cancellation or a confirmation, from the account `start`. Also returns
    /// the `start` of the next page.
    pub fn list_decisions(
        &self,
        start: AccountIndex,
        limit: usize,
    ) -> (Vec<Slot>, Option<AccountIndex>) {
        let mut accounts = self.locks.expiries.decided_accounts.range(start..).copied();
        let slots = accounts.by_ref().take(limit).map(|account| self.get_next_slot(account));
        (slots.collect(), accounts.next())
    }

    fn get_next_slot(&self, account: AccountIndex) -> Slot {
        let table = self.accounts.get_table();
        Slot { sender: *table.get_address(account), sequence: table[account].get_next_sequence() }
    }
}
