//! A run on a new local cluster, with the workload's faults.

use std::path::Path;

use anyhow::{Result, ensure};
use tokio::time::Instant;

use super::{Bench, costs::Costs};
use crate::{
    cluster::{ClusterOptions, LocalCluster},
    deployment::{KeySource, create_directory},
    report::Report,
};

/// The `f_type` of tmpfs, on which `fdatasync` does nothing.
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// Starts a cluster of `executable` in `directory`, runs `bench` on it, and stops it.
pub async fn run_local(bench: Bench<'_>, executable: &Path, directory: &Path) -> Result<Report> {
    create_directory(directory)?;
    let (accounts, workload, notify) = (bench.open_accounts()?, &bench.workload, bench.notify);
    ensure!(workload.faults.is_empty(), "faults are not supported");
    let (count, genesis) = (workload.validator_count, accounts.get_summary());
    let options = ClusterOptions {
        gateway_count: workload.gateway_count,
        keys: KeySource::Seed(workload.seed),
        faults: workload.faults.clone(),
        ..ClusterOptions::new(executable, directory, count, &bench.genesis_path, genesis)
    };
    let start = Instant::now();
    let cluster = LocalCluster::start(options).await?;
    notify(&format!("{count} validators are ready after {:.1?}", start.elapsed()));

    let run = bench.set_up(cluster.get_network().clone(), accounts, Box::new(Vec::new)).await?;
    let get_instant = |time| Instant::from(run.plan.start) + time;
    let origin = get_instant(run.plan.workload.warmup);
    let measure = async {
        let costs = Costs::measure(&cluster, origin, get_instant(run.plan.get_arrivals_end()));
        let (result, costs) = tokio::try_join!(run.generate_load(), async { Ok(costs.await) })?;
        let honest = Vec::from_iter(cluster.get_network().get_committee().iter_indexes());
        let mut report = run.audit(result, &honest).await?;
        costs.add_to_report(&cluster.sample_usage().await, &mut report);
        anyhow::Ok(report)
    };
    let mut report = tokio::select! {
        report = measure => report?,
        error = cluster.wait_for_failure() => return Err(error),
    };
    if rustix::fs::statfs(directory)?.f_type == TMPFS_MAGIC {
        let path = directory.display();
        report.warnings.push(format!("{path} is in memory, so no write was made durable"));
    }
    report.warnings.extend(cluster.stop().await.err().map(|error| format!("{error:#}")));
    Ok(report)
}
