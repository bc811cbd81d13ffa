//! The batches that the validator has voted on, kept so that their certificates need only the votes.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use quorumpay_ledger::{HashedBatch, ResolvedAccounts};
use quorumpay_protocol::{BatchId, BatchTree};

/// A certificate that takes longer than this must include its transfers.
const LIFETIME: Duration = Duration::from_secs(1);
/// The bound on each class's batches, in admission cost: 900,000 transfers.
const MAX_TOTAL_COST: usize = 128 << 20;

pub(super) struct CachedBatch {
    pub hashed_batch: Arc<HashedBatch>,
    pub resolved_accounts: ResolvedAccounts,
    pub tree: BatchTree,
    pub cost: usize,
}

#[derive(Default)]
pub(super) struct BatchCache {
    /// Each with its expiry time.
    batches: HashMap<BatchId, (CachedBatch, Duration)>,
    total_cost: usize,
}

impl BatchCache {
    pub fn get_batch(&self, batch_id: &BatchId) -> Option<&CachedBatch> {
        self.batches.get(batch_id).map(|(batch, _)| batch)
    }

    pub fn insert_batch(&mut self, now: Duration, batch: CachedBatch) {
        let batch_id = batch.tree.get_batch_id();
        self.remove_batch(&batch_id);
        if self.total_cost < MAX_TOTAL_COST {
            self.total_cost += batch.cost;
            self.batches.insert(batch_id, (batch, now + LIFETIME));
        }
    }

    pub fn remove_batch(&mut self, batch_id: &BatchId) {
        self.total_cost -= self.batches.remove(batch_id).map_or(0, |(batch, _)| batch.cost);
    }

    pub fn expire_batches(&mut self, now: Duration) {
        self.batches.retain(|_, (_, expires_at)| now < *expires_at);
        self.total_cost = self.batches.values().map(|(batch, _)| batch.cost).sum();
    }
}
