//! `quorumpay indexer`.

use std::path::PathBuf;

use quorumpay_indexer::Config;

use crate::error::CommandResult;

#[derive(clap::Args)]
pub struct Arguments {
    /// The indexer's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    Ok(quorumpay_indexer::run(Config::load(&arguments.config)?)?)
}
