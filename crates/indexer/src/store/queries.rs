//! Feeds and history pages. The cost of a page is proportional to its length, except that a history
//! skips the expired credits that are still in an index file.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use parking_lot::RwLockReadGuard;
use quorumpay_protocol::{Address, recovery::ArchiveCursor};

use super::{
    AccountGap, CursorError, HistoryItem, HistoryStore, Payment, Position, QueryError, Result,
    cursor::Cursor,
    indexes::{DatedPosition, Kind, LAST_DATED_POSITION, Order},
};

/// If an account retains fewer credits than this, their dates are read instead of its expired entries.
const MAX_SORTED_CREDITS: usize = 256;

pub struct Feed {
    pub payments: Vec<Payment>,
    /// The number of the account's credits up to `cursor`.
    pub credit_count: u64,
    pub cursor: String,
    pub gap: AccountGap,
}

pub struct History {
    /// Each item, and whether it is listed as a debit.
    pub entries: Vec<(HistoryItem, bool)>,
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
    credit: NextCredit,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum NextCredit {
    None,
    /// A cursor from before format version 4 continues in the order of arrival.
    ByPosition(Position),
    ByDate(DatedPosition),
}

impl NextCredit {
    fn move_to(self, credit: DatedPosition) -> Self {
        match self {
            Self::ByPosition(_) => Self::ByPosition(credit.1),
            _ => Self::ByDate(credit),
        }
    }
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
            self.indexes.list_credits(hash, first..=Position(u64::MAX), Order::Ascending, limit)?;
        let credit_count = credit_count.saturating_add(credits.len() as u64);
        let next = credits.last().map_or(next, |last| Position(last.0 + 1));
        let cursor = Cursor::new(next.count_preceding_records(), FeedState { next, credit_count });
        Ok(Feed {
            payments: self.log.read_payments(&credits)?,
            credit_count,
            cursor: cursor.encode(account, read_chain(&cursor)?)?,
            gap,
        })
    }

    /// Returns up to `limit` debits and credits of `account` from `cursor`, newest first. With
    /// `admit_transfer`, it returns those that [`Self::encode_certificates`] certifies. Returns `None`
    /// instead of skipping more than `max_skipped_count` expired credits.
    pub fn read_history(
        &self,
        account: &Address,
        cursor: Option<&str>,
        limit: usize,
        admit_transfer: Option<impl FnMut(usize) -> bool>,
        max_skipped_count: usize,
    ) -> Result<Option<History>, QueryError> {
        self.filter.check_account(account)?;
        let mut start = self.log.lock_start();
        let read_chain =
            |start: &ArchiveCursor, cursor: &Cursor<HistoryState>| -> Result<_, QueryError> {
                match cursor.record_count > start.get_record_count() {
                    true => Ok(self.log.read_chain(cursor.record_count)?),
                    false => Err(CursorError::Expired.into()),
                }
            };
        let state = match cursor {
            Some(text) => Cursor::decode(account, text, |cursor| read_chain(&start, cursor))?.state,
            None => HistoryState {
                debit: Some((u64::MAX, u16::MAX)),
                credit: NextCredit::ByDate(LAST_DATED_POSITION),
            },
        };
        let Some(credits) =
            self.list_credits(account, state.credit, &mut start, limit + 1, max_skipped_count)?
        else {
            return Ok(None);
        };
        // The cursor may have expired meanwhile.
        cursor
            .map(|text| Cursor::decode(account, text, |cursor| read_chain(&start, cursor)))
            .transpose()?;
        let (first, gap) = (Position::new(start.get_record_count(), 0, 0), self.read_gap(account)?);
        let (times_ms, mut entries): (Vec<_>, Vec<_>) = self
            .list_history_entries(account, &gap, state.debit, credits, first, limit + 1)?
            .into_iter()
            .unzip();
        let record_count = entries.iter().map(|entry| entry.0.get_record_number() + 1).max();
        let page = &entries[..limit.min(entries.len())];
        let files =
            admit_transfer.map(|admit| self.encode_certificates(page, admit)).transpose()?;
        let rest = entries.split_off(files.as_ref().map_or(page.len(), Vec::len));
        let state = HistoryState {
            debit: rest
                .iter()
                .find_map(|(at, sequence)| Some(((*sequence)?, at.get_output_index() as u16))),
            credit: (rest.iter().zip(&times_ms[entries.len()..]))
                .find_map(|((at, sequence), time_ms)| sequence.is_none().then_some((*time_ms, *at)))
                .map_or(NextCredit::None, |credit| state.credit.move_to(credit)),
        };
        let cursor = (record_count.filter(|_| !rest.is_empty()))
            .map(|record_count| Cursor::new(record_count, state))
            .map(|cursor| {
                Ok::<_, QueryError>(cursor.encode(account, read_chain(&start, &cursor)?)?)
            });
        let items =
            self.log.read_items(&entries.iter().map(|(position, _)| *position).collect_vec())?;
        let debit_flags = entries.iter().map(|(_, sequence)| sequence.is_some());
        Ok(Some(History {
            entries: items.into_iter().zip(debit_flags).collect(),
            certificate_files: files.unwrap_or_default(),
            cursor: cursor.transpose()?,
            gap,
        }))
    }

    /// Returns up to `limit` credits from `next` that are not before `start`. It releases `start` while
    /// it skips expired ones, because all queries would queue behind an expiry that waits for that lock.
    fn list_credits(
        &self,
        account: &Address,
        next: NextCredit,
        start: &mut RwLockReadGuard<ArchiveCursor>,
        limit: usize,
        max_skipped_count: usize,
    ) -> Result<Option<Vec<DatedPosition>>> {
        let (indexes, hash) = (&self.indexes, self.indexes.hash_account(account));
        let get_first = |start: &ArchiveCursor| Position::new(start.get_record_count(), 0, 0);
        let list_by_position = |first: Position, last: Position, limit| {
            if first > last {
                return Ok(Vec::new());
            }
            let positions = indexes.list_credits(hash, first..=last, Order::Descending, limit)?;
            Result::<_>::Ok(
                self.log.read_vote_times(&positions)?.into_iter().zip(positions).collect_vec(),
            )
        };
        let last = match next {
            NextCredit::None => return Ok(Some(Vec::new())),
            NextCredit::ByPosition(last) => {
                return list_by_position(get_first(start), last, limit).map(Some);
            }
            NextCredit::ByDate(last) => last,
        };
        let mut skipped_count = 0;
        while skipped_count <= max_skipped_count {
            let (first, dates) = (get_first(start), DatedPosition::default()..=last);
            // Beyond the maximum it selects every entry, which ends the listing.
            let is_selected = |&(_, at): &DatedPosition| {
                skipped_count += usize::from(at < first);
                at >= first || skipped_count > max_skipped_count
            };
            let found: Vec<_> = RwLockReadGuard::unlocked(start, || {
                let entries =
                    indexes.iter_entries(hash, Kind::DatedCredit, dates, Order::Descending);
                entries.filter_ok(is_selected).take(limit).try_collect()
            })?;
            let credits =
                found.iter().copied().filter(|(_, at)| *at >= get_first(start)).collect_vec();
            if found.len() < limit || credits.len() == limit {
                return Ok(Some(credits));
            }
        }
        let retained = list_by_position(get_first(start), Position(u64::MAX), MAX_SORTED_CREDITS)?;
        let credits = retained.iter().copied().filter(|credit| *credit <= last).sorted().rev();
        Ok((retained.len() < MAX_SORTED_CREDITS).then(|| credits.take(limit).collect()))
    }

    /// Merges `credits` with the next `limit` debits that are not before `start`, and returns each with
    /// its vote time in milliseconds.
    fn list_history_entries(
        &self,
        account: &Address,
        gap: &AccountGap,
        debit: Option<(u64, u16)>,
        credits: Vec<DatedPosition>,
        start: Position,
        limit: usize,
    ) -> Result<Vec<(u64, HistoryEntry)>> {
        let (indexes, hash) = (&self.indexes, self.indexes.hash_account(account));
        let mut debits = Vec::new();
        if let Some((first_sequence, first_output)) = debit {
            let earlier = gap.unexpired_sequences.iter().map(|range| (range.start, range.end - 1));
            let ranges = earlier.chain([(gap.expired_end.0, u64::MAX)]).rev();
            for (low, high) in ranges.filter(|(low, _)| *low <= first_sequence) {
                let sequences = (low, Position(0))..=(high.min(first_sequence), Position(u64::MAX));
                let count = limit - debits.len();
                if count == 0 {
                    break;
                }
                let entries = indexes.iter_entries(hash, Kind::Debit, sequences, Order::Descending);
                let transfers: Vec<_> =
                    entries.filter_ok(|(_, at)| *at >= start).take(count).try_collect()?;
                let outputs = transfers.into_iter().flat_map(|(sequence, last)| {
                    let bound = if sequence == first_sequence { first_output } else { u16::MAX };
                    let output_indexes = (0..=last.get_output_index().min(bound.into())).rev();
                    output_indexes.map(move |index| (last.with_output(index), Some(sequence)))
                });
                debits.extend(outputs.take(count));
            }
        }
        let credits = credits.into_iter().map(|(time_ms, at)| (time_ms, (at, None)));
        let times_ms = self.log.read_vote_times(&debits.iter().map(|(at, _)| *at).collect_vec())?;
        let get_date = |(time_ms, (at, _)): &(u64, HistoryEntry)| (*time_ms, *at);
        let debits = times_ms.into_iter().zip(debits);
        Ok(credits.merge_by(debits, |a, b| get_date(a) >= get_date(b)).collect())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;
    use crate::store::{MAX_CONCURRENT_QUERIES, RecordOrigin, tests::open_store};

    #[tokio::test]
    async fn pages_that_skip_many_expired_credits_wait_in_a_separate_queue() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let store = open_store(directory.path());
        let commit_credits = |sequence, count| {
            let record =
                keys.certify_batch(&[keys.sign_transfer(0, sequence, &vec![(1, 1); count])]);
            store
                .commit_records(vec![record.verify(&keys.network).unwrap()], RecordOrigin::Source)
                .unwrap();
        };
        (0..).zip([4096, 4096, 3]).for_each(|(sequence, count)| commit_credits(sequence, count));
        assert!(store.log.expire_records(2).unwrap());
        let (sender, mut lengths) = tokio::sync::mpsc::unbounded_channel();
        let read_length = move |store: &HistoryStore, max_skipped_count| {
            let (account, admit) = (TestNetwork::derive_address(1), None::<fn(usize) -> bool>);
            let page = store.read_history(&account, None, 1000, admit, max_skipped_count).unwrap();
            let length = page.map(|page| page.entries.len());
            sender.send(length).map(|()| length)
        };
        assert_eq!(store.run_scan(read_length.clone()).await, Ok(3));
        assert_eq!(lengths.recv().await, Some(Some(3)));

        commit_credits(3, MAX_SORTED_CREDITS);
        let (permit, mut scans) = (store.scan_permit.acquire().await, tokio::task::JoinSet::new());
        for _ in 0..=MAX_CONCURRENT_QUERIES {
            let (store, read_length) = (store.clone(), read_length.clone());
            scans.spawn(async move { store.run_scan(read_length).await });
            assert_eq!(lengths.recv().await, Some(None));
        }
        store.run_query(|_| ()).await;
        assert!(scans.join_next().now_or_never().is_none());
        drop(permit);
        assert!(scans.join_all().await.iter().all(|length| *length == Ok(MAX_SORTED_CREDITS + 3)));
    }
}
