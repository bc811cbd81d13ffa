//! The errors of the store.

use std::{fmt::Display, io, path::PathBuf};

use quorumpay_protocol::{NetworkId, Partition, codec::DecodeError};
use quorumpay_storage::StorageError;

use super::position::Position;

pub(super) type Result<T, E = StoreError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Lock(#[from] StorageError),
    #[error(transparent)]
    Database(#[from] fjall::Error),
    #[error("the store belongs to network {actual}, expected {expected}")]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("the store has format version {actual}, expected {expected}")]
    UnsupportedVersion { expected: u8, actual: u8 },
    #[error(
        "`indexes` covers {0} records that `log` lacks; mount its volume, or delete `indexes` to \
         continue with this log"
    )]
    ForeignIndexes(u64),
    #[error("the store is corrupt: the log has no payment at {0:?}")]
    MissingPayment(Position),
    #[error(
        "the store is corrupt: {path} is damaged in the commit at byte {offset}; restore a copy of \
         `data_directory`, or initialize an empty one"
    )]
    DamagedJournal { path: PathBuf, offset: usize },
    #[error(
        "the last commit of {path} is incomplete or damaged, and without a watermark, as before release \
         0.4.0, the store does not show whether clients have seen it. Restore a copy of \
         `data_directory`, or drop that commit with `truncate --size {offset} {path}`; its payments are \
         then fetched again from the validators and exports that still have them"
    )]
    UnconfirmedTornWrite { path: PathBuf, offset: usize },
    #[error(
        "the store is corrupt: the log has lost the synced record {0}; restore a copy of \
         `data_directory`, or initialize an empty one. If this is a copy of a running indexer, \
         delete its `log/watermark`, or `log/synced_end` before release 0.5.0"
    )]
    LostRecord(u64),
    #[error(
        "the store is corrupt: the log starts at record {start}, but {deleted_count} records are \
         deleted, as in a copy of a running indexer with `retention_s`; restore a copy of a stopped \
         one, or initialize an empty `data_directory`"
    )]
    LostExpiry { deleted_count: u64, start: u64 },
    #[error(
        "{0} is absent or empty; mount its volume, or run `quorumpay indexer init` with an empty \
         `data_directory`"
    )]
    AbsentLog(PathBuf),
    #[error(
        "`log` has no store id; mount its volume, or run `quorumpay indexer init --adopt` if it \
         precedes release 0.5.0"
    )]
    Unidentified,
    #[error("the store exists; add `--adopt` if it precedes release 0.5.0, or replaces another")]
    Exists,
    #[error("{0} is neither a directory nor a link to one; mount its volume, or remove it")]
    NotDirectory(PathBuf),
    #[error("files in {0} have been deleted or replaced")]
    RemovedFiles(PathBuf),
    #[error(
        "the store is corrupt: {0} is missing, incomplete or damaged; restore a copy of \
         `data_directory`, or initialize an empty one"
    )]
    DamagedFile(PathBuf),
    #[error(
        "indexes/{0} is damaged; delete it while the indexer is stopped, and the start rebuilds it"
    )]
    DamagedIndex(String),
    #[error(
        "the store is corrupt: record {0} of the log is damaged; restore a copy of `data_directory`, \
         or initialize an empty one"
    )]
    DamagedRecord(u64),
    #[error("the store is corrupt: {0}")]
    Corrupt(String),
    #[error(
        "the store has skipped the transfers of an account that `accounts` now includes; initialize an \
         empty `data_directory`"
    )]
    WiderFilter,
    #[error(
        "the store has the partition {stored}, and `partition` is {configured}; correct that key, or \
         initialize an empty `data_directory`"
    )]
    OtherPartition { stored: Partition, configured: Partition },
    #[error("an earlier commit failed")]
    Poisoned,
    #[error("an earlier write failed: {0}")]
    FailedWrite(String),
}

impl StoreError {
    pub(super) fn from_corruption(cause: impl Display) -> Self {
        Self::Corrupt(cause.to_string())
    }
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        Self::from_corruption(error)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CursorError {
    #[error("the cursor is malformed, or comes from another route")]
    Malformed,
    #[error(
        "the cursor belongs to another account, to another indexer, or to a history that has been \
         rebuilt; start without a cursor, and skip the payments that you have"
    )]
    Unknown,
    #[error("the cursor is damaged, or belongs to the stream of another account or route")]
    OtherStream,
    #[error("the cursor belongs to a request with other parameters")]
    OtherParameters,
    #[error(
        "payments after the cursor have passed the indexer's retention; start without a cursor"
    )]
    Expired,
}

#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error(transparent)]
    Cursor(#[from] CursorError),
    #[error("the account is not among the `accounts` of this indexer")]
    FilteredAccount,
    #[error(
        "an account of the request has the hash {hash:04x}, outside this indexer's partition {own}; for \
         that hash, its network file lists {holders}"
    )]
    OtherPartition { hash: u16, own: Partition, holders: String },
    #[error(
        "the transfer is not in this indexer's partition {0}; ask the other partitions, or name its \
         sender or recipient in `account`"
    )]
    AbsentFromPartition(Partition),
    #[error("the slot is final, and this indexer's history lacks its transfer")]
    SlotInGap,
    #[error("the transfer is final, and has passed the indexer's retention")]
    ExpiredTransfer,
    #[error(transparent)]
    Store(#[from] StoreError),
}
