//! The record log: each record that brought a new transfer, stored once, in the order of arrival.
//!
//! It is the only part of the store that a commit syncs.

mod chunk;
mod migration;
mod reads;

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch, PersistMode};
use jiff::Timestamp;
use quorumpay_protocol::{
    ChainHash, HashedRecord, IndexSet, NetworkId, Output, Record, RecordId, Slot, Transfer,
    TransferId, ValidatorIndex, VoteList, codec, recovery::ArchiveCursor,
};

use self::chunk::{CHUNK_LENGTH, build_chunks, iter_segments};
use super::{Position, Result, StoreError, read_required, read_value};

/// Covers the keys and values of the log and of the indexes. Version 3 adds transfers of kind 1 and
/// shared refused sets, and its decoders read the values of version 2.
const FORMAT_VERSION: u8 = 3;
const IDENTITY_KEY: &str = "identity";

/// A verified record, and the positions in `record.transfers` whose slots it was first to bring.
pub struct LogEntry {
    pub record: HashedRecord,
    pub new_transfers: IndexSet,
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
struct Header {
    /// The chain hash of the log up to and including this record.
    chain: ChainHash,
    new_transfers: IndexSet,
    leaf_count: u16,
    indexes: IndexSet,
    cover: Vec<[u8; 32]>,
    votes: VoteList,
}

impl Header {
    fn build_entry(self, network_id: &NetworkId, transfers: Vec<Transfer>) -> Result<LogEntry> {
        let Self { new_transfers, leaf_count, indexes, cover, votes, .. } = self;
        let record = Record { leaf_count, indexes, cover, votes, transfers };
        let record = record.compute_hashes(network_id).map_err(StoreError::from_corruption)?;
        Ok(LogEntry { record, new_transfers })
    }
}

pub struct RecordLog {
    network_id: NetworkId,
    database: Database,
    /// Record number to [`Header`].
    headers: Keyspace,
    /// The position of a chunk's first transfer to its [`chunk::Chunk`].
    chunks: Keyspace,
    /// The position of a segment's first output to its outputs.
    segments: Keyspace,
    /// The id of every record whose transfers are all in the log, stored or redundant.
    record_ids: Keyspace,
    /// The identity, and the cursor of each source.
    metadata: Keyspace,
}

impl RecordLog {
    pub fn open(directory: &Path, network_id: NetworkId) -> Result<Self> {
        let database = Database::builder(directory).open()?;
        let open_keyspace = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let metadata = open_keyspace("metadata")?;
        let identity = (FORMAT_VERSION, network_id);
        let version = match read_value(&metadata, IDENTITY_KEY)?.unwrap_or(identity) {
            (version @ 1..=FORMAT_VERSION, actual) if actual == network_id => version,
            (1..=FORMAT_VERSION, actual) => {
                return Err(StoreError::WrongNetwork { expected: network_id, actual });
            }
            (actual, _) => {
                return Err(StoreError::UnsupportedVersion { expected: FORMAT_VERSION, actual });
            }
        };
        let (headers, record_ids) = (open_keyspace("headers")?, open_keyspace("record_ids")?);
        let (chunks, segments) = (open_keyspace("transfers")?, open_keyspace("outputs")?);
        let log = Self { network_id, database, headers, chunks, segments, record_ids, metadata };
        if version == 1 {
            log.convert_old_chunks()?;
        }
        log.metadata.insert(IDENTITY_KEY, codec::encode(&identity))?;
        // A commit that a kill interrupted before its sync is about to become visible.
        log.database.persist(PersistMode::SyncAll)?;
        log.delete_old_chunks()?;
        Ok(log)
    }

    /// Durably and atomically appends those `entries` that have a new transfer after `end`, and
    /// returns the new end.
    pub fn append_entries(
        &self,
        mut end: ArchiveCursor,
        entries: &[LogEntry],
    ) -> Result<ArchiveCursor> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for LogEntry { record: hashed, new_transfers } in entries {
            let (id, number, record) =
                (hashed.compute_id(), end.get_record_count(), &hashed.record);
            batch.insert(&self.record_ids, id.0, []);
            if new_transfers.is_empty() {
                continue;
            }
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
        batch.commit()?;
        Ok(end)
    }

    /// Adds the chunks and the segments of the record `number` to `batch`.
    fn insert_transfers(&self, batch: &mut OwnedWriteBatch, number: u64, hashed: &HashedRecord) {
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

    pub fn contains_record(&self, id: &RecordId) -> Result<bool> {
        Ok(self.record_ids.contains_key(id.0)?)
    }

    /// Returns the chain hash of the first `record_count` records, if the log has that many.
    pub fn read_chain(&self, record_count: u64) -> Result<Option<ChainHash>> {
        let Some(number) = record_count.checked_sub(1) else { return Ok(Some(Default::default())) };
        Ok(self.read_header(number)?.map(|header| header.chain))
    }

    fn read_header(&self, number: u64) -> Result<Option<Header>> {
        read_value(&self.headers, number.to_be_bytes())
    }

    pub fn load_source_cursor(&self, source: ValidatorIndex) -> Result<ArchiveCursor> {
        Ok(read_value(&self.metadata, build_source_key(source))?.unwrap_or_default())
    }

    /// Needs no sync: an old cursor only repeats some lists.
    pub fn save_source_cursor(&self, source: ValidatorIndex, cursor: ArchiveCursor) -> Result<()> {
        Ok(self.metadata.insert(build_source_key(source), codec::encode(&cursor))?)
    }
}

/// Returns the key of the chunk that holds the transfer at `transfer_index`.
fn build_chunk_key(record_number: u64, transfer_index: usize) -> [u8; 8] {
    Position::new(record_number, transfer_index - transfer_index % CHUNK_LENGTH, 0).0.to_be_bytes()
}

fn build_source_key(source: ValidatorIndex) -> String {
    format!("source/{source}")
}
