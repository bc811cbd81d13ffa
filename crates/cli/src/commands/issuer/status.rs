//! `quorumpay issuer status` and `verify`.

use std::path::PathBuf;

use futures::{StreamExt, stream};
use quorumpay_issuer::{Error, IssuerClient, IssuerFile};
use quorumpay_protocol::{Address, Network, issuer::SeizureProof};
use serde_json::json;

use super::{
    ClientArguments,
    address_file::AddressArguments,
    view::{AccountView, ConfigView, OrderView},
};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::{check_output_path, write_output_file},
    text::OutputView,
};

const MAX_CONCURRENT_LOCK_QUERIES: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    addresses: AddressArguments,
    /// Write the proof of one account's seizure to this file.
    #[arg(long, value_name = "OUT")]
    proof: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// What `--proof` has written.
    file: PathBuf,
    /// The network file.
    #[arg(long, value_name = "FILE", env = "QUORUMPAY_NETWORK")]
    network: PathBuf,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let network = arguments.client.load_network()?;
    let addresses = Vec::from_iter(arguments.addresses.read_addresses(&network, console)?);
    if arguments.proof.is_some() && addresses.len() != 1 {
        return Err(CommandError::new(ErrorKind::Usage, "--proof needs exactly one ADDRESS"));
    }
    arguments.proof.iter().try_for_each(|path| check_output_path(path))?;
    arguments.client.run_client(&network, async |client| {
        if let Some(path) = &arguments.proof {
            write_output_file(
                path,
                client.fetch_seizure_proof(addresses[0]).await?.0.encode_file(),
            )?;
        }
        match addresses.is_empty() {
            true => print_network(&client, console).await,
            false => print_accounts(&client, &addresses, console).await,
        }
    })
}

async fn print_network(client: &IssuerClient, console: Console) -> CommandResult {
    let (_, config) = client.get_table().get_orders().get_config().ok_or(Error::NoIssuer)?;
    let (network, index) = (client.get_network(), client.build_order_index());
    let (config, circulation) =
        (ConfigView::new(network, config), client.fetch_circulation().await?);
    let (mut lines, mut orders) = (vec![config.to_string()], Vec::new());
    for (address, list) in index.iter_restricted() {
        let (address, order) = (
            network.format_address(address),
            OrderView::new(Some(list.order.state), Some(&list.reference)),
        );
        lines.push(format!("{address}: {order}"));
        orders.push(json!({ "address": address, "order": order }));
    }
    lines.push(circulation.to_string());
    let document = json!({ "config": config, "orders": orders, "circulation": circulation });
    Ok(console.print_result(&document, lines.join("\n"))?)
}

async fn print_accounts(
    client: &IssuerClient,
    addresses: &[Address],
    console: Console,
) -> CommandResult {
    let (network, index) = (client.get_network(), client.build_order_index());
    let quorums = client.fetch_quorums(addresses).await?;
    let views = addresses.iter().zip(&quorums).map(async |(address, quorum)| {
        let mut view = AccountView::new(network, &index, address, quorum);
        for lock in &mut view.locks {
            let signed = client.fetch_locked_transfer(*address, quorum, lock.transfer_id).await;
            let outputs = signed.iter().flat_map(|signed| signed.transfer.get_outputs());
            lock.outputs = outputs.map(|output| OutputView::new(network, output)).collect();
        }
        view
    });
    let views: Vec<_> = stream::iter(views).buffered(MAX_CONCURRENT_LOCK_QUERIES).collect().await;
    let text = Vec::from_iter(views.iter().map(ToString::to_string)).join("\n");
    Ok(console.print_result(&json!({ "accounts": views }), text)?)
}

pub fn verify_proof(
    VerifyArguments { file, network }: VerifyArguments,
    console: Console,
) -> CommandResult {
    let (network, proof) = (Network::load(&network)?, SeizureProof::load_file(&file)?);
    let stranded = proof
        .verify(&network)
        .map_err(|error| CommandError::new(ErrorKind::VerificationFailed, error))?;
    let address = network.format_address(&proof.address);
    let text = format!(
        "valid: {address} is seized, and cannot spend {stranded} while that order is in force"
    );
    Ok(console.print_result(&json!({ "address": address, "stranded": stranded }), text)?)
}
