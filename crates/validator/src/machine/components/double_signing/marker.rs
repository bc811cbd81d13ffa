//! The file beside the watermark that keeps a proven duplicate from voting, across restarts.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use quorumpay_storage::{Disk, WATERMARK_NAME, read_file, remove_if_present, replace_file};

const FILE_NAME: &str = "duplicate-instance";

/// What the log, `/ready` and `validator check` tell the operator.
pub(crate) const DUPLICATE_MESSAGE: &str = "another process with this validator's key was running at \
    the same time, so neither votes. Stop both, and delete the key on one host. On the other, run \
    `quorumpay validator clear-duplicate` and start it";

pub(crate) struct DuplicateMarker {
    disk: Arc<dyn Disk>,
    is_set: AtomicBool,
    is_durable: Mutex<bool>,
}

impl DuplicateMarker {
    pub fn open(watermark_disk: Arc<dyn Disk>) -> io::Result<Self> {
        let exists = read_file(&*watermark_disk, FILE_NAME)?.is_some();
        Ok(Self { disk: watermark_disk, is_set: exists.into(), is_durable: exists.into() })
    }

    pub fn is_set(&self) -> bool {
        self.is_set.load(SeqCst)
    }

    /// Takes effect in this process even if the write fails, which the next call repeats.
    pub fn set_durably(&self) -> io::Result<()> {
        if !self.is_set.swap(true, SeqCst) {
            tracing::error!("{DUPLICATE_MESSAGE}");
        }
        let mut is_durable = self.is_durable.lock();
        if !*is_durable {
            replace_file(&*self.disk, FILE_NAME, &[])?;
            *is_durable = true;
        }
        Ok(())
    }

    /// Removes the watermark first, so that only a recovery, which fences the other instance's votes,
    /// can make this one active.
    pub fn clear_with_watermark(self) -> io::Result<()> {
        remove_if_present(&*self.disk, WATERMARK_NAME)?;
        // An interrupted call may have left that removal unsynced.
        self.disk.sync_directory()?;
        remove_if_present(&*self.disk, FILE_NAME)
    }
}
