//! The scrub, and the operator's response to damage that the relay does not repair.

use std::time::Duration;

use quorumpay_protocol::{message::Response, recovery::RecoveryTask};
use quorumpay_validator::{Event, ScrubHost, Stopped};

use super::Host;
use crate::{
    Counter,
    checker::{Checked, require},
    environment::Environment,
    nodes::Damage,
};

const PASS_INTERVAL: Duration = Duration::from_secs(3);
/// How long after the fault period the operator waits for a repair.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);

/// The scrub of one process.
#[derive(Default)]
pub(super) struct ScrubState {
    next_pass_time: Duration,
    is_snapshot_requested: bool,
    /// Since when the validator has asked its relay for a repair.
    damage_time: Option<Duration>,
    /// Whether that damage has included a transfer of an open slot.
    has_damaged_lock: bool,
}

impl ScrubHost for ScrubState {
    fn pace_read(&mut self, _: usize) -> Result<(), Stopped> {
        Ok(())
    }

    fn request_snapshot(&mut self) {
        self.is_snapshot_requested = true;
    }
}

impl Host {
    /// Returns whether the validator waits for a repair.
    pub fn has_damage(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.scrub.damage_time.is_some())
    }

    /// Does one iteration of the scrub's thread, and replaces the disks after [`REPAIR_TIMEOUT`].
    pub(super) fn run_scrub(&mut self, environment: &mut Environment) -> Checked {
        let now = environment.scheduler.now;
        // A process ends with its machine's power, but the simulated one only at its next write.
        let Some(process) = self.process.as_mut().filter(|_| self.disks.machine.is_powered())
        else {
            return Ok(());
        };
        let (scrubber, scrub) = (&mut process.parts.scrubber, &mut process.scrub);
        if now >= scrub.next_pass_time {
            scrub.next_pass_time = now + PASS_INTERVAL;
            _ = scrubber.run_pass(scrub);
        }
        _ = scrubber.follow_failed_reads(scrub);
        scrub.has_damaged_lock |= process.parts.validator.has_damaged_lock();
        require!(
            self.disks.may_have_damage
                || !(scrub.is_snapshot_requested || scrub.damage_time.is_some())
                || !self.disks.machine.is_powered(),
            Durability,
            "validator {} reports damage on intact disks",
            self.index
        );
        let fault_period = environment.scenario.fault_period;
        if scrub.damage_time.is_some_and(|time| now >= time.max(fault_period) + REPAIR_TIMEOUT) {
            let coverage = &mut environment.scheduler.coverage;
            coverage.increment(Counter::ReplacedArchives);
            coverage.add(Counter::ReplacedLocks, process.parts.validator.has_damaged_lock().into());
            self.damage_disks(environment, Damage::WipeData);
        } else if std::mem::take(&mut scrub.is_snapshot_requested) {
            self.deliver_event(environment, Event::SnapshotDamaged)?;
        }
        Ok(())
    }

    /// Takes what an active validator has told its relay about damage.
    pub(super) fn observe_damage(&mut self, environment: &mut Environment, response: &Response) {
        let has_damage = match response {
            Response::Task(RecoveryTask::Idle) => false,
            Response::Task(RecoveryTask::Repair) => true,
            Response::Task(RecoveryTask::Spread { has_damage, .. }) => *has_damage,
            _ => return,
        };
        let Some(scrub) = self.process.as_mut().map(|process| &mut process.scrub) else { return };
        let scheduler = &mut environment.scheduler;
        if has_damage {
            scrub.damage_time.get_or_insert(scheduler.now);
        } else if scrub.damage_time.take().is_some() {
            scheduler.coverage.increment(Counter::RepairedArchives);
            let has_damaged_lock = std::mem::take(&mut scrub.has_damaged_lock);
            scheduler.coverage.add(Counter::RepairedLocks, has_damaged_lock.into());
        }
    }
}
