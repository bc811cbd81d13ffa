//! A validator's directories, and the read-only search for the files that its watermark names.

use std::{io, sync::Arc};

use quorumpay_ledger::{ChangeLog, Changes, LedgerLoader, LoadError};
use quorumpay_protocol::{ChainHash, NetworkId};
use quorumpay_storage::{
    Archive, BackupSource, BackupSummary, CommitPosition, Disk, Inspection, Integrity, Log,
    LogConfig, LogDisks, OverlayDisk, RESTORED_MARKER_NAME, RestoreState, RestoreStep,
    RetainedFiles, SnapshotReader, StorageError, open_reverted_view, read_file, repair_log,
    repair_snapshot,
};

use crate::{migrations, record_count_marker::RecordCountMarker};

pub(crate) const RECORD_ARCHIVE: &str = "records";
pub(crate) const LOCK_ARCHIVE: &str = "locks";
/// Bounds the checks of a running validator that a newer snapshot has made inconclusive.
const MAX_CHECK_REPETITIONS: usize = 8;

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
        // During a recovery, the watermark names another log.
        let (is_recovering, watermark) = (self.has_retained_archives()?, self.read_watermark()?);
        let source = BackupSource {
            data: &self.data,
            commit_count: watermark.filter(|_| !is_recovering).map(|end| end.get_commit_count()),
            archives: self.get_archives().map(|(_, name)| (&self.archive, name)).into(),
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

    /// Replaces the files of a stopped validator by those of `backup`.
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
        let backup = &*backup;
        let (log_disks, archives) = (self.get_log_disks(), self.get_archives());
        quorumpay_storage::restore_backup(backup, &log_disks, &archives, |step| {
            self.prepare_restore(step)
        })
        .and_then(|summary| {
            // Beside the original archives, this count would refuse their intact log.
            self.mark_archives_rebuilt(count_archived_records(backup)?)?;
            // The backup's log header may have an earlier format.
            Log::upgrade_format(&log_disks).map(|()| summary)
        })
        .map_err(OpenError::Storage)
    }

    fn prepare_restore(&self, step: RestoreStep) -> Result<(), StorageError> {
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

    fn get_restore_state(&self) -> RestoreState<'_> {
        RestoreState::new(&*self.data, [&*self.archive])
    }

    /// Fails wherever a start in the network `network_id` would, and for any damaged archive entry. It
    /// modifies nothing, and the validator may be running.
    pub fn verify_files(&self, network_id: &NetworkId) -> Result<(), OpenError> {
        let result = self.verify_named_files(network_id);
        if let Err(OpenError::Incomplete { .. }) = result
            && let Some(prefix) = self.get_restore_state().find_revertible_prefix()?
        {
            let data = open_reverted_view(&self.data, &prefix)?;
            let archive = open_reverted_view(&self.archive, &prefix)?;
            return Self { data, archive, ..self.clone() }.verify_named_files(network_id);
        }
        result
    }

    /// [`Self::verify_files`] without the revert of an interrupted restore.
    fn verify_named_files(&self, network_id: &NetworkId) -> Result<(), OpenError> {
        let read_position = || Some(SnapshotReader::open_newest(&self.data).ok()??.get_position());
        let mut repetitions = 0..MAX_CHECK_REPETITIONS;
        let (view, _) = loop {
            let (position, trial) = (read_position(), self.create_overlay());
            match trial.find_intact_view().or_else(|error| trial.find_repaired_view().ok_or(error))
            {
                // Pruning may have passed the end of the snapshot that was read.
                Err(_) if read_position() != position && repetitions.next().is_some() => {}
                result => break result?,
            }
        };
        view.check_network_id(network_id)?;
        // A view of retained files is read-only.
        view.create_overlay().scrub_archives(u64::MAX).map(drop).map_err(OpenError::Storage)
    }

    /// Fails if the snapshot or the log names another network than `network_id`.
    fn check_network_id(&self, network_id: &NetworkId) -> Result<(), OpenError> {
        let (inspection, logged_id) =
            Log::inspect_payloads(&self.get_log_disks(), |id: &mut Option<_>, payload| {
                *id = id.or_else(|| LedgerLoader::find_network_id(payload));
            })?;
        let snapshot_id = inspection.first_chunk.as_deref().map(LedgerLoader::read_network_id);
        if let Some(actual) = snapshot_id.transpose()?.or(logged_id).filter(|id| id != network_id) {
            return Err(LoadError::WrongNetwork { expected: *network_id, actual }.into());
        }
        Ok(())
    }

    /// Succeeds if the directories hold the watermark's log and its archives, and returns those
    /// whose retained files are part of them. It modifies nothing, and the validator may be running.
    pub(crate) fn find_intact_files(&self) -> Result<Vec<Directory>, OpenError> {
        self.find_intact_view().map(|(_, directories)| directories)
    }

    /// [`Self::find_intact_files`], with a view of those files.
    fn find_intact_view(&self) -> Result<(Self, Vec<Directory>), OpenError> {
        // They are read before the log, which a running validator extends first.
        let original_count = self.count_original_records()?;
        let count_after_undo = self.count_records_after_undo()?;
        let present_count = count_after_undo.unwrap_or(original_count);
        let check_present_files =
            || self.check_files(present_count).map(|()| (self.clone(), Vec::new()));
        let Some(watermark) = self.read_watermark()? else { return check_present_files() };
        let [log, archives] = self.get_retained_files();
        let (data, archive) =
            (log.open_view(Some(watermark))?, archives.open_view(Some(watermark))?);
        // The retained archives are the restored ones, which may fit the log too.
        if count_after_undo.is_some()
            && data.is_none()
            && let Ok(view) = check_present_files()
        {
            return Ok(view);
        }
        let mut candidates = Vec::new();
        if let Some((data, archive)) = data.clone().zip(archive.clone()) {
            let directories = vec![Directory::Data, Directory::Archive];
            candidates.push((Self { data, archive, ..self.clone() }, directories));
        }
        candidates.extend(data.map(|data| (Self { data, ..self.clone() }, vec![Directory::Data])));
        candidates.extend(
            archive.map(|archive| (Self { archive, ..self.clone() }, vec![Directory::Archive])),
        );
        let mut retained_log_reason = String::new();
        for (disks, directories) in candidates {
            let is_archive_retained = directories.contains(&Directory::Archive);
            let record_count = if is_archive_retained { original_count } else { present_count };
            match disks.check_files(record_count) {
                Err(OpenError::Incomplete { reason, .. }) => {
                    if retained_log_reason.is_empty() && directories.contains(&Directory::Data) {
                        retained_log_reason = format!("; the retained log cannot return: {reason}");
                    }
                }
                result => return result.map(|()| (disks, directories)),
            }
        }
        let mut result = check_present_files();
        if let Err(OpenError::Incomplete { reason, .. }) = &mut result {
            reason.push_str(&retained_log_reason);
        }
        result
    }

    /// Repeats [`Self::find_intact_files`], which has failed with `error`, after a repair. It
    /// modifies nothing unless that makes the files intact, or undoes the renames of an interrupted restore.
    pub(crate) fn repair_files(&self, error: OpenError) -> Result<Vec<Directory>, OpenError> {
        let OpenError::Incomplete { reason, .. } = &error else { return Err(error) };
        if self.get_restore_state().undo_pending_restore()? {
            tracing::warn!("undid a restore that was interrupted before it had copied a file");
            return self.find_intact_files().or_else(|error| self.repair_files(error));
        }
        // After a failed repair, as in an absent directory, `error` describes the cause.
        if self.create_overlay().find_repaired_view().is_none() {
            return Err(error);
        }
        if !self.try_repair() {
            return Err(io::Error::other(format!("cannot write the repair: {reason}")).into());
        }
        tracing::warn!(reason, "repaired a damaged file; check the disk");
        crate::scrub::record_repair();
        self.find_intact_files()
    }

    /// Returns a view whose repairs stay in memory.
    fn create_overlay(&self) -> Self {
        let create_overlay = |disk: &Arc<dyn Disk>| Arc::new(OverlayDisk::new(disk.clone()));
        Self {
            data: create_overlay(&self.data),
            archive: create_overlay(&self.archive),
            ..self.clone()
        }
    }

    fn find_repaired_view(&self) -> Option<(Self, Vec<Directory>)> {
        self.try_repair().then(|| self.find_intact_view())?.ok()
    }

    /// Returns whether it has repaired anything that a start reads.
    fn try_repair(&self) -> bool {
        let is_snapshot_repaired = repair_snapshot(&*self.data).unwrap_or(false);
        let is_log_repaired = repair_log(&self.get_log_disks()).unwrap_or(false);
        // A start verifies only the last entry of each archive.
        self.scrub_archives(1).unwrap_or(false) || is_snapshot_repaired || is_log_repaired
    }

    /// Verifies the last `entry_count` entries that the snapshot counts in each archive, and returns
    /// whether it has corrected a bit. Other damage is an error.
    fn scrub_archives(&self, entry_count: u64) -> Result<bool, StorageError> {
        let Some(mut snapshot) = SnapshotReader::open_newest(&self.data)? else { return Ok(false) };
        let log = LedgerLoader::read_snapshot_log(snapshot.read_chunk()?.unwrap_or_default());
        let mut is_corrected = false;
        for (name, end, _) in list_archive_ends(&log.map_err(io::Error::other)?) {
            let entries = end.saturating_sub(entry_count)..end;
            is_corrected |= Archive::scrub_entries(&self.archive, name, entries)?;
        }
        Ok(is_corrected)
    }

    /// Replaces the files in `directories`, a result of [`Self::find_intact_files`], by the retained ones.
    pub(crate) fn reinstate_files(&self, directories: &[Directory]) -> Result<(), StorageError> {
        self.sync_directories()?;
        if directories == [Directory::Data] && self.has_rebuilt_archives()? {
            // Only the log that is about to be discarded can rebuild its recovery's unsynced entries.
            for (disk, name) in self.get_archives() {
                Archive::sync_files(disk, name)?;
            }
        }
        let [log, archives] = self.get_retained_files();
        let (restore_state, mut discard_prefix) = (self.get_restore_state(), None);
        if directories.contains(&Directory::Data) {
            // A restore beside a retained log has replaced only the files of an incomplete recovery.
            discard_prefix = restore_state.find_discard_prefix()?;
            discard_prefix.iter().try_for_each(|prefix| log.supersede_discarded_files(prefix))?;
            log.reinstate_files()?;
        }
        if directories.contains(&Directory::Archive) {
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
    fn read_marked_count(&self, archive: &dyn Disk) -> Result<Option<u64>, StorageError> {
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

    fn get_retained_files(&self) -> [RetainedFiles; 2] {
        [
            RetainedFiles::for_log(self.data.clone()),
            RetainedFiles::for_archives(self.archive.clone()),
        ]
    }

    pub(crate) fn read_watermark(&self) -> Result<Option<CommitPosition>, StorageError> {
        match Log::read_watermark(&*self.watermark) {
            Err(error) if error.is_data_loss() => Ok(None),
            result => result.map(Some),
        }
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
    fn count_records_after_undo(&self) -> Result<Option<u64>, StorageError> {
        let [_, archives] = self.get_retained_files();
        let Some(retained) = archives.open_view(self.read_watermark()?)? else { return Ok(None) };
        let is_undone = RecordCountMarker::has_archive_marker(&*retained)?
            && !RecordCountMarker::has_archive_marker(&*self.archive)?;
        // The retained count applies to an archive whose length is unreadable.
        Ok(is_undone.then(|| count_archived_records(&*self.archive).ok()).flatten())
    }

    /// An error names [`Directory::Archive`] only if the log matches the watermark.
    fn check_files(&self, archived_count: u64) -> Result<(), OpenError> {
        let (watermark, snapshot_log) = self.check_log(archived_count)?;
        // The first start creates the archives, before its first commit.
        if watermark.get_commit_count() > 0 {
            for (_, name) in self.get_archives() {
                self.read_archive_chain(name, 0)?;
            }
        }
        self.check_archives(&snapshot_log).map(drop)
    }

    /// Checks that the log matches the watermark and has written `archived_count` records. Returns the
    /// watermark, and the positions in the snapshot.
    pub(crate) fn check_log(
        &self,
        archived_count: u64,
    ) -> Result<(CommitPosition, ChangeLog), OpenError> {
        let (Inspection { integrity, first_chunk }, (logged_table, logged_count)) =
            Log::inspect_payloads(
                &self.get_log_disks(),
                |(table, count): &mut (_, u64), payload| {
                    *table = LedgerLoader::find_checkpoint_table(payload).or(*table);
                    *count += Changes::count_records(payload);
                },
            )?;
        let watermark = Log::read_watermark(&*self.watermark)
            .map_err(|error| OpenError::from_storage(Directory::Watermark, error))?;
        if let Integrity::Lost(reason) = integrity {
            let reason = reason.to_string();
            return Err(OpenError::Incomplete { directory: Directory::Data, reason });
        }
        if let Some(table) = logged_table {
            LedgerLoader::check_installation(first_chunk.as_deref(), &table)?;
        }
        let snapshot_log = read_snapshot_log(first_chunk)?;
        let record_count =
            snapshot_log.get_archive_cursor().get_record_count().saturating_add(logged_count);
        let archived_count =
            archived_count.max(self.read_marked_count(&*self.archive)?.unwrap_or(0));
        // A record is archived only after its commit is durable.
        if record_count < archived_count {
            let reason = format!(
                "the archive has {archived_count} records and the log only {record_count}: the log \
                 and the watermark were rolled back, or the archive belongs to another log"
            );
            return Err(OpenError::Incomplete { directory: Directory::Archive, reason });
        }
        Ok((watermark, snapshot_log))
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
            Log::inspect_payloads(&self.get_log_disks(), |first: &mut Option<_>, payload| {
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

    fn read_archive_chain(&self, name: &str, length: u64) -> Result<Option<[u8; 32]>, OpenError> {
        Archive::check_files(self.archive.clone(), name, length)
            .map_err(|error| OpenError::from_storage(Directory::Archive, error))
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

fn read_snapshot_log(first_chunk: Option<Vec<u8>>) -> Result<ChangeLog, LoadError> {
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
    fn from_storage(directory: Directory, error: StorageError) -> Self {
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
