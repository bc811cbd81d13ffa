//! `quorumpay demo`. Every figure that it prints is a result of the run, and it fails if a promise
//! does not hold.

mod printer;
mod scenario;

use std::time::Instant;

use anyhow::{Context, Result, bail};
use quorumpay_service::wait_for_shutdown;
use serde_json::json;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use self::{printer::StepPrinter, scenario::run_scenario};
use super::devnet::build_validator_count_parser;
use crate::{console::Console, error::CommandResult};

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of validators.
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = build_validator_count_parser())]
    validators: usize,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let start = Instant::now();
    let directory = TempDir::with_prefix("quorumpay-demo-").context("cannot create a directory")?;
    let mut printer = StepPrinter::new(console);
    let run_until_signal = async {
        tokio::select! {
            biased;
            () = wait_for_shutdown() => bail!("the demo was interrupted"),
            result = run_scenario(directory.path(), arguments.validators, &mut printer) => result,
        }
    };
    let result: Result<()> = Runtime::new()?.block_on(run_until_signal);
    result?;
    let duration_s = start.elapsed().as_secs_f64();
    let text = format!(
        "\nFinished in {duration_s:.1} s. For a network that keeps running: quorumpay devnet \
         --directory devnet"
    );
    let document = json!({ "duration_s": duration_s, "steps": printer.into_steps() });
    Ok(console.print_result(&document, text)?)
}
