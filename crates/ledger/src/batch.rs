//! A batch whose transfer ids are computed.

use std::sync::Arc;

use quorumpay_protocol::{Batch, NetworkId, Transfer, TransferId};

/// A batch and the id of each of its transfers.
#[derive(Debug)]
pub struct HashedBatch {
    pub batch: Arc<Batch>,
    pub ids: Vec<TransferId>,
}

impl HashedBatch {
    pub fn new(batch: Arc<Batch>, network_id: &NetworkId) -> Arc<Self> {
        Arc::new(Self { ids: batch.compute_ids(network_id), batch })
    }

    pub(crate) fn iter_transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.batch.transfers.iter().map(|signed| &signed.transfer)
    }
}
