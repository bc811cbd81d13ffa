//! Looks for the transfers of a newer copy without running the wallet, which would make its payments.

use std::sync::Arc;

use quorumpay_client::Client;
use tokio::time::{Instant, sleep_until};

use crate::{
    AccountKey, RouteRotation, Store, WalletError, WalletMachine, signer::AccountSigner,
    worker::perform_action,
};

/// Completes the check that [`WalletMachine::prepare_cancellation`] has started, and finishes no payment of a
/// current wallet. It needs a local key.
pub async fn run_copy_check<S: Store>(
    mut machine: WalletMachine<S>,
    client: Client,
) -> Result<WalletMachine<S>, WalletError> {
    machine.commit_changes()?;
    complete_copy_check(&mut machine, client).await?;
    machine.discard_uncommitted_changes()
}

/// Completes a started check and commits nothing, so `machine` has the findings only in memory.
pub async fn complete_copy_check<S: Store>(
    machine: &mut WalletMachine<S>,
    client: Client,
) -> Result<(), WalletError> {
    let (network, address) = (machine.get_network().clone(), machine.get_address());
    let AccountKey::Local(key) = machine.get_key().clone() else {
        return Err(WalletError::WrongKey);
    };
    let signer = AccountSigner { network_id: *network.get_id(), address, signer: Arc::new(key) };
    let (mut routes, start) = (RouteRotation::new(client, &address), Instant::now());
    while let Some(action) = machine.poll_copy_check(start.elapsed())? {
        let failure_count = machine.get_route_failure_count();
        let (client, signed_count) = (routes.select_client(), machine.count_signed_payments());
        let result = perform_action(network.clone(), &signer, client, action, signed_count).await;
        machine.handle_result(start.elapsed(), result);
        if machine.get_route_failure_count() > failure_count {
            routes.advance_route();
        }
        let retry_time = machine.get_next_timeout().filter(|_| machine.is_checking_copies());
        sleep_until(start + retry_time.unwrap_or_default()).await;
    }
    Ok(())
}
