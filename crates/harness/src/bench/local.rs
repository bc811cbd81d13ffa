//! A run on a new local cluster, with the workload's faults.

use std::path::Path;

use anyhow::Result;
use futures::FutureExt;
use tokio::time::Instant;

use super::{Bench, Run, costs::Costs};
use crate::{
    cluster::{ClusterOptions, LocalCluster},
    deployment::{KeySource, create_directory},
    faults::run_faults,
    report::Report,
};

/// The `f_type` of tmpfs, on which `fdatasync` does nothing.
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// Starts a cluster of `executable` in `directory`, runs `bench` on it, and stops it.
pub async fn run_local(bench: Bench<'_>, executable: &Path, directory: &Path) -> Result<Report> {
    create_directory(directory)?;
    let (accounts, workload, notify) = (bench.open_accounts()?, &bench.workload, bench.notify);
    let (count, genesis) = (workload.validator_count, accounts.get_summary());
    let options = ClusterOptions {
        gateway_count: workload.gateway_count,
        batcher_count: workload.batcher_count,
        keys: KeySource::Seed(workload.seed),
        opening_fee: accounts.derive_opening_fee(),
        faults: workload.faults.clone(),
        fault_seed: workload.seed,
        max_log_bytes: workload.estimate_log_bytes(),
        validator_settings: workload.validator_settings.clone(),
        http_tls_seed: Some(workload.seed),
        ..ClusterOptions::new(executable, directory, count, accounts.get_genesis_path(), genesis)
    };
    let start = Instant::now();
    let cluster = LocalCluster::start(options).await?;
    notify(&format!("{count} validators are ready after {:.1?}", start.elapsed()));

    let byzantine = cluster.watch_byzantine();
    let get_byzantine = Box::new(move || byzantine.borrow().clone());
    let run = bench.set_up(cluster.get_network().clone(), accounts, get_byzantine).await?;
    let mut report = tokio::select! {
        report = measure_run(&run, &cluster) => report?,
        error = cluster.wait_for_failure() => return Err(error),
    };
    if rustix::fs::statfs(directory)?.f_type == TMPFS_MAGIC {
        let path = directory.display();
        report.warnings.push(format!("{path} is in memory, so no write was made durable"));
    }
    report.warnings.extend(cluster.stop().await.err().map(|error| format!("{error:#}")));
    Ok(report)
}

async fn measure_run(run: &Run<'_>, cluster: &LocalCluster) -> Result<Report> {
    let get_instant = |time| Instant::from(run.plan.start) + time;
    let origin = get_instant(run.plan.workload.warmup);
    run.plan.has_pending_faults.send_replace(true);
    let (result, faults, costs) = tokio::try_join!(
        run.generate_and_monitor(cluster.get_direct_network()),
        run_faults(cluster, origin, get_instant(run.plan.get_drain_end())).inspect(|_| {
            run.plan.has_pending_faults.send_replace(false);
        }),
        Costs::measure_interval(cluster, origin, get_instant(run.plan.get_arrivals_end())).map(Ok),
    )?;
    let mut report = run.audit(result, &faults.honest_validators).await?;
    costs.add_to_report(&cluster.sample_usage().await, &faults.honest_validators, &mut report);
    Ok(Report { faults: faults.intervals, recoveries: faults.recoveries, ..report })
}
