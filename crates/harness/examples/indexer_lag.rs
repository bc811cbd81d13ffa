//! Measures an indexer beside a local cluster under a workload. Arguments: `EXECUTABLE WORKLOAD`.
//!
//! The merchant is account 0. One client follows its feed, and another reads its credit count from
//! the validators. The lag of a sample runs from the *request* for that count until the feed has
//! delivered as many payments. History pages are timed after the load, at cursors from all of the
//! account's history.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashSet;
use quorumpay_client::{Client, ClientConfig, Route};
use quorumpay_harness::{
    accounts::Accounts,
    bench::Bench,
    cluster::{ClusterOptions, LocalCluster},
    deployment::KeySource,
    generator::Partition,
    process_id::ProcessId,
    workload::Workload,
};
use quorumpay_indexer_client::{IndexerClient, schema::MAX_PAGE_LENGTH};
use quorumpay_protocol::Address;
use rand::seq::SliceRandom;
use tokio::{sync::watch, time::sleep};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(60);
const TIMED_PAGE_COUNT: usize = 1000;
const TIMED_PAGE_LENGTH: usize = 100;

/// A credit count, and when it was observed.
type Sample = (Instant, u64);

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, executable, workload] = &arguments[..] else { bail!("expected EXECUTABLE WORKLOAD") };
    let (workload, directory) = (Workload::load(Path::new(workload))?, tempfile::tempdir()?);
    let genesis_path = directory.path().join("genesis.bin");
    let accounts = Accounts::open_or_create(&workload, &genesis_path)?;
    let (path, count) = (directory.path().join("cluster"), workload.validator_count);
    let options = ClusterOptions {
        gateway_count: workload.gateway_count,
        indexer_count: 1,
        keys: KeySource::Seed(workload.seed),
        ..ClusterOptions::new(executable, path, count, &genesis_path, accounts.get_summary())
    };
    let cluster = LocalCluster::start(options).await?;
    let (network, merchant) = (cluster.get_network(), accounts.get_address(0));
    let indexer = IndexerClient::new(&network.get_file().indexers[0], TIMEOUT)?;
    let client = Client::connect(network.clone(), ClientConfig::new(Route::Direct));
    let address = network.format_address(&merchant);
    let bench = Bench {
        workload,
        rate_scale: 1.0,
        genesis_path,
        history_path: None,
        shard: Partition::ALL,
        start_time: None,
        notify: &|line| eprintln!("{line}"),
    };
    let run = bench.attach(network.clone(), Vec::new()).await?;

    let (final_count, final_counts) = watch::channel(None);
    let feed_task = tokio::spawn(follow_feed(indexer.clone(), address.clone(), final_counts));
    let (mut samples, start) = (Vec::new(), Instant::now());
    let result = tokio::select! {
        result = run.generate_load() => result?,
        () = sample_credit_counts(&client, merchant, &mut samples) => unreachable!(),
    };
    let load_s = start.elapsed().as_secs_f64();
    let validators: Vec<_> = network.get_committee().iter_indexes().collect();
    let report = run.audit(result, &validators).await?;
    ensure!(report.audit.violations.is_empty(), "violations: {:?}", report.audit.violations);
    final_count.send_replace(Some(client.read_account(merchant, 0).await?.credit_count));
    let deliveries = feed_task.await??;
    let lags = samples.into_iter().map(|(time, count)| {
        let (delivery_time, _) = deliveries[deliveries.partition_point(|page| page.1 < count)];
        delivery_time.saturating_duration_since(time)
    });

    let process = cluster.get_process(ProcessId::indexer(0));
    let transfer_count = process.fetch_metric("quorumpay_indexer_transfers_total").await?;
    let usage = process.sample_usage().await;
    let credit_count = deliveries.last().context("the feed is empty")?.1;
    println!("crypto backend: {}", quorumpay_crypto::get_backend_name());
    println!("{transfer_count} transfers in {load_s:.1} s; {credit_count} credits, each once");
    println!("indexer: {usage:?}");
    print_quantiles("feed lag", lags.collect());
    print_quantiles("history page", time_history_pages(&indexer, &address).await?);
    let restart_time = Instant::now();
    process.kill().await?;
    process.start()?;
    cluster.wait_until_ready().await?;
    println!("ready {:.1?} after SIGKILL", restart_time.elapsed());
    cluster.stop().await
}

/// Records each higher credit count, until it is dropped.
async fn sample_credit_counts(client: &Client, merchant: Address, samples: &mut Vec<Sample>) {
    loop {
        let (time, previous_count) = (Instant::now(), samples.last().map_or(0, |sample| sample.1));
        let count = client.read_account(merchant, 0).await.map_or(0, |state| state.credit_count);
        samples.extend((count > previous_count).then_some((time, count)));
        sleep(SAMPLE_INTERVAL).await;
    }
}

/// Follows the feed until it has exactly `final_count` distinct payments.
async fn follow_feed(
    indexer: IndexerClient,
    address: String,
    final_count: watch::Receiver<Option<u64>>,
) -> Result<Vec<Sample>> {
    let (mut deliveries, mut cursor, mut seen) = (Vec::new(), None::<String>, HashSet::default());
    while *final_count.borrow() != Some(seen.len() as u64) {
        let wait = Duration::from_secs(1);
        let page = indexer.read_feed(&address, cursor.as_deref(), MAX_PAGE_LENGTH, wait).await?;
        let is_stalled = deliveries.last().is_some_and(|last: &Sample| last.0.elapsed() > TIMEOUT);
        ensure!(!is_stalled, "the feed ends after {} payments", seen.len());
        deliveries.extend(page.payments.first().map(|_| (Instant::now(), page.credit_count.0)));
        for payment in page.payments {
            let key = (payment.transfer_id.0.first_chunk::<16>().copied(), payment.output_index);
            ensure!(seen.insert(key), "{payment:?} is a duplicate");
        }
        cursor = Some(page.cursor);
    }
    Ok(deliveries)
}

async fn time_history_pages(indexer: &IndexerClient, address: &str) -> Result<Vec<Duration>> {
    let mut cursors = vec![None::<String>];
    while let Some(last) = cursors.last()
        && let Some(cursor) =
            indexer.read_history(address, last.as_deref(), MAX_PAGE_LENGTH).await?.cursor
    {
        cursors.push(Some(cursor));
    }
    cursors.shuffle(&mut rand::rng());
    let mut durations = Vec::new();
    for cursor in cursors.iter().take(TIMED_PAGE_COUNT) {
        let start = Instant::now();
        indexer.read_history(address, cursor.as_deref(), TIMED_PAGE_LENGTH).await?;
        durations.push(start.elapsed());
    }
    Ok(durations)
}

fn print_quantiles(name: &str, mut durations: Vec<Duration>) {
    durations.sort();
    let [p50, p99, max] = [50, 99, 100].map(|rank| durations[(durations.len() - 1) * rank / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?} of {} samples", durations.len());
}
