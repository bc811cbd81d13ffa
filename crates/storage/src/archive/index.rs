//! The archive's file names and index format.
//!
//! An index file is an envelope with the format version, padded to [`HEADER_SIZE`], and then one record for each
//! entry. Its name states the [`IndexFormat`]. Data files hold the bare payloads.

use std::{collections::BTreeMap, io};

use crate::disk::list_numbered_files;
use crate::format::{Magic, compute_checksum, format_numbered_name};
use crate::{Disk, MAX_PAYLOAD_SIZE};

pub(super) const MAGIC: Magic = *b"QPAR";
pub(super) const HEADER_SIZE: usize = 96;

/// The records of one segment's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum IndexFormat {
    Full,
    /// For small entries whose id and chain have only four leading bytes.
    Short,
}

impl IndexFormat {
    pub(super) fn get_record_size(self) -> usize {
        match self {
            Self::Full => 96,
            Self::Short => 32,
        }
    }

    /// Returns the offset in an index file of the record that follows `entry_count` others.
    pub(super) fn get_record_offset(self, entry_count: u64) -> u64 {
        HEADER_SIZE as u64 + entry_count * self.get_record_size() as u64
    }

    /// Returns the number of complete records in an index file of `file_length` bytes.
    pub(super) fn count_records(self, file_length: u64) -> u64 {
        file_length.saturating_sub(HEADER_SIZE as u64) / self.get_record_size() as u64
    }

    /// Returns the stored bytes of each of [`IndexRecord::list_fields`]. The record's checksum takes the rest.
    fn get_field_sizes(self) -> [usize; 6] {
        match self {
            Self::Full => [32, 32, 4, 8, 4, 8],
            Self::Short => [4, 4, 3, 4, 3, 8],
        }
    }
}

/// The file names of one archive.
pub(crate) struct ArchiveNames {
    /// The prefix of every file of the archive, and of no other.
    pub(crate) prefix: String,
    /// The index of the first segment or, once that is pruned, the archive's start. It always exists.
    pub(crate) head: String,
    index_prefix: String,
    short_index_prefix: String,
    pub(super) data_prefix: String,
}

impl ArchiveNames {
    pub(crate) fn new(name: &str) -> Self {
        assert!(!name.contains(['.', '/']), "archive name {name:?} contains '.' or '/'");
        let prefix = format!("archive.{name}.");
        Self {
            head: format!("{prefix}index"),
            index_prefix: format!("{prefix}index."),
            short_index_prefix: format!("{prefix}short-index."),
            data_prefix: format!("{prefix}data."),
            prefix,
        }
    }

    pub(super) fn get_index_name(&self, first_entry: u64, format: IndexFormat) -> String {
        match (first_entry, format) {
            (0, _) => self.head.clone(),
            (_, IndexFormat::Full) => format_numbered_name(&self.index_prefix, first_entry),
            (_, IndexFormat::Short) => format_numbered_name(&self.short_index_prefix, first_entry),
        }
    }

    /// Returns the first entry and the format of each index file, except the head.
    pub(super) fn list_indexes(&self, disk: &dyn Disk) -> io::Result<Vec<(u64, IndexFormat)>> {
        let mut indexes = Vec::new();
        for (prefix, format) in [
            (&self.index_prefix, IndexFormat::Full),
            (&self.short_index_prefix, IndexFormat::Short),
        ] {
            let numbers = list_numbered_files(disk, prefix)?;
            indexes.extend(numbers.range(1..).map(|first_entry| (*first_entry, format)));
        }
        Ok(indexes)
    }

    /// Returns [`Self::list_indexes`] by first entry. Only a later release writes a short index, so that
    /// supersedes a full one.
    pub(super) fn map_indexes(&self, disk: &dyn Disk) -> io::Result<BTreeMap<u64, IndexFormat>> {
        Ok(self.list_indexes(disk)?.into_iter().collect())
    }

    pub(super) fn get_data_name(&self, file_number: u32) -> String {
        format_numbered_name(&self.data_prefix, file_number.into())
    }
}

/// A location in the data files.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct DataLocation {
    pub(super) file_number: u32,
    pub(super) offset: u64,
}

pub(super) struct IndexRecord {
    pub(super) id: [u8; 32],
    pub(super) chain: [u8; 32],
    pub(super) start: DataLocation,
    pub(super) payload_length: u32,
    pub(super) payload_checksum: u64,
}

impl IndexRecord {
    /// Returns the fields in their stored order, little-endian and padded with zeros.
    fn list_fields(&self) -> [[u8; 32]; 6] {
        let DataLocation { file_number, offset } = self.start;
        let numbers =
            [file_number.into(), offset, self.payload_length.into(), self.payload_checksum];
        let mut fields = [self.id, self.chain, [0; 32], [0; 32], [0; 32], [0; 32]];
        for (field, number) in fields[2..].iter_mut().zip(numbers) {
            field[..8].copy_from_slice(&number.to_le_bytes());
        }
        fields
    }

    /// Returns whether `format` stores every byte that is not zero.
    pub(super) fn fits(&self, format: IndexFormat) -> bool {
        let mut fields = self.list_fields().into_iter().zip(format.get_field_sizes());
        fields.all(|(field, size)| field[size..] == [0; 32][size..])
    }

    /// The checksum is seeded with `number`, so a record at a wrong offset is invalid.
    pub(super) fn encode(&self, number: u64, format: IndexFormat, output: &mut Vec<u8>) {
        let start = output.len();
        for (field, size) in self.list_fields().iter().zip(format.get_field_sizes()) {
            output.extend_from_slice(&field[..size]);
        }
        output.extend(compute_checksum(number, &output[start..]).to_le_bytes());
        output.truncate(start + format.get_record_size());
    }

    /// Takes the bytes of one record, and returns `None` if they are corrupt.
    pub(super) fn decode(number: u64, format: IndexFormat, bytes: &[u8]) -> Option<Self> {
        let (mut fields, mut rest) = ([[0; 32]; 6], bytes);
        for (field, size) in fields.iter_mut().zip(format.get_field_sizes()) {
            field[..size].copy_from_slice(rest.split_off(..size)?);
        }
        let checksum = compute_checksum(number, &bytes[..bytes.len() - rest.len()]).to_le_bytes();
        let get_number = |index: usize| u64::from_le_bytes(fields[index].as_chunks().0[0]);
        let record = Self {
            id: fields[0],
            chain: fields[1],
            start: DataLocation { file_number: get_number(2) as u32, offset: get_number(3) },
            payload_length: get_number(4) as u32,
            payload_checksum: get_number(5),
        };
        let is_intact =
            checksum.starts_with(rest) && record.payload_length as usize <= MAX_PAYLOAD_SIZE;
        is_intact.then_some(record)
    }

    pub(super) fn get_end(&self) -> DataLocation {
        let offset = self.start.offset.saturating_add(self.payload_length.into());
        DataLocation { offset, ..self.start }
    }
}
