//! The two stages of a commit: the log's frame, and then the watermark and the archives. Each stage takes the
//! commits in order, and the first may take the next commit while the second runs.

use std::sync::atomic::Ordering::SeqCst;

use quorumpay_protocol::Incarnation;
use quorumpay_storage::{CommitPosition, StorageError, Uncommitted};

use super::{LedgerStore, append_entries};
use crate::{Action, Commit, SnapshotRequest, machine::WatermarkUpdate, start::encode_owner};

/// A commit whose frame is durable, and whose actions still wait for the watermark.
pub struct LoggedCommit {
    commit: Commit,
    position: CommitPosition,
    completes_recovery: bool,
    is_log_complete: bool,
    /// `None` if the commit has no frame.
    is_segment_reachable: Option<bool>,
}

/// What a durable commit releases.
pub struct Committed {
    pub actions: Vec<Action>,
    /// For [`crate::Maintenance::start_snapshot`].
    pub snapshot: Option<SnapshotRequest>,
}

impl LedgerStore {
    /// Runs both stages. An error is fatal.
    pub fn commit(&self, commit: Commit) -> Result<Committed, StorageError> {
        self.finish_commit(self.write_frame(commit, |_| false)?, |_| false)
    }

    /// Syncs the log. It repeats a write to a full disk for as long as `wait_for_space` returns true.
    pub fn write_frame(
        &self,
        commit: Commit,
        wait_for_space: impl FnMut(&StorageError) -> bool,
    ) -> Result<LoggedCommit, StorageError> {
        let (mut log, payload) = (self.log.lock(), &commit.changes.log);
        let WatermarkUpdate { recorded_incarnation, active_key } = commit.watermark;
        let completes_recovery = active_key.is_some() && !log.is_complete();
        if completes_recovery {
            self.files.prepare_completion()?;
            log.mark_complete()?;
        }
        if let Some(key) = active_key {
            log.set_owner(encode_owner(key));
        }
        log.set_incarnation(recorded_incarnation.map(|Incarnation(number)| number));
        Ok(LoggedCommit {
            position: retry_on_full_disk(|| log.append(payload), wait_for_space)?,
            completes_recovery,
            is_log_complete: log.is_complete(),
            is_segment_reachable: (!payload.is_empty()).then(|| log.is_segment_reachable()),
            commit,
        })
    }

    /// Syncs the watermark, appends to the archives, and releases the actions. `wait_for_space` is as in
    /// [`Self::write_frame`].
    pub fn finish_commit(
        &self,
        logged: LoggedCommit,
        wait_for_space: impl FnMut(&StorageError) -> bool,
    ) -> Result<Committed, StorageError> {
        let LoggedCommit { commit, position, .. } = logged;
        retry_on_full_disk(
            || self.watermark.commit(position, Uncommitted::new(())),
            wait_for_space,
        )?;
        let actions = self.watermark.commit(position, commit.actions)?.into_inner();
        self.status.commit_count.store(position.get_commit_count(), SeqCst);
        self.status.is_log_complete.store(logged.is_log_complete, SeqCst);
        if let Some(is_segment_reachable) = logged.is_segment_reachable {
            self.record_reachability(is_segment_reachable);
        }
        if logged.completes_recovery {
            self.files.discard_other_generations()?;
        }
        let [records, locks] = &mut *self.archives.lock();
        records.set_data_file_size(self.retention.get_segment_bytes());
        locks.set_data_file_size(self.retention.get_lock_segment_bytes());
        let is_written = append_entries(records, locks, &commit.changes)?;
        self.status.has_unwritten_entries.store(!is_written, SeqCst);
        self.status.catch_up_bytes.store(commit.catch_up_bytes, SeqCst);
        self.retention.record_commit(commit.checkpoints, commit.checkpoint_bytes);
        let snapshot = commit.starts_snapshot.then(|| SnapshotRequest {
            position,
            is_installation: commit.is_installation,
            unreferenced_lock_count: commit.unreferenced_lock_count,
            archives: [records, locks].map(|archive| (archive.get_reader(), archive.get_length())),
        });
        Ok(Committed { actions, snapshot })
    }

    /// Lets [`crate::Maintenance::find_lost_file`] find a file that another one of the same name has replaced.
    pub fn check_open_files(&self) -> Result<(), StorageError> {
        let log = self.log.lock();
        self.record_reachability(log.is_segment_reachable());
        self.status.has_unlinked_file.store(log.has_unlinked_file()?, SeqCst);
        Ok(())
    }

    fn record_reachability(&self, is_segment_reachable: bool) {
        let is_reachable = is_segment_reachable && self.watermark.is_reachable();
        self.status.is_commit_unreachable.store(!is_reachable, SeqCst);
    }
}

fn retry_on_full_disk<T>(
    mut write: impl FnMut() -> Result<T, StorageError>,
    mut wait_for_space: impl FnMut(&StorageError) -> bool,
) -> Result<T, StorageError> {
    loop {
        match write() {
            Err(error) if error.is_disk_full() && wait_for_space(&error) => {}
            result => return result,
        }
    }
}
