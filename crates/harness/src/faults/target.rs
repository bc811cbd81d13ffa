//! Keeps one process in the state that its current faults demand, however they overlap.

use anyhow::Result;
use parking_lot::Mutex;

use super::disk::{DataCopy, wipe_data};
use crate::{
    cluster::{Impairment, LocalCluster, Process},
    workload::{FaultKind, Role},
};

/// The faults that affect one target.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FaultState {
    /// Faults that have begun and not ended.
    pub fault_count: usize,
    /// Faults that have chosen the target, and from which it has not recovered.
    pub claim_count: usize,
    pub was_byzantine: bool,
}

pub(super) struct Target<'a> {
    cluster: &'a LocalCluster,
    pub process: &'a Process,
    pub fault_state: Mutex<FaultState>,
    /// Locked for the whole of a change, because a kill and a disk fault take time.
    faults: tokio::sync::Mutex<Vec<FaultKind>>,
}

impl<'a> Target<'a> {
    pub fn new(cluster: &'a LocalCluster, process: &'a Process) -> Self {
        Self { cluster, process, fault_state: Mutex::default(), faults: Default::default() }
    }

    /// Begins a fault. `copy` is the data that a rollback returns to.
    pub async fn begin_fault(&self, kind: FaultKind, copy: Option<DataCopy>) -> Result<()> {
        let mut faults = self.faults.lock().await;
        faults.push(kind);
        self.fault_state.lock().fault_count = faults.len();
        self.fault_state.lock().was_byzantine |= matches!(kind, FaultKind::Byzantine { .. });
        self.apply_faults(&faults).await?;
        match copy {
            Some(copy) => copy.restore().await,
            None if kind == FaultKind::Wipe => wipe_data(self.process.get_setup()).await,
            None => Ok(()),
        }
    }

    pub async fn end_fault(&self, kind: FaultKind) -> Result<()> {
        let mut faults = self.faults.lock().await;
        let position = faults.iter().position(|fault| *fault == kind);
        faults.remove(position.expect("the fault has begun"));
        self.fault_state.lock().fault_count = faults.len();
        self.apply_faults(&faults).await
    }

    async fn apply_faults(&self, faults: &[FaultKind]) -> Result<()> {
        let (mut is_down, mut is_paused) = (false, false);
        let (mut impairment, mut latest_behavior) = (Impairment::default(), None);
        for fault in faults {
            match *fault {
                FaultKind::Kill | FaultKind::Wipe | FaultKind::Rollback { .. } => is_down = true,
                FaultKind::Pause => is_paused = true,
                FaultKind::Partition => impairment.is_partitioned = true,
                FaultKind::Delay { delay } => impairment.delay += delay,
                FaultKind::Byzantine { behavior } => latest_behavior = Some(behavior),
            }
        }
        let id = self.process.get_id();
        self.cluster.set_impairment(id, impairment);
        if id.role == Role::Validator {
            self.cluster.set_behavior(id.index, latest_behavior)?;
        }
        self.process.check_exit()?;
        match (is_down, self.process.get_pid()) {
            (true, Some(_)) => {
                // The network byte count is lost with the process.
                self.process.sample_usage().await;
                self.process.kill().await?;
            }
            (false, None) => self.process.start()?,
            _ => {}
        }
        self.process.set_paused(is_paused)
    }
}
