//! A validator's directories: their backup and restore, and the checks and repairs of their files.

use std::{io, sync::Arc};

use quorumpay_ledger::{ChangeLog, Changes, LedgerLoader, LoadError};
use quorumpay_protocol::{ChainHash, NetworkId};
use quorumpay_storage::{
    Archive, BackupSource, BackupSummary, CommitPosition, Disk, Log, LogConfig, LogDisks,
    OverlayDisk, SnapshotReader, StorageError, repair_log, repair_snapshot,
};

use crate::start::count_archived_records;

pub(crate) const RECORD_ARCHIVE: &str = "records";
pub(crate) const LOCK_ARCHIVE: &str = "locks";

/// One of the [`Disks`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Directory {
    Data,
    Archive,
    Watermark,
}

/// The directories of one validator. `archive` may be the same as `data`.
#[derive(Clone, Debug)]
pub struct Disks {
    pub data: Arc<dyn Disk>,
    pub archive: Arc<dyn Disk>,
    pub watermark: Arc<dyn Disk>,
}

impl Disks {
    pub(crate) fn get_log_disks(&self) -> LogDisks {
        LogDisks { data: self.data.clone(), watermark: self.watermark.clone() }
    }

    pub(crate) fn get_archives(&self) -> [(&dyn Disk, &'static str); 2] {
        [(&*self.archive, RECORD_ARCHIVE), (&*self.archive, LOCK_ARCHIVE)]
    }

    /// Copies the files of a validator, which may be running, into the empty directory `destination`.
    pub fn create_backup(&self, destination: Arc<dyn Disk>) -> anyhow::Result<BackupSummary> {
        let [data, archive, watermark] = [(); 3].map(|()| destination.clone());
        let copy = Self { data, archive, watermark };
        let verify_copy = || {
            copy.scrub_archives(u64::MAX)?;
            copy.check_archives(&read_snapshot_log(
                Log::inspect(&copy.get_log_disks())?.first_chunk,
            )?)
        };
        let (files, watermark) = (self.select_newest()?, self.read_watermark()?);
        // During a recovery, the watermark names another log.
        let (is_recovering, disks) = (files.is_pending, files.get_disks());
        let source = BackupSource {
            data: &disks.data,
            commit_count: watermark.filter(|_| !is_recovering).map(|end| end.get_commit_count()),
            archives: self.get_archives().map(|(_, name)| (&disks.archive, name)).into(),
            referenced_archive: Some(LOCK_ARCHIVE),
            count_entries: |_, first_chunk| {
                let log = LedgerLoader::read_snapshot_log(first_chunk).map_err(io::Error::other)?;
                Ok(list_archive_ends(&log).map(|(_, length, _)| length).into())
            },
            check_payload: check_installation,
        };
        quorumpay_storage::create_backup(&source, &*destination, || {
            let Err(error) = verify_copy() else { return Ok(()) };
            destination.list_files()?.iter().try_for_each(|name| destination.remove_file(name))?;
            let advice = "repeat the backup once the validator has repaired or pruned that";
            Err(io::Error::other(format!("{error}; {advice}")).into())
        })
        .map_err(Into::into)
    }

    /// Writes the files of `backup` as a new generation of a stopped validator.
    pub fn restore_backup(
        &self,
        backup: Arc<dyn Disk>,
        network_id: Option<&NetworkId>,
    ) -> Result<BackupSummary, OpenError> {
        // The verification of the manifest reports any other error, with the name of the damaged file.
        if let Some(network_id) = network_id
            && let Err(error @ OpenError::Ledger(LoadError::WrongNetwork { .. })) =
                (Self { data: backup.clone(), ..self.clone() })
                    .create_overlay()
                    .check_network_id(network_id)
        {
            return Err(error);
        }
        self.write_restored_generation(&*backup).map_err(OpenError::Storage)
    }

    /// Fails if the snapshot or the log names another network than `network_id`.
    pub(crate) fn check_network_id(&self, network_id: &NetworkId) -> Result<(), OpenError> {
        let (inspection, logged_id) =
            Log::inspect_payloads(&self.get_log_disks(), |id: &mut Option<_>, payload, _| {
                *id = id.or_else(|| LedgerLoader::find_network_id(payload));
            })?;
        let snapshot_id = inspection.first_chunk.as_deref().map(LedgerLoader::read_network_id);
        if let Some(actual) = snapshot_id.transpose()?.or(logged_id).filter(|id| id != network_id) {
            return Err(LoadError::WrongNetwork { expected: *network_id, actual }.into());
        }
        Ok(())
    }

    /// Returns a view whose repairs stay in memory.
    pub(crate) fn create_overlay(&self) -> Self {
        let create_overlay = |disk: &Arc<dyn Disk>| Arc::new(OverlayDisk::new(disk.clone()));
        Self {
            data: create_overlay(&self.data),
            archive: create_overlay(&self.archive),
            ..self.clone()
        }
    }

    /// Returns whether it has repaired anything that a start reads.
    pub(crate) fn try_repair(&self) -> bool {
        let is_snapshot_repaired = repair_snapshot(&*self.data).unwrap_or(false);
        let is_log_repaired = repair_log(&self.get_log_disks()).unwrap_or(false);
        // A start verifies only the last entry of each archive.
        self.scrub_archives(1).unwrap_or(false) || is_snapshot_repaired || is_log_repaired
    }

    /// Verifies the last `entry_count` entries that the snapshot counts in each archive, and returns
    /// whether it has corrected a bit. Other damage is an error.
    pub(crate) fn scrub_archives(&self, entry_count: u64) -> Result<bool, StorageError> {
        let Some(mut snapshot) = SnapshotReader::open_newest(&self.data)? else { return Ok(false) };
        let log = LedgerLoader::read_snapshot_log(snapshot.read_chunk()?.unwrap_or_default());
        let mut is_corrected = false;
        for (name, end, _) in list_archive_ends(&log.map_err(io::Error::other)?) {
            let entries = end.saturating_sub(entry_count)..end;
            is_corrected |= Archive::scrub_entries(&self.archive, name, entries)?;
        }
        Ok(is_corrected)
    }

    pub(crate) fn read_watermark(&self) -> Result<Option<CommitPosition>, StorageError> {
        match Log::read_watermark(&*self.watermark) {
            Err(error) if error.is_data_loss() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Checks that the archives have the entries that a snapshot has recorded in `snapshot_log`, and
    /// returns the name of each with that count.
    pub(crate) fn check_archives(
        &self,
        snapshot_log: &ChangeLog,
    ) -> Result<[(&'static str, u64); 2], OpenError> {
        let ends = list_archive_ends(snapshot_log);
        for (name, length, expected) in ends.into_iter().filter(|(_, length, _)| *length > 0) {
            if self.read_archive_chain(name, length)? != Some(expected.0)
                || (name == LOCK_ARCHIVE && self.read_min_lock_count(length)? > length)
            {
                let reason = format!("archive {name} does not belong to the snapshot");
                return Err(OpenError::Incomplete { directory: Directory::Archive, reason });
            }
        }
        Ok(ends.map(|(name, length, _)| (name, length)))
    }

    /// Returns whether the record archive has entries from `snapshot_count` on that a replay of the log
    /// would not write again.
    pub(crate) fn has_unlogged_records(&self, snapshot_count: u64) -> Result<bool, StorageError> {
        let (mut snapshot, mut replay) = Log::open(&self.get_log_disks(), LogConfig::default(), 0)?;
        let first_chunk = snapshot.as_mut().map(SnapshotReader::read_chunk).transpose()?.flatten();
        let mut logged_count = 0;
        while let Some(payload) = replay.read_payload()? {
            if check_installation(first_chunk, payload).is_err() {
                return Ok(true);
            }
            logged_count += Changes::count_records(payload);
        }
        Ok(count_archived_records(&*self.archive)? > snapshot_count.saturating_add(logged_count)
            || (snapshot_count == 0 && self.has_foreign_records()?))
    }

    /// Returns whether the first archived record differs from that of the log, whose snapshot counts none.
    fn has_foreign_records(&self) -> Result<bool, StorageError> {
        let reader = Archive::open_unverified(self.archive.clone(), RECORD_ARCHIVE, 1);
        let archived = match reader.and_then(|reader| reader.read_entry(0)) {
            // An unreadable archive is also safer set aside than truncated.
            Err(
                StorageError::ArchiveTooNew { .. }
                | StorageError::Io(_)
                | StorageError::Unreadable(_),
            ) => return Ok(true),
            // It is empty, or a power loss has torn it.
            Err(error) if error.is_data_loss() => return Ok(false),
            result => result?.map(|entry| entry.payload),
        };
        let (_, logged) =
            Log::inspect_payloads(&self.get_log_disks(), |first: &mut Option<_>, payload, _| {
                *first = first.take().or_else(|| LedgerLoader::find_first_record(payload));
            })?;
        Ok(archived != logged)
    }

    /// Returns the number of locks that a snapshot must count to refer to no pruned one.
    fn read_min_lock_count(&self, length: u64) -> Result<u64, OpenError> {
        let reader = Archive::open_unverified(self.archive.clone(), LOCK_ARCHIVE, length);
        Ok(reader
            .map_err(|error| OpenError::from_storage(Directory::Archive, error))?
            .get_start()
            .tag)
    }

    pub(crate) fn read_archive_chain(
        &self,
        name: &str,
        length: u64,
    ) -> Result<Option<[u8; 32]>, OpenError> {
        Archive::check_files(self.archive.clone(), name, length)
            .map_err(|error| OpenError::from_storage(Directory::Archive, error))
    }
}

pub(crate) fn read_snapshot_log(first_chunk: Option<Vec<u8>>) -> Result<ChangeLog, LoadError> {
    Ok(first_chunk.as_deref().map(LedgerLoader::read_snapshot_log).transpose()?.unwrap_or_default())
}

/// Fails if the log payload `payload` follows an installation that the snapshot with `first_chunk` lacks.
fn check_installation(first_chunk: Option<&[u8]>, payload: &[u8]) -> Result<(), StorageError> {
    let Some(table) = LedgerLoader::find_checkpoint_table(payload) else { return Ok(()) };
    Ok(LedgerLoader::check_installation(first_chunk, &table).map_err(io::Error::other)?)
}

/// Returns the name, the length and the chain hash of each archive.
fn list_archive_ends(log: &ChangeLog) -> [(&'static str, u64, ChainHash); 2] {
    let (records, locks) = (log.get_archive_cursor(), log.get_lock_archive_cursor());
    [
        (RECORD_ARCHIVE, records.position.0, records.chain),
        (LOCK_ARCHIVE, locks.position.0, locks.chain),
    ]
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the key is not in the committee of the network file")]
    UnknownKey,
    #[error("cannot open the genesis file: {0}")]
    Genesis(io::Error),
    #[error(transparent)]
    Storage(StorageError),
    #[error(transparent)]
    Ledger(LoadError),
    /// A file is missing, outdated or unusable, which a wrong path or an unmounted volume also causes.
    /// Nothing was modified. The host continues with a [`crate::Standby`].
    #[error("{reason}")]
    Incomplete { directory: Directory, reason: String },
    #[error("the stored key changes and those of the network file conflict: {0}")]
    KeyChange(quorumpay_protocol::EntryError),
}

impl OpenError {
    pub(crate) fn from_storage(directory: Directory, error: StorageError) -> Self {
        match error.is_data_loss() {
            true => Self::Incomplete { directory, reason: error.to_string() },
            false => Self::Storage(error),
        }
    }
}

impl From<StorageError> for OpenError {
    fn from(error: StorageError) -> Self {
        Self::from_storage(Directory::Data, error)
    }
}

impl From<LoadError> for OpenError {
    fn from(error: LoadError) -> Self {
        match error {
            LoadError::MissingSnapshot(_) => {
                Self::Incomplete { directory: Directory::Data, reason: error.to_string() }
            }
            _ => Self::Ledger(error),
        }
    }
}

impl From<io::Error> for OpenError {
    fn from(error: io::Error) -> Self {
        Self::Storage(error.into())
    }
}
