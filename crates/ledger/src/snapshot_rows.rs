//! Reads the account states of a snapshot without building a ledger, in one bit of memory per account.

use borsh::BorshDeserialize;
use fixedbitset::FixedBitSet;
use quorumpay_protocol::{AccountState, Sequence, compact::AccountIndex};

use crate::{
    error::{Inconsistency, LoadError},
    format::strip_version,
    snapshot::{SnapshotItem, read_base_rows},
};

/// Yields each account once, except for genesis accounts that are still as the genesis file has them.
#[derive(Default)]
pub struct SnapshotRows {
    visited: FixedBitSet,
}

impl SnapshotRows {
    /// Calls `visit` for the accounts of `chunk`. The chunks of the base come last.
    pub fn read_chunk(
        &mut self,
        chunk: &[u8],
        mut visit: impl FnMut(AccountIndex, AccountState),
    ) -> Result<(), LoadError> {
        let (mut bytes, mut row_index) = (strip_version(chunk)?, 0u32);
        let mut visit_once = |rows: &mut Self, index: u32, state| {
            let (account, account_count) = (AccountIndex(index), rows.get_account_count());
            if index >= account_count {
                return Err(Inconsistency::AccountOutOfRange { account, account_count });
            }
            if !rows.visited.put(index as usize) {
                visit(account, state);
            }
            Ok(())
        };
        while !bytes.is_empty() {
            match SnapshotItem::deserialize(&mut bytes)? {
                SnapshotItem::Header(header) => self.visited.grow(header.account_count as usize),
                SnapshotItem::Account(row) => {
                    row_index = row_index.wrapping_add(row.index_delta);
                    visit_once(self, row_index, row.state)?;
                }
                SnapshotItem::BaseRows(first) => {
                    for (index, (_, balance)) in
                        (first.0..=u32::MAX).zip(read_base_rows(&mut bytes)?)
                    {
                        let state = AccountState {
                            balance,
                            next_sequence: Sequence::ZERO,
                            credit_count: 1,
                        };
                        visit_once(self, index, state)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns the number of accounts in the snapshot, once its first chunk has been read.
    pub fn get_account_count(&self) -> u32 {
        self.visited.len() as u32
    }

    /// Returns whether a chunk so far has yielded `account`.
    pub fn contains(&self, account: AccountIndex) -> bool {
        self.visited.contains(account.0 as usize)
    }
}
