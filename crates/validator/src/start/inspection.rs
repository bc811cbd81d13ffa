//! Reads the [`Facts`] of a start. It modifies nothing, and the validator may be running.

use std::sync::Arc;

use quorumpay_ledger::{ChangeLog, Changes, LedgerLoader};
use quorumpay_storage::{Disk, Inspection, Integrity, Log};

use super::decision::{Facts, FileFacts, FileSet, LogFacts, RecordCounts, Version, Versions};
use crate::{Directory, Disks, OpenError, disks::read_snapshot_log};

type DiskVersions = Versions<Arc<dyn Disk>>;

/// A log that contains the watermark's position.
pub(super) struct MatchingLog {
    pub record_count: u64,
    has_commits: bool,
    snapshot_log: ChangeLog,
}

impl Disks {
    pub(crate) fn inspect_files(&self) -> Facts {
        let (has_pending_restore, files) = match self.get_restore_state().is_pending() {
            Ok(is_pending) => (is_pending, self.inspect_versions()),
            Err(error) => (false, Err(error.into())),
        };
        Facts { files, has_pending_restore, is_repair_tried: false }
    }

    fn inspect_versions(&self) -> Result<FileFacts, OpenError> {
        // They are read before the log, which a running validator extends first.
        let counts = self.read_record_counts()?;
        let [logs, archives] = self.open_versions()?;
        let logs = logs.map_values(|data| {
            let log = Self { data: data.clone(), ..self.clone() }.inspect_log()?;
            let archives = archives.map_values(|archive| {
                Self { archive: archive.clone(), ..self.clone() }.check_archives_of(&log)
            });
            Ok(LogFacts { record_count: log.record_count, archives })
        });
        Ok(FileFacts { counts, logs })
    }

    pub(super) fn read_record_counts(&self) -> Result<RecordCounts, OpenError> {
        Ok(RecordCounts {
            original: self.count_original_records()?,
            after_undo: self.count_records_after_undo()?,
            rebuilt: self.read_marked_count(&*self.archive)?,
        })
    }

    /// Returns the versions of the log and of the archives. Without a watermark, no retained file can return.
    fn open_versions(&self) -> Result<[DiskVersions; 2], OpenError> {
        let (watermark, [log, archives]) = (self.read_watermark()?, self.get_retained_files());
        let [log, archives] = match watermark {
            Some(_) => [log.open_view(watermark)?, archives.open_view(watermark)?],
            None => [None, None],
        };
        Ok([
            Versions { present: self.data.clone(), retained: log },
            Versions { present: self.archive.clone(), retained: archives },
        ])
    }

    /// Returns a view in which `files` have the ordinary names. A version that a running validator has
    /// reinstated meanwhile is the present one.
    pub(super) fn open_file_set(&self, files: FileSet) -> Result<Self, OpenError> {
        let select_disk = |versions: DiskVersions, version: Version| {
            versions.get_value(version).unwrap_or(&versions.present).clone()
        };
        let [logs, archives] = self.open_versions()?;
        let (data, archive) = (select_disk(logs, files.log), select_disk(archives, files.archives));
        Ok(Self { data, archive, ..self.clone() })
    }

    /// Conditions a to c.
    pub(super) fn inspect_log(&self) -> Result<MatchingLog, OpenError> {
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
        Ok(MatchingLog {
            record_count,
            has_commits: watermark.get_commit_count() > 0,
            snapshot_log,
        })
    }

    /// Condition e.
    fn check_archives_of(&self, log: &MatchingLog) -> Result<(), OpenError> {
        // The first start creates the archives, before its first commit.
        if log.has_commits {
            for (_, name) in self.get_archives() {
                self.read_archive_chain(name, 0)?;
            }
        }
        self.check_archives(&log.snapshot_log).map(drop)
    }
}
