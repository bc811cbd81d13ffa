//! The commands that take a proposal file: `show`, `sign`, `approve` and `submit`.

use std::path::{Path, PathBuf};

use quorumpay_issuer::{IssuerClient, IssuerFile, Proposal, list_order_lists};
use quorumpay_protocol::Network;
use serde_json::json;

use super::{
    ClientArguments,
    orders::load_signing_keys,
    view::{AccountView, ProposalView, describe_state},
};
use crate::{
    approval_files::{ApproverArguments, load_approvals},
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::{check_output_path, replace_protected_file, write_output_file},
};

#[derive(clap::Args)]
pub struct ShowArguments {
    /// The proposal file.
    file: PathBuf,
    /// The network file.
    #[arg(long, value_name = "FILE", env = "QUORUMPAY_NETWORK")]
    network: PathBuf,
}

#[derive(clap::Args)]
pub struct SignArguments {
    #[command(flatten)]
    proposal: ShowArguments,
    /// The key file. Repeat it for several.
    #[arg(long, value_name = "FILE", required = true)]
    signing_key: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct ApproveArguments {
    /// The proposal file of a configuration.
    file: PathBuf,
    #[command(flatten)]
    approver: ApproverArguments,
}

#[derive(clap::Args)]
pub struct SubmitArguments {
    /// The proposal file, or copies of it that different keys have signed.
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// For a configuration, the operators' approval files.
    #[arg(long, value_name = "FILE", num_args = 1..)]
    approvals: Vec<PathBuf>,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn load_proposal(network: &Network, path: &Path) -> CommandResult<Proposal> {
    let proposal = Proposal::load_file(path)?;
    proposal.check_contents(network)?;
    Ok(proposal)
}

pub fn write_proposal(proposal: &Proposal, path: &Path) -> CommandResult {
    if path.is_file()
        && Proposal::load_file(path).is_ok_and(|earlier| proposal.can_replace(&earlier))
    {
        return Ok(replace_protected_file(path, proposal.encode_file())?);
    }
    check_output_path(path)?;
    Ok(write_output_file(path, proposal.encode_file())?)
}

/// Writes `proposal`, and prints its summary.
pub fn write_draft(
    network: &Network,
    proposal: &Proposal,
    path: &Path,
    console: Console,
) -> CommandResult {
    write_proposal(proposal, path)?;
    let view = ProposalView::new(network, proposal);
    Ok(console.print_result(&view, format_args!("{view}\nwrote {}", path.display()))?)
}

pub fn show_proposal(
    ShowArguments { file, network }: ShowArguments,
    console: Console,
) -> CommandResult {
    let network = Network::load(&network)?;
    let view = ProposalView::new(&network, &load_proposal(&network, &file)?);
    Ok(console.print_result(&view, format_args!("{view:#}"))?)
}

pub fn sign_proposal(arguments: SignArguments, console: Console) -> CommandResult {
    let (ShowArguments { file, network }, key_paths) = (arguments.proposal, arguments.signing_key);
    let network = Network::load(&network)?;
    let mut proposal = load_proposal(&network, &file)?;
    load_signing_keys(&key_paths)?.iter().try_for_each(|key| proposal.add_signature(key))?;
    write_draft(&network, &proposal, &file, console)
}

pub fn approve_proposal(
    ApproveArguments { file, approver }: ApproveArguments,
    console: Console,
) -> CommandResult {
    let network = Network::load(&approver.network)?;
    let proposal = load_proposal(&network, &file)?;
    let id = proposal.find_config_id().ok_or_else(|| {
        CommandError::new(
            ErrorKind::InvalidInput,
            "operators approve only a configuration, not orders",
        )
    })?;
    console.print_notice(ProposalView::new(&network, &proposal));
    approver.write_approval(&network, &id.0, console)
}

pub fn submit_files(arguments: SubmitArguments, console: Console) -> CommandResult {
    let network = arguments.client.load_network()?;
    let mut proposal = load_proposal(&network, &arguments.files[0])?;
    for path in &arguments.files[1..] {
        proposal.merge_signatures(load_proposal(&network, path)?)?;
    }
    if let Some(id) = proposal.find_config_id() {
        proposal.set_approvals(load_approvals(&network, &id.0, &arguments.approvals)?);
    }
    arguments.client.run_client(&network, async |mut client| {
        submit_proposal(&mut client, &proposal, console).await
    })
}

/// Prints each account that can still pay something, or whose state is not the proposed one. The latter fails.
pub async fn submit_proposal(
    client: &mut IssuerClient,
    proposal: &Proposal,
    console: Console,
) -> CommandResult {
    let results = client.submit_proposal(proposal).await?;
    if let Some(id) = proposal.find_config_id() {
        let text = format!("a quorum of validators has installed configuration {id}");
        return Ok(console.print_result(&json!({ "config_id": id }), text)?);
    }
    let index = client.build_order_index();
    let state =
        list_order_lists(proposal.get_entries().to_vec()).first().map(|list| list.order.state);
    let (mut accounts, mut lines, mut superseded_count) = (Vec::new(), Vec::new(), 0);
    for (address, quorum) in &results {
        let view = AccountView::new(client.get_network(), &index, address, quorum);
        let is_superseded = quorum.get_order().map(|order| order.state) != state;
        superseded_count += usize::from(is_superseded);
        if is_superseded || results.len() == 1 || view.can_still_pay() {
            lines.push(view.to_string());
        }
        accounts.push(view);
    }
    lines.push(format!(
        "a quorum of validators has acknowledged {} address(es) as {}",
        results.len() - superseded_count,
        describe_state(state)
    ));
    if superseded_count > 0 {
        lines
            .push(format!("FAILED: a seizure or a later order is in force for {superseded_count}"));
    }
    let document = json!({ "superseded_count": superseded_count, "accounts": accounts });
    console.print_result(&document, lines.join("\n"))?;
    match superseded_count {
        0 => Ok(()),
        _ => Err(CommandError::from_printed_result(ErrorKind::VerificationFailed)),
    }
}
