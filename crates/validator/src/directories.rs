//! The directories that a configuration names, and the locks on them.

use std::{
    collections::BTreeSet,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use quorumpay_storage::{FileLock, OsDisk};

use crate::{Config, Directory, Disks, FileLoss};

/// The paths of one validator. Only the key's directory is known to exist.
pub(crate) struct Directories {
    data: PathBuf,
    archive: PathBuf,
    /// Canonical.
    watermark: PathBuf,
}

impl Directories {
    pub fn new(config: &Config) -> Result<Self> {
        let key = config.key.canonicalize().with_context(|| {
            format!("configuration key `key`: cannot find {}", config.key.display())
        })?;
        let paths = [
            ("data_directory", &*config.data_directory),
            ("archive_directory", config.get_archive_directory()),
        ];
        for (name, path) in paths {
            ensure!(
                path.is_dir() || !path.exists(),
                "configuration key `{name}`: cannot create directory {}: a file has that name",
                path.display()
            );
        }
        Ok(Self {
            data: config.data_directory.clone(),
            archive: config.get_archive_directory().into(),
            watermark: key.parent().context("the key file has no directory")?.into(),
        })
    }

    /// The inverse of [`Self::resolve_paths`].
    pub fn from_paths([data, archive, watermark]: [PathBuf; 3]) -> Self {
        Self { data, archive, watermark }
    }

    /// Returns the paths of the data, the archives and the watermark, which are canonical if they exist.
    pub fn resolve_paths(&self) -> [PathBuf; 3] {
        [&self.data, &self.archive, &self.watermark]
            .map(|path| path.canonicalize().unwrap_or_else(|_| path.clone()))
    }

    pub fn get_disks(&self) -> Disks {
        let get_disk = |path: &Path| Arc::new(OsDisk::new(path));
        Disks {
            data: get_disk(&self.data),
            archive: get_disk(&self.archive),
            watermark: get_disk(&self.watermark),
        }
    }

    /// Returns the configuration key and the path of `directory`, for a message.
    pub fn describe_directory(&self, directory: Directory) -> String {
        match directory {
            Directory::Archive if self.archive != self.data => {
                format!("`archive_directory` {}", self.archive.display())
            }
            Directory::Data | Directory::Archive => {
                format!("`data_directory` {}", self.data.display())
            }
            Directory::Watermark => format!("the directory of `key`, {}", self.watermark.display()),
        }
    }

    pub fn create_missing(&self) -> Result<()> {
        OsDisk::open(&self.data).context("configuration key `data_directory`")?;
        OsDisk::open(&self.archive).context("configuration key `archive_directory`")?;
        Ok(())
    }

    /// Returns the distinct directories that exist, or an error if one of them contains the key's.
    pub fn list_existing(&self) -> Result<BTreeSet<PathBuf>> {
        let existing = [&self.data, &self.archive].into_iter().filter(|path| path.exists());
        let mut paths =
            existing.map(|path| path.canonicalize()).collect::<Result<BTreeSet<_>, _>>()?;
        ensure!(
            !paths.iter().any(|directory| self.watermark.starts_with(directory)),
            "configuration key `key`: {} must be outside `data_directory` and \
             `archive_directory`, because the watermark in it detects their rollback",
            self.watermark.display()
        );
        paths.insert(self.watermark.clone());
        Ok(paths)
    }

    /// Closes the existing directories to other processes while the result lives. It writes nothing.
    pub fn lock_existing(&self) -> Result<DirectoryLocks> {
        let locks =
            self.list_existing()?.iter().map(FileLock::acquire).collect::<Result<_, _>>()?;
        let paths = [
            (Directory::Data, &self.data),
            (Directory::Archive, &self.archive),
            (Directory::Watermark, &self.watermark),
        ];
        let directories = paths.map(|(directory, path)| {
            (self.describe_directory(directory), path.clone(), read_file_id(path))
        });
        Ok(DirectoryLocks { _locks: locks, directories })
    }
}

/// The device and the inode number.
type FileId = (u64, u64);

pub(crate) struct DirectoryLocks {
    _locks: Vec<FileLock>,
    /// The description and the path of each, and what that named when it was locked.
    directories: [(String, PathBuf, Option<FileId>); 3],
}

impl DirectoryLocks {
    /// Finds a path that no longer names the locked directory.
    pub fn find_replaced_directory(&self) -> Option<FileLoss> {
        let (description, ..) =
            self.directories.iter().find(|(_, path, id)| read_file_id(path) != *id)?;
        let cause = format!("{description} was moved, deleted or hidden by a mount");
        Some(FileLoss { cause, is_log_lost: true })
    }
}

fn read_file_id(path: &Path) -> Option<FileId> {
    path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()))
}
