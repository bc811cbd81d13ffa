//! `quorumpay status`.

use std::path::PathBuf;

use quorumpay_monitor::checkpoints::list_checkpoints;
use quorumpay_monitor::double_signing::{
    DoubleSigner, FAULT_BOUND_FINDING, exceeds_fault_bound, find_double_signers,
};
use quorumpay_monitor::status::{NetworkStatus, ValidatorStatus, fetch_network_status};
use quorumpay_protocol::recovery::Phase;
use tokio::runtime::Runtime;

use super::checkpoint::CheckpointView;
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The network file.
    #[arg(long, value_name = "FILE", env = "QUORUMPAY_NETWORK")]
    network: PathBuf,
}

#[derive(serde::Serialize)]
struct Document<'a> {
    #[serde(flatten)]
    status: &'a NetworkStatus,
    double_signers: Vec<DoubleSigner>,
    checkpoint: Option<CheckpointView>,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let network = super::committee::load_current_network(&arguments.network)?;
    let queries = async {
        tokio::join!(
            fetch_network_status(&network),
            find_double_signers(&network, None),
            list_checkpoints(&network)
        )
    };
    let (status, double_signers, checkpoints) = Runtime::new()?.block_on(queries);
    let checkpoint = checkpoints
        .unwrap_or_default()
        .first()
        .map(|newest| CheckpointView::from(newest.certificate.checkpoint));
    let mut findings = String::from_iter(double_signers.iter().map(|signer| format!("{signer}\n")));
    let is_unsafe = exceeds_fault_bound(&network, &double_signers);
    findings.extend(is_unsafe.then(|| format!("FAILED: {FAULT_BOUND_FINDING}\n")));
    findings.extend(checkpoint.iter().map(|newest| format!("newest checkpoint, {newest}\n")));
    console.print_result(
        &Document { status: &status, double_signers, checkpoint },
        format_args!("{}\n{findings}{}", format_table(&status), summarize_status(&status)),
    )?;
    match status.tolerated_failures {
        0.. if !is_unsafe => Ok(()),
        _ => Err(CommandError::from_printed_result(ErrorKind::VerificationFailed)),
    }
}

fn format_table(status: &NetworkStatus) -> String {
    let name_lengths = status.validators.iter().map(|validator| validator.name.chars().count());
    let width = name_lengths.max().unwrap_or(0).max("VALIDATOR".len());
    let format_row = |name: &str, state: &str, rest: &str| {
        format!("{:width$}  {state:12} {rest}\n", name.escape_debug().to_string())
    };
    let header = ["APPLIED", "LAG", "DEFERRED", "LOCKS", "PROOFS", "INCARNATION"];
    let mut table = format_row("VALIDATOR", "STATE", &format_cells(header));
    for ValidatorStatus { name, status, error, has_other_version, lag, .. } in &status.validators {
        table += &match status {
            None => {
                let state = if *has_other_version { "incompatible" } else { "unreachable" };
                format_row(name, state, error.as_deref().unwrap_or_default())
            }
            Some(status) => {
                let state = match status.phase {
                    _ if status.is_disk_full => "disk full",
                    Phase::Checking => "checking",
                    Phase::Recovering => "recovering",
                    Phase::Active if status.is_catching_up => "catching up",
                    Phase::Active => "active",
                    Phase::Standby => "standby",
                    Phase::Duplicate => "duplicate",
                    Phase::Replaced => "replaced",
                };
                let cells = format_cells([
                    status.applied_count,
                    lag.unwrap_or(0),
                    status.deferred_count,
                    status.lock_count,
                    status.proof_count,
                    status.incarnation.get_count().into(),
                ]);
                format_row(name, state, &cells)
            }
        };
    }
    table
}

fn format_cells(cells: [impl std::fmt::Display; 6]) -> String {
    cells.map(|cell| format!("{cell:>11}")).join(" ")
}

/// Describes the distance from the quorum in one line.
pub(super) fn summarize_status(status: &NetworkStatus) -> String {
    let NetworkStatus { voting_count, quorum, .. } = status;
    let other_count = status.validators.iter().filter(|entry| entry.has_other_version).count();
    let margin = match status.tolerated_failures {
        ..0 if other_count >= *quorum => format!(
            "{other_count} speak another protocol version, so run `status` of their release"
        ),
        ..0 if other_count > 0 => {
            format!("payments have stopped, and {other_count} speak another protocol version")
        }
        ..0 => "payments have stopped".into(),
        0 => "the network cannot take another failure".into(),
        1 => "the network can take 1 more failure".into(),
        count => format!("the network can take {count} more failures"),
    };
    let validator_count = status.validators.len();
    format!("{voting_count} of {validator_count} validators vote, {quorum} are a quorum: {margin}")
}
