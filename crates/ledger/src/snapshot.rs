//! The snapshot format, and a writer whose snapshot is exact for one log position although the
//! ledger changes between its steps.
//!
//! An account that was opened after the genesis has a row in the snapshot's **base**, which is written once
//! and extends the genesis file: its address, and its balance while it has had one credit and no debit.
//! The snapshot leaves out the accounts that are still as the genesis file or the inherited base has them.

use std::{io, mem, ops::Range, sync::Arc, vec};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    AccountState, Address, Amount, HashedRecord, NetworkEntry, NetworkId, Record, Sequence,
    SignedTransfer,
    codec::{self, read_varint, write_varint},
    compact::AccountIndex,
    expiry::SlotExpiry,
};

use crate::{
    format::{FORMAT_VERSION, strip_version},
    local::{
        LocalState,
        change_log::EndPositions,
        checkpoints::CheckpointTable,
        incarnations::IncarnationTable,
        locks::{
            FingerprintKey, Format1Slot, LockTable, PackedSlot, RecentLock, SlotEntries,
            TruncatedSlot,
        },
        proposals::AcceptorEntry,
    },
    replicated::{AccountStore, ROWS_PER_STEP, ScanProgress},
    table::{AccountTable, Flag},
};

/// A step stops adding locks and deferred records at this size.
const CHUNK_BYTES: usize = 256 << 10;
/// An address and a balance.
const BASE_ROW_BYTES: usize = 40;

/// A chunk is the version byte and then any number of these. The header comes first. Variants are only
/// appended.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum SnapshotItem {
    Header(Box<Header>),
    Account(AccountRow),
    /// Format 1 only: no address follows. Each later chunk repeats it.
    EndOfAccounts,
    RecentLock(AccountIndex, Box<SignedTransfer>),
    Deferred(Box<Record>),
    /// Format 1 only: the address of an account that the genesis lacks.
    Address(AccountIndex, Address),
    Format1Slot(AccountIndex, Box<Format1Slot>),
    /// The rest of the chunk is rows of the base, from this account.
    BaseRows(AccountIndex),
    Checkpoints(Box<CheckpointTable>),
    /// It precedes the archived slots.
    FingerprintKey(FingerprintKey),
    TruncatedSlot(AccountIndex, TruncatedSlot),
    /// An account with [`Flag::MayBeStale`].
    Withheld(AccountIndex),
    ArchivedSlot(AccountIndex, PackedSlot),
    Acceptor(AccountIndex, Arc<AcceptorEntry>),
    /// Release 0.4.0 only: like [`Self::ListsWithheldAccounts`], but an account with an equivocation proof
    /// may be absent. Earlier releases stored no [`Self::Withheld`].
    ListsUnprovenWithheldAccounts,
    /// The snapshot has every [`Self::Withheld`].
    ListsWithheldAccounts,
    /// It follows the account's [`Self::ArchivedSlot`].
    SlotEntries(AccountIndex, SlotEntries),
    /// It follows the account's [`Self::ArchivedSlot`] too.
    Expiry(AccountIndex, Arc<SlotExpiry>),
    /// They ascend by position.
    NetworkEntry(u64, NetworkEntry),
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

/// Returns the number of rows in a `chunk` that belongs to the base, or `None` for any other chunk.
pub fn count_base_rows(chunk: &[u8]) -> Option<u32> {
    let mut bytes = strip_version(chunk).ok()?;
    let is_base = matches!(SnapshotItem::deserialize(&mut bytes), Ok(SnapshotItem::BaseRows(_)));
    is_base.then_some((bytes.len() / BASE_ROW_BYTES) as u32)
}

/// Consumes the `bytes` that follow [`SnapshotItem::BaseRows`].
pub fn read_base_rows<'a>(
    bytes: &mut &'a [u8],
) -> io::Result<impl ExactSizeIterator<Item = (Address, Amount)> + use<'a>> {
    let (rows, []) = mem::take(bytes).as_chunks::<BASE_ROW_BYTES>() else {
        return Err(io::Error::other("a chunk of the snapshot's base ends inside a row"));
    };
    Ok(rows.iter().map(|row| {
        let (address, balance) = row.first_chunk().zip(row.last_chunk()).expect("a row holds both");
        (Address(*address), Amount(u64::from_le_bytes(*balance)))
    }))
}

/// What a snapshot in progress has yet to write, besides the accounts of the scan.
pub struct SnapshotWriter {
    header: Option<Box<Header>>,
    checkpoints: CheckpointTable,
    recent_locks: Vec<RecentLock>,
    deferred_records: Vec<Arc<HashedRecord>>,
    acceptor_entries: Vec<(AccountIndex, Arc<AcceptorEntry>)>,
    slot_entries: Vec<(AccountIndex, SlotEntries)>,
    expiries: Vec<(AccountIndex, Arc<SlotExpiry>)>,
    network_entries: vec::IntoIter<(u64, NetworkEntry)>,
    unwritten_base: Range<u32>,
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
            checkpoints: local.checkpoints,
            recent_locks: local.locks.iter_recent_locks().map(RecentLock::into_owned).collect(),
            deferred_records: local.deferred.iter_records().cloned().collect(),
            acceptor_entries: local.proposals.list_entries(),
            slot_entries: local.locks.entries.list_slots(),
            expiries: local.locks.expiries.list_slots(),
            network_entries: Vec::from_iter(local.network_entries.iter_entries(0)).into_iter(),
            unwritten_base: accounts.get_genesis_count()..accounts.get_table().len(),
        }
    }

    /// Returns `None` once the snapshot is complete. It inherits `base_row_count` rows.
    pub fn write_chunk(
        &mut self,
        accounts: &mut AccountStore,
        locks: &mut LockTable,
        base_row_count: u64,
    ) -> Option<Vec<u8>> {
        let inherited_end = u32::try_from(u64::from(accounts.get_genesis_count()) + base_row_count)
            .ok()
            .filter(|end| *end <= self.unwritten_base.end)
            .expect("the base has no more accounts than the ledger");
        self.unwritten_base.start = self.unwritten_base.start.max(inherited_end);
        let mut chunk = vec![FORMAT_VERSION];
        if let Some(header) = self.header.take() {
            codec::encode_into(&SnapshotItem::Header(header), &mut chunk);
            codec::encode_into(&SnapshotItem::FingerprintKey(locks.fingerprint_key), &mut chunk);
            codec::encode_into(&SnapshotItem::Checkpoints(self.checkpoints.into()), &mut chunk);
            codec::encode_into(&SnapshotItem::ListsWithheldAccounts, &mut chunk);
        }
        if write_accounts(accounts, locks, inherited_end, &mut chunk) != ScanProgress::Complete {
            return Some(chunk);
        }
        while chunk.len() < CHUNK_BYTES
            && let Some(item) = self.take_local_item()
        {
            codec::encode_into(&item, &mut chunk);
        }
        if chunk.len() > 1 { Some(chunk) } else { self.write_base_chunk(accounts.get_table()) }
    }

    /// The balances may be newer than the snapshot, which therefore has the state of each of these accounts.
    /// So has every later one if the balance has changed, by [`Flag::DiffersFromBase`] if a crash loses the change.
    fn write_base_chunk(&mut self, table: &AccountTable) -> Option<Vec<u8>> {
        let first = AccountIndex(self.unwritten_base.clone().next()?);
        let accounts = self.unwritten_base.by_ref().take(ROWS_PER_STEP).map(AccountIndex);
        let mut chunk = codec::encode(&(FORMAT_VERSION, SnapshotItem::BaseRows(first)));
        chunk.reserve_exact(accounts.len() * BASE_ROW_BYTES);
        for account in accounts {
            chunk.extend_from_slice(&table.get_address(account).0);
            chunk.extend_from_slice(&table[account].balance.to_le_bytes());
        }
        Some(chunk)
    }

    fn take_local_item(&mut self) -> Option<SnapshotItem> {
        if let Some((account, entry)) = self.acceptor_entries.pop() {
            return Some(SnapshotItem::Acceptor(account, entry));
        }
        if let Some((account, entries)) = self.slot_entries.pop() {
            return Some(SnapshotItem::SlotEntries(account, entries));
        }
        if let Some((account, expiry)) = self.expiries.pop() {
            return Some(SnapshotItem::Expiry(account, expiry));
        }
        if let Some((position, entry)) = self.network_entries.next() {
            return Some(SnapshotItem::NetworkEntry(position, entry));
        }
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
    inherited_end: u32,
    chunk: &mut Vec<u8>,
) -> ScanProgress {
    let genesis_count = accounts.get_genesis_count();
    let mut previous_index = 0;
    let progress = accounts.continue_scan(|index, _, account| {
        let state = account.get_state();
        let is_unchanged = index.0 < inherited_end
            && state.next_sequence == Sequence::ZERO
            && state.credit_count == u64::from(index.0 >= genesis_count)
            && !account.annotations.has_flag(Flag::DiffersFromBase);
        if !is_unchanged {
            let index_delta = index.0.wrapping_sub(mem::replace(&mut previous_index, index.0));
            let row = AccountRow { index_delta, state, last_record: account.get_last_record().0 };
            codec::encode_into(&SnapshotItem::Account(row), chunk);
        }
        if account.annotations.has_flag(Flag::MayBeStale) {
            codec::encode_into(&SnapshotItem::Withheld(index), chunk);
        }
        if account.annotations.has_flag(Flag::HasArchivedSlot)
            && let Some(key) = account.annotations.get_lock_key()
        {
            let slot = locks.get_snapshot_slot(index, key);
            codec::encode_into(&SnapshotItem::ArchivedSlot(index, slot), chunk);
        }
    });
    if progress != ScanProgress::CopiesRemain {
        locks.clear_snapshot_copies();
    }
    progress
}
