//! The costs per transfer of a local cluster's processes.

use quorumpay_protocol::ValidatorIndex;
use tokio::time::{Instant, sleep_until};

use crate::{
    cluster::{LocalCluster, Usage},
    process_id::ProcessId,
    report::{GatewayCosts, Report, ValidatorCosts},
    workload::Role,
};

/// The usage of every process at the start and at the end of the measured time.
pub struct Costs([Vec<(ProcessId, Usage)>; 2]);

impl Costs {
    pub async fn measure_interval(cluster: &LocalCluster, start: Instant, end: Instant) -> Self {
        sleep_until(start).await;
        let first = cluster.sample_usage().await;
        sleep_until(end).await;
        Self([first, cluster.sample_usage().await])
    }

    /// Adds the costs to `report`, unless it has no transfer. `last` is the usage after the run.
    pub fn add_to_report(
        &self,
        last: &[(ProcessId, Usage)],
        honest: &[ValidatorIndex],
        report: &mut Report,
    ) {
        let transfer_count = report.transfer_timeline.iter().sum::<u64>() as f64;
        if transfer_count == 0.0 {
            return;
        }
        // A Byzantine validator's process includes the proxy that lies for it.
        let is_counted = |id: &ProcessId, role| {
            let is_honest = honest.iter().any(|index| usize::from(*index) == id.index);
            id.role == role && (role != Role::Validator || is_honest)
        };
        let list_costs = |role, select: fn(&Usage) -> u64| {
            let pairs =
                self.0[0].iter().zip(&self.0[1]).filter(|((id, _), _)| is_counted(id, role));
            let differences =
                pairs.map(|((_, start), (_, end))| select(end).saturating_sub(select(start)));
            Vec::from_iter(differences.map(|difference| difference as f64 / transfer_count))
        };
        let list_cpu_us = |role| list_costs(role, |usage| usage.cpu_time.as_micros() as u64);
        let get_mean = |costs: Vec<f64>| costs.iter().sum::<f64>() / costs.len() as f64;
        let cpu = &mut report.cpu_us_per_transfer;
        cpu.validator = Some(get_mean(list_cpu_us(Role::Validator)));
        cpu.busiest_validator = list_cpu_us(Role::Validator).into_iter().reduce(f64::max);
        cpu.relay = Some(get_mean(list_cpu_us(Role::Relay)));
        cpu.gateway = Some(list_cpu_us(Role::Gateway).iter().sum());
        let sent_bytes = list_costs(Role::Gateway, |usage| usage.network_bytes);
        report.gateway = Some(GatewayCosts { network_bytes_per_transfer: sent_bytes.iter().sum() });
        // Until after the run, so that the requests for every admitted transfer are included.
        let list_transfer_counts = |role| {
            let pairs = self.0[0].iter().zip(last).filter(move |((id, _), _)| is_counted(id, role));
            pairs.map(|((_, start), (_, end))| {
                end.transfer_count.saturating_sub(start.transfer_count)
            })
        };
        let requested_count = list_transfer_counts(Role::Validator).max().unwrap_or(0);
        let admitted_count: u64 = list_transfer_counts(Role::Gateway).sum();
        let validators = last.iter().filter(|(id, _)| is_counted(id, Role::Validator));
        let validators = validators.map(|(_, usage)| usage);
        report.validator = Some(ValidatorCosts {
            network_bytes_per_transfer: get_mean(list_costs(Role::Validator, |usage| {
                usage.network_bytes
            })),
            disk_bytes_per_transfer: get_mean(list_costs(Role::Validator, |usage| {
                usage.disk_bytes
            })),
            vote_amplification: (requested_count > 0 && admitted_count > 0)
                .then(|| requested_count as f64 / admitted_count as f64),
            peak_rss_bytes: validators.clone().map(|usage| usage.peak_rss_bytes).max().unwrap_or(0),
            archive_bytes: validators.clone().map(|usage| usage.archive_bytes).max(),
            checkpoint_count: validators.map(|usage| usage.checkpoint_count).min(),
        });
    }
}
