//! Checks one configuration of the model.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser};
use quorumpay_model::{Config, Protocol, Search, check_model};

/// Checks that two transfers for one slot are never both certified, across disk losses.
///
/// Exits with 1 on a counterexample or an unreached reachability property.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    config: Config,
    /// The order in which states are visited.
    #[arg(long, value_enum, default_value_t = Search::DepthFirst)]
    search: Search,
    /// Number of search threads.
    #[arg(long = "threads", default_value_t = NonZeroUsize::MIN)]
    thread_count: NonZeroUsize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let protocol = Protocol::new(arguments.config)
        .unwrap_or_else(|error| Arguments::command().error(ErrorKind::InvalidValue, error).exit());

    let start_time = Instant::now();
    let outcome = check_model(protocol, arguments.search, arguments.thread_count);
    println!("{} states in {:.1?}", outcome.state_count, start_time.elapsed());

    if let Some(trace) = outcome.counterexample {
        println!("both transfers are certified after:");
        for (index, action) in trace.iter().enumerate() {
            println!("{:3}. {action}", index + 1);
        }
        return ExitCode::FAILURE;
    }
    println!("no state has two certificates");
    for name in &outcome.unreached_properties {
        println!("never reached: {name}");
    }
    if outcome.unreached_properties.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
