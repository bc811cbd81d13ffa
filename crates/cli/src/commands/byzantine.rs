//! `quorumpay byzantine`.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use quorumpay_harness::{
    byzantine::{self, Schedule},
    workload::Behavior,
};
use quorumpay_validator::Config;

use crate::error::CommandResult;

#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file, as for `validator run`.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// sign_everything, refuse_everything, random_votes, invalid_signatures, false_reads,
    /// false_history, slow or mixed.
    #[arg(long, required_unless_present = "behavior_file")]
    behavior: Option<Behavior>,
    /// Be honest until this time, in seconds since the Unix epoch [default: now].
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u32>,
    /// Be honest again this long after the start [default: never].
    #[arg(long, value_name = "SECONDS")]
    duration: Option<u32>,
    /// Follow the behavior that this file names, and be honest while it names none.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["behavior", "start_at", "duration"])]
    behavior_file: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { config, behavior, start_at, duration, behavior_file } = arguments;
    let to_duration = |seconds: u32| Duration::from_secs(seconds.into());
    let interval = behavior.map(|behavior| Schedule::Interval {
        behavior,
        start: start_at.map_or_else(SystemTime::now, |seconds| UNIX_EPOCH + to_duration(seconds)),
        duration: duration.map(to_duration),
    });
    let schedule = interval.or(behavior_file.map(Schedule::File));
    let schedule = schedule.expect("the parser requires --behavior or --behavior-file");
    Ok(byzantine::run(Config::load(&config)?, schedule)?)
}
