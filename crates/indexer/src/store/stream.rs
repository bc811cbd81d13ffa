//! Reads the credits of a set of accounts in the order of the log, with a cursor that any indexer accepts.

use std::collections::HashSet;

use futures::future::{Either, select_all};
use itertools::Itertools;
use quorumpay_indexer_client::{
    StreamCursor, StreamCursorError,
    schema::{MAX_PAGE_LENGTH, StreamStart},
};
use quorumpay_protocol::{Address, ChainHash};

use super::{CursorError, HistoryStore, Payment, Position, QueryError, Result, indexes::Order};

/// A larger set scans the log, which costs the same for any number of accounts.
const MAX_INDEXED_ACCOUNTS: usize = 16;
/// One read then scans for a few milliseconds.
const MAX_SCANNED_PAYMENTS: usize = 1 << 15;
/// Scanning this many payments costs as much as delivering one.
const SCANS_PER_DELIVERY: usize = 16;
/// A certificate costs as much as delivering this many payments, plus one for each output that is hashed.
const DELIVERIES_PER_CERTIFICATE: usize = 4;
/// Ends a batch of large transfers early.
const MAX_CERTIFICATES_COST: usize = 8 * MAX_PAGE_LENGTH;

pub struct StreamAccounts(pub HashSet<Address>);

impl StreamAccounts {
    fn is_indexed(&self) -> bool {
        self.0.len() <= MAX_INDEXED_ACCOUNTS
    }
}

impl From<StreamCursorError> for CursorError {
    fn from(error: StreamCursorError) -> Self {
        match error {
            StreamCursorError::Malformed => Self::Malformed,
            StreamCursorError::OtherStream => Self::OtherStream,
        }
    }
}

pub struct StreamBatch {
    pub payments: Vec<Payment>,
    /// Empty, or a file for each payment.
    pub certificate_files: Vec<Vec<u8>>,
    pub cursor: StreamCursor,
    /// Whether the log had payments after `cursor` at the time of the read.
    pub has_more: bool,
    /// The work, as a number of delivered payments.
    pub cost: usize,
}

impl HistoryStore {
    pub fn get_published_count(&self) -> u64 {
        *self.published_count.borrow()
    }

    /// Returns the date of the newest record, or 0 if there is none.
    pub fn read_newest_vote_time_ms(&self) -> Result<u64> {
        let start = self.log.lock_start();
        let newest = (start.get_record_count()..self.get_published_count()).next_back();
        let positions = Vec::from_iter(newest.map(|number| Position::new(number, 0, 0)));
        Ok(self.log.read_vote_times(&positions)?.pop().unwrap_or(0))
    }

    /// Returns a future that completes once `accounts` may have a credit that was not visible at this call.
    pub fn subscribe_to_stream(
        &self,
        accounts: &StreamAccounts,
    ) -> impl Future<Output = ()> + use<> {
        if accounts.is_indexed() {
            let subscribe = |account| Box::pin(self.subscribe_to_credits(account));
            let credits = select_all(accounts.0.iter().map(subscribe));
            return Either::Left(async move { drop(credits.await) });
        }
        let mut counts = self.published_count.subscribe();
        Either::Right(async move { drop(counts.changed().await) })
    }

    /// Returns the cursor in this log that continues `cursor`, which may be another indexer's.
    pub fn resolve_stream_cursor(
        &self,
        accounts: &StreamAccounts,
        cursor: Option<StreamCursor>,
        default: StreamStart,
    ) -> Result<StreamCursor, QueryError> {
        accounts.0.iter().try_for_each(|account| self.filter.check_account(account))?;
        let gap_end_ms = self.load_gap_end_ms()?;
        let (start, end) = (self.log.lock_start(), self.get_published_count());
        let (next, time_ms) = match (cursor, default) {
            (None, StreamStart::Oldest) => (Position::new(start.get_record_count(), 0, 0), 0),
            (None, StreamStart::Latest) => (Position::new(end, 0, 0), gap_end_ms),
            (Some(cursor), _) => {
                let time_ms = self.check_complete_time(cursor.complete_time_ms);
                if self.is_own_cursor(&cursor, end)? {
                    (Position(cursor.next), time_ms)
                } else {
                    let count = self.progress_marks.lock().count_delivered_records(time_ms);
                    (Position::new(count, 0, 0), time_ms)
                }
            }
        };
        let next = self.skip_expired(accounts, next, start.get_record_count())?;
        self.build_stream_cursor(accounts, next, time_ms)
    }

    /// Returns whether `cursor` has a position in the first `end` records of this log.
    fn is_own_cursor(&self, cursor: &StreamCursor, end: u64) -> Result<bool> {
        let next = Position(cursor.next);
        // Every log shares the empty chain, and a reader may have come from another one.
        if next == Position::default() || next > Position::new(end, 0, 0) {
            return Ok(false);
        }
        Ok(match self.read_cursor_chain(next)? {
            Some(chain) => chain == cursor.chain,
            None => self.sessions.has_records(cursor.session_id, next.count_preceding_records()),
        })
    }

    /// Returns the credits of `accounts` that follow `cursor`, which is one of this log.
    pub fn read_stream_batch(
        &self,
        accounts: &StreamAccounts,
        cursor: StreamCursor,
        has_certificates: bool,
    ) -> Result<StreamBatch, QueryError> {
        let start = self.log.lock_start();
        let end = Position::new(self.get_published_count(), 0, 0);
        let first = self.skip_expired(accounts, Position(cursor.next), start.get_record_count())?;
        let (mut positions, mut next, mut cost) = match accounts.is_indexed() {
            true => (self.look_up_credits(accounts, first, end)?, end, accounts.0.len()),
            false => self.scan_credits(accounts, first, end)?,
        };
        let mut length = positions.len().min(MAX_PAGE_LENGTH);
        let mut certificate_files = Vec::new();
        if has_certificates {
            let entries =
                positions[..length].iter().map(|position| (*position, None)).collect_vec();
            let max_cost = cost + MAX_CERTIFICATES_COST;
            let admit_transfer = |output_count| {
                let is_admitted = cost < max_cost;
                cost += DELIVERIES_PER_CERTIFICATE + output_count;
                is_admitted
            };
            let files = self.encode_certificates(&entries, admit_transfer)?;
            certificate_files = files.into_iter().flatten().collect();
            length = certificate_files.len();
        }
        next = positions.get(length).copied().unwrap_or(next);
        positions.truncate(length);
        Ok(StreamBatch {
            payments: self.log.read_payments(&positions)?,
            certificate_files,
            cursor: self.build_stream_cursor(accounts, next, cursor.complete_time_ms)?,
            has_more: next < end,
            cost: cost + length,
        })
    }

    /// Returns whether the log lacks a credit of `accounts` that a checkpoint includes.
    pub fn has_missing_credits(&self, accounts: &StreamAccounts) -> bool {
        accounts.0.iter().any(|account| self.log.get_gap(account).missing_credit_count > 0)
    }

    pub fn has_expired_credits(&self, accounts: &StreamAccounts) -> bool {
        accounts.0.iter().any(|account| self.log.get_gap(account).expired_credit_count > 0)
    }

    /// Moves `next` to the first retained record `start`, or fails if that may skip a credit.
    fn skip_expired(
        &self,
        accounts: &StreamAccounts,
        next: Position,
        start: u64,
    ) -> Result<Position, QueryError> {
        let first = Position::new(start, 0, 0);
        for account in accounts.0.iter().take_while(|_| next < first) {
            if self.log.get_gap(account).may_have_expired_credit_from(next) {
                return Err(CursorError::Expired.into());
            }
        }
        Ok(next.max(first))
    }

    /// Returns the first credits from `first` to `end`: all, or more than a page.
    fn look_up_credits(
        &self,
        accounts: &StreamAccounts,
        first: Position,
        end: Position,
    ) -> Result<Vec<Position>> {
        let mut positions = Vec::new();
        for account in accounts.0.iter().filter(|_| first < end) {
            let (hash, range) = (self.indexes.hash_account(account), first..=Position(end.0 - 1));
            positions.extend(self.indexes.list_credits(
                hash,
                range,
                Order::Ascending,
                MAX_PAGE_LENGTH + 1,
            )?);
        }
        positions.sort_unstable();
        Ok(positions)
    }

    /// Returns the credits from `first` to a position that is at most `end`, that position, and the cost.
    fn scan_credits(
        &self,
        accounts: &StreamAccounts,
        first: Position,
        end: Position,
    ) -> Result<(Vec<Position>, Position, usize)> {
        let (mut positions, mut next, mut scanned_count) = (Vec::new(), first, 0);
        while next < end
            && positions.len() < MAX_PAGE_LENGTH
            && scanned_count < MAX_SCANNED_PAYMENTS
        {
            self.log.scan_credits(next.get_record_number(), |position, recipient| {
                scanned_count += 1;
                positions.extend(
                    (position >= first && accounts.0.contains(recipient)).then_some(position),
                );
            })?;
            // A record of one payment costs several reads.
            scanned_count += SCANS_PER_DELIVERY;
            next = Position::new(next.get_record_number() + 1, 0, 0);
        }
        Ok((positions, next, scanned_count / SCANS_PER_DELIVERY))
    }

    /// Returns a time after that of the checkpoint which includes all missing payments.
    fn load_gap_end_ms(&self) -> Result<u64> {
        Ok(self.log.load_comparison()?.time_s.saturating_mul(1000).saturating_add(1))
    }

    /// Returns whether a reader at `next`, which is complete up to `time_ms`, may lack a credit of a gap.
    fn may_lack_gap_credit(
        &self,
        accounts: &StreamAccounts,
        next: Position,
        time_ms: u64,
    ) -> Result<bool> {
        Ok(time_ms < self.load_gap_end_ms()?
            && ((self.log.load_comparison()?.incomplete_account_count > 0
                && self.has_missing_credits(accounts))
                || next.get_record_number() < self.log.load_fill_end()?))
    }

    fn build_stream_cursor(
        &self,
        accounts: &StreamAccounts,
        next: Position,
        min_time_ms: u64,
    ) -> Result<StreamCursor, QueryError> {
        let chain = self.read_cursor_chain(next)?.ok_or(CursorError::Expired)?;
        let time_ms = self.progress_marks.lock().find_complete_time_ms(next.get_record_number());
        // The marks count a gap as complete, but another indexer may have its payments.
        let is_advancing =
            time_ms > min_time_ms && !self.may_lack_gap_credit(accounts, next, min_time_ms)?;
        let complete_time_ms = if is_advancing { time_ms } else { min_time_ms };
        let session_id = self.sessions.get_current_id();
        Ok(StreamCursor { next: next.0, chain, session_id, complete_time_ms })
    }

    fn read_cursor_chain(&self, next: Position) -> Result<Option<[u8; 8]>> {
        let chain = self.log.read_chain(next.count_preceding_records())?;
        Ok(chain.map(|ChainHash(hash)| *hash.first_chunk().expect("a hash has 32 bytes")))
    }
}
