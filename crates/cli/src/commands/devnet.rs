//! `quorumpay devnet`.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use quorumpay_harness::{
    cluster::{ClusterOptions, LocalCluster, NETWORK_FILE_NAME, ServiceProcess},
    process_id::ProcessId,
};
use quorumpay_issuer::{ConfigTerms, IssuerClient, Proposal};
use quorumpay_protocol::{
    Amount, Approval, Network, OpeningFee,
    genesis::{GenesisSummary, write_genesis},
    issuer::Signers,
    limits::{MAX_VALIDATORS, MIN_VALIDATORS},
};
use quorumpay_service::{load_key_file, load_or_generate_key_file, wait_for_shutdown};
use quorumpay_wallet::{KeyOrigin, WalletDirectory, generate_key};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::{console::Console, error::CommandResult};

const DEFAULT_VALIDATOR_COUNT: usize = 4;
/// One billion coins.
const TREASURY_BALANCE: Amount = Amount(1_000_000_000_000_000);
const GENESIS_NAME: &str = "genesis.bin";
/// The wallet that holds the supply, relative to the network's directory.
pub(super) const TREASURY_PATH: &str = "wallets/treasury";

#[derive(clap::Args)]
pub struct Arguments {
    /// Holds the network's keys, data and logs. A directory from an earlier run resumes its network.
    #[arg(long, value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The number of validators of a new network [default: 4].
    #[arg(long, value_name = "N", value_parser = build_validator_count_parser())]
    validators: Option<usize>,
    /// Listen on consecutive loopback ports from this one, not on free ports.
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// The fee that the treasury receives for each new account. A later run keeps it [default: 0.01].
    #[arg(long, value_name = "AMOUNT")]
    opening_fee: Option<Amount>,
}

pub(super) fn build_validator_count_parser() -> clap::builder::RangedU64ValueParser<usize> {
    (MIN_VALIDATORS as u64..=MAX_VALIDATORS as u64).into()
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let mut options = prepare_network(&arguments.directory, arguments.validators)?;
    options.opening_fee.amount = arguments.opening_fee.unwrap_or(options.opening_fee.amount);
    let options = ClusterOptions { base_port: arguments.base_port, indexer_count: 1, ..options };
    let treasury = arguments.directory.join(TREASURY_PATH);
    Runtime::new()?.block_on(async {
        let mut shutdown = std::pin::pin!(wait_for_shutdown());
        let (cluster, service) = tokio::select! {
            processes = start_processes(options) => processes?,
            () = &mut shutdown => return Ok(()),
        };
        print_ready(&cluster, &service, &treasury, console)?;
        tokio::select! {
            () = report_exits(&cluster, console) => Err(anyhow::anyhow!("every process has exited"))?,
            () = shutdown => Ok(cluster.stop().await?),
        }
    })
}

async fn start_processes(options: ClusterOptions) -> Result<(LocalCluster, ServiceProcess)> {
    let mut cluster = LocalCluster::start(options).await?;
    configure_issuer(&cluster).await?;
    let mut service = ServiceProcess::configure(&mut cluster, 0, None)?;
    // The token is the last file that an initialization creates.
    if !service.get_config().token_file.exists() {
        service.initialize_store()?;
    }
    service.start().await?;
    Ok((cluster, service))
}

/// Unless the network has an issuer, gives it one that signs with two of the three keys in `issuer/`.
async fn configure_issuer(cluster: &LocalCluster) -> Result<()> {
    const TIMEOUT: Duration = Duration::from_secs(60);
    let (network, directory) = (cluster.get_network(), &cluster.get_options().directory);
    let mut client =
        IssuerClient::connect(network.clone(), cluster.load_auditor_credential()?, TIMEOUT).await?;
    if client.get_table().get_orders().get_config().is_some() {
        return Ok(());
    }
    fs::create_dir_all(directory.join("issuer"))?;
    let keys = (0..3)
        .map(|index| load_or_generate_key_file(&directory.join(format!("issuer/{index}.key"))));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;
    let signers =
        Signers { threshold: 2, keys: keys.iter().map(|key| key.get_public_key()).collect() };
    let terms = ConfigTerms {
        freezing: signers.clone(),
        seizing: signers,
        treasuries: vec![WalletDirectory::open(directory.join(TREASURY_PATH))?.get_address()],
        discard: Default::default(),
        kept_lists: Vec::new(),
    };
    let mut proposal = Proposal::draft_config(network, client.get_table(), terms)?;
    keys.iter().try_for_each(|key| proposal.add_signature(key))?;
    let (id, mut approvals) =
        (proposal.find_config_id().expect("it is a configuration"), Vec::new());
    for index in network.get_committee().iter_indexes() {
        let path =
            cluster.get_process(ProcessId::validator(index.into())).get_setup().get_key_path();
        approvals.extend(Approval::sign(network.get_committee(), &load_key_file(&path)?, &id.0));
    }
    proposal.set_approvals(approvals.into_iter().collect());
    client.submit_proposal(&proposal).await?;
    Ok(())
}

/// Returns the options that start the network in `directory`. If there is none, it first creates
/// the treasury wallet and a genesis file that funds it.
pub(super) fn prepare_network(
    directory: &Path,
    validator_count: Option<usize>,
) -> Result<ClusterOptions> {
    let network_path = directory.join(NETWORK_FILE_NAME);
    let (validator_count, genesis, mut opening_fee) = if network_path.exists() {
        let network = Network::load(&network_path)?;
        let size = network.get_committee().get_size();
        ensure!(
            validator_count.is_none_or(|count| count == size),
            "{} holds a network of {size} validators: omit --validators, or use another directory",
            directory.display()
        );
        (size, network.get_file().genesis, *network.get_opening_fee())
    } else {
        let opening_fee = OpeningFee { amount: OpeningFee::DEFAULT_AMOUNT, account: None };
        (
            validator_count.unwrap_or(DEFAULT_VALIDATOR_COUNT),
            create_genesis(directory)?,
            opening_fee,
        )
    };
    if opening_fee.account.is_none() {
        let treasury = WalletDirectory::open(directory.join(TREASURY_PATH))?;
        opening_fee.account = Some(treasury.get_address());
    }
    let (executable, genesis_path) = (std::env::current_exe()?, directory.join(GENESIS_NAME));
    let options =
        ClusterOptions::new(executable, directory, validator_count, genesis_path, genesis);
    Ok(ClusterOptions { opening_fee, ..options })
}

fn create_genesis(directory: &Path) -> Result<GenesisSummary> {
    let path = directory.join(TREASURY_PATH);
    // An interrupted first start may have left the wallet.
    let treasury = match WalletDirectory::open(&path) {
        Ok(treasury) => treasury,
        Err(_) => WalletDirectory::create(&path, &generate_key()?, KeyOrigin::Generated, None)?,
    };
    let path = directory.join(GENESIS_NAME);
    let file = File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
    let genesis = write_genesis([(treasury.get_address(), TREASURY_BALANCE)], &file)?;
    file.sync_all()?;
    Ok(genesis)
}

fn print_ready(
    cluster: &LocalCluster,
    service: &ServiceProcess,
    treasury: &Path,
    console: Console,
) -> std::io::Result<()> {
    let (file, network_path) = (cluster.get_network().get_file(), cluster.get_network_path());
    let processes = cluster.get_processes().iter().map(|process| {
        json!({
            "name": process.get_id().to_string(),
            "pid": process.get_pid(),
            "admin": process.get_setup().admin,
            "log": process.get_log_path(),
        })
    });
    let http_urls: Vec<_> =
        file.gateways.iter().filter_map(|gateway| gateway.http_url.as_deref()).collect();
    let document = json!({
        "status": "ready",
        "network": network_path,
        "treasury": treasury,
        "http_urls": http_urls,
        "indexer_urls": file.indexers,
        "wallet_service": {
            "url": service.get_url(),
            "token_file": service.get_config().token_file,
            "pid": service.get_pid(),
            "admin": service.get_admin_address(),
            "log": service.get_log_path(),
        },
        "processes": processes.collect::<Vec<_>>(),
    });
    let text = format!(
        "ready: {} validators with their relays, {} gateways, an indexer and a wallet service; Ctrl-C \
         stops them\n  \
         network file     {}\n  treasury wallet  {}\n  HTTP API         {}\n  \
         indexer          {}\n  wallet service   {}, with the token in {}",
        file.validators.len(),
        file.gateways.len(),
        network_path.display(),
        treasury.display(),
        http_urls.join(" "),
        file.indexers.join(" "),
        service.get_url(),
        service.get_config().token_file.display()
    );
    console.print_result(&document, text)
}

/// Reports each process that exits, until none is left. The others keep running, so that a user can
/// kill some and watch the network carry on.
async fn report_exits(cluster: &LocalCluster, console: Console) {
    let reports = cluster.get_processes().iter().map(async |process| {
        console.print_notice(format_args!("error: {:#}", process.wait_for_failure().await));
    });
    futures::future::join_all(reports).await;
}
