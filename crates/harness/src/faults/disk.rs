//! Faults of a validator's data directory. Its key and its watermark are elsewhere, and stay.

use std::{fs, sync::Arc};

use anyhow::{Context, Result};
use quorumpay_storage::{Generations, OsDisk, RESTORED_MARKER_NAME};
use quorumpay_validator::{Config, create_backup, restore_backup};
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use crate::deployment::ProcessSetup;

/// Empties the data directory of a validator that is down.
pub async fn wipe_data(setup: &ProcessSetup) -> Result<()> {
    let directory = Config::load(&setup.get_config_path())?.data_directory;
    let wipe = move || fs::remove_dir_all(&directory).and_then(|()| fs::create_dir(&directory));
    Ok(spawn_blocking(wipe).await??)
}

/// A consistent copy of a validator's data directory.
pub struct DataCopy {
    config: Config,
    directory: TempDir,
}

impl DataCopy {
    /// Copies the data of a validator, which keeps running.
    pub async fn create(setup: &ProcessSetup) -> Result<Self> {
        let copy = Self {
            config: Config::load(&setup.get_config_path())?,
            directory: TempDir::with_prefix_in("copy-", &setup.directory)?,
        };
        spawn_blocking(|| create_backup(&copy.config, copy.directory.path()).map(|_| copy)).await?
    }

    /// Puts the copy in the place of the data of a validator that is down. Unlike `validator
    /// restore`, it leaves no marker, so the validator has to detect the rollback itself.
    pub async fn restore(self) -> Result<()> {
        let restore = move || {
            restore_backup(&self.config, self.directory.path())?;
            let logs = Generations::for_log(Arc::new(OsDisk::new(&self.config.data_directory)));
            let mut numbers = logs.list_numbers()?;
            let restored = logs.open_view(numbers.pop().context("the restore has written no log")?);
            numbers.into_iter().try_for_each(|number| logs.discard_files(number, &[]))?;
            Ok(restored.remove_file(RESTORED_MARKER_NAME)?)
        };
        spawn_blocking(restore).await?
    }
}
