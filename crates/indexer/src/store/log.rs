//! The record log: each record that brought a new transfer, stored once, in the order of arrival.
//!
//! It is the only part of the store that a commit syncs. A record's transfers are stored in chunks,
//! so that a page of history reads a few kilobytes for each entry instead of a whole record.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use jiff::Timestamp;
use quorumpay_protocol::{
    ChainHash, HashedRecord, IndexSet, NetworkId, Output, Record, RecordId, Slot, Transfer,
    TransferId, ValidatorIndex, Vote, codec, recovery::ArchiveCursor,
};

use super::{Position, Result, StoreError, read_required, read_value};

/// Covers the keys and values of the log and of the indexes.
const FORMAT_VERSION: u8 = 1;
const IDENTITY_KEY: &str = "identity";
/// About 3 KB of single payments, which is within one block.
const CHUNK_LENGTH: usize = 32;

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
    pub indexed_at: Timestamp,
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
    votes: Vec<Vote>,
}

/// Consecutive transfers of one record, and the Unix time of their commit.
#[derive(BorshDeserialize)]
struct Chunk {
    time_ms: i64,
    transfers: Vec<Transfer>,
}

pub struct RecordLog {
    network_id: NetworkId,
    database: Database,
    /// Record number to [`Header`].
    headers: Keyspace,
    /// The position of a chunk's first transfer to its [`Chunk`].
    chunks: Keyspace,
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
        match read_value(&metadata, IDENTITY_KEY)? {
            None => metadata.insert(IDENTITY_KEY, codec::encode(&(FORMAT_VERSION, network_id)))?,
            Some((FORMAT_VERSION, actual)) if actual == network_id => {}
            Some((FORMAT_VERSION, actual)) => {
                return Err(StoreError::WrongNetwork { expected: network_id, actual });
            }
            Some((actual, _)) => {
                return Err(StoreError::UnsupportedVersion { expected: FORMAT_VERSION, actual });
            }
        }
        // A commit that a kill interrupted before its sync is about to become visible.
        database.persist(PersistMode::SyncAll)?;
        let (headers, chunks) = (open_keyspace("headers")?, open_keyspace("chunks")?);
        let record_ids = open_keyspace("record_ids")?;
        Ok(Self { network_id, database, headers, chunks, record_ids, metadata })
    }

    /// Durably and atomically appends those `entries` that have a new transfer after `end`, and
    /// returns the new end.
    pub fn append_entries(
        &self,
        mut end: ArchiveCursor,
        entries: &[LogEntry],
    ) -> Result<ArchiveCursor> {
        let time_ms = Timestamp::now().as_millisecond();
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for LogEntry { record: hashed, new_transfers } in entries {
            let (id, number, record) = (hashed.compute_id(), end.record_count, &hashed.record);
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
                votes: record.votes.to_vec(),
            };
            batch.insert(&self.headers, number.to_be_bytes(), codec::encode(&header));
            for (index, transfers) in record.transfers.chunks(CHUNK_LENGTH).enumerate() {
                let key = build_chunk_key(number, index * CHUNK_LENGTH);
                batch.insert(&self.chunks, key, codec::encode(&(time_ms, transfers)));
            }
        }
        batch.commit()?;
        Ok(end)
    }

    pub fn contains_record(&self, id: &RecordId) -> Result<bool> {
        Ok(self.record_ids.contains_key(id.0)?)
    }

    /// Returns the chain hash of the first `record_count` records, if the log has that many.
    pub fn read_chain(&self, record_count: u64) -> Result<Option<ChainHash>> {
        let Some(number) = record_count.checked_sub(1) else { return Ok(Some(Default::default())) };
        let header: Option<Header> = read_value(&self.headers, number.to_be_bytes())?;
        Ok(header.map(|header| header.chain))
    }

    pub fn read_entry(&self, number: u64) -> Result<Option<LogEntry>> {
        let Some(header) = read_value(&self.headers, number.to_be_bytes())? else {
            return Ok(None);
        };
        let Header { new_transfers, leaf_count, indexes, cover, votes, .. } = header;
        let mut transfers = Vec::with_capacity(indexes.len());
        for start in (0..indexes.len()).step_by(CHUNK_LENGTH) {
            let chunk: Chunk = read_required(&self.chunks, build_chunk_key(number, start))?;
            transfers.extend(chunk.transfers);
        }
        let record = Record { leaf_count, indexes, cover, votes: votes.into(), transfers };
        let record =
            record.compute_hashes(&self.network_id).map_err(StoreError::from_corruption)?;
        Ok(Some(LogEntry { record, new_transfers }))
    }

    /// Returns the payment at each of `positions`. Consecutive positions in one chunk share its read,
    /// and those in one transfer share the computation of its id.
    pub fn read_payments(&self, positions: &[Position]) -> Result<Vec<Payment>> {
        let get_key =
            |at: &Position| build_chunk_key(at.get_record_number(), at.get_transfer_index());
        let mut payments = Vec::with_capacity(positions.len());
        for in_chunk in positions.chunk_by(|a, b| get_key(a) == get_key(b)) {
            let Chunk { time_ms, transfers } = read_required(&self.chunks, get_key(&in_chunk[0]))?;
            let indexed_at =
                Timestamp::from_millisecond(time_ms).map_err(StoreError::from_corruption)?;
            for in_transfer in in_chunk.chunk_by(|a, b| a.with_output(0) == b.with_output(0)) {
                let transfer = transfers.get(in_transfer[0].get_transfer_index() % CHUNK_LENGTH);
                let transfer = transfer.ok_or(StoreError::MissingPayment(in_transfer[0]))?;
                let (transfer_id, slot) =
                    (transfer.compute_id(&self.network_id), *transfer.get_slot());
                for position in in_transfer {
                    let output = transfer.get_outputs().get(position.get_output_index()).cloned();
                    let output = output.ok_or(StoreError::MissingPayment(*position))?;
                    let output_index = position.get_output_index() as u16;
                    payments.push(Payment { transfer_id, slot, output_index, output, indexed_at });
                }
            }
        }
        Ok(payments)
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
