//! Compares the log with a checkpoint, to count exactly what each account's history lacks.

use quorumpay_protocol::{Address, Sequence, checkpoint::Row};

use super::{AccountGap, HistoryStore, Result};

impl HistoryStore {
    /// Updates the gap of each account in `rows`, which are all rows of a checkpoint, and returns the
    /// number of accounts that miss something. No record may expire meanwhile.
    pub fn compare_with_checkpoint(&self, mut rows: Vec<Row>) -> Result<u64> {
        let find_row = |rows: &[Row], address: &Address| {
            rows.binary_search_by_key(address, |row| row.address).ok()
        };
        let mut held_transfer_counts = vec![0_u64; rows.len()];
        for number in self.get_record_numbers()? {
            for (.., transfer) in self.log.read_required_entry(number)?.iter_new_transfers() {
                let slot = transfer.get_slot();
                let sender = find_row(&rows, &slot.sender);
                let is_included = |index: &usize| slot.sequence < rows[*index].state.next_sequence;
                let Some(sender) = sender.filter(is_included) else { continue };
                held_transfer_counts[sender] += 1;
                for output in transfer.get_outputs() {
                    if let Some(recipient) = find_row(&rows, &output.recipient) {
                        let absent_count = &mut rows[recipient].state.credit_count;
                        *absent_count = absent_count.saturating_sub(1);
                    }
                }
            }
        }
        let mut incomplete_count = 0;
        for (Row { address, state }, held_count) in rows.into_iter().zip(held_transfer_counts) {
            if !self.filter.contains_account(&address) {
                continue;
            }
            let old = self.log.read_gap(&address)?;
            let missing_transfer_count =
                state.next_sequence.0.saturating_sub(old.expired_end.0 + held_count);
            let missing_credit_count = state.credit_count.saturating_sub(old.expired_credit_count);
            let missing_end =
                if missing_transfer_count > 0 { state.next_sequence } else { Sequence::ZERO };
            let gap =
                AccountGap { missing_end, missing_transfer_count, missing_credit_count, ..old };
            if gap != old {
                self.log.write_gap(&address, &gap)?;
            }
            incomplete_count += u64::from(missing_transfer_count > 0 || missing_credit_count > 0);
        }
        Ok(incomplete_count)
    }
}
