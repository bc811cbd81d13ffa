//! The marker files, which record what an incomplete recovery, restore or replay has done.
//!
//! Invariant: until a recovery replaces the watermark, every file that the watermark's log needs still
//! exists, and so does the length of each record archive that was truncated or replaced.
//!
//! | file | directory | meaning | written by | removed by |
//! | --- | --- | --- | --- | --- |
//! | `retained.log` | data | `retained.*` is the log of the watermark that it names | a recovery that lacks only archives | a resumption, or the recovery's end |
//! | `retained.archives` | archive | `retained.*` are the archives from before the recovery | the recovery's first start | the same |
//! | `archive.rebuilt` | archive | the archives' length is no evidence of a rollback; this count is | a recovery or a restore | a rename to the next |
//! | `archive.recovered` | archive | the same, only for the watermark that it names | the recovery's last commit | a resumption, or the recovery's end |
//! | `original-record-count` | watermark | the maximum of those counts, for the watermark that it names | a recovery or a restore | the same |
//! | `archive.truncated` | archive | a lower bound on the archives' length | a replay or a restore | the replay's end, or a reset |
//! | `discarded.N.restore.pending` | data, archive | a restore is renaming files | a restore | a rename to one of the next two |
//! | `log.restored` | data | the log is a backup's | a restore, after its renames | the recovery's last commit |
//! | `discarded.N.superseded.restore` | data, archive | those renames are reverted | a start or a restore | the operator |

use std::io;

use quorumpay_storage::{
    Archive, Disk, Log, RESTORED_MARKER_NAME, RestoreState, RestoreStep, RetainedFiles,
    StorageError, open_reverted_view, read_file,
};

use super::{
    RecordCountMarker,
    decision::{
        FileSet,
        Version::{Present, Retained},
    },
};
use crate::{Directory, Disks, disks::RECORD_ARCHIVE, migrations};

impl Disks {
    pub(crate) fn prepare_restore(&self, step: RestoreStep) -> Result<(), StorageError> {
        let truncated = RecordCountMarker::for_truncated_archives(&*self.archive);
        let discard_prefix = match step {
            RestoreStep::Revert => {
                // An earlier release would complete the recovery without removing the markers.
                Log::upgrade_format(&self.get_log_disks())?;
                // The interrupted restore may have used another data directory.
                return self.resolve_archive_markers(true);
            }
            RestoreStep::Discard(discard_prefix) => discard_prefix,
            RestoreStep::Copy => {
                // The backup's archives may fit a rolled-back log that the original ones refute.
                self.mark_archives_rebuilt(0)?;
                return Ok(truncated.remove_file()?);
            }
        };
        RecordCountMarker::for_archives(&*self.archive).copy_file(discard_prefix)?;
        RecordCountMarker::for_recovered_archives(&*self.archive).copy_file(discard_prefix)?;
        truncated.copy_file(discard_prefix)?;
        self.raise_original_count(0)?;
        // `archive.rebuilt` would apply the count of an earlier, undone restore to the original archives.
        self.mark_archives_truncated(0)
    }

    /// [`RestoreState::resolve_archive_markers`], which first retains the archives if the revert is unknown to
    /// the restore's data directory. Beside `log.restored`, the undo removes the reverted names.
    pub(crate) fn resolve_archive_markers(
        &self,
        is_recovery_allowed: bool,
    ) -> Result<(), StorageError> {
        let state = self.get_restore_state();
        if is_recovery_allowed
            && let Some(prefix) = state.find_foreign_prefix()?
            && self.read_watermark()?.is_some()
        {
            let archive = open_reverted_view(&self.archive, &prefix)?;
            Self { archive, ..self.clone() }.retain_files(Directory::Data)?;
        }
        Ok(state.resolve_archive_markers(is_recovery_allowed)?)
    }

    pub(crate) fn get_restore_state(&self) -> RestoreState<'_> {
        RestoreState::new(&*self.data, [&*self.archive])
    }

    /// Gives the retained files of `files` their names back, and discards the present ones that had them.
    pub(crate) fn reinstate_files(&self, files: FileSet) -> Result<(), StorageError> {
        self.sync_directories()?;
        if files == (FileSet { log: Retained, archives: Present }) && self.has_rebuilt_archives()? {
            // Only the log that is about to be discarded can rebuild its recovery's unsynced entries.
            for (disk, name) in self.get_archives() {
                Archive::sync_files(disk, name)?;
            }
        }
        let [log, archives] = self.get_retained_files();
        let (restore_state, mut discard_prefix) = (self.get_restore_state(), None);
        if files.log == Retained {
            // A restore beside a retained log has replaced only the files of an incomplete recovery.
            discard_prefix = restore_state.find_discard_prefix()?;
            discard_prefix.iter().try_for_each(|prefix| log.supersede_discarded_files(prefix))?;
            log.reinstate_files()?;
        }
        if files.archives == Retained {
            archives.reinstate_files()?;
        }
        // While `log.restored` existed, an undo removed the present archives and needed these.
        discard_prefix.iter().try_for_each(|prefix| archives.supersede_discarded_files(prefix))?;
        Ok(restore_state.remove_pending_markers()?)
    }

    /// Keeps what the watermark's log needs if the loss in `directory` proves to be a wrong path, and
    /// in any case the archive entries that the log may have lost.
    pub(crate) fn retain_files(&self, directory: Directory) -> Result<(), StorageError> {
        self.sync_directories()?;
        let watermark = self.read_watermark()?;
        if watermark.is_some() {
            // The markers would no longer match a watermark that a power loss has reverted.
            Log::sync_watermark(&*self.watermark)?;
        }
        let [log, archives] = self.get_retained_files();
        if directory == Directory::Archive {
            log.link_files(watermark)?;
        }
        // After an earlier attempt, the present archives are that attempt's, unless a restore was undone.
        if !self.has_retained_archives()? || self.count_records_after_undo()?.is_some() {
            if self.has_unmarked_restore()? {
                self.mark_archives_rebuilt(0)?;
            }
            archives.link_files(watermark)?;
        }
        self.mark_archives_rebuilt(0)
    }

    /// Returns whether the present archives may be those of a restore that has written no `archive.rebuilt`.
    fn has_unmarked_restore(&self) -> Result<bool, StorageError> {
        let prefix = read_file(&*self.data, RESTORED_MARKER_NAME)?;
        if prefix.as_deref().is_some_and(migrations::is_unmarked_restore) {
            return Ok(true);
        }
        // This release writes it before any archive file, and may have used another data directory.
        let names = self.archive.list_files()?;
        let has_file = |start: &str| names.iter().any(|name| name.starts_with(start));
        Ok((prefix.is_some() || has_file("discarded.")) && !has_file("archive.records."))
    }

    /// Stores the records that a log needs to return beside the present archives, at least `min_count`.
    pub(crate) fn mark_archives_rebuilt(&self, min_count: u64) -> Result<(), StorageError> {
        let count = self.raise_original_count(min_count)?;
        Ok(RecordCountMarker::for_archives(&*self.archive)
            .write_count(self.read_watermark()?, count)?)
    }

    /// Raises the count beside the watermark to that of the original archives and `min_count`, and returns it.
    fn raise_original_count(&self, min_count: u64) -> Result<u64, StorageError> {
        let watermark = self.read_watermark()?;
        let maximum = RecordCountMarker::for_watermark(&*self.watermark);
        let stored_count = maximum.read_count(watermark)?.unwrap_or(0);
        let count = self.count_original_records()?.max(stored_count).max(min_count);
        maximum.write_count(watermark, count)?;
        Ok(count)
    }

    /// Stores the length of the record archive if that exceeds `snapshot_count`.
    pub(crate) fn mark_archives_truncated(&self, snapshot_count: u64) -> Result<(), StorageError> {
        let count = count_archived_records(&*self.archive)?;
        if count > snapshot_count {
            RecordCountMarker::for_truncated_archives(&*self.archive).write_count(None, count)?;
        }
        Ok(())
    }

    /// Returns whether a log may return to archives that an incomplete recovery has written.
    pub(crate) fn has_rebuilt_archives(&self) -> Result<bool, StorageError> {
        Ok(self.has_retained_archives()?
            || (self.read_watermark()?.is_some()
                && self.read_marked_count(&*self.archive)?.is_some()))
    }

    fn get_count_markers(&self) -> [RecordCountMarker<'_>; 2] {
        [
            RecordCountMarker::for_watermark(&*self.watermark),
            RecordCountMarker::for_archives(&*self.archive),
        ]
    }

    /// Returns the records that a log needs to return beside `archive`, if the present recovery has rebuilt that.
    pub(crate) fn read_marked_count(
        &self,
        archive: &dyn Disk,
    ) -> Result<Option<u64>, StorageError> {
        let watermark = self.read_watermark()?;
        if !RecordCountMarker::has_archive_marker(archive)? {
            return Ok(None);
        }
        let markers = [
            RecordCountMarker::for_archives(archive),
            RecordCountMarker::for_recovered_archives(archive),
            RecordCountMarker::for_watermark(&*self.watermark),
        ];
        markers.iter().try_fold(None, |count, marker| Ok(count.max(marker.read_count(watermark)?)))
    }

    pub(crate) fn has_retained_archives(&self) -> Result<bool, StorageError> {
        let watermark = self.read_watermark()?;
        let [_, archives] = self.get_retained_files();
        Ok(archives.open_view(watermark)?.is_some())
    }

    pub(crate) fn remove_retained_files(&self) -> io::Result<()> {
        self.get_count_markers().iter().try_for_each(RecordCountMarker::remove_file)?;
        RecordCountMarker::for_recovered_archives(&*self.archive).remove_file()?;
        self.get_retained_files().iter().try_for_each(RetainedFiles::remove_links)
    }

    /// A killed process may have created or removed a marker of retained files without a sync.
    pub(crate) fn sync_directories(&self) -> io::Result<()> {
        [&self.data, &self.archive].into_iter().try_for_each(|disk| disk.sync_directory())
    }

    pub(crate) fn get_retained_files(&self) -> [RetainedFiles; 2] {
        [
            RetainedFiles::for_log(self.data.clone()),
            RetainedFiles::for_archives(self.archive.clone()),
        ]
    }

    /// Returns the length of the record archive from before the present recovery, if there is one.
    pub(crate) fn count_original_records(&self) -> Result<u64, StorageError> {
        let [_, archives] = self.get_retained_files();
        let retained = archives.open_view(self.read_watermark()?)?;
        let archive = retained.as_deref().unwrap_or(&*self.archive);
        self.read_marked_count(archive)?.map_or_else(|| count_archived_records(archive), Ok)
    }

    /// Returns the length of the present record archive if the undo of a restore has put it back. The
    /// retained archives are then the restored ones, and only they have a marker.
    pub(crate) fn count_records_after_undo(&self) -> Result<Option<u64>, StorageError> {
        let [_, archives] = self.get_retained_files();
        let Some(retained) = archives.open_view(self.read_watermark()?)? else { return Ok(None) };
        let is_undone = RecordCountMarker::has_archive_marker(&*retained)?
            && !RecordCountMarker::has_archive_marker(&*self.archive)?;
        // The retained count applies to an archive whose length is unreadable.
        Ok(is_undone.then(|| count_archived_records(&*self.archive).ok()).flatten())
    }
}

/// Includes the records that an interrupted start has truncated.
pub(crate) fn count_archived_records(disk: &dyn Disk) -> Result<u64, StorageError> {
    let length = match Archive::read_segment_bounds(disk, RECORD_ARCHIVE) {
        Err(error) if error.is_not_found() => None,
        bounds => bounds?.pop_last(),
    };
    Ok(length.max(RecordCountMarker::for_truncated_archives(disk).read_count(None)?).unwrap_or(0))
}
