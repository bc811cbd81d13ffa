//! Measures one gateway process alone: its throughput, latency and CPU time per transfer.
//!
//! Signatures, certificates and TLS are real. The 40 validators are mocks that accept every batch
//! after a fixed delay, so that they leave the machine to the gateway.
//!
//! `cargo run --release -p quorumpay-gateway --example capacity -- --rate 250000`

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use clap::Parser;
use quorumpay_client::{
    ClientConfig, Operation, Outcome, Pipeline, Reply, Route, VALIDATOR_OPTIONS,
};
use quorumpay_gateway::{Config, SpareVotes};
use quorumpay_protocol::{
    BatchId, GatewayEntry, Network, RecordId, SignedTransfer, VoteBody, codec,
    message::{ApplyResult, Envelope, Response, VoteReply},
    testing::TestNetwork,
};
use quorumpay_service::{generate_key_file, raise_open_file_limit};
use quorumpay_transport::{Listener, ListenerOptions};
use rayon::prelude::*;
use tokio::time::{Instant, sleep, sleep_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A validator's signature checks and fdatasync.
const VOTE_DELAY: Duration = Duration::from_millis(3);
/// The encoded variant of `Request::PrefixedVote`, which starts with its batch id.
const VOTE_VARIANT: u8 = 26;

/// Transfers of the first second are not measured.
const WARMUP_S: usize = 1;
const WARMUP: Duration = Duration::from_secs(WARMUP_S as u64);

#[derive(Parser)]
struct Arguments {
    /// Offered transfers per second.
    #[arg(long, default_value_t = 100_000)]
    rate: usize,
    #[arg(long, default_value_t = 6)]
    duration_s: usize,
    #[arg(long, default_value_t = 4)]
    connections: usize,
    /// Ask every validator to vote.
    #[arg(long)]
    all_votes: bool,
    #[arg(long)]
    worker_threads: Option<std::num::NonZeroUsize>,
    /// Runs the gateway itself. The benchmark passes it to its child process.
    #[arg(long, hide = true)]
    gateway_config: Option<PathBuf>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    match &arguments.gateway_config {
        Some(path) => quorumpay_gateway::run(Config::load(path)?),
        None => run_benchmark(arguments),
    }
}

#[tokio::main(worker_threads = 12)]
async fn run_benchmark(arguments: Arguments) -> Result<()> {
    raise_open_file_limit()?;
    let test = Arc::new(TestNetwork::new(40, &[1]));
    let transfers: Vec<_> = (0..arguments.rate * (WARMUP_S + arguments.duration_s))
        .into_par_iter()
        .map(|sender| test.sign_transfer(sender, 0, &[(0, 1_000_000)]))
        .collect();

    let directory = tempfile::tempdir()?;
    let [network_path, key_path, config_path] =
        ["network.toml", "gateway.key", "gateway.toml"].map(|name| directory.path().join(name));
    let mut file = test.network.get_file().clone();
    for (index, key) in test.validator_keys.iter().enumerate() {
        let options = ListenerOptions::new(VALIDATOR_OPTIONS);
        let listener = Listener::bind("127.0.0.1:0".parse()?, key, options)?;
        file.validators[index].endpoint = listener.get_local_address().to_string();
        tokio::spawn(serve_mock_validator(listener, index, test.clone()));
    }
    let listen = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    let public_key = generate_key_file(&key_path)?.get_public_key();
    file.gateways.push(GatewayEntry {
        public_key,
        endpoint: listen.to_string(),
        http_url: None,
        validator: None,
    });
    fs::write(&network_path, file.to_toml())?;
    let mut config = Config::new(network_path, key_path, listen);
    config.spare_votes = arguments.all_votes.then_some(SpareVotes::All);
    config.worker_threads = arguments.worker_threads;
    config.log.level = "warn".into();
    fs::write(&config_path, toml::to_string(&config)?)?;
    let mut command = tokio::process::Command::new(std::env::current_exe()?);
    let gateway = command.arg("--gateway-config").arg(config_path).kill_on_drop(true).spawn()?;
    let process_path = PathBuf::from(format!("/proc/{}", gateway.id().unwrap_or_default()));

    let network = Arc::new(Network::new(file)?);
    let start = Instant::now() + Duration::from_secs(1 + arguments.connections as u64 / 4000);
    let mut shares = vec![Vec::new(); arguments.connections];
    for (index, transfer) in transfers.into_iter().enumerate() {
        let offset = Duration::from_secs_f64(index as f64 / arguments.rate as f64);
        shares[index % arguments.connections].push((offset, transfer));
    }
    sleep(Duration::from_millis(300)).await;
    let tasks = shares.into_iter().map(|s| tokio::spawn(run_connection(network.clone(), start, s)));
    let tasks: Vec<_> = tasks.collect();
    sleep_until(start + WARMUP).await;
    let initial_cpu_s = read_cpu_seconds(&process_path)?;
    let mut latencies = futures::future::try_join_all(tasks).await?.concat();
    let cpu_s = read_cpu_seconds(&process_path)? - initial_cpu_s;

    latencies.sort_unstable();
    let get_quantile = |q: f64| latencies[(q * (latencies.len() - 1) as f64) as usize];
    let status = fs::read_to_string(process_path.join("status"))?;
    let peak_memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("?");
    println!(
        "{}: offered {}/s, final {}/s, p50 {:.1?}, p99 {:.1?}, {:.2} us/transfer, peak {}",
        quorumpay_crypto::get_backend_name(),
        arguments.rate,
        latencies.len() / arguments.duration_s,
        get_quantile(0.5),
        get_quantile(0.99),
        cpu_s * 1e6 / latencies.len() as f64,
        peak_memory.trim(),
    );
    Ok(())
}

/// Returns user and system time, which Linux reports in hundredths of a second.
fn read_cpu_seconds(process_path: &std::path::Path) -> Result<f64> {
    let stat = fs::read_to_string(process_path.join("stat"))?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? / 100.0)
}

/// Sends each transfer at its offset from `start`, and returns the latencies of the final ones.
async fn run_connection(
    network: Arc<Network>,
    start: Instant,
    schedule: Vec<(Duration, SignedTransfer)>,
) -> Vec<Duration> {
    let mut config = ClientConfig::new(Route::Gateways);
    (config.home_gateway, config.resend_overloaded) = (Some(0), false);
    let (pipeline, mut completions) = Pipeline::connect(network, config);
    tokio::spawn(async move {
        let mut schedule = schedule.into_iter().peekable();
        while let Some((offset, _)) = schedule.peek() {
            sleep_until(start + *offset).await;
            let elapsed = start.elapsed();
            let due = std::iter::from_fn(|| schedule.next_if(|(offset, _)| *offset <= elapsed));
            let operations = due.map(|(offset, transfer)| {
                (offset.as_nanos() as u64, Operation::Submit { transfer, notify_spendable: false })
            });
            pipeline.send(operations.collect());
        }
    });
    let mut latencies = Vec::new();
    while let Some(completions) = completions.recv().await {
        let elapsed = start.elapsed();
        let finals =
            completions.iter().filter(|c| matches!(c.reply, Reply::Outcome(Outcome::Final(_))));
        let offsets = finals.map(|completion| Duration::from_nanos(completion.tag));
        latencies.extend(offsets.filter(|offset| *offset >= WARMUP).map(|offset| elapsed - offset));
    }
    latencies
}

async fn serve_mock_validator(
    mut listener: Listener,
    index: usize,
    test: Arc<TestNetwork>,
) -> Result<()> {
    let mut connection = listener.accept().await;
    loop {
        let frame = connection.receiver.receive().await?;
        let Envelope::<u8> { id, body: variant } = codec::decode(&frame[..9])?;
        let (sender, send_time) = (connection.sender.clone(), Instant::now() + VOTE_DELAY);
        let body = if variant == VOTE_VARIANT {
            let batch_id: BatchId = codec::decode(&frame[9..][..size_of::<BatchId>()])?;
            let vote = test.sign_vote(index, &batch_id, VoteBody::default());
            Response::Vote(VoteReply { vote, reasons: Vec::new(), announcements: Vec::new() })
        } else {
            Response::Applied(vec![ApplyResult::Applied(RecordId::default())])
        };
        tokio::spawn(async move {
            sleep_until(send_time).await;
            sender.try_send(codec::encode(&Envelope { id, body }).into())
        });
    }
}
