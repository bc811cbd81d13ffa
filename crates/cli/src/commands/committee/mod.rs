//! `quorumpay committee`: the changes of validators' keys.

mod proposal;
mod submission;

use std::path::{Path, PathBuf};

use quorumpay_client::fetch_key_changes;
use quorumpay_protocol::Network;
use tokio::runtime::Runtime;

use crate::{console::Console, error::CommandResult};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Propose a new key for a seat, and prove its possession. It needs no connection.
    Propose(proposal::ProposeArguments),
    /// Approve a proposal with a validator's key. It needs no connection.
    Approve(proposal::ApproveArguments),
    /// Send the validators a proposal with the approvals of a quorum. The old key then stops voting.
    Submit(submission::SubmitArguments),
    /// Add the validators' key changes to the network file.
    Update(NetworkArgument),
    /// Show each seat's current key, and how many validators store its change.
    Status(NetworkArgument),
}

#[derive(clap::Args)]
pub struct NetworkArgument {
    /// The network file.
    #[arg(long, value_name = "FILE", env = "QUORUMPAY_NETWORK")]
    network: PathBuf,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    match arguments {
        Arguments::Propose(arguments) => proposal::write_proposal(arguments, console),
        Arguments::Approve(arguments) => proposal::approve_proposal(&arguments, console),
        Arguments::Submit(arguments) => submission::submit_change(&arguments, console),
        Arguments::Update(arguments) => submission::update_file(&arguments.network, console),
        Arguments::Status(arguments) => submission::print_status(&arguments.network, console),
    }
}

/// Reads a network file, and fetches the key changes that it lacks.
pub fn load_current_network(path: &Path) -> CommandResult<Network> {
    let network = Network::load(path)?;
    Runtime::new()?.block_on(fetch_key_changes(&network));
    Ok(network)
}
