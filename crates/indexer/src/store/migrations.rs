//! The migrations from earlier format versions.
//!
//! | version | what differs | migration |
//! | --- | --- | --- |
//! | 1 | A chunk has whole transfers and the indexer's clock | [`RecordLog::convert_old_chunks`] |
//! | up to 3 | The indexes lack the credits by date | They are rebuilt, after [`Indexes::read_outdated_checkpoint`] |
//! | up to 3 | Arrival marks have the wall clock's time | [`RecordLog::remove_future_marks`] |
//! | 3 | Commits do not reduce the gaps | [`RecordLog::convert_incomplete_count`] |
//! | 3 | A gap has no unexpired sequences | [`RecordLog::correct_expired_sequences`] |
//!
//! Other values are not rewritten. Their decoders accept a record id without a position, a commit without a
//! tag, an absent `synced_end`, and a cursor without a date.

use std::path::Path;

use fjall::{KeyspaceCreateOptions, PersistMode};
use itertools::Itertools;
use quorumpay_protocol::{Transfer, recovery::ArchiveCursor};

use super::{
    Comparison, Result, StoreError,
    indexes::{CHECKPOINT_KEY, Indexes, KEYSPACE_COUNT},
    journal::recover_journals,
    log::{CHUNK_LENGTH, MARK_PREFIX, RecordLog, build_chunk_key},
    manifests::verify_manifests,
    options::ExpiryFilter,
    read_required, read_value,
};

const OLD_KEYSPACE: &str = "chunks";

impl RecordLog {
    /// Durably writes the chunks and segments of every record.
    ///
    /// Positions and chain hashes do not change, so the indexes and the clients' cursors stay valid. The
    /// old chunks stay until the new version is durable, so after a crash the migration starts again.
    pub(super) fn convert_old_chunks(&self) -> Result<()> {
        tracing::info!("converting the store from format version 1");
        let old_chunks = self.database.keyspace(OLD_KEYSPACE, KeyspaceCreateOptions::default)?;
        let mut number = 0;
        while let Some(header) = self.read_header(number)? {
            let mut transfers = Vec::new();
            for start in (0..header.indexes.len()).step_by(CHUNK_LENGTH) {
                let (_commit_time_ms, chunk): (i64, Vec<Transfer>) =
                    read_required(&old_chunks, build_chunk_key(number, start))?;
                transfers.extend(chunk);
            }
            let entry = header.build_entry(&self.network_id, transfers)?;
            let mut batch = self.database.batch();
            self.insert_transfers(&mut batch, number, &entry.record);
            batch.commit()?;
            number += 1;
        }
        Ok(self.database.persist(PersistMode::SyncAll)?)
    }

    pub(super) fn delete_old_chunks(&self) -> Result<()> {
        if self.database.keyspace_exists(OLD_KEYSPACE) {
            let old_chunks =
                self.database.keyspace(OLD_KEYSPACE, KeyspaceCreateOptions::default)?;
            self.database.delete_keyspace(old_chunks)?;
        }
        Ok(())
    }

    /// Removes the arrival marks after `unix_time_ms`, because a wrong clock has written them or reads them.
    /// Returns the time of the last other mark.
    pub(super) fn remove_future_marks(&self, unix_time_ms: u64) -> Result<u64> {
        let mut last_time_ms = 0;
        for mark in self.metadata.prefix(MARK_PREFIX) {
            let key = mark.key()?;
            let text = String::from_utf8_lossy(&key[MARK_PREFIX.len()..]);
            match text.parse().map_err(StoreError::from_corruption)? {
                time_ms if time_ms <= unix_time_ms => last_time_ms = time_ms,
                _ => self.metadata.remove(key)?,
            }
        }
        Ok(last_time_ms)
    }

    /// Replaces a nonzero count that format version 3 has stored with the omissions by an outdated comparison.
    pub fn convert_incomplete_count(&self, incomplete_account_count: u64) -> Result<()> {
        if incomplete_account_count == 0 {
            return Ok(());
        }
        let missing_count =
            self.iter_gaps().map_ok(|(_, gap)| gap.count_missing_entries()).sum::<Result<_>>()?;
        self.save_comparison(Comparison {
            incomplete_account_count,
            missing_count,
            time_s: 0,
            is_outdated: true,
        })
    }

    /// Format version 3 counts every sequence below an expired one as expired. This reverts that for
    /// each of `transfers` that pays an account without expired credits, and so was never indexed.
    pub fn correct_expired_sequences<'a>(
        &self,
        transfers: impl Iterator<Item = &'a Transfer>,
    ) -> Result<()> {
        let _gap_lock = self.gap_lock.lock();
        for transfer in transfers {
            let slot = transfer.get_slot();
            let mut gap = self.read_gap(&slot.sender)?;
            let recipient_gaps =
                transfer.iter_recipients().map(|recipient| self.read_gap(recipient));
            if gap.has_expired(slot.sequence)
                && recipient_gaps
                    .process_results(|mut gaps| gaps.any(|gap| gap.expired_credit_count == 0))?
            {
                let comparison = self.load_comparison()?;
                if comparison.incomplete_account_count > 0 {
                    self.save_comparison(Comparison { is_outdated: true, ..comparison })?;
                }
                gap.unexpired_sequences.insert(slot.sequence.0..slot.sequence.0 + 1);
                self.write_gap(&slot.sender, &gap)?;
            }
        }
        self.flush_gaps()
    }
}

impl Indexes {
    /// Returns the checkpoint of intact indexes of a format version before 4, which [`Self::open`] refuses.
    pub fn read_outdated_checkpoint(directory: &Path) -> Option<ArchiveCursor> {
        let has_keyspaces = |count| verify_manifests(directory, count).unwrap_or(false);
        if has_keyspaces(KEYSPACE_COUNT) || !has_keyspaces(KEYSPACE_COUNT - 1) {
            return None;
        }
        recover_journals(directory, Some(ArchiveCursor::default())).ok()?;
        let builder = ExpiryFilter::default().configure_database(directory, &[]).ok()?;
        let database = builder.open().ok()?;
        // `keyspace` would create a lost one, and so hide the damage from `Self::open`.
        if !database.keyspace_exists("metadata") {
            return None;
        }
        let metadata = database.keyspace("metadata", KeyspaceCreateOptions::default).ok()?;
        read_value(&metadata, CHECKPOINT_KEY).ok()?
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use crate::store::{RecordOrigin, tests::open_store};

    /// Sequence 1 pays `recipient`, and expires as in format version 3. An export then brings it again, and
    /// sequence 0, which pays account 1. Returns the sequences in the feeds of accounts 1 and 2.
    fn backfill_old_gap(recipient: usize) -> [Vec<u64>; 2] {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let (store, sender) = (open_store(directory.path()), TestNetwork::derive_address(0));
        let records = [(0, 1), (1, recipient)].map(|(sequence, recipient)| {
            let transfer = keys.sign_transfer(0, sequence, &[(recipient, 1)]);
            keys.certify_batch(&[transfer]).verify(&keys.network).unwrap()
        });
        store.commit_records(records[1..].to_vec(), RecordOrigin::Source).unwrap();
        assert!(store.log.expire_records(1).unwrap());
        let mut gap = store.log.read_gap(&sender).unwrap();
        gap.unexpired_sequences.clear();
        store.log.write_gap(&sender, &gap).unwrap();
        store.commit_records(records.into(), RecordOrigin::Export).unwrap();
        [1, 2].map(|account| {
            let feed = store.read_feed(&TestNetwork::derive_address(account), None, 9).unwrap();
            feed.payments.iter().map(|payment| payment.slot.sequence.0).collect()
        })
    }

    #[test]
    fn export_fills_a_gap_of_version_3_for_a_recipient_without_expired_credits() {
        assert_eq!(backfill_old_gap(2), [vec![0], vec![]]);
    }
}
