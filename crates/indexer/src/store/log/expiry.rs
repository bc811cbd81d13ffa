//! Deletes the oldest records. Their age counts from their arrival, which periodic marks record: a
//! source could otherwise make a sender's later transfer expire before an earlier one has arrived.

use fjall::PersistMode;
use foldhash::HashMap;
use quorumpay_protocol::{Address, codec};
use rayon::prelude::*;

use super::{
    AccountGap, CHUNK_LENGTH, LogEntry, Position, RecordLog, Result, START_KEY, build_chunk_key,
    iter_segments,
};

/// Queries wait while one step is written, which takes up to two inserts for each payment.
const STEP_PAYMENTS: usize = 8192;

impl RecordLog {
    /// Records that the first `record_count` records had arrived at `time_ms`.
    pub fn mark_arrival(&self, time_ms: u64, record_count: u64) -> Result<()> {
        self.save_metadata(&build_mark_key(time_ms), &record_count)
    }

    /// Returns a number of records that had arrived at `time_ms`, and removes the superseded marks.
    pub fn count_arrived_records(&self, time_ms: u64) -> Result<u64> {
        let (mut record_count, mut previous_key) = (0, None);
        for mark in self.metadata.range(build_mark_key(0)..=build_mark_key(time_ms)) {
            let (key, value) = mark.into_inner()?;
            record_count = codec::decode(&value)?;
            previous_key.replace(key).map(|key| self.metadata.remove(key)).transpose()?;
        }
        Ok(record_count)
    }

    /// Durably deletes some records before record `end`, and adds their payments to the accounts'
    /// gaps in the same atomic write. Returns whether it deleted any. Only one thread changes gaps.
    pub fn expire_records(&self, end: u64) -> Result<bool> {
        let (mut start, mut batch) = (*self.start.read(), self.database.batch());
        let (mut changes, mut payment_count) = (HashMap::<Address, AccountGap>::default(), 0);
        while let number = start.get_record_count()
            && number < end
            && payment_count < STEP_PAYMENTS
        {
            let LogEntry { record, new_transfers } = self.read_required_entry(number)?;
            start.advance(&record.compute_id());
            batch.remove(&self.headers, number.to_be_bytes());
            for (index, transfer) in record.record.transfers.iter().enumerate() {
                if index % CHUNK_LENGTH == 0 {
                    batch.remove(&self.chunks, build_chunk_key(number, index));
                }
                for (output_index, _) in iter_segments(transfer) {
                    let position = Position::new(number, index, output_index);
                    batch.remove(&self.segments, position.0.to_be_bytes());
                }
                payment_count += transfer.get_outputs().len();
                if new_transfers.contains(index) {
                    let sender = changes.entry(transfer.get_slot().sender).or_default();
                    sender.expired_end = sender.expired_end.max(transfer.get_slot().sequence + 1);
                    for output in transfer.get_outputs() {
                        let recipient = changes.entry(output.recipient).or_default();
                        recipient.expired_credit_count += 1;
                        recipient.expired_chain = start.chain;
                    }
                }
            }
        }
        if payment_count == 0 {
            return Ok(false);
        }
        let apply_change = |(account, change): (Address, AccountGap)| {
            let mut gap = self.read_gap(&account)?;
            gap.expired_end = gap.expired_end.max(change.expired_end);
            gap.expired_credit_count += change.expired_credit_count;
            if change.expired_credit_count > 0 {
                gap.expired_chain = change.expired_chain;
            }
            Ok((account, codec::encode(&gap)))
        };
        for (account, gap) in
            changes.into_par_iter().map(apply_change).collect::<Result<Vec<_>>>()?
        {
            batch.insert(&self.gaps, account.0, gap);
        }
        batch.insert(&self.metadata, START_KEY, codec::encode(&start));
        let mut visible_start = self.start.write();
        batch.commit()?;
        *visible_start = start;
        drop(visible_start);
        self.database.persist(PersistMode::SyncData)?;
        self.expiry_filter.set_deleted_count(start.get_record_count());
        Ok(true)
    }
}

fn build_mark_key(time_ms: u64) -> String {
    format!("arrival/{time_ms:020}")
}
