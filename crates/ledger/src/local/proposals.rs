//! The acceptor state of each open slot for which a device has sent a proposal. No vote depends on it.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Amount,
    codec::get_encoded_length,
    compact::AccountIndex,
    proposal::{ProposalHeader, ProposedTransfer},
};

/// The memory of an entry without its transfer.
const ENTRY_BYTES: usize = 512;
/// More than the largest transfer.
const MAX_RESERVATION_BYTES: u32 = 448 << 10;
/// The table admits an entry of any size below this total.
const MAX_SHARED_BYTES: usize = 64 << 20;
/// Large entries leave room for 130,000 of this size, which holds at least four outputs.
const SMALL_ENTRY_BYTES: usize = 1 << 10;
const MAX_SHARED_SMALL_BYTES: usize = 3 * MAX_SHARED_BYTES;
/// In a full table, an account still has the part of this that its balance is of the supply. A debit
/// removes the account's entries, so the same money counts at most once for each instance.
const RESERVED_BYTES: u128 = 128 << 20;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct AcceptorEntry {
    pub promised: ProposalHeader,
    pub accepted: Option<ProposalHeader>,
    /// The transfer of `accepted`.
    pub transfer: Option<Arc<ProposedTransfer>>,
    /// Its share of the table. It never shrinks, because a later ballot may have to repeat any transfer.
    byte_count: u32,
}

#[derive(Default)]
pub struct ProposalTable {
    /// Indexed by whether they belong to the instance that chooses a decision.
    entries: [BTreeMap<AccountIndex, Arc<AcceptorEntry>>; 2],
    byte_count: usize,
}

impl ProposalTable {
    /// Returns the entry of `account` in the instance of `header`.
    pub fn get_entry(
        &self,
        account: AccountIndex,
        header: &ProposalHeader,
    ) -> Option<&Arc<AcceptorEntry>> {
        self.entries[usize::from(header.terms.is_decision)].get(&account)
    }

    pub fn list_entries(&self) -> Vec<(AccountIndex, Arc<AcceptorEntry>)> {
        self.entries.iter().flatten().map(|(account, entry)| (*account, entry.clone())).collect()
    }

    /// Returns the first account from `start` with an entry.
    pub fn find_account(&self, start: AccountIndex) -> Option<AccountIndex> {
        self.entries.iter().filter_map(|entries| Some(*entries.range(start..).next()?.0)).min()
    }

    /// Iterates over the entries of both instances.
    pub fn iter_account_entries(
        &self,
        account: AccountIndex,
    ) -> impl Iterator<Item = &AcceptorEntry> {
        self.entries.iter().filter_map(move |entries| entries.get(&account).map(Arc::as_ref))
    }

    /// Returns the size of the entry of `account` after a proposal with `header` and `transfer`.
    pub fn count_entry_bytes(
        &self,
        account: AccountIndex,
        header: &ProposalHeader,
        transfer: Option<&ProposedTransfer>,
    ) -> usize {
        let reserved_bytes = header.terms.reserved_bytes.min(MAX_RESERVATION_BYTES) as usize;
        let transfer_bytes = transfer.map_or(0, get_encoded_length);
        self.get_entry_bytes(account, header).max(ENTRY_BYTES + reserved_bytes.max(transfer_bytes))
    }

    fn get_entry_bytes(&self, account: AccountIndex, header: &ProposalHeader) -> usize {
        self.get_entry(account, header).map_or(0, |entry| entry.byte_count as usize)
    }

    /// Returns whether `account`, which has `balance` of `supply`, may have an entry of `new_bytes`.
    pub fn has_capacity(
        &self,
        account: AccountIndex,
        header: &ProposalHeader,
        new_bytes: usize,
        balance: Amount,
        supply: Amount,
    ) -> bool {
        let old_bytes = self.get_entry_bytes(account, header);
        let limit =
            if new_bytes <= SMALL_ENTRY_BYTES { MAX_SHARED_SMALL_BYTES } else { MAX_SHARED_BYTES };
        new_bytes <= old_bytes
            || self.byte_count - old_bytes + new_bytes <= limit
            || new_bytes as u128 * u128::from(supply.0) <= RESERVED_BYTES * u128::from(balance.0)
    }

    /// Promises the ballot of `header` unless a higher one is promised, and accepts `transfer`.
    pub fn grant_proposal(
        &mut self,
        account: AccountIndex,
        header: ProposalHeader,
        transfer: Option<Arc<ProposedTransfer>>,
    ) {
        let byte_count = self.count_entry_bytes(account, &header, transfer.as_deref()) as u32;
        let (accepted, transfer) = match (transfer, self.get_entry(account, &header)) {
            (Some(transfer), _) => (Some(header), Some(transfer)),
            (None, Some(entry)) => (entry.accepted, entry.transfer.clone()),
            (None, None) => (None, None),
        };
        let promised = (self.get_entry(account, &header).map(|entry| entry.promised))
            .filter(|promised| promised.ballot > header.ballot)
            .unwrap_or(header);
        self.insert_entry(
            account,
            AcceptorEntry { promised, accepted, transfer, byte_count }.into(),
        );
    }

    pub fn insert_entry(&mut self, account: AccountIndex, entry: Arc<AcceptorEntry>) {
        self.byte_count += entry.byte_count as usize;
        let entries = &mut self.entries[usize::from(entry.promised.terms.is_decision)];
        self.byte_count -= entries.insert(account, entry).map_or(0, |old| old.byte_count as usize);
    }

    /// Removes the entries of both instances.
    #[inline]
    pub fn remove_entry(&mut self, account: AccountIndex) {
        for entry in self.entries.iter_mut().filter_map(|entries| entries.remove(&account)) {
            self.byte_count -= entry.byte_count as usize;
        }
    }
}
