//! One module for each command, with an `Arguments` type and a `run` function.

mod completions;
mod gateway;
mod relay;
mod validator;

use crate::{console::Console, error::CommandResult};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the relay that starts one validator and keeps it current.
    Relay(relay::Arguments),
    /// Initialize, run, back up or restore a validator.
    Validator(validator::Arguments),
    /// Run a gateway, which batches clients' transfers and collects their certificates.
    Gateway(gateway::Arguments),
    /// Print a shell completion script.
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self, console: Console) -> CommandResult {
        match self {
            Self::Relay(arguments) => relay::run(arguments),
            Self::Validator(arguments) => validator::run(arguments, console),
            Self::Gateway(arguments) => gateway::run(arguments),
            Self::Completions(arguments) => completions::run(arguments, console),
        }
    }
}
