//! The rules of a start, as a pure function of the files. `validator check` calls the same function.
//!
//! Invariant: a validator resumes only on a log that contains every commit that has released an output.
//!
//! A *file set* is one [generation](super::generations) of the log and one of the archives. The candidates are, from
//! oldest to newest: each log that no restore has replaced; the newest committed archives, and the pending ones after
//! them. The first row that applies decides.
//!
//! | # | condition | [`Decision`] |
//! | --- | --- | --- |
//! | 1 | A file set is intact. | `Resume` on the oldest |
//! | 2 | Before such a set, a file has an error that is no loss, such as a denied permission or a newer format. | `Exit` |
//! | 3 | A restore of release 0.4.0 has stopped while it renamed files. | `RevertRestore`, and decide again |
//! | 4 | No local repair has been tried. | `TryRepair`, and decide again |
//! | 5 | q other validators have not attested that they are active: [`LossPolicy::Refuse`]. | `Standby` |
//! | 6 | Otherwise. | `Recover` |
//!
//! A file set is **intact** if it meets all of these. The first that the newest set fails is its [`Defect`].
//!
//! | # | condition | directory of the defect |
//! | --- | --- | --- |
//! | a | The log's header and snapshot are readable. | data |
//! | b | The watermark is readable. | watermark |
//! | c | The log is not restored, and passes through the watermark's position: [`quorumpay_storage::Replay`]. It has the snapshot of each checkpoint that it has installed. | data |
//! | c′ | The watermark names no other seat than the key's as the log's [owner](super::owner), and the log has no whole recovery beyond its position. | watermark |
//! | d | The log has [`ArchiveFacts::min_record_count`] records, because a record is archived only after its commit. | archive |
//! | e | Both archives exist, unless the log is empty, and have the entries that its snapshot counts. | archive |
//!
//! `Resume` is no permission to vote: the attestations of the phase `checking` follow.

use crate::{Directory, OpenError};

/// What [`crate::LedgerStore::open`] does if a file is missing, outdated or unusable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossPolicy {
    /// Fails with [`OpenError::Incomplete`].
    Refuse,
    /// Starts a recovery. Until that completes, the log that the watermark names can return.
    Recover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Generation {
    /// The files `retained.*` of an incomplete recovery of release 0.3.0 or 0.4.0.
    Retained,
    Numbered(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FileSet {
    pub log: Generation,
    pub archives: ArchiveFacts,
}

/// Everything that a start depends on.
pub(crate) struct Facts {
    /// An error if the watermark or a marker cannot be read.
    pub files: Result<FileFacts, OpenError>,
    pub has_pending_restore: bool,
    pub is_repair_tried: bool,
}

/// The candidates, from oldest to newest. Neither list is empty.
pub(crate) struct FileFacts {
    /// With an error if the log fails one of the conditions a to c′.
    pub logs: Vec<(Generation, Result<LogFacts, OpenError>)>,
    pub archives: Vec<ArchiveFacts>,
}

pub(crate) struct LogFacts {
    pub record_count: u64,
    /// Condition e for this log and each of [`FileFacts::archives`].
    pub archive_checks: Vec<Result<(), OpenError>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ArchiveFacts {
    pub generation: Generation,
    /// Whether an incomplete recovery or a restore has written them.
    pub is_pending: bool,
    /// The evidence of a rollback that includes the watermark: the length of committed archives. For pending
    /// ones, the greatest length that the recovery or the restore has found.
    pub min_record_count: u64,
}

/// Why a file set is not intact.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Defect {
    pub directory: Directory,
    pub reason: String,
}

impl From<Defect> for OpenError {
    fn from(Defect { directory, reason }: Defect) -> Self {
        Self::Incomplete { directory, reason }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    /// Replays the log, and then discards all other generations.
    Resume(FileSet),
    /// Fails with [`Facts::into_error`] of the log and the archives at these indexes.
    Exit([usize; 2]),
    /// Gives the files that the restore has renamed their names back.
    RevertRestore,
    /// Corrects flipped bits, and blocks that parity covers, if that makes a file set intact.
    TryRepair(Defect),
    /// Writes nothing, and collects attestations.
    Standby(Defect),
    /// Continues the intact prefix of the newest log, beside pending archives. It starts from the genesis if that
    /// log fails condition a, c′, d or e. A log that contains the watermark's position is never modified for that.
    Recover(Defect),
}

pub(crate) fn decide_start(facts: &Facts, loss_policy: LossPolicy) -> Decision {
    let defect = match find_intact_files(facts) {
        Ok(decision) => return decision,
        Err(defect) => defect,
    };
    match loss_policy {
        _ if facts.has_pending_restore => Decision::RevertRestore,
        _ if !facts.is_repair_tried => Decision::TryRepair(defect),
        LossPolicy::Refuse => Decision::Standby(defect),
        LossPolicy::Recover => Decision::Recover(defect),
    }
}

/// Rows 1 and 2. Otherwise it returns the defect of the newest file set.
fn find_intact_files(facts: &Facts) -> Result<Decision, Defect> {
    let FileFacts { logs, archives } = match &facts.files {
        Ok(files) => files,
        Err(error) => return get_defect(error).map_or(Ok(Decision::Exit([0, 0])), Err),
    };
    let mut defects = Vec::new();
    for (log_index, (generation, log)) in logs.iter().enumerate() {
        for (archive_index, &archives) in archives.iter().enumerate() {
            let result = log.as_ref().map_err(get_defect).and_then(|log| {
                check_record_count(log.record_count, archives.min_record_count).map_err(Some)?;
                log.archive_checks[archive_index].as_ref().map_err(get_defect)
            });
            match result {
                Ok(()) => return Ok(Decision::Resume(FileSet { log: *generation, archives })),
                Err(None) => return Ok(Decision::Exit([log_index, archive_index])),
                Err(Some(defect)) => defects.push(defect),
            }
        }
    }
    let mut defect = defects.pop().expect("neither list of candidates is empty");
    if logs.len() > 1 {
        defect.reason += &format!("; the retained log cannot return: {}", defects[0].reason);
    }
    Err(defect)
}

/// Returns `None` for an error that is no loss.
fn get_defect(error: &OpenError) -> Option<Defect> {
    let OpenError::Incomplete { directory, reason } = error else { return None };
    Some(Defect { directory: *directory, reason: reason.clone() })
}

/// Condition d.
pub(crate) fn check_record_count(record_count: u64, min_count: u64) -> Result<(), Defect> {
    if record_count >= min_count {
        return Ok(());
    }
    let reason = format!(
        "the archive has {min_count} records and the log only {record_count}: the log and the \
         watermark were rolled back, or the archive belongs to another log"
    );
    Err(Defect { directory: Directory::Archive, reason })
}

impl Facts {
    /// Returns the error of [`Decision::Exit`].
    pub fn into_error(self, [log_index, archive_index]: [usize; 2]) -> OpenError {
        self.files
            .and_then(|mut files| files.logs.swap_remove(log_index).1)
            .and_then(|mut log| log.archive_checks.swap_remove(archive_index))
            .expect_err("`Decision::Exit` names a file set with an error")
    }
}

#[cfg(test)]
mod tests;
