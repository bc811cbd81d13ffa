//! Performs the actions of the wallet core over HTTP.

use std::{ops::Range, time::Duration};

use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::{join_all, try_join},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use quorumpay_driver::{Failure, Outcome, PendingReason};
use quorumpay_protocol::{Certificate, Sequence, SignedTransfer};
use quorumpay_wallet_core::{
    Action, ActionResult, RequestError, StateQuery, join_with_slow_start, run_until_expiry,
    sign_expiry_step, sign_preflight, sign_proposal,
};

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
    let (expires_at, get_unix_time) = (action.get_expiry(), || client.host.get_unix_time());
    run_until_expiry(expires_at, get_unix_time, send_requests(client, signer, action)).await
}

async fn send_requests(client: &Client, signer: &Signer, action: Action) -> ActionResult {
    let address = signer.get_address();
    let result = match &action {
        Action::Sign(id) => Ok(ActionResult::Sign(signer.sign_digest(id.0).await)),
        Action::Submit(signed, _) => submit_transfer(client, signed).await,
        Action::Propose { proposal, awaits_all, .. } => {
            let signed = sign_proposal(client.network.get_id(), proposal.clone(), |digest| {
                signer.sign_digest(digest)
            });
            let report = signed.and_then(|signed| async move {
                client
                    .try_gateways(address, |gateway| gateway.submit_proposal(&signed, *awaits_all))
                    .await
            });
            match report.await {
                Err(error) if error.code == "frozen" => {
                    Ok(ActionResult::Propose(Err(Failure::Frozen)))
                }
                report => report.map(|report| ActionResult::Propose(Ok(report))),
            }
        }
        Action::SubmitExpiry(step) => {
            let request = sign_expiry_step(client.network.get_id(), step, |digest| {
                signer.sign_digest(digest)
            });
            let outcome = request.and_then(|request| async move {
                client.try_gateways(address, |gateway| gateway.submit_expiry(&request)).await
            });
            outcome.await.map(|outcome| ActionResult::SubmitExpiry(Ok(outcome)))
        }
        Action::QueryState(query) => query_state(client, signer, query).await,
        Action::Preflight(preflight) => {
            let signed = sign_preflight(client.network.get_id(), preflight.clone(), |digest| {
                signer.sign_digest(digest)
            });
            let proof = signed.and_then(|signed| async move {
                client.try_gateways(address, |gateway| gateway.run_preflight(&signed)).await
            });
            proof.await.map(|(proof, _)| ActionResult::Preflight(Ok(proof)))
        }
        Action::FetchCertificates(sequences) => {
            search_indexers(client, signer, sequences).await.map(ActionResult::FetchCertificates)
        }
        Action::Deliver { certificates, nonce } => {
            let mut deliveries = Vec::new();
            for file in certificates {
                deliveries
                    .push(client.try_gateways(address, |gateway| {
                        gateway.deliver_certificate(file, *nonce)
                    }));
            }
            let (mut deliveries, get_time) = (deliveries.into_iter(), || client.host.get_time());
            let mut results = join_with_slow_start(&mut deliveries, get_time, Result::is_err).await;
            // A certificate that always fails must not block the others.
            results.extend(join_all(deliveries).await);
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
    let other_error = &Mutex::new(None);
    let outcome = client.try_submission(&signed.transfer, |gateway| async move {
        match gateway.submit_transfer(signed).await {
            // The machine compares the certified transfer with its own.
            Ok(certificate) => Ok(Outcome::Final(certificate)),
            // Every gateway would say so until the machine has delivered its last certificate.
            Err(error) if error.code == "sequence_gap" => {
                Ok(Outcome::Pending(PendingReason::SequenceGap))
            }
            Err(error) => {
                if !error.is_outcome_unknown() {
                    *other_error.lock() = Some(error.clone());
                }
                Err(error)
            }
        }
    });
    match outcome.await {
        Ok(outcome) => Ok(ActionResult::Submit(outcome)),
        Err(error) if error.is_outcome_unknown() => Err(other_error.lock().take().unwrap_or(error)),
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
            try_join(reads.map(Ok), gateway.query_slot(signer, slot.sequence, nonce)).await?;
        let is_partial = report.states.len() < client.network.get_committee().get_size();
        let result = ActionResult::from_gateway_answers(reads, report)?;
        if is_partial && query.awaits_all() {
            *partial.lock() = Some(result);
            return Err(RequestError::new("incomplete", "a validator's state is missing"));
        }
        Ok(result)
    });
    result.await.or_else(|error| partial.lock().take().ok_or(error))
}

/// Returns the certificates of a prefix of `sequences`, from the fastest indexer that has the first. The
/// result is empty only if every indexer has answered that it does not retain it.
async fn search_indexers(
    client: &Client,
    signer: &Signer,
    sequences: &Range<u64>,
) -> Result<Vec<Certificate>, RequestError> {
    let urls = client.network.list_indexers(&signer.get_address());
    let (mut searches, mut result) = (FuturesUnordered::new(), Ok(Vec::new()));
    for url in &urls {
        searches.push(fetch_certificates(client, url, signer, sequences.clone().collect()));
    }
    while let Some(results) = searches.next().await {
        match results.first() {
            Some(Ok(_)) => return Ok(results.into_iter().map_while(Result::ok).collect()),
            Some(Err(error)) if error.code != NOT_RETAINED => result = Err(error.clone()),
            _ => {}
        }
    }
    result
}

pub fn is_indexer_failure(result: &Result<Certificate, RequestError>) -> bool {
    matches!(result, Err(error) if error.code != NOT_RETAINED)
}

/// Returns each certificate that the indexer at `url` has, or stores within [`CATCH_UP_TIMEOUT`]. After a
/// failure, the last results may be missing.
pub async fn fetch_certificates(
    client: &Client,
    url: &str,
    signer: &Signer,
    sequences: Vec<u64>,
) -> Vec<Result<Certificate, RequestError>> {
    let (host, urls) = (&client.host, &[url.to_owned()]);
    let fetch_certificate = |sequence| async move {
        let deadline = host.get_time() + CATCH_UP_TIMEOUT;
        loop {
            let result = client.fetch_certificate(urls, signer, Sequence(sequence)).await;
            if !is_indexer_failure(&result) || host.get_time() >= deadline {
                return result;
            }
            host.sleep_until(host.get_time() + POLL_INTERVAL).await;
        }
    };
    let mut requests = sequences.into_iter().map(fetch_certificate);
    join_with_slow_start(&mut requests, || host.get_time(), is_indexer_failure).await
}
