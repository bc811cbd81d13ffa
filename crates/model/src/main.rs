//! Checks one configuration of a model.

use std::fmt::Display;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser, Subcommand};
use quorumpay_model::checkpoint::{SigningModel, check_signing};
use quorumpay_model::pruning::{PruningModel, check_pruning};
use quorumpay_model::{Config, ConfigError, Outcome, Protocol, Scenario, Search, check_model};

/// Checks that conflicting requests for one slot are never both certified, across disk losses.
///
/// Exits with 1 on a counterexample or an unreached reachability property.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    config: Config,
    #[command(flatten)]
    scenario: Scenario,
    /// The order in which states are visited.
    #[arg(long, global = true, value_enum, default_value_t = Search::DepthFirst)]
    search: Search,
    /// Number of search threads.
    #[arg(long = "threads", global = true, default_value_t = NonZeroUsize::MIN)]
    thread_count: NonZeroUsize,
}

#[derive(Subcommand)]
enum Command {
    /// Checks that one of two certified checkpoints includes the other, across disk losses.
    Checkpoint(SigningModel),
    /// Checks that pruning and installing checkpoints hide no transfer from a recovery.
    Pruning(PruningModel),
}

fn main() -> ExitCode {
    run_check(Arguments::parse())
        .unwrap_or_else(|error| Arguments::command().error(ErrorKind::InvalidValue, error).exit())
}

fn run_check(arguments: Arguments) -> Result<ExitCode, ConfigError> {
    let Arguments { command, config, scenario, search, thread_count } = arguments;
    let start_time = Instant::now();
    Ok(match command {
        Some(Command::Checkpoint(model)) => {
            print_outcome(check_signing(model, search, thread_count), start_time)
        }
        Some(Command::Pruning(model)) => {
            print_outcome(check_pruning(model, search, thread_count), start_time)
        }
        None => {
            let protocol = Protocol::with_scenario(config, scenario)?;
            print_outcome(check_model(protocol, search, thread_count), start_time)
        }
    })
}

fn print_outcome(outcome: Outcome<impl Display>, start_time: Instant) -> ExitCode {
    println!("{} states in {:.1?}", outcome.state_count, start_time.elapsed());
    if let Some((invariant, trace)) =
        outcome.violated_invariant.zip(outcome.counterexample.as_ref())
    {
        println!("\"{invariant}\" is violated after:");
        for (index, action) in trace.iter().enumerate() {
            println!("{:3}. {action}", index + 1);
        }
        return ExitCode::FAILURE;
    }
    println!("no state violates an invariant");
    for name in &outcome.unreached_properties {
        println!("never reached: {name}");
    }
    if outcome.is_success() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
