//! The archive's file names and index format.
//!
//! An index file is an array of [`RECORD_SIZE`]-byte records. The first is an envelope with the format
//! version, and each other describes one entry. Data files hold the bare payloads.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::MAX_PAYLOAD_SIZE;
use crate::format::{Magic, append_encoded, compute_checksum, format_numbered_name};

pub(super) const MAGIC: Magic = *b"QPAR";
pub(super) const RECORD_SIZE: usize = 96;

/// The file names of one archive.
pub(crate) struct ArchiveNames {
    /// The prefix of every file of the archive, and of no other.
    pub(crate) prefix: String,
    /// The index of the first segment or, once that is pruned, the archive's start. It always exists.
    pub(crate) head: String,
    pub(super) index_prefix: String,
    pub(super) data_prefix: String,
}

impl ArchiveNames {
    pub(crate) fn new(name: &str) -> Self {
        assert!(!name.contains(['.', '/']), "archive name {name:?} contains '.' or '/'");
        let prefix = format!("archive.{name}.");
        Self {
            head: format!("{prefix}index"),
            index_prefix: format!("{prefix}index."),
            data_prefix: format!("{prefix}data."),
            prefix,
        }
    }

    pub(super) fn get_index_name(&self, first_entry: u64) -> String {
        match first_entry {
            0 => self.head.clone(),
            _ => format_numbered_name(&self.index_prefix, first_entry),
        }
    }

    pub(super) fn get_data_name(&self, file_number: u32) -> String {
        format_numbered_name(&self.data_prefix, file_number.into())
    }
}

/// A location in the data files.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct DataLocation {
    pub(super) file_number: u32,
    pub(super) offset: u64,
}

#[derive(BorshSerialize)]
pub(super) struct IndexRecord {
    pub(super) id: [u8; 32],
    pub(super) chain: [u8; 32],
    pub(super) start: DataLocation,
    pub(super) payload_length: u32,
    pub(super) payload_checksum: u64,
}

/// Returns the offset in an index file of the record that follows `entry_count` others.
pub(super) fn get_record_offset(entry_count: u64) -> u64 {
    (entry_count + 1) * RECORD_SIZE as u64
}

impl IndexRecord {
    /// The checksum is seeded with `number`, so a record at a wrong offset is invalid.
    pub(super) fn encode(&self, number: u64, output: &mut Vec<u8>) {
        let start = output.len();
        append_encoded(output, self);
        output.extend(compute_checksum(number, &output[start..]).to_le_bytes());
    }

    /// Returns `None` if `bytes` are corrupt.
    pub(super) fn decode(number: u64, bytes: &[u8; RECORD_SIZE]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        let ((&id, rest), checksum) = (body.split_first_chunk()?, u64::from_le_bytes(*checksum));
        let (&chain, rest) = rest.split_first_chunk()?;
        let (start, payload_length, payload_checksum) = borsh::from_slice(rest).ok()?;
        let record = Self { id, chain, start, payload_length, payload_checksum };
        let is_intact = checksum == compute_checksum(number, body)
            && record.payload_length as usize <= MAX_PAYLOAD_SIZE;
        is_intact.then_some(record)
    }

    pub(super) fn get_end(&self) -> DataLocation {
        let offset = self.start.offset.saturating_add(self.payload_length.into());
        DataLocation { offset, ..self.start }
    }
}
