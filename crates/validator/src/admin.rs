//! Operations on a validator's directories: locking, checks, initialization, backup and restore.

use std::{collections::BTreeSet, fs::File, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use quorumpay_protocol::genesis::{GenesisError, read_genesis};
use quorumpay_storage::{BackupSummary, Disk, FileLock, OsDisk};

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
            "configuration key `key`: {} must be outside `data_directory` and \
             `archive_directory`, because the watermark beside it detects their rollback",
            key.display()
        );
        let paths = data.iter().map(AsRef::as_ref).chain([key_directory]);
        Ok(Self { disks, _locks: paths.map(FileLock::acquire).collect::<Result<_, _>>()? })
    }
}

fn open_disks(config: &Config) -> Result<Disks> {
    let key = config.key.canonicalize();
    let key = key.with_context(|| {
        format!("configuration key `key`: cannot find {}", config.key.display())
    })?;
    let open_directory = |name: &str, path: &Path| {
        OsDisk::open(path).map(Arc::new).with_context(|| format!("configuration key `{name}`"))
    };
    Ok(Disks {
        data: open_directory("data_directory", &config.data_directory)?,
        archive: open_directory("archive_directory", config.get_archive_directory())?,
        watermark: open_directory("key", key.parent().context("the key file has no directory")?)?,
    })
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
    let interval = config.build_settings(&network, key).snapshot_interval_bytes;
    // The log also grows while the snapshot that releases it is written.
    let log_bytes = interval.saturating_add(interval / 3).min(max_log_bytes);
    Store::create_preallocated(&LockedDisks::open(config)?.disks, rand::random(), log_bytes)
        .context(
            "cannot initialize the validator; one that has run before needs only `validator run`, \
         even with an empty data directory",
        )
}

/// Copies the state of a validator, which may be running, into the empty directory `destination`.
pub fn create_backup(config: &Config, destination: &Path) -> Result<BackupSummary> {
    let disks = open_disks(config)?;
    let (data, path) = (config.data_directory.display(), destination.display());
    let destination = OsDisk::open(destination)?;
    ensure!(destination.list_files()?.is_empty(), "the destination {path} is not empty");
    quorumpay_storage::create_backup(&disks.data, &disks.get_archives(), &destination)
        .with_context(|| format!("cannot back up `data_directory` {data} into {path}"))
}

/// Replaces the state of a stopped validator with a backup. Its next start is a recovery.
pub fn restore_backup(config: &Config, backup: &Path) -> Result<BackupSummary> {
    ensure!(backup.is_dir(), "backup {} is not a directory", backup.display());
    let locked = LockedDisks::open(config)?;
    let (log_disks, archives) = (locked.disks.get_log_disks(), locked.disks.get_archives());
    quorumpay_storage::restore_backup(&OsDisk::open(backup)?, &log_disks, &archives)
        .with_context(|| format!("cannot restore the backup {}", backup.display()))
}
