//! A [`Store`] in one redb file on a [`Disk`].
//!
//! A value's checksum cannot show that a corrupt index hides a key, which would repeat a payment. So
//! redb verifies every page when the file is opened, and [`Backend`] verifies each later read.

use std::{collections::HashMap, fmt, io, sync::OnceLock};

use parking_lot::Mutex;
use quorumpay_storage::{Disk, File, FileLock, OpenMode};
use redb::{
    BackendError, Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Store, WriteBatch};

const FILE_NAME: &str = "state.redb";
const TABLE: TableDefinition<&[u8], Entry> = TableDefinition::new("wallet");
/// The size of redb's smallest page.
const PAGE_BYTES: usize = 4096;
/// Holds the pages that a payroll of 100,000 rows modifies.
const CACHE_BYTES: usize = 128 << 20;

/// A checksum and a value.
type Entry = (u64, &'static [u8]);

/// The file `state.redb`. [`WalletDirectory`](crate::WalletDirectory) opens it under a lock; any
/// other caller must exclude a second writer itself.
pub struct FileStore {
    /// Open from a read until the next commit, because opening it costs more than a read. Declared
    /// before `database`, so that it is closed first.
    table: OnceLock<ReadOnlyTable<&'static [u8], Entry>>,
    database: Database,
    /// Declared after `database`, so that it is released after the file is closed.
    pub(crate) lock: Option<FileLock>,
}

impl FileStore {
    /// Creates an empty store, replacing any other on `disk`.
    pub fn create(disk: &dyn Disk) -> io::Result<Self> {
        let mut store = Self::from_file(disk.open_file(FILE_NAME, OpenMode::Create)?)?;
        store.commit_batch(&WriteBatch::new())?;
        disk.sync_directory()?;
        Ok(store)
    }

    /// Opens an existing store.
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        match disk.open_file(FILE_NAME, OpenMode::Write) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(report_corruption("the file is missing"))
            }
            // A killed creation may have left the directory's entries unsynced.
            file => disk.sync_directory().and_then(|()| Self::from_file(file?)),
        }
    }

    fn from_file(file: Box<dyn File>) -> io::Result<Self> {
        let database = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create_with_backend(Backend { file, page_checksums: Mutex::default() })
            .map_err(convert_error)?;
        Ok(Self { table: OnceLock::new(), database, lock: None })
    }

    fn read_entry(&self, key: &[u8]) -> Result<Option<(u64, Vec<u8>)>, redb::Error> {
        let table = match self.table.get() {
            Some(table) => table,
            None => {
                let table = self.database.begin_read()?.open_table(TABLE)?;
                self.table.get_or_init(|| table)
            }
        };
        let entry = table.get(key)?;
        Ok(entry.map(|entry| (entry.value().0, entry.value().1.to_vec())))
    }

    fn write_entries(&self, batch: &WriteBatch) -> Result<(), redb::Error> {
        let mut transaction = self.database.begin_write()?;
        // Otherwise the first open after a crash reads the whole history.
        transaction.set_quick_repair(true);
        let mut table = transaction.open_table(TABLE)?;
        for (key, value) in batch {
            match value {
                Some(value) => {
                    table.insert(&key[..], (compute_checksum(key, value), &value[..]))?
                }
                None => table.remove(&key[..])?,
            };
        }
        drop(table);
        Ok(transaction.commit()?)
    }
}

impl Store for FileStore {
    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        match self.read_entry(key).map_err(convert_error)? {
            Some((checksum, value)) if checksum != compute_checksum(key, &value) => {
                Err(report_corruption("a value fails its checksum"))
            }
            entry => Ok(entry.map(|(_, value)| value)),
        }
    }

    fn commit_batch(&mut self, batch: &WriteBatch) -> io::Result<()> {
        self.table.take();
        self.write_entries(batch).map_err(convert_error)?;
        // A bit without a checksum selects one of redb's last two commits, so both must have `batch`.
        self.write_entries(&WriteBatch::new()).map_err(convert_error)
    }
}

fn compute_checksum(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(key))
}

fn report_corruption(cause: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{FILE_NAME}: {cause}"))
}

fn convert_error(error: impl Into<redb::Error>) -> io::Error {
    match error.into() {
        redb::Error::Io(error) => error,
        error @ (redb::Error::Corrupted(_) | redb::Error::TableDoesNotExist(_)) => {
            report_corruption(error)
        }
        error => io::Error::other(format!("{FILE_NAME}: {error}")),
    }
}

struct Backend {
    file: Box<dyn File>,
    /// By offset, as the page was last written or first read.
    page_checksums: Mutex<HashMap<u64, u64>>,
}

/// Returns the offset and the checksum of each page of `bytes`. redb reads and writes whole pages,
/// except for its header, which it reads only while it opens the file.
fn iter_page_checksums(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, u64)> {
    let checksums = bytes.chunks_exact(PAGE_BYTES).map(xxh3_64);
    (offset..).step_by(PAGE_BYTES).zip(checksums).filter(|(offset, _)| *offset > 0)
}

impl fmt::Debug for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(FILE_NAME)
    }
}

impl redb::StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.get_length()?)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        self.file.read_exact_at(buffer, offset)?;
        let mut expected = self.page_checksums.lock();
        for (offset, checksum) in iter_page_checksums(offset, buffer) {
            if *expected.entry(offset).or_insert(checksum) != checksum {
                Err(report_corruption(format_args!("the page at offset {offset} has changed")))?;
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.page_checksums.lock().retain(|offset, _| *offset < length);
        Ok(self.file.set_length(length)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.file.sync()?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        self.page_checksums.lock().extend(iter_page_checksums(offset, bytes));
        Ok(self.file.write_all_at(bytes, offset)?)
    }
}
