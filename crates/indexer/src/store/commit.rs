//! Adds verified records: detects duplicates, appends to the log, and publishes the index entries.

use std::{collections::HashSet, time::Instant};

use metrics::{counter, histogram};
use quorumpay_protocol::{
    HashedRecord, Partition, RecordId, Slot, Transfer, recovery::ArchiveCursor,
};
use rayon::prelude::*;

use super::{
    Comparison, HistoryStore, RecordNumbers, RecordOrigin, Result, StoreError,
    indexes::{Entry, IndexWriter, Key, Kind},
    log::LogEntry,
};

/// Slots that one task looks up: enough to outweigh the cost of handing it to another thread.
const MIN_LOOKUPS_PER_TASK: usize = 256;
/// With its share of the table and of the list of evicted keys.
pub const BYTES_PER_CACHED_ID: u64 = 128;

#[derive(Clone, Copy)]
pub enum RecordStatus {
    Unknown,
    /// The log has all its transfers that the filter selects.
    Redundant,
    Stored(u64),
}

/// Every source lists a record, so most lookups end here. A redundant id is kept nowhere else, because a
/// faulty source can list any number of them. If it is evicted, its record is only fetched again.
pub type RecordIdCache = quick_cache::sync::Cache<RecordId, RecordStatus>;

impl HistoryStore {
    /// Returns those of `ids` whose transfers are in the log, each with its number unless it was redundant.
    pub fn find_known_records(&self, ids: &[RecordId]) -> Result<Vec<(RecordId, Option<u64>)>> {
        let mut known = Vec::new();
        for id in ids {
            match self.record_ids.get_or_insert_with(id, || self.find_record(id))? {
                RecordStatus::Unknown => {}
                RecordStatus::Redundant => known.push((*id, None)),
                RecordStatus::Stored(number) => known.push((*id, Some(number))),
            }
        }
        Ok(known)
    }

    fn find_record(&self, id: &RecordId) -> Result<RecordStatus> {
        for position in self.indexes.iter_matches(Key::from_id(&id.0), Kind::RecordId, 0) {
            let (number, start) = (position?.get_record_number(), self.log.lock_start());
            if number >= start.get_record_count() && self.log.read_listed_id(number)? == *id {
                return Ok(RecordStatus::Stored(number));
            }
        }
        Ok(RecordStatus::Unknown)
    }

    /// Durably adds the transfers of verified `records` whose slots the store lacks. Returns each record's
    /// number in the log, unless it is redundant.
    pub fn commit_records(
        &self,
        records: Vec<HashedRecord>,
        origin: RecordOrigin,
    ) -> Result<RecordNumbers> {
        let (start_time, mut guard) = (Instant::now(), self.writer.lock());
        let mut writer = guard.take().ok_or(StoreError::Poisoned)?;
        let ids = Vec::from_iter(records.iter().map(HashedRecord::compute_id));
        let mut numbers = RecordNumbers::from_iter(ids.iter().map(|id| (*id, None)));
        numbers.extend(self.find_known_records(&ids)?);
        let foreign_slots = self.list_foreign_slots(&records);
        let select = |(id, record)| Some((id, self.filter.select_transfers(record)?));
        let selected: Vec<_> = ids.into_par_iter().zip(records).filter_map(select).collect();
        // No partition has had format version 3, and none counts every recipient's expired credits.
        if origin == RecordOrigin::Export && self.filter.partition == Partition::ALL {
            self.log.correct_expired_sequences(
                selected.iter().flat_map(|(_, hashed)| &hashed.record.transfers),
            )?;
        }
        let (entries, first) = (self.mark_new_transfers(selected)?, writer.get_end());
        if !entries.is_empty() {
            let fill = self.find_gap_fill(&entries, origin)?;
            // The index entries are built while the log waits for the disk.
            let mut index_entries = Vec::new();
            let end = rayon::in_place_scope(|scope| {
                scope.spawn(|_| index_entries = self.build_index_entries(first, &entries));
                self.log.append_entries(first, &entries, &fill)
            })?;
            if origin == RecordOrigin::Export {
                self.exported_numbers
                    .lock()
                    .insert(first.get_record_count()..end.get_record_count());
            }
            self.publish_entries(&mut writer, &entries, index_entries, end)?;
        }
        (foreign_slots.par_iter().with_min_len(MIN_LOOKUPS_PER_TASK))
            .for_each(|slot| self.log.accounts.record_arrival(slot));
        numbers.extend(
            entries.iter().map(|entry| entry.listed_id).zip((first.get_record_count()..).map(Some)),
        );
        for (id, number) in &numbers {
            self.record_ids
                .insert(*id, number.map_or(RecordStatus::Redundant, RecordStatus::Stored));
        }
        *guard = Some(writer);
        let transfer_count: usize = entries.iter().map(|entry| entry.new_transfers.len()).sum();
        counter!("quorumpay_indexer_transfers_total").increment(transfer_count as u64);
        histogram!("quorumpay_indexer_commit_seconds").record(start_time.elapsed());
        Ok(numbers)
    }

    /// Returns the slots of senders outside the filter. Without a retention, the indexes suffice for those.
    fn list_foreign_slots(&self, records: &[HashedRecord]) -> Vec<Slot> {
        if !self.has_retention || !self.is_filtered() {
            return Vec::new();
        }
        let transfers = records.par_iter().flat_map_iter(|hashed| &hashed.record.transfers);
        let slots = transfers.map(|transfer| *transfer.get_slot());
        slots.filter(|slot| !self.filter.contains_account(&slot.sender)).collect()
    }

    /// Marks the first occurrence in `records` of each slot that is neither indexed nor expired, and drops
    /// the records without one.
    fn mark_new_transfers(&self, records: Vec<(RecordId, HashedRecord)>) -> Result<Vec<LogEntry>> {
        let find_known = |(_, hashed): &(_, HashedRecord)| -> Result<Vec<bool>> {
            let transfers = hashed.record.transfers.par_iter().with_min_len(MIN_LOOKUPS_PER_TASK);
            transfers.map(|transfer| self.has_slot(transfer.get_slot())).collect()
        };
        let known: Vec<_> = records.par_iter().map(find_known).collect::<Result<_>>()?;
        let mut marked = HashSet::with_capacity(known.iter().map(Vec::len).sum());
        let entries = records.into_iter().zip(known).map(|((listed_id, record), known)| {
            let slots = record.record.transfers.iter().map(Transfer::get_slot).enumerate();
            let new = slots.filter(|(index, slot)| !known[*index] && marked.insert(**slot));
            LogEntry { new_transfers: new.map(|(index, _)| index).collect(), record, listed_id }
        });
        Ok(entries.filter(|entry| !entry.new_transfers.is_empty()).collect())
    }

    fn has_slot(&self, slot: &Slot) -> Result<bool> {
        let is_gap_exact = self.filter.partition.contains_account(&slot.sender);
        if let Some(has_slot) = self.log.accounts.has_slot(slot, is_gap_exact) {
            return Ok(has_slot);
        }
        let mut matches = self.indexes.iter_matches(
            self.indexes.hash_account(&slot.sender),
            Kind::Debit,
            slot.sequence.0,
        );
        if matches.next().transpose()?.is_some() {
            return Ok(true);
        }
        // An expired slot enters its sender's gap before it leaves the index.
        let has_expired = self.log.get_gap(&slot.sender).has_expired(slot.sequence);
        if has_expired && !is_gap_exact {
            // The gap may have forgotten this sequence. If the transfer is new, a comparison must count it.
            self.log
                .save_comparison(Comparison { is_outdated: true, ..self.log.load_comparison()? })?;
        }
        Ok(has_expired)
    }

    /// Returns the sorted index entries of the log `entries` that follow `first`.
    pub(super) fn build_index_entries(
        &self,
        first: ArchiveCursor,
        entries: &[LogEntry],
    ) -> Vec<Entry> {
        let build_entries = |(index, entry)| {
            let number = first.get_record_count() + index as u64;
            self.indexes.build_entries(number, entry, self.filter.partition)
        };
        let mut index_entries =
            entries.par_iter().enumerate().map(build_entries).collect::<Vec<_>>().concat();
        index_entries.par_sort_unstable();
        index_entries
    }

    /// Publishes the durable log `entries`, which end at `end`.
    pub(super) fn publish_entries(
        &self,
        writer: &mut IndexWriter,
        entries: &[LogEntry],
        index_entries: Vec<Entry>,
        end: ArchiveCursor,
    ) -> Result<()> {
        let credits = index_entries.iter().filter(|entry| entry.kind == Kind::Credit);
        let recipients = Vec::from_iter(credits.map(|entry| entry.key));
        writer.append_entries(
            index_entries,
            entries.iter().map(LogEntry::count_payments).sum(),
            end,
        )?;
        self.published_count.send_replace(end.get_record_count());
        self.waiters.wake_accounts(recipients.into_iter());
        writer.start_background_work()
    }
}
