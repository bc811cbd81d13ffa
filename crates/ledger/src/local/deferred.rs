//! Certified transfers that wait for an earlier debit or for a credit.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use quorumpay_protocol::{HashedRecord, Record, RecordId, Slot, compact::AccountIndex};

use crate::{replicated::AccountStore, table::Flag};

/// The bound on the set, in outputs: about 10 MB. It only has to bridge reordering and short gaps,
/// because a validator that is further behind follows the archives.
const MAX_COST: usize = 1 << 15;
/// A record's votes take as much memory as this many outputs.
const RECORD_COST: usize = 32;

/// Identifies a deferred transfer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeferredPosition {
    pub record_id: RecordId,
    /// The index into the record's transfers.
    pub offset: usize,
}

struct DeferredRecord {
    record: Arc<HashedRecord>,
    pending_count: usize,
}

#[derive(Default)]
pub struct DeferredSet {
    slots: HashMap<Slot, DeferredPosition>,
    records: BTreeMap<RecordId, DeferredRecord>,
    cost: usize,
    partial_count: usize,
}

fn compute_cost(record: &Record) -> usize {
    let costs = record.transfers.iter().map(|transfer| transfer.count_outputs().max(1));
    RECORD_COST + costs.sum::<usize>()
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

    pub fn contains_slot(&self, slot: &Slot) -> bool {
        self.slots.contains_key(slot)
    }

    pub fn find_slot(&self, slot: &Slot) -> Option<DeferredPosition> {
        self.slots.get(slot).copied()
    }

    pub fn get_record(&self, id: &RecordId) -> Option<Arc<HashedRecord>> {
        self.records.get(id).map(|deferred| deferred.record.clone())
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &Arc<HashedRecord>> {
        self.records.values().map(|deferred| &deferred.record)
    }

    /// Adds the transfers of `record` whose slots are neither applied nor deferred.
    pub fn insert_record(&mut self, accounts: &mut AccountStore, record: HashedRecord) {
        let (id, previous_length) = (record.compute_id(), self.slots.len());
        let slots = record.record.transfers.iter().map(|transfer| transfer.get_slot());
        let senders = accounts.get_table().find_many(slots.clone().map(|slot| &slot.sender));
        for (offset, (slot, sender)) in slots.zip(senders).enumerate() {
            if let Some(sender) = sender {
                if slot.sequence < accounts.get_table()[sender].get_next_sequence() {
                    continue;
                }
                accounts.set_flag(sender, Flag::MayHaveDeferred);
            }
            self.slots.entry(*slot).or_insert(DeferredPosition { record_id: id, offset });
        }
        let pending_count = self.slots.len() - previous_length;
        if pending_count > 0 {
            self.cost += compute_cost(&record.record);
            self.partial_count += usize::from(!record.record.cover.is_empty());
            self.records.insert(id, DeferredRecord { record: Arc::new(record), pending_count });
        }
    }

    pub fn iter_positions(&self) -> impl Iterator<Item = DeferredPosition> {
        self.slots.values().copied()
    }

    /// Rebuilds the set after `accounts` have changed without its knowledge.
    pub fn remove_applied_slots(&mut self, accounts: &mut AccountStore) {
        for deferred in std::mem::take(self).records.into_values() {
            self.insert_record(accounts, Arc::unwrap_or_clone(deferred.record));
        }
    }

    /// Removes the applied `slot` of `sender`, and adds its next slot to `retry_queue` if deferred.
    #[inline]
    pub fn handle_debit(
        &mut self,
        accounts: &mut AccountStore,
        sender: AccountIndex,
        slot: &Slot,
        retry_queue: &mut Vec<DeferredPosition>,
    ) {
        if self.refresh_flag(accounts, sender) {
            self.remove_slot(slot);
            retry_queue.extend(self.find_next_slot(accounts, sender));
        }
    }

    /// Adds the next slot of `recipient` to `retry_queue`, if it is deferred.
    #[inline]
    pub fn handle_credit(
        &self,
        accounts: &mut AccountStore,
        recipient: AccountIndex,
        retry_queue: &mut Vec<DeferredPosition>,
    ) {
        if self.refresh_flag(accounts, recipient) {
            retry_queue.extend(self.find_next_slot(accounts, recipient));
        }
    }

    /// Flags an `account` that may be new: a transfer can be deferred before its sender has a row.
    pub fn handle_new_account(&self, accounts: &mut AccountStore, account: AccountIndex) {
        if !self.is_empty() {
            accounts.set_flag(account, Flag::MayHaveDeferred);
        }
    }

    /// Clears [`Flag::MayHaveDeferred`] of `account` if the set is empty, and returns the flag. It
    /// saves most lookups during a catch-up, throughout which the set is occupied.
    #[inline]
    fn refresh_flag(&self, accounts: &mut AccountStore, account: AccountIndex) -> bool {
        let has_flag = accounts.get_annotations(account).has_flag(Flag::MayHaveDeferred);
        if has_flag && self.is_empty() {
            accounts.get_local_mut(account).annotations.clear_flag(Flag::MayHaveDeferred);
        }
        has_flag && !self.is_empty()
    }

    fn find_next_slot(
        &self,
        accounts: &AccountStore,
        account: AccountIndex,
    ) -> Option<DeferredPosition> {
        let table = accounts.get_table();
        let sender = *table.get_address(account);
        self.find_slot(&Slot { sender, sequence: table[account].get_next_sequence() })
    }

    fn remove_slot(&mut self, slot: &Slot) {
        let Some(DeferredPosition { record_id: id, .. }) = self.slots.remove(slot) else { return };
        let deferred = self.records.get_mut(&id).expect("each slot has its record");
        deferred.pending_count -= 1;
        if deferred.pending_count == 0 {
            self.cost -= compute_cost(&deferred.record.record);
            self.partial_count -= usize::from(!deferred.record.record.cover.is_empty());
            self.records.remove(&id);
        }
    }
}
