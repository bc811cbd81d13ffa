//! Recent final transfers, so that a resubmission needs no validator.
//!
//! Records leave in FIFO order. The index is a set-associative table of fixed size whose entries
//! are overwritten and never deleted, so an insertion touches one cache line and nothing is ever
//! rehashed. A lost entry costs a lookup at a validator.
//!
//! `lru` and `quick_cache` take five times the CPU time and 100 MiB more (experiments/final-cache).

use std::{collections::VecDeque, hint::black_box, sync::Arc};

use quorumpay_protocol::{HashedRecord, TransferId, count_leaves};

use crate::CertifiedTransfer;

/// With two entries for each cached output, 2% of the buckets overflow.
const BUCKET_ENTRIES: usize = 8;
/// An entry is a record number, a position and a fingerprint, from the high bits to the low.
const POSITION_BITS: u32 = 12;
const FINGERPRINT_BITS: u32 = 12;
/// Its record number is 0, which no record has.
const EMPTY_ENTRY: u64 = 1;
/// The votes of a record take the memory of about this many outputs.
pub const VOTES_WEIGHT: usize = 16;

/// Returns the memory that `record` retains, in outputs.
pub fn get_record_weight(record: &HashedRecord) -> usize {
    let output_count: usize = record.record.transfers.iter().map(|t| t.count_outputs()).sum();
    output_count.max(count_leaves(record.record.leaf_count).into()) + VOTES_WEIGHT
}

pub struct FinalCache {
    buckets: Vec<[u64; BUCKET_ENTRIES]>,
    /// Each record with its weight.
    records: VecDeque<(Arc<HashedRecord>, usize)>,
    /// The number of `records[0]`.
    first_number: u64,
    available_weight: usize,
}

impl FinalCache {
    pub fn new(capacity: usize) -> Self {
        // Not zero, so that the table's page faults happen now and not in the first batch.
        let buckets = vec![[EMPTY_ENTRY; BUCKET_ENTRIES]; 2 * capacity / BUCKET_ENTRIES + 1];
        Self { buckets, records: VecDeque::new(), first_number: 1, available_weight: capacity }
    }

    pub fn insert_record(&mut self, record: &Arc<HashedRecord>) {
        self.insert_weighted(record, get_record_weight(record));
    }

    /// Inserts a fetched certificate, which retains one path and not the tree of its batch.
    pub fn insert_certificate(&mut self, certified: &CertifiedTransfer) {
        let weight = certified.get_transfer().count_outputs() + VOTES_WEIGHT;
        self.insert_weighted(&certified.record, weight);
    }

    fn insert_weighted(&mut self, record: &Arc<HashedRecord>, weight: usize) {
        while self.available_weight < weight {
            let Some((_, released_weight)) = self.records.pop_front() else { return };
            self.available_weight += released_weight;
            self.first_number += 1;
        }
        let number = self.first_number + self.records.len() as u64;
        self.preload_buckets(&record.ids);
        for (position, id) in record.ids.iter().enumerate() {
            let (bucket, fingerprint) = self.locate_id(id);
            let oldest = self.buckets[bucket].iter_mut().min().expect("a bucket has entries");
            *oldest = (number << POSITION_BITS | position as u64) << FINGERPRINT_BITS | fingerprint;
        }
        self.available_weight -= weight;
        self.records.push_back((record.clone(), weight));
    }

    pub fn find_transfer(&self, id: &TransferId) -> Option<CertifiedTransfer> {
        let (bucket, fingerprint) = self.locate_id(id);
        let entries = self.buckets[bucket].iter();
        entries.filter(|entry| *entry % (1 << FINGERPRINT_BITS) == fingerprint).find_map(|entry| {
            let location = entry >> FINGERPRINT_BITS;
            let index = (location >> POSITION_BITS).checked_sub(self.first_number)?;
            let (record, _) = &self.records[index as usize];
            let position = (location % (1 << POSITION_BITS)) as usize;
            (record.ids[position] == *id).then(|| CertifiedTransfer::new(record.clone(), position))
        })
    }

    /// Loads the buckets of `ids` into the CPU's cache. In a loop this short, the misses overlap.
    pub fn preload_buckets<'a>(&self, ids: impl IntoIterator<Item = &'a TransferId>) {
        let buckets = ids.into_iter().map(|id| &self.buckets[self.locate_id(id).0]);
        black_box(buckets.fold(0, |bits, bucket| bits ^ bucket[0] ^ bucket[BUCKET_ENTRIES - 1]));
    }

    /// Returns the bucket and the fingerprint. An id is a hash already.
    fn locate_id(&self, id: &TransferId) -> (usize, u64) {
        let bits = u64::from_le_bytes(id.0.as_chunks().0[0]);
        let bucket = (u128::from(bits) * self.buckets.len() as u128) >> 64;
        (bucket as usize, bits % (1 << FINGERPRINT_BITS))
    }
}
