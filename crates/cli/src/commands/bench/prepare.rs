//! `quorumpay bench prepare`.

use std::path::PathBuf;

use quorumpay_harness::{
    bench::{Endpoint, HostOptions, prepare_host},
    workload::Role,
};
use serde_json::json;

use super::input::load_workload;
use crate::{console::Console, error::CommandResult};

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload whose seed, accounts and balances give the keys and the genesis.
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// Every validator's address, in committee order. Several may share a host.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    validators: Vec<Endpoint>,
    /// Every gateway's address.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    gateways: Vec<Endpoint>,
    /// This host, as the addresses spell it. A host that only generates load needs none.
    #[arg(long)]
    host: Option<String>,
    /// Receives network.toml, and a subdirectory for each process of this host.
    #[arg(long)]
    directory: PathBuf,
    /// The genesis file, which is derived unless it exists [default: DIRECTORY/genesis.bin].
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Receives the validators' logs and snapshots [default: DIRECTORY].
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// Receives the validators' keys and watermarks [default: DIRECTORY].
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: Option<PathBuf>,
    /// Receives the validators' archives [default: the data directory].
    #[arg(long, value_name = "DIRECTORY")]
    archive_directory: Option<PathBuf>,
    /// This host replaces one whose validators have voted: create no log, so that they recover.
    #[arg(long)]
    replacement: bool,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let options = HostOptions {
        validators: arguments.validators,
        gateways: arguments.gateways,
        host: arguments.host,
        directory: arguments.directory,
        genesis_path: arguments.genesis,
        data_directory: arguments.data_directory,
        key_directory: arguments.key_directory,
        archive_directory: arguments.archive_directory,
        is_replacement: arguments.replacement,
    };
    let processes = prepare_host(&load_workload(&arguments.workload)?, &options)?;
    let (count, directory) = (processes.len(), options.directory.display());
    console.print_notice(format_args!("prepared {directory}; this host runs {count} processes"));
    let documents =
        processes.iter().map(|(id, config)| json!({"name": id.to_string(), "config": config}));
    let commands = processes.iter().map(|(id, config)| {
        let action = if id.role == Role::Validator { " run" } else { "" };
        format!("quorumpay {}{action} --config {}", id.get_role_name(), config.display())
    });
    let document = json!({ "processes": Vec::from_iter(documents) });
    Ok(console.print_result(&document, Vec::from_iter(commands).join("\n"))?)
}
