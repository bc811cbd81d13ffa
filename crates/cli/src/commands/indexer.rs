//! `quorumpay indexer`.

use std::path::PathBuf;

use anyhow::Context;
use quorumpay_indexer::{Config, initialize_store};
use quorumpay_protocol::Network;

use super::exporter::InitArguments;
use crate::{console::Console, error::CommandResult};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The indexer's configuration file.
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create the store, once, before the first start.
    Init(InitArguments),
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let Some(Command::Init(arguments)) = arguments.command else {
        let path = arguments.config.expect("`--config` is required without a subcommand");
        return Ok(quorumpay_indexer::run(Config::load(&path)?)?);
    };
    let config = Config::load(&arguments.config)?;
    let network = Network::load(&config.network).context("configuration key `network`")?;
    initialize_store(&config, &network, arguments.adopt)?;
    arguments.print_result(console, &config.data_directory.display().to_string())
}
