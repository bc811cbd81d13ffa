//! Selects the files on which a validator starts. [`inspection`] reads the facts, [`decision`] has the rules,
//! and this module executes the result: on the disks for a start, and in memory for `validator check`.

mod decision;
mod inspection;
mod markers;
mod record_count_marker;

use std::io;

use quorumpay_protocol::NetworkId;
use quorumpay_storage::{SnapshotReader, open_reverted_view};

pub use self::decision::LossPolicy;
use self::decision::{Decision, Facts, FileSet, Version, check_record_count, decide_start};
pub(crate) use self::{markers::count_archived_records, record_count_marker::RecordCountMarker};
use crate::{Directory, Disks, OpenError};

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
    /// Executes the decision on `facts`, up to the replay. After an inner [`OpenError::Incomplete`], the
    /// present log is unusable, and a recovery starts from the genesis.
    pub(crate) fn prepare_files(
        &self,
        facts: Facts,
        loss_policy: LossPolicy,
    ) -> Result<Result<(), OpenError>, OpenError> {
        let directory = match self.clone().find_start(facts, loss_policy, Target::Disks)?.1 {
            Start::Resume(files) => return Ok(Ok(self.reinstate_files(files)?)),
            Start::Recover(directory) => directory,
        };
        match self.read_watermark()? {
            Some(_) => self.retain_files(directory)?,
            // No log can return, so only records that this one lacks are worth a copy.
            None => self.sync_directories()?,
        }
        if directory != Directory::Archive {
            return Ok(Ok(()));
        }
        // The replay compares the log only with the watermark, which a rollback may include. The markers
        // now also have the counts of other archive directories, so `facts` are outdated.
        let counts = self.read_record_counts()?;
        let min_count = counts.get_minimum(Version::Present).max(counts.original);
        Ok(self.inspect_log().and_then(|log| Ok(check_record_count(log.record_count, min_count)?)))
    }

    /// Fails wherever a start in the network `network_id` would, and for any damaged archive entry. It
    /// modifies nothing, and the validator may be running.
    pub fn verify_files(&self, network_id: &NetworkId) -> Result<(), OpenError> {
        let read_position = || Some(SnapshotReader::open_newest(&self.data).ok()??.get_position());
        let mut repetitions = 0..MAX_CHECK_REPETITIONS;
        let (disks, start) = loop {
            let (position, overlay) = (read_position(), self.create_overlay());
            let facts = overlay.inspect_files();
            match overlay.find_start(facts, LossPolicy::Refuse, Target::Memory) {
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
                    self = self.revert_restore(target)?;
                    facts = Facts { has_pending_restore: false, ..self.inspect_files() };
                }
                Decision::TryRepair(defect) => {
                    facts.is_repair_tried = true;
                    if let Some(repaired) = self.repair_files(&defect.reason, target)? {
                        self = repaired;
                        facts.files = self.inspect_files().files;
                    }
                }
            }
        }
    }

    fn revert_restore(&self, target: Target) -> io::Result<Self> {
        let state = self.get_restore_state();
        if let Target::Memory = target {
            // A newer log may have made the marker obsolete.
            let Some(prefix) = state.find_revertible_prefix()? else { return Ok(self.clone()) };
            let data = open_reverted_view(&self.data, &prefix)?;
            let archive = open_reverted_view(&self.archive, &prefix)?;
            return Ok(Self { data, archive, ..self.clone() }.create_overlay());
        }
        if state.undo_pending_restore()? {
            tracing::warn!("undid a restore that was interrupted before it had copied a file");
        }
        Ok(self.clone())
    }

    /// Returns the repaired directories. It modifies nothing unless that makes a file set intact.
    fn repair_files(&self, reason: &str, target: Target) -> io::Result<Option<Self>> {
        let trial = self.create_overlay();
        let can_resume = || {
            matches!(decide_start(&trial.inspect_files(), LossPolicy::Refuse), Decision::Resume(_))
        };
        if !trial.try_repair() || !can_resume() {
            return Ok(None);
        }
        if let Target::Memory = target {
            return Ok(Some(trial));
        }
        if !self.try_repair() {
            return Err(io::Error::other(format!("cannot write the repair: {reason}")));
        }
        tracing::warn!(reason, "repaired a damaged file; check the disk");
        crate::scrub::record_repair();
        Ok(Some(self.clone()))
    }
}
