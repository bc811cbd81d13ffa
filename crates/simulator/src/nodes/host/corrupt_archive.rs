//! The operator's response to a corrupt archive, after the fault period.

use quorumpay_validator::{ScrubHost, Stopped};

use super::Host;
use crate::{Counter, environment::Environment, nodes::Damage};

struct UnpacedScrubHost;

impl ScrubHost for UnpacedScrubHost {
    fn pace_read(&mut self, _: usize) -> Result<(), Stopped> {
        Ok(())
    }

    fn request_snapshot(&mut self) {
        unreachable!("`follow_failed_reads` reads neither the log nor the snapshot")
    }
}

impl Host {
    /// Scrubs the entries whose reads have failed, and replaces the disks if an open slot's transfer
    /// is damaged. `ListLocks` omits such an entry without a `Rejection::Unreadable`.
    pub(super) fn replace_disks_with_damaged_lock(&mut self, environment: &mut Environment) {
        if self.disks.has_corrupt_archive
            && !environment.is_fault_period()
            && let Some(process) = &mut self.process
            && process.parts.scrubber.follow_failed_reads(&mut UnpacedScrubHost).is_ok()
            && process.parts.validator.has_damaged_lock()
        {
            self.replace_disks(environment);
        }
    }

    pub(super) fn replace_disks(&mut self, environment: &mut Environment) {
        environment.scheduler.coverage.increment(Counter::ReplacedArchives);
        self.damage_disks(environment, Damage::WipeData);
    }
}
