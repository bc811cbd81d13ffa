//! Concurrent reads and syncs of an archive.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

use super::index::{ArchiveNames, IndexRecord, RECORD_SIZE, get_record_offset};
use crate::disk::{SYNC_STEP_SIZE, open_required, try_read_at};
use crate::format::compute_checksum;
use crate::{Disk, File, OpenMode, Result, StorageError};

/// One entry of an archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveEntry {
    /// The caller's identifier of the entry.
    pub id: [u8; 32],
    /// The caller's hash chain up to and including the entry.
    pub chain: [u8; 32],
    /// The contents.
    pub payload: Vec<u8>,
}

pub(super) struct ArchiveState {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) names: ArchiveNames,
    pub(super) index: Box<dyn File>,
    /// The number of flushed entries.
    pub(super) length: AtomicU64,
    /// The data files below this number exist.
    pub(super) file_count: AtomicU32,
    /// The writer's handles of the data files that may have unsynced writes, in file order. Linux
    /// guarantees to report a write-back error only on descriptors that were open when it occurred.
    pub(super) written_files: Mutex<Vec<Arc<dyn File>>>,
    /// The data file of the last read, with its number. Opening it costs more than a small read, and
    /// a single handle keeps the number of descriptors independent of history.
    pub(super) last_read_file: Mutex<Option<(u32, Arc<dyn File>)>>,
    pub(super) unsynced_bytes: AtomicU64,
    /// The value of `file_count` at the last sync, or `None` after a failed sync.
    pub(super) synced_file_count: Mutex<Option<u32>>,
}

/// Reads the flushed entries of an [`Archive`](super::Archive) from any thread, without blocking
/// its writer. Every read verifies checksums and reports damage as [`StorageError::Corrupt`].
#[derive(Clone)]
pub struct ArchiveReader(pub(super) Arc<ArchiveState>);

impl ArchiveReader {
    /// Returns the number of flushed entries.
    pub fn get_length(&self) -> u64 {
        self.0.length.load(SeqCst)
    }

    /// Returns the id and the chain of up to `limit` entries, beginning with entry `start`.
    pub fn read_index(&self, start: u64, limit: usize) -> Result<Vec<([u8; 32], [u8; 32])>> {
        let records = self.read_records(start, limit)?;
        Ok(records.iter().map(|record| (record.id, record.chain)).collect())
    }

    /// Returns entry `number`, counted from 0, or `None` if it is not flushed.
    pub fn read_entry(&self, number: u64) -> Result<Option<ArchiveEntry>> {
        let Some(record) = self.read_records(number, 1)?.pop() else { return Ok(None) };
        let payload = self.read_payload(&record)?;
        Ok(Some(ArchiveEntry { id: record.id, chain: record.chain, payload }))
    }

    /// Calls `visit` with the payloads of up to `limit` entries, beginning with entry `start`, and
    /// ending with the first that takes their total size to `target_bytes`.
    /// Payloads that start in the same MiB of a data file share one read.
    pub fn visit_payloads<E: From<StorageError>>(
        &self,
        start: u64,
        limit: usize,
        target_bytes: usize,
        mut visit: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let get_block =
            |record: &IndexRecord| (record.start.file_number, record.start.offset >> 20);
        let is_adjacent = |left: &IndexRecord, right: &IndexRecord| {
            get_block(left) == get_block(right)
                && left.start.offset + u64::from(left.payload_length) == right.start.offset
        };
        let mut records = self.read_records(start, limit)?;
        let mut total_sizes = records.iter().scan(0, |total, record| {
            *total += record.payload_length as usize;
            Some(*total)
        });
        if let Some(last_index) = total_sizes.position(|total| total >= target_bytes) {
            records.truncate(last_index + 1);
        }
        for records in records.chunk_by(is_adjacent) {
            let bytes = self.read_adjacent_payloads(records)?;
            split_payloads(records, &bytes).try_for_each(|(_, payload)| visit(payload))?;
        }
        Ok(())
    }

    /// Syncs if at least 1 MiB is unsynced, and returns whether it did. A background thread calls
    /// this often, so that no sync is large enough to delay the log's.
    pub fn write_back(&self) -> Result<bool> {
        let is_due = self.0.unsynced_bytes.load(SeqCst) >= SYNC_STEP_SIZE as u64;
        if is_due {
            self.sync()?;
        }
        Ok(is_due)
    }

    /// Makes every entry that was flushed before this call durable. After a failure, all later
    /// syncs fail until the archive is reopened.
    pub fn sync(&self) -> Result<()> {
        let ArchiveState { disk, index, written_files, .. } = &*self.0;
        let mut synced_file_count = self.0.synced_file_count.lock();
        let old_count = synced_file_count.take().ok_or(StorageError::Poisoned("archive"))?;
        self.0.unsynced_bytes.store(0, SeqCst);
        let new_count = self.0.file_count.load(SeqCst);
        let files = written_files.lock().clone();
        files.iter().try_for_each(|file| file.sync())?;
        // The last file may receive more writes.
        written_files.lock().drain(..files.len().saturating_sub(1));
        index.sync()?;
        if new_count > old_count {
            disk.sync_directory()?;
        }
        *synced_file_count = Some(new_count);
        Ok(())
    }

    pub(super) fn read_records(&self, start: u64, limit: usize) -> Result<Vec<IndexRecord>> {
        let ArchiveState { names, index, .. } = &*self.0;
        let record_count = self.get_length().saturating_sub(start).min(limit as u64) as usize;
        let mut records = vec![[0; RECORD_SIZE]; record_count];
        if record_count > 0 {
            let offset = get_record_offset(start);
            if !try_read_at(&**index, records.as_flattened_mut(), offset)? {
                return Err(StorageError::new_corrupt(&names.index, offset));
            }
        }
        let numbered = records.iter().zip(start..);
        numbered.map(|(bytes, number)| IndexRecord::decode(number, bytes, &names.index)).collect()
    }

    pub(super) fn read_payload(&self, record: &IndexRecord) -> Result<Vec<u8>> {
        self.read_adjacent_payloads(std::slice::from_ref(record))
    }

    /// Returns the concatenated payloads of `records`, which is not empty.
    fn read_adjacent_payloads(&self, records: &[IndexRecord]) -> Result<Vec<u8>> {
        let start = &records[0].start;
        let file = self.open_data_file(start.file_number)?;
        let new_corrupt = |offset| {
            StorageError::new_corrupt(&self.0.names.get_data_name(start.file_number), offset)
        };
        let mut bytes = vec![0; records.iter().map(|record| record.payload_length as usize).sum()];
        if !try_read_at(&*file, &mut bytes, start.offset)? {
            return Err(new_corrupt(start.offset));
        }
        for (record, payload) in split_payloads(records, &bytes) {
            if compute_checksum(0, payload) != record.payload_checksum {
                return Err(new_corrupt(record.start.offset));
            }
        }
        Ok(bytes)
    }

    fn open_data_file(&self, file_number: u32) -> Result<Arc<dyn File>> {
        let ArchiveState { disk, names, last_read_file, .. } = &*self.0;
        if let Some((number, file)) = &*last_read_file.lock()
            && *number == file_number
        {
            return Ok(file.clone());
        }
        let file: Arc<dyn File> =
            open_required(&**disk, &names.get_data_name(file_number), OpenMode::Read)?.into();
        *last_read_file.lock() = Some((file_number, file.clone()));
        Ok(file)
    }
}

fn split_payloads<'a>(
    records: &'a [IndexRecord],
    mut bytes: &'a [u8],
) -> impl Iterator<Item = (&'a IndexRecord, &'a [u8])> {
    records.iter().map(move |record| {
        let payload;
        (payload, bytes) = bytes.split_at(record.payload_length as usize);
        (record, payload)
    })
}
