//! Sends a [`StateQuery`] to every validator directly, and through a gateway if too few answer.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use quorumpay_client::{Client, Route, ValidatorConnection};
use quorumpay_protocol::{
    Network, SigningKey, ValidatorIndex,
    access::{SlotProof, SlotQuery},
    message::{Rejection, Request, Response, SlotState, SlotStatus},
};
use quorumpay_service::Clock;
use tokio::time::{Instant, timeout, timeout_at};

use crate::{StateQuery, StateReply};

/// Covers a TLS handshake and two requests to the farthest validator, with retransmissions.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the validators' replies. A validator whose public port is full still serves listed gateways.
pub(crate) async fn collect_replies(
    network: &Network,
    key: &SigningKey,
    client: &Client,
    state_query: &StateQuery,
) -> BTreeMap<ValidatorIndex, StateReply> {
    let direct_replies = query_validators(network, key, state_query).await;
    let has_quorum = direct_replies.len() >= network.get_committee().get_quorum();
    if has_quorum || client.get_config().route == Route::Direct {
        return direct_replies;
    }
    let forwarded = timeout(QUERY_TIMEOUT, query_gateway(client, key, state_query)).await;
    let mut replies = forwarded.ok().flatten().unwrap_or_default();
    replies.extend(direct_replies);
    replies
}

/// Returns the replies of the validators that have signed that they hold nothing for the slot, so a
/// gateway cannot hide a lock. Returns `None` if the slot has a transfer, which needs direct replies.
async fn query_gateway(
    client: &Client,
    key: &SigningKey,
    StateQuery { read, slot, .. }: &StateQuery,
) -> Option<BTreeMap<ValidatorIndex, StateReply>> {
    let proof =
        SlotProof::sign(client.get_network().get_id(), key, slot.sequence, Clock::new().now());
    let (reads, report) = tokio::try_join!(
        client.read_signed_accounts(slot.sender, slot.sequence, read.nonce),
        client.query_slot(*slot, proof),
    )
    .ok()?;
    let replies = reads.into_iter().filter_map(|read| {
        let status = match report.states.iter().find(|state| state.signer == read.signer)?.body {
            SlotState::Unlocked => SlotStatus::Open { lock: None, proof: None },
            SlotState::SequenceGap => SlotStatus::SequenceGap,
            SlotState::Applied | SlotState::Locked => return None,
        };
        Some((read.signer, StateReply { read, status, certificate: None }))
    });
    report.transfers.is_empty().then(|| replies.collect())
}

/// Returns the replies that arrive within the state query's grace period after the first quorum.
///
/// State queries are rare, so each opens its own connections, and an idle wallet holds none.
async fn query_validators(
    network: &Network,
    key: &SigningKey,
    state_query: &StateQuery,
) -> BTreeMap<ValidatorIndex, StateReply> {
    let committee = network.get_committee();
    let mut queries: FuturesUnordered<_> = committee
        .iter_indexes()
        .map(|index| query_validator(network, key, index, state_query))
        .collect();
    let mut replies = BTreeMap::new();
    let mut deadline = Instant::now() + QUERY_TIMEOUT;
    while let Ok(Some(reply)) = timeout_at(deadline, queries.next()).await {
        replies.extend(reply);
        if replies.len() >= committee.get_quorum() {
            deadline = deadline.min(Instant::now() + state_query.grace_period.min(QUERY_TIMEOUT));
        }
    }
    replies
}

async fn query_validator(
    network: &Network,
    key: &SigningKey,
    validator: ValidatorIndex,
    state_query: &StateQuery,
) -> Option<(ValidatorIndex, StateReply)> {
    let connection = ValidatorConnection::connect(network, validator, None).await.ok()?;
    let query_slot = async |sequence, build_request: fn(SlotQuery) -> Request| {
        let send_at = |time| {
            connection.send_request(build_request(SlotQuery::sign(
                network.get_id(),
                key,
                sequence,
                time,
            )))
        };
        let response = send_at(Clock::new().now()).await?;
        // A device with a wrong clock must still pay.
        if let Response::Rejected(Rejection::InvalidProof(error)) = response
            && let Some(time) = error.get_verifier_time()
        {
            return send_at(time).await;
        }
        Ok(response)
    };
    let responses = tokio::try_join!(
        connection.send_request(Request::Read(state_query.read.clone())),
        query_slot(state_query.slot.sequence, |query| Request::QuerySlots(vec![query])),
    );
    let (Response::Read(read), Response::Slots(mut statuses)) = responses.ok()? else {
        return None;
    };
    let mut certificate = None;
    if let Some(slot) = state_query.get_certificate_slot(&read.body) {
        let response = query_slot(slot.sequence, Request::GetCertificate).await.ok()?;
        let Response::Certificate(Some(last)) = response else { return None };
        certificate = Some(last);
    }
    Some((validator, StateReply { read, status: statuses.pop()?, certificate }))
}
