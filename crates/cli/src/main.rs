//! The `quorumpay` binary. Each command is one module of [`commands`].
//!
//! `main` starts no async runtime: a command builds the runtime and the threads that it needs.

#![warn(clippy::print_stdout, clippy::print_stderr)] // They panic on a closed pipe; use `Console`.

mod allocator;
mod approval_files;
mod commands;
mod console;
mod error;
mod output_file;
mod prompt;
#[cfg(all(test, feature = "testnet"))]
mod reference;
mod text;

use std::{process::ExitCode, thread, time::Duration};

use clap::{Parser, error::ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand};

use crate::{
    commands::Command,
    console::Console,
    error::{CommandError, ErrorKind},
};

const ERROR_MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// A payment network whose validators settle transfers in parallel, without consensus.
#[derive(Parser)]
#[command(name = "quorumpay", version)]
struct Arguments {
    /// Print the result, or the error, as one JSON document on standard output.
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    allocator::configure_allocator();
    let (console, result) = match Arguments::try_parse() {
        Ok(Arguments { json, command }) => {
            let console = Console { is_json: json };
            (console, command.run(console))
        }
        Err(error) if error.use_stderr() => {
            let is_json = std::env::args_os().any(|word| word == "--json");
            if !is_json && error.kind() == DisplayHelpOnMissingArgumentOrSubcommand {
                error.exit();
            }
            let message = error.to_string();
            let message = message.trim_start_matches("error: ").trim_end();
            (Console { is_json }, Err(CommandError::new(ErrorKind::Usage, message)))
        }
        Err(error) => error.exit(),
    };
    result.map_or_else(|error| report_error(error, console), |()| ExitCode::SUCCESS)
}

/// A server must exit although the reader of its logs is stalled.
fn report_error(error: CommandError, console: Console) -> ExitCode {
    _ = thread::Builder::new().spawn(|| {
        thread::sleep(ERROR_MESSAGE_TIMEOUT);
        std::process::exit(ErrorKind::Other as i32)
    });
    error.report(console)
}
