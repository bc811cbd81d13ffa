//! `quorumpay webhooks`.

use std::path::PathBuf;

use quorumpay_wallet::WalletDirectory;
use quorumpay_webhooks::{Config, initialize_outboxes};
use serde_json::json;

use super::wallet::read_key;
use crate::{console::Console, error::CommandResult};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The configuration file, which names the accounts and the endpoints.
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Store where each new endpoint starts, and the addresses of each outbox of 0.5.0. With `start = "latest"`, it skips the earlier payments.
    Init {
        /// The configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let path = match &arguments.command {
        Some(Command::Init { config }) => config,
        None => arguments.config.as_ref().expect("`--config` is required without a subcommand"),
    };
    let config = Config::load(path)?;
    let directory = config.wallet.as_ref().map(WalletDirectory::open).transpose()?;
    let key = directory.as_ref().map(read_key).transpose()?;
    if arguments.command.is_none() {
        return Ok(quorumpay_webhooks::run(config, key)?);
    }
    let names = initialize_outboxes(&config, key)?;
    let text = format!("initialized the endpoints {names:?}");
    Ok(console.print_result(&json!({ "endpoints": names }), text)?)
}
