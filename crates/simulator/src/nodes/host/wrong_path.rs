//! A validator that restarts on a wrong directory, and whose operator corrects that later.
//!
//! It does not count among the f faults: its intact log must return without a recovery, however far
//! the recovery on the wrong directory has come, and however many others need one.

use std::time::Duration;

use quorumpay_protocol::recovery::Phase;

use super::{Crash, Host};
use crate::{Counter, environment::Environment};

impl Host {
    /// Does nothing unless the validator is active, with intact disks and an uncompromised key. The
    /// adversary would vote in the announced incarnation, which rightly forces a recovery.
    pub fn set_wrong_path(&mut self, environment: &mut Environment) {
        let phase = self.get_validator().map(|validator| validator.get_status().phase);
        if phase == Some(Phase::Active)
            && environment.scenario.uncompromised.contains(&self.index)
            && !self.is_impaired()
            && self.misplaced.is_none()
        {
            self.crash_process(environment, Crash::Kill, Duration::ZERO);
            let disks = self.disks.substitute_disks(&mut environment.scheduler.random);
            self.misplaced = Some((disks, environment.checker.record_disk_loss(self.index)));
        }
    }

    /// The operator keeps a wrong directory on which the validator has become active.
    pub fn correct_path(&mut self, environment: &mut Environment) {
        let Some((disks, disk_state)) = self.misplaced.take() else { return };
        let incarnation = self.get_validator().map(|validator| validator.get_status().incarnation);
        self.crash_process(environment, Crash::Kill, Duration::ZERO);
        if self.disks.return_disks(disks) {
            environment.checker.cancel_disk_loss(self.index, disk_state);
            let has_announced = incarnation > Some(self.active_incarnation);
            environment
                .scheduler
                .coverage
                .add(Counter::ReturnsAfterAnnouncing, has_announced.into());
        }
    }
}
