//! Finds damaged entries, and repairs them in place. An interrupted repair leaves the entry damaged.

use std::sync::Arc;

use super::index::{ArchiveNames, DataLocation, IndexRecord, RECORD_SIZE, get_record_offset};
use super::layout::Layout;
use super::{Archive, ArchiveEntry, ArchiveReader};
use crate::disk::{open_if_present, open_required, try_read_at};
use crate::error::ignore_data_loss;
use crate::format::{compute_checksum, correct_flipped_bit};
use crate::{Disk, OpenMode, Result, StorageError};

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
        let layout = Layout::find_indexes(&*disk, name, durable_count)?;
        Ok(ArchiveReader::new(disk, ArchiveNames::new(name), layout, durable_count))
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
        if try_read_at(&*file, &mut actual, 0)? && actual == expected {
            return Ok(false);
        }
        self.write_durably(name, 0, &expected).map(|()| true)
    }

    /// Verifies the flushed entry `number`, and corrects one flipped bit in its index record or payload.
    pub fn scrub_entry(&self, number: u64) -> Result<EntryState> {
        let records = ignore_data_loss(self.read_records(number, 1))?;
        let is_corrected = match records.map(|mut records| records.remove(0)) {
            None => {
                let (name, offset) = self.locate_index_record(number)?;
                let is_intact = |bytes: &[u8]| {
                    bytes
                        .first_chunk()
                        .and_then(|bytes| IndexRecord::decode(number, bytes))
                        .is_some()
                };
                self.correct_flipped_bit(&name, offset, RECORD_SIZE, is_intact)?
                    && self.scrub_entry(number)? != EntryState::Damaged
            }
            Some(IndexRecord { start, payload_length, payload_checksum, .. }) => {
                let length = payload_length as usize;
                if ignore_data_loss(self.read_entry(number))?.is_some() {
                    return Ok(EntryState::Intact { byte_count: RECORD_SIZE + length });
                }
                let name = self.0.names.get_data_name(start.file_number);
                let is_intact = |bytes: &[u8]| compute_checksum(0, bytes) == payload_checksum;
                self.correct_flipped_bit(&name, start.offset, length, is_intact)?
            }
        };
        Ok(if is_corrected { EntryState::Corrected } else { EntryState::Damaged })
    }

    /// Durably replaces the payload of the flushed entry `number`, and returns false if the new one is
    /// longer.
    pub fn replace_payload(&self, number: u64, payload: &[u8]) -> Result<bool> {
        let old = self.read_records(number, 1)?.remove(0);
        if payload.len() > old.payload_length as usize {
            return Ok(false);
        }
        let name = self.0.names.get_data_name(old.start.file_number);
        self.write_durably(&name, old.start.offset, payload)?;
        let entry = ArchiveEntry { id: old.id, chain: old.chain, payload: payload.into() };
        self.write_index_record(number, old.start, &entry).map(|()| true)
    }

    /// Durably rewrites the index record of the flushed entry `number`, whose predecessor's is intact.
    /// `parse_entry` gets the chain before the entry, and up to `max_length` bytes from its payload's
    /// start. It must verify the payload by other means than a checksum.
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
        let segment = self.0.layout.lock().find_segment(number)?.clone();
        let start = match number == segment.entries.start {
            true => DataLocation { file_number: segment.data_files.start, offset: 0 },
            false => self.read_records(number - 1, 1)?[0].get_end(),
        };
        let name = self.0.names.get_data_name(start.file_number);
        let file = open_required(&*self.0.disk, &name, OpenMode::Read)?;
        let length = file.get_length()?.saturating_sub(start.offset).min(max_length as u64);
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, start.offset)?;
        Ok((start, bytes))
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
        let mut record = Vec::new();
        IndexRecord { id, chain, start, payload_length, payload_checksum }
            .encode(number, &mut record);
        let (name, offset) = self.locate_index_record(number)?;
        self.write_durably(&name, offset, &record)
    }

    fn write_durably(&self, name: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        let file = self.0.disk.open_file(name, OpenMode::Write)?;
        file.write_all_at(bytes, offset)?;
        Ok(file.sync()?)
    }

    fn locate_index_record(&self, number: u64) -> Result<(String, u64)> {
        let first_entry = self.0.layout.lock().find_segment(number)?.entries.start;
        Ok((self.0.names.get_index_name(first_entry), get_record_offset(number - first_entry)))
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
        if !try_read_at(&*file, &mut bytes, offset)? {
            return Ok(false);
        }
        let Some(index) = correct_flipped_bit(&mut bytes, is_intact) else { return Ok(false) };
        self.write_durably(name, offset + index as u64, &bytes[index..=index]).map(|()| true)
    }
}
