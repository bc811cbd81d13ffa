//! `quorumpay checkpoint list`.

use std::path::PathBuf;

use quorumpay_monitor::checkpoints::list_checkpoints;
use quorumpay_protocol::ValidatorIndex;
use serde::Serialize;
use serde_json::json;
use tokio::runtime::Runtime;

use super::view::CheckpointView;
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

pub const NO_CHECKPOINT_MESSAGE: &str = "no validator holds a checkpoint; the first follows the first transfer within `checkpoint_interval_s`";

#[derive(clap::Args)]
pub struct Arguments {
    /// The network file.
    #[arg(long, value_name = "FILE", env = "QUORUMPAY_NETWORK")]
    network: PathBuf,
}

#[derive(Serialize)]
struct Entry {
    #[serde(flatten)]
    checkpoint: CheckpointView,
    holders: Vec<ValidatorIndex>,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let network = crate::commands::committee::load_current_network(&arguments.network)?;
    let listed = Runtime::new()?.block_on(list_checkpoints(&network));
    let listed = listed.map_err(|error| CommandError::new(ErrorKind::Unavailable, error))?;
    let entries = Vec::from_iter(listed.into_iter().map(|listed| Entry {
        checkpoint: listed.certificate.checkpoint.into(),
        holders: listed.holders,
    }));
    let lines = entries
        .iter()
        .map(|entry| format!("{}, at {} validators", entry.checkpoint, entry.holders.len()));
    let text = if entries.is_empty() {
        NO_CHECKPOINT_MESSAGE.into()
    } else {
        Vec::from_iter(lines).join("\n")
    };
    Ok(console.print_result(&json!({"checkpoints": entries}), text)?)
}
