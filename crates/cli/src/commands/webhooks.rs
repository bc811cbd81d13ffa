//! `quorumpay webhooks`.

use std::path::PathBuf;

use quorumpay_wallet::WalletDirectory;
use quorumpay_webhooks::Config;

use super::wallet::read_key;
use crate::error::CommandResult;

#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file, which names the accounts and the endpoints.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let config = Config::load(&arguments.config)?;
    let directory = config.wallet.as_ref().map(WalletDirectory::open).transpose()?;
    let key = directory.as_ref().map(read_key).transpose()?;
    Ok(quorumpay_webhooks::run(config, key)?)
}
