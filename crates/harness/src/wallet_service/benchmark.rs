//! Measures a wallet service under a closed loop of bulk requests.

use std::{fmt, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use quorumpay_wallet_service::PostgresConfig;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::{LoadOptions, ServiceLoad, ServiceNetwork};
use crate::cluster::ServiceProcess;

/// Covers the division of the partitions among new instances.
const WARMUP_DURATION: Duration = Duration::from_secs(3);
/// Each takes one signed read.
const MAX_CHECKED_BALANCES: usize = 2000;

pub struct BenchmarkOptions {
    pub executable: PathBuf,
    pub directory: PathBuf,
    pub validator_count: usize,
    pub account_count: usize,
    pub instance_count: usize,
    pub postgres: Option<PostgresConfig>,
    /// A list of cores for each instance, in the format of `taskset`. It may be shorter than their count.
    pub instance_cores: Vec<String>,
    pub duration: Duration,
    pub load: LoadOptions,
}

/// Costs are those of all instances, for one final payment.
#[derive(Serialize)]
pub struct BenchmarkReport {
    payments_per_second: f64,
    /// Of a whole request, until its last payment is final.
    p50_latency_ms: f64,
    p99_latency_ms: f64,
    cpu_microseconds: f64,
    network_actions: f64,
    account_commits: f64,
    group_commits: f64,
    /// The bytes that the instances have written to a block device, and so none of PostgreSQL's.
    disk_bytes: f64,
    /// That of the largest instance.
    peak_rss_megabytes: u64,
    /// The CPU time of the validators, relays and gateways.
    network_cpu_microseconds: f64,
}

impl fmt::Display for BenchmarkReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:.0} payments/s, p50 {:.0} ms and p99 {:.0} ms for a request, {} MB in the largest instance\n\
             each payment: {:.0} µs of CPU time, {:.2} network actions, {:.2} account commits in {:.3} \
             group commits, {:.0} bytes on disk; the network takes {:.0} µs",
            self.payments_per_second,
            self.p50_latency_ms,
            self.p99_latency_ms,
            self.peak_rss_megabytes,
            self.cpu_microseconds,
            self.network_actions,
            self.account_commits,
            self.group_commits,
            self.disk_bytes,
            self.network_cpu_microseconds,
        )
    }
}

/// Returns the totals of the costs in a [`BenchmarkReport`], in the order of its fields.
async fn sample_costs(network: &ServiceNetwork) -> Result<[f64; 6]> {
    let mut totals = [0.0; _];
    for instance in &network.instances {
        let usage = instance.sample_usage()?;
        let fetch =
            async |name| instance.fetch_metric(&format!("quorumpay_wallet_service_{name}")).await;
        let costs = [
            usage.cpu_time.as_micros() as f64,
            fetch("actions_total").await?,
            fetch("account_commits_total").await?,
            fetch("group_commit_seconds_count").await?,
            usage.disk_bytes as f64,
        ];
        totals.iter_mut().zip(costs).for_each(|(total, cost)| *total += cost);
    }
    let usages = network.cluster.sample_usage().await.into_iter();
    totals[5] = usages.map(|(_, usage)| usage.cpu_time.as_micros() as f64).sum();
    Ok(totals)
}

async fn measure_load(
    network: &ServiceNetwork,
    load: &ServiceLoad,
    duration: Duration,
) -> Result<BenchmarkReport> {
    sleep(WARMUP_DURATION).await;
    let start_costs = sample_costs(network).await?;
    let (start, start_count, _) = (Instant::now(), load.get_final_count(), load.take_latencies());
    sleep(duration).await;
    let (elapsed, payment_count) = (start.elapsed(), load.get_final_count() - start_count);
    let (mut latencies, end_costs) = (load.take_latencies(), sample_costs(network).await?);
    load.stop_payments();
    ensure!(!latencies.is_empty(), "no request has ended in {duration:?}");
    latencies.sort_unstable();
    let get_latency_ms =
        |percent: usize| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3;
    let get_cost = |index: usize| (end_costs[index] - start_costs[index]) / payment_count as f64;
    let usages = network.instances.iter().flat_map(ServiceProcess::sample_usage);
    Ok(BenchmarkReport {
        payments_per_second: payment_count as f64 / elapsed.as_secs_f64(),
        p50_latency_ms: get_latency_ms(50),
        p99_latency_ms: get_latency_ms(99),
        cpu_microseconds: get_cost(0),
        network_actions: get_cost(1),
        account_commits: get_cost(2),
        group_commits: get_cost(3),
        disk_bytes: get_cost(4),
        network_cpu_microseconds: get_cost(5),
        peak_rss_megabytes: usages.map(|usage| usage.peak_rss_bytes).max().unwrap_or(0) / 1_000_000,
    })
}

/// Fails unless every payment becomes final, and the checked balances match.
pub async fn run_benchmark(options: BenchmarkOptions) -> Result<BenchmarkReport> {
    let mut network = ServiceNetwork::prepare(
        &options.executable,
        &options.directory,
        options.validator_count,
        options.account_count,
        options.instance_count,
        0,
        options.postgres,
    )
    .await?;
    for (instance, cores) in network.instances.iter_mut().zip(options.instance_cores) {
        instance.launcher = vec!["taskset".into(), "--cpu-list".into(), cores];
    }
    let load = network.start_load(options.load).await?;
    let ((), report) =
        tokio::try_join!(load.make_payments(), measure_load(&network, &load, options.duration))?;
    load.check_balances(MAX_CHECKED_BALANCES).await?;
    network.instances.clear();
    network.cluster.stop().await?;
    Ok(report)
}
