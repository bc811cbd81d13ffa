//! Explains a timeout whose cause is a server of another release.

use std::time::Duration;

use quorumpay_protocol::Network;
use quorumpay_transport::TransportError;
use tokio::{task::JoinSet, time::timeout};

use crate::{VALIDATOR_OPTIONS, stream::CLIENT_OPTIONS};

/// A refused handshake takes two round trips, which between continents is 0.6 s.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{server_count} of the network's servers speak another protocol version than this program's \
     {} and {}: upgrade the older side",
    CLIENT_OPTIONS.protocol,
    VALIDATOR_OPTIONS.protocol
)]
pub struct VersionMismatch {
    pub server_count: usize,
}

/// Connects once to each gateway and validator, and counts those that refuse this protocol version.
pub async fn find_version_mismatch(network: &Network) -> Option<VersionMismatch> {
    let file = network.get_file();
    let gateways = file
        .gateways
        .iter()
        .map(|entry| (entry.endpoint.clone(), entry.public_key, CLIENT_OPTIONS));
    let validators = network
        .list_validators()
        .into_iter()
        .map(|entry| (entry.endpoint, entry.public_key, VALIDATOR_OPTIONS));
    let probes = gateways.chain(validators).map(|(endpoint, key, options)| async move {
        let connection = quorumpay_transport::connect(&endpoint, key, None, options);
        matches!(
            timeout(PROBE_TIMEOUT, connection).await,
            Ok(Err(TransportError::ProtocolMismatch { .. }))
        )
    });
    let server_count =
        JoinSet::from_iter(probes).join_all().await.into_iter().map(usize::from).sum();
    (server_count > 0).then_some(VersionMismatch { server_count })
}
