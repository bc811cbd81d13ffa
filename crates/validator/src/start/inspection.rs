//! Reads the [`Facts`] of a start. It modifies nothing, and the validator may be running.

use quorumpay_ledger::{ChangeLog, LedgerLoader, LogSummary};
use quorumpay_protocol::ValidatorIndex;
use quorumpay_storage::{Inspection, Integrity, Log};

use super::decision::{Facts, FileFacts, LogFacts};
use crate::{Directory, Disks, OpenError, disks::read_snapshot_log, migrations};

/// A log that contains the watermark's position.
pub(super) struct MatchingLog {
    pub record_count: u64,
    has_commits: bool,
    snapshot_log: ChangeLog,
}

impl Disks {
    pub(crate) fn inspect_files(&self, seat: ValidatorIndex) -> Facts {
        let (has_pending_restore, files) = match migrations::has_pending_restore(self) {
            Ok(is_pending) => (is_pending, self.inspect_generations(seat)),
            Err(error) => (false, Err(error.into())),
        };
        Facts { files, has_pending_restore, is_repair_tried: false }
    }

    fn inspect_generations(&self, seat: ValidatorIndex) -> Result<FileFacts, OpenError> {
        // They are read before the log, which a running validator extends first.
        let archives = self.list_archives()?;
        let inspect_log = |data| {
            let log = Self { data, ..self.clone() }.inspect_log(seat)?;
            let checks = archives.iter().map(|(_, archive)| {
                Self { archive: archive.clone(), ..self.clone() }.check_archives_of(&log)
            });
            Ok(LogFacts { record_count: log.record_count, archive_checks: checks.collect() })
        };
        let logs =
            self.list_logs()?.into_iter().map(|(id, data)| (id, inspect_log(data))).collect();
        Ok(FileFacts { logs, archives: archives.into_iter().map(|(facts, _)| facts).collect() })
    }

    /// Conditions a to c′.
    pub(super) fn inspect_log(&self, seat: ValidatorIndex) -> Result<MatchingLog, OpenError> {
        let (Inspection { integrity, first_chunk }, summary) =
            Log::inspect_payloads(&self.get_log_disks(), LogSummary::add_payload)?;
        let watermark = Log::read_watermark(&*self.watermark)
            .map_err(|error| OpenError::from_storage(Directory::Watermark, error))?;
        if let Integrity::Lost(reason) = integrity {
            let reason = reason.to_string();
            return Err(OpenError::Incomplete { directory: Directory::Data, reason });
        }
        self.check_owner(seat)?;
        // The log's own watermark passes the start of a recovery before that ends, or does not lie on this
        // log. So another watermark has named this log since, and this one cannot show a rollback.
        if summary.has_recovery_beyond_watermark {
            let reason = "the watermark is outdated: the log has a whole recovery beyond it".into();
            return Err(OpenError::Incomplete { directory: Directory::Watermark, reason });
        }
        if let Some(table) = summary.checkpoint_table {
            LedgerLoader::check_installation(first_chunk.as_deref(), &table)?;
        }
        let snapshot_log = read_snapshot_log(first_chunk)?;
        let record_count = snapshot_log
            .get_archive_cursor()
            .get_record_count()
            .saturating_add(summary.record_count);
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
