//! Shows the checker the rows that a validator computes, and crashes it between the steps of a checkpoint.

use quorumpay_storage::read_file;
use rand::Rng;

use super::{Crash, Host};
use crate::{
    Counter,
    checker::Checked,
    environment::{Draw, Environment},
};

/// A checkpoint takes about ten jobs, so about one in ten is interrupted.
const JOBS_PER_CRASH: u32 = 100;

impl Host {
    /// Follows each job of a checkpoint.
    pub(super) fn observe_checkpoint_job(&mut self, environment: &mut Environment) -> Checked {
        let disk = self.disks.get_disks().archive;
        for name in disk.list_files().unwrap_or_default() {
            if name.starts_with("checkpoint.")
                && name.ends_with(".tmp")
                && let Ok(Some(bytes)) = read_file(&*disk, &name)
            {
                environment.checker.checkpoints.check_unfinished_file(bytes)?;
            }
        }
        self.crash_randomly(environment, JOBS_PER_CRASH, Counter::CrashesInCheckpoint);
        Ok(())
    }

    /// Crashes the process with a probability of 1 / `denominator`, now or inside one of its next writes.
    pub(super) fn crash_randomly(
        &mut self,
        environment: &mut Environment,
        denominator: u32,
        counter: Counter,
    ) {
        // Nearly all installations follow the fault period.
        let may_crash = (environment.is_fault_period()
            || matches!(counter, Counter::CrashesInInstallation))
            && !environment.scenario.is_directed;
        let random = &mut environment.scheduler.random;
        if may_crash && random.random_ratio(1, denominator) {
            let downtime = random.draw_ms(1..100);
            environment.scheduler.coverage.increment(counter);
            match random.draw_item(&[Some(Crash::Kill), Some(Crash::PowerLoss), None]) {
                Some(crash) => self.crash_process(environment, crash, downtime),
                None => self.disks.machine.lose_power_after(random.random_range(0..16)),
            }
        }
    }
}
