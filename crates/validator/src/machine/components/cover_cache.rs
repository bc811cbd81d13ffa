//! Hashes of recent records, with which a certificate lookup hashes one block of its record.
//!
//! A whole tree takes 80 bytes per transfer, so a cache of trees would hold a few seconds of records.
//! The cover of each block of leaves takes 1.5 to 3 bytes per transfer, and about 32 for each leaf
//! that the record omits.

use std::sync::Arc;

use flume::{Receiver, Sender};
use lru::LruCache;
use quorumpay_protocol::{
    ArchivePosition, BatchTree, Certificate, Hash, IndexSet, NetworkId, Record, Slot,
};

/// Hashing this many transfers takes less time than decoding a record of 512.
const BLOCK_LENGTH: usize = 64;
/// Three minutes of records of 512 at 230,000 transfers/s, or one if a tenth of the leaves is refused.
const MAX_BYTES: usize = 64 << 20;
/// The allocations of an entry.
const ENTRY_BYTES: usize = 128;

/// For each block of one record's leaves, the cover of the record's transfers in that block.
struct BlockCovers(Box<[Box<[Hash]>]>);

impl BlockCovers {
    /// Returns `None` for a record that is no longer than a block.
    fn build(tree: &BatchTree, indexes: &IndexSet) -> Option<Self> {
        if indexes.len() <= BLOCK_LENGTH {
            return None;
        }
        let mut covers = vec![Box::default(); indexes.get_end().div_ceil(BLOCK_LENGTH)];
        let indexes: Vec<usize> = indexes.iter().collect();
        for block in indexes.chunk_by(|left, right| left / BLOCK_LENGTH == right / BLOCK_LENGTH) {
            covers[block[0] / BLOCK_LENGTH] = tree.get_cover(block.iter().copied())[..].into();
        }
        Some(Self(covers.into()))
    }

    fn count_bytes(&self) -> usize {
        ENTRY_BYTES
            + size_of_val(&*self.0)
            + self.0.iter().map(|cover| size_of_val(&**cover)).sum::<usize>()
    }

    /// Reduces `record` to the block of its transfer at `offset`, and returns that transfer's new offset.
    fn select_block(&self, record: &mut Record, offset: usize) -> Option<usize> {
        let block = record.indexes.iter().nth(offset)? / BLOCK_LENGTH;
        let start = record.indexes.iter().position(|index| index / BLOCK_LENGTH == block)?;
        record.indexes =
            record.indexes.iter().filter(|index| index / BLOCK_LENGTH == block).collect();
        record.transfers.truncate(start + record.indexes.len());
        record.transfers.drain(..start);
        record.cover = self.0.get(block)?.to_vec();
        Some(offset - start)
    }
}

/// It belongs to the state machine. Jobs send it the covers that they had to compute, because a lock
/// would let a low-priority worker block the state machine.
pub(crate) struct CoverCache {
    entries: LruCache<ArchivePosition, Arc<BlockCovers>>,
    byte_count: usize,
    sender: Sender<(ArchivePosition, BlockCovers)>,
    computed: Receiver<(ArchivePosition, BlockCovers)>,
}

impl Default for CoverCache {
    fn default() -> Self {
        let (sender, computed) = flume::unbounded();
        Self { entries: LruCache::unbounded(), byte_count: 0, sender, computed }
    }
}

impl CoverCache {
    /// Adds the record at `position`, which holds exactly the leaves of `tree` at `indexes`.
    pub(super) fn insert_record(
        &mut self,
        position: ArchivePosition,
        tree: &BatchTree,
        indexes: &IndexSet,
    ) {
        if let Some(covers) = BlockCovers::build(tree, indexes) {
            self.insert_covers(position, covers);
        }
    }

    pub(super) fn start_lookup(&mut self, position: ArchivePosition) -> CertificateLookup {
        while let Ok((position, covers)) = self.computed.try_recv() {
            self.insert_covers(position, covers);
        }
        CertificateLookup {
            position,
            covers: self.entries.get(&position).cloned(),
            sender: self.sender.clone(),
        }
    }

    fn insert_covers(&mut self, position: ArchivePosition, covers: BlockCovers) {
        self.byte_count += covers.count_bytes();
        self.byte_count -=
            self.entries.put(position, covers.into()).map_or(0, |old| old.count_bytes());
        while self.byte_count > MAX_BYTES
            && let Some((_, oldest)) = self.entries.pop_lru()
        {
            self.byte_count -= oldest.count_bytes();
        }
    }
}

/// The part of a lookup that runs in a job.
pub(super) struct CertificateLookup {
    pub position: ArchivePosition,
    covers: Option<Arc<BlockCovers>>,
    sender: Sender<(ArchivePosition, BlockCovers)>,
}

impl CertificateLookup {
    /// Returns the certificate of `slot` from the `record` at [`Self::position`].
    pub fn extract_certificate(
        self,
        network_id: &NetworkId,
        mut record: Record,
        slot: &Slot,
    ) -> Option<Certificate> {
        let mut offset =
            record.transfers.iter().position(|transfer| transfer.get_slot() == slot)?;
        if let Some(covers) = &self.covers {
            offset = covers.select_block(&mut record, offset)?;
        }
        metrics::counter!("quorumpay_validator_rehashed_transfers_total")
            .increment(record.transfers.len() as u64);
        let hashed = record.compute_hashes(network_id).ok()?;
        if let Some(covers) = BlockCovers::build(&hashed.tree, &hashed.record.indexes) {
            self.sender.send((self.position, covers)).ok();
        }
        hashed.extract_certificate(offset)
    }
}
