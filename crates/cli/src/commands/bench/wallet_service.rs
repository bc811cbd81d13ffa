//! `quorumpay bench wallet-service`.

use std::{num::NonZeroUsize, path::PathBuf, time::Duration};

use quorumpay_harness::wallet_service::{BenchmarkOptions, LoadOptions, run_benchmark};
use quorumpay_wallet_service::PostgresConfig;
use tokio::runtime::Runtime;

use crate::{
    commands::devnet::build_validator_count_parser, console::Console, error::CommandResult,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// A new directory for the network and the service, on the disk to measure.
    #[arg(long, value_name = "DIRECTORY")]
    directory: PathBuf,
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = build_validator_count_parser())]
    validators: usize,
    #[arg(long, value_name = "N", default_value = "1000000")]
    accounts: NonZeroUsize,
    /// The connection string of an empty PostgreSQL database, to use instead of the embedded store.
    #[arg(long, value_name = "URL")]
    postgres_url: Option<String>,
    #[arg(long, value_name = "N", default_value = "1", requires = "postgres_url")]
    instances: NonZeroUsize,
    /// The cores of the next instance, such as 0-7. Repeat it for each instance.
    #[arg(long, value_name = "LIST")]
    instance_cores: Vec<String>,
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    duration_s: u32,
    /// The requests that are open at once.
    #[arg(long, value_name = "N", default_value = "32")]
    requests: NonZeroUsize,
    /// The payments of each request.
    #[arg(long, value_name = "N", default_value = "100")]
    bulk_size: NonZeroUsize,
    /// The percentage of the senders, and of the recipients, that are one of ten busy accounts.
    #[arg(long, value_name = "PERCENT", default_value_t = 10, value_parser = clap::value_parser!(u8).range(..=100))]
    hot_percent: u8,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let options = BenchmarkOptions {
        executable: std::env::current_exe()?,
        directory: arguments.directory,
        validator_count: arguments.validators,
        account_count: arguments.accounts.get(),
        instance_count: arguments.instances.get(),
        postgres: arguments.postgres_url.map(|url| PostgresConfig { url, ..Default::default() }),
        instance_cores: arguments.instance_cores,
        duration: Duration::from_secs(arguments.duration_s.into()),
        load: LoadOptions {
            request_count: arguments.requests.get(),
            bulk_size: arguments.bulk_size.get(),
            hot_share: f64::from(arguments.hot_percent) / 100.0,
            wait: Duration::from_secs(60),
        },
    };
    let report = Runtime::new()?.block_on(run_benchmark(options))?;
    Ok(console.print_result(&report, &report)?)
}
