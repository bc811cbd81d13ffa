//! The block roots of recent records, with which a certificate lookup decodes and hashes one block of its record.

use std::sync::Arc;

use flume::{Receiver, Sender};
use lru::LruCache;
use quorumpay_ledger::{AccountIndex, RecordConverter};
use quorumpay_protocol::{
    ArchivePosition, BatchTree, BlockRoots, Certificate, IndexSet, NetworkId, Slot,
};

/// Two minutes of records of 512 at 230,000 transfers/s.
const MAX_BYTES: usize = 64 << 20;
/// The allocations of an entry.
const ENTRY_BYTES: usize = 128;

/// It belongs to the state machine. Jobs send it the roots that they had to compute, because a lock
/// would let a low-priority worker block the state machine.
pub(crate) struct CoverCache {
    entries: LruCache<ArchivePosition, Arc<BlockRoots>>,
    byte_count: usize,
    sender: Sender<(ArchivePosition, BlockRoots)>,
    computed: Receiver<(ArchivePosition, BlockRoots)>,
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
        if let Some(roots) = BlockRoots::new(tree, indexes) {
            self.insert_roots(position, roots);
        }
    }

    /// `sender` is the account whose last debit is in the record at `position`.
    pub(super) fn start_lookup(
        &mut self,
        sender: AccountIndex,
        position: ArchivePosition,
    ) -> CertificateLookup {
        while let Ok((position, roots)) = self.computed.try_recv() {
            self.insert_roots(position, roots);
        }
        CertificateLookup {
            position,
            roots: self.entries.get(&position).cloned(),
            sender,
            computed: self.sender.clone(),
        }
    }

    fn insert_roots(&mut self, position: ArchivePosition, roots: BlockRoots) {
        self.byte_count += count_bytes(&roots);
        self.byte_count -=
            self.entries.put(position, roots.into()).map_or(0, |old| count_bytes(&old));
        while self.byte_count > MAX_BYTES
            && let Some((_, oldest)) = self.entries.pop_lru()
        {
            self.byte_count -= count_bytes(&oldest);
        }
    }
}

/// The part of a lookup that runs in a job.
pub(super) struct CertificateLookup {
    pub position: ArchivePosition,
    roots: Option<Arc<BlockRoots>>,
    sender: AccountIndex,
    computed: Sender<(ArchivePosition, BlockRoots)>,
}

impl CertificateLookup {
    /// Returns the certificate of `slot` from `payload`, the archive's entry at [`Self::position`].
    pub fn extract_certificate(
        self,
        network_id: &NetworkId,
        converter: &RecordConverter,
        payload: &[u8],
        slot: &Slot,
    ) -> anyhow::Result<Option<Certificate>> {
        let rehashed_transfers = metrics::counter!("quorumpay_validator_rehashed_transfers_total");
        if let Some(roots) = &self.roots {
            let Some(block) = converter.expand_block(payload, slot, self.sender)? else {
                return Ok(None);
            };
            rehashed_transfers.increment(block.transfers.len() as u64);
            return Ok(Some(block.extract_certificate(network_id, roots)?));
        }
        let hashed = converter.expand_record(payload)?.compute_hashes(network_id)?;
        let transfers = &hashed.record.transfers;
        rehashed_transfers.increment(transfers.len() as u64);
        if let Some(roots) = BlockRoots::new(&hashed.tree, &hashed.record.indexes) {
            self.computed.send((self.position, roots)).ok();
        }
        let offset = transfers.iter().position(|transfer| transfer.get_slot() == slot);
        Ok(offset.and_then(|offset| hashed.extract_certificate(offset)))
    }
}

fn count_bytes(roots: &BlockRoots) -> usize {
    ENTRY_BYTES + size_of_val(&*roots.0)
}
