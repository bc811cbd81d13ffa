//! Finds damaged entries, and repairs them in place. An interrupted repair leaves the entry damaged.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use super::index::{ArchiveNames, DataLocation, IndexFormat, IndexRecord};
use super::layout::{Layout, Segment};
use super::{Archive, ArchiveEntry, ArchiveReader, repeat_while_pruning};
use crate::disk::{
    open_if_present, open_required, overwrite_damaged_bytes, read_with_zeroed_blocks, try_read_at,
};
use crate::error::ignore_data_loss;
use crate::format::{compute_checksum, correct_flipped_bit};
use crate::{Disk, File, OpenMode, Result, StorageError};

/// Fills the space that a shorter replacement leaves before the next payload. It is no value with
/// which devices fill lost blocks.
const PADDING_BYTE: u8 = 0xa5;
/// The entries that [`Archive::scrub_entries`] verifies with one read of the index.
const SCRUB_PAGE_LENGTH: u64 = 1024;

/// The result of [`ArchiveReader::scrub_entry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryState {
    /// It passes its checksums.
    Intact {
        /// The size of its payload and of its index record.
        byte_count: usize,
    },
    /// It had one flipped bit, and is intact now.
    Corrected,
    /// It has other damage.
    Damaged,
}

impl Archive {
    /// Returns a reader of the first `durable_count` entries that has verified none of them, for
    /// [`ArchiveReader::scrub_entry`]. The count is positive.
    pub fn open_unverified(
        disk: Arc<dyn Disk>,
        name: &str,
        durable_count: u64,
    ) -> Result<ArchiveReader> {
        let layout = repeat_while_pruning(&*disk, name, || {
            Layout::find_indexes(&*disk, name, durable_count)
        })?;
        Ok(ArchiveReader::new(disk, ArchiveNames::new(name), layout, durable_count))
    }

    /// Verifies those of the durable `entries` that are not pruned, and returns whether it has corrected
    /// a flipped bit. Other damage is an error. The archive's writer may be running.
    pub fn scrub_entries(disk: &Arc<dyn Disk>, name: &str, entries: Range<u64>) -> Result<bool> {
        let (next_number, is_corrected) = (Cell::new(entries.start), Cell::new(false));
        let scrub_remaining = || {
            let reader = match Self::open_unverified(disk.clone(), name, entries.end) {
                Err(StorageError::ArchiveTooNew { .. }) => return Ok(()),
                result => result?,
            };
            while let start = next_number.get().max(reader.get_start().number)
                && start < entries.end
            {
                let page = start..entries.end.min(start + SCRUB_PAGE_LENGTH);
                is_corrected.set(reader.scrub_page(page.clone())? || is_corrected.get());
                next_number.set(page.end);
            }
            Ok(())
        };
        if !entries.is_empty() {
            repeat_while_pruning(&**disk, name, scrub_remaining)?;
        }
        Ok(is_corrected.get())
    }
}

impl ArchiveReader {
    /// Returns the first entry of the last read that has met damage since the previous call.
    pub fn take_failed_read(&self) -> Option<u64> {
        self.0.failed_read.lock().take()
    }

    /// Rewrites the archive's header if it is damaged, and returns whether it was.
    pub fn scrub_header(&self) -> Result<bool> {
        let _header_guard = self.0.header_lock.lock();
        let (name, expected) = (&self.0.names.head, self.get_start().encode());
        let file = open_required(&*self.0.disk, name, OpenMode::Read)?;
        let mut actual = vec![0; expected.len()];
        if read_intact_bytes(&*file, &mut actual, 0)? && actual == expected {
            return Ok(false);
        }
        self.write_durably(name, 0, &expected).map(|()| true)
    }

    /// Verifies the flushed entry `number`, and corrects one flipped bit in its index record or payload.
    pub fn scrub_entry(&self, number: u64) -> Result<EntryState> {
        let records = ignore_data_loss(self.read_records(number, 1))?;
        let (name, offset, format) = self.locate_index_record(number)?;
        let is_corrected = match records.map(|mut records| records.remove(0)) {
            None => {
                let is_intact = |bytes: &[u8]| IndexRecord::decode(number, format, bytes).is_some();
                self.correct_flipped_bit(&name, offset, format.get_record_size(), is_intact)?
                    && self.scrub_entry(number)? != EntryState::Damaged
            }
            Some(IndexRecord { start, payload_length, payload_checksum, .. }) => {
                let length = payload_length as usize;
                if ignore_data_loss(self.read_entry(number))?.is_some() {
                    return Ok(EntryState::Intact {
                        byte_count: format.get_record_size() + length,
                    });
                }
                let name = self.0.names.get_data_name(start.file_number);
                let is_intact = |bytes: &[u8]| compute_checksum(0, bytes) == payload_checksum;
                self.correct_flipped_bit(&name, start.offset, length, is_intact)?
            }
        };
        Ok(if is_corrected { EntryState::Corrected } else { EntryState::Damaged })
    }

    fn scrub_page(&self, page: Range<u64>) -> Result<bool> {
        let limit = (page.end - page.start) as usize;
        let mut is_corrected = false;
        if self.visit_payloads::<StorageError>(page.start, limit, usize::MAX, |_| Ok(())).is_err() {
            for number in page {
                is_corrected |= self.scrub_entry(number)? == EntryState::Corrected;
                // This error names the file.
                self.read_entry(number)?;
            }
        }
        Ok(is_corrected)
    }

    /// Durably replaces the payload of the flushed entry `number`, and returns false if the new one is
    /// longer.
    pub fn replace_payload(&self, number: u64, payload: &[u8]) -> Result<bool> {
        let old = self.read_records(number, 1)?.remove(0);
        let entry = ArchiveEntry { id: old.id, chain: old.chain, payload: payload.into() };
        self.write_entries(number, old.start, old.payload_length.into(), &[entry])
    }

    /// Durably replaces the payloads and the index records of the flushed entries from `number`, and
    /// returns false unless they fit in one data file. The index records on both sides are intact, or else
    /// that of the archive's last entry.
    pub fn replace_entries(&self, number: u64, entries: &[ArchiveEntry]) -> Result<bool> {
        let next_number = number + entries.len() as u64;
        let segment_end = self.0.layout.lock().find_segment(number)?.entries.end;
        if entries.is_empty() || next_number > segment_end.min(self.get_length()) {
            return Ok(false);
        }
        let (start, file) = self.open_unindexed_payload(number)?;
        let end = match self.read_records(next_number, 1)?.pop() {
            None => self.read_records(next_number - 1, 1)?[0].get_end().offset,
            Some(next) if next.start.file_number == start.file_number => next.start.offset,
            Some(_) => file.get_length()?,
        };
        self.write_entries(
            number,
            start,
            end.min(file.get_length()?).saturating_sub(start.offset),
            entries,
        )
    }

    fn write_entries(
        &self,
        first_number: u64,
        mut start: DataLocation,
        capacity: u64,
        entries: &[ArchiveEntry],
    ) -> Result<bool> {
        let mut bytes = Vec::from_iter(entries.iter().flat_map(|entry| &entry.payload).copied());
        if bytes.len() as u64 > capacity {
            return Ok(false);
        }
        bytes.resize(capacity as usize, PADDING_BYTE);
        self.write_durably(&self.0.names.get_data_name(start.file_number), start.offset, &bytes)?;
        for (number, entry) in (first_number..).zip(entries) {
            self.write_index_record(number, start, entry)?;
            start.offset += entry.payload.len() as u64;
        }
        Ok(true)
    }

    /// Durably rewrites the index record of the flushed entry `number`, whose predecessor's is intact.
    /// `parse_entry` gets the chain before the entry, and up to `max_length` bytes from its payload's
    /// start. It must verify the payload by other means than a checksum. A payload that starts with
    /// the byte 0xa5 cannot be found.
    pub fn rebuild_index_record<E: From<StorageError>>(
        &self,
        number: u64,
        max_length: usize,
        parse_entry: impl FnOnce([u8; 32], Vec<u8>) -> Result<ArchiveEntry, E>,
    ) -> Result<(), E> {
        let (start, bytes) = self.read_unindexed_payload(number, max_length)?;
        let entry = parse_entry(self.read_chain(number)?, bytes)?;
        Ok(self.write_index_record(number, start, &entry)?)
    }

    fn read_unindexed_payload(
        &self,
        number: u64,
        max_length: usize,
    ) -> Result<(DataLocation, Vec<u8>)> {
        let (mut start, file) = self.open_unindexed_payload(number)?;
        loop {
            let length = file.get_length()?.saturating_sub(start.offset).min(max_length as u64);
            let mut bytes = vec![0; length as usize];
            read_with_zeroed_blocks(&*file, &mut bytes, start.offset, |_| true)?;
            match bytes.iter().take_while(|byte| **byte == PADDING_BYTE).count() {
                0 => return Ok((start, bytes)),
                padding_length => start.offset += padding_length as u64,
            }
        }
    }

    /// Returns the end of the payload before entry `number`, and the data file there.
    fn open_unindexed_payload(&self, number: u64) -> Result<(DataLocation, Box<dyn File>)> {
        let segment = self.0.layout.lock().find_segment(number)?.clone();
        let mut start = match number == segment.entries.start {
            true => DataLocation { file_number: segment.data_files.start, offset: 0 },
            false => self.read_records(number - 1, 1)?[0].get_end(),
        };
        loop {
            let name = self.0.names.get_data_name(start.file_number);
            let file = open_required(&*self.0.disk, &name, OpenMode::Read)?;
            let file_number = start.file_number.saturating_add(1);
            if start.offset < file.get_length()? || !segment.data_files.contains(&file_number) {
                return Ok((start, file));
            }
            start = DataLocation { file_number, offset: 0 };
        }
    }

    fn write_index_record(
        &self,
        number: u64,
        start: DataLocation,
        entry: &ArchiveEntry,
    ) -> Result<()> {
        let ArchiveEntry { id, chain, ref payload } = *entry;
        let (payload_length, payload_checksum) =
            (payload.len() as u32, compute_checksum(0, payload));
        let ((name, offset, format), mut record) = (self.locate_index_record(number)?, Vec::new());
        IndexRecord { id, chain, start, payload_length, payload_checksum }.encode(
            number,
            format,
            &mut record,
        );
        self.write_durably(&name, offset, &record)
    }

    fn write_durably(&self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        Ok(overwrite_damaged_bytes(&*self.0.disk.open_file(name, OpenMode::Write)?, bytes, offset)?)
    }

    fn locate_index_record(&self, number: u64) -> Result<(String, u64, IndexFormat)> {
        let Segment { entries, format, .. } = self.0.layout.lock().find_segment(number)?.clone();
        let name = self.0.names.get_index_name(entries.start, format);
        Ok((name, format.get_record_offset(number - entries.start), format))
    }

    /// Durably flips the one bit after which the `length` bytes at `offset` are intact, if there is one.
    fn correct_flipped_bit(
        &self,
        name: &str,
        offset: u64,
        length: usize,
        is_intact: impl Fn(&[u8]) -> bool,
    ) -> Result<bool> {
        let Some(file) = open_if_present(&*self.0.disk, name, OpenMode::Read)? else {
            return Ok(false);
        };
        let mut bytes = vec![0; length];
        if !read_intact_bytes(&*file, &mut bytes, offset)? {
            return Ok(false);
        }
        let Some(index) = correct_flipped_bit(&mut bytes, is_intact) else { return Ok(false) };
        self.write_durably(name, offset + index as u64, &bytes[index..=index]).map(|()| true)
    }
}

/// Fills `buffer` from `offset`. Returns false if the file ends first, or a block is unreadable.
fn read_intact_bytes(file: &dyn File, buffer: &mut [u8], offset: u64) -> Result<bool> {
    let result = try_read_at(file, buffer, offset).map_err(StorageError::from_read_error);
    Ok(ignore_data_loss(result)?.unwrap_or(false))
}
