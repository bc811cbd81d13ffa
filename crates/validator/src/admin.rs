//! Operations on a validator's directories: checks, initialization, backup and restore.

use std::{fs::File, io::ErrorKind, path::Path, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use quorumpay_protocol::genesis::{GenesisError, read_genesis};
use quorumpay_storage::{BackupSummary, Disk, Log, OsDisk, StorageError};

use crate::{
    Config, Directory, Disks, LedgerStore, OpenError,
    directories::{Directories, DirectoryLocks},
    last_paths::record_paths,
    machine::{DUPLICATE_MESSAGE, DuplicateMarker},
    store::find_key_id,
};

/// What the directories of a valid configuration hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StoredState {
    /// No file of a validator that has been initialized.
    Absent,
    Present,
}

/// Checks that the log, the archives and the watermark are where `config` says, and belong together.
/// It changes nothing, so the validator may be running.
pub fn check_directories(config: &Config) -> Result<StoredState> {
    let directories = Directories::new(config)?;
    directories.list_existing()?;
    let disks = directories.get_disks();
    ensure!(!DuplicateMarker::open(disks.watermark.clone())?.is_set(), DUPLICATE_MESSAGE);
    let mut is_absent =
        matches!(Log::read_watermark(&*disks.watermark), Err(StorageError::Missing(_)));
    for disk in [&disks.data, &disks.archive] {
        let is_stored = |name: &String| {
            ["log.", "snapshot.", "archive."].iter().any(|prefix| name.starts_with(prefix))
        };
        is_absent &= match disk.list_files() {
            Err(error) if error.kind() == ErrorKind::NotFound => true,
            names => !names?.iter().any(is_stored),
        };
    }
    if is_absent {
        return Ok(StoredState::Absent);
    }
    let (network, key) = config.load_identity()?;
    match disks.verify_files(network.get_id(), find_key_id(&network, &key)?.seat) {
        Ok(()) => Ok(StoredState::Present),
        Err(OpenError::Storage(error)) if error.is_data_loss() => bail!(
            "{}: {error}; the validator can start, and tries to repair that entry while it runs",
            directories.describe_directory(Directory::Archive)
        ),
        Err(OpenError::Incomplete { directory, reason }) => bail!(
            "{}: {reason}; correct the key, the path or the mount, or else the validator needs a recovery",
            directories.describe_directory(directory)
        ),
        Err(error) => Err(error.into()),
    }
}

/// Creates the directories, and closes them to other processes while the locks live.
fn create_locked_disks(config: &Config) -> Result<(Disks, DirectoryLocks)> {
    let directories = Directories::new(config)?;
    directories.create_missing()?;
    Ok((directories.get_disks(), directories.lock_existing()?))
}

/// Checks that the network file, the key and the genesis file belong together. It changes nothing,
/// so the validator may be running.
pub fn check_config(config: &Config) -> Result<()> {
    let (network, _) = config.load_identity()?;
    File::open(&config.genesis)
        .map_err(GenesisError::from)
        .and_then(|file| read_genesis(file, &network.get_file().genesis, |_| ()))
        .with_context(|| format!("configuration key `genesis`: {}", config.genesis.display()))
}

/// Creates the log and the watermark of a validator that has never run. It preallocates the log
/// to its steady size, or to `max_log_bytes` if that is less.
pub fn initialize(config: &Config, max_log_bytes: u64) -> Result<()> {
    let (network, key) = config.load_identity()?;
    let owner = find_key_id(&network, &key)?;
    let interval = config.build_settings(&network, key).snapshot_interval_bytes;
    // The log also grows while the snapshot that releases it is written.
    let log_bytes = interval.saturating_add(interval / 3).min(max_log_bytes);
    let (disks, _locks) = create_locked_disks(config)?;
    LedgerStore::create_preallocated(&disks, owner, rand::random(), log_bytes).context(
        "cannot initialize the validator; one that has run before needs only `validator run`, \
         even with an empty data directory",
    )
}

/// Copies the state of a validator, which may be running, into the empty directory `destination`.
pub fn create_backup(config: &Config, destination: &Path) -> Result<BackupSummary> {
    let disks = Directories::new(config)?.get_disks();
    let (data, path) = (config.data_directory.display(), destination.display());
    let destination = Arc::new(OsDisk::open(destination)?);
    ensure!(destination.list_files()?.is_empty(), "the destination {path} is not empty");
    disks
        .create_backup(destination)
        .with_context(|| format!("cannot back up `data_directory` {data} into {path}"))
}

/// Replaces the state of a stopped validator with a backup. Its next start is a recovery.
pub fn restore_backup(config: &Config, backup: &Path) -> Result<BackupSummary> {
    ensure!(backup.is_dir(), "backup {} is not a directory", backup.display());
    let directories = Directories::new(config)?;
    ensure!(
        !directories.list_existing()?.contains(&backup.canonicalize()?),
        "backup {} is one of the validator's directories; move it elsewhere first",
        backup.display()
    );
    let network = config.load_network()?;
    let (disks, _locks) = create_locked_disks(config)?;
    disks
        .restore_backup(Arc::new(OsDisk::open(backup)?), Some(network.get_id()))
        .with_context(|| format!("cannot restore the backup {}", backup.display()))
        .inspect(|_| record_paths(&directories))
}

/// Removes the marker and the watermark of a stopped validator that has found a duplicate. Its next
/// start is a recovery.
pub fn clear_duplicate(config: &Config) -> Result<()> {
    let directories = Directories::new(config)?;
    let _locks = directories.lock_existing()?;
    let marker = DuplicateMarker::open(directories.get_disks().watermark)?;
    ensure!(marker.is_set(), "this validator has found no duplicate, so there is nothing to clear");
    Ok(marker.clear_with_watermark()?)
}
