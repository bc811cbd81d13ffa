//! The second stage of a pipelined commit, which runs while the log's writer syncs the next frame.
//!
//! Each frame gets a watermark write of its own. So the two copies are at most one frame apart, and an intact
//! frame beyond one copy still proves that the other hides no commit.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::{Mutex, MutexGuard};

use super::watermark::{Watermark, WatermarkWriter};
use super::{CommitPosition, Durable, Uncommitted};
use crate::{Result, StorageError};

struct QueueState {
    /// Locked during a sync.
    writer: Mutex<WatermarkWriter>,
    /// The values after the durable frames that the watermark lacks, oldest first.
    pending: Mutex<VecDeque<Watermark>>,
    is_poisoned: AtomicBool,
}

/// Another thread's handle to the watermark of a [`Log`](super::Log). Clones share their state.
#[derive(Clone)]
pub struct WatermarkQueue(Arc<QueueState>);

impl WatermarkQueue {
    pub(super) fn new(writer: WatermarkWriter) -> Self {
        let (pending, is_poisoned) = Default::default();
        Self(Arc::new(QueueState { writer: writer.into(), pending, is_poisoned }))
    }

    /// Makes the watermark durable up to `position`, a result of [`Log::append`](super::Log::append), and
    /// then releases `outputs`. Errors have the effects of those of [`Log::commit`](super::Log::commit).
    pub fn commit<T>(
        &self,
        position: CommitPosition,
        outputs: Uncommitted<T>,
    ) -> Result<Durable<T>> {
        let mut writer = self.lock_writer();
        self.run_write(|| {
            while let Some(value) = self.find_pending(position) {
                writer.write_value(value)?;
                self.0.pending.lock().pop_front();
            }
            Ok(outputs.mark_durable(position))
        })
    }

    /// Returns whether a restart would open the watermark that commits go to.
    pub fn is_reachable(&self) -> bool {
        self.lock_writer().is_file_reachable()
    }

    pub(super) fn push_value(&self, value: Watermark) {
        self.0.pending.lock().push_back(value);
    }

    pub(super) fn lock_writer(&self) -> MutexGuard<'_, WatermarkWriter> {
        self.0.writer.lock()
    }

    /// Runs `write`, unless one of either stage has failed for another reason than a full disk.
    pub(super) fn run_write<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        if self.0.is_poisoned.load(SeqCst) {
            return Err(StorageError::Poisoned("log"));
        }
        write().inspect_err(|error| {
            self.0.is_poisoned.fetch_or(!error.is_disk_full(), SeqCst);
        })
    }

    fn find_pending(&self, end: CommitPosition) -> Option<Watermark> {
        let oldest = self.0.pending.lock().front().copied();
        oldest.filter(|value| value.position.commit_count <= end.commit_count)
    }
}
