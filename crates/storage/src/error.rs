//! The crate's error type.

use std::io;
use std::path::PathBuf;

use crate::disk::is_unreadable;

/// The result of a storage operation.
pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// A failed storage operation.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The operating system reported an error. It proves nothing about the stored data.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Another process holds the lock on the path.
    #[error("{} is in use by another process", .0.display())]
    InUse(PathBuf),
    /// The operation would overwrite the named file.
    #[error("file {0} already exists")]
    AlreadyExists(String),
    /// The named file is required and absent.
    #[error("file {0} is missing")]
    Missing(String),
    /// Stored bytes are truncated or fail their checksum.
    #[error("file {file} is corrupt or truncated at offset {offset}")]
    Corrupt { file: String, offset: u64 },
    /// The device cannot read a block of an archive or a snapshot.
    #[error("{0}")]
    Unreadable(io::Error),
    /// An intact file has a format version that this release cannot read.
    #[error("file {file} has format version {actual}, expected {expected}")]
    UnsupportedVersion { file: String, expected: u32, actual: u32 },
    /// A log lacks commits that are known to have been durable.
    #[error(
        "the log is damaged or outdated: it has {actual_count} intact commits, expected at least {expected_count}"
    )]
    LogTooShort { expected_count: u64, actual_count: u64 },
    /// An archive lacks entries that a snapshot recorded as durable.
    #[error("archive {name} has {actual_count} entries, expected at least {expected_count}")]
    ArchiveTooShort { name: String, expected_count: u64, actual_count: u64 },
    /// An archive has pruned the last entry that a snapshot recorded, so that snapshot is outdated.
    #[error(
        "archive {name} has pruned {pruned_count} entries, expected fewer than {expected_count}"
    )]
    ArchiveTooNew { name: String, expected_count: u64, pruned_count: u64 },
    /// An archive's entry was deleted on purpose.
    #[error("archive entry {number} is pruned")]
    Pruned { number: u64 },
    /// A payload exceeds [`MAX_PAYLOAD_SIZE`](crate::MAX_PAYLOAD_SIZE).
    #[error("payload of {0} bytes exceeds the limit of {limit}", limit = crate::MAX_PAYLOAD_SIZE)]
    PayloadTooLarge(usize),
    /// An earlier write or sync failed. The kernel may have dropped the dirty pages, so a retry
    /// could succeed without making them durable.
    #[error("the {0} is unusable after a failed write or sync; reopen it")]
    Poisoned(&'static str),
    /// A log has at most one [`SnapshotWriter`](crate::SnapshotWriter).
    #[error("another snapshot is being written")]
    SnapshotInProgress,
    /// Every attempt to copy the log overlapped with the completion of a snapshot.
    #[error("a new snapshot superseded the log during each of {attempt_count} backup attempts")]
    BackupSuperseded { attempt_count: u32 },
}

impl StorageError {
    /// Whether stored data is proven missing or damaged, so that a retry cannot succeed.
    pub fn is_data_loss(&self) -> bool {
        matches!(
            self,
            Self::Missing(_)
                | Self::Corrupt { .. }
                | Self::Unreadable(_)
                | Self::LogTooShort { .. }
                | Self::ArchiveTooShort { .. }
                | Self::ArchiveTooNew { .. }
        )
    }

    /// Whether the file system or the user's quota is full.
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io(error) if matches!(error.kind(), StorageFull | QuotaExceeded))
    }

    /// Whether a system call has found no such file or directory.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::NotFound)
    }

    /// Converts the error of [`crate::File::read_exact_at`], counting an unreadable block as damage.
    pub fn from_read_error(error: io::Error) -> Self {
        if is_unreadable(&error) { Self::Unreadable(error) } else { Self::Io(error) }
    }

    /// Converts the error of a sync so that it never counts as a full disk, after which callers retry.
    pub(crate) fn from_sync_error(error: io::Error) -> Self {
        Self::Io(io::Error::other(error))
    }

    pub(crate) fn new_corrupt(file: &str, offset: u64) -> Self {
        Self::Corrupt { file: file.to_owned(), offset }
    }
}

/// Converts an error with [`StorageError::is_data_loss`] to `None`.
pub(crate) fn ignore_data_loss<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_data_loss() => Ok(None),
        result => result.map(Some),
    }
}
