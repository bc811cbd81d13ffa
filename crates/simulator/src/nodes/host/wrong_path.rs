//! A validator that restarts on a wrong directory, and whose operator corrects that later.
//!
//! It does not count among the f faults: its intact log must return without a recovery, however far
//! the recovery on the wrong directory has come, and however many others need one.

use std::time::Duration;

use quorumpay_storage::CommitPosition;

use super::{Crash, Host};
use crate::{Counter, checker::DiskState, environment::Environment};

/// What the checker requires of a log if it returns, which it can while the watermark is unchanged.
pub(super) struct LostLog {
    pub watermark: CommitPosition,
    pub state: DiskState,
}

impl Host {
    pub(super) fn record_loss(&mut self, environment: &mut Environment) {
        let state = environment.checker.record_disk_loss(self.index);
        if !self.can_log_return() {
            self.lost_log =
                self.disks.read_watermark().map(|watermark| LostLog { watermark, state });
        }
    }

    fn can_log_return(&self) -> bool {
        self.lost_log
            .as_ref()
            .is_some_and(|lost| Some(lost.watermark) == self.disks.read_watermark())
    }

    /// Does nothing unless the validator is active, with intact disks and an uncompromised key. The
    /// adversary would vote in the announced incarnation, which rightly forces a recovery.
    pub fn set_wrong_path(&mut self, environment: &mut Environment) {
        if self.is_active()
            && environment.scenario.uncompromised.contains(&self.index)
            && !self.is_impaired()
            && self.misplaced.is_none()
        {
            self.crash_process(environment, Crash::Kill, Duration::ZERO);
            self.record_loss(environment);
            self.misplaced = Some(self.disks.substitute_disks(&mut environment.scheduler.random));
        }
    }

    /// The operator keeps a wrong directory on which the validator has become active.
    pub fn correct_path(&mut self, environment: &mut Environment) {
        let Some(disks) = self.misplaced.take() else { return };
        let incarnation = self.get_validator().map(|validator| validator.get_status().incarnation);
        self.crash_process(environment, Crash::Kill, Duration::ZERO);
        if self.can_log_return() {
            self.disks.return_disks(disks);
            let has_announced = incarnation > Some(self.active_incarnation);
            environment
                .scheduler
                .coverage
                .add(Counter::ReturnsAfterAnnouncing, has_announced.into());
        }
    }
}
