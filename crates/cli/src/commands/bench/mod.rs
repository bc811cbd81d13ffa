//! `quorumpay bench`.

mod check;
mod input;
mod load;
mod merge;
mod output;
mod prepare;
mod wallet_service;

use crate::{console::Console, error::CommandResult};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    load: load::Arguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write one host's genesis, network file, keys and configurations for a list of addresses.
    Prepare(prepare::Arguments),
    /// Merge the results of all shards into one report, and audit the validators.
    Merge(merge::Arguments),
    /// Print a JSON report, and write it as HTML or SVG.
    Render(output::RenderArguments),
    /// Test a recorded history against each invariant.
    Check(check::Arguments),
    /// Measure a wallet service on a local cluster.
    WalletService(wallet_service::Arguments),
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    match arguments.command {
        None => load::run(arguments.load, console),
        Some(Command::Prepare(arguments)) => prepare::run(arguments, console),
        Some(Command::Merge(arguments)) => merge::run(arguments, console),
        Some(Command::Render(arguments)) => output::render_report(arguments, console),
        Some(Command::Check(arguments)) => check::run(arguments, console),
        Some(Command::WalletService(arguments)) => wallet_service::run(arguments, console),
    }
}
