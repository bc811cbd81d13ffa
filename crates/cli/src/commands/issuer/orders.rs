//! `quorumpay issuer freeze`, `unfreeze` and `seize`.

use std::{collections::BTreeSet, path::PathBuf, time::UNIX_EPOCH};

use quorumpay_issuer::{IssuerClient, Proposal};
use quorumpay_protocol::{Address, SigningKey, TransferId, issuer::OrderState};
use quorumpay_service::load_key_file;

use super::{
    ClientArguments,
    address_file::AddressArguments,
    proposals::{submit_proposal, write_draft, write_proposal},
    view::AccountView,
};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

#[derive(clap::Args)]
#[group(skip)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    addresses: AddressArguments,
    /// The reason, such as a court order's number, in at most 128 bytes. Validators store it.
    #[arg(long, value_name = "TEXT")]
    reference: String,
    /// Write the proposal to this file, for `issuer sign` and `issuer submit`.
    #[arg(long, value_name = "FILE", required_unless_present = "signing_key")]
    output: Option<PathBuf>,
    /// Sign with this key file and submit at once. Repeat it for each key of the threshold.
    #[arg(long, value_name = "FILE")]
    signing_key: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct FreezeArguments {
    #[command(flatten)]
    pub orders: Arguments,
    /// Let this one transfer settle. `issuer status` shows the ids of locked transfers.
    #[arg(long, value_name = "TRANSFER_ID")]
    pub permit: Option<TransferId>,
}

pub fn run(arguments: Arguments, state: OrderState, console: Console) -> CommandResult {
    let network = arguments.client.load_network()?;
    let addresses = arguments.addresses.read_addresses(&network, console)?;
    if addresses.is_empty() {
        return Err(CommandError::new(ErrorKind::Usage, "name an ADDRESS, or a --file"));
    }
    let keys = load_signing_keys(&arguments.signing_key)?;
    arguments.client.run_client(&network, async |mut client| {
        let proposal = draft_orders(&client, state, &arguments.reference, &addresses, &keys)?;
        if state == OrderState::Seized {
            print_open_transfers(&client, &addresses, console).await?;
        }
        match &arguments.output {
            Some(path) if keys.is_empty() => {
                return write_draft(&network, &proposal, path, console);
            }
            Some(path) => write_proposal(&proposal, path)?,
            None => {}
        }
        submit_proposal(&mut client, &proposal, console).await
    })
}

/// Shows the frozen accounts' transfers that a seizure would keep from settling, before anyone signs it.
async fn print_open_transfers(
    client: &IssuerClient,
    addresses: &BTreeSet<Address>,
    console: Console,
) -> CommandResult {
    let orders = client.get_table().get_orders();
    let is_frozen =
        |address: &Address| orders.refuses_vote(address, None) && !orders.is_seized(address);
    let frozen = Vec::from_iter(addresses.iter().copied().filter(is_frozen));
    if frozen.is_empty() {
        return Ok(());
    }
    let index = client.build_order_index();
    for (address, quorum) in frozen.iter().zip(client.fetch_quorums(&frozen).await?) {
        let view = AccountView::new(client.get_network(), &index, address, &quorum);
        if view.can_still_pay() {
            console.print_notice(format_args!(
                "warning: {view}\nAfter a seizure, that amount can neither settle nor be reissued"
            ));
        }
    }
    Ok(())
}

pub fn load_signing_keys(paths: &[PathBuf]) -> CommandResult<Vec<SigningKey>> {
    let keys: Result<_, _> = paths.iter().map(|path| load_key_file(path)).collect();
    keys.map_err(|error| CommandError::new(ErrorKind::InvalidInput, error))
}

/// Returns a proposal with the signatures of `keys`.
pub fn draft_orders(
    client: &IssuerClient,
    state: OrderState,
    reference: &str,
    addresses: &BTreeSet<Address>,
    keys: &[SigningKey],
) -> CommandResult<Proposal> {
    let (network, table, now) = (client.get_network(), client.get_table(), UNIX_EPOCH.elapsed()?);
    let mut proposal = Proposal::draft_orders(network, table, state, reference, addresses, now)?;
    keys.iter().try_for_each(|key| proposal.add_signature(key))?;
    Ok(proposal)
}
