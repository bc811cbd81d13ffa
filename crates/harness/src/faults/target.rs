//! Keeps one process in the state that its current faults demand, however they overlap.

use anyhow::Result;
use parking_lot::Mutex;

use super::{
    disk::{DataCopy, wipe_data},
    key_change::replace_key,
    throttle::{BusyCore, pin_process},
};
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
    busy_core: Mutex<Option<BusyCore>>,
}

impl<'a> Target<'a> {
    pub fn new(cluster: &'a LocalCluster, process: &'a Process) -> Self {
        Self {
            cluster,
            process,
            fault_state: Mutex::default(),
            faults: Default::default(),
            busy_core: Mutex::default(),
        }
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
            None if kind == FaultKind::ReplaceKey => replace_key(self.cluster, self.process).await,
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
        let mut max_busy_loops = None;
        for fault in faults {
            match *fault {
                FaultKind::Kill
                | FaultKind::Wipe
                | FaultKind::ReplaceKey
                | FaultKind::Rollback { .. } => is_down = true,
                FaultKind::Pause => is_paused = true,
                FaultKind::Partition => impairment.is_partitioned = true,
                FaultKind::Delay { delay } => impairment.delay += delay,
                FaultKind::Throttle { busy_loop_count } => {
                    max_busy_loops = max_busy_loops.max(Some(busy_loop_count));
                }
                FaultKind::Byzantine { behavior } => latest_behavior = Some(behavior),
            }
        }
        let id = self.process.get_id();
        self.cluster.set_impairment(id, impairment);
        if id.role == Role::Validator {
            self.cluster.set_behavior(id.index, latest_behavior)?;
        }
        self.process.check_exit()?;
        if is_down || is_paused {
            // Its metrics are about to become unreadable.
            self.process.sample_usage().await;
        }
        match (is_down, self.process.get_pid()) {
            (true, Some(_)) => self.process.kill().await?,
            (false, None) => self.process.start()?,
            _ => {}
        }
        self.set_throttle(max_busy_loops)?;
        self.process.set_paused(is_paused)
    }

    fn set_throttle(&self, busy_loop_count: Option<usize>) -> Result<()> {
        let mut busy_core = self.busy_core.lock();
        if busy_core.is_none() && busy_loop_count.is_none() {
            return Ok(());
        }
        *busy_core = busy_loop_count.map(BusyCore::start).transpose()?;
        self.process.get_pid().map_or(Ok(()), |pid| pin_process(pid, busy_core.as_ref()))
    }
}
