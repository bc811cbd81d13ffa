//! The migrations from earlier format versions.
//!
//! | version | what differs | migration |
//! | --- | --- | --- |
//! | up to 4 | The log and the indexes are fjall databases | [`convert_log`], and a rebuild of the indexes |
//! | 1 | A chunk has whole transfers and the indexer's clock | The same |
//! | up to 3 | Arrival marks have the wall clock's time | [`RecordLog::remove_future_marks`] |
//! | 3 | Commits do not reduce the gaps | [`RecordLog::convert_incomplete_count`] |
//! | 3 | A gap has no unexpired sequences | [`RecordLog::correct_expired_sequences`] |
//!
//! Those databases silently drop what is damaged, so their files are verified before the conversion.

mod database;
mod journal;
mod manifests;

use std::{fs, path::Path, sync::Arc};

use quorumpay_protocol::{NetworkId, Transfer};
use quorumpay_storage::{Disk, OsDisk, read_file, replace_file};

use self::{
    database::{OldLog, read_checkpoint},
    manifests::list_database_entries,
};
use super::{
    Comparison, Result, StoreError,
    log::{MARK_PREFIX, RecordLog},
};

const VERSION_NAME: &str = "version";
/// An earlier release refuses this version, instead of creating a database beside the log.
const VERSION_TEXT: &[u8] = b"QuorumPay indexer, format 5 or later\n";

/// Returns whether `directory` has a database that has not been converted.
pub fn has_database(directory: &Path) -> Result<bool> {
    Ok(directory.is_dir()
        && !list_database_entries(directory)?.is_empty()
        && !is_converted(directory)?)
}

/// Returns whether a store of the current format has used `directory`.
pub fn is_converted(directory: &Path) -> Result<bool> {
    Ok(read_file(&OsDisk::new(directory), VERSION_NAME)?.is_some_and(|text| text == VERSION_TEXT))
}

/// Writes a log with the contents of the database in `directory`, which is that of `disk`. The database stays
/// valid until [`delete_database`], so after a crash the conversion starts again.
pub fn convert_log(disk: Arc<dyn Disk>, directory: &Path, network_id: NetworkId) -> Result<()> {
    tracing::info!("converting the store of an earlier release");
    let old = OldLog::open(directory, network_id)?;
    let log = RecordLog::create(disk, directory, network_id, old.start)?;
    old.copy_contents(&log)?;
    log.write_snapshot()
}

/// Fails if `directory` has an intact database of indexes that cover records which `log` lacks.
pub fn check_old_indexes(directory: &Path, log: &RecordLog) -> Result<()> {
    match has_database(directory)?.then(|| read_checkpoint(directory)).flatten() {
        Some(end) => log.check_indexed_end(end),
        None => Ok(()),
    }
}

/// Atomically invalidates any database in `directory`, and then deletes its files.
pub fn delete_database(directory: &Path) -> Result<()> {
    if !is_converted(directory)? {
        replace_file(&OsDisk::new(directory), VERSION_NAME, VERSION_TEXT)?;
    }
    for entry in list_database_entries(directory)? {
        match entry.file_type()?.is_dir() {
            true => fs::remove_dir_all(entry.path())?,
            false => fs::remove_file(entry.path())?,
        }
    }
    Ok(())
}

impl RecordLog {
    /// Removes the arrival marks after `unix_time_ms`, because a wrong clock has written them or reads them.
    /// Returns the time of the last other mark.
    pub(super) fn remove_future_marks(&self, unix_time_ms: u64) -> Result<u64> {
        let mut last_time_ms = 0;
        for (key, _) in self.list_marks(u64::MAX) {
            match key[MARK_PREFIX.len()..].parse().map_err(StoreError::from_corruption)? {
                time_ms if time_ms <= unix_time_ms => last_time_ms = time_ms,
                _ => self.remove_metadata(key)?,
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
            self.accounts.iter_gaps().map(|(_, gap)| gap.count_missing_entries()).sum();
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
            let mut gap = self.get_gap(&slot.sender);
            if gap.has_expired(slot.sequence)
                && transfer
                    .iter_recipients()
                    .any(|recipient| self.get_gap(recipient).expired_credit_count == 0)
            {
                let comparison = self.load_comparison()?;
                if comparison.incomplete_account_count > 0 {
                    self.save_comparison(Comparison { is_outdated: true, ..comparison })?;
                }
                gap.unexpired_sequences.insert(slot.sequence.0..slot.sequence.0 + 1);
                self.write_gap(&slot.sender, &gap)?;
            }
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
        let mut gap = store.log.get_gap(&sender);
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
