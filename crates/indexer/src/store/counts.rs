//! An account's numbers of transfers and credits, which a client compares with the validators'.
//!
//! A stored counter would cost a read and a write for each payment. Instead, credits are counted on
//! demand, by their ranks in each index file. A file of release 0.5.0 has none, and is read in steps of
//! bounded work. A cache remembers how far each account has been counted.

use quorumpay_protocol::{Address, Sequence};

use super::{
    AccountGap, HistoryStore, Position, QueryError, Result,
    indexes::{Kind, LAST_DATED_POSITION, Order},
};

/// The credits of one step, which takes about as long as a page of 100 entries.
const STEP_LENGTH: usize = 4096;

impl HistoryStore {
    /// Returns the sequence after the highest of `account` in the store or in its gap, and that gap.
    pub fn find_next_sequence(
        &self,
        account: &Address,
    ) -> Result<(Sequence, AccountGap), QueryError> {
        let hash = self.indexes.hash_account(account);
        let range = Default::default()..=LAST_DATED_POSITION;
        let last = self
            .indexes
            .iter_entries(hash, Kind::Debit, range, Order::Descending)
            .next()
            .transpose()?;
        let next = Sequence(last.map_or(0, |(sequence, _)| sequence.saturating_add(1)));
        let gap = self.read_gap(account)?;
        Ok((next.max(gap.get_end()), gap))
    }

    /// Counts one step of the credits of `account`, and returns their number if none remains.
    /// Expired credits count too.
    pub fn advance_credit_count(&self, account: &Address) -> Result<Option<u64>> {
        let hash = self.indexes.hash_account(account);
        let start = self.log.lock_start();
        let first = Position::new(start.get_record_count(), 0, 0);
        let (next, count) = match self.credit_counts.get(&hash) {
            Some(cached @ (next, _)) if next >= first => cached,
            _ => (first, self.log.get_gap(account).expired_credit_count),
        };
        let step = self.indexes.list_credits(
            hash,
            next..=Position(u64::MAX),
            Order::Ascending,
            STEP_LENGTH,
        )?;
        let count = count + step.len() as u64;
        let Some(last) = step.get(STEP_LENGTH - 1) else { return Ok(Some(count)) };
        let (next, further_count) = self.indexes.count_credits(hash, Position(last.0 + 1))?;
        self.credit_counts.insert(hash, (next, count + further_count));
        Ok(None)
    }
}
