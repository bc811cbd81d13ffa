//! Which segments an archive has.
//!
//! A **segment** is one index file and one data file, and is the unit of pruning. Only the segment
//! from entry 0 may have several data files, because releases before 0.3 wrote a single index.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::index::{ArchiveNames, HEADER_SIZE, IndexFormat, MAGIC};
use crate::disk::{list_numbered_files, open_required, replace_or_overwrite_file};
use crate::format::{Magic, decode_envelope, decode_header, encode_envelope};
use crate::{Disk, OpenMode, Result, StorageError};

const START_MAGIC: Magic = *b"QPAS";

/// The first entry that is not pruned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveStart {
    /// The entry's number.
    pub number: u64,
    /// The chain of the entry before it.
    pub chain: [u8; 32],
    /// The argument of [`ArchiveReader::prune`](super::ArchiveReader::prune).
    pub tag: u64,
}

impl ArchiveStart {
    pub(super) fn read(disk: &dyn Disk, names: &ArchiveNames) -> Result<Self> {
        let file = open_required(disk, &names.head, OpenMode::Read)?;
        let mut header = vec![0; file.get_length()?.min(HEADER_SIZE as u64) as usize];
        file.read_exact_at(&mut header, 0).map_err(StorageError::from_read_error)?;
        decode_header(&header, |header| match header.starts_with(&START_MAGIC) {
            true => decode_envelope(START_MAGIC, &names.head, header),
            false => decode_envelope(MAGIC, &names.head, header).map(|()| Self::default()),
        })
    }

    /// Returns the header of an archive with this start.
    pub(super) fn encode(&self) -> Vec<u8> {
        match self.number {
            0 => encode_envelope(MAGIC, &()),
            _ => encode_envelope(START_MAGIC, self),
        }
    }

    pub(super) fn write(&self, disk: &dyn Disk, names: &ArchiveNames) -> Result<()> {
        replace_or_overwrite_file(disk, &names.head, &self.encode())
    }
}

/// Entries that are pruned together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    /// The numbers of its flushed entries.
    pub entries: Range<u64>,
    /// The size of its files.
    pub byte_count: u64,
    pub(super) data_files: Range<u32>,
    pub(super) format: IndexFormat,
}

impl Segment {
    pub(super) fn iter_file_names(&self, names: &ArchiveNames) -> impl Iterator<Item = String> {
        let data_names = self.data_files.clone().map(|number| names.get_data_name(number));
        data_names.chain([names.get_index_name(self.entries.start, self.format)])
    }
}

#[derive(Default)]
pub(super) struct Layout {
    pub(super) start: ArchiveStart,
    /// Consecutive from `start`.
    pub(super) segments: VecDeque<Segment>,
}

impl Layout {
    /// Finds the index files of the entries below `entry_count`, and checks their lengths.
    /// [`Self::add_data_files`] completes the result.
    pub(super) fn find_indexes(disk: &dyn Disk, name: &str, entry_count: u64) -> Result<Self> {
        let names = ArchiveNames::new(name);
        let start = ArchiveStart::read(disk, &names)?;
        if start.number >= entry_count {
            return Err(StorageError::ArchiveTooNew {
                name: name.into(),
                expected_count: entry_count,
                pruned_count: start.number,
            });
        }
        let formats = names.map_indexes(disk)?;
        let (mut segments, mut first_entry) = (VecDeque::new(), start.number);
        let bounds = formats.range(start.number + 1..entry_count).map(|(number, _)| *number);
        for end in bounds.chain([entry_count]) {
            let format = formats.get(&first_entry).copied().unwrap_or(IndexFormat::Full);
            let index =
                open_required(disk, &names.get_index_name(first_entry, format), OpenMode::Read)?;
            let record_count = format.count_records(index.get_length()?);
            if first_entry + record_count < end {
                return Err(StorageError::ArchiveTooShort {
                    name: name.into(),
                    expected_count: entry_count,
                    actual_count: first_entry + record_count,
                });
            }
            let byte_count = format.get_record_offset(end - first_entry);
            segments.push_back(Segment {
                entries: first_entry..end,
                byte_count,
                data_files: 0..0,
                format,
            });
            first_entry = end;
        }
        Ok(Self { start, segments })
    }

    /// Assigns the data files below `file_count` to the segments. Each of those files must exist.
    pub(super) fn add_data_files(
        &mut self,
        disk: &dyn Disk,
        names: &ArchiveNames,
        mut file_count: u32,
    ) -> Result<()> {
        for segment in self.segments.iter_mut().rev() {
            let first = if segment.entries.start == 0 { 0 } else { file_count.saturating_sub(1) };
            segment.data_files = first..std::mem::replace(&mut file_count, first);
            for file_number in segment.data_files.clone() {
                let file = open_required(disk, &names.get_data_name(file_number), OpenMode::Read)?;
                segment.byte_count += file.get_length()?;
            }
        }
        Ok(())
    }

    pub(super) fn find_segment(&self, number: u64) -> Result<&Segment> {
        let index = self.segments.partition_point(|segment| segment.entries.end <= number);
        let segment = self.segments.get(index).filter(|segment| segment.entries.contains(&number));
        segment.ok_or(StorageError::Pruned { number })
    }

    /// Removes the files of no segment: those of a tail that is not durable, and those that an
    /// interrupted pruning has left. An index stays if its first entry is in `indexed_entries`.
    pub(super) fn remove_other_files(
        &self,
        disk: &dyn Disk,
        names: &ArchiveNames,
        indexed_entries: Range<u64>,
    ) -> Result<()> {
        let mut indexes = BTreeSet::from_iter(names.list_indexes(disk)?);
        let mut data_files = list_numbered_files(disk, &names.data_prefix)?;
        for segment in &self.segments {
            indexes.remove(&(segment.entries.start, segment.format));
            for file_number in segment.data_files.clone() {
                data_files.remove(&file_number.into());
            }
        }
        for (first_entry, format) in
            indexes.into_iter().filter(|(number, _)| !indexed_entries.contains(number))
        {
            disk.remove_file(&names.get_index_name(first_entry, format))?;
        }
        for &file_number in data_files.range(..=u64::from(u32::MAX)) {
            disk.remove_file(&names.get_data_name(file_number as u32))?;
        }
        Ok(())
    }
}
