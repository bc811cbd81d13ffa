//! The steps of a key change that reach the validators.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use futures::future::join_all;
use quorumpay_client::{ValidatorConnection, fetch_key_changes};
use quorumpay_monitor::{
    latency::VoteLatencies,
    status::{is_voting, request_status},
};
use quorumpay_protocol::{Committee, KeyChange, KeyId, Network, ValidatorIndex};
use serde::Serialize;
use serde_json::json;
use tokio::{runtime::Runtime, time::timeout};

use super::{NetworkArgument, proposal::load_proposal};
use crate::{
    approval_files::load_approvals,
    commands::genesis::write_network_file,
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

const VALIDATOR_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct SubmitArguments {
    #[command(flatten)]
    file: NetworkArgument,
    /// The file that `committee propose` has written.
    #[arg(long, value_name = "FILE")]
    proposal: PathBuf,
    /// The files that `committee approve` has written, of at least a quorum of seats.
    #[arg(value_name = "APPROVAL", required = true)]
    approvals: Vec<PathBuf>,
    /// Submit although fewer than a quorum of the other seats vote. Payments then stop until the new key runs on
    /// the old holder's directories and watermark, or those seats return.
    #[arg(long)]
    force: bool,
}

#[derive(Serialize)]
struct SeatStatus {
    seat: ValidatorIndex,
    name: String,
    endpoint: String,
    public_key: String,
    key_version: String,
    /// The validators that have answered, and know this key.
    stored_count: usize,
    is_voting: bool,
}

/// What one validator has answered.
struct Answer {
    keys: Vec<KeyId>,
    is_voting: bool,
}

pub fn submit_change(arguments: &SubmitArguments, console: Console) -> CommandResult {
    let (network, runtime) = (Network::load(&arguments.file.network)?, Runtime::new()?);
    let answers = runtime.block_on(ask_validators(&network));
    let (committee, proposal) =
        (network.get_committee(), load_proposal(&network, &arguments.proposal)?);
    let (id, digest) = (proposal.compute_key_id(), proposal.compute_digest(committee));
    let approvals = load_approvals(&network, &digest, &arguments.approvals)?;
    // The old holder is reachable only with the keys from before the change.
    let previous = Network::new(network.build_current_file())?;
    committee
        .add_key_change(&KeyChange { proposal, approvals })
        .map_err(|error| CommandError::new(ErrorKind::VerificationFailed, error))?;
    if id.version > previous.get_committee().get_key_version(id.seat) && !arguments.force {
        let votes = runtime.block_on(VoteLatencies::fetch(&previous));
        require_reporters(committee, &answers, &votes, id.seat)?;
    }
    let changes = committee.list_required_changes([id]);
    let send_changes = async |seat| {
        let (connection, _) = ValidatorConnection::connect_to_holder(&previous, seat, None).await?;
        Ok(connection.submit_key_changes(&changes).await?)
    };
    let mut stored_count = 0;
    for (seat, result) in
        committee.iter_indexes().zip(runtime.block_on(run_for_all(&network, send_changes)))
    {
        match result {
            Ok(()) => stored_count += 1,
            Err(error) => console.print_notice(format_args!("validator {seat}: {error:#}")),
        }
    }
    let text = format!("{stored_count} of {} validators store {id}", committee.get_size());
    if stored_count <= committee.get_max_faulty() {
        let message = format!("{text}, so it may not spread; repeat this command");
        return Err(CommandError::new(ErrorKind::Unavailable, message));
    }
    let document = json!({
        "seat": id.seat, "key_version": id.version.to_string(), "stored_count": stored_count,
    });
    Ok(console.print_result(&document, text)?)
}

/// Fails unless the seats other than `changed_seat` suffice for payments and for its new holder's recovery.
fn require_reporters(
    committee: &Committee,
    answers: &[Option<Answer>],
    votes: &VoteLatencies,
    changed_seat: ValidatorIndex,
) -> CommandResult {
    let is_missing = |seat: &ValidatorIndex| {
        let index = usize::from(*seat);
        let is_voting = answers[index].as_ref().is_some_and(|own| own.is_voting)
            && !votes.validators.get(index).is_some_and(|vote| vote.is_refusing);
        *seat != changed_seat && !is_voting
    };
    let missing = Vec::from_iter(committee.iter_indexes().filter(is_missing).map(|seat| seat.0));
    let (voting_count, quorum) = (committee.get_size() - 1 - missing.len(), committee.get_quorum());
    if voting_count < quorum {
        let message = format!(
            "nothing was submitted, because the change of seat {changed_seat} would stop payments: \
             {voting_count} other seats vote, expected {quorum}. Wait for the seats {missing:?}"
        );
        return Err(CommandError::new(ErrorKind::Unavailable, message));
    }
    Ok(())
}

pub fn update_file(path: &Path, console: Console) -> CommandResult {
    let network = Network::load(path)?;
    let answers = require_answers(&network);
    let change_count = network.get_committee().count_key_changes();
    let added_count = change_count - network.get_file().key_changes.len().min(change_count);
    if added_count > 0 {
        write_network_file(path, &Network::new(network.build_current_file())?)?;
    }
    // The changes prove themselves, and a repeated command need not download them again.
    answers?;
    let document = json!({ "change_count": change_count, "added_count": added_count });
    let text = format!("key changes in {}: {change_count}, new: {added_count}", path.display());
    Ok(console.print_result(&document, text)?)
}

pub fn print_status(path: &Path, console: Console) -> CommandResult {
    let network = Network::load(path)?;
    let (committee, answers) = (network.get_committee(), require_answers(&network)?);
    let entries = committee.iter_indexes().zip(network.list_validators()).zip(&answers);
    let seats = Vec::from_iter(entries.map(|((seat, entry), answer)| {
        let id = KeyId { seat, version: committee.get_key_version(seat) };
        let has_key = |answer: &&Answer| id.version.get_counter() == 0 || answer.keys.contains(&id);
        SeatStatus {
            seat,
            name: entry.name,
            endpoint: entry.endpoint,
            public_key: hex::encode(entry.public_key),
            key_version: id.version.to_string(),
            stored_count: answers.iter().flatten().filter(has_key).count(),
            is_voting: answer.as_ref().is_some_and(|answer| answer.is_voting),
        }
    }));
    let mut text = format!("seat  {:<10}  stored by  voting  {:<16}  operator", "version", "key");
    for SeatStatus { seat, name, endpoint, public_key, key_version, stored_count, is_voting } in
        &seats
    {
        let (voting, key_prefix) = (if *is_voting { "yes" } else { "no" }, &public_key[..16]);
        text += &format!(
            "\n{seat:>4}  {key_version:<10}  {stored_count:>9}  {voting:<6}  {key_prefix}  {name:?} at {endpoint}"
        );
    }
    Ok(console.print_result(&json!({ "seats": seats }), text)?)
}

/// Fails unless an honest validator is among those that answer.
fn require_answers(network: &Network) -> CommandResult<Vec<Option<Answer>>> {
    let answers = Runtime::new()?.block_on(ask_validators(network));
    let (answer_count, max_faulty) =
        (answers.iter().flatten().count(), network.get_committee().get_max_faulty());
    if answer_count <= max_faulty {
        let message =
            format!("{answer_count} validators have answered, expected over {max_faulty}");
        return Err(CommandError::new(ErrorKind::Unavailable, message));
    }
    Ok(answers)
}

/// Adds every validator's changes to `network`, and returns each one's answer.
async fn ask_validators(network: &Network) -> Vec<Option<Answer>> {
    fetch_key_changes(network).await;
    let ask_validator = async |seat| {
        let (connection, is_replaced) =
            ValidatorConnection::connect_to_holder(network, seat, None).await?;
        connection.fetch_key_changes(network).await?;
        let keys = connection.list_changed_keys().await?.unwrap_or_default();
        let is_voting = !is_replaced && is_voting(&request_status(&connection).await?);
        Ok(Answer { keys, is_voting })
    };
    run_for_all(network, ask_validator).await.into_iter().map(Result::ok).collect()
}

async fn run_for_all<T>(
    network: &Network,
    run_request: impl AsyncFn(ValidatorIndex) -> anyhow::Result<T>,
) -> Vec<anyhow::Result<T>> {
    let run_with_timeout = async |seat| {
        let result = timeout(VALIDATOR_TIMEOUT, run_request(seat)).await;
        result.with_context(|| format!("no answer within {VALIDATOR_TIMEOUT:?}"))?
    };
    join_all(network.get_committee().iter_indexes().map(run_with_timeout)).await
}
