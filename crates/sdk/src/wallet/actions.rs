//! Performs the actions of the wallet core over HTTP.

use std::time::Duration;

use futures::{
    TryFutureExt,
    future::{join_all, try_join},
};
use parking_lot::Mutex;
use quorumpay_driver::{Failure, Outcome};
use quorumpay_protocol::{Certificate, Sequence, SignedTransfer};
use quorumpay_wallet_core::{Action, ActionResult, RequestError, StateQuery, sign_proposal};

use crate::{
    client::{Client, NOT_RETAINED},
    transport::Signer,
};

/// The pause after a gateway has asked for one. It is fixed, so that a gateway cannot stall the wallet.
const OVERLOAD_DELAY: Duration = Duration::from_secs(1);
/// Five times the target for an indexer's lag at the peak rate.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval at which an indexer polls its sources.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub async fn perform_action(client: &Client, signer: &Signer, action: Action) -> ActionResult {
    let address = signer.get_address();
    let result = match &action {
        Action::Sign(id) => Ok(ActionResult::Sign(signer.sign_digest(id.0).await)),
        Action::Submit(signed) => submit_transfer(client, signed).await,
        Action::Propose { proposal, awaits_all } => {
            let signed = sign_proposal(client.network.get_id(), proposal.clone(), |digest| {
                signer.sign_digest(digest)
            });
            let report = signed.and_then(|signed| async move {
                client
                    .try_gateways(address, |gateway| gateway.submit_proposal(&signed, *awaits_all))
                    .await
            });
            report.await.map(|report| ActionResult::Propose(Ok(report)))
        }
        Action::QueryState(query) => query_state(client, signer, query).await,
        Action::ReadRecipients(request) => {
            let replies =
                client.try_gateways(address, |gateway| gateway.read_signed_batch(request));
            replies.await.map(|replies| ActionResult::ReadRecipients(Ok(replies)))
        }
        Action::FetchCertificates(sequences) => {
            let urls = &client.network.get_file().indexers;
            let results =
                fetch_certificates(client, urls, signer, sequences.clone().collect()).await;
            match &results[..] {
                [Err(error), ..] if error.code != NOT_RETAINED && !urls.is_empty() => {
                    Err(error.clone())
                }
                _ => Ok(ActionResult::FetchCertificates(
                    results.into_iter().map_while(Result::ok).collect(),
                )),
            }
        }
        Action::Deliver { certificates, nonce } => {
            let mut deliveries = Vec::new();
            for file in certificates {
                deliveries
                    .push(client.try_gateways(address, |gateway| {
                        gateway.deliver_certificate(file, *nonce)
                    }));
            }
            let results = join_all(deliveries).await;
            match &results[..] {
                [Err(error), others @ ..] if others.iter().all(Result::is_err) => {
                    Err(error.clone())
                }
                _ => Ok(ActionResult::Deliver(
                    results
                        .into_iter()
                        .map(|result| result.or(Err(Failure::SequenceNotReached)))
                        .collect(),
                )),
            }
        }
    };
    match result {
        Ok(result) => result,
        Err(error) => {
            if ["overloaded", "rate_limited", "no_quorum"].contains(&&*error.code) {
                client.host.sleep_until(client.host.get_time() + OVERLOAD_DELAY).await;
            }
            ActionResult::Failed(error)
        }
    }
}

/// Fails with `outcome_unknown` only if every gateway does: one that is down may have the certificate.
async fn submit_transfer(
    client: &Client,
    signed: &SignedTransfer,
) -> Result<ActionResult, RequestError> {
    let other_error = Mutex::new(None);
    let certificate = client.try_gateways(signed.transfer.get_slot().sender, |gateway| {
        gateway.submit_transfer(signed).inspect_err(|error| {
            if !error.is_outcome_unknown() {
                *other_error.lock() = Some(error.clone());
            }
        })
    });
    match certificate.await {
        // The machine compares the certified transfer with its own.
        Ok(certificate) => Ok(ActionResult::Submit(Outcome::Final(certificate))),
        Err(error) if error.is_outcome_unknown() => Err(other_error.into_inner().unwrap_or(error)),
        Err(error) => Err(error),
    }
}

/// A restore needs the state of every validator, so it takes fewer only if no gateway has them all.
async fn query_state(
    client: &Client,
    signer: &Signer,
    query: &StateQuery,
) -> Result<ActionResult, RequestError> {
    let (slot, nonce, partial) = (query.slot, query.read.nonce, &Mutex::new(None));
    let result = client.try_gateways(slot.sender, |gateway| async move {
        let reads = gateway.read_signed_accounts(slot.sender, slot.sequence, nonce);
        let (reads, report) =
            try_join(reads, gateway.query_slot(signer, slot.sequence, nonce)).await?;
        let is_partial = report.states.len() < client.network.get_committee().get_size();
        let result = ActionResult::QueryGateway { reads, report };
        if is_partial && query.grace_period == Duration::MAX {
            *partial.lock() = Some(result);
            return Err(RequestError::new("incomplete", "a validator's state is missing"));
        }
        Ok(result)
    });
    result.await.or_else(|error| partial.lock().take().ok_or(error))
}

/// Returns each certificate that the indexers at `urls` have, or store within [`CATCH_UP_TIMEOUT`].
pub async fn fetch_certificates(
    client: &Client,
    urls: &[String],
    signer: &Signer,
    sequences: Vec<u64>,
) -> Vec<Result<Certificate, RequestError>> {
    let host = &client.host;
    let deadline = host.get_time() + CATCH_UP_TIMEOUT;
    let fetch_certificate = |sequence| async move {
        loop {
            match client.fetch_certificate(urls, signer, Sequence(sequence)).await {
                Err(error)
                    if error.code != NOT_RETAINED
                        && !urls.is_empty()
                        && host.get_time() < deadline =>
                {
                    host.sleep_until(host.get_time() + POLL_INTERVAL).await;
                }
                result => return result,
            }
        }
    };
    join_all(sequences.into_iter().map(fetch_certificate)).await
}
