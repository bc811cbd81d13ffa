//! Reads validators' statuses during faults, over connections that bypass the proxies and stay open.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use quorumpay_client::ValidatorConnection;
use quorumpay_monitor::status::request_status;
use quorumpay_protocol::{Network, ValidatorIndex, message::Status};
use tokio::time::timeout;

/// A validator that takes longer is paused or overloaded, and would hold up the measurement.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Monitor<'a> {
    network: &'a Network,
    connections: Mutex<HashMap<usize, Arc<ValidatorConnection>>>,
}

impl<'a> Monitor<'a> {
    pub fn new(network: &'a Network) -> Self {
        Self { network, connections: Mutex::default() }
    }

    /// Returns `None` if the validator at `index` does not answer.
    pub async fn fetch_status(&self, index: usize) -> Option<Status> {
        let fetch = async { request_status(&*self.get_connection(index).await?).await.ok() };
        let status = timeout(STATUS_TIMEOUT, fetch).await.ok().flatten();
        if status.is_none() {
            self.connections.lock().remove(&index);
        }
        status
    }

    /// Returns the highest applied count among those of the validators at `indexes` that answer.
    pub async fn fetch_applied_count(&self, indexes: &[usize]) -> Option<u64> {
        let statuses = join_all(indexes.iter().map(|index| self.fetch_status(*index))).await;
        statuses.iter().flatten().map(|status| status.applied_count).max()
    }

    async fn get_connection(&self, index: usize) -> Option<Arc<ValidatorConnection>> {
        if let Some(connection) = self.connections.lock().get(&index) {
            return Some(connection.clone());
        }
        let validator = ValidatorIndex(index.try_into().ok()?);
        let connection = ValidatorConnection::connect(self.network, validator, None).await.ok()?;
        Some(self.connections.lock().entry(index).or_insert(connection.into()).clone())
    }
}
