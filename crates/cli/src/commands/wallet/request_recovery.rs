//! `quorumpay wallet request-recovery`. It needs neither a connection nor the wallet's lock.

use std::path::PathBuf;

use quorumpay_issuer::{IssuerFile, RecoveryRequest};
use quorumpay_protocol::Network;
use quorumpay_wallet::WalletDirectory;
use serde_json::json;

use super::sign_query::read_key;
use crate::{
    console::Console,
    error::CommandResult,
    output_file::{check_output_path, write_output_file},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The wallet directory of the locked account.
    #[arg(long, env = "QUORUMPAY_WALLET", value_name = "DIRECTORY")]
    wallet: PathBuf,
    /// The network file.
    #[arg(long, env = "QUORUMPAY_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// The address of a new wallet, which gets the balance.
    #[arg(long, value_name = "ADDRESS")]
    to: String,
    /// The request file to write. It holds no secret.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let (network, directory) =
        (Network::load(&arguments.network)?, WalletDirectory::open(&arguments.wallet)?);
    let recipient = network.parse_address(&arguments.to)?;
    check_output_path(&arguments.output)?;
    let request = RecoveryRequest::sign(&network, &read_key(&directory)?, recipient);
    write_output_file(&arguments.output, request.encode_file())?;
    let [address, to] =
        [directory.get_address(), recipient].map(|each| network.format_address(&each));
    let path = arguments.output.display();
    let text = format!(
        "wrote {path}: it asks the issuer to close {address} for good, and to pay its balance to {to}"
    );
    Ok(console.print_result(&json!({ "address": address, "to": to }), text)?)
}
