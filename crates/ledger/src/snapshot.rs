//! The snapshot format, and a writer whose snapshot is exact for one log position although the
//! ledger changes between its steps. Accounts that are as the genesis file has them are left out.

use std::{mem, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    AccountState, Address, HashedRecord, NetworkId, Record, Sequence, SignedTransfer,
    codec::{self, read_varint, write_varint},
    compact::AccountIndex,
};

use crate::{
    format::FORMAT_VERSION,
    local::{
        LocalState,
        change_log::EndPositions,
        incarnations::IncarnationTable,
        locks::{ArchivedSlot, LockTable, RecentLock},
    },
    replicated::{AccountStore, ScanProgress},
    table::Flag,
};

/// A step stops adding locks and deferred records at this size.
const CHUNK_BYTES: usize = 256 << 10;

/// A chunk is the version byte and then any number of these. The header comes first.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum SnapshotItem {
    Header(Box<Header>),
    Account(AccountRow),
    /// No account follows. Each later chunk repeats it.
    EndOfAccounts,
    RecentLock(AccountIndex, Box<SignedTransfer>),
    Deferred(Box<Record>),
    /// The address of an account that the genesis lacks.
    Address(AccountIndex, Address),
    ArchivedSlot(AccountIndex, Box<ArchivedSlot>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub network_id: NetworkId,
    pub account_count: u32,
    pub applied_count: u64,
    pub end_positions: EndPositions,
    pub incarnations: IncarnationTable,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct AccountRow {
    /// The wrapping difference from the index of the chunk's previous row, or from 0.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub index_delta: u32,
    pub state: AccountState,
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub last_record: u64,
}

/// The local state that a snapshot in progress has yet to write.
pub struct SnapshotWriter {
    header: Option<Box<Header>>,
    recent_locks: Vec<RecentLock>,
    deferred_records: Vec<Arc<HashedRecord>>,
    is_complete: bool,
}

impl SnapshotWriter {
    pub fn new(network_id: NetworkId, accounts: &mut AccountStore, local: &LocalState) -> Self {
        assert!(local.log.get_changes().is_empty(), "a snapshot must start between log payloads");
        accounts.start_scan();
        let header = Header {
            network_id,
            account_count: accounts.get_table().len(),
            applied_count: accounts.get_applied_count(),
            end_positions: local.log.get_end_positions(),
            incarnations: local.incarnations.clone(),
        };
        Self {
            header: Some(header.into()),
            recent_locks: local.locks.iter_recent_locks().map(RecentLock::into_owned).collect(),
            deferred_records: local.deferred.iter_records().cloned().collect(),
            is_complete: false,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn write_chunk(&mut self, accounts: &mut AccountStore, locks: &mut LockTable) -> Vec<u8> {
        let mut chunk = vec![FORMAT_VERSION];
        if let Some(header) = self.header.take() {
            codec::encode_into(&SnapshotItem::Header(header), &mut chunk);
        }
        // Locks and deferred records follow the accounts, because loading them needs the accounts.
        if write_accounts(accounts, locks, &mut chunk) == ScanProgress::Complete {
            codec::encode_into(&SnapshotItem::EndOfAccounts, &mut chunk);
            while !self.is_complete && chunk.len() < CHUNK_BYTES {
                match self.take_local_item() {
                    Some(item) => codec::encode_into(&item, &mut chunk),
                    None => self.is_complete = true,
                }
            }
        }
        chunk
    }

    fn take_local_item(&mut self) -> Option<SnapshotItem> {
        Some(match self.recent_locks.pop() {
            Some(lock) => {
                SnapshotItem::RecentLock(lock.account, lock.get_transfer().clone().into())
            }
            None => SnapshotItem::Deferred(self.deferred_records.pop()?.record.clone().into()),
        })
    }
}

/// Appends the accounts of one step of the scan to `chunk`, each with its archived slot.
fn write_accounts(
    accounts: &mut AccountStore,
    locks: &mut LockTable,
    chunk: &mut Vec<u8>,
) -> ScanProgress {
    let genesis_count = accounts.get_genesis_count();
    let mut previous_index = 0;
    let progress = accounts.continue_scan(|index, address, account| {
        if index.0 >= genesis_count {
            codec::encode_into(&SnapshotItem::Address(index, *address), chunk);
        }
        let state = account.get_state();
        if state.next_sequence > Sequence::ZERO || state.credit_count > 0 {
            let index_delta = index.0.wrapping_sub(mem::replace(&mut previous_index, index.0));
            let row = AccountRow { index_delta, state, last_record: account.get_last_record().0 };
            codec::encode_into(&SnapshotItem::Account(row), chunk);
        }
        if account.annotations.has_flag(Flag::HasArchivedSlot) {
            let slot = locks.get_snapshot_slot(index);
            codec::encode_into(&SnapshotItem::ArchivedSlot(index, slot.into()), chunk);
        }
    });
    if progress != ScanProgress::CopiesRemain {
        locks.clear_snapshot_copies();
    }
    progress
}
