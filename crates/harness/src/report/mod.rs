//! The report of a run, as JSON, as a text summary and as an HTML page.
//!
//! `docs/development/workloads.md` specifies the keys. A figure that a run cannot measure is `null`.

mod html;
mod latency;
mod measurements;
mod plot;
mod summary;
#[cfg(test)]
pub(crate) mod tests;

use indexmap::IndexMap;
pub use latency::{Latency, Quantiles};
pub use measurements::{
    ConnectionCounts, EquivocationCounts, LATENCY_LIMITS, LockCheckCounts, Measurements,
    RequestCounts, RequestKind, SecondMeasurements, SourceMeasurements,
};
use quorumpay_protocol::NetworkId;
use serde::{Deserialize, Serialize};

use crate::faults::{FaultInterval, Recovery};

/// The length of the interval in [`SourceReport::worst_10_s`].
const WORST_INTERVAL_SECONDS: usize = 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Always [`Report::VERSION`].
    pub version: u32,
    #[serde(flatten)]
    pub run: RunDescription,
    pub machines: Machines,
    pub transfers_per_s: f64,
    pub outputs_per_s: f64,
    pub sources: IndexMap<String, SourceReport>,
    /// The `payment` and `payroll` sources together.
    pub payments: Option<SourceReport>,
    /// The sum of `unfinished` over all honest sources.
    pub honest_unfinished: Option<u64>,
    /// Certified transfers in each measured second, by the time at which the certificate arrived.
    pub transfer_timeline: Vec<u64>,
    pub cpu_us_per_transfer: CpuPerTransfer,
    pub validator: Option<ValidatorCosts>,
    pub gateway: Option<GatewayCosts>,
    pub pacing_delay_ms: Option<Quantiles>,
    pub attack_pacing_delay_ms: Option<Quantiles>,
    #[serde(default)]
    pub connections: ConnectionCounts,
    pub validator_lag: Vec<LagSample>,
    pub faults: Vec<FaultInterval>,
    pub recoveries: Vec<Recovery>,
    pub equivocation: EquivocationCounts,
    #[serde(default)]
    pub lock_check: LockCheckCounts,
    pub audit: Audit,
    pub warnings: Vec<String>,
}

/// What all shards of one run have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunDescription {
    pub name: String,
    pub seed: u64,
    pub rate_scale: f64,
    pub network_id: NetworkId,
    pub validators: usize,
    pub gateways: usize,
    pub accounts: u32,
    /// The transfers that the network had applied before the run.
    pub initial_transfers: u64,
    /// The start of the warm-up, in milliseconds since the Unix epoch.
    pub start_unix_ms: u64,
    pub warmup_s: f64,
    pub duration_s: f64,
}

/// The machines that ran the generator, and with it a local cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machines {
    pub count: usize,
    /// Of all machines together.
    pub cores: usize,
    pub crypto_backend: String,
    /// The idle share of CPU time in the measured time, on the busiest machine.
    pub idle_share: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceReport {
    pub offered: u64,
    pub completed: u64,
    pub refused: u64,
    #[serde(default)]
    pub expired: u64,
    /// Those of `expired` that were signed, and have the certificate of a cancellation.
    #[serde(default)]
    pub cancelled: u64,
    /// The payments whose certificate is that of a confirmation, which follows their expiry time.
    #[serde(default)]
    pub confirmed: u64,
    pub unfinished: u64,
    /// Those of `unfinished` whose last reply was `overloaded`.
    #[serde(default)]
    pub shed: u64,
    pub latency_ms: Option<Quantiles>,
    /// The share of the samples of `latency_ms` that completed in time.
    pub share_within_1_s: Option<f64>,
    pub share_within_5_s: Option<f64>,
    pub spendable_ms: Option<Quantiles>,
    pub overload_refusal_ms: Option<Quantiles>,
    /// Empty for a raw client.
    #[serde(default)]
    pub requests: RequestCounts,
    /// The ten consecutive seconds with the highest p99, or the whole of a shorter run.
    pub worst_10_s: Option<Interval>,
    pub timeline: Vec<Interval>,
}

/// The arrivals that were scheduled in an interval that starts at `time_s`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    pub time_s: usize,
    pub offered: u64,
    pub completed: u64,
    /// The arrivals that completed in the interval, whenever they were scheduled.
    #[serde(default)]
    pub goodput: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CpuPerTransfer {
    /// The mean of one process.
    pub validator: Option<f64>,
    pub busiest_validator: Option<f64>,
    /// The sum of all processes.
    pub gateway: Option<f64>,
    /// The mean of one process.
    pub relay: Option<f64>,
    /// The sum of all threads.
    pub generator: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValidatorCosts {
    pub network_bytes_per_transfer: f64,
    pub disk_bytes_per_transfer: f64,
    pub peak_rss_bytes: u64,
    /// The most transfers that gateways asked one honest validator to vote on, per admitted transfer.
    pub vote_amplification: Option<f64>,
    /// The largest archive of an honest validator at the end of the run.
    pub archive_bytes: Option<u64>,
    /// The fewest checkpoints that an honest validator has seen certified.
    pub checkpoint_count: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayCosts {
    /// What all gateways sent.
    pub network_bytes_per_transfer: f64,
}

/// How many transfers the validators are behind the most advanced ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LagSample {
    pub time_s: f64,
    pub median: u64,
    /// An unreachable validator counts with its last known state.
    pub max: u64,
    /// Validators that did not answer, or are not voting.
    pub unavailable_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    pub passed: bool,
    /// The validators whose full state was compared with the generator's ledger.
    pub validator_count: usize,
    /// Every violation that the generator or the audit found.
    pub violations: Vec<String>,
}

impl Report {
    pub const VERSION: u32 = 1;

    /// Builds the report of what the generator measured. `audit_violations` are those of
    /// `audited_count` validators against its ledger.
    pub fn new(
        run: RunDescription,
        machines: Machines,
        measurements: Measurements,
        (audited_count, audit_violations): (usize, Vec<String>),
    ) -> Self {
        let transfer_count: u64 = measurements.transfer_counts.iter().sum();
        let generator_us = measurements.generator_cpu.as_secs_f64() * 1e6;
        let generator = (transfer_count > 0).then(|| generator_us / transfer_count as f64);
        let violations = [measurements.violations, audit_violations].concat();
        let sources = measurements.sources.iter().map(|each| (each.name.clone(), each.into()));
        let honest = measurements.sources.iter().filter(|source| source.is_honest);
        let honest_seconds = honest.flat_map(|source| &source.seconds);
        let payments = measurements.sources.iter().filter(|source| source.is_payment).cloned();
        let payments = payments.reduce(|mut sum, source| {
            sum.merge(&source);
            sum
        });
        Self {
            version: Self::VERSION,
            machines,
            transfers_per_s: transfer_count as f64 / run.duration_s,
            outputs_per_s: measurements.output_count as f64 / run.duration_s,
            sources: sources.collect(),
            payments: payments.as_ref().map(SourceReport::from),
            honest_unfinished: Some(honest_seconds.map(|second| second.unfinished).sum()),
            transfer_timeline: measurements.transfer_counts,
            cpu_us_per_transfer: CpuPerTransfer { generator, ..CpuPerTransfer::default() },
            validator: None,
            gateway: None,
            attack_pacing_delay_ms: measurements.attack_pacing_delay.get_quantiles(),
            pacing_delay_ms: measurements.pacing_delay.get_quantiles(),
            connections: measurements.connections,
            validator_lag: Vec::new(),
            faults: Vec::new(),
            recoveries: Vec::new(),
            equivocation: measurements.equivocation,
            lock_check: measurements.lock_check,
            audit: Audit {
                passed: violations.is_empty(),
                validator_count: audited_count,
                violations,
            },
            warnings: measurements.warnings.into_iter().collect(),
            run,
        }
    }
}

impl From<&SourceMeasurements> for SourceReport {
    fn from(source: &SourceMeasurements) -> Self {
        let list_intervals = |length: usize| {
            let windows = source.seconds.windows(length.clamp(1, source.seconds.len().max(1)));
            windows.enumerate().map(|(time_s, seconds)| Interval::new(time_s, seconds))
        };
        let get_p99 = |interval: &Interval| interval.p99_ms.unwrap_or(0.0);
        let total = SecondMeasurements::sum(&source.seconds);
        let sample_count = total.completed + total.unfinished;
        let get_share = |count| (sample_count > 0).then(|| count as f64 / sample_count as f64);
        let [share_within_1_s, share_within_5_s] = source.timely_counts.map(get_share);
        Self {
            offered: total.get_offered_count(),
            completed: total.completed,
            refused: total.refused,
            expired: total.expired,
            cancelled: total.cancelled,
            confirmed: total.confirmed,
            unfinished: total.unfinished,
            shed: total.shed,
            latency_ms: source.latency.get_quantiles(),
            share_within_1_s,
            share_within_5_s,
            spendable_ms: source.spendable.get_quantiles(),
            overload_refusal_ms: source.overload_refusal.get_quantiles(),
            requests: source.requests.clone(),
            worst_10_s: list_intervals(WORST_INTERVAL_SECONDS)
                .max_by(|left, right| get_p99(left).total_cmp(&get_p99(right))),
            timeline: list_intervals(1).collect(),
        }
    }
}

impl Interval {
    fn new(time_s: usize, seconds: &[SecondMeasurements]) -> Self {
        let sum = SecondMeasurements::sum(seconds);
        let quantiles = sum.get_quantiles();
        Self {
            time_s,
            offered: sum.get_offered_count(),
            completed: sum.completed,
            goodput: sum.goodput,
            p50_ms: quantiles.map(|quantiles| quantiles.p50),
            p99_ms: quantiles.map(|quantiles| quantiles.p99),
        }
    }
}
