//! The record log: each record that brought a new transfer, stored once, in the order of arrival, and the
//! state that the indexes cannot rebuild.
//!
//! | file | contents |
//! | --- | --- |
//! | `N.records` | A segment: commits, each with records and with changes of the metadata and the gaps |
//! | `N.locations` | Where the records of a sealed segment are |
//! | `snapshot` | The metadata, the accounts and the list of segments, at the start of a segment |
//! | `watermark` | The number of commits that may have been shown |

mod accounts;
mod chunk;
mod commits;
mod expiry;
mod gaps;
mod reads;
mod record;
mod segments;
mod snapshot;

use std::{collections::BTreeMap, mem, path::PathBuf, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::izip;
use jiff::Timestamp;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use quorumpay_protocol::{
    ChainHash, HashedRecord, IndexSet, NetworkId, Output, Record, RecordId, Slot, Transfer,
    TransferId, ValidatorIndex, VoteList, codec, recovery::ArchiveCursor,
};
use quorumpay_storage::Disk;
use rayon::prelude::*;

use self::{
    accounts::AccountTable,
    commits::{Change, CommitWriter},
    record::{Location, encode_record},
    segments::Segments,
    snapshot::{LastSnapshot, SNAPSHOT_NAME},
};
pub(super) use self::{
    chunk::{CHUNK_LENGTH, Chunk},
    expiry::MARK_PREFIX,
    snapshot::has_log,
};
pub use self::{
    gaps::{AccountGap, Comparison, GapFill},
    segments::count_store_descriptors,
};
use super::{Position, Result, StoreError};
use crate::vote_time::{SortedVotes, to_timestamp};

/// Covers the files of the log and of the indexes. The `migrations` module describes the earlier ones.
pub(super) const FORMAT_VERSION: u8 = 5;
/// Bounds the size of a commit without records to a few megabytes.
const MAX_PENDING_CHANGES: usize = 1 << 15;

/// A verified record, and the positions in `record.transfers` whose slots it was first to bring.
pub struct LogEntry {
    pub record: HashedRecord,
    pub new_transfers: IndexSet,
    /// The id of the record from which `record` was selected.
    pub listed_id: RecordId,
}

impl LogEntry {
    /// Iterates over the leaf index, the id and the contents of each new transfer.
    pub fn iter_new_transfers(&self) -> impl Iterator<Item = (usize, &TransferId, &Transfer)> {
        let HashedRecord { record, ids, .. } = &self.record;
        let transfers = izip!(record.indexes.iter(), ids, &record.transfers).enumerate();
        transfers.filter_map(|(index, item)| self.new_transfers.contains(index).then_some(item))
    }

    /// Counts a cancellation as one.
    pub fn count_payments(&self) -> usize {
        self.iter_new_transfers().map(|(.., transfer)| transfer.count_outputs().max(1)).sum()
    }

    /// Iterates over the outputs of the new transfers.
    pub fn iter_payments(&self) -> impl Iterator<Item = Payment> {
        let votes = SortedVotes::new(&self.record.record.votes);
        self.iter_new_transfers().flat_map(move |(leaf_index, &transfer_id, transfer)| {
            let (slot, vote_time) =
                (*transfer.get_slot(), to_timestamp(votes.find_median_time_ms(leaf_index)));
            let outputs = (0..).zip(transfer.get_outputs().iter().cloned());
            outputs.map(move |(output_index, output)| Payment {
                transfer_id,
                slot,
                output_index,
                output,
                vote_time,
            })
        })
    }
}

/// What a position refers to. A cancellation has the position of its transfer's output 0.
pub enum HistoryItem {
    Payment(Payment),
    Cancellation { transfer_id: TransferId, slot: Slot, vote_time: Timestamp },
}

/// One output of a final transfer.
pub struct Payment {
    pub transfer_id: TransferId,
    pub slot: Slot,
    pub output_index: u16,
    pub output: Output,
    /// The median timestamp of the votes that accept the transfer.
    pub vote_time: Timestamp,
}

/// A record without its transfers.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    /// The chain hash of the log up to and including this record.
    pub(super) chain: ChainHash,
    new_transfers: IndexSet,
    leaf_count: u16,
    pub(super) indexes: IndexSet,
    cover: Vec<[u8; 32]>,
    votes: VoteList,
}

impl Header {
    fn new(chain: ChainHash, entry: &LogEntry) -> Self {
        let Record { leaf_count, indexes, cover, votes, .. } = &entry.record.record;
        Self {
            chain,
            new_transfers: entry.new_transfers.clone(),
            leaf_count: *leaf_count,
            indexes: indexes.clone(),
            cover: cover.clone(),
            votes: votes.clone(),
        }
    }

    /// Without `listed_id`, the entry gets the record's own id.
    pub(super) fn build_entry(
        self,
        listed_id: Option<RecordId>,
        network_id: &NetworkId,
        transfers: Vec<Transfer>,
    ) -> Result<LogEntry> {
        let Self { new_transfers, leaf_count, indexes, cover, votes, .. } = self;
        let record = Record { leaf_count, indexes, cover, votes, transfers };
        let record = record.compute_hashes(network_id).map_err(StoreError::from_corruption)?;
        Ok(LogEntry {
            listed_id: listed_id.unwrap_or_else(|| record.compute_id()),
            record,
            new_transfers,
        })
    }
}

/// The identity, the arrival marks, and the state of the indexer's tasks.
struct Metadata {
    values: BTreeMap<String, Vec<u8>>,
    /// The changes that the next commit makes durable.
    pending: Vec<Change>,
}

pub struct RecordLog {
    pub(super) network_id: NetworkId,
    disk: Arc<dyn Disk>,
    /// Only for error messages.
    path: PathBuf,
    segments: Segments,
    pub(super) accounts: AccountTable,
    metadata: Mutex<Metadata>,
    /// The first record that has not expired.
    start: RwLock<ArchiveCursor>,
    /// After a failed write, it has the cause.
    writer: Mutex<Result<CommitWriter, String>>,
    /// Held from reading a gap until writing it, because both commits and expiry change gaps.
    pub(super) gap_lock: Mutex<()>,
    /// Held during a snapshot and during an expiry.
    last_snapshot: Mutex<LastSnapshot>,
}

impl RecordLog {
    /// Returns the first record that has not expired. None expires while the result lives.
    pub fn lock_start(&self) -> RwLockReadGuard<'_, ArchiveCursor> {
        self.start.read()
    }

    pub(super) fn get_end(&self) -> Result<ArchiveCursor> {
        self.use_writer(|writer| Ok(writer.position.end))
    }

    /// Durably and atomically appends `entries` after `end`, and returns the new end. Calls must not overlap.
    pub fn append_entries(
        &self,
        mut end: ArchiveCursor,
        entries: &[LogEntry],
        fill: &GapFill,
    ) -> Result<ArchiveCursor> {
        let ends = Vec::from_iter(entries.iter().map(|entry| {
            end.advance(&entry.record.compute_id());
            end
        }));
        let records: Vec<_> = (entries.par_iter().zip(ends))
            .map(|(entry, end)| encode_record(end.get_record_count() - 1, end.chain, entry))
            .collect();
        let changes_gaps = !fill.transfers.is_empty() || fill.needs_comparison;
        let _gap_lock = changes_gaps.then(|| self.gap_lock.lock());
        let changes =
            if changes_gaps { self.fill_gaps(fill, end.get_record_count())? } else { Vec::new() };
        self.use_writer(|writer| {
            // A snapshot takes the writer before it starts, and so has all slots of its sealed segments, and
            // again before it ends, and so has only durable ones.
            rayon::in_place_scope(|scope| {
                scope.spawn(|_| entries.par_iter().for_each(|entry| self.insert_slots(entry)));
                self.append_commit(writer, changes, &records, end).map(|()| end)
            })
        })
    }

    fn insert_slots(&self, entry: &LogEntry) {
        entry
            .iter_new_transfers()
            .for_each(|(.., transfer)| self.accounts.insert_slot(transfer.get_slot()));
    }

    /// Makes all earlier changes durable.
    pub fn sync_changes(&self) -> Result<()> {
        self.use_writer(|writer| self.append_commit(writer, Vec::new(), &[], writer.position.end))
    }

    /// Writes the pending changes, `changes` and `records`, if there are any, and then applies the latter two.
    fn append_commit(
        &self,
        writer: &mut CommitWriter,
        changes: Vec<Change>,
        records: &[(Vec<u8>, Location)],
        end: ArchiveCursor,
    ) -> Result<()> {
        let mut all_changes = mem::take(&mut self.metadata.lock().pending);
        let pending_count = all_changes.len();
        all_changes.extend(changes);
        if all_changes.is_empty() && records.is_empty() {
            return Ok(());
        }
        let (header, offset) = writer.append_commit(all_changes, records, end)?;
        self.check_writer(writer)?;
        self.segments.append_records(header.iter_locations(offset), writer.position.offset);
        header.changes[pending_count..].iter().try_for_each(|change| self.apply_change(change))
    }

    /// Runs `operation`. If that fails, the files may have part of a write, so every later call fails too.
    fn use_writer<T>(&self, operation: impl FnOnce(&mut CommitWriter) -> Result<T>) -> Result<T> {
        let mut guard = self.writer.lock();
        let writer = guard.as_mut().map_err(|cause| StoreError::FailedWrite(cause.clone()))?;
        operation(writer).inspect_err(|error| *guard = Err(error.to_string()))
    }

    /// Fails if the log's files have been deleted or replaced, which makes no write fail.
    pub fn check_files(&self) -> Result<()> {
        let has_snapshot = self.disk.has_marker_file(SNAPSHOT_NAME);
        self.use_writer(|writer| match has_snapshot {
            true => self.check_writer(writer),
            false => Err(StoreError::RemovedFiles(self.path.clone())),
        })
    }

    fn check_writer(&self, writer: &CommitWriter) -> Result<()> {
        writer
            .is_reachable(&*self.disk)
            .then_some(())
            .ok_or_else(|| StoreError::RemovedFiles(self.path.clone()))
    }

    fn apply_change(&self, change: &Change) -> Result<()> {
        match change {
            Change::Metadata(key, value) => self.metadata.lock().set_value(key, value),
            Change::Gap(account, bytes) => {
                let new: AccountGap = codec::decode(bytes)?;
                self.accounts.update_gap(account, |gap| {
                    *gap = AccountGap { expired_credit_end: gap.expired_credit_end, ..new }
                });
            }
            Change::Expiry(_) => unreachable!("an expiry reads its records first"),
        }
        Ok(())
    }

    /// Returns the chain hash of the first `record_count` records, unless that is outside the log.
    pub fn read_chain(&self, record_count: u64) -> Result<Option<ChainHash>> {
        let Some(number) = record_count.checked_sub(1) else { return Ok(Some(Default::default())) };
        // The caller may hold the lock.
        let start = self.start.read_recursive();
        if record_count <= start.get_record_count() {
            return Ok((record_count == start.get_record_count()).then_some(start.chain));
        }
        self.segments
            .open_record(number)?
            .map(|record| Ok(record.read_header()?.1.chain))
            .transpose()
    }

    /// Fails if indexes that cover the records up to `end` belong to another log, or to a later copy.
    pub(super) fn check_indexed_end(&self, end: ArchiveCursor) -> Result<()> {
        let (count, start) = (end.get_record_count(), self.lock_start().get_record_count());
        match count <= start || self.read_chain(count)? == Some(end.chain) {
            true => Ok(()),
            false => Err(StoreError::ForeignIndexes(count)),
        }
    }

    pub fn load_source_cursor(&self, source: ValidatorIndex) -> Result<ArchiveCursor> {
        self.load_metadata(&build_source_key(source))
    }

    /// Needs no sync: an old cursor only repeats some lists.
    pub fn save_source_cursor(&self, source: ValidatorIndex, cursor: ArchiveCursor) -> Result<()> {
        self.save_metadata(&build_source_key(source), &cursor)
    }

    pub fn load_metadata<T: BorshDeserialize + Default>(&self, key: &str) -> Result<T> {
        let metadata = self.metadata.lock();
        Ok(metadata
            .values
            .get(key)
            .map(|bytes| codec::decode(bytes))
            .transpose()?
            .unwrap_or_default())
    }

    /// It does not sync. A crash drops the value only together with all later writes to the log.
    pub fn save_metadata(&self, key: &str, value: &impl BorshSerialize) -> Result<()> {
        self.change_metadata(key.into(), Some(codec::encode(value)))
    }

    pub(super) fn remove_metadata(&self, key: String) -> Result<()> {
        self.change_metadata(key, None)
    }

    pub(super) fn change_metadata(&self, key: String, value: Option<Vec<u8>>) -> Result<()> {
        let mut metadata = self.metadata.lock();
        if metadata.values.get(&key) != value.as_ref() {
            metadata.set_value(&key, &value);
            metadata.pending.push(Change::Metadata(key, value));
        }
        Ok(())
    }
}

impl Drop for RecordLog {
    fn drop(&mut self) {
        // The pending changes are those that a crash may drop.
        self.sync_changes().ok();
    }
}

impl Metadata {
    fn set_value(&mut self, key: &str, value: &Option<Vec<u8>>) {
        match value {
            Some(value) => self.values.insert(key.into(), value.clone()),
            None => self.values.remove(key),
        };
    }
}

fn build_source_key(source: ValidatorIndex) -> String {
    format!("source/{source}")
}
