//! The time by the validators' clocks, for comparisons with the timestamps of their votes.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use quorumpay_protocol::{
    Network, Sequence, SigningKey, Slot, ValidatorIndex,
    access::{AccountQuery, QueryScope, SlotProof, SlotQuery},
    message::{Rejection, Request, Response},
};

use crate::{Client, Failure, Route, ValidatorConnection};

/// Covers a TLS handshake and a request to the farthest validator, with retransmissions.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the median Unix time of a quorum, which lies between those of two honest validators.
///
/// A validator states its time when it rejects an expired query, which any key can sign.
pub async fn fetch_network_time(network: &Network) -> Option<Duration> {
    let (slot, proof) = sign_expired_query(network);
    let query = SlotQuery { slot, proof: Some(proof) };
    let fetch_time = async |index| {
        let validator = ValidatorIndex(index as _);
        let connection = ValidatorConnection::connect(network, validator, None).await.ok()?;
        match connection.send_request(Request::QuerySlots(vec![query])).await {
            Ok(Response::Rejected(Rejection::InvalidProof(error))) => error.get_verifier_time(),
            _ => None,
        }
    };
    let committee = network.get_committee();
    let requests = FuturesUnordered::from_iter((0..committee.get_size()).map(fetch_time));
    let times = requests.filter_map(std::future::ready).take(committee.get_quorum());
    let mut times: Vec<_> = times.take_until(tokio::time::sleep(TIMEOUT)).collect().await;
    times.sort_unstable();
    (times.len() == committee.get_quorum()).then(|| times[times.len() / 2])
}

/// Returns the Unix time that the gateway of `client` states. Nobody has signed it.
pub async fn fetch_gateway_time(client: &Client) -> Option<Duration> {
    // The direct route would answer by the local clock.
    if client.get_config().route == Route::Direct {
        return None;
    }
    let (slot, proof) = sign_expired_query(client.get_network());
    match client.query_signed_slot(slot, proof, rand::random()).await {
        Err(Failure::InvalidProof(error)) => error.get_verifier_time(),
        _ => None,
    }
}

fn sign_expired_query(network: &Network) -> (Slot, SlotProof) {
    let (key, sequence) = (SigningKey::from_seed(&rand::random()), Sequence(0));
    let scope = QueryScope::Slot(sequence);
    let query = AccountQuery::sign(network.get_id(), &key, scope, Duration::ZERO);
    (Slot { sender: (&key).into(), sequence }, SlotProof::Query(query))
}
