//! Operations on a validator's directories: locking, initialization, backup and restore.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use quorumpay_storage::{BackupSummary, FileLock, OsDisk};

use crate::{Config, Disks, Store};

/// The directories of one validator, closed to other processes for as long as this value lives.
pub(crate) struct LockedDisks {
    pub disks: Disks,
    _locks: Vec<FileLock>,
}

impl LockedDisks {
    pub fn open(config: &Config) -> Result<Self> {
        let disks = open_disks(config)?;
        let key = config.key.canonicalize()?;
        let key_directory = key.parent().context("the key file has no directory")?;
        let data = [&config.data_directory, config.get_archive_directory()];
        let data = data.into_iter().map(Path::canonicalize).collect::<Result<BTreeSet<_>, _>>()?;
        ensure!(
            !data.iter().any(|directory| key.starts_with(directory)),
            "key {} must be outside data_directory and archive_directory: the watermark beside it \
             detects their rollback",
            key.display()
        );
        let paths = data.iter().map(AsRef::as_ref).chain([key_directory]);
        Ok(Self { disks, _locks: paths.map(FileLock::acquire).collect::<Result<_, _>>()? })
    }
}

fn open_disks(config: &Config) -> Result<Disks> {
    let key = config.key.canonicalize();
    let key = key.with_context(|| format!("cannot find the key file {}", config.key.display()))?;
    Ok(Disks {
        data: Arc::new(OsDisk::open(&config.data_directory)?),
        archive: Arc::new(OsDisk::open(config.get_archive_directory())?),
        watermark: Arc::new(OsDisk::open(key.parent().context("the key file has no directory")?)?),
    })
}

/// Creates the log and the watermark of a validator that has never run.
pub fn initialize(config: &Config) -> Result<()> {
    Store::create(&LockedDisks::open(config)?.disks, rand::random()).context(
        "cannot initialize the validator; one that has run before needs only `validator run`, \
         even with an empty data directory",
    )
}

/// Copies the state of a validator, which may be running, into the empty directory `destination`.
pub fn create_backup(config: &Config, destination: &Path) -> Result<BackupSummary> {
    let disks = open_disks(config)?;
    let destination = OsDisk::open(destination)?;
    Ok(quorumpay_storage::create_backup(&disks.data, &disks.get_archives(), &destination)?)
}

/// Replaces the state of a stopped validator with a backup. Its next start is a recovery.
pub fn restore_backup(config: &Config, backup: &Path) -> Result<BackupSummary> {
    ensure!(backup.is_dir(), "backup {} is not a directory", backup.display());
    let locked = LockedDisks::open(config)?;
    let (log_disks, archives) = (locked.disks.get_log_disks(), locked.disks.get_archives());
    Ok(quorumpay_storage::restore_backup(&OsDisk::open(backup)?, &log_disks, &archives)?)
}
