//! Expires the oldest records. Their age counts from their arrival, which periodic marks record.

use std::thread;

use quorumpay_protocol::{Address, ChainHash, Partition, Slot, codec};
use rayon::prelude::*;

use super::{RecordLog, Result, commits::Change};
use crate::store::Position;

/// Queries wait for one step, which takes about 10 ms.
const STEP_PAYMENTS: usize = 1 << 15;
/// The records that a step reads in parallel before it counts their payments.
const READ_WIDTH: usize = 16;
/// Each gap costs three cache misses, so one thread expires only about 300,000 transfers per second.
const THREAD_COUNT: u8 = 4;
pub const MARK_PREFIX: &str = "arrival/";
const CLOCK_KEY: &str = "retention_clock";

/// What the expiry of one record adds to the gaps.
struct ExpiredRecord {
    chain: ChainHash,
    slots: Vec<Slot>,
    recipients: Vec<(Address, Position)>,
}

impl RecordLog {
    /// Returns the time of the last mark, from which the retention's clock continues.
    pub fn resume_clock(&self, unix_time_ms: u64) -> Result<u64> {
        if let Some(time_ms) = self.load_metadata(CLOCK_KEY)? {
            return Ok(time_ms);
        }
        self.remove_future_marks(unix_time_ms)
    }

    /// Records that the first `record_count` records had arrived at `time_ms`.
    pub fn mark_arrival(&self, time_ms: u64, record_count: u64) -> Result<()> {
        self.save_metadata(CLOCK_KEY, &Some(time_ms))?;
        self.save_metadata(&build_mark_key(time_ms), &record_count)
    }

    /// Returns a number of records that had arrived at `time_ms`, and removes the superseded marks.
    pub fn count_arrived_records(&self, time_ms: u64) -> Result<u64> {
        let mut marks = self.list_marks(time_ms);
        let last = marks.pop();
        marks.into_iter().try_for_each(|(key, _)| self.remove_metadata(key))?;
        Ok(last.map_or(Ok(0), |(_, value)| codec::decode(&value))?)
    }

    /// Returns the key and the value of each mark up to `time_ms`.
    pub(in crate::store) fn list_marks(&self, time_ms: u64) -> Vec<(String, Vec<u8>)> {
        let metadata = self.metadata.lock();
        let marks = metadata.values.range(build_mark_key(0)..=build_mark_key(time_ms));
        marks.map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    /// Durably expires some records before record `end`, and returns whether there were any. The next
    /// snapshot deletes a segment whose records have all expired.
    pub fn expire_records(&self, end: u64) -> Result<bool> {
        let _no_snapshot = self.last_snapshot.lock();
        let (records, partition) = (self.read_expiry_step(end)?, self.load_partition()?);
        if records.is_empty() {
            return Ok(false);
        }
        let _gap_lock = self.gap_lock.lock();
        let end = self.lock_start().get_record_count() + records.len() as u64;
        self.metadata.lock().pending.push(Change::Expiry(end));
        self.sync_changes()?;
        self.apply_expiry(records, partition);
        Ok(true)
    }

    pub(super) fn repeat_expiry(&self, end: u64) -> Result<()> {
        while self.lock_start().get_record_count() < end {
            self.apply_expiry(self.read_expiry_step(end)?, self.load_partition()?);
        }
        Ok(())
    }

    fn read_expiry_step(&self, end: u64) -> Result<Vec<ExpiredRecord>> {
        let (mut records, mut payment_count) = (Vec::new(), 0);
        let start = self.lock_start().get_record_count();
        for first in (start..end).step_by(READ_WIDTH) {
            let numbers = (first..end.min(first + READ_WIDTH as u64)).into_par_iter();
            for record in numbers
                .map(|number| self.read_expired_record(number))
                .collect::<Result<Vec<_>>>()?
            {
                payment_count += record.slots.len().max(record.recipients.len());
                records.push(record);
            }
            if payment_count >= STEP_PAYMENTS {
                break;
            }
        }
        Ok(records)
    }

    fn read_expired_record(&self, number: u64) -> Result<ExpiredRecord> {
        let (mut slots, mut recipients) = (Vec::new(), Vec::new());
        self.scan_transfers(number, |position, stored, reader| {
            slots.push(*stored.head.get_slot());
            reader.scan_outputs(position, stored, |position, output| {
                recipients.push((output.recipient, position))
            })
        })?;
        Ok(ExpiredRecord {
            chain: self.open_record(number)?.read_header()?.1.chain,
            slots,
            recipients,
        })
    }

    fn apply_expiry(&self, records: Vec<ExpiredRecord>, partition: Partition) {
        let Some(last) = records.last() else { return };
        // One thread has all entries of an account, and keeps their order.
        let extend_gaps = |thread_index| {
            let is_own = |address: &Address| address.0[0] % THREAD_COUNT == thread_index;
            for ExpiredRecord { chain, slots, recipients } in &records {
                for slot in slots.iter().filter(|slot| is_own(&slot.sender)) {
                    self.accounts.update_gap(&slot.sender, |gap| {
                        gap.expire_transfer(slot.sequence);
                        if !partition.contains_account(&slot.sender) {
                            gap.limit_ranges();
                        }
                    });
                }
                let recipients =
                    recipients.iter().filter(|(each, _)| partition.contains_account(each));
                for (recipient, position) in recipients.filter(|(each, _)| is_own(each)) {
                    self.accounts.update_gap(recipient, |gap| {
                        gap.expired_credit_count += 1;
                        gap.expired_chain = *chain;
                        gap.expired_credit_end = position.0 + 1;
                    });
                }
            }
        };
        let mut start = self.start.write();
        // The threads of Rayon's pool may be waiting for that lock.
        thread::scope(|scope| {
            (0..THREAD_COUNT).for_each(|index| drop(scope.spawn(move || extend_gaps(index))))
        });
        start.position.0 += records.len() as u64;
        start.chain = last.chain;
    }
}

fn build_mark_key(time_ms: u64) -> String {
    format!("{MARK_PREFIX}{time_ms:020}")
}
