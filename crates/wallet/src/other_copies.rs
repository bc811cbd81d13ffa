//! Looks for the transfers of a newer copy without running the wallet, which would make its payments.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::select_ok};
use quorumpay_client::{Client, ClientConfig, Failure, Route};

use crate::{
    AccountKey, MAX_FETCHED_CERTIFICATES, Store, WalletMachine, history_client::search_indexers,
    signer::AccountSigner,
};

/// Covers a TLS handshake and a request to the farthest validator, with retransmissions.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns whether the account has a transfer that may have made the unsigned payments of `machine`.
pub async fn has_unknown_transfer(machine: &WalletMachine<impl Store>) -> Result<bool, Failure> {
    let (network, address) = (machine.get_network(), machine.get_address());
    let gateway_route = (!network.get_file().gateways.is_empty()).then_some(Route::Gateways);
    let reads = gateway_route.into_iter().chain([Route::Direct]).map(|route| {
        let config = ClientConfig { timeout: READ_TIMEOUT, ..ClientConfig::new(route) };
        let client = Client::connect(network.clone(), config);
        async move { client.read_account(address, 0).await }.boxed()
    });
    let end = select_ok(reads).await?.0.next_sequence.0;
    // A newer copy has the same signed transfer, and signs no other for that slot.
    let has_signed = machine.list_unfinished().first().is_some_and(|first| first.is_signed);
    let mut start = machine.get_progress().next_sequence.0 + u64::from(has_signed);
    let (AccountKey::Local(key), true) = (machine.get_key(), machine.is_following_devices()) else {
        return Ok(start < end);
    };
    let signer =
        AccountSigner { network_id: *network.get_id(), address, signer: Arc::new(key.clone()) };
    while start < end {
        let sequences = Vec::from_iter((start..end).take(MAX_FETCHED_CERTIFICATES));
        let certificates = search_indexers(network, &signer, &sequences).await.unwrap_or_default();
        let is_unknown = (certificates.iter()).any(|each| {
            each.verify(network).is_err() || !machine.is_from_other_device(&each.transfer)
        });
        if is_unknown || certificates.is_empty() {
            return Ok(true);
        }
        start += certificates.len() as u64;
    }
    Ok(false)
}
