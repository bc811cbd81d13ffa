//! The batches that the validator has voted on, kept so that their certificates need only the votes.
//!
//! Nothing expires, so a late certificate costs no more than a prompt one. A batch leaves once each
//! leaf is certified, or refused by every vote of a certificate. A **residual** batch has a few other leaves,
//! which may never be certified. It moves to a smaller tier, where it cannot displace a batch that still
//! awaits its certificate.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use lru::LruCache;
use quorumpay_ledger::{HashedBatch, PreparedTransfers};
use quorumpay_protocol::{BatchId, BatchTree, IndexSet, Vote};

use crate::machine::client::{ClientId, TrafficClass};

/// The allocations of an entry and of its client's queue.
const ENTRY_BYTES: usize = 1 << 10;
/// For each transfer, two tree nodes of 40 bytes.
const LEAF_BYTES: usize = 80;
/// A batch is residual if at most one leaf in this many is expected to be certified. Should it be
/// evicted, the record that replaces it is that much shorter than the batch.
const RESIDUAL_DIVISOR: usize = 8;

/// Bounds on memory, in bytes. A transfer takes about 450.
#[derive(Clone, Copy)]
struct Limits {
    per_client: usize,
    total: usize,
}

/// For each gateway, 2.5 full windows of votes. Ten gateways can use that together.
const GATEWAY_LIMITS: Limits = Limits { per_client: 60 << 20, total: 600 << 20 };
/// A second of a gateway's 37,000 transfers/s, which covers its retries, and of 150,000 in all.
const GATEWAY_RESIDUAL_LIMITS: Limits = Limits { per_client: 16 << 20, total: 64 << 20 };
/// 24,000 batches of one: six times what admission lets unlisted clients have unanswered.
const UNLISTED_LIMITS: Limits = Limits { per_client: 16 << 20, total: 32 << 20 };
/// A quarter of that, because few of their refused batches are ever certified.
const UNLISTED_RESIDUAL_LIMITS: Limits = Limits { per_client: 4 << 20, total: 8 << 20 };

pub(super) struct CachedBatch {
    pub hashed_batch: Arc<HashedBatch>,
    pub prepared: PreparedTransfers,
    pub tree: BatchTree,
}

struct Entry {
    batch: CachedBatch,
    uncertified: IndexSet,
    byte_count: usize,
}

/// A client finds only its own batches.
pub(super) struct BatchCache {
    awaited: Tier,
    residual: Tier,
}

impl BatchCache {
    pub fn new(class: TrafficClass) -> Self {
        let limits = match class == TrafficClass::Gateway {
            true => [GATEWAY_LIMITS, GATEWAY_RESIDUAL_LIMITS],
            false => [UNLISTED_LIMITS, UNLISTED_RESIDUAL_LIMITS],
        };
        let [awaited, residual] = limits.map(Tier::new);
        Self { awaited, residual }
    }

    pub fn get_batch(&self, client: ClientId, batch_id: &BatchId) -> Option<&CachedBatch> {
        let mut tiers = [&self.awaited, &self.residual].into_iter();
        tiers.find_map(|tier| Some(&tier.queues.get(&client)?.entries.peek(batch_id)?.batch))
    }

    /// Keeps a `batch` of which the validator has accepted `accepted_count` transfers.
    pub fn insert_batch(&mut self, client: ClientId, batch: CachedBatch, accepted_count: usize) {
        self.remove_entry(client, &batch.tree.get_batch_id());
        let leaf_count = batch.hashed_batch.ids.len();
        let byte_count = ENTRY_BYTES
            + leaf_count * LEAF_BYTES
            + batch.hashed_batch.estimate_memory_bytes()
            + batch.prepared.estimate_memory_bytes();
        let uncertified = IndexSet::default().build_complement(leaf_count);
        self.insert_entry(client, Entry { batch, uncertified, byte_count }, accepted_count);
    }

    /// Records that the ledger has taken the leaves at `certified`, which `votes` certify. A gateway gives up
    /// a leaf that a quorum refuses. Should it be certified after all, its record replaces the batch.
    pub fn record_certified(
        &mut self,
        client: ClientId,
        batch_id: &BatchId,
        certified: &IndexSet,
        votes: &[Vote],
    ) {
        let Some(mut entry) = self.remove_entry(client, batch_id) else { return };
        let mut refused_sets = Vec::from_iter(votes.iter().map(|vote| &vote.body.refused));
        refused_sets.dedup();
        let is_open = |index: &usize| {
            entry.uncertified.contains(*index)
                && refused_sets.iter().any(|refused| !refused.contains(*index))
        };
        let others = certified.build_complement(entry.batch.hashed_batch.ids.len());
        entry.uncertified = others.iter().filter(is_open).collect();
        if let expected_count @ 1.. = entry.uncertified.len() {
            self.insert_entry(client, entry, expected_count);
        }
    }

    fn insert_entry(&mut self, client: ClientId, entry: Entry, expected_count: usize) {
        let is_residual = expected_count * RESIDUAL_DIVISOR <= entry.batch.hashed_batch.ids.len();
        let tier = if is_residual { &mut self.residual } else { &mut self.awaited };
        tier.insert_entry(client, entry);
    }

    fn remove_entry(&mut self, client: ClientId, batch_id: &BatchId) -> Option<Entry> {
        let mut tiers = [&mut self.awaited, &mut self.residual].into_iter();
        tiers.find_map(|tier| tier.remove_entry(client, batch_id))
    }
}

struct ClientQueue {
    /// In the order of insertion.
    entries: LruCache<BatchId, Entry>,
    byte_count: usize,
}

/// Evicts the oldest batch of the client that holds the most, so a client within an equal share of
/// the total loses none to another.
struct Tier {
    limits: Limits,
    /// No queue is empty.
    queues: HashMap<ClientId, ClientQueue>,
    /// The byte count and the client of each queue.
    ranking: BTreeSet<(usize, ClientId)>,
    byte_count: usize,
}

impl Tier {
    fn new(limits: Limits) -> Self {
        Self { limits, queues: HashMap::default(), ranking: BTreeSet::new(), byte_count: 0 }
    }

    fn insert_entry(&mut self, client: ClientId, entry: Entry) {
        let create_queue = || ClientQueue { entries: LruCache::unbounded(), byte_count: 0 };
        let queue = self.queues.entry(client).or_insert_with(create_queue);
        self.ranking.remove(&(queue.byte_count, client));
        queue.byte_count += entry.byte_count;
        self.byte_count += entry.byte_count;
        self.ranking.insert((queue.byte_count, client));
        queue.entries.put(entry.batch.tree.get_batch_id(), entry);
        while let Some(&(byte_count, largest)) = self.ranking.last()
            && (byte_count > self.limits.per_client || self.byte_count > self.limits.total)
            && let Some((&oldest_id, _)) = self.queues[&largest].entries.peek_lru()
        {
            self.remove_entry(largest, &oldest_id);
        }
    }

    fn remove_entry(&mut self, client: ClientId, batch_id: &BatchId) -> Option<Entry> {
        let queue = self.queues.get_mut(&client)?;
        let entry = queue.entries.pop(batch_id)?;
        self.ranking.remove(&(queue.byte_count, client));
        queue.byte_count -= entry.byte_count;
        self.byte_count -= entry.byte_count;
        if queue.entries.is_empty() {
            self.queues.remove(&client);
        } else {
            self.ranking.insert((queue.byte_count, client));
        }
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{Batch, TransferId, VoteBody, testing::TestNetwork};

    use super::*;

    const LEAF_COUNT: usize = 8;
    const QUIET: ClientId = ClientId::Gateway(0);
    const LIMITS: Limits = Limits { per_client: 20_000, total: 30_000 };

    fn create_cache() -> BatchCache {
        BatchCache { awaited: Tier::new(LIMITS), residual: Tier::new(LIMITS) }
    }

    fn insert_batch(cache: &mut BatchCache, client: ClientId, seed: u8) -> BatchId {
        let transfers = vec![TestNetwork::new(4, &[1]).sign_transfer(0, 0, &[(0, 1)]); LEAF_COUNT];
        let ids = vec![TransferId([seed; 32]); LEAF_COUNT];
        let tree = BatchTree::build(&ids);
        let (batch_id, batch) = (tree.get_batch_id(), Batch { transfers }.into());
        let hashed_batch = Arc::new(HashedBatch { batch, ids });
        let cached = CachedBatch { hashed_batch, prepared: Default::default(), tree };
        cache.insert_batch(client, cached, LEAF_COUNT);
        batch_id
    }

    fn build_votes<const N: usize>(refused_sets: [&[usize]; N]) -> [Vote; N] {
        refused_sets.map(|refused| {
            let body =
                VoteBody { refused: refused.iter().copied().collect(), ..VoteBody::default() };
            TestNetwork::new(4, &[1]).sign_vote(0, &BatchId([0; 32]), body)
        })
    }

    #[test]
    fn batch_leaves_if_every_vote_refuses_its_uncertified_leaves() {
        let (mut cache, certified) = (create_cache(), (2..LEAF_COUNT).collect());
        for (second_refused, is_kept) in [(&[0, 1][..], false), (&[0], true)] {
            let id = insert_batch(&mut cache, QUIET, 0);
            cache.record_certified(QUIET, &id, &certified, &build_votes([&[0, 1], second_refused]));
            assert_eq!(cache.get_batch(QUIET, &id).is_some(), is_kept);
        }
    }

    #[test]
    fn clients_evict_their_own_oldest_batches_and_none_of_a_smaller_client() {
        let mut cache = create_cache();
        let quiet_id = insert_batch(&mut cache, QUIET, 0);
        for client in [1, 2].map(ClientId::Gateway) {
            let ids = Vec::from_iter((0..20).map(|seed| insert_batch(&mut cache, client, seed)));
            assert!(cache.get_batch(client, &ids[10]).is_none());
            assert!(cache.get_batch(client, &ids[19]).is_some());
            assert!(cache.awaited.queues[&client].byte_count <= LIMITS.per_client);
            assert!(cache.awaited.byte_count <= LIMITS.total);
        }
        assert!(cache.get_batch(QUIET, &quiet_id).is_some());
    }

    #[test]
    fn residual_batches_evict_no_awaited_batch_and_leave_with_their_last_leaf() {
        let mut cache = create_cache();
        let awaited_id = insert_batch(&mut cache, QUIET, 0);
        let mut last_id = awaited_id;
        for seed in 1..20 {
            last_id = insert_batch(&mut cache, QUIET, seed);
            cache.record_certified(
                QUIET,
                &last_id,
                &(1..LEAF_COUNT).collect(),
                &build_votes([&[0], &[]]),
            );
        }
        assert!(cache.get_batch(QUIET, &awaited_id).is_some());
        assert!(cache.get_batch(QUIET, &last_id).is_some());
        assert!(cache.residual.byte_count <= LIMITS.per_client);
        cache.record_certified(QUIET, &last_id, &IndexSet::from_iter([0]), &build_votes([&[]]));
        assert!(cache.get_batch(QUIET, &last_id).is_none());
    }
}
