//! Injects a workload's faults into a local cluster, and measures the validators' recoveries.

pub mod disk;
mod key_change;
mod monitor;
mod plan;
mod target;
mod throttle;

use std::{collections::HashMap, time::Duration};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use quorumpay_monitor::status::is_voting;
use quorumpay_protocol::ValidatorIndex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

pub(crate) use self::plan::{assign_targets, is_possible_target};
use self::{
    disk::DataCopy,
    monitor::Monitor,
    plan::{collect_named_targets, draw_indexes},
    target::{FaultState, Target},
};
use crate::{
    cluster::LocalCluster,
    process_id::ProcessId,
    workload::{Fault, FaultKind, Role, Targets},
};

/// How long after the end of all faults a validator may take to recover: the target for an outage
/// of ten minutes under full load.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// A validator is current when it has as many transfers as the others had this long ago.
const CURRENT_LAG: Duration = Duration::from_millis(100);
/// The healthy validators that define what is current.
const REFERENCE_COUNT: usize = 3;

/// What [`run_faults`] did. Times count from its `origin`.
#[derive(Clone, Debug, Default)]
pub struct FaultReport {
    pub intervals: Vec<FaultInterval>,
    pub recoveries: Vec<Recovery>,
    /// The validators that have never been Byzantine.
    pub honest_validators: Vec<ValidatorIndex>,
}

/// One occurrence of a fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultInterval {
    pub start_s: f64,
    pub end_s: f64,
    pub label: String,
}

/// One validator's return from one fault other than a Byzantine one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    pub validator: usize,
    /// The fault's kind.
    pub fault: String,
    /// The transfers that the others had applied at the end of the fault, and the validator had not.
    pub missed_transfers: u64,
    /// From the end of the fault until the validator is current and votes. `None` if it never did.
    pub catch_up_s: Option<f64>,
}

/// Injects the faults of the cluster's options, whose times count from `origin`. All faults end by
/// `end`. Returns when every validator has recovered, or two minutes after `end`.
///
/// Call it before `origin`, because a rollback's copy may be due earlier.
pub async fn run_faults(
    cluster: &LocalCluster,
    origin: Instant,
    end: Instant,
) -> Result<FaultReport> {
    let options = cluster.get_options();
    let processes = cluster.get_processes().iter();
    let injector = Injector {
        cluster,
        origin,
        end,
        targets: processes
            .map(|process| (process.get_id(), Target::new(cluster, process)))
            .collect(),
        monitor: Monitor::new(cluster.get_direct_network()),
        report: Mutex::default(),
    };
    let occurrences = options.faults.iter().flat_map(|fault| {
        let get_next = |start: &Instant| start.checked_add(fault.repeat_every?);
        let starts = std::iter::successors(origin.checked_add(fault.at), get_next);
        starts.take_while(|start| *start < end).map(move |start| (fault, start))
    });
    let runs = occurrences.zip(1..).map(|((fault, start), stream)| {
        let mut rng = ChaCha8Rng::seed_from_u64(options.fault_seed);
        rng.set_stream(stream);
        injector.run_occurrence(fault, start, rng)
    });
    try_join_all(runs).await?;

    let honest = injector.list_indexes(Role::Validator, |fault_state| !fault_state.was_byzantine);
    let mut report = injector.report.into_inner();
    report.honest_validators =
        honest.into_iter().map(|index| ValidatorIndex(index as u8)).collect();
    Ok(report)
}

struct Injector<'a> {
    cluster: &'a LocalCluster,
    origin: Instant,
    end: Instant,
    targets: HashMap<ProcessId, Target<'a>>,
    monitor: Monitor<'a>,
    report: Mutex<FaultReport>,
}

impl<'a> Injector<'a> {
    async fn run_occurrence(&self, fault: &Fault, start: Instant, rng: ChaCha8Rng) -> Result<()> {
        let stop = fault.duration.and_then(|duration| start.checked_add(duration));
        let stop = stop.map_or(self.end, |stop| stop.min(self.end));
        let lead_time =
            if let FaultKind::Rollback { age } = fault.kind { age } else { Duration::ZERO };
        if let Some(choice_time) = start.checked_sub(lead_time) {
            sleep_until(choice_time).await;
        }
        let targets = self.claim_targets(fault, rng)?;
        let names: Vec<_> = targets.iter().map(|target| target.process.get_id().index).collect();
        self.report.lock().intervals.push(FaultInterval {
            start_s: (start - self.origin).as_secs_f64(),
            end_s: (stop - self.origin).as_secs_f64(),
            label: format!(
                "{} {} {names:?}",
                fault.kind,
                targets[0].process.get_id().get_role_name()
            ),
        });
        let runs =
            targets.into_iter().map(|target| self.run_fault(target, fault.kind, start, stop));
        try_join_all(runs).await.map(drop)
    }

    fn claim_targets(&self, fault: &Fault, mut rng: ChaCha8Rng) -> Result<Vec<&Target<'a>>> {
        let get_id = |index| ProcessId { role: fault.role, index };
        let indexes = match fault.targets {
            Targets::Indexes(ref indexes) => indexes.clone(),
            Targets::Count(count) => {
                let healthy =
                    self.list_indexes(fault.role, |fault_state| fault_state.claim_count == 0);
                ensure!(
                    healthy.len() >= count,
                    "the {} fault needs {count} targets, but only {} are neither faulty nor recovering",
                    fault.kind,
                    healthy.len()
                );
                let named = collect_named_targets(&self.cluster.get_options().faults);
                draw_indexes(healthy, count, |index| named.contains(&get_id(index)), &mut rng)
            }
        };
        let targets: Vec<_> =
            indexes.into_iter().map(|index| &self.targets[&get_id(index)]).collect();
        targets.iter().for_each(|target| target.fault_state.lock().claim_count += 1);
        Ok(targets)
    }

    async fn run_fault(
        &self,
        target: &Target<'a>,
        kind: FaultKind,
        start: Instant,
        stop: Instant,
    ) -> Result<()> {
        let ProcessId { role, index } = target.process.get_id();
        let is_measured = role == Role::Validator && !matches!(kind, FaultKind::Byzantine { .. });
        // What the validator will still have at the end of the fault. If it does not answer in time,
        // the others' count is the best estimate.
        let mut kept_count = None;
        if is_measured && !matches!(kind, FaultKind::Wipe | FaultKind::ReplaceKey) {
            let own_index = [index];
            let own_count = self.monitor.fetch_applied_count(&own_index);
            let (own_count, reference) = tokio::join!(own_count, self.fetch_reference_count());
            kept_count = own_count.or(reference);
        }
        let copy = match kind {
            FaultKind::Rollback { .. } => Some(DataCopy::create(target.process.get_setup()).await?),
            _ => None,
        };
        sleep_until(start).await;
        target.begin_fault(kind, copy).await?;
        sleep_until(stop).await;
        if is_measured
            && matches!(
                kind,
                FaultKind::Partition | FaultKind::Delay { .. } | FaultKind::Throttle { .. }
            )
        {
            kept_count = self.monitor.fetch_applied_count(&[index]).await.or(kept_count);
        }
        target.end_fault(kind).await?;
        if is_measured {
            let recovery = self.measure_recovery(target, kind, kept_count.unwrap_or(0)).await?;
            self.report.lock().recoveries.push(recovery);
        }
        target.fault_state.lock().claim_count -= 1;
        Ok(())
    }

    async fn measure_recovery(
        &self,
        target: &Target<'a>,
        kind: FaultKind,
        kept_count: u64,
    ) -> Result<Recovery> {
        let (start, validator) = (Instant::now(), target.process.get_id().index);
        let (mut missed_transfers, mut catch_up_s) = (None, None);
        while catch_up_s.is_none() && Instant::now() < self.end + RECOVERY_TIMEOUT {
            let reference = self.fetch_reference_count().await;
            missed_transfers =
                missed_transfers.or(reference.map(|count| count.saturating_sub(kept_count)));
            sleep(CURRENT_LAG).await;
            target.process.check_exit()?;
            let status = self.monitor.fetch_status(validator).await.filter(is_voting);
            let is_current =
                status.zip(reference).is_some_and(|(own, count)| own.applied_count >= count);
            // A validator under a later fault may look current, but it serves nobody.
            let is_serving = target.fault_state.lock().fault_count == 0;
            catch_up_s = (is_current && is_serving).then(|| start.elapsed().as_secs_f64());
        }
        let missed_transfers = missed_transfers.unwrap_or(0);
        Ok(Recovery { validator, fault: kind.to_string(), missed_transfers, catch_up_s })
    }

    /// Returns the applied count of healthy validators or, without any, of those that are back. A
    /// Byzantine validator notices the end of its fault with a delay, so it is never a reference.
    async fn fetch_reference_count(&self) -> Option<u64> {
        let is_back =
            |fault_state: FaultState| fault_state.fault_count == 0 && !fault_state.was_byzantine;
        let is_healthy =
            |fault_state: FaultState| fault_state.claim_count == 0 && is_back(fault_state);
        let mut indexes = self.list_indexes(Role::Validator, is_healthy);
        indexes.truncate(REFERENCE_COUNT);
        if indexes.is_empty() {
            indexes = self.list_indexes(Role::Validator, is_back);
        }
        self.monitor.fetch_applied_count(&indexes).await
    }

    /// Returns the ascending indexes of the processes of `role` whose fault state passes `filter`.
    fn list_indexes(&self, role: Role, filter: impl Fn(FaultState) -> bool) -> Vec<usize> {
        let ids = self.cluster.get_processes().iter().map(|process| process.get_id());
        let ids = ids.filter(|id| id.role == role && filter(*self.targets[id].fault_state.lock()));
        ids.map(|id| id.index).collect()
    }
}
