//! Sends a [`StateQuery`] to every validator directly, and through a gateway if too few answer.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::try_join, stream::FuturesUnordered};
use quorumpay_client::{Client, Failure, Route, VALIDATOR_OPTIONS, ValidatorConnection};
use quorumpay_protocol::{
    Certificate, Network, Sequence, Slot, ValidatorIndex,
    access::{QueryScope, SlotProof, SlotQuery},
    expiry::SlotDetails,
    message::{ReadRequest, Rejection, Request, Response, SlotStatus},
};
use quorumpay_service::Clock;
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

use crate::{
    ActionResult, RequestError, StateQuery, StateReply, shared_download::SharedDownload,
    signer::AccountSigner,
};

/// Covers two requests to the farthest validator, with retransmissions. Connecting has its own timeouts.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// Without a gateway, each validator's reply can hold a transfer of 440 KB. This is the time after which a
/// connection gives up on one frame.
const DIRECT_QUERY_TIMEOUT: Duration = VALIDATOR_OPTIONS.frame_timeout;

/// The slot proofs of one state query. Validators share each, because a signature may be a remote call.
struct SlotProofs<'a> {
    signer: &'a AccountSigner,
    /// By the sequence, and the verifier's time in minutes if the wallet's clock is wrong.
    signed: Mutex<HashMap<(Sequence, Option<u64>), SlotProof>>,
}

impl SlotProofs<'_> {
    async fn sign_once(
        &self,
        sequence: Sequence,
        verifier_time: Option<Duration>,
    ) -> Result<SlotProof, RequestError> {
        let mut signed = self.signed.lock().await;
        let key = (sequence, verifier_time.map(|time| time.as_secs() / 60));
        if let Entry::Vacant(entry) = signed.entry(key) {
            let now = verifier_time.unwrap_or_else(|| Clock::new().now());
            entry.insert(SlotProof::Query(
                self.signer.sign_query(QueryScope::Slot(sequence), now).await?,
            ));
        }
        Ok(signed[&key])
    }
}

/// Returns the validators' replies. A validator whose public port is full still serves listed gateways.
/// `signed_count` is the number of payments in the wallet's open transfer.
pub(crate) async fn collect_replies(
    network: &Network,
    signer: &AccountSigner,
    client: &Client,
    state_query: &StateQuery,
    signed_count: usize,
) -> ActionResult {
    let proofs = SlotProofs { signer, signed: Mutex::default() };
    let proof = match proofs.sign_once(state_query.slot.sequence, None).await {
        Ok(proof) => proof,
        Err(error) => return ActionResult::Failed(error),
    };
    // A network that permits only HTTP may drop every connection to a validator, which then takes its timeout.
    if client.is_using_http()
        && let Ok(result) = forward_query(client, &proofs, state_query, proof).await
    {
        return result;
    }
    let is_direct = client.get_config().route == Route::Direct;
    let query_timeout = if is_direct { DIRECT_QUERY_TIMEOUT } else { QUERY_TIMEOUT };
    let download = SharedDownload::new(network, if is_direct { signed_count } else { 0 });
    let replies = query_validators(network, &proofs, &download, state_query, query_timeout).await;
    if replies.len() < network.get_committee().get_quorum()
        && !is_direct
        && let Ok(ActionResult::QueryGateway { reads, mut report }) =
            forward_query(client, &proofs, state_query, proof).await
    {
        report.transfers.extend(replies.into_values().filter_map(|reply| match reply.status {
            SlotStatus::Open { lock, .. } => Some(*lock?),
            SlotStatus::Applied | SlotStatus::SequenceGap => None,
        }));
        return ActionResult::QueryGateway { reads, report };
    }
    ActionResult::QueryState(replies)
}

/// Performs `state_query` on the connections of `client`, and opens no other.
pub async fn query_state_through_client(
    signer: &AccountSigner,
    client: &Client,
    state_query: &StateQuery,
) -> ActionResult {
    let proofs = SlotProofs { signer, signed: Mutex::default() };
    let result = match proofs.sign_once(state_query.slot.sequence, None).await {
        Ok(proof) => forward_query(client, &proofs, state_query, proof).await,
        Err(error) => return ActionResult::Failed(error),
    };
    result.unwrap_or_else(|failure| ActionResult::Failed(RequestError::new("no_quorum", failure)))
}

async fn forward_query(
    client: &Client,
    proofs: &SlotProofs<'_>,
    StateQuery { read, slot, .. }: &StateQuery,
    proof: SlotProof,
) -> Result<ActionResult, Failure> {
    let reads = client.read_signed_accounts(slot.sender, slot.sequence, read.nonce);
    let (reads, report) = try_join(reads.map(Ok), async {
        let mut report = client.query_signed_slot(*slot, proof, read.nonce).await;
        // The gateway and each validator may need a query for its own clock.
        for _ in 0..=client.get_network().get_committee().get_size() {
            let Err(Failure::InvalidProof(error)) = report else { break };
            let Some(time) = error.get_verifier_time() else { break };
            let Ok(proof) = proofs.sign_once(slot.sequence, Some(time)).await else { break };
            report = client.query_signed_slot(*slot, proof, read.nonce).await;
        }
        report
    })
    .await?;
    ActionResult::from_gateway_answers(reads, report)
}

/// Returns the verified certificate of the account's last transfer, if it has `sequence` and a validator
/// serves it.
pub async fn fetch_last_certificate(
    network: &Network,
    signer: &AccountSigner,
    sequence: Sequence,
) -> Option<Certificate> {
    let slot = Slot { sender: signer.address, sequence };
    let read = ReadRequest { nonce: rand::random(), addresses: vec![slot.sender] };
    let state_query = StateQuery { read, slot, grace_period: Duration::MAX };
    let proofs = SlotProofs { signer, signed: Mutex::default() };
    let download = SharedDownload::new(network, 0);
    let replies = query_validators(network, &proofs, &download, &state_query, QUERY_TIMEOUT).await;
    (replies.into_values().filter_map(|reply| Some(*reply.certificate?)))
        .find(|found| *found.transfer.get_slot() == slot && found.verify(network).is_ok())
}

/// Returns the replies that arrive within the state query's grace period after the first quorum.
///
/// State queries are rare, so each opens its own connections, and an idle wallet holds none.
async fn query_validators(
    network: &Network,
    proofs: &SlotProofs<'_>,
    download: &SharedDownload<'_>,
    state_query: &StateQuery,
    query_timeout: Duration,
) -> BTreeMap<ValidatorIndex, StateReply> {
    let committee = network.get_committee();
    let mut queries =
        FuturesUnordered::from_iter(committee.iter_indexes().map(|validator| async move {
            let connection = ValidatorConnection::connect(network, validator, None).await.ok()?;
            let reply =
                timeout(query_timeout, query_validator(connection, proofs, download, state_query));
            Some((validator, reply.await.ok()??))
        }));
    let (mut replies, quorum) = (BTreeMap::new(), committee.get_quorum());
    while replies.len() < quorum && replies.len() + queries.len() >= quorum {
        replies.extend(queries.next().await.flatten());
    }
    // Even without a quorum, a reply can show a lock or a certificate.
    let grace_period =
        if replies.len() < quorum { QUERY_TIMEOUT } else { state_query.grace_period };
    let late_replies = queries.take_until(sleep(grace_period.min(QUERY_TIMEOUT)));
    replies.extend(late_replies.collect::<Vec<_>>().await.into_iter().flatten());
    replies
}

async fn query_validator(
    connection: ValidatorConnection,
    proofs: &SlotProofs<'_>,
    download: &SharedDownload<'_>,
    state_query: &StateQuery,
) -> Option<StateReply> {
    let query_slot = async |sequence, build_request: fn(SlotQuery) -> Request| {
        let send_at = async |time| {
            let proof = Some(proofs.sign_once(sequence, time).await.ok()?);
            let query = SlotQuery { slot: Slot { sequence, ..state_query.slot }, proof };
            connection.send_request(build_request(query)).await.ok()
        };
        let response = send_at(None).await?;
        // A device with a wrong clock must still pay.
        if let Response::Rejected(Rejection::InvalidProof(error)) = response
            && let Some(time) = error.get_verifier_time()
        {
            return send_at(Some(time)).await;
        }
        Some(response)
    };
    let responses = tokio::join!(
        connection.send_request(Request::Read(state_query.read.clone())),
        query_slot(state_query.slot.sequence, |query| Request::QuerySlotDetails(vec![query])),
    );
    let (Ok(read), Some(Response::SlotDetails(mut details))) = responses else { return None };
    let read = match read {
        Response::Read(read) => Some(read),
        Response::Rejected(Rejection::Unreadable) => None,
        _ => return None,
    };
    let mut certificate = None;
    if let Some(slot) = read.as_ref().and_then(|read| state_query.get_certificate_slot(&read.body))
    {
        let request = query_slot(slot.sequence, Request::GetCertificate);
        let take_progress = || connection.take_response_progress();
        let response = download.fetch_certificate(slot, request, take_progress).await?;
        let Response::Certificate(last) = response else { return None };
        certificate = last;
    }
    let SlotDetails { status, expiry } = details.pop()?;
    Some(StateReply { read, status, revocation: expiry.revocation, certificate })
}
