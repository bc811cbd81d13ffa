//! A [`Store`] in one redb file on a [`Disk`].
//!
//! A value's checksum cannot show that a corrupt index hides a key, which would repeat a payment. So
//! each page is verified too, in `checked_file.rs`.

use std::{fmt, io, os::unix::fs::MetadataExt, path::Path, sync::OnceLock, time::UNIX_EPOCH};

use quorumpay_protocol::codec;
use quorumpay_storage::{Disk, File, FileLock, OpenMode};
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Store, WriteBatch, checked_file::open_checked_database};

pub(crate) const FILE_NAME: &str = "state.redb";
/// Holds the pages that a payroll of 100,000 rows modifies.
const CACHE_BYTES: usize = 128 << 20;
const TABLE: TableDefinition<&[u8], Entry> = TableDefinition::new("wallet");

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
    identity: Option<Vec<u8>>,
}

impl FileStore {
    /// Creates an empty store, replacing any other on `disk`.
    pub fn create(disk: &dyn Disk) -> io::Result<Self> {
        let mut store = Self::from_file(disk, disk.open_file(FILE_NAME, OpenMode::Create)?)?;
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
            file => disk.sync_directory().and_then(|()| Self::from_file(disk, file?)),
        }
    }

    /// Opens another redb file with the same checks of its pages.
    #[doc(hidden)]
    pub fn open_database(
        disk: &dyn Disk,
        name: &str,
        cache_bytes: usize,
    ) -> Result<Database, redb::DatabaseError> {
        open_checked_database(disk, disk.open_file(name, OpenMode::Write)?, name, cache_bytes)
    }

    fn from_file(disk: &dyn Disk, file: Box<dyn File>) -> io::Result<Self> {
        let database =
            open_checked_database(disk, file, FILE_NAME, CACHE_BYTES).map_err(convert_error)?;
        Ok(Self { table: OnceLock::new(), database, lock: None, identity: None })
    }

    /// Sets [`Store::get_identity`], which is otherwise `None`.
    #[must_use]
    pub fn with_identity(self, identity: Vec<u8>) -> Self {
        Self { identity: Some(identity), ..self }
    }

    /// Takes the identity from the inode and the creation time of the store's file in `directory`. No copy keeps both.
    pub(crate) fn with_file_identity(self, directory: &Path) -> io::Result<Self> {
        let metadata = std::fs::metadata(directory.join(FILE_NAME))?;
        let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let identity = (metadata.ino(), created.map(|time| time.as_nanos()));
        Ok(self.with_identity(codec::encode(&identity)))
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
    fn get_identity(&self) -> Option<Vec<u8>> {
        self.identity.clone()
    }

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

pub(crate) fn report_corruption(cause: impl fmt::Display) -> io::Error {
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
