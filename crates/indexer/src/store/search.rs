//! Finds an account's payments by date and by reference, and sums them by day.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::{Either, Itertools};
use quorumpay_protocol::{Address, codec};

use super::{
    AccountGap, CursorError, HistoryStore, Payment, Position, QueryError,
    cursor::Cursor,
    indexes::{Kind, Order, merge_in_order},
};

/// A page ends early after this many expired index entries, which take about 5 ms.
const MAX_SKIPPED_ENTRIES: usize = 1 << 16;

/// What the results of a search have in common.
#[derive(Clone, BorshSerialize)]
pub struct SearchFilter {
    pub account: Address,
    /// The whole memo. If it is empty, any memo matches.
    pub reference: Vec<u8>,
    pub first_time_ms: u64,
    pub last_time_ms: u64,
}

/// A vote time, a position, and whether the payment is a debit. Results are in descending order.
type SearchEntry = (u64, Position, bool);

/// The sums of one day's payments. Amounts can exceed the supply, because money circulates.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct DayTotals {
    /// Days since 1970-01-01 in the caller's time zone.
    pub day: i64,
    pub credit_count: u64,
    pub credit_amount: u128,
    pub debit_count: u64,
    pub debit_amount: u128,
}

pub struct SearchPage<T> {
    pub items: Vec<T>,
    /// As in a history.
    pub certificate_files: Vec<Option<Vec<u8>>>,
    pub cursor: Option<String>,
    pub gap: AccountGap,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SearchState<T> {
    /// A checksum of the request's other parameters.
    request_hash: u64,
    next: SearchEntry,
    partial: T,
}

impl HistoryStore {
    /// Returns up to `limit` payments, newest first, each with whether it is a debit. `admit_transfer`
    /// requests certificates, as in [`Self::read_history`].
    pub fn search_payments(
        &self,
        filter: &SearchFilter,
        cursor: Option<&str>,
        limit: usize,
        admit_transfer: Option<impl FnMut(usize) -> bool>,
    ) -> Result<SearchPage<(Payment, bool)>, QueryError> {
        self.read_search_page(filter, None, cursor, limit, admit_transfer, |payments, (), _| {
            payments
        })
    }

    /// Reads up to `limit` payments, and returns the days that those complete, newest first. A day's
    /// partial sums stay in the cursor.
    pub fn sum_days(
        &self,
        filter: &SearchFilter,
        utc_offset_ms: i64,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<SearchPage<DayTotals>, QueryError> {
        let sum_payments =
            |payments: Vec<(Payment, bool)>, partial: &mut Option<DayTotals>, is_last| {
                let mut days = Vec::new();
                for (payment, is_debit) in payments {
                    let day =
                        (payment.vote_time.as_millisecond() + utc_offset_ms).div_euclid(86_400_000);
                    days.extend(partial.take_if(|totals| totals.day != day));
                    let totals = partial.get_or_insert(DayTotals { day, ..DayTotals::default() });
                    let (count, amount) = match is_debit {
                        true => (&mut totals.debit_count, &mut totals.debit_amount),
                        false => (&mut totals.credit_count, &mut totals.credit_amount),
                    };
                    // The client supplies the partial sums.
                    (*count, *amount) = (
                        count.saturating_add(1),
                        amount.saturating_add(payment.output.amount.0.into()),
                    );
                }
                days.extend(partial.take_if(|_| is_last));
                days
            };
        self.read_search_page(
            filter,
            Some(utc_offset_ms),
            cursor,
            limit,
            None::<fn(_) -> _>,
            sum_payments,
        )
    }

    /// `convert_payments` gets the page's payments, the state that its cursor carries, and whether it is the
    /// last page.
    fn read_search_page<T, S: BorshSerialize + BorshDeserialize + Default>(
        &self,
        filter: &SearchFilter,
        utc_offset_ms: Option<i64>,
        cursor: Option<&str>,
        limit: usize,
        admit_transfer: Option<impl FnMut(usize) -> bool>,
        convert_payments: impl FnOnce(Vec<(Payment, bool)>, &mut S, bool) -> Vec<T>,
    ) -> Result<SearchPage<T>, QueryError> {
        let (start, account) = (self.log.lock_start(), &filter.account);
        let (gap, request_hash) = (
            self.read_gap(account)?,
            xxhash_rust::xxh3::xxh3_64(&codec::encode(&(filter, utc_offset_ms))),
        );
        let read_chain = |cursor: &Cursor<SearchState<S>>| match cursor.record_count
            > start.get_record_count()
        {
            true => Ok(self.log.read_chain(cursor.record_count)?),
            false => Err(QueryError::from(CursorError::Expired)),
        };
        let mut cursor = match cursor {
            Some(text) => Cursor::decode(account, text, read_chain)?,
            None => {
                let next = (filter.last_time_ms, Position(u64::MAX), true);
                Cursor::new(
                    self.get_published_count(),
                    SearchState { request_hash, next, partial: S::default() },
                )
            }
        };
        if cursor.state.request_hash != request_hash {
            return Err(CursorError::OtherParameters.into());
        }
        // Later records are left out, so that all pages describe one state of the log.
        let numbers = start.get_record_count()..cursor.record_count;
        let (mut entries, mut skipped_count, mut next) = (Vec::new(), 0, None);
        for entry in self.iter_search_entries(
            filter,
            (filter.first_time_ms, Position(0), false)..=cursor.state.next,
        ) {
            let entry = entry?;
            if entries.len() == limit
                || (skipped_count == MAX_SKIPPED_ENTRIES && !numbers.is_empty())
            {
                next = Some(entry);
                break;
            }
            match numbers.contains(&entry.1.get_record_number()) {
                true => entries.push(entry),
                false if numbers.is_empty() => break,
                false => skipped_count += 1,
            }
        }
        let mut certificate_files = Vec::new();
        if let Some(admit_transfer) = admit_transfer {
            // Of a debit's sequence, only its presence matters.
            let page =
                entries.iter().map(|&(_, position, is_debit)| (position, is_debit.then_some(0)));
            certificate_files = self.encode_certificates(&page.collect_vec(), admit_transfer)?;
            next = entries.drain(certificate_files.len()..).next().or(next);
        }
        let payments =
            self.log.read_payments(&entries.iter().map(|entry| entry.1).collect_vec())?;
        let payments = payments.into_iter().zip(entries.iter().map(|entry| entry.2)).collect();
        let items = convert_payments(payments, &mut cursor.state.partial, next.is_none());
        let cursor = next.map(|next| {
            cursor.state.next = next;
            Ok::<_, QueryError>(cursor.encode(account, read_chain(&cursor)?)?)
        });
        Ok(SearchPage { items, certificate_files, cursor: cursor.transpose()?, gap })
    }

    fn iter_search_entries(
        &self,
        filter: &SearchFilter,
        range: RangeInclusive<SearchEntry>,
    ) -> impl Iterator<Item = super::Result<SearchEntry>> {
        let (key, (first, last)) =
            (self.indexes.hash_reference(&filter.account, &filter.reference), range.into_inner());
        // Without a reference, a debit's entry stands for all outputs up to its position.
        let is_whole = filter.reference.is_empty();
        let dates = (first.0, first.1)
            ..=(last.0, last.1.with_output(quorumpay_protocol::limits::MAX_OUTPUTS - 1));
        let iter_dates =
            |kind| self.indexes.iter_entries(key, kind, dates.clone(), Order::Descending);
        let credits =
            iter_dates(Kind::DatedCredit).map_ok(|(time_ms, position)| (time_ms, position, false));
        let debits = iter_dates(Kind::DatedDebit).map_ok(move |(time_ms, position)| {
            let indexes = if is_whole { 0 } else { position.get_output_index() }
                ..=position.get_output_index();
            indexes.rev().map(move |index| (time_ms, position.with_output(index), true))
        });
        merge_in_order(
            [Either::Left(credits), Either::Right(debits.flatten_ok())],
            Order::Descending,
        )
        .filter_ok(move |entry| *entry <= last)
    }
}
