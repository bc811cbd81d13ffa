//! Looks for the transfers of a newer copy without running the wallet, which would make its payments.

use std::sync::Arc;

use quorumpay_client::Client;
use tokio::time::{Instant, sleep_until};

use crate::{
    AccountKey, CancellationOutcome, RouteRotation, Store, WalletError, WalletMachine,
    signer::AccountSigner, worker::perform_action,
};

/// Returns the outcome of the pending cancellations of `machine`, if it has any. It needs a local key.
pub async fn verify_cancellations(
    machine: &mut WalletMachine<impl Store>,
    client: Client,
) -> Result<Option<CancellationOutcome>, WalletError> {
    let (network, address) = (machine.get_network().clone(), machine.get_address());
    let AccountKey::Local(key) = machine.get_key().clone() else {
        return Err(WalletError::WrongKey);
    };
    let signer = AccountSigner { network_id: *network.get_id(), address, signer: Arc::new(key) };
    let (mut routes, start) = (RouteRotation::new(client, &address), Instant::now());
    while let Some(action) = machine.poll_cancellations(start.elapsed())? {
        let failure_count = machine.get_route_failure_count();
        let result = perform_action(network.clone(), &signer, routes.select_client(), action).await;
        machine.handle_result(start.elapsed(), result);
        if machine.get_route_failure_count() > failure_count {
            routes.advance_route();
        }
        sleep_until(start + machine.get_next_timeout().unwrap_or_default()).await;
    }
    Ok(machine.take_cancellation_outcome())
}
