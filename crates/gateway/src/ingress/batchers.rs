//! Which gateways are batchers. Each gateway decides that from its own files, and they need not agree.

use anyhow::Context;
use quorumpay_protocol::{GatewayEntry, Network};
use quorumpay_transport::PublicKey;

/// In a network with up to this many gateways, each is a batcher by default.
const MAX_GATEWAYS_WITHOUT_FORWARDING: usize = 8;
/// The default batchers of a larger network. They carry about 240,000 payments/s (journal/batchers.md).
const DEFAULT_BATCHER_COUNT: usize = 6;

#[derive(Debug, PartialEq, Eq)]
pub struct BatcherSelection {
    /// The gateways to which this one forwards. It is empty if this one batches all of its operations.
    pub targets: Vec<GatewayEntry>,
    /// The number of gateways that send batches while this one does.
    pub batching_count: usize,
}

/// `endpoints` is the configuration key `batchers`, and `own_key` the public key of this gateway.
pub fn select_batchers(
    network: &Network,
    endpoints: Option<&[String]>,
    own_key: &PublicKey,
) -> anyhow::Result<BatcherSelection> {
    let gateways = &network.get_file().gateways;
    for endpoint in endpoints.into_iter().flatten() {
        (gateways.iter().find(|entry| entry.endpoint == *endpoint)).with_context(|| {
            format!("no gateway of the network file has the endpoint {endpoint:?}")
        })?;
    }
    let mut batchers = gateways.clone();
    match endpoints {
        Some([]) => {}
        Some(endpoints) => batchers.retain(|entry| endpoints.contains(&entry.endpoint)),
        None if gateways.len() <= MAX_GATEWAYS_WITHOUT_FORWARDING => {}
        None => batchers.truncate(DEFAULT_BATCHER_COUNT),
    }
    let has_own_key = |entry: &GatewayEntry| entry.public_key == *own_key;
    // A batcher takes an unlisted gateway for one client, and would restrict all of its clients together.
    if batchers.iter().any(has_own_key) || !gateways.iter().any(has_own_key) {
        return Ok(BatcherSelection { targets: Vec::new(), batching_count: batchers.len() });
    }
    // An ingress batches when the batchers fail, and then so do all others.
    Ok(BatcherSelection { targets: batchers, batching_count: gateways.len() })
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;

    /// Returns the indexes of the targets and the batching count of the gateway at `own_index`.
    fn select_indexes(
        gateway_count: u8,
        endpoints: Option<&[&str]>,
        own_index: u8,
    ) -> anyhow::Result<(Vec<u8>, usize)> {
        let mut file = TestNetwork::new(4, &[1]).network.get_file().clone();
        file.gateways.extend((0..gateway_count).map(|index| GatewayEntry {
            public_key: [index; 32],
            endpoint: format!("host-{index}:1"),
            http_url: None,
            validator: None,
        }));
        let endpoints = endpoints.map(|list| Vec::from_iter(list.iter().map(ToString::to_string)));
        let BatcherSelection { targets, batching_count } =
            select_batchers(&Network::new(file)?, endpoints.as_deref(), &[own_index; 32])?;
        Ok((targets.iter().map(|entry| entry.public_key[0]).collect(), batching_count))
    }

    #[test]
    fn only_a_listed_gateway_that_is_no_batcher_forwards() {
        assert_eq!(select_indexes(8, None, 7).unwrap(), (vec![], 8));
        assert_eq!(select_indexes(9, None, 6).unwrap(), (vec![0, 1, 2, 3, 4, 5], 9));
        assert_eq!(select_indexes(48, None, 5).unwrap(), (vec![], 6));
        assert_eq!(select_indexes(48, None, 99).unwrap(), (vec![], 6));
        assert_eq!(select_indexes(48, Some(&[]), 47).unwrap(), (vec![], 48));
        let endpoints = ["host-3:1", "host-1:1", "host-3:1"];
        assert_eq!(select_indexes(4, Some(&endpoints), 0).unwrap(), (vec![1, 3], 4));
        assert_eq!(select_indexes(4, Some(&endpoints), 3).unwrap(), (vec![], 2));
    }

    #[test]
    fn unknown_endpoint_is_named() {
        let error = select_indexes(4, Some(&["host-4:1"]), 0).unwrap_err();
        let expected = "no gateway of the network file has the endpoint \"host-4:1\"";
        assert_eq!(error.to_string(), expected);
    }
}
