//! Selects the files on which a validator starts. [`inspection`] reads the facts, [`decision`] has the rules,
//! and this module executes the result: on the disks for a start, and in memory for `validator check`.

mod decision;
mod generations;
mod inspection;
mod owner;
mod record_count_marker;

use std::io;

use quorumpay_protocol::{NetworkId, ValidatorIndex};
use quorumpay_storage::SnapshotReader;

pub use self::decision::LossPolicy;
use self::decision::{Decision, Facts, FileSet, check_record_count, decide_start};
pub(crate) use self::{
    generations::{Selection, count_archived_records},
    owner::{decode_owner, encode_owner},
    record_count_marker::RecordCountMarker,
};
use crate::{Directory, Disks, OpenError, migrations};

/// Bounds the checks of a running validator that a newer snapshot has made inconclusive.
const MAX_CHECK_REPETITIONS: usize = 8;

/// Where a revert and a repair are written.
#[derive(Clone, Copy)]
enum Target {
    Disks,
    /// The directories are overlays.
    Memory,
}

/// A [`Decision`] after which the validator loads a ledger.
enum Start {
    Resume(FileSet),
    /// With the directory of the defect.
    Recover(Directory),
}

impl Disks {
    /// Executes the decision on `facts`, up to the replay. With an inner [`OpenError::Incomplete`], the
    /// selected log is unusable, and a recovery starts from the genesis.
    pub(crate) fn prepare_files(
        &self,
        seat: ValidatorIndex,
        facts: Facts,
        loss_policy: LossPolicy,
    ) -> Result<(Selection, Result<(), OpenError>), OpenError> {
        let start = self.clone().find_start(seat, facts, loss_policy, Target::Disks)?.1;
        // A killed process may have changed a generation without a sync.
        [&self.data, &self.archive].into_iter().try_for_each(|disk| disk.sync_directory())?;
        let directory = match start {
            Start::Resume(files) => return Ok((self.select_for_resumption(files)?, Ok(()))),
            Start::Recover(directory) => directory,
        };
        let mut files = self.select_newest()?;
        files.keeps_log = directory == Directory::Archive;
        // Without a watermark no log can return, so only records that this one lacks are worth a copy.
        if self.read_watermark()?.is_none() {
            return Ok((files, Ok(())));
        }
        let min_count = files.prepare_recovery()?;
        if directory == Directory::Data {
            return Ok((files, Ok(())));
        }
        // Another seat's log can return with its own key.
        files.keeps_log = true;
        // The replay compares the log only with the watermark's position, which a rollback may include.
        let log = files.get_disks().inspect_log(seat);
        Ok((files, log.and_then(|log| Ok(check_record_count(log.record_count, min_count)?))))
    }

    pub(crate) fn can_resume(&self, seat: ValidatorIndex) -> bool {
        matches!(decide_start(&self.inspect_files(seat), LossPolicy::Refuse), Decision::Resume(_))
    }

    /// Fails wherever a start of `seat` in the network `network_id` would, and for any damaged archive entry. It
    /// modifies nothing, and the validator may be running.
    pub fn verify_files(
        &self,
        network_id: &NetworkId,
        seat: ValidatorIndex,
    ) -> Result<(), OpenError> {
        let read_position = || {
            let data = self.select_newest().ok()?.get_disks().data;
            Some(SnapshotReader::open_newest(&data).ok()??.get_position())
        };
        let mut repetitions = 0..MAX_CHECK_REPETITIONS;
        let (disks, start) = loop {
            let (position, overlay) = (read_position(), self.create_overlay());
            let facts = overlay.inspect_files(seat);
            match overlay.find_start(seat, facts, LossPolicy::Refuse, Target::Memory) {
                // Pruning may have passed the end of the snapshot that was read.
                Err(_) if read_position() != position && repetitions.next().is_some() => {}
                result => break result?,
            }
        };
        let Start::Resume(files) = start else { unreachable!("`Refuse` starts no recovery") };
        // A view of retained files is read-only.
        let view = disks.open_file_set(files)?.create_overlay();
        view.check_network_id(network_id)?;
        view.scrub_archives(u64::MAX).map(drop).map_err(OpenError::Storage)
    }

    /// Reverts and repairs until the decision is final. Returns it, with the directories that it refers to.
    fn find_start(
        mut self,
        seat: ValidatorIndex,
        mut facts: Facts,
        loss_policy: LossPolicy,
        target: Target,
    ) -> Result<(Self, Start), OpenError> {
        loop {
            match decide_start(&facts, loss_policy) {
                Decision::Resume(files) => return Ok((self, Start::Resume(files))),
                Decision::Recover(defect) => return Ok((self, Start::Recover(defect.directory))),
                Decision::Standby(defect) => return Err(defect.into()),
                Decision::Exit(files) => return Err(facts.into_error(files)),
                Decision::RevertRestore => {
                    match target {
                        Target::Disks => migrations::revert_restore(&self)?,
                        Target::Memory => self = migrations::open_reverted_overlay(&self)?,
                    }
                    facts = Facts { has_pending_restore: false, ..self.inspect_files(seat) };
                }
                Decision::TryRepair(defect) => {
                    facts.is_repair_tried = true;
                    if let Some(repaired) = self.repair_files(seat, &defect.reason, target)? {
                        self = repaired;
                        facts.files = self.inspect_files(seat).files;
                    }
                }
            }
        }
    }

    fn repair_newest_files(&self) -> bool {
        self.select_newest().is_ok_and(|files| files.get_disks().try_repair())
    }

    /// Returns the repaired directories. It modifies nothing unless that makes a file set intact.
    fn repair_files(
        &self,
        seat: ValidatorIndex,
        reason: &str,
        target: Target,
    ) -> io::Result<Option<Self>> {
        let trial = self.create_overlay();
        if !trial.repair_newest_files() || !trial.can_resume(seat) {
            return Ok(None);
        }
        if let Target::Memory = target {
            return Ok(Some(trial));
        }
        if !self.repair_newest_files() {
            return Err(io::Error::other(format!("cannot write the repair: {reason}")));
        }
        tracing::warn!(reason, "repaired a damaged file; check the disk");
        crate::scrub::record_repair();
        Ok(Some(self.clone()))
    }
}
