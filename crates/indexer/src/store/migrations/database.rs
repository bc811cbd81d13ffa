//! Reads the fjall databases of format versions 1 to 4.

use std::{fs, io::ErrorKind, path::Path};

use borsh::BorshDeserialize;
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use quorumpay_protocol::{NetworkId, Transfer, codec, recovery::ArchiveCursor};

use super::{
    journal::{read_synced_end, recover_journals},
    manifests::verify_manifests,
};
use crate::store::{
    Position, Result, StoreError,
    log::{CHUNK_LENGTH, Chunk, FORMAT_VERSION, GapFill, Header, LogEntry, RecordLog},
};

/// Each keyspace, with the format version that added it.
const KEYSPACES: [(&str, u8); 6] = [
    ("metadata", 1),
    ("headers", 1),
    ("record_ids", 1),
    ("transfers", 2),
    ("outputs", 2),
    ("gaps", 3),
];
/// The key of the first record that has not expired, among the gaps.
const START_KEY: [u8; 1] = [0];
/// The metadata that only served the database.
const OBSOLETE_KEYS: [&str; 5] = ["identity", "commit_tag", "marked_start", "deleted", "\0\0"];
/// One commit of a conversion then has about 10 MB.
const COMMIT_PAYMENTS: usize = 100_000;
const SEGMENT_COMMITS: u64 = 25;

pub struct OldLog {
    network_id: NetworkId,
    version: u8,
    metadata: Keyspace,
    /// Record number to [`Header`].
    headers: Keyspace,
    /// The position of a chunk's first transfer to the chunk.
    chunks: Keyspace,
    /// The position of a slice's first output to its outputs.
    slices: Keyspace,
    gaps: Keyspace,
    pub start: ArchiveCursor,
    /// The number of records that were durable.
    synced_count: u64,
    _database: Database,
}

impl OldLog {
    pub fn open(directory: &Path, network_id: NetworkId) -> Result<Self> {
        let synced_end = read_synced_end(directory)?;
        // The end is written only after every keyspace has been created.
        verify_manifests(directory, synced_end.map_or(0, |_| KEYSPACES.len()))?;
        recover_journals(directory, synced_end)?;
        let database = open_database(directory)?;
        let open_keyspace = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let check_keyspaces = |version| {
            let is_lost = |(name, first)| first <= version && !database.keyspace_exists(name);
            match KEYSPACES.into_iter().any(is_lost) {
                true => Err(StoreError::DamagedFile(directory.join("keyspaces"))),
                false => Ok(()),
            }
        };
        check_keyspaces(1)?;
        let metadata = open_keyspace("metadata")?;
        let identity = read_value(&metadata, "identity")?;
        let version = match identity.ok_or_else(|| StoreError::DamagedFile(directory.into()))? {
            (version @ 1..FORMAT_VERSION, actual) if actual == network_id => version,
            (1..FORMAT_VERSION, actual) => {
                return Err(StoreError::WrongNetwork { expected: network_id, actual });
            }
            (actual, _) => {
                return Err(StoreError::UnsupportedVersion { expected: FORMAT_VERSION, actual });
            }
        };
        check_keyspaces(version)?;
        let gaps = open_keyspace("gaps")?;
        let start: ArchiveCursor = read_value(&gaps, START_KEY)?.unwrap_or_default();
        let deleted_count = read_value(&metadata, "deleted")?.unwrap_or(0);
        if deleted_count > start.get_record_count() {
            return Err(StoreError::LostExpiry { deleted_count, start: start.get_record_count() });
        }
        Ok(Self {
            network_id,
            version,
            metadata,
            headers: open_keyspace("headers")?,
            chunks: open_keyspace(if version == 1 { "chunks" } else { "transfers" })?,
            slices: open_keyspace("outputs")?,
            gaps,
            start,
            synced_count: synced_end.map_or(0, |end| end.get_record_count()),
            _database: database,
        })
    }

    /// Copies the records, the gaps and the metadata. Positions and chain hashes do not change, so the
    /// clients' cursors stay valid.
    pub fn copy_contents(&self, log: &RecordLog) -> Result<()> {
        let mut end = self.start;
        for commit_count in 1.. {
            let (mut entries, mut payment_count) = (Vec::new(), 0);
            while payment_count < COMMIT_PAYMENTS
                && let Some(entry) =
                    self.read_entry(end.get_record_count() + entries.len() as u64)?
            {
                payment_count += entry.count_payments();
                entries.push(entry);
            }
            let Some(last) = entries.len().checked_sub(1) else { break };
            let number = end.get_record_count() + last as u64;
            end = log.append_entries(end, &entries, &GapFill::default())?;
            if self.read_header(number)?.is_none_or(|header| header.chain != end.chain) {
                return Err(StoreError::DamagedRecord(number));
            }
            if commit_count % SEGMENT_COMMITS == 0 {
                log.seal_segment()?;
            }
        }
        let count = end.get_record_count();
        if count < self.synced_count || self.headers.range(count.to_be_bytes()..).next().is_some() {
            return Err(StoreError::LostRecord(count));
        }
        for item in self.gaps.range([0; 32]..) {
            let (key, value) = item.into_inner()?;
            let new = codec::decode(&value)?;
            log.accounts.update_gap(&codec::decode(&key)?, |gap| *gap = new);
        }
        for item in self.metadata.iter() {
            let (key, value) = item.into_inner()?;
            let key = str::from_utf8(&key).map_err(StoreError::from_corruption)?;
            if !OBSOLETE_KEYS.contains(&key) {
                log.change_metadata(key.into(), Some(value.to_vec()))?;
            }
        }
        Ok(())
    }

    fn read_header(&self, number: u64) -> Result<Option<Header>> {
        read_value(&self.headers, number.to_be_bytes())
    }

    fn read_entry(&self, number: u64) -> Result<Option<LogEntry>> {
        let Some(header) = self.read_header(number)? else { return Ok(None) };
        let mut transfers = Vec::new();
        for start in (0..header.indexes.len()).step_by(CHUNK_LENGTH) {
            let position = Position::new(number, start, 0);
            if self.version == 1 {
                let (_commit_time_ms, chunk): (i64, Vec<Transfer>) =
                    read_required(&self.chunks, position)?;
                transfers.extend(chunk);
                continue;
            }
            for (index, stored) in
                (start..).zip(read_required::<Chunk>(&self.chunks, position)?.transfers)
            {
                let read_slice =
                    |first| read_required(&self.slices, Position::new(number, index, first));
                transfers.push(stored.build_transfer(read_slice)?);
            }
        }
        header.build_entry(None, &self.network_id, transfers).map(Some)
    }
}

fn open_database(directory: &Path) -> Result<Database> {
    // The database creates its empty lock file only together with `version`.
    match fs::File::create_new(directory.join("lock")) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error.into()),
        _ => Ok(Database::builder(directory).max_cached_files(Some(64)).open()?),
    }
}

/// Returns the end of the records whose index entries are on disk, unless the indexes are damaged.
pub fn read_checkpoint(directory: &Path) -> Option<ArchiveCursor> {
    verify_manifests(directory, 1).ok()?;
    recover_journals(directory, Some(ArchiveCursor::default())).ok()?;
    let database = open_database(directory).ok()?;
    read_value(&database.keyspace("metadata", KeyspaceCreateOptions::default).ok()?, "checkpoint")
        .ok()?
}

fn read_value<T: BorshDeserialize>(
    keyspace: &Keyspace,
    key: impl AsRef<[u8]>,
) -> Result<Option<T>> {
    Ok(keyspace.get(key)?.map(|bytes| codec::decode(&bytes)).transpose()?)
}

fn read_required<T: BorshDeserialize>(keyspace: &Keyspace, position: Position) -> Result<T> {
    read_value(keyspace, position.0.to_be_bytes())?
        .ok_or(StoreError::LostRecord(position.get_record_number()))
}
