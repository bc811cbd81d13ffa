//! Completes cancellations, and looks for the transfers of a newer copy, without running the wallet, which would
//! make its payments.

use std::{sync::Arc, time::Duration};

use quorumpay_client::Client;
use tokio::time::{Instant, sleep_until};

use crate::{
    AccountKey, Action, RouteRotation, Store, WalletError, WalletMachine, signer::AccountSigner,
    worker::perform_action,
};

/// Completes the check that [`WalletMachine::prepare_cancellation`] has started. It closes the slot if the cancellation
/// or the check needs that, which can make the slot's transfer final. It finishes no other
/// payment of a current wallet, and needs a local key.
pub async fn run_copy_check<S: Store>(
    mut machine: WalletMachine<S>,
    client: Client,
) -> Result<WalletMachine<S>, WalletError> {
    loop {
        let poll_revocation = WalletMachine::poll_revocation;
        run_actions(&mut machine, client.clone(), poll_revocation, WalletMachine::is_revoking)
            .await?;
        let was_revoking = machine.is_revoking();
        let has_new_revocation =
            |machine: &WalletMachine<S>| machine.is_revoking() && !was_revoking;
        let poll_check = |machine: &mut WalletMachine<S>, now| match has_new_revocation(machine) {
            true => Ok(None),
            false => machine.poll_copy_check(now),
        };
        run_actions(&mut machine, client.clone(), poll_check, WalletMachine::is_checking_copies)
            .await?;
        if !has_new_revocation(&machine) && !machine.needs_closed_slot() {
            return machine.discard_uncommitted_changes();
        }
    }
}

/// Completes a started check and commits nothing, so `machine` has the findings only in memory.
pub async fn complete_copy_check<S: Store>(
    machine: &mut WalletMachine<S>,
    client: Client,
) -> Result<(), WalletError> {
    run_actions(machine, client, WalletMachine::poll_copy_check, WalletMachine::is_checking_copies)
        .await
}

/// Performs the actions of `poll_machine` until it has none, with the machine's delays while it `is_running`.
async fn run_actions<S: Store>(
    machine: &mut WalletMachine<S>,
    client: Client,
    poll_machine: impl Fn(&mut WalletMachine<S>, Duration) -> Result<Option<Action>, WalletError>,
    is_running: fn(&WalletMachine<S>) -> bool,
) -> Result<(), WalletError> {
    let (network, address) = (machine.get_network().clone(), machine.get_address());
    let AccountKey::Local(key) = machine.get_key().clone() else {
        return Err(WalletError::WrongKey);
    };
    let signer = AccountSigner { network_id: *network.get_id(), address, signer: Arc::new(key) };
    let (mut routes, start) = (RouteRotation::new(client, &address), Instant::now());
    while let Some(action) = poll_machine(machine, start.elapsed())? {
        let failure_count = machine.get_route_failure_count();
        let (client, signed_count) = (routes.select_client(), machine.count_signed_payments());
        let result = perform_action(network.clone(), &signer, client, action, signed_count).await;
        machine.handle_result(start.elapsed(), result);
        if machine.get_route_failure_count() > failure_count {
            routes.advance_route();
        }
        let retry_time = machine.get_next_timeout().filter(|_| is_running(machine));
        sleep_until(start + retry_time.unwrap_or_default()).await;
    }
    Ok(())
}
