//! The rules of a start, as a pure function of the files. `validator check` calls the same function.
//!
//! Invariant: a validator resumes only on a log that contains every commit that has released an output.
//!
//! The first row that applies decides. A *file set* is one version of the log and one of the archives.
//!
//! | # | condition | [`Decision`] |
//! | --- | --- | --- |
//! | 1 | The operator has undone a restore, no log is retained, and the present file set is intact. | `Resume` on it |
//! | 2 | In [`SEARCH_ORDER`], a file set is intact. | `Resume` on it |
//! | 3 | Before such a set, a file has an error that is no loss, such as a denied permission or a newer format. | `Exit` |
//! | 4 | A restore has stopped while it renamed files. | `RevertRestore`, and decide again |
//! | 5 | No local repair has been tried. | `TryRepair`, and decide again |
//! | 6 | q other validators have not attested that they are active: [`LossPolicy::Refuse`]. | `Standby` |
//! | 7 | Otherwise. | `Recover` |
//!
//! A file set is **intact** if it meets all of these. The first that the present set fails is its [`Defect`].
//!
//! | # | condition | directory of the defect |
//! | --- | --- | --- |
//! | a | The log's header and snapshot are readable. | data |
//! | b | The watermark is readable. | watermark |
//! | c | The log is not restored, and passes through the watermark's position: [`quorumpay_storage::Replay`]. It has the snapshot of each checkpoint that it has installed. | data |
//! | d | The log has [`RecordCounts::get_minimum`] records, because a record is archived only after its commit. | archive |
//! | e | Both archives exist, unless the log is empty, and have the entries that its snapshot counts. | archive |
//!
//! `Resume` is no permission to vote: the attestations of the phase `checking` follow.

use self::Version::{Present, Retained};
use crate::{Directory, OpenError};

/// Retained files come first, because the present ones are then those of an incomplete recovery.
const SEARCH_ORDER: [FileSet; 4] = [
    FileSet { log: Retained, archives: Retained },
    FileSet { log: Retained, archives: Present },
    FileSet { log: Present, archives: Retained },
    FileSet::PRESENT,
];

/// What [`crate::LedgerStore::open`] does if a file is missing, outdated or unusable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossPolicy {
    /// Fails with [`OpenError::Incomplete`].
    Refuse,
    /// Starts a recovery. Until that completes, the log that the watermark names can return.
    Recover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Version {
    /// The files with the ordinary names.
    Present,
    /// The files `retained.*`, which a recovery has kept for the present watermark.
    Retained,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FileSet {
    pub log: Version,
    pub archives: Version,
}

impl FileSet {
    pub const PRESENT: Self = Self { log: Present, archives: Present };
}

/// A value for each [`Version`] that exists.
pub(crate) struct Versions<T> {
    pub present: T,
    pub retained: Option<T>,
}

impl<T> Versions<T> {
    pub fn get_value(&self, version: Version) -> Option<&T> {
        match version {
            Present => Some(&self.present),
            Retained => self.retained.as_ref(),
        }
    }

    pub fn into_value(self, version: Version) -> Option<T> {
        match version {
            Present => Some(self.present),
            Retained => self.retained,
        }
    }

    pub fn map_values<U>(&self, convert: impl Fn(&T) -> U) -> Versions<U> {
        Versions { present: convert(&self.present), retained: self.retained.as_ref().map(convert) }
    }
}

/// Everything that a start depends on.
pub(crate) struct Facts {
    /// An error if the watermark or a marker cannot be read.
    pub files: Result<FileFacts, OpenError>,
    pub has_pending_restore: bool,
    pub is_repair_tried: bool,
}

pub(crate) struct FileFacts {
    pub counts: RecordCounts,
    /// An error if the log fails one of the conditions a to c.
    pub logs: Versions<Result<LogFacts, OpenError>>,
}

pub(crate) struct LogFacts {
    pub record_count: u64,
    /// Condition e for this log and each version of the archives.
    pub archives: Versions<Result<(), OpenError>>,
}

/// The evidence of a rollback that includes the watermark.
#[derive(Clone, Copy, Default)]
pub(crate) struct RecordCounts {
    /// The length of the record archive before the present recovery or restore, or else its present length.
    pub original: u64,
    /// The length of the present record archive, if the undo of a restore has put it back.
    pub after_undo: Option<u64>,
    /// The count in the markers of the present archives, if a recovery or a restore has written them.
    pub rebuilt: Option<u64>,
}

impl RecordCounts {
    /// Returns the number of records that a log needs beside `archives`.
    pub fn get_minimum(self, archives: Version) -> u64 {
        match archives {
            Retained => self.original,
            Present => self.after_undo.unwrap_or(self.original).max(self.rebuilt.unwrap_or(0)),
        }
    }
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
    /// Gives the file set the ordinary names, and replays its log.
    Resume(FileSet),
    /// Fails with [`Facts::into_error`].
    Exit(FileSet),
    /// Gives the files that the restore has renamed their names back.
    RevertRestore,
    /// Corrects flipped bits, and blocks that parity covers, if that makes a file set intact.
    TryRepair(Defect),
    /// Writes nothing, and collects attestations.
    Standby(Defect),
    /// Retains the files of the watermark's log. It then continues the intact prefix of the present log, or
    /// starts from the genesis if that fails condition a, d or e.
    Recover(Defect),
}

pub(crate) fn decide_start(facts: &Facts, loss_policy: LossPolicy) -> Decision {
    if let Ok(FileFacts { counts, logs }) = &facts.files
        && counts.after_undo.is_some()
        && logs.retained.is_none()
        && facts.check_file_set(FileSet::PRESENT).is_ok()
    {
        // The retained archives are the restored ones, which may fit the log too.
        return Decision::Resume(FileSet::PRESENT);
    }
    let mut defects = Vec::new();
    for files in SEARCH_ORDER {
        match facts.check_file_set(files) {
            Ok(()) => return Decision::Resume(files),
            Err(Failure::Error) => return Decision::Exit(files),
            Err(Failure::Defect(defect)) => defects.push((files, defect)),
            Err(Failure::Absent) => {}
        }
    }
    let (_, mut defect) = defects.pop().expect("the present file set is last, and never absent");
    if let Some((_, retained)) = defects.iter().find(|(files, _)| files.log == Retained) {
        defect.reason += &format!("; the retained log cannot return: {}", retained.reason);
    }
    match loss_policy {
        _ if facts.has_pending_restore => Decision::RevertRestore,
        _ if !facts.is_repair_tried => Decision::TryRepair(defect),
        LossPolicy::Refuse => Decision::Standby(defect),
        LossPolicy::Recover => Decision::Recover(defect),
    }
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

enum Failure {
    /// The file set names a version that does not exist.
    Absent,
    Defect(Defect),
    Error,
}

impl From<&OpenError> for Failure {
    fn from(error: &OpenError) -> Self {
        match error {
            OpenError::Incomplete { directory, reason } => {
                Self::Defect(Defect { directory: *directory, reason: reason.clone() })
            }
            _ => Self::Error,
        }
    }
}

impl Facts {
    fn check_file_set(&self, files: FileSet) -> Result<(), Failure> {
        let FileFacts { counts, logs } = match &self.files {
            Err(_) if files != FileSet::PRESENT => return Err(Failure::Absent),
            result => result.as_ref()?,
        };
        let log = logs.get_value(files.log).ok_or(Failure::Absent)?.as_ref()?;
        let archives = log.archives.get_value(files.archives).ok_or(Failure::Absent)?;
        check_record_count(log.record_count, counts.get_minimum(files.archives))
            .map_err(Failure::Defect)?;
        archives.as_ref().map_err(Failure::from).copied()
    }

    /// Returns the error of [`Decision::Exit`] with `files`.
    pub fn into_error(self, files: FileSet) -> OpenError {
        let message = "`Decision::Exit` names a file set that exists and has an error";
        self.files
            .and_then(|facts| facts.logs.into_value(files.log).expect(message))
            .and_then(|log| log.archives.into_value(files.archives).expect(message))
            .expect_err(message)
    }
}

#[cfg(test)]
mod tests;
