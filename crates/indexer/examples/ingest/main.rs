//! Measures indexer processes that follow scripted validators, with real votes, TLS and syncs. Real
//! validators would need more cores than the indexer. It fails unless the feed delivers every payment to
//! the merchant. The data goes in `TMPDIR`.

mod readers;
mod sources;

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::future::try_join_all;
use itertools::izip;
use parking_lot::Mutex;
use quorumpay_client::{get_delegation_path, sign_delegation, write_delegation_file};
use quorumpay_http::HttpConfig;
use quorumpay_indexer::Config;
use quorumpay_indexer_client::{FeedReader, IndexerClient, schema::StreamRequest};
use quorumpay_protocol::{Partition, testing::TestNetwork};
use quorumpay_service::generate_key_file;
use tokio::{
    process::{Child, Command},
    task::JoinSet,
    time::sleep,
};

use crate::{
    readers::{FeedStatistics, follow_feed, read_pages, start_delay_proxy},
    sources::{Archive, derive_address, generate_records, serve_archive},
};

/// That of `quorumpay`, whose purge delay each indexer gets too.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Parser)]
struct Options {
    /// Transfers per second.
    #[arg(long, default_value_t = 400_000)]
    rate: u64,
    /// The part of `rate` that pays the merchant.
    #[arg(long, default_value_t = 30_000)]
    merchant_rate: u64,
    #[arg(long, default_value_t = 600)]
    duration_s: u64,
    /// 0 keeps everything.
    #[arg(long, default_value_t = 120)]
    retention_s: u32,
    #[arg(long, default_value_t = 4_000_000)]
    accounts: usize,
    #[arg(long, default_value_t = 40)]
    validators: usize,
    /// The indexers' cores, as for `taskset`. With several values, each runs one of as many equal partitions.
    #[arg(long, default_value = "0-7", num_args = 1..=64)]
    cores: Vec<String>,
    /// The addresses of the stream. All are in the merchant's partition, and the others receive nothing.
    #[arg(long, default_value_t = 1)]
    addresses: usize,
    #[arg(long, default_value_t = 50)]
    round_trip_ms: u64,
    /// Clients that request the merchant's largest history page with certificates, without a rate limit.
    #[arg(long, default_value_t = 0)]
    history_clients: usize,
    /// Reads first from another indexer, and kills that after this time. It keeps only the merchant's
    /// transfers, so that the two logs differ.
    #[arg(long, conflicts_with = "addresses")]
    kill_after_s: Option<u64>,
    #[arg(long, hide = true)]
    indexer_config: Option<PathBuf>,
}

impl Options {
    fn list_partitions(&self) -> Vec<Partition> {
        let get_start = |index| (index << u16::BITS) / self.cores.len();
        let build_partition = |index| Partition {
            first: get_start(index) as u16,
            last: (get_start(index + 1) - 1) as u16,
        };
        (0..self.cores.len()).map(build_partition).collect()
    }

    fn find_merchant_partition(&self) -> usize {
        Partition::select_indexes(&self.list_partitions(), &derive_address(0))[0]
    }
}

struct IndexerProcess {
    config: Config,
    path: PathBuf,
    child: Child,
}

impl IndexerProcess {
    async fn create(
        options: &Options,
        keys: &TestNetwork,
        directory: &Path,
        partition_index: usize,
        accounts: Option<Vec<String>>,
    ) -> Result<Self> {
        fs::create_dir(directory)?;
        let [network, key, data, path] = ["network.toml", "indexer.key", "data", "indexer.toml"]
            .map(|name| directory.join(name));
        fs::write(&network, keys.network.get_file().to_toml())?;
        let (committee, public_key) =
            (keys.network.get_committee(), generate_key_file(&key)?.get_public_key());
        let delegation = sign_delegation(
            committee,
            &keys.validator_keys[0],
            public_key,
            Duration::from_hours(48),
        );
        write_delegation_file(
            &get_delegation_path(&key),
            &delegation.context("no validator key")?,
        )?;
        let find_address = || TcpListener::bind("127.0.0.1:0")?.local_addr();
        let mut config = Config::new(network, key, data, HttpConfig::new(find_address()?));
        (config.public, config.retention_s) = (true, options.retention_s.try_into().ok());
        config.partition = accounts.is_none().then(|| options.list_partitions()[partition_index]);
        config.accounts = accounts;
        config.admin.listen = find_address()?;
        config.http.max_client_rate = 100_000_000.try_into().ok();
        quorumpay_indexer::initialize_store(&config, &keys.network, false)?;
        fs::write(&path, toml::to_string(&config)?)?;
        let child = spawn_indexer(&options.cores[partition_index], &path)?;
        let process = Self { child, config, path };
        process.wait_until_ready().await.map(|()| process)
    }

    async fn fetch_admin_page(&self, name: &str) -> Result<String> {
        let url = format!("http://{}/{name}", self.config.admin.listen);
        let client = reqwest::Client::builder().no_proxy().build()?;
        Ok(client.get(url).send().await?.error_for_status()?.text().await?)
    }

    async fn wait_until_ready(&self) -> Result<()> {
        let start_time = Instant::now();
        while let Err(error) = self.fetch_admin_page("ready").await {
            ensure!(start_time.elapsed() < TIMEOUT, "the indexer is not ready: {error}");
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    /// Returns the indexed transfers, the CPU seconds, and the resident bytes.
    async fn read_usage(&self) -> Result<[f64; 3]> {
        let page = self.fetch_admin_page("metrics").await?;
        let count =
            page.lines().find_map(|line| line.strip_prefix("quorumpay_indexer_transfers_total "));
        let status = fs::read_to_string(format!(
            "/proc/{}/stat",
            self.child.id().context("the indexer has exited")?
        ))?;
        let fields = Vec::from_iter(status.split(' ').map(|field| field.parse().unwrap_or(0.0)));
        // User and system time in ticks of 10 ms, and pages of 4 KiB.
        Ok([count.unwrap_or("0").parse()?, (fields[13] + fields[14]) / 100.0, fields[23] * 4096.0])
    }
}

fn spawn_indexer(cores: &str, path: &Path) -> Result<Child> {
    let mut command = Command::new("taskset");
    command.env("MIMALLOC_PURGE_DELAY", "60000");
    command.args(["-c", cores]).arg(std::env::current_exe()?);
    Ok(command.arg("--indexer-config").arg(path).kill_on_drop(true).spawn()?)
}

/// Skips the files that are deleted meanwhile.
fn count_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| count_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    match &options.indexer_config {
        Some(path) => quorumpay_indexer::run(Config::load(path)?),
        None => tokio::runtime::Runtime::new()?.block_on(run_benchmark(options)),
    }
}

async fn create_reader(
    options: &Options,
    keys: &TestNetwork,
    targets: Vec<SocketAddr>,
) -> Result<FeedReader> {
    let mut clients = Vec::new();
    for target in targets {
        let proxy = start_delay_proxy(target, Duration::from_millis(options.round_trip_ms)).await?;
        clients.push(IndexerClient::new(&format!("http://{proxy}"), TIMEOUT)?);
    }
    let partition = options.list_partitions()[options.find_merchant_partition()];
    let accounts = [0].into_iter().chain(2 * options.accounts..).map(derive_address);
    let accounts = accounts.filter(|account| partition.contains_account(account));
    let addresses = accounts.take(options.addresses).map(|each| keys.network.format_address(&each));
    let mut reader = FeedReader::new(
        clients,
        StreamRequest { addresses: addresses.collect(), ..Default::default() },
    );
    reader.read_event().await?;
    Ok(reader)
}

async fn run_benchmark(options: Options) -> Result<()> {
    let (archive, directory) = (Arc::<Mutex<Archive>>::default(), tempfile::tempdir()?);
    let keys = Arc::new(serve_archive(options.validators, &archive)?);
    let (mut indexers, merchant_index) = (Vec::new(), options.find_merchant_partition());
    for index in 0..options.cores.len() {
        let directory = directory.path().join(index.to_string());
        indexers.push(IndexerProcess::create(&options, &keys, &directory, index, None).await?);
    }
    let address = indexers[merchant_index].config.http.listen;
    let merchant = keys.network.format_address(&derive_address(0));
    let (mut targets, mut tasks) = (vec![address], JoinSet::new());
    if let Some(delay_s) = options.kill_after_s {
        let mut killed = IndexerProcess::create(
            &options,
            &keys,
            &directory.path().join("killed"),
            merchant_index,
            Some(vec![merchant.clone()]),
        )
        .await?;
        targets.insert(0, killed.config.http.listen);
        tokio::spawn(async move {
            sleep(Duration::from_secs(delay_s)).await;
            killed.child.kill().await
        });
    }
    let (statistics, page_count) =
        (Arc::<Mutex<FeedStatistics>>::default(), Arc::<AtomicU64>::default());
    tasks.spawn(follow_feed(
        create_reader(&options, &keys, targets).await?,
        archive.clone(),
        statistics.clone(),
    ));
    let url =
        format!("http://{address}/v1/accounts/{merchant}/history?limit=1000&certificates=true");
    for _ in 0..options.history_clients {
        tasks.spawn(read_pages(url.clone(), page_count.clone()));
    }
    let (start_time, inputs) = (Instant::now(), (options.clone(), keys.clone(), archive.clone()));
    let generator = std::thread::spawn(move || generate_records(&inputs.0, &inputs.1, &inputs.2));
    let mut report_time = start_time + REPORT_INTERVAL;
    loop {
        sleep(Duration::from_millis(50)).await;
        if let Some(result) = tasks.try_join_next() {
            result??;
        }
        let is_generated = generator.is_finished();
        if !is_generated && Instant::now() < report_time {
            continue;
        }
        let (offered_counts, transfer_count, credit_count) = {
            let archive = archive.lock();
            let counts = archive.partition_counts.clone();
            (counts, archive.transfer_count as f64, archive.credit_times.len())
        };
        let usages = try_join_all(indexers.iter().map(IndexerProcess::read_usage)).await?;
        let elapsed_s = start_time.elapsed().as_secs_f64();
        let is_done = is_generated
            && usages.iter().map(|usage| usage[0] as u64).eq(offered_counts.iter().copied())
            && statistics.lock().lags.len() == credit_count;
        if is_done || Instant::now() >= report_time {
            report_time += REPORT_INTERVAL;
            for (indexer, [indexed_count, cpu_s, memory_bytes], offered_count) in
                izip!(&indexers, usages, offered_counts)
            {
                // A partition's figures refer to all transfers that it has read.
                let read_count = (transfer_count * indexed_count / offered_count as f64).round();
                let [log_bytes, index_bytes] = ["log", "indexes"]
                    .map(|name| count_bytes(&indexer.config.data_directory.join(name)));
                println!(
                    "{elapsed_s:.1} s, {}: {read_count} transfers, {:.0}/s, {} behind; {:.1} µs of CPU \
                     each; {:.0} MB of memory, {} MB of log, {} MB of indexes",
                    indexer.config.partition.unwrap_or_default(),
                    read_count / elapsed_s,
                    (transfer_count - read_count).max(0.0),
                    1e6 * cpu_s / read_count,
                    memory_bytes / 1e6,
                    log_bytes / 1_000_000,
                    index_bytes / 1_000_000,
                );
            }
        }
        if is_done {
            break;
        }
        ensure!(
            elapsed_s < options.duration_s as f64 + TIMEOUT.as_secs_f64(),
            "payments are missing"
        );
    }
    tasks.shutdown().await;
    let FeedStatistics { mut lags, repeat_count } = std::mem::take(&mut *statistics.lock());
    lags.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|rank| {
        lags.get(lags.len().saturating_sub(1) * rank / 100).copied().unwrap_or_default()
    });
    println!(
        "feed: all {} credits, {repeat_count} repeats; lag p50 {p50:.0?}, p99 {p99:.0?}, max {max:.0?}",
        lags.len()
    );
    println!("history pages: {}", page_count.load(Relaxed));
    let indexer = &mut indexers[merchant_index];
    indexer.child.kill().await?;
    let restart_time = Instant::now();
    indexer.child = spawn_indexer(&options.cores[merchant_index], &indexer.path)?;
    indexer.wait_until_ready().await?;
    println!("ready {:.1?} after SIGKILL", restart_time.elapsed());
    Ok(indexer.child.kill().await?)
}
