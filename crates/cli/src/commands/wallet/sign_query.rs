//! `quorumpay wallet sign-query`. It needs neither a connection nor the wallet's lock.

use std::{
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};

use quorumpay_indexer_client::{Credential, IndexerClient};
use quorumpay_protocol::{
    Network, SigningKey,
    access::{AccountQuery, QueryScope},
};
use quorumpay_wallet::WalletDirectory;
use serde_json::json;

use crate::{console::Console, error::CommandResult, prompt::read_passphrase};

#[derive(clap::Args)]
pub struct Arguments {
    /// The wallet directory.
    #[arg(long, env = "QUORUMPAY_WALLET", value_name = "DIRECTORY")]
    wallet: PathBuf,
    /// The network file.
    #[arg(long, env = "QUORUMPAY_NETWORK", value_name = "FILE")]
    network: PathBuf,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let network = Network::load(&arguments.network)?;
    let key = read_key(&WalletDirectory::open(&arguments.wallet)?)?;
    let query =
        AccountQuery::sign(network.get_id(), &key, QueryScope::History, UNIX_EPOCH.elapsed()?);
    let value = Credential::Query(query).to_string();
    let document = json!({ "authorization": value, "expires_at": query.expires_at });
    Ok(console.print_result(&document, value)?)
}

/// Asks for the passphrase if the key is encrypted.
pub fn read_key(directory: &WalletDirectory) -> CommandResult<SigningKey> {
    let file = directory.read_key_file()?;
    Ok(file.decode_key(read_passphrase(&file)?.as_deref())?)
}

/// Gives `client` a query that opens the history of `key` only at its indexer.
pub fn authorize_client(
    client: &mut IndexerClient,
    network: &Network,
    key: &SigningKey,
    unix_time: Duration,
) {
    let scope = client.compute_history_scope();
    client.set_history_query(AccountQuery::sign(network.get_id(), key, scope, unix_time));
}
