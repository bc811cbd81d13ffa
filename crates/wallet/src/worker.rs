//! The task that runs a wallet's steps on a blocking thread, and performs its actions.

use std::{sync::Arc, time::UNIX_EPOCH};

use futures::future::{Fuse, FutureExt, join_all};
use quorumpay_client::{Client, Failure};
use quorumpay_protocol::{
    CertificateFile, Network, SigningKey,
    preflight::{Preflight, PreflightProof},
};
use tokio::time::{Instant, sleep_until};

use crate::{
    Action, ActionResult, Dispatcher, RouteRotation, Store, history_client::search_indexers,
    query_client::collect_replies, run_until_expiry, sign_expiry_step, signer::AccountSigner,
};

/// Runs until the wallet's handle is dropped or its store fails. `start` is the origin of its time.
pub(crate) async fn run_worker(
    mut dispatcher: Dispatcher<impl Store>,
    client: Client,
    signer: AccountSigner,
    start: Instant,
) {
    let mut routes = RouteRotation::new(client, &dispatcher.get_machine().get_address());
    let mut in_flight = std::pin::pin!(Fuse::terminated());
    while let Some(input) =
        dispatcher.wait_for_input(&mut in_flight, |time| sleep_until(start + time)).await
    {
        let failure_count = dispatcher.get_machine().get_route_failure_count();
        let (now, unix_time) = (start.elapsed(), UNIX_EPOCH.elapsed().unwrap_or_default());
        let run_step = move || {
            let step = dispatcher.execute_step(now, unix_time, input);
            dispatcher.publish_step(step).map(|action| (dispatcher, action))
        };
        let Ok(Ok((next, action))) = tokio::task::spawn_blocking(run_step).await else { return };
        dispatcher = next;
        let machine = dispatcher.get_machine();
        if machine.get_route_failure_count() > failure_count {
            routes.advance_route();
        }
        if let Some(action) = action {
            let network = machine.get_network().clone();
            let (client, signed_count) = (routes.select_client(), machine.count_signed_payments());
            in_flight.set(perform_action(network, &signer, client, action, signed_count).fuse());
        }
    }
}

/// Performs `action` as a wallet with the local `key` does, for a caller that runs the machine itself.
/// `signed_count` is the number of payments in the wallet's open transfer.
pub async fn perform_action_with_key(
    client: Client,
    key: Arc<SigningKey>,
    action: Action,
    signed_count: usize,
) -> ActionResult {
    let (network, address) = (client.get_network().clone(), key.as_ref().into());
    let signer = AccountSigner { network_id: *network.get_id(), address, signer: key };
    perform_action(network, &signer, client, action, signed_count).await
}

/// Like [`perform_action_with_key`], with any `signer`. The large futures of rare actions are boxed, because a
/// backend allocates this one for every request.
pub async fn perform_action(
    network: Arc<Network>,
    signer: &AccountSigner,
    client: Client,
    action: Action,
    signed_count: usize,
) -> ActionResult {
    let get_unix_time = || UNIX_EPOCH.elapsed().unwrap_or_default();
    let expires_at = action.get_expiry();
    let result = Box::pin(send_requests(network, signer, client, action, signed_count));
    run_until_expiry(expires_at, get_unix_time, result).await
}

async fn send_requests(
    network: Arc<Network>,
    signer: &AccountSigner,
    client: Client,
    action: Action,
    signed_count: usize,
) -> ActionResult {
    match action {
        Action::Sign(id) => ActionResult::Sign(signer.sign_digest(id.0).await),
        Action::FetchCertificates(sequences) => {
            let sequences = Vec::from_iter(sequences);
            let result = Box::pin(search_indexers(&network, signer, &sequences)).await;
            result.map_or_else(ActionResult::Failed, ActionResult::FetchCertificates)
        }
        Action::Submit(transfer, expires_at) => {
            ActionResult::Submit(client.submit_until(transfer, expires_at).await)
        }
        Action::Propose { proposal, awaits_all, .. } => {
            match signer.sign_proposal(proposal).await {
                Ok(signed) => {
                    ActionResult::Propose(client.submit_proposal(signed, awaits_all).await)
                }
                Err(error) => ActionResult::Failed(error),
            }
        }
        Action::SubmitExpiry(step) => {
            let sign_digest = |digest| signer.sign_digest(digest);
            match Box::pin(sign_expiry_step(network.get_id(), &step, sign_digest)).await {
                Ok(request) => ActionResult::SubmitExpiry(client.submit_expiry(request).await),
                Err(error) => ActionResult::Failed(error),
            }
        }
        Action::QueryState(state_query) => {
            Box::pin(collect_replies(&network, signer, &client, &state_query, signed_count)).await
        }
        Action::Preflight(preflight) => match signer.sign_preflight(preflight).await {
            Ok(signed) => ActionResult::Preflight(client.run_preflight(signed).await),
            Err(error) => ActionResult::Failed(error),
        },
        Action::Deliver { certificates, nonce } => {
            let deliveries =
                certificates.into_iter().map(|each| deliver_certificate(&client, each, nonce));
            ActionResult::Deliver(join_all(deliveries).await)
        }
    }
}

/// Returns the proof of the delivery. It uploads the certificate only if a first proof shows
/// that a quorum lacks it: usually the gateway has delivered it, and a payroll's has 150 KB.
async fn deliver_certificate(
    client: &Client,
    certificate: CertificateFile,
    nonce: [u8; 16],
) -> Result<PreflightProof, Failure> {
    let preflight = Preflight::for_delivery(nonce, certificate.get_slot());
    let proof = client.run_preflight(preflight.clone().into()).await?;
    let verified = proof.tally_answers(client.get_network().get_committee(), &preflight);
    if verified.is_some_and(|verified| verified.predicate.is_some()) {
        return Ok(proof);
    }
    match certificate {
        CertificateFile::Transfer(each) => client.submit_certificate(each).boxed().await?,
        CertificateFile::Payment(each) => client.submit_payment_certificate(each).boxed().await?,
    }
    client.run_preflight(preflight.into()).await
}
