//! One module for each command, with an `Arguments` type and a `run` function.

mod completions;

use crate::{console::Console, error::CommandResult};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell completion script.
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self, console: Console) -> CommandResult {
        match self {
            Self::Completions(arguments) => completions::run(arguments, console),
        }
    }
}
