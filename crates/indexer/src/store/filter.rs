//! The accounts whose transfers the store keeps.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{Address, HashedRecord, IndexSet, NetworkId, Record, Transfer};

/// `None` stands for all accounts.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct AccountFilter(pub Option<BTreeSet<Address>>);

impl AccountFilter {
    pub fn contains_account(&self, account: &Address) -> bool {
        self.0.as_ref().is_none_or(|accounts| accounts.contains(account))
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        let Some(other) = &other.0 else { return true };
        self.0.as_ref().is_some_and(|accounts| accounts.is_subset(other))
    }

    /// Returns the record of those transfers that one of the accounts has sent or received, if any.
    pub fn select_transfers(
        &self,
        network_id: &NetworkId,
        hashed: HashedRecord,
    ) -> Option<HashedRecord> {
        let Some(accounts) = &self.0 else { return Some(hashed) };
        let is_selected = |(_, transfer): &(usize, Transfer)| {
            transfer.iter_addresses().any(|address| accounts.contains(address))
        };
        let HashedRecord { record, tree, .. } = hashed;
        let (indexes, transfers): (Vec<_>, Vec<_>) =
            record.indexes.iter().zip(record.transfers).filter(is_selected).unzip();
        if transfers.is_empty() {
            return None;
        }
        let (cover, indexes) = (tree.get_cover(indexes.clone()), IndexSet::from_iter(indexes));
        let selected = Record { indexes, cover, transfers, ..record };
        Some(selected.compute_hashes(network_id).expect("the tree covers the omitted leaves"))
    }
}
