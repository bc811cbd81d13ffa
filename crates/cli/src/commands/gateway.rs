//! `quorumpay gateway`.

use std::path::PathBuf;

use quorumpay_gateway::Config;

use crate::error::CommandResult;

#[derive(clap::Args)]
pub struct Arguments {
    /// The gateway's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    Ok(quorumpay_gateway::run(Config::load(&arguments.config)?)?)
}
