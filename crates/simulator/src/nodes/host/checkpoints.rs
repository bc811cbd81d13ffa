//! Shows the checker the rows that a validator computes, and crashes it between the steps of a checkpoint.

use quorumpay_protocol::{StateRoot, checkpoint::EncodedRows};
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
            // An unfinished file is its chunks alone, and the simulation's accounts fit in one.
            // The checker knows only the transfers that an honest validator has applied.
            if environment.scenario.is_honest(self.index)
                && name.starts_with("checkpoint.")
                && name.ends_with(".tmp")
                && let Ok(Some(bytes)) = read_file(&*disk, &name)
                && let rows = EncodedRows(bytes)
                && let (Ok(root), Ok(rows)) = (rows.compute_root(), rows.decode())
            {
                environment.checker.checkpoints.check_rows(StateRoot(root), &rows)?;
            }
        }
        let may_crash = environment.is_fault_period() && !environment.scenario.is_directed;
        let random = &mut environment.scheduler.random;
        if may_crash && random.random_ratio(1, JOBS_PER_CRASH) {
            let downtime = random.draw_ms(1..100);
            environment.scheduler.coverage.increment(Counter::CrashesInCheckpoint);
            match random.draw_item(&[Some(Crash::Kill), Some(Crash::PowerLoss), None]) {
                Some(crash) => self.crash_process(environment, crash, downtime),
                // Inside one of the next jobs.
                None => self.disks.machine.lose_power_after(random.random_range(0..6)),
            }
        }
        Ok(())
    }
}
