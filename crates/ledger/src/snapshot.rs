//! Snapshots that are exact for one log position, although the ledger keeps changing.
//!
//! A scan copies the accounts in small steps. An account ahead of the scan is copied just before its
//! first change, and flagged so that the scan skips it. Each account is thus written once, as it was
//! at the start, without a pause and without a second copy of the table. Accounts that are as the
//! genesis file has them are left out.

use std::{mem, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    AccountState, Address, HashedRecord, NetworkId, Record, SignedTransfer,
    codec::{self, read_varint, write_varint},
    recovery::ArchiveCursor,
};

use crate::{
    AccountIndex, Ledger, LoadError, Roster,
    locks::{ArchivedSlot, RecentLock},
    log::{FORMAT_VERSION, strip_version},
    table::{Flag, PREFETCH_GROUP_LENGTH},
};

/// Accounts scanned in one step: 1 MB of the table, at most 0.3 ms.
const ACCOUNTS_PER_STEP: u32 = 1 << 14;
/// A step stops adding locks and deferred records at this size.
const CHUNK_BYTES: usize = 256 << 10;
/// At 200,000 per second, a counter takes a million years to reach this, and as long to overflow.
const MAX_COUNTER: u64 = 1 << 63;

/// A chunk is the version byte and then any number of these. The header comes first.
#[derive(BorshSerialize, BorshDeserialize)]
enum SnapshotItem {
    Header(Box<Header>),
    Account(AccountRow),
    /// No account follows. Each later chunk repeats it.
    EndOfAccounts,
    RecentLock(AccountIndex, Box<SignedTransfer>),
    Deferred(Box<Record>),
    /// For each account that the genesis lacks.
    Address(AccountIndex, Address),
    ArchivedSlot(AccountIndex, Box<ArchivedSlot>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Header {
    network_id: NetworkId,
    account_count: u32,
    applied_count: u64,
    log_position: u64,
    archive: ArchiveCursor,
    lock_archive: ArchiveCursor,
    roster: Roster,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct AccountRow {
    /// The wrapping difference from the index of the chunk's previous row, or from 0.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    index_delta: u32,
    state: AccountState,
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    last_record: u64,
}

pub(crate) struct SnapshotScan {
    /// The accounts that the scan has yet to reach.
    remaining: std::ops::Range<u32>,
    recent_locks: Vec<RecentLock>,
    deferred: Vec<Arc<HashedRecord>>,
    chunk: Vec<u8>,
    /// The index of the last row in `chunk`, or 0.
    last_row_index: u32,
}

impl Ledger {
    /// Starts a snapshot of the present state. The caller has just taken the changes.
    pub fn start_snapshot(&mut self) {
        assert!(self.snapshot.is_none() && self.changes.is_empty());
        let header = Header {
            network_id: *self.network.get_id(),
            account_count: self.accounts.len(),
            applied_count: self.applied_count,
            log_position: self.log_position,
            archive: self.archive,
            lock_archive: self.locks.archive,
            roster: self.roster.clone(),
        };
        self.snapshot = Some(SnapshotScan {
            remaining: 0..self.accounts.len(),
            recent_locks: self.locks.recent.iter().map(|(_, lock)| lock.clone()).collect(),
            deferred: self.deferred.iter_records().cloned().collect(),
            chunk: codec::encode(&(FORMAT_VERSION, SnapshotItem::Header(header.into()))),
            last_row_index: 0,
        });
    }

    /// Must precede every change to an account's state or archived slot.
    #[inline]
    pub(crate) fn save_for_snapshot(&mut self, account: AccountIndex) {
        if self.snapshot.as_ref().is_some_and(|scan| scan.remaining.contains(&account.0))
            && !self.accounts[account].has_flag(Flag::IsSaved)
        {
            self.accounts[account].set_flag(Flag::IsSaved);
            self.write_account_row(account);
        }
    }

    fn write_account_row(&mut self, index: AccountIndex) {
        let (account, archived_slot) = (&self.accounts[index], self.get_archived_slot(index));
        let is_genesis = u64::from(index.0) < self.network.get_file().genesis.account_count;
        let (state, last_record) = (account.get_state(), account.get_last_record());
        let Some(scan) = &mut self.snapshot else { return };
        if !is_genesis {
            let address = *self.accounts.get_address(index);
            codec::encode_into(&SnapshotItem::Address(index, address), &mut scan.chunk);
        }
        if state.next_sequence > 0 || state.credit_count > 0 {
            let index_delta = index.0.wrapping_sub(mem::replace(&mut scan.last_row_index, index.0));
            let row = AccountRow { index_delta, state, last_record };
            codec::encode_into(&SnapshotItem::Account(row), &mut scan.chunk);
        }
        if let Some(slot) = archived_slot {
            codec::encode_into(&SnapshotItem::ArchivedSlot(index, slot.into()), &mut scan.chunk);
        }
    }

    /// Performs one step of the snapshot in progress, and returns its chunk. Returns `None` once
    /// the snapshot is complete.
    pub fn continue_snapshot(&mut self) -> Option<Vec<u8>> {
        let remaining = self.snapshot.as_ref()?.remaining.clone();
        let end = remaining.start.saturating_add(ACCOUNTS_PER_STEP).min(remaining.end);
        for account in (remaining.start..end).map(AccountIndex) {
            if !self.accounts[account].take_flag(Flag::IsSaved) {
                self.write_account_row(account);
            }
        }
        let mut scan = self.snapshot.take()?;
        scan.remaining.start = end;
        if scan.remaining.is_empty() {
            codec::encode_into(&SnapshotItem::EndOfAccounts, &mut scan.chunk);
        }
        let mut is_complete = false;
        // Locks and deferred records follow the accounts, because loading them needs the accounts.
        while scan.remaining.is_empty() && !is_complete && scan.chunk.len() < CHUNK_BYTES {
            if let Some(lock) = scan.recent_locks.pop() {
                let item =
                    SnapshotItem::RecentLock(lock.account, Box::new(lock.get_transfer().clone()));
                codec::encode_into(&item, &mut scan.chunk);
            } else if let Some(hashed) = scan.deferred.pop() {
                let item = SnapshotItem::Deferred(Box::new(hashed.record.clone()));
                codec::encode_into(&item, &mut scan.chunk);
            } else {
                is_complete = true;
            }
        }
        let chunk = mem::replace(&mut scan.chunk, vec![FORMAT_VERSION]);
        scan.last_row_index = 0;
        self.snapshot = (!is_complete).then_some(scan);
        Some(chunk)
    }

    /// Loads the next chunk of a snapshot into a ledger that started from the genesis.
    pub fn load_snapshot_chunk(&mut self, chunk: &[u8]) -> Result<(), LoadError> {
        let mut bytes = strip_version(chunk)?;
        let (mut rows, mut locks, mut senders) = (Vec::new(), Vec::new(), Vec::new());
        let mut row_index = 0u32;
        while !bytes.is_empty() {
            match SnapshotItem::deserialize(&mut bytes)? {
                SnapshotItem::Header(header) => {
                    self.check_network_id(header.network_id)?;
                    self.accounts.grow(header.account_count);
                    self.applied_count = header.applied_count;
                    self.log_position = header.log_position;
                    self.archive = header.archive;
                    self.locks.archive = header.lock_archive;
                    self.roster = header.roster;
                }
                SnapshotItem::Account(row) => {
                    row_index = row_index.wrapping_add(row.index_delta);
                    rows.push((self.check_account(AccountIndex(row_index))?, row));
                    if rows.len() == PREFETCH_GROUP_LENGTH {
                        self.load_account_rows(&mut rows);
                    }
                }
                SnapshotItem::Address(account, address) => {
                    self.accounts.load_address(self.check_account(account)?, address)?;
                }
                SnapshotItem::ArchivedSlot(account, slot) => {
                    self.set_archived_slot(self.check_account(account)?, *slot);
                }
                SnapshotItem::EndOfAccounts => {
                    self.load_account_rows(&mut rows);
                    self.accounts.index_loaded_accounts()?;
                }
                SnapshotItem::RecentLock(sender, transfer) => {
                    senders.push((sender.0 < self.accounts.len()).then_some(sender));
                    locks.push(*transfer);
                }
                SnapshotItem::Deferred(record) => self.restore_deferred(*record)?,
            }
        }
        self.load_account_rows(&mut rows);
        self.restore_locks(locks, senders)
    }

    /// Follows the last chunk of a snapshot. It checks the invariants that keep the ledger's
    /// arithmetic from overflowing, which a checksum cannot do for a snapshot that was written wrong.
    pub fn check_snapshot(&self) -> Result<(), LoadError> {
        if self.accounts.get_address_reader().len() < self.accounts.len() {
            return Err(LoadError::Inconsistent("the snapshot's accounts have no end"));
        }
        let (mut balance_sum, mut sequence_sum) = (0, 0);
        for account in (0..self.accounts.len()).map(|index| &self.accounts[AccountIndex(index)]) {
            balance_sum += u128::from(account.balance);
            sequence_sum += u128::from(account.next_sequence);
        }
        let reason = if balance_sum != self.network.get_file().genesis.supply.0.into() {
            "the snapshot's balances do not add up to the supply"
        } else if sequence_sum != self.applied_count.into() {
            "the snapshot's sequences do not add up to its count of applied transfers"
        } else if self.applied_count.max(self.log_position) > MAX_COUNTER {
            "a counter of the snapshot exceeds 2^63"
        } else {
            return Ok(());
        };
        Err(LoadError::Inconsistent(reason))
    }

    fn check_account(&self, account: AccountIndex) -> Result<AccountIndex, LoadError> {
        match account.0 < self.accounts.len() {
            true => Ok(account),
            false => Err(LoadError::Inconsistent("a snapshot item is beyond the account count")),
        }
    }

    /// Empties `rows` into the table.
    fn load_account_rows(&mut self, rows: &mut Vec<(AccountIndex, AccountRow)>) {
        self.accounts.prefetch(rows.iter().map(|(account, _)| *account));
        for (account, row) in rows.drain(..) {
            self.accounts[account].set_state(&row.state);
            self.accounts[account].set_last_record(row.last_record);
        }
    }
}
