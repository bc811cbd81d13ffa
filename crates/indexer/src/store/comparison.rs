//! Compares the log with a checkpoint, to count exactly what each account's history lacks.

use std::ops::Range;

use quorumpay_protocol::{Address, Sequence, Slot, checkpoint::Row};

use super::{
    AccountGap, Comparison, HistoryStore, Payment, Result, StoreError,
    log::{GapFill, LogEntry},
};
use crate::number_set::NumberSet;

/// Where committed records come from. Those of a source are usually newer than any checkpoint.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RecordOrigin {
    Source,
    Export,
}

fn find_row(rows: &[Row], address: &Address) -> Option<usize> {
    rows.binary_search_by_key(address, |row| row.address).ok()
}

/// Returns the index of the sender's row, if the checkpoint of `rows` includes `slot`.
fn find_including_row(rows: &[Row], slot: &Slot) -> Option<usize> {
    find_row(rows, &slot.sender).filter(|index| slot.sequence < rows[*index].state.next_sequence)
}

impl HistoryStore {
    /// Returns those of the records `numbers` whose transfers are all in the checkpoint of `rows`.
    pub fn find_included_records(&self, numbers: NumberSet, rows: &[Row]) -> Result<NumberSet> {
        let mut included = NumberSet::new();
        for number in numbers.into_iter().flatten() {
            let transfers = self.log.read_required_entry(number)?.record.record.transfers;
            if transfers
                .iter()
                .all(|transfer| find_including_row(rows, transfer.get_slot()).is_some())
            {
                included.insert(number..number + 1);
            }
        }
        Ok(included)
    }

    /// Returns whether the checkpoint of `rows` lacks an expired transfer. Its recipients are no longer
    /// known, so a comparison would subtract their credits from counts that do not include them.
    pub fn is_checkpoint_stale(&self, rows: &[Row]) -> bool {
        let get_end = |address| {
            find_row(rows, &address).map_or(Sequence::ZERO, |index| rows[index].state.next_sequence)
        };
        self.log.accounts.iter_gaps().any(|(address, gap)| gap.expired_end > get_end(address))
    }

    /// Updates the gap of each account in `rows`, which are all rows of the checkpoint of `time_s`, and
    /// returns the number of accounts that miss something. No record may expire meanwhile.
    pub fn compare_with_checkpoint(&self, time_s: u64, mut rows: Vec<Row>) -> Result<u64> {
        let is_stale = self.is_checkpoint_stale(&rows);
        let (numbers, mut held_counts) = (self.get_record_numbers()?, vec![0_u64; rows.len()]);
        self.count_held_payments(numbers.clone(), &mut rows, &mut held_counts)?;
        // Each commit is either counted here, or finds the new gaps and reduces them.
        let writer = self.writer.lock();
        let end = writer.as_ref().ok_or(StoreError::Poisoned)?.get_end().get_record_count();
        self.count_held_payments(numbers.end..end, &mut rows, &mut held_counts)?;
        let (mut incomplete_account_count, mut missing_count) = (0, 0);
        for (Row { address, state }, held_count) in rows.into_iter().zip(held_counts) {
            if !self.filter.contains_account(&address) {
                continue;
            }
            let old = self.log.get_gap(&address);
            let indexed_count = old.count_expired_before(state.next_sequence) + held_count;
            let missing_transfer_count = state.next_sequence.0.saturating_sub(indexed_count);
            let min_credit_count = if is_stale { old.missing_credit_count } else { 0 };
            let missing_credit_count =
                state.credit_count.saturating_sub(old.expired_credit_count).max(min_credit_count);
            let missing_end =
                if missing_transfer_count > 0 { state.next_sequence } else { Sequence::ZERO };
            let gap = AccountGap {
                missing_end,
                missing_transfer_count,
                missing_credit_count,
                ..old.clone()
            };
            if gap != old {
                self.log.write_gap(&address, &gap)?;
            }
            incomplete_account_count += u64::from(gap.has_missing_payments());
            missing_count += gap.count_missing_entries();
        }
        let comparison =
            Comparison { incomplete_account_count, missing_count, time_s, is_outdated: false };
        self.log.save_comparison(comparison)?;
        self.log.sync_changes().map(|()| incomplete_account_count)
    }

    /// Adds the checkpoint's transfers in the records `numbers` to their senders' `held_counts`, and
    /// subtracts their outputs from the credit counts in `rows`.
    fn count_held_payments(
        &self,
        numbers: Range<u64>,
        rows: &mut [Row],
        held_counts: &mut [u64],
    ) -> Result<()> {
        for number in numbers {
            for (.., transfer) in self.log.read_required_entry(number)?.iter_new_transfers() {
                let Some(sender) = find_including_row(rows, transfer.get_slot()) else { continue };
                held_counts[sender] += 1;
                for address in transfer.iter_recipients() {
                    if let Some(recipient) = find_row(rows, address) {
                        let absent_count = &mut rows[recipient].state.credit_count;
                        *absent_count = absent_count.saturating_sub(1);
                    }
                }
            }
        }
        Ok(())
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

    #[test]
    fn missing_count_follows_a_second_gap_of_the_same_accounts() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let store = open_store(directory.path());
        for count in [1, 51] {
            let rows =
                [(0, count, 0), (1, 0, count)].map(|(account, sequence, credit_count)| Row {
                    address: TestNetwork::derive_address(account),
                    state: AccountState {
                        next_sequence: Sequence(sequence),
                        credit_count,
                        ..AccountState::default()
                    },
                });
            let rows = rows.into_iter().sorted_by_key(|row| row.address).collect();
            assert_eq!(store.compare_with_checkpoint(0, rows).unwrap(), 2);
            assert_eq!(store.log.load_comparison().unwrap().missing_count, 2 * count);
        }
        let record = keys.certify_batch(&[keys.sign_transfer(0, 0, &[(1, 1)])]);
        store
            .commit_records(vec![record.verify(&keys.network).unwrap()], RecordOrigin::Export)
            .unwrap();
        assert_eq!(store.log.load_comparison().unwrap().missing_count, 100);
    }
}
