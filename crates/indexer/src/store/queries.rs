//! Feeds and history pages. The cost of a page is proportional to its length.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use quorumpay_protocol::Address;

use super::{
    AccountGap, CursorError, HistoryStore, Payment, Position, QueryError, Result, cursor::Cursor,
    indexes::DatedPosition, table::Order,
};

pub struct Feed {
    pub payments: Vec<Payment>,
    /// The number of the account's credits up to `cursor`.
    pub credit_count: u64,
    pub cursor: String,
    pub gap: AccountGap,
}

pub struct History {
    /// Each payment, and whether it is listed as a debit.
    pub entries: Vec<(Payment, bool)>,
    /// Empty, or an item of [`HistoryStore::encode_certificates`] for each entry.
    pub certificate_files: Vec<Option<Vec<u8>>>,
    pub cursor: Option<String>,
    pub gap: AccountGap,
}

/// The cursor counts the credits that it has passed, so the store needs no counter per account.
#[derive(BorshSerialize, BorshDeserialize)]
struct FeedState {
    next: Position,
    credit_count: u64,
}

/// The next entry of each index, or `None` at its end. Debits are ordered by sequence and credits
/// by vote time, and a page merges the two by vote time.
#[derive(BorshSerialize, BorshDeserialize)]
struct HistoryState {
    /// A sequence and an output index.
    debit: Option<(u64, u16)>,
    credit: Option<DatedPosition>,
}

/// An entry of a history page. Only a debit has a sequence.
pub(super) type HistoryEntry = (Position, Option<u64>);

impl HistoryStore {
    /// Returns up to `limit` credits of `account` after `cursor`, oldest first.
    pub fn read_feed(
        &self,
        account: &Address,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Feed, QueryError> {
        let (start, gap) = (self.log.lock_start(), self.read_gap(account)?);
        let read_chain = |cursor: &Cursor<FeedState>| -> Result<_, QueryError> {
            match cursor.state.credit_count.checked_sub(gap.expired_credit_count) {
                None => Err(CursorError::Expired.into()),
                Some(0) => Ok(Some(gap.expired_chain)),
                Some(_) => Ok(self.log.read_chain(cursor.record_count)?),
            }
        };
        let FeedState { next, credit_count } = match cursor {
            Some(text) => Cursor::decode(account, text, read_chain)?.state,
            None => FeedState { next: Position::default(), credit_count: gap.expired_credit_count },
        };
        let hash = self.indexes.hash_account(account);
        let first = next.max(Position::new(start.get_record_count(), 0, 0));
        let credits =
            self.indexes.credits.list_entries(hash, first.0..=u64::MAX, Order::Ascending, limit)?;
        let credit_count = credit_count.saturating_add(credits.len() as u64);
        let next = credits.last().map_or(next, |(_, last)| Position(last.0 + 1));
        let record_count =
            next.0.checked_sub(1).map_or(0, |last| Position(last).get_record_number() + 1);
        let cursor = Cursor::new(record_count, FeedState { next, credit_count });
        Ok(Feed {
            payments: self
                .log
                .read_payments(&credits.into_iter().map(|(_, position)| position).collect_vec())?,
            credit_count,
            cursor: cursor.encode(account, read_chain(&cursor)?)?,
            gap,
        })
    }

    /// Returns up to `limit` debits and credits of `account` from `cursor`, newest first. With
    /// `admit_transfer`, it returns those that [`Self::encode_certificates`] certifies.
    pub fn read_history(
        &self,
        account: &Address,
        cursor: Option<&str>,
        limit: usize,
        admit_transfer: Option<impl FnMut(usize) -> bool>,
    ) -> Result<History, QueryError> {
        drop(self.publication_lock.read());
        let (start, gap) = (self.log.lock_start(), self.read_gap(account)?);
        let read_chain = |cursor: &Cursor<HistoryState>| -> Result<_, QueryError> {
            match cursor.record_count > start.get_record_count() {
                true => Ok(self.log.read_chain(cursor.record_count)?),
                false => Err(CursorError::Expired.into()),
            }
        };
        let state = match cursor {
            Some(text) => Cursor::decode(account, text, read_chain)?.state,
            None => HistoryState {
                debit: Some((u64::MAX, u16::MAX)),
                credit: Some((u64::MAX, Position(u64::MAX))),
            },
        };
        let first = Position::new(start.get_record_count(), 0, 0);
        let (times_ms, mut entries): (Vec<_>, Vec<_>) =
            self.list_history_entries(account, &gap, state, first, limit + 1)?.into_iter().unzip();
        let record_count = entries.iter().map(|entry| entry.0.get_record_number() + 1).max();
        let page = &entries[..limit.min(entries.len())];
        let files =
            admit_transfer.map(|admit| self.encode_certificates(page, admit)).transpose()?;
        let rest = entries.split_off(files.as_ref().map_or(page.len(), Vec::len));
        let state = HistoryState {
            debit: rest
                .iter()
                .find_map(|(at, sequence)| Some(((*sequence)?, at.get_output_index() as u16))),
            credit: (rest.iter().zip(&times_ms[entries.len()..])).find_map(
                |((at, sequence), time_ms)| sequence.is_none().then_some((*time_ms, *at)),
            ),
        };
        let cursor = (record_count.filter(|_| !rest.is_empty()))
            .map(|record_count| Cursor::new(record_count, state))
            .map(|cursor| Ok::<_, QueryError>(cursor.encode(account, read_chain(&cursor)?)?));
        let payments =
            self.log.read_payments(&entries.iter().map(|(position, _)| *position).collect_vec())?;
        let debit_flags = entries.iter().map(|(_, sequence)| sequence.is_some());
        Ok(History {
            entries: payments.into_iter().zip(debit_flags).collect(),
            certificate_files: files.unwrap_or_default(),
            cursor: cursor.transpose()?,
            gap,
        })
    }

    /// Merges the next `limit` debits and the next `limit` credits that are not before `start`, and
    /// returns each with its vote time in milliseconds.
    fn list_history_entries(
        &self,
        account: &Address,
        gap: &AccountGap,
        HistoryState { debit, credit }: HistoryState,
        start: Position,
        limit: usize,
    ) -> Result<Vec<(u64, HistoryEntry)>> {
        let (indexes, hash) = (&self.indexes, self.indexes.hash_account(account));
        let (mut debits, mut credits) = (Vec::new(), Vec::new());
        if let Some((first_sequence, first_output)) = debit {
            let earlier = gap.unexpired_sequences.iter().map(|range| (range.start, range.end - 1));
            let ranges = earlier.chain([(gap.expired_end.0, u64::MAX)]).rev();
            for (low, high) in ranges.filter(|(low, _)| *low <= first_sequence) {
                let (sequences, count) = (low..=high.min(first_sequence), limit - debits.len());
                if count == 0 {
                    break;
                }
                let transfers = indexes.debits.list_retained_entries(
                    hash,
                    sequences,
                    Order::Descending,
                    count,
                    start,
                )?;
                let outputs = transfers.into_iter().flat_map(|(sequence, last)| {
                    let bound = if sequence == first_sequence { first_output } else { u16::MAX };
                    let output_indexes = (0..=last.get_output_index().min(bound.into())).rev();
                    output_indexes.map(move |index| (last.with_output(index), Some(sequence)))
                });
                debits.extend(outputs.take(count));
            }
        }
        if let Some(first) = credit {
            let dates = DatedPosition::default()..=first;
            let found = indexes.dated_credits.list_retained_entries(
                hash,
                dates,
                Order::Descending,
                limit,
                start,
            )?;
            credits.extend(found.into_iter().map(|((time_ms, at), _)| (time_ms, (at, None))));
        }
        let times_ms = self.log.read_vote_times(&debits.iter().map(|(at, _)| *at).collect_vec())?;
        let get_date = |(time_ms, (at, _)): &(u64, HistoryEntry)| (*time_ms, *at);
        let debits = times_ms.into_iter().zip(debits);
        Ok(credits.into_iter().merge_by(debits, |a, b| get_date(a) >= get_date(b)).collect())
    }
}
