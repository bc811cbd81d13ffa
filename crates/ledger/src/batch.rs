//! A batch whose transfer ids are computed.

use std::sync::Arc;

use quorumpay_protocol::{
    Batch, NetworkId, Output, SignedTransfer, Transfer, TransferId, limits::MAX_MEMO_BYTES,
};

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

    /// Returns an upper bound on the memory that the transfers and their ids take.
    pub fn estimate_memory_bytes(&self) -> usize {
        let estimate_outputs = |transfer: &Transfer| match transfer.get_outputs() {
            [output] => output.memo.as_bytes().len(),
            outputs => outputs.len() * (size_of::<Output>() + MAX_MEMO_BYTES),
        };
        let output_bytes: usize = self.iter_transfers().map(estimate_outputs).sum();
        self.ids.len() * size_of::<(SignedTransfer, TransferId)>() + output_bytes
    }

    pub(crate) fn iter_transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.batch.transfers.iter().map(|signed| &signed.transfer)
    }
}
