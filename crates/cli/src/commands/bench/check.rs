//! `quorumpay bench check`.

use std::path::PathBuf;

use quorumpay_harness::history::{check_history, read_history};

use super::input::reject_input;
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The files that `--history` wrote, one for each shard of the run.
    #[arg(required = true, value_name = "HISTORY")]
    histories: Vec<PathBuf>,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let mut entries = Vec::new();
    for path in &arguments.histories {
        read_history(path, &mut entries).map_err(reject_input)?;
    }
    let verdict = check_history(&entries).map_err(reject_input)?;
    console.print_result(&verdict, &verdict)?;
    match verdict.violations.is_empty() {
        true => Ok(()),
        false => Err(CommandError::from_printed_result(ErrorKind::VerificationFailed)),
    }
}
