//! An append-only sequence of numbered entries, in constant memory.
//!
//! The archive is never synced on the commit path, because its tail can be recomputed: a snapshot
//! records how many entries were durable, [`Archive::open`] truncates to that count, and the
//! caller's log replay appends the rest again.

mod index;
mod reader;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;

pub(crate) use index::ArchiveNames;
use index::{DataLocation, IndexRecord, MAGIC, RECORD_SIZE, get_record_offset};
use reader::ArchiveState;
pub use reader::{ArchiveEntry, ArchiveReader};

use crate::disk::{
    copy_prefix, discard_files, list_numbered_files, open_if_present, open_required, visit_contents,
};
use crate::format::{check_payload_size, compute_checksum, decode_envelope, encode_envelope};
use crate::{Disk, File, OpenMode, Result, StorageError};

/// A year at 10 MB/s is 73,000 files, and a file is far below any file system's size limit.
const DEFAULT_DATA_FILE_SIZE: u64 = 4 << 30;
/// The file that [`Archive::detach`] is writing.
const COPY_NAME: &str = "archive-copy.tmp";

/// The writer of an archive.
pub struct Archive {
    reader: ArchiveReader,
    data_file_size: u64,
    /// The last data file that exists.
    data_file: Option<Arc<dyn File>>,
    /// Where the next payload goes, unless it starts a new file.
    end: DataLocation,
    unflushed_records: Vec<u8>,
    /// One run of payloads for each data file.
    unflushed_data: VecDeque<(DataLocation, Vec<u8>)>,
}

impl Archive {
    /// Opens the archive `name`, which contains no '.' or '/', and truncates it to `durable_count`
    /// entries. With a count of 0, the archive need not exist.
    ///
    /// Verifies the last entry and that all data files exist. An archive that is short or damaged
    /// gives an error with [`StorageError::is_data_loss`], and is not modified.
    pub fn open(disk: Arc<dyn Disk>, name: &str, durable_count: u64) -> Result<Self> {
        let names = ArchiveNames::new(name);
        let index = match durable_count {
            0 => create_index(&*disk, &names)?,
            _ => open_index(&*disk, &names, name, durable_count, OpenMode::Write)?,
        };
        let reader = create_reader(disk, names, index, durable_count);
        let mut archive = Self {
            reader,
            data_file_size: DEFAULT_DATA_FILE_SIZE,
            data_file: None,
            end: DataLocation::default(),
            unflushed_records: Vec::new(),
            unflushed_data: VecDeque::new(),
        };
        archive.truncate_files(durable_count)?;
        Ok(archive)
    }

    /// Makes the checks of [`Self::open`] without modifying anything, and returns the chain of entry
    /// `durable_count` - 1. The archive must exist even if the count is 0.
    pub fn check_files(
        disk: Arc<dyn Disk>,
        name: &str,
        durable_count: u64,
    ) -> Result<Option<[u8; 32]>> {
        let names = ArchiveNames::new(name);
        if durable_count == 0 {
            return open_required(&*disk, &names.index, OpenMode::Read).map(|_| None);
        }
        let index = open_index(&*disk, &names, name, durable_count, OpenMode::Read)?;
        let last = verify_last_entry(&create_reader(disk, names, index, durable_count))?;
        Ok(last.map(|record| record.chain))
    }

    /// Makes the file contents that a killed writer has left durable. The index and the last data file
    /// are rewritten, because a sync alone skips the pages of a failed `fdatasync`.
    pub fn sync_files(disk: &dyn Disk, name: &str) -> Result<()> {
        let names = ArchiveNames::new(name);
        let mut file_names = disk.list_files()?;
        file_names.retain(|name| name.starts_with(&names.data_prefix));
        for name in file_names.pop().into_iter().chain([names.index]) {
            let Some(file) = open_if_present(disk, &name, OpenMode::Write)? else { continue };
            visit_contents(&*file, file.get_length()?, |bytes, offset| {
                file.write_all_at(bytes, offset)
            })?;
            file.sync()?;
        }
        for name in file_names {
            disk.open_file(&name, OpenMode::Write)?.sync()?;
        }
        Ok(())
    }

    /// Replaces the two files that [`Self::open`] would modify by copies of their first
    /// `durable_count` entries, so that [`RetainedFiles`](crate::RetainedFiles) keeps the later ones.
    /// The first `durable_count` entries are synced afterwards.
    pub fn detach(disk: Arc<dyn Disk>, name: &str, durable_count: u64) -> Result<()> {
        let names = ArchiveNames::new(name);
        if durable_count == 0 {
            return Ok(crate::replace_file(&*disk, &names.index, &encode_envelope(MAGIC, &()))?);
        }
        let index = open_index(&*disk, &names, name, durable_count, OpenMode::Read)?;
        let reader = create_reader(disk, names, index, durable_count);
        let end = verify_last_entry(&reader)?.expect("`durable_count` is positive").get_end();
        let ArchiveState { disk, names, .. } = &*reader.0;
        for file_number in 0..end.file_number {
            disk.open_file(&names.get_data_name(file_number), OpenMode::Write)?.sync()?;
        }
        for (name, length) in [
            (&names.index, get_record_offset(durable_count)),
            (&names.get_data_name(end.file_number), end.offset),
        ] {
            copy_prefix(&*disk.open_file(name, OpenMode::Read)?, length, &**disk, COPY_NAME)?;
            disk.rename_file(COPY_NAME, name)?;
            disk.sync_directory()?;
        }
        Ok(())
    }

    /// Renames the files of the archive `name` to `discarded.N.*`, and starts an empty one.
    pub fn reset(disk: Arc<dyn Disk>, name: &str) -> Result<Self> {
        discard_files(&*disk, &[&ArchiveNames::new(name).prefix])?;
        Self::open(disk, name, 0)
    }

    fn truncate_files(&mut self, entry_count: u64) -> Result<()> {
        let shared = &*self.reader.0;
        let ArchiveState { disk, names, .. } = shared;
        let file_numbers = list_numbered_files(&**disk, &names.data_prefix)?;
        let mut file_count = 0;
        if let Some(last) = verify_last_entry(&self.reader)? {
            self.end = last.get_end();
            file_count = self.end.file_number.saturating_add(1);
            let file =
                disk.open_file(&names.get_data_name(self.end.file_number), OpenMode::Write)?;
            file.set_length(self.end.offset)?;
            shared.written_files.lock().push(self.data_file.insert(file.into()).clone());
        }
        shared.index.set_length(get_record_offset(entry_count))?;
        for &file_number in file_numbers.range(u64::from(file_count)..=u32::MAX.into()) {
            disk.remove_file(&names.get_data_name(file_number as u32))?;
        }
        shared.file_count.store(file_count, SeqCst);
        *shared.synced_file_count.lock() = Some(file_count);
        Ok(())
    }

    /// Sets the size in bytes at which a new data file starts. The default is 4 GiB.
    pub fn set_data_file_size(&mut self, data_file_size: u64) {
        self.data_file_size = data_file_size;
    }

    /// Returns a handle for reads and syncs.
    pub fn get_reader(&self) -> ArchiveReader {
        self.reader.clone()
    }

    /// Returns the number of entries, unflushed ones included.
    pub fn get_length(&self) -> u64 {
        self.reader.get_length() + (self.unflushed_records.len() / RECORD_SIZE) as u64
    }

    /// Buffers an entry, without I/O, and returns its number.
    pub fn append(&mut self, id: [u8; 32], chain: [u8; 32], payload: &[u8]) -> Result<u64> {
        let payload_length = check_payload_size(payload)?;
        let mut start = self.end;
        if start.offset >= self.data_file_size.max(1) {
            start = DataLocation { file_number: start.file_number + 1, offset: 0 };
        }
        match self.unflushed_data.back_mut() {
            Some((run_start, bytes)) if run_start.file_number == start.file_number => {
                bytes.extend_from_slice(payload);
            }
            _ => self.unflushed_data.push_back((start, payload.to_vec())),
        }
        let payload_checksum = compute_checksum(0, payload);
        let record = IndexRecord { id, chain, start, payload_length, payload_checksum };
        let number = self.get_length();
        record.encode(number, &mut self.unflushed_records);
        self.end = record.get_end();
        Ok(number)
    }

    /// Makes the buffered entries visible to readers, with one write per file and no sync. After
    /// an error, such as a full disk, they stay buffered and the call may be repeated.
    pub fn flush(&mut self) -> Result<()> {
        if self.unflushed_records.is_empty() {
            return Ok(());
        }
        let shared = &*self.reader.0;
        while let Some((start, bytes)) = self.unflushed_data.front() {
            let file = match &mut self.data_file {
                Some(file) if start.file_number < shared.file_count.load(SeqCst) => file,
                data_file => {
                    let name = shared.names.get_data_name(start.file_number);
                    let file =
                        data_file.insert(shared.disk.open_file(&name, OpenMode::Create)?.into());
                    shared.written_files.lock().push(file.clone());
                    shared.file_count.store(start.file_number + 1, SeqCst);
                    file
                }
            };
            file.write_all_at(bytes, start.offset)?;
            shared.unsynced_bytes.fetch_add(bytes.len() as u64, SeqCst);
            self.unflushed_data.pop_front();
        }
        let offset = get_record_offset(self.reader.get_length());
        shared.index.write_all_at(&self.unflushed_records, offset)?;
        shared.unsynced_bytes.fetch_add(self.unflushed_records.len() as u64, SeqCst);
        shared.length.store(self.get_length(), SeqCst);
        self.unflushed_records.clear();
        Ok(())
    }
}

fn create_reader(
    disk: Arc<dyn Disk>,
    names: ArchiveNames,
    index: Box<dyn File>,
    durable_count: u64,
) -> ArchiveReader {
    ArchiveReader(Arc::new(ArchiveState {
        disk,
        names,
        index,
        length: durable_count.into(),
        file_count: 0.into(),
        written_files: Mutex::default(),
        last_read_file: Mutex::new(None),
        unsynced_bytes: 0.into(),
        synced_file_count: Mutex::new(Some(0)),
    }))
}

/// Returns the record of the last entry, if its payload is intact and every data file up to it exists.
fn verify_last_entry(reader: &ArchiveReader) -> Result<Option<IndexRecord>> {
    let Some(last) = reader.read_records(reader.get_length().saturating_sub(1), 1)?.pop() else {
        return Ok(None);
    };
    reader.read_payload(&last)?;
    let ArchiveState { disk, names, .. } = &*reader.0;
    let file_numbers = list_numbered_files(&**disk, &names.data_prefix)?;
    match (0..=last.start.file_number).find(|&number| !file_numbers.contains(&number.into())) {
        Some(gap) => Err(StorageError::Missing(names.get_data_name(gap))),
        None => Ok(Some(last)),
    }
}

/// The name is made durable, so that a missing index always means a missing directory or a loss.
fn create_index(disk: &dyn Disk, names: &ArchiveNames) -> Result<Box<dyn File>> {
    let index = disk.open_file(&names.index, OpenMode::Create)?;
    index.write_all_at(&encode_envelope(MAGIC, &()), 0)?;
    disk.sync_directory()?;
    Ok(index)
}

fn open_index(
    disk: &dyn Disk,
    names: &ArchiveNames,
    name: &str,
    expected_count: u64,
    mode: OpenMode,
) -> Result<Box<dyn File>> {
    let index = open_required(disk, &names.index, mode)?;
    let actual_count = (index.get_length()? / RECORD_SIZE as u64).saturating_sub(1);
    if actual_count < expected_count {
        return Err(StorageError::ArchiveTooShort {
            name: name.into(),
            expected_count,
            actual_count,
        });
    }
    let mut header = [0; RECORD_SIZE];
    index.read_exact_at(&mut header, 0)?;
    decode_envelope::<()>(MAGIC, &names.index, &header)?;
    Ok(index)
}
