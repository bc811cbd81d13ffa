//! The offline steps of a key change: its proposal, and each operator's approval.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use quorumpay_protocol::{Hash, KeyId, KeyProposal, Network, ValidatorIndex};
use quorumpay_service::{create_private_file, load_or_generate_key_file, load_toml};

use super::NetworkArgument;
use crate::{
    approval_files::{ApproverArguments, load_validator_key},
    commands::genesis::check_endpoint,
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::{check_output_path, write_output_file},
};

#[derive(clap::Args)]
pub struct ProposeArguments {
    #[command(flatten)]
    file: NetworkArgument,
    /// The validator's index in the network file.
    #[arg(long, value_name = "INDEX")]
    seat: u8,
    /// The new validator key. The file is created unless it exists.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The name of a new operator.
    #[arg(long)]
    name: Option<String>,
    /// Where clients reach the new holder, if the seat moves.
    #[arg(long, value_name = "HOST:PORT")]
    endpoint: Option<String>,
    /// The proposal file to write. It ends in .proposal, and holds no secret.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct ApproveArguments {
    #[command(flatten)]
    approver: ApproverArguments,
    /// The file that `committee propose` has written.
    #[arg(long, value_name = "FILE")]
    proposal: PathBuf,
    /// Where this operator records each key version that it approves. Always use the same one
    /// [default: the directory of --validator-key]
    #[arg(long, value_name = "DIRECTORY")]
    record_directory: Option<PathBuf>,
}

pub fn write_proposal(arguments: ProposeArguments, console: Console) -> CommandResult {
    let ProposeArguments { file, seat, key, name, endpoint, output } = arguments;
    let report_invalid = |error| CommandError::new(ErrorKind::InvalidInput, error);
    // A mistyped path must not replace a key file.
    if output.extension().is_none_or(|extension| extension != "proposal") {
        let error = anyhow::anyhow!("--output {} must end in .proposal", output.display());
        return Err(report_invalid(error));
    }
    check_output_path(&output)?;
    let (network, seat) = (Network::load(&file.network)?, ValidatorIndex(seat));
    let committee = network.get_committee();
    let counter = committee.get_key_version(seat).get_counter().checked_add(1);
    let counter = counter.context("the seat has used the highest key version")?;
    let key = load_or_generate_key_file(&key)?;
    let proposal = KeyProposal::sign(committee, seat, counter, &key, name, endpoint);
    check_proposal(&network, &proposal).map_err(report_invalid)?;
    write_output_file(&output, toml::to_string(&proposal)?)?;
    let text = format!("{}\nwrote {}", describe_proposal(&network, &proposal), output.display());
    Ok(console.print_result(&proposal, text)?)
}

pub fn approve_proposal(arguments: &ApproveArguments, console: Console) -> CommandResult {
    let network = Network::load(&arguments.approver.network)?;
    let proposal = load_proposal(&network, &arguments.proposal)?;
    console.print_notice(describe_proposal(&network, &proposal));
    let digest = proposal.compute_digest(network.get_committee());
    let key_path = &arguments.approver.validator_key;
    load_validator_key(&network, key_path)?;
    let directory = arguments.record_directory.clone().unwrap_or(key_path.with_file_name(""));
    record_approval(&directory, proposal.compute_key_id(), &digest)?;
    arguments.approver.write_approval(&network, &digest, console)
}

/// Durably binds `id` to `digest`, and fails if it is bound to another. A proposer finds two keys with one version
/// in about 300 attempts, and validators that store different ones refuse each other's reports for ever. Two
/// quorums of approvers share an honest one, which refuses the second proposal here.
fn record_approval(directory: &Path, id: KeyId, digest: &Hash) -> CommandResult {
    let path = directory.join(format!("approved-{}-{}", id.seat, id.version));
    let text = hex::encode(digest);
    let is_same_proposal = match create_private_file(&path, &text) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            fs::read(&path).map(|recorded| recorded == text.as_bytes())
        }
        result => result.map(|()| true),
    };
    let describe_failure =
        || format!("cannot record the approval in {}; see --record-directory", path.display());
    if !is_same_proposal.with_context(describe_failure)? {
        let message = format!(
            "{} records the approval of another proposal for {id}, and two would split the \
             network; ask for a proposal with another key",
            path.display()
        );
        return Err(CommandError::new(ErrorKind::VerificationFailed, message));
    }
    Ok(())
}

/// Reads a proposal that would give its seat a new current key, or has done so.
pub fn load_proposal(network: &Network, path: &Path) -> CommandResult<KeyProposal> {
    let proposal = load_toml("proposal file", path)
        .map_err(|error| CommandError::new(ErrorKind::InvalidInput, error))?;
    check_proposal(network, &proposal).map_err(|error| {
        let message = format!("proposal file {}: {error:#}", path.display());
        CommandError::new(ErrorKind::VerificationFailed, message)
    })?;
    Ok(proposal)
}

fn check_proposal(network: &Network, proposal: &KeyProposal) -> anyhow::Result<()> {
    let (committee, id) = (network.get_committee(), proposal.compute_key_id());
    proposal.verify(committee)?;
    proposal.endpoint.as_deref().map(check_endpoint).transpose()?;
    match committee.find_key(&proposal.public_key) {
        Some(used) if used == id && id.version == committee.get_key_version(id.seat) => {
            return Ok(());
        }
        Some(used) => anyhow::bail!("the key is {used} already; a seat needs a new one"),
        None => {}
    }
    let current = committee.get_key_version(id.seat);
    ensure!(
        proposal.counter > current.get_counter(),
        "seat {} has key version {current} already; run `committee update`, and propose again",
        id.seat
    );
    // A holder that skipped to the highest counter could never be replaced.
    ensure!(
        proposal.counter - 1 == current.get_counter(),
        "`counter` is {}, expected {}; run `committee update`, or ask for another proposal",
        proposal.counter,
        current.get_counter() + 1
    );
    for (seat, other) in committee.iter_indexes().zip(network.list_validators()) {
        let is_repeated = proposal.name.as_ref() == Some(&other.name)
            || proposal.endpoint.as_ref() == Some(&other.endpoint);
        ensure!(seat == id.seat || !is_repeated, "seat {seat} has that name or endpoint");
    }
    Ok(())
}

fn describe_proposal(network: &Network, proposal: &KeyProposal) -> String {
    let current = network.get_validator(proposal.seat).expect("the proposal is verified");
    format!(
        "seat {}, {:?} at {}, goes to {:?} at {}\nkey {}, version {}",
        proposal.seat,
        current.name,
        current.endpoint,
        proposal.name.as_ref().unwrap_or(&current.name),
        proposal.endpoint.as_ref().unwrap_or(&current.endpoint),
        hex::encode(proposal.public_key),
        proposal.compute_key_id().version
    )
}
