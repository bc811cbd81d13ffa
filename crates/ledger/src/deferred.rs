//! Certified transfers that wait for an earlier debit or for a credit.

use std::{collections::BTreeMap, sync::Arc};

use quorumpay_protocol::{HashedRecord, Record, RecordId, Slot};

/// The bound on the set, in outputs: about 10 MB. It only has to bridge reordering and short gaps,
/// because a validator that is further behind follows the archives.
const MAX_COST: usize = 1 << 15;
/// A record's votes take as much memory as this many outputs.
const RECORD_COST: usize = 32;

/// A deferred transfer: its record, and its position among that record's transfers.
pub(crate) type DeferredPosition = (RecordId, usize);

struct DeferredRecord {
    record: Arc<HashedRecord>,
    pending_count: usize,
}

#[derive(Default)]
pub(crate) struct DeferredSet {
    slots: foldhash::HashMap<Slot, DeferredPosition>,
    records: BTreeMap<RecordId, DeferredRecord>,
    cost: usize,
    partial_count: usize,
}

fn compute_cost(record: &Record) -> usize {
    RECORD_COST
        + record.transfers.iter().map(|transfer| transfer.get_outputs().len()).sum::<usize>()
}

impl DeferredSet {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Returns the number of records that hold only part of their batch.
    pub fn get_partial_count(&self) -> usize {
        self.partial_count
    }

    pub fn is_full(&self) -> bool {
        self.cost >= MAX_COST
    }

    pub fn find(&self, slot: &Slot) -> Option<DeferredPosition> {
        self.slots.get(slot).copied()
    }

    pub fn get_record(&self, id: &RecordId) -> Option<Arc<HashedRecord>> {
        self.records.get(id).map(|deferred| deferred.record.clone())
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &Arc<HashedRecord>> {
        self.records.values().map(|deferred| &deferred.record)
    }

    /// Adds the transfers of `record` whose slots are new and satisfy `is_pending`.
    pub fn insert(&mut self, record: HashedRecord, is_pending: impl Fn(&Slot) -> bool) {
        let (id, previous_length) = (record.compute_id(), self.slots.len());
        for (position, transfer) in record.record.transfers.iter().enumerate() {
            if is_pending(transfer.get_slot()) {
                self.slots.entry(*transfer.get_slot()).or_insert((id, position));
            }
        }
        let pending_count = self.slots.len() - previous_length;
        if pending_count > 0 {
            self.cost += compute_cost(&record.record);
            self.partial_count += usize::from(!record.record.cover.is_empty());
            self.records.insert(id, DeferredRecord { record: Arc::new(record), pending_count });
        }
    }

    /// Removes a slot that has been applied.
    pub fn remove(&mut self, slot: &Slot) {
        let Some((id, _)) = self.slots.remove(slot) else { return };
        let deferred = self.records.get_mut(&id).expect("each slot has its record");
        deferred.pending_count -= 1;
        if deferred.pending_count == 0 {
            self.cost -= compute_cost(&deferred.record.record);
            self.partial_count -= usize::from(!deferred.record.record.cover.is_empty());
            self.records.remove(&id);
        }
    }
}
