//! The acceptor state of each open slot for which a device has sent a proposal. No vote depends on it.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Amount, Transfer,
    codec::get_encoded_length,
    compact::AccountIndex,
    proposal::{AcceptorState, ProposalHeader},
};

/// The memory of an entry without its transfer.
const ENTRY_BYTES: usize = 512;
/// The table admits an entry of any size below this total.
const MAX_SHARED_BYTES: usize = 64 << 20;
/// Large entries leave room for 130,000 of this size, which holds at least four outputs.
const SMALL_ENTRY_BYTES: usize = 1 << 10;
const MAX_SHARED_SMALL_BYTES: usize = 3 * MAX_SHARED_BYTES;
/// In a full table, an account still has the part of this that its balance is of the supply. A debit
/// removes the account's entry, so the same money never counts twice.
const RESERVED_BYTES: u128 = 128 << 20;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct AcceptorEntry {
    pub state: AcceptorState,
    /// The transfer of `state.accepted`.
    pub transfer: Option<Arc<Transfer>>,
}

fn count_entry_bytes(transfer: Option<&Transfer>) -> usize {
    ENTRY_BYTES + transfer.map_or(0, get_encoded_length)
}

#[derive(Default)]
pub struct ProposalTable {
    entries: BTreeMap<AccountIndex, Arc<AcceptorEntry>>,
    byte_count: usize,
}

impl ProposalTable {
    pub fn get_entry(&self, account: AccountIndex) -> Option<&Arc<AcceptorEntry>> {
        self.entries.get(&account)
    }

    pub fn list_entries(&self) -> Vec<(AccountIndex, Arc<AcceptorEntry>)> {
        self.entries.iter().map(|(account, entry)| (*account, entry.clone())).collect()
    }

    /// Returns whether `account`, which has `balance` of `supply`, may store a proposal of `transfer`.
    pub fn has_capacity(
        &self,
        account: AccountIndex,
        transfer: Option<&Transfer>,
        balance: Amount,
        supply: Amount,
    ) -> bool {
        let new_bytes = count_entry_bytes(transfer);
        let old_bytes =
            self.get_entry(account).map_or(0, |entry| count_entry_bytes(entry.transfer.as_deref()));
        let limit =
            if new_bytes <= SMALL_ENTRY_BYTES { MAX_SHARED_SMALL_BYTES } else { MAX_SHARED_BYTES };
        new_bytes <= old_bytes
            || self.byte_count - old_bytes + new_bytes <= limit
            || new_bytes as u128 * u128::from(supply.0) <= RESERVED_BYTES * u128::from(balance.0)
    }

    /// Promises the ballot of `header`, which is not below the promised one, and accepts `transfer`.
    pub fn grant_proposal(
        &mut self,
        account: AccountIndex,
        header: ProposalHeader,
        transfer: Option<Arc<Transfer>>,
    ) {
        let (accepted, transfer) = match (transfer, self.get_entry(account)) {
            (Some(transfer), _) => (Some(header), Some(transfer)),
            (None, Some(entry)) => (entry.state.accepted, entry.transfer.clone()),
            (None, None) => (None, None),
        };
        let state = AcceptorState { promised: header, accepted };
        self.insert_entry(account, AcceptorEntry { state, transfer }.into());
    }

    pub fn insert_entry(&mut self, account: AccountIndex, entry: Arc<AcceptorEntry>) {
        self.remove_entry(account);
        self.byte_count += count_entry_bytes(entry.transfer.as_deref());
        self.entries.insert(account, entry);
    }

    #[inline]
    pub fn remove_entry(&mut self, account: AccountIndex) {
        if let Some(entry) = self.entries.remove(&account) {
            self.byte_count -= count_entry_bytes(entry.transfer.as_deref());
        }
    }
}
