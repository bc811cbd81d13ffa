//! The accounts whose transfers the store keeps.

use std::collections::BTreeSet;

use itertools::{Itertools, izip};
use quorumpay_protocol::{Address, HashedRecord, IndexSet, Partition, Record};

use super::QueryError;

/// The default has all accounts.
#[derive(Clone, Default)]
pub struct AccountFilter {
    /// `None` stands for all accounts of the partition.
    pub accounts: Option<BTreeSet<Address>>,
    pub partition: Partition,
    /// The partition and the redacted URL of each indexer in the network file.
    pub listed_indexers: Vec<(Partition, String)>,
}

impl AccountFilter {
    pub fn has_all_accounts(&self) -> bool {
        self.accounts.is_none() && self.partition == Partition::ALL
    }

    pub fn contains_account(&self, account: &Address) -> bool {
        self.partition.contains_account(account)
            && self.accounts.as_ref().is_none_or(|accounts| accounts.contains(account))
    }

    /// Fails unless the store has all payments of `account`.
    pub fn check_account(&self, account: &Address) -> Result<(), QueryError> {
        self.check_partition(account)?;
        self.contains_account(account).then_some(()).ok_or(QueryError::FilteredAccount)
    }

    /// Fails with the indexers of `account` if it is in another partition.
    pub fn check_partition(&self, account: &Address) -> Result<(), QueryError> {
        if self.partition.contains_account(account) {
            return Ok(());
        }
        let holders = (self.listed_indexers.iter())
            .filter(|(partition, _)| partition.contains_account(account))
            .map(|(partition, url)| format!("{url} (partition {partition})"))
            .join(", ");
        Err(QueryError::OtherPartition {
            hash: Partition::hash_account(account),
            own: self.partition,
            holders: if holders.is_empty() { "no indexer".into() } else { holders },
        })
    }

    /// Returns whether `other`, for which `None` stands for all accounts, has each of `accounts`.
    pub fn is_subset(&self, other: Option<BTreeSet<Address>>) -> bool {
        let Some(other) = other else { return true };
        self.accounts.as_ref().is_some_and(|accounts| accounts.is_subset(&other))
    }

    /// Returns the record of those transfers that one of the accounts has sent or received, if any. It keeps
    /// the tree of `hashed`, which covers them.
    pub fn select_transfers(&self, hashed: HashedRecord) -> Option<HashedRecord> {
        if self.has_all_accounts() {
            return Some(hashed);
        }
        let HashedRecord { record, ids, tree } = hashed;
        let (indexes, ids, transfers): (Vec<_>, Vec<_>, Vec<_>) =
            izip!(record.indexes.iter(), ids, record.transfers)
                .filter(|(.., transfer)| {
                    transfer.iter_addresses().any(|address| self.contains_account(address))
                })
                .multiunzip();
        if transfers.is_empty() {
            return None;
        }
        let (cover, indexes) = (tree.get_cover(indexes.clone()), IndexSet::from_iter(indexes));
        Some(HashedRecord { record: Record { indexes, cover, transfers, ..record }, ids, tree })
    }
}
