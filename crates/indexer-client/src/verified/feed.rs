//! The incoming payments of a set of accounts, merged from the partitions that have them.

use std::{collections::BTreeMap, mem};

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use itertools::Itertools;
use quorumpay_protocol::{Address, Partition};

use super::{IndexerSource, VerifiedPayment, range_feed::RangeFeed};
use crate::{FeedSource, schema::StreamStart};

/// The cursor of several ranges is `0000-3fff_CURSOR.4000-7fff_CURSOR`, which needs no escaping in a URL.
const RANGE_SEPARATOR: &str = ".";
const CURSOR_SEPARATOR: char = '_';

/// A feed has one at its start, and at least one every 2 s.
#[derive(Clone, Debug)]
pub struct VerifiedEvent {
    pub payments: Vec<VerifiedPayment>,
    /// Continues the feed after `payments`, at any indexer.
    pub cursor: String,
    /// The indexer's claim that it has reached the end of the validators' archives.
    pub is_current: bool,
    /// The indexer's claim that it lacks a credit of these accounts: validators have pruned it, or it has
    /// expired before a start from the oldest payment for which the first indexer was unavailable.
    pub has_missing_credits: bool,
}

/// The last report on a range of hashes that no partition divides.
struct RangeState {
    range: Partition,
    cursor: Option<String>,
    is_current: bool,
    has_missing_credits: bool,
    has_failed: bool,
}

/// The index of a range, its feed, and the result of one read.
type RangeRead<S> = (usize, RangeFeed<S>, Result<VerifiedEvent, <S as FeedSource>::Error>);

/// Delivers each payment at least once. It drops the repeats of its latest 240,000 in each partition.
pub struct VerifiedFeed<S: IndexerSource> {
    ranges: Vec<RangeState>,
    idle_feeds: Vec<(usize, RangeFeed<S>)>,
    /// The reads persist between calls, so that neither a cancellation nor another range restarts a timeout.
    reads: FuturesUnordered<BoxFuture<'static, RangeRead<S>>>,
    /// The payments that are buffered until each range has a cursor.
    payments: Vec<VerifiedPayment>,
}

impl<S: IndexerSource> VerifiedFeed<S> {
    /// Continues after `cursor`, or else begins at `start`.
    pub fn new(
        source: S,
        addresses: &[Address],
        cursor: Option<String>,
        start: StreamStart,
    ) -> Self {
        let (partitions, cursors) =
            (source.list_partitions(), cursor.as_deref().map(split_cursor).unwrap_or_default());
        let boundaries = partitions.iter().chain(cursors.iter().map(|(range, _)| range));
        let (mut ranges, mut idle_feeds) = (Vec::new(), Vec::new());
        for (range, addresses) in group_addresses(addresses, &boundaries.copied().collect_vec()) {
            let first = addresses.first();
            // Any cursor precedes the payments after its event, so an added range can take another's.
            let own_cursor =
                cursors.iter().find(|(old, _)| (old.first..=old.last).contains(&range.first));
            let cursor = own_cursor.or(cursors.first()).map(|(_, cursor)| cursor.to_string());
            let source = source.select_indexers(&first.map_or_else(
                || (0..partitions.len()).collect(),
                |address| Partition::select_indexes(&partitions, address),
            ));
            idle_feeds
                .push((ranges.len(), RangeFeed::new(source, &addresses, cursor.clone(), start)));
            ranges.push(RangeState {
                range,
                cursor,
                is_current: false,
                has_missing_credits: false,
                has_failed: false,
            });
        }
        Self { ranges, idle_feeds, reads: FuturesUnordered::new(), payments: Vec::new() }
    }

    /// Returns the next event. Store its cursor after processing its payments.
    ///
    /// It fails once each indexer of a partition has failed or sent an invalid event. The next call tries
    /// them again 1 s after the failure, and continues the other partitions meanwhile, so call it without a
    /// delay. Cancelling a call loses no event.
    pub async fn read_event(&mut self) -> Result<VerifiedEvent, S::Error> {
        loop {
            self.start_reads();
            let (index, feed, result) = self.reads.next().await.expect("a read has started");
            self.idle_feeds.push((index, feed));
            let state = &mut self.ranges[index];
            state.is_current = result.as_ref().is_ok_and(|event| event.is_current);
            state.has_failed = result.is_err();
            let VerifiedEvent { payments, cursor, has_missing_credits, .. } = result?;
            (state.cursor, state.has_missing_credits) = (Some(cursor), has_missing_credits);
            self.payments.extend(payments);
            if let Some(cursor) = self.join_cursors() {
                return Ok(VerifiedEvent {
                    payments: mem::take(&mut self.payments),
                    cursor,
                    is_current: self.ranges.iter().all(|state| state.is_current),
                    has_missing_credits: self.ranges.iter().any(|state| state.has_missing_credits),
                });
            }
        }
    }

    /// Returns whether a partition can still deliver events after an error of [`Self::read_event`].
    pub fn has_working_partition(&self) -> bool {
        self.ranges.iter().all(|state| state.cursor.is_some())
            && self.ranges.iter().any(|state| !state.has_failed)
    }

    /// While a range lacks a cursor, the others pause, which bounds `payments`.
    fn start_reads(&mut self) {
        let is_started = self.ranges.iter().all(|state| state.cursor.is_some());
        let is_due =
            |(index, _): &mut (usize, _)| is_started || self.ranges[*index].cursor.is_none();
        for (index, mut feed) in self.idle_feeds.extract_if(.., is_due) {
            self.reads.push(Box::pin(async move {
                let result = feed.read_event().await;
                (index, feed, result)
            }));
        }
    }

    /// Returns `None` while a range lacks a cursor.
    fn join_cursors(&self) -> Option<String> {
        if let [only] = &self.ranges[..] {
            return only.cursor.clone();
        }
        let format_part = |RangeState { range, cursor, .. }: &RangeState| {
            Some(format!("{range}{CURSOR_SEPARATOR}{}", cursor.as_ref()?))
        };
        Some(self.ranges.iter().map(format_part).collect::<Option<Vec<_>>>()?.join(RANGE_SEPARATOR))
    }
}

/// Returns the cursor of each range. Any other text is one cursor for all accounts, which an indexer checks.
fn split_cursor(text: &str) -> Vec<(Partition, &str)> {
    let parts = text.split(RANGE_SEPARATOR).map(|part| {
        let (range, cursor) = part.split_once(CURSOR_SEPARATOR)?;
        Some((range.parse().ok()?, cursor))
    });
    parts.collect::<Option<_>>().unwrap_or_else(|| vec![(Partition::ALL, text)])
}

/// Divides `addresses` into at least one range, at both ends of each of `partitions`.
fn group_addresses(
    addresses: &[Address],
    partitions: &[Partition],
) -> Vec<(Partition, Vec<Address>)> {
    let starts = partitions.iter().flat_map(|each| [each.first, each.last.wrapping_add(1)]);
    let starts = starts.chain([0]).sorted().dedup().collect_vec();
    let mut groups = BTreeMap::<usize, Vec<Address>>::new();
    for address in addresses {
        let next_index = starts.partition_point(|start| *start <= Partition::hash_account(address));
        groups.entry(next_index).or_default().push(*address);
    }
    if groups.is_empty() {
        return vec![(Partition::ALL, Vec::new())];
    }
    let build_range = |next_index: usize| Partition {
        first: starts[next_index - 1],
        last: starts.get(next_index).map_or(u16::MAX, |next| next - 1),
    };
    groups.into_iter().map(|(next_index, group)| (build_range(next_index), group)).collect()
}
