//! Deletes the oldest records. Their age counts from their arrival, which periodic marks record.

use fjall::PersistMode;
use quorumpay_protocol::{Address, ChainHash, Direction, Sequence, codec};
use rayon::prelude::*;

use super::{Position, RecordLog, Result, START_KEY, StoreError};

/// One step then needs 70 MB, and writes a run of up to 40 MB.
const STEP_PAYMENTS: usize = 1 << 18;
/// Sorts before every record. The database keeps all journals from the first whose last write to a
/// keyspace is newer than that keyspace's tables, and a compaction can drop a deletion from those.
const SENTINEL_KEY: [u8; 1] = [0];
pub const MARK_PREFIX: &str = "arrival/";
const CLOCK_KEY: &str = "retention_clock";
const DELETED_COUNT_KEY: &str = "deleted";

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ExpiredEntry {
    Debit(Sequence),
    /// With the index of its record in the step.
    Credit(usize),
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
        let (mut record_count, mut previous_key) = (0, None);
        for mark in self.metadata.range(build_mark_key(0)..=build_mark_key(time_ms)) {
            let (key, value) = mark.into_inner()?;
            record_count = codec::decode(&value)?;
            previous_key.replace(key).map(|key| self.metadata.remove(key)).transpose()?;
        }
        Ok(record_count)
    }

    /// Expires some records before record `end`, and returns whether there were any.
    ///
    /// The new gaps and the new start form one sorted run, which is atomic and durable. Commits and
    /// queries wait only for its final sync.
    pub fn expire_records(&self, end: u64) -> Result<bool> {
        let (mut start, mut payment_count) = (*self.start.read(), 0);
        let (mut entries, mut chains) = (Vec::new(), Vec::new());
        while start.get_record_count() < end && payment_count < STEP_PAYMENTS {
            let entry = self.read_required_entry(start.get_record_count())?;
            for (.., transfer) in entry.iter_new_transfers() {
                entries.extend(transfer.iter_balance_changes().map(|change| {
                    let entry = match change.direction {
                        Direction::Debit => ExpiredEntry::Debit(transfer.get_slot().sequence),
                        Direction::Credit => ExpiredEntry::Credit(chains.len()),
                    };
                    (*change.address, entry)
                }));
                payment_count += transfer.count_outputs().max(1);
            }
            start.advance(&entry.record.compute_id());
            chains.push(start.chain);
        }
        if chains.is_empty() {
            return Ok(false);
        }
        entries.par_sort_unstable();
        let gap_lock = self.gap_lock.lock();
        let gaps = entries.par_chunk_by(|a, b| a.0 == b.0).map(|own| self.extend_gap(own, &chains));
        let gaps = gaps.collect::<Result<Vec<_>>>()?;
        let mut ingestion = self.gaps.start_ingestion()?;
        ingestion.write(START_KEY, codec::encode(&start))?;
        gaps.into_iter().try_for_each(|(account, gap)| ingestion.write(account.0, gap))?;
        let mut visible_start = self.start.write();
        ingestion.finish()?;
        *visible_start = start;
        drop((visible_start, gap_lock));
        self.delete_expired_records().map(|()| true)
    }

    /// Returns the account of the sorted `entries`, and the encoding of its gap with them.
    fn extend_gap(
        &self,
        entries: &[(Address, ExpiredEntry)],
        chains: &[ChainHash],
    ) -> Result<(Address, Vec<u8>)> {
        let mut gap = self.read_gap(&entries[0].0)?;
        for (_, entry) in entries {
            match *entry {
                ExpiredEntry::Debit(sequence) => gap.expire_transfer(sequence),
                ExpiredEntry::Credit(index) => {
                    gap.expired_credit_count += 1;
                    gap.expired_chain = chains[index];
                }
            }
        }
        Ok((entries[0].0, codec::encode(&gap)))
    }

    /// Deletes the records before the start, which is durable. Compactions then drop their index entries,
    /// so the indexes must belong to this log.
    pub(in crate::store) fn delete_expired_records(&self) -> Result<()> {
        let numbers =
            [self.load_metadata(DELETED_COUNT_KEY)?, self.start.read().get_record_count()];
        if numbers[0] > numbers[1] {
            return Err(StoreError::LostExpiry { deleted_count: numbers[0], start: numbers[1] });
        }
        let positions = numbers.map(|number| Position::new(number, 0, 0).0);
        // Without the sync, a flush of the metadata could make the count durable before the deletions.
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for (keyspace, [first, end]) in
            [(&self.headers, numbers), (&self.chunks, positions), (&self.segments, positions)]
        {
            for item in keyspace.range(first.to_be_bytes()..end.to_be_bytes()) {
                batch.remove(keyspace, &item.key()?[..]);
            }
            batch.insert(keyspace, SENTINEL_KEY, []);
        }
        batch.insert(&self.metadata, DELETED_COUNT_KEY, codec::encode(&numbers[1]));
        self.expiry_filter.set_deleted_count(numbers[1]);
        Ok(batch.commit()?)
    }
}

fn build_mark_key(time_ms: u64) -> String {
    format!("{MARK_PREFIX}{time_ms:020}")
}

#[cfg(test)]
mod tests {
    use fjall::AbstractTree;
    use quorumpay_http::HttpConfig;
    use quorumpay_protocol::testing::TestNetwork;

    use super::START_KEY;
    use crate::{
        Config,
        store::{RecordOrigin, StoreError, tests::open_or_create_store, tests::open_store},
    };

    /// A copy of a running indexer can have the tables from before an expiry, and the journal from after it.
    #[test]
    fn log_with_deletions_beyond_its_start_is_refused() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let http = HttpConfig::new(([127, 0, 0, 1], 0).into());
        let mut config = Config::new("".into(), "".into(), directory.path().into(), http);
        config.buffered_payments = 1.try_into().ok();
        let open_store = || open_or_create_store(&config, *keys.network.get_id());
        for sequence in 0..3 {
            let record = keys.certify_batch(&[keys.sign_transfer(0, sequence, &[(1, 1)])]);
            let records = vec![record.verify(&keys.network).unwrap()];
            open_store().unwrap().commit_records(records, RecordOrigin::Source).unwrap();
        }
        assert!(open_store().unwrap().get_log().expire_records(1).unwrap());
        open_store().unwrap().get_log().gaps.remove(START_KEY).unwrap();
        for _ in 0..2 {
            let error = open_store().err();
            let is_refused =
                matches!(error, Some(StoreError::LostExpiry { deleted_count: 1, start: 0 }));
            assert!(is_refused, "{error:?}");
        }
    }

    /// Otherwise the database would delete neither the journal with the deletion nor any later one.
    #[test]
    fn tables_keep_the_sequence_number_of_a_deletion_after_its_compaction() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let record = keys.certify_batch(&[keys.sign_transfer(0, 0, &[(1, 1); 100])]);
        let store = open_store(directory.path());
        store
            .commit_records(vec![record.verify(&keys.network).unwrap()], RecordOrigin::Source)
            .unwrap();
        let log = store.get_log();
        assert!(log.expire_records(1).unwrap());
        let expected = log.segments.tree.get_highest_seqno();
        log.segments.rotate_memtable_and_wait().unwrap();
        // Tombstones are dropped only below the sequence number of the oldest possible snapshot.
        for number in 0..1000_u64 {
            log.save_metadata("later", &number).unwrap();
        }
        log.metadata.rotate_memtable_and_wait().unwrap();
        log.segments.major_compact().unwrap();
        assert_eq!(log.segments.tree.get_highest_persisted_seqno(), expected);
    }
}
