//! Sends a [`StateQuery`] to every validator directly, because a gateway could hide a lock.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use quorumpay_client::ValidatorConnection;
use quorumpay_protocol::{
    Network, SigningKey, ValidatorIndex,
    access::SlotQuery,
    message::{Rejection, Request, Response},
};
use quorumpay_service::Clock;
use tokio::time::{Instant, timeout_at};

use crate::{StateQuery, StateReply};

/// Covers a TLS handshake and two requests to the farthest validator, with retransmissions.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the replies that arrive within the state query's grace period after the first quorum.
///
/// State queries are rare, so each opens its own connections, and an idle wallet holds none.
pub(crate) async fn collect_replies(
    network: Arc<Network>,
    key: SigningKey,
    state_query: StateQuery,
) -> BTreeMap<ValidatorIndex, StateReply> {
    let committee = network.get_committee();
    let mut queries: FuturesUnordered<_> = committee
        .iter_indexes()
        .map(|index| query_validator(&network, &key, index, &state_query))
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
