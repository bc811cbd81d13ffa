//! Compares the log with a checkpoint, to count exactly what each account's history lacks.

use quorumpay_protocol::{Sequence, checkpoint::Row};
use rayon::prelude::*;

use super::{
    AccountGap, Comparison, HistoryStore, Payment, Result, StoreError,
    log::{GapFill, LogEntry},
    row_index::RowIndex,
};
use crate::number_set::NumberSet;

/// Where committed records come from. Those of a source are usually newer than any checkpoint.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RecordOrigin {
    Source,
    Export,
}

/// The records of one parallel step, which commits can overtake in the thread pool. They have up to 4,096 payments each.
const RECORDS_PER_STEP: u64 = 64;

/// The progress of one comparison.
struct PaymentCounts {
    /// The credit counts lack the credits that the log holds.
    rows: Vec<Row>,
    index: RowIndex,
    /// The transfers of each row that the log holds.
    held_counts: Vec<u64>,
    /// The records before this one are counted.
    end: u64,
}

impl PaymentCounts {
    fn add_record(&mut self, [senders, recipients]: [Vec<usize>; 2]) {
        senders.into_iter().for_each(|sender| self.held_counts[sender] += 1);
        for recipient in recipients {
            let absent_count = &mut self.rows[recipient].state.credit_count;
            *absent_count = absent_count.saturating_sub(1);
        }
        self.end += 1;
    }
}

impl HistoryStore {
    /// Returns those of the records `numbers` whose transfers are all in the checkpoint of `rows`.
    pub fn find_included_records(&self, numbers: NumberSet, rows: &[Row]) -> Result<NumberSet> {
        let (mut included, index) = (NumberSet::new(), RowIndex::new(rows));
        for number in numbers.into_iter().flatten() {
            let transfers = self.log.read_required_entry(number)?.record.record.transfers;
            if transfers
                .iter()
                .all(|transfer| index.find_including_row(rows, transfer.get_slot()).is_some())
            {
                included.insert(number..number + 1);
            }
        }
        Ok(included)
    }

    /// Returns whether the checkpoint of `rows` lacks an expired transfer. Its recipients are no longer
    /// known, so a comparison would subtract their credits from counts that do not include them.
    pub fn is_checkpoint_stale(&self, rows: &[Row]) -> bool {
        let index = RowIndex::new(rows);
        let get_end = |address| {
            index
                .find_row(rows, &address)
                .map_or(Sequence::ZERO, |index| rows[index].state.next_sequence)
        };
        self.log.accounts.iter_gaps().any(|(address, gap)| gap.expired_end > get_end(address))
    }

    /// Updates the gap of each account in `rows`, which are all rows of the checkpoint of `time_s`, and
    /// returns the number of accounts that miss something. No record may expire meanwhile.
    ///
    /// Commits wait only for the last few records, and for the accounts that miss something or have.
    pub fn compare_with_checkpoint(&self, time_s: u64, rows: Vec<Row>) -> Result<u64> {
        let is_stale = self.is_checkpoint_stale(&rows);
        let (index, held_counts) = (RowIndex::new(&rows), vec![0; rows.len()]);
        let mut counts =
            PaymentCounts { rows, index, held_counts, end: self.get_record_numbers()?.start };
        self.count_published_payments(&mut counts)?;
        // Further commits make no other account's gap differ.
        let has_gap = |index: &usize| {
            self.compute_gaps(&counts, *index, is_stale)
                .is_some_and(|[old, new]| new != old || new.has_missing_payments())
        };
        let indexes = Vec::from_iter((0..counts.rows.len()).filter(has_gap));
        self.count_published_payments(&mut counts)?;
        // Each commit is either counted here, or finds the new gaps and reduces them.
        let writer = self.writer.lock();
        let end = writer.as_ref().ok_or(StoreError::Poisoned)?.get_end().get_record_count();
        self.count_held_payments(&mut counts, end)?;
        let (mut incomplete_account_count, mut missing_count) = (0, 0);
        for index in indexes {
            let Some([old, gap]) = self.compute_gaps(&counts, index, is_stale) else { continue };
            if gap != old {
                self.log.write_gap(&counts.rows[index].address, &gap)?;
            }
            incomplete_account_count += u64::from(gap.has_missing_payments());
            missing_count += gap.count_missing_entries();
        }
        let comparison =
            Comparison { incomplete_account_count, missing_count, time_s, is_outdated: false };
        self.log.save_comparison(comparison)?;
        self.log.sync_changes().map(|()| incomplete_account_count)
    }

    /// Returns the stored and the counted gap of the row `index`, unless the filter excludes its account.
    fn compute_gaps(
        &self,
        counts: &PaymentCounts,
        index: usize,
        is_stale: bool,
    ) -> Option<[AccountGap; 2]> {
        let Row { address, state } = &counts.rows[index];
        let old = self.filter.contains_account(address).then(|| self.log.get_gap(address))?;
        let indexed_count =
            old.count_expired_before(state.next_sequence) + counts.held_counts[index];
        let missing_transfer_count = state.next_sequence.0.saturating_sub(indexed_count);
        let min_credit_count = if is_stale { old.missing_credit_count } else { 0 };
        let missing_credit_count =
            state.credit_count.saturating_sub(old.expired_credit_count).max(min_credit_count);
        let missing_end =
            if missing_transfer_count > 0 { state.next_sequence } else { Sequence::ZERO };
        let new =
            AccountGap { missing_end, missing_transfer_count, missing_credit_count, ..old.clone() };
        Some([old, new])
    }

    /// Counts the records that commits add meanwhile too, for as long as it gains on them.
    fn count_published_payments(&self, counts: &mut PaymentCounts) -> Result<()> {
        let mut previous_count = u64::MAX;
        while let end = self.get_published_count()
            && (1..previous_count).contains(&end.saturating_sub(counts.end))
        {
            previous_count = end - counts.end;
            self.count_held_payments(counts, end)?;
        }
        Ok(())
    }

    fn count_held_payments(&self, counts: &mut PaymentCounts, end: u64) -> Result<()> {
        while counts.end < end {
            let numbers = (counts.end..end.min(counts.end + RECORDS_PER_STEP)).into_par_iter();
            let records: Vec<_> =
                numbers.map(|number| self.find_held_rows(counts, number)).collect::<Result<_>>()?;
            records.into_iter().for_each(|rows| counts.add_record(rows));
        }
        Ok(())
    }

    /// Returns the rows of the senders and of the recipients of the checkpoint's transfers in the record `number`.
    fn find_held_rows(&self, counts: &PaymentCounts, number: u64) -> Result<[Vec<usize>; 2]> {
        let (PaymentCounts { rows, index, .. }, [mut senders, mut recipients]) =
            (counts, [Vec::new(), Vec::new()]);
        for (.., transfer) in self.log.read_required_entry(number)?.iter_new_transfers() {
            let Some(sender) = index.find_including_row(rows, transfer.get_slot()) else {
                continue;
            };
            senders.push(sender);
            recipients.extend(
                transfer.iter_recipients().filter_map(|address| index.find_row(rows, address)),
            );
        }
        Ok([senders, recipients])
    }

    /// Returns which new transfers of `entries` count as missing.
    pub(super) fn find_gap_fill<'a>(
        &self,
        entries: &'a [LogEntry],
        origin: RecordOrigin,
    ) -> Result<GapFill<'a>> {
        let (mut fill, comparison) = (GapFill::default(), self.log.load_comparison()?);
        if comparison.incomplete_account_count == 0 {
            return Ok(fill);
        }
        for (.., transfer) in entries.iter().flat_map(LogEntry::iter_new_transfers) {
            let slot = transfer.get_slot();
            if slot.sequence < self.log.get_gap(&slot.sender).missing_end {
                fill.transfers.push(transfer);
            }
        }
        if self.is_filtered() {
            // A sender outside the filter has no gap that tells whether the checkpoint has its transfer.
            for Payment { slot, output, vote_time, .. } in
                entries.iter().flat_map(LogEntry::iter_payments)
            {
                fill.needs_comparison |= !self.filter.contains_account(&slot.sender)
                    && (origin == RecordOrigin::Export
                        || vote_time.as_second().cast_unsigned() <= comparison.time_s)
                    && self.log.get_gap(&output.recipient).missing_credit_count > 0;
            }
        }
        Ok(fill)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use quorumpay_protocol::{AccountState, testing::TestNetwork};

    use super::*;
    use crate::store::tests::open_store;

    /// Returns the rows after `count` payments of account 0 to account 1.
    fn build_rows(count: u64) -> Vec<Row> {
        let rows = [(0, count, 0), (1, 0, count)].map(|(account, sequence, credit_count)| Row {
            address: TestNetwork::derive_address(account),
            state: AccountState {
                next_sequence: Sequence(sequence),
                credit_count,
                ..AccountState::default()
            },
        });
        rows.into_iter().sorted_by_key(|row| row.address).collect()
    }

    #[test]
    fn missing_count_follows_a_second_gap_of_the_same_accounts() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let store = open_store(directory.path());
        for count in [1, 51] {
            assert_eq!(store.compare_with_checkpoint(0, build_rows(count)).unwrap(), 2);
            assert_eq!(store.log.load_comparison().unwrap().missing_count, 2 * count);
        }
        let record = keys.certify_batch(&[keys.sign_transfer(0, 0, &[(1, 1)])]);
        store
            .commit_records(vec![record.verify(&keys.network).unwrap()], RecordOrigin::Export)
            .unwrap();
        assert_eq!(store.log.load_comparison().unwrap().missing_count, 100);
    }

    #[test]
    fn commits_during_a_comparison_count_once() {
        const RECORD_COUNT: u64 = 3 * RECORDS_PER_STEP;
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let store = open_store(directory.path());
        let commit_record = |sequence| {
            let record = keys.certify_batch(&[keys.sign_transfer(0, sequence, &[(1, 1)])]);
            store
                .commit_records(vec![record.verify(&keys.network).unwrap()], RecordOrigin::Source)
                .unwrap();
        };
        // The last transfer never arrives.
        let rows = build_rows(RECORD_COUNT + 1);
        std::thread::scope(|scope| {
            let commits = scope.spawn(|| (0..RECORD_COUNT).for_each(commit_record));
            while !commits.is_finished() {
                store.compare_with_checkpoint(0, rows.clone()).unwrap();
                let writer = store.writer.lock();
                let held_count = writer.as_ref().unwrap().get_end().get_record_count();
                let missing_count = store.log.load_comparison().unwrap().missing_count;
                assert_eq!(missing_count, 2 * (RECORD_COUNT + 1 - held_count));
            }
        });
        store.compare_with_checkpoint(0, rows).unwrap();
        assert_eq!(store.log.load_comparison().unwrap().missing_count, 2);
    }
}
