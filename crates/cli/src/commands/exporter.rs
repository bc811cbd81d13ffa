//! `quorumpay exporter`.

use std::{fmt::Write, path::PathBuf};

use quorumpay_export::{Config, Discontinuity, ExportSummary, initialize_store, verify_export};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::{console::Console, error::CommandResult};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create the store, once, before the first start.
    Init(InitArguments),
    /// Copy a validator's records and checkpoints to a directory or an S3-compatible store.
    Run(ConfigArgument),
    /// Verify every exported record and checkpoint, and list where records may be missing.
    Verify(ConfigArgument),
}

#[derive(clap::Args)]
pub struct ConfigArgument {
    /// The exporter's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Args)]
pub struct InitArguments {
    /// The configuration file.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Keep the existing store, which precedes release 0.5.0, or replaces one that is lost for good.
    #[arg(long)]
    pub adopt: bool,
}

impl InitArguments {
    pub fn print_result(&self, console: Console, location: &str) -> CommandResult {
        let verb = if self.adopt { "adopted" } else { "created" };
        let result = json!({ "location": location, "is_adopted": self.adopt });
        Ok(console.print_result(&result, format!("{verb} the store {location}"))?)
    }
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    match arguments {
        Arguments::Init(arguments) => {
            let config = Config::load(&arguments.config)?;
            Runtime::new()?.block_on(initialize_store(&config, arguments.adopt))?;
            arguments.print_result(console, &config.store.location)
        }
        Arguments::Run(argument) => Ok(quorumpay_export::run(&Config::load(&argument.config)?)?),
        Arguments::Verify(argument) => {
            let summary = verify_export(&Config::load(&argument.config)?)?;
            Ok(console.print_result(&summary, describe_summary(&summary))?)
        }
    }
}

fn describe_summary(summary: &ExportSummary) -> String {
    let ExportSummary { segment_count, transfer_count, checkpoint_count, .. } = summary;
    let mut text = format!(
        "verified {transfer_count} transfers in {segment_count} segments, and {checkpoint_count} checkpoints"
    );
    for Discontinuity { segment_number, previous_end, start, end, .. } in &summary.discontinuities {
        write!(
            text,
            "\nrecords may be missing at segment {segment_number}: the previous one ends at archive \
             position {previous_end}, and it starts at {start} and is continuous from {end}"
        )
        .expect("writing to a string cannot fail");
    }
    text
}
