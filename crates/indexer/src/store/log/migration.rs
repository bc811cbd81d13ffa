//! The migrations from earlier format versions. The chunks of version 1 held whole transfers and the indexer's clock.
//!
//! Positions and chain hashes do not change, so the indexes and the clients' cursors stay valid. The
//! old chunks stay until the new version is durable, so after a crash the migration starts again.

use fjall::{KeyspaceCreateOptions, PersistMode};
use itertools::Itertools;
use quorumpay_protocol::Transfer;

use super::{CHUNK_LENGTH, Comparison, RecordLog, Result, build_chunk_key, read_required};

const OLD_KEYSPACE: &str = "chunks";

impl RecordLog {
    /// Durably writes the chunks and segments of every record.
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

    /// Format version 3 counts every sequence below an expired one as expired. This reverts that for
    /// each of `transfers` that pays an account without expired credits, and so was never indexed.
    pub fn correct_expired_sequences<'a>(
        &self,
        transfers: impl Iterator<Item = &'a Transfer>,
    ) -> Result<()> {
        let _gap_lock = self.gap_lock.lock();
        for transfer in transfers {
            let (slot, outputs) = (transfer.get_slot(), transfer.get_outputs());
            let mut gap = self.read_gap(&slot.sender)?;
            let recipient_gaps = outputs.iter().map(|output| self.read_gap(&output.recipient));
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

    pub(super) fn delete_old_chunks(&self) -> Result<()> {
        if self.database.keyspace_exists(OLD_KEYSPACE) {
            let old_chunks =
                self.database.keyspace(OLD_KEYSPACE, KeyspaceCreateOptions::default)?;
            self.database.delete_keyspace(old_chunks)?;
        }
        Ok(())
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

    #[test]
    #[should_panic(expected = "known issue: a missing transfer counts as expired")]
    fn known_issue_gap_of_version_3_stays_for_a_recipient_with_expired_credits() {
        let [sequences, _] = backfill_old_gap(1);
        assert!(!sequences.contains(&1));
        assert_eq!(sequences, [0], "known issue: a missing transfer counts as expired");
    }
}
