//! Keeps damage in the database's journals from passing for an interrupted write.
//!
//! The database truncates a journal at the first entry that it cannot parse, with every later commit.
//! So the log's end is stored outside the database too, and the journals are checked before it opens.

use std::{
    fs::{self, File},
    io::{ErrorKind, Read},
    os::unix::fs::FileExt,
    path::Path,
};

use borsh::BorshDeserialize;
use quorumpay_protocol::recovery::ArchiveCursor;
use quorumpay_storage::{Magic, decode_envelope, encode_envelope};

use super::{Result, StoreError};

const END_NAME: &str = "synced_end";
const END_MAGIC: Magic = *b"QPIE";
const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const TRAILER: [u8; 4] = *b"FJL\x03";

/// The file with the end of the last commit that a response may have shown.
pub struct SyncedEnd(File);

impl SyncedEnd {
    pub fn open(directory: &Path) -> Result<Self> {
        let mut options = File::options();
        let file =
            options.write(true).create(true).truncate(false).open(directory.join(END_NAME))?;
        File::open(directory)?.sync_all()?;
        Ok(Self(file))
    }

    /// Returns the empty log's end if the file is absent, as before format version 4, or damaged.
    pub fn read_end(directory: &Path) -> Result<ArchiveCursor> {
        let mut bytes = Vec::new();
        match File::open(directory.join(END_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => 0,
            file => file?.read_to_end(&mut bytes)?,
        };
        Ok(decode_envelope(END_MAGIC, END_NAME, &bytes).unwrap_or_default())
    }

    /// The log must be durable up to `end`.
    pub fn write_end(&self, end: ArchiveCursor) -> Result<()> {
        self.0.write_all_at(&encode_envelope(END_MAGIC, &end), 0)?;
        Ok(self.0.sync_data()?)
    }
}

/// Fails if opening the database in `directory` would cut a synced commit from a journal.
pub fn check_journals(directory: &Path, synced_end: ArchiveCursor) -> Result<()> {
    let mut journals = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let stem = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".jnl"));
        journals.extend(stem.and_then(|stem| stem.parse::<u64>().ok()).zip(Some(path.clone())));
    }
    let active_number = journals.iter().map(|(number, _)| *number).max();
    for (number, path) in journals {
        let bytes = fs::read(&path)?;
        let mut rest = &bytes[..];
        while let Some(next) = skip_commit(rest) {
            rest = next;
        }
        // A journal is synced before the next one is created, and a record's header has its chain hash.
        let has_synced_data = match Some(number) == active_number {
            true => {
                let chain = synced_end.chain.0;
                synced_end.get_record_count() > 0
                    && rest.windows(chain.len()).any(|bytes| bytes[0] == chain[0] && bytes == chain)
            }
            false => rest.iter().any(|byte| *byte != 0),
        };
        if has_synced_data {
            return Err(StoreError::DamagedJournal { path, offset: bytes.len() - rest.len() });
        }
    }
    Ok(())
}

/// Returns what follows the first commit in `bytes`, if its framing is that of fjall 3. The database
/// itself refuses a commit with a wrong checksum.
fn skip_commit(mut bytes: &[u8]) -> Option<&[u8]> {
    let (START_TAG, item_count, _sequence) = <(u8, u32, u64)>::deserialize(&mut bytes).ok()? else {
        return None;
    };
    for _ in 0..item_count {
        // An uncompressed value or tombstone.
        let [ITEM_TAG, 0 | 1, 0] = <[u8; 3]>::deserialize(&mut bytes).ok()? else { return None };
        let (_keyspace, key_length, value_length, stored_length) =
            <(u64, u16, u32, u32)>::deserialize(&mut bytes).ok()?;
        let rest = bytes.get(usize::from(key_length) + value_length as usize..);
        bytes = rest.filter(|_| stored_length == value_length)?;
    }
    let (tag, _checksum, trailer) = <(u8, u64, [u8; 4])>::deserialize(&mut bytes).ok()?;
    (tag == END_TAG && trailer == TRAILER).then_some(bytes)
}
