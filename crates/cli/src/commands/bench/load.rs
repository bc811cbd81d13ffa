//! `quorumpay bench` without a subcommand: one run.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, anyhow};
use quorumpay_harness::{
    bench::{Bench, GENESIS_FILE_NAME, run_local},
    generator::Partition,
};
use quorumpay_protocol::{Network, ValidatorIndex};
use serde_json::json;

use super::{
    input::{load_workload, reject_input},
    merge::list_audited,
    output::OutputArguments,
};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::check_output_path,
};

#[derive(clap::Args)]
#[group(skip)]
pub struct Arguments {
    /// The workload file.
    #[arg(long, value_name = "FILE", required = true)]
    workload: Option<PathBuf>,
    /// Multiply every rate.
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    rate_scale: f64,
    #[command(flatten)]
    output: OutputArguments,
    /// Record what every client sent and got back, for `bench check`.
    #[arg(long, value_name = "OUT")]
    history: Option<PathBuf>,
    /// The genesis file, which is derived unless it exists [default: genesis.bin beside the network
    /// file].
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Keep the local cluster's data and logs here [default: a temporary directory].
    #[arg(long, conflicts_with = "network")]
    directory: Option<PathBuf>,
    /// Load this running network. The workload's faults are then left to the operator.
    #[arg(long, value_name = "FILE", help_heading = "Running network")]
    network: Option<PathBuf>,
    /// Generate the traffic of every COUNT-th sender, and print a result for `bench merge`.
    #[arg(long, value_name = "INDEX/COUNT", help_heading = "Running network")]
    #[arg(requires_all = ["network", "start_at"], conflicts_with = "output")]
    shard: Option<Partition>,
    /// Start the warm-up at this time, which is the same for all shards.
    #[arg(long, value_name = "UNIX_TIME", help_heading = "Running network")]
    #[arg(requires = "network", value_parser = parse_unix_time)]
    start_at: Option<SystemTime>,
    /// Dishonest validators: equivocators send them every transfer, and the audit leaves them out.
    #[arg(long, value_name = "INDEX,...", help_heading = "Running network")]
    #[arg(requires = "network", value_delimiter = ',')]
    byzantine: Vec<u8>,
    /// Validators that are still down at the end, which the audit leaves out.
    #[arg(long, value_name = "INDEX,...", help_heading = "Running network")]
    #[arg(requires = "network", value_delimiter = ',')]
    down: Vec<u8>,
}

fn parse_unix_time(text: &str) -> anyhow::Result<SystemTime> {
    UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(text.parse()?)?).context("it is too large")
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    arguments.history.as_deref().map(check_output_path).transpose()?;
    // The generator has its own threads. These serve the monitors and the proxies of faults.
    tokio::runtime::Runtime::new()?.block_on(async {
        tokio::select! {
            result = run_bench(arguments, console) => result,
            _ = quorumpay_service::wait_for_shutdown() => Err(anyhow!("interrupted").into()),
        }
    })
}

async fn run_bench(arguments: Arguments, console: Console) -> CommandResult {
    let mut workload = load_workload(&arguments.workload.context("--workload is required")?)?;
    workload.scale_rates(arguments.rate_scale).map_err(reject_input)?;
    let notify = |line: &str| console.print_notice(line);
    let create_bench = |directory: &Path| Bench {
        workload,
        rate_scale: arguments.rate_scale,
        genesis_path: arguments.genesis.unwrap_or(directory.join(GENESIS_FILE_NAME)),
        history_path: arguments.history,
        shard: arguments.shard.unwrap_or(Partition::ALL),
        start_time: arguments.start_at,
        notify: &notify,
    };
    let Some(network_path) = arguments.network else {
        let temporary = tempfile::Builder::new().prefix("quorumpay-bench-").tempdir()?;
        let directory = arguments.directory.as_deref().unwrap_or(temporary.path());
        let report =
            run_local(create_bench(directory), &std::env::current_exe()?, directory).await?;
        return arguments.output.publish_report(report, console);
    };
    let network = Arc::new(Network::load(&network_path)?);
    let audited = list_audited(&network, &[&arguments.byzantine[..], &arguments.down].concat())?;
    let byzantine = arguments.byzantine.into_iter().map(ValidatorIndex).collect();
    let directory = network_path.parent().unwrap_or(Path::new(""));
    let run = create_bench(directory).attach(network, byzantine).await?;
    let result = run.generate_load().await?;
    if arguments.shard.is_none() {
        return arguments.output.publish_report(run.audit(result, &audited).await?, console);
    }
    let result = run.complete_result(result, &audited).await?;
    let line = result.encode_line()?;
    console.print_result(&json!({ "result": line }), &line)?;
    match result.measurements.violations.first() {
        None => Ok(()),
        Some(violation) => {
            console.print_notice(format_args!("violation: {violation}"));
            Err(CommandError::from_printed_result(ErrorKind::VerificationFailed))
        }
    }
}
