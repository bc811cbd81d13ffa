//! A [`Store`] in one redb file on a [`Disk`].

use std::{fmt, io};

use quorumpay_storage::{Disk, File, FileLock, OpenMode};
use redb::{BackendError, Database, ReadableDatabase, ReadableTable, TableDefinition};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Store, WriteBatch};

const FILE_NAME: &str = "state.redb";
/// Maps a key to a checksum and a value.
const TABLE: TableDefinition<&[u8], (u64, &[u8])> = TableDefinition::new("wallet");
/// A file up to this size has all of its pages verified when it is opened. In a larger one that
/// would delay every command, so only the checksums of the values that are read protect it.
const MAX_VERIFIED_BYTES: u64 = 128 << 20;
/// Holds the pages that a payroll of 100,000 rows modifies.
const CACHE_BYTES: usize = 128 << 20;

/// The file `state.redb`. [`WalletDirectory`](crate::WalletDirectory) opens it under a lock; any
/// other caller must exclude a second writer itself.
pub struct FileStore {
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
            file => Self::from_file(file?),
        }
    }

    fn from_file(file: Box<dyn File>) -> io::Result<Self> {
        let database = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(file.get_length()? <= MAX_VERIFIED_BYTES)
            .create_with_backend(Backend(file))
            .map_err(convert_error)?;
        Ok(Self { database, lock: None })
    }

    fn read_entry(&self, key: &[u8]) -> Result<Option<(u64, Vec<u8>)>, redb::Error> {
        let table = self.database.begin_read()?.open_table(TABLE)?;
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
        self.write_entries(batch).map_err(convert_error)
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

struct Backend(Box<dyn File>);

impl fmt::Debug for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(FILE_NAME)
    }
}

impl redb::StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.get_length()?)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read_exact_at(buffer, offset)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        Ok(self.0.set_length(length)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.0.sync()?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        Ok(self.0.write_all_at(bytes, offset)?)
    }
}
