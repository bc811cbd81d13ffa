//! Tells damage in a database's journals from an interrupted write.
//!
//! The database truncates a journal at the first entry that it cannot parse, even in a synced commit,
//! and refuses a wrong checksum, even in an unsynced one. So the log's end is stored outside the
//! database too, and the journals are checked before it opens.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use borsh::BorshDeserialize;
use quorumpay_protocol::recovery::ArchiveCursor;
use quorumpay_storage::{Magic, OsDisk, decode_envelope, read_file};
use xxhash_rust::xxh3::xxh3_64;

use crate::store::{Result, StoreError};

pub const END_NAME: &str = "synced_end";
const END_MAGIC: Magic = *b"QPIE";
const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const TRAILER: [u8; 4] = *b"FJL\x03";
/// The database panics at this sequence number.
const SEQUENCE_END: u64 = 1 << 63;

/// Returns the end of the last commit that a response may have shown, or `None` if its file is absent, as
/// before format version 4, or damaged.
pub fn read_synced_end(directory: &Path) -> Result<Option<ArchiveCursor>> {
    let bytes = read_file(&OsDisk::new(directory), END_NAME)?.unwrap_or_default();
    Ok(decode_envelope(END_MAGIC, END_NAME, &bytes).ok())
}

/// Returns the number and the path of each journal. The last one is active.
fn list_journals(directory: &Path) -> Result<Vec<(u64, PathBuf)>> {
    let mut journals = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let stem = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".jnl"));
        journals.extend(stem.and_then(|stem| stem.parse().ok()).zip(Some(path.clone())));
    }
    journals.sort_unstable();
    Ok(journals)
}

/// Removes a torn write after `synced_end` from the active journal in `directory`, and fails if an
/// earlier commit is damaged. Without `synced_end`, a torn write looks like damage in the last commit, so
/// only the operator removes it.
pub fn recover_journals(directory: &Path, synced_end: Option<ArchiveCursor>) -> Result<()> {
    let journals = list_journals(directory)?;
    let mut min_sequence = 0;
    for (index, (number, path)) in journals.iter().enumerate() {
        let bytes = fs::read(path)?;
        let (mut rest, mut first_record) = (&bytes[..], None);
        while let Some((sequence, record_number, next)) = skip_commit(rest) {
            // No checksum covers the sequence number, which decides the newest value of a key.
            if !(min_sequence..SEQUENCE_END).contains(&sequence) {
                let offset = bytes.len() - rest.len();
                return Err(StoreError::DamagedJournal { path: path.clone(), offset });
            }
            min_sequence = sequence + 1;
            (rest, first_record) = (next, first_record.or(record_number));
        }
        let offset = bytes.len() - rest.len();
        // A journal is full and synced before the next one is created.
        let is_sealed = index + 1 < journals.len();
        // The creation of a database syncs a commit to journal 0.
        if (is_sealed || *number == 0) && offset == 0 {
            return Err(StoreError::DamagedJournal { path: path.clone(), offset });
        }
        // A new journal is filled with zeros.
        let Some(last_index) = rest.iter().rposition(|byte| *byte != 0) else { continue };
        let is_synced = match synced_end {
            Some(end) => contains_tag(&rest[..=last_index], end),
            None => contains_synced_commit(&rest[..=last_index]),
        };
        if is_sealed || is_synced {
            return Err(StoreError::DamagedJournal { path: path.clone(), offset });
        }
        // A new log has an empty file until its first start has ended.
        let is_new =
            *number == 0 && first_record.is_none() && directory.join(END_NAME).try_exists()?;
        if synced_end.is_none() && !is_new {
            return Err(StoreError::UnconfirmedTornWrite { path: path.clone(), offset });
        }
        let file = File::options().write(true).open(path)?;
        file.set_len(offset as u64)?;
        file.sync_all()?;
    }
    Ok(())
}

/// Returns the value that identifies the commit with `end` in a journal. The chain hash itself would
/// not, because a source's cursor in a later commit can have it too.
fn build_commit_tag(end: ArchiveCursor) -> [u8; 32] {
    end.chain.0.map(|byte| !byte)
}

/// Either half of the tag suffices, since the other may be the damaged part.
fn contains_tag(bytes: &[u8], end: ArchiveCursor) -> bool {
    let tag = build_commit_tag(end);
    let (halves, _) = tag.as_chunks::<16>();
    end.get_record_count() > 0
        && bytes.windows(16).any(|window| halves.iter().any(|half| half == window))
}

/// Returns whether an intact commit follows the start of a commit of records. The database syncs a
/// commit of records before it writes the next one, so no interrupted write leaves that.
fn contains_synced_commit(bytes: &[u8]) -> bool {
    // Only a commit of records has a record id, a header and a chunk, and starts with a key of 32 bytes.
    let starts_records = |mut bytes: &[u8]| {
        let head = <((u8, u32, u64), [u8; 3], u64, u16)>::deserialize(&mut bytes);
        matches!(head, Ok(((START_TAG, 3.., _), [ITEM_TAG, 0, 0], _, 32)))
    };
    let mut suffixes = (0..bytes.len()).map(|offset| &bytes[offset..]);
    suffixes.any(starts_records) && suffixes.any(|suffix| skip_commit(suffix).is_some())
}

/// If the first commit in `bytes` is intact in the format of fjall 3, returns its sequence number, the
/// number of its first record, if any, and what follows the commit.
fn skip_commit(mut bytes: &[u8]) -> Option<(u64, Option<u64>, &[u8])> {
    let (START_TAG, item_count, sequence) = <(u8, u32, u64)>::deserialize(&mut bytes).ok()? else {
        return None;
    };
    let (items, mut has_record_id, mut record_number) = (bytes, false, None);
    for _ in 0..item_count {
        // An uncompressed value or tombstone.
        let [ITEM_TAG, 0 | 1, 0] = <[u8; 3]>::deserialize(&mut bytes).ok()? else { return None };
        let (_keyspace, key_length, value_length, stored_length) =
            <(u64, u16, u32, u32)>::deserialize(&mut bytes).ok()?;
        // A header follows the record ids. No key of the metadata starts with a zero.
        if has_record_id
            && let Some(&key @ [0, ..]) = bytes.first_chunk::<8>().filter(|_| key_length == 8)
        {
            record_number.get_or_insert(u64::from_be_bytes(key));
        }
        has_record_id |= key_length == 32;
        let rest = bytes.get(usize::from(key_length) + value_length as usize..);
        bytes = rest.filter(|_| stored_length == value_length)?;
    }
    let expected = (END_TAG, xxh3_64(&items[..items.len() - bytes.len()]), TRAILER);
    (<(u8, u64, [u8; 4])>::deserialize(&mut bytes).ok()? == expected).then_some((
        sequence,
        record_number,
        bytes,
    ))
}
