//! Reads the orders that the reachable validators store, also after the network has lost its quorum.

use std::{future::ready, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use quorumpay_client::DelegateCredential;
use quorumpay_protocol::{Network, NetworkEntryTable, recovery::Phase};

use crate::{
    client::{fetch_phase, fetch_stored_entries},
    connections::{Connections, ExchangeResult},
};

#[derive(Default)]
pub struct StoredOrders {
    pub table: NetworkEntryTable,
    /// The validators that have listed all entries of an intact log. A quorum of them has every acknowledged order.
    pub source_count: usize,
}

/// Asks each validator once, and waits for a quorum of intact logs, for every answer, or for `timeout`.
pub async fn fetch_stored_orders(
    network: Arc<Network>,
    credential: DelegateCredential,
    timeout: Duration,
) -> StoredOrders {
    let (connections, table) = (Connections::new(network, credential, timeout), Mutex::default());
    let committee = connections.network.get_committee();
    let exchange = async |validator| {
        let phase = fetch_phase(&connections, validator).await?;
        fetch_stored_entries(&connections, validator, &table).await?;
        ExchangeResult::Ok(matches!(phase, Phase::Active | Phase::Checking))
    };
    let source_count = FuturesUnordered::from_iter(committee.iter_indexes().map(&exchange))
        .filter(|result| ready(*result == Ok(true)))
        .take(committee.get_quorum())
        .take_until(tokio::time::sleep(timeout))
        .count()
        .await;
    StoredOrders { table: table.into_inner(), source_count }
}
