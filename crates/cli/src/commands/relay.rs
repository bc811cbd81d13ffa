//! `quorumpay relay`.

use std::path::PathBuf;

use quorumpay_relay::Config;

use crate::error::CommandResult;

#[derive(clap::Args)]
pub struct Arguments {
    /// The relay's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    Ok(quorumpay_relay::run(Config::load(&arguments.config)?)?)
}
