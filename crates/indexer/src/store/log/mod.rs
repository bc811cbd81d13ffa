//! The record log: each record that brought a new transfer, stored once, in the order of arrival.
//!
//! It is the only part of the store that a commit syncs.

mod chunk;
mod expiry;
mod gaps;
mod reads;

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, OwnedWriteBatch, PersistMode};
use itertools::izip;
use jiff::Timestamp;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use quorumpay_protocol::{
    ChainHash, HashedRecord, IndexSet, NetworkId, Output, Record, RecordId, Slot, Transfer,
    TransferId, ValidatorIndex, VoteList, codec, recovery::ArchiveCursor,
};

use self::chunk::{build_chunks, iter_segments};
pub use self::gaps::{AccountGap, Comparison, GapFill};
pub(super) use self::{chunk::CHUNK_LENGTH, expiry::MARK_PREFIX};
use super::{
    Position, RecordNumbers, Result, StoreError,
    journal::{SyncedEnd, build_commit_tag, recover_journals},
    manifests::verify_manifests,
    options::{ExpiryFilter, get_paged_options},
    read_required, read_value,
};
use crate::vote_time::{SortedVotes, to_timestamp};

/// Covers the keys and values of the log and of the indexes. Version 3 adds transfers of kind 1,
/// shared refused sets and expiry, and its decoders read the values of version 2. Version 4 adds the
/// unexpired sequences, the synced end and the index of credits by date.
const FORMAT_VERSION: u8 = 4;
/// Each keyspace, with the format version that added it.
const KEYSPACES: [(&str, u8); 6] = [
    ("metadata", 1),
    ("headers", 1),
    ("record_ids", 1),
    ("transfers", 2),
    ("outputs", 2),
    ("gaps", 3),
];
const COMMIT_TAG_KEY: &str = "commit_tag";
/// The first record whose commit has a [`build_commit_marker`] key.
const MARKED_START_KEY: &str = "marked_start";
const IDENTITY_KEY: &str = "identity";
/// Distinguishes the position of a stored record in [`RecordLog::record_ids`].
const STORED_OUTPUT: usize = 1;
/// Sorts before every address.
const START_KEY: [u8; 1] = [0];

/// A verified record, and the positions in `record.transfers` whose slots it was first to bring.
pub struct LogEntry {
    pub record: HashedRecord,
    pub new_transfers: IndexSet,
}

impl LogEntry {
    /// Iterates over the leaf index, the id and the contents of each new transfer.
    pub fn iter_new_transfers(&self) -> impl Iterator<Item = (usize, &TransferId, &Transfer)> {
        let HashedRecord { record, ids, .. } = &self.record;
        let transfers = izip!(record.indexes.iter(), ids, &record.transfers).enumerate();
        transfers.filter_map(|(index, item)| self.new_transfers.contains(index).then_some(item))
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
    chain: ChainHash,
    new_transfers: IndexSet,
    leaf_count: u16,
    pub(super) indexes: IndexSet,
    cover: Vec<[u8; 32]>,
    votes: VoteList,
}

impl Header {
    pub(super) fn build_entry(
        self,
        network_id: &NetworkId,
        transfers: Vec<Transfer>,
    ) -> Result<LogEntry> {
        let Self { new_transfers, leaf_count, indexes, cover, votes, .. } = self;
        let record = Record { leaf_count, indexes, cover, votes, transfers };
        let record = record.compute_hashes(network_id).map_err(StoreError::from_corruption)?;
        Ok(LogEntry { record, new_transfers })
    }
}

pub struct RecordLog {
    pub(super) network_id: NetworkId,
    pub(super) database: Database,
    /// Record number to [`Header`].
    headers: Keyspace,
    /// The position of a chunk's first transfer to its [`chunk::Chunk`].
    chunks: Keyspace,
    /// The position of a segment's first output to its outputs.
    segments: Keyspace,
    /// The ids of records whose transfers are all in the log. A stored one has its number and
    /// [`STORED_OUTPUT`] as its position, and a redundant one the end of the log at its arrival.
    record_ids: Keyspace,
    /// The start, and each address to its [`AccountGap`].
    gaps: Keyspace,
    /// The identity, the arrival marks, and the state of the indexer's tasks.
    pub(super) metadata: Keyspace,
    /// The first record that has not expired.
    start: RwLock<ArchiveCursor>,
    /// Held from reading a gap until writing it, because both commits and expiry change gaps.
    pub(super) gap_lock: Mutex<()>,
    /// Whether only a journal has a change of the gaps or of their metadata.
    has_unflushed_gaps: Mutex<bool>,
    synced_end: SyncedEnd,
    /// The number of records that were durable before this start.
    expected_count: u64,
    expiry_filter: ExpiryFilter,
}

impl RecordLog {
    pub fn open(
        directory: &Path,
        network_id: NetworkId,
        cache_bytes: u64,
        expiry_filter: ExpiryFilter,
    ) -> Result<Self> {
        let expected_end = SyncedEnd::read_end(directory)?;
        // The end is written only after every keyspace has been created.
        let has_existed = verify_manifests(directory, expected_end.map_or(0, |_| KEYSPACES.len()))?;
        let journal_starts = recover_journals(directory, expected_end)?;
        let builder = expiry_filter.configure_database(directory, &["record_ids"])?;
        let database = builder.cache_size(cache_bytes).open()?;
        let open_keyspace = |name| database.keyspace(name, get_paged_options);
        let check_keyspaces = |version| {
            let is_lost = |(name, first_version)| {
                has_existed && first_version <= version && !database.keyspace_exists(name)
            };
            match KEYSPACES.into_iter().any(is_lost) {
                true => Err(StoreError::DamagedFile(directory.join("keyspaces"))),
                false => Ok(()),
            }
        };
        check_keyspaces(1)?;
        let metadata = open_keyspace("metadata")?;
        let identity = (FORMAT_VERSION, network_id);
        let stored = read_value(&metadata, IDENTITY_KEY)?.or((!has_existed).then_some(identity));
        let version = match stored.ok_or_else(|| StoreError::DamagedFile(directory.into()))? {
            (version @ 1..=FORMAT_VERSION, actual) if actual == network_id => version,
            (1..=FORMAT_VERSION, actual) => {
                return Err(StoreError::WrongNetwork { expected: network_id, actual });
            }
            (actual, _) => {
                return Err(StoreError::UnsupportedVersion { expected: FORMAT_VERSION, actual });
            }
        };
        check_keyspaces(version)?;
        let (headers, record_ids) = (open_keyspace("headers")?, open_keyspace("record_ids")?);
        let (chunks, segments) = (open_keyspace("transfers")?, open_keyspace("outputs")?);
        let gaps = open_keyspace("gaps")?;
        let start = RwLock::new(read_value(&gaps, START_KEY)?.unwrap_or_default());
        let log = Self {
            network_id,
            database,
            headers,
            chunks,
            segments,
            record_ids,
            gaps,
            metadata,
            start,
            gap_lock: Mutex::default(),
            has_unflushed_gaps: Mutex::new(true),
            synced_end: SyncedEnd::open(directory)?,
            expected_count: expected_end.map_or(0, |end| end.get_record_count()),
            expiry_filter,
        };
        if version == 1 {
            log.convert_old_chunks()?;
        }
        log.check_journal_ends(journal_starts)?;
        log.metadata.insert(IDENTITY_KEY, codec::encode(&identity))?;
        // A commit that a kill interrupted before its sync is about to become visible.
        log.database.persist(PersistMode::SyncAll)?;
        log.delete_old_chunks()?;
        Ok(log)
    }

    /// Fails unless the record before each of `journal_starts` is whole. If a journal is short or missing,
    /// each keyspace loses its last writes to that journal, and so a part of that record.
    fn check_journal_ends(&self, journal_starts: Vec<u64>) -> Result<()> {
        let start = self.lock_start().get_record_count();
        let marked_start = read_value(&self.metadata, MARKED_START_KEY)?.unwrap_or(u64::MAX);
        for end in journal_starts.into_iter().chain([self.expected_count]) {
            if end > start
                && (self.read_entry(end - 1)?.is_none()
                    || (end > marked_start
                        && !self.segments.contains_key(build_commit_marker(end))?))
            {
                return Err(StoreError::LostRecord(end - 1));
            }
        }
        Ok(())
    }

    /// Fails if the log once had records after `end`, where its replay has ended.
    pub fn confirm_end(&self, end: ArchiveCursor) -> Result<()> {
        let actual = end.get_record_count();
        let has_later_record = self.headers.range(actual.to_be_bytes()..).next().is_some();
        if actual < self.expected_count || has_later_record {
            return Err(StoreError::LostRecord(actual));
        }
        if !self.metadata.contains_key(MARKED_START_KEY)? {
            self.save_metadata(MARKED_START_KEY, &actual)?;
        }
        // Commits have no tag up to format version 3.
        if self.load_metadata::<[u8; 32]>(COMMIT_TAG_KEY)? != build_commit_tag(end) {
            self.save_metadata(COMMIT_TAG_KEY, &build_commit_tag(end))?;
            self.database.persist(PersistMode::SyncData)?;
        }
        self.synced_end.write_end(end)
    }

    /// Returns the first record that has not expired. None expires while the result lives.
    pub fn lock_start(&self) -> RwLockReadGuard<'_, ArchiveCursor> {
        self.start.read()
    }

    /// Durably and atomically appends `entries` after `end`, and returns the new end. `ids` are those of
    /// the records from which the entries were selected, each with the number of its entry.
    pub fn append_entries(
        &self,
        mut end: ArchiveCursor,
        ids: &RecordNumbers,
        entries: &[LogEntry],
        fill: &GapFill,
    ) -> Result<ArchiveCursor> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        let arrival = Position::new(end.get_record_count(), 0, 0);
        for (id, number) in ids {
            let position = number.map_or(arrival, |number| Position::new(number, 0, STORED_OUTPUT));
            batch.insert(&self.record_ids, id.0, codec::encode(&position));
        }
        for LogEntry { record: hashed, new_transfers } in entries {
            let (id, number, record) =
                (hashed.compute_id(), end.get_record_count(), &hashed.record);
            end.advance(&id);
            let header = Header {
                chain: end.chain,
                new_transfers: new_transfers.clone(),
                leaf_count: record.leaf_count,
                indexes: record.indexes.clone(),
                cover: record.cover.clone(),
                votes: record.votes.clone(),
            };
            batch.insert(&self.headers, number.to_be_bytes(), codec::encode(&header));
            self.insert_transfers(&mut batch, number, hashed);
        }
        if !entries.is_empty() {
            batch.insert(&self.segments, build_commit_marker(end.get_record_count()), []);
            batch.insert(&self.metadata, COMMIT_TAG_KEY, build_commit_tag(end));
        }
        let changes_gaps = !fill.transfers.is_empty() || fill.needs_comparison;
        let _gap_lock = changes_gaps.then(|| self.gap_lock.lock());
        if changes_gaps {
            self.fill_gaps(&mut batch, fill)?;
        }
        batch.commit()?;
        if changes_gaps {
            *self.has_unflushed_gaps.lock() = true;
            self.flush_gaps()?;
        }
        if !entries.is_empty() {
            self.synced_end.write_end(end)?;
        }
        self.check_files().map(|()| end)
    }

    /// Makes all earlier writes durable.
    pub(super) fn sync_journal(&self) -> Result<()> {
        self.database.persist(PersistMode::SyncData)?;
        self.check_files()
    }

    /// Fails if the log's files have been deleted or replaced, which makes no write fail.
    pub fn check_files(&self) -> Result<()> {
        self.synced_end.check_files()
    }

    /// Adds the chunks and the segments of the record `number` to `batch`.
    pub(super) fn insert_transfers(
        &self,
        batch: &mut OwnedWriteBatch,
        number: u64,
        hashed: &HashedRecord,
    ) {
        for (start, chunk) in (0..).step_by(CHUNK_LENGTH).zip(build_chunks(hashed)) {
            batch.insert(&self.chunks, build_chunk_key(number, start), codec::encode(&chunk));
        }
        for (index, transfer) in hashed.record.transfers.iter().enumerate() {
            for (start, outputs) in iter_segments(transfer) {
                let key = Position::new(number, index, start).0.to_be_bytes();
                batch.insert(&self.segments, key, codec::encode(outputs));
            }
        }
    }

    /// Returns those of `ids` whose transfers are in the log, each with its number unless it was redundant.
    pub fn find_known_records(&self, ids: &[RecordId]) -> Result<Vec<(RecordId, Option<u64>)>> {
        let mut known = Vec::new();
        for id in ids {
            let Some(value) = self.record_ids.get(id.0)? else { continue };
            // The value is empty up to format version 2.
            let position = codec::decode::<Position>(&value).unwrap_or_default();
            let is_stored = position.get_output_index() == STORED_OUTPUT;
            known.push((*id, is_stored.then(|| position.get_record_number())));
        }
        Ok(known)
    }

    /// Returns the chain hash of the first `record_count` records, unless that is outside the log.
    pub fn read_chain(&self, record_count: u64) -> Result<Option<ChainHash>> {
        let Some(number) = record_count.checked_sub(1) else { return Ok(Some(Default::default())) };
        if let Some(header) = self.read_header(number)? {
            return Ok(Some(header.chain));
        }
        // The caller may hold the lock on `self.start`.
        let start: ArchiveCursor = read_value(&self.gaps, START_KEY)?.unwrap_or_default();
        Ok((start.get_record_count() == record_count).then_some(start.chain))
    }

    pub(super) fn read_header(&self, number: u64) -> Result<Option<Header>> {
        read_value(&self.headers, number.to_be_bytes())
    }

    pub fn load_source_cursor(&self, source: ValidatorIndex) -> Result<ArchiveCursor> {
        self.load_metadata(&build_source_key(source))
    }

    /// Needs no sync: an old cursor only repeats some lists. A new one must not outlive the omissions
    /// that it has passed.
    pub fn save_source_cursor(&self, source: ValidatorIndex, cursor: ArchiveCursor) -> Result<()> {
        self.flush_gaps()?;
        self.save_metadata(&build_source_key(source), &cursor)
    }

    pub fn load_metadata<T: BorshDeserialize + Default>(&self, key: &str) -> Result<T> {
        Ok(read_value(&self.metadata, key)?.unwrap_or_default())
    }

    /// It does not sync. A power loss drops the value only together with all later writes to the log.
    pub fn save_metadata(&self, key: &str, value: &impl BorshSerialize) -> Result<()> {
        Ok(self.metadata.insert(key, codec::encode(value))?)
    }
}

/// Returns the key of the chunk that holds the transfer at `transfer_index`.
pub(super) fn build_chunk_key(record_number: u64, transfer_index: usize) -> [u8; 8] {
    Position::new(record_number, transfer_index - transfer_index % CHUNK_LENGTH, 0).0.to_be_bytes()
}

/// Returns a key that shows whether the segments include the commit that ends at `record_count`, whose
/// last record may have none. No segment starts at output 0.
fn build_commit_marker(record_count: u64) -> [u8; 8] {
    Position::new(record_count - 1, 0, 0).0.to_be_bytes()
}

fn build_source_key(source: ValidatorIndex) -> String {
    format!("source/{source}")
}
