//! `quorumpay status`.

use std::path::PathBuf;

use quorumpay_monitor::checkpoints::list_checkpoints;
use quorumpay_monitor::double_signing::{
    DoubleSigner, FAULT_BOUND_FINDING, exceeds_fault_bound, find_double_signers,
};
use quorumpay_monitor::latency::VoteLatencies;
use quorumpay_monitor::status::{NetworkStatus, ValidatorStatus, fetch_network_status};
use quorumpay_protocol::recovery::Phase;
use tokio::runtime::Runtime;

use super::checkpoint::CheckpointView;
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

/// The title and the width of each column after the name and the state.
const COLUMNS: [(&str, usize); 10] = [
    ("RELEASE", 7),
    ("RTT_MS", 7),
    ("VOTE_MS", 8),
    ("TAIL", 5),
    ("APPLIED", 12),
    ("LAG", 9),
    ("DEFERRED", 9),
    ("LOCKS", 8),
    ("PROOFS", 8),
    ("INCARNATION", 12),
];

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
    votes: &'a VoteLatencies,
    double_signers: Vec<DoubleSigner>,
    checkpoint: Option<CheckpointView>,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let network = super::committee::load_current_network(&arguments.network)?;
    let queries = async {
        tokio::join!(
            fetch_network_status(&network),
            VoteLatencies::fetch(&network),
            find_double_signers(&network, None),
            list_checkpoints(&network)
        )
    };
    let (mut status, votes, double_signers, checkpoints) = Runtime::new()?.block_on(queries);
    status.subtract_refusing(&votes);
    let checkpoint = checkpoints
        .unwrap_or_default()
        .first()
        .map(|newest| CheckpointView::from(newest.certificate.checkpoint));
    let mut findings = String::from_iter(double_signers.iter().map(|signer| format!("{signer}\n")));
    let is_unsafe = exceeds_fault_bound(&network, &double_signers);
    findings.extend(is_unsafe.then(|| format!("FAILED: {FAULT_BOUND_FINDING}\n")));
    findings.extend(checkpoint.iter().map(|newest| format!("newest checkpoint, {newest}\n")));
    findings.extend(describe_tail(&status, &votes));
    console.print_result(
        &Document { status: &status, votes: &votes, double_signers, checkpoint },
        format_args!("{}\n{findings}{}", format_table(&status, &votes), summarize_status(&status)),
    )?;
    match status.tolerated_failures {
        0.. if !is_unsafe => Ok(()),
        _ => Err(CommandError::from_printed_result(ErrorKind::VerificationFailed)),
    }
}

fn format_table(status: &NetworkStatus, votes: &VoteLatencies) -> String {
    let name_lengths = status.validators.iter().map(|validator| validator.name.chars().count());
    let width = name_lengths.max().unwrap_or(0).max("VALIDATOR".len());
    let format_row = |name: &str, state: &str, rest: &str| {
        format!("{:width$}  {state:12} {rest}\n", name.escape_debug().to_string())
    };
    let header = format_cells(COLUMNS.map(|(title, _)| Some(title.into())));
    let mut table = format_row("VALIDATOR", "STATE", &header);
    for (entry, vote) in status.validators.iter().zip(&votes.validators) {
        let ValidatorStatus { name, status, error, has_other_version, .. } = entry;
        table += &match status {
            None => {
                let state = if *has_other_version { "incompatible" } else { "unreachable" };
                format_row(name, state, error.as_deref().unwrap_or_default())
            }
            Some(status) => {
                let state = match status.phase {
                    Phase::Replaced => "replaced",
                    _ if status.is_disk_full => "disk full",
                    Phase::Checking => "checking",
                    Phase::Recovering => "recovering",
                    Phase::Active if vote.is_refusing => "refusing",
                    Phase::Active if status.is_catching_up => "catching up",
                    Phase::Active => "active",
                    Phase::Standby => "standby",
                    Phase::Duplicate => "duplicate",
                };
                let cells = format_cells([
                    entry.release.clone(),
                    entry.round_trip_us.map(format_latency),
                    vote.latency_us.map(format_latency),
                    vote.tail_share.map(format_share),
                    Some(status.applied_count.to_string()),
                    entry.lag.map(|lag| lag.to_string()),
                    Some(status.deferred_count.to_string()),
                    Some(status.lock_count.to_string()),
                    Some(status.proof_count.to_string()),
                    Some(status.incarnation.get_count().to_string()),
                ]);
                format_row(name, state, &cells)
            }
        };
    }
    table
}

fn format_cells(cells: [Option<String>; COLUMNS.len()]) -> String {
    let cells = cells.iter().map(|cell| cell.as_deref().unwrap_or("-"));
    Vec::from_iter(cells.zip(COLUMNS).map(|(cell, (_, width))| format!("{cell:>width$}"))).join(" ")
}

fn format_latency(latency_us: u32) -> String {
    format!("{:.1}", f64::from(latency_us) / 1000.0)
}

fn format_share(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}

/// Returns a line that names the validator that sets the tail latency, if one does.
fn describe_tail(status: &NetworkStatus, votes: &VoteLatencies) -> Option<String> {
    let index = usize::from(votes.tail_validator?);
    Some(format!(
        "{} sets the tail latency: its vote completed the quorum of {} of the slowest batches\n",
        status.validators[index].name.escape_debug(),
        format_share(votes.validators[index].tail_share?)
    ))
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
