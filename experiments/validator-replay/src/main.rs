//! Measures one validator of 40 under the mixed peak. README.md describes the traffic and the report.

mod check;
mod contention;
mod preflights;
mod replay;
mod report;
mod threads;
mod traffic;
mod validator;

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use clap::{Parser, value_parser};
use quorumpay_harness::deployment::derive_credential;
use quorumpay_monitor::audit::audit_validators;
use quorumpay_protocol::ValidatorIndex;

use crate::{contention::Contention, traffic::Traffic, validator::Validator};

/// The seed of all keys, and of the audit's checksums.
const SEED: u64 = 9;
const VALIDATOR_COUNT: usize = 40;
const GATEWAY_COUNT: usize = 6;
/// The measured validator.
const SUBJECT: ValidatorIndex = ValidatorIndex(0);
/// The validators from index 1 that form a quorum with [`SUBJECT`].
const PEER_COUNT: usize = 26;
/// Every certificate is acknowledged before the audit, so the ledger does not change during it.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Parser)]
#[command(about)]
struct Options {
    /// The `quorumpay` executable that runs the validator
    executable: PathBuf,
    /// Payments per second. All other traffic scales with it
    #[arg(long, default_value_t = 200_000, value_parser = value_parser!(u32).range(2_000..=1_000_000))]
    rate: u32,
    /// Accounts in the genesis
    #[arg(long = "accounts", default_value_t = 16_000_000, value_parser = value_parser!(u32).range(..=1 << 31))]
    account_count: u32,
    /// Measured seconds
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    duration_s: u32,
    /// The validator's cores. The load generator uses all others
    #[arg(long, value_delimiter = ',', default_value = "0,1,2,3")]
    cores: Vec<usize>,
    /// The share of each of those cores that a real-time thread takes
    #[arg(long, default_value_t = 25, value_parser = value_parser!(u8).range(..=90))]
    steal_percent: u8,
    /// The duration of each of its bursts is uniform between 0 and this
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u64).range(1..))]
    max_burst_ms: u64,
    /// Pin each of the validator's threads to one core, so that a burst stops it as a hypervisor would
    #[arg(long)]
    pin_threads: bool,
    /// The gateways' `coordinate_hints`. By default, they send hints while the validator asks for them
    #[arg(long)]
    hints: Option<bool>,
    /// Send a preflight before and after each payment, as a default wallet does
    #[arg(long)]
    preflights: bool,
    /// Send the preflights without prefixes
    #[arg(long, requires = "preflights")]
    full_preflight_addresses: bool,
    /// Omit the equivocators' votes, and the relays' slot queries and proofs
    #[arg(long)]
    no_equivocations: bool,
    /// The parent of the validator's temporary directory
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// The validator's loopback port. Its administrative server listens on this port plus 1000
    #[arg(long, default_value_t = 7000, value_parser = value_parser!(u16).range(1..=60_000))]
    port: u16,
}

fn main() -> Result<()> {
    let options = Options::parse();
    // Threads inherit the affinity, so this precedes the first thread pool.
    contention::exclude_cores(&options.cores)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;

    let mut validator = Validator::start(&options)?;
    let traffic = Traffic::generate(&options, &validator.network, &validator.accounts)?;
    let relay_connection = runtime.block_on(validator.activate())?;
    let connections =
        runtime.block_on(replay::Connections::open(&validator.network, options.hints))?;

    if options.pin_threads {
        contention::pin_threads(validator.get_process_id()?, &options.cores)?;
    }
    let max_burst_duration = Duration::from_millis(options.max_burst_ms);
    let contention = Contention::start(&options.cores, options.steal_percent, max_burst_duration)?;
    let initial_cpu_time = validator.read_cpu_time()?;
    let measurement =
        threads::start_measurement(validator.get_process_id()?, traffic.measured_interval.clone());
    let outcomes = replay::run_replay(&runtime, &traffic, &connections, relay_connection);
    let outcomes = outcomes.map_err(|error| validator.add_log(error))?;
    let cpu_time = validator.read_cpu_time()? - initial_cpu_time;
    drop(contention);

    let Validator { network, accounts, .. } = &validator;
    check::check_responses(network, accounts, &traffic, &outcomes)?;
    let mut expected = accounts.summarize_genesis_ledger(SEED);
    traffic.iter_payments().for_each(|signed| expected.apply_transfer(&signed.transfer));
    let credential = derive_credential(network, SEED)?;
    let audit = audit_validators(network, &credential, &[SUBJECT], &expected, AUDIT_TIMEOUT);
    let violations = runtime.block_on(audit);
    ensure!(violations.is_empty(), "the audit failed: {}", violations.join("; "));

    let mut report = report::build_report(&options, &traffic, &outcomes, cpu_time);
    report["threads"] = measurement.join().expect("the measurement does not panic")?;
    println!("{report}");
    Ok(())
}
