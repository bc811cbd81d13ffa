//! The command line of the simulator.

use std::{ops::Range, process::ExitCode, time::Instant};

use clap::Parser;
use quorumpay_simulator::{
    Report,
    overload::{Scenario, run_scenario},
    run_seeds,
};
use rayon::prelude::*;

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
    /// Simulate flow control instead: routers, gateways and a slow validator, with costs.
    #[arg(long)]
    overload: bool,
}

fn main() -> ExitCode {
    let Arguments { first_seed, seed_count, trace, overload } = Arguments::parse();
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
    if overload {
        return run_overload_seeds(first_seed..end);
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

fn run_overload_seeds(seeds: Range<u64>) -> ExitCode {
    let run_seed = |seed| {
        let scenario = Scenario::draw(seed);
        let measurements = run_scenario(&scenario);
        let verdict = if measurements.is_within_limits() { "passed" } else { "FAILED" };
        println!("{verdict}: {scenario:?}\n    {measurements}");
        measurements
    };
    let results: Vec<_> = seeds.into_par_iter().map(run_seed).collect();
    let passed_count = results.iter().filter(|each| each.is_within_limits()).count();
    println!(
        "{passed_count} of {} seeds passed; lowest goodput {:.1}%, highest vote amplification {:.3}, longest recovery {:.1?}",
        results.len(),
        100.0 * results.iter().map(|each| each.goodput_ratio).fold(f64::INFINITY, f64::min),
        results.iter().map(|each| each.vote_amplification).fold(0.0, f64::max),
        results.iter().map(|each| each.recovery_time).max().unwrap_or_default(),
    );
    if passed_count == results.len() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
