//! The command line of the simulator.

use std::{process::ExitCode, time::Instant};

use clap::Parser;
use quorumpay_simulator::{Report, run_seeds};

/// Simulates one network with faults for each seed, on all cores. RAYON_NUM_THREADS sets a limit.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1000)]
    seed_count: u64,
    /// Print every message, fault and log line. Seeds then run on one thread.
    #[arg(long)]
    trace: bool,
}

fn main() -> ExitCode {
    let Arguments { first_seed, seed_count, trace } = Arguments::parse();
    let Some(end) = first_seed.checked_add(seed_count) else {
        eprintln!("--first-seed {first_seed} plus --seed-count {seed_count} exceeds 64 bits");
        return ExitCode::FAILURE;
    };
    if trace {
        let format = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
        format.with_max_level(tracing::Level::DEBUG).log_internal_errors(false).init();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1);
        pool.build_global().expect("nothing has used the global pool");
    }
    let started_at = Instant::now();
    match run_seeds(first_seed..end) {
        Ok(Report { trace_hash, coverage }) => {
            let (duration, thread_count) = (started_at.elapsed(), rayon::current_num_threads());
            println!("{coverage}");
            println!("{seed_count} seeds passed in {duration:.1?} on {thread_count} threads");
            println!("trace hash: {trace_hash:016x}");
            ExitCode::SUCCESS
        }
        Err(failure) => {
            eprintln!("{failure}");
            ExitCode::FAILURE
        }
    }
}
