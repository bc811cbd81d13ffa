//! `quorumpay checkpoint verify`.

use std::path::PathBuf;

use quorumpay_protocol::Network;
use rayon::prelude::*;
use serde_json::json;

use super::{
    files::{open_checkpoint, report_invalid, verify_proof},
    view::{CheckpointView, RowView},
};
use crate::{console::Console, error::CommandResult};

#[derive(clap::Args)]
pub struct Arguments {
    /// A proof from `checkpoint export --account`, or a `checkpoint.*` file of a validator.
    file: PathBuf,
    /// The network file.
    #[arg(long, value_name = "FILE", env = "QUORUMPAY_NETWORK")]
    network: PathBuf,
}

pub fn run(Arguments { file: path, network }: Arguments, console: Console) -> CommandResult {
    let network = Network::load(&network)?;
    let (checkpoint, account) = match verify_proof(&network, &path)? {
        Some((checkpoint, row)) => (checkpoint, Some(RowView::new(&network, &row))),
        None => {
            let file = open_checkpoint(&network, &path)?;
            let indexes = (0..file.get_checkpoint().get_chunk_count()).into_par_iter();
            indexes
                .try_for_each(|index| file.read_rows(index).map(drop))
                .map_err(|error| report_invalid(&path, error))?;
            (*file.get_checkpoint(), None)
        }
    };
    let checkpoint = CheckpointView::from(checkpoint);
    let account_line = account.as_ref().map(|account| format!("\n{account}")).unwrap_or_default();
    let document = json!({"valid": true, "checkpoint": checkpoint, "account": account});
    Ok(console.print_result(&document, format_args!("valid: {checkpoint}{account_line}"))?)
}
