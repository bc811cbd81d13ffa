//! Reads the payments that an address has received before it was added to the feed.
//!
//! Indexers can lack different credits. So each current one is read at once, until one has had all credits or
//! none is left. An address that waits for an indexer delays no other.

use std::{cmp::Reverse, collections::HashSet, time::Duration};

use anyhow::{Result, anyhow};
use futures::{Stream, StreamExt, future::join_all, stream};
use quorumpay_indexer_client::{
    IndexerSource,
    schema::{AccountCounts, Direction},
};
use quorumpay_protocol::{AccountState, Address, Partition, TransferId};
use quorumpay_wallet::{Indexers, VerifiedHistory};
use tokio::{sync::mpsc, time::sleep};

use crate::feed::Batch;

/// The addresses that are read at once.
pub const MAX_CONCURRENT_ADDRESSES: usize = 16;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// What one current indexer states about the credits of an address.
struct CreditCount {
    index: usize,
    /// With the expired and the missing credits.
    total: u64,
    absent_count: u64,
    has_gap: bool,
}

/// Returns the counts of those of the indexers at `indexes` that are current.
async fn read_credit_counts(
    indexers: &Indexers,
    indexes: &[usize],
    address: Address,
) -> Vec<CreditCount> {
    let text = indexers.get_network().format_address(&address);
    let results = join_all(indexes.iter().map(|index| read_counts(indexers, *index, &text))).await;
    let convert_result = |(index, result): (&usize, Result<_>)| {
        let AccountCounts { credit_count, gap, .. } = result
            .inspect_err(|error| {
                tracing::warn!(address = text, "cannot count the earlier payments: {error:#}");
            })
            .ok()?;
        Some(CreditCount {
            index: *index,
            total: credit_count.0.saturating_add(gap.map_or(0, |gap| gap.missing_credit_count.0)),
            absent_count: gap.map_or(0, |gap| gap.count_absent_payments().1),
            has_gap: gap.is_some(),
        })
    };
    indexes.iter().zip(results).filter_map(convert_result).collect()
}

/// Fails unless the indexer at `index` is current, which only a page states.
async fn read_counts(indexers: &Indexers, index: usize, address: &str) -> Result<AccountCounts> {
    match indexers.read_history(index, address, None).await?.is_current {
        true => indexers.read_counts(index, address).await,
        false => Err(anyhow!("entry {index} of the indexers is not current")),
    }
}

/// Repeats its requests until an indexer is current, and returns the highest count.
pub async fn wait_for_credit_count(indexers: &Indexers, address: Address) -> u64 {
    let indexes = Partition::select_indexes(&indexers.list_partitions(), &address);
    loop {
        let counts = read_credit_counts(indexers, &indexes, address).await;
        match counts.iter().map(|count| count.total).max() {
            Some(total) => return total,
            None => sleep(RETRY_DELAY).await,
        }
    }
}

/// Yields the credits of `addresses` with a date from `start_time_ms`, and a batch that completes each address.
pub fn read_earlier_payments(
    indexers: &Indexers,
    addresses: &HashSet<Address>,
    start_time_ms: i64,
) -> impl Stream<Item = Batch> + Send {
    let (sender, mut batches) = mpsc::channel(1);
    let partitions = indexers.list_partitions();
    let mut backfills = Vec::from_iter(addresses.iter().map(|address| Backfill {
        address: *address,
        unread_indexes: Partition::select_indexes(&partitions, address),
        max_total: 0,
        returned_ids: HashSet::new(),
    }));
    let reader = Reader { indexers, start_time_ms, sender };
    let run_rounds = async move {
        while !backfills.is_empty() {
            let attempts = stream::iter(backfills).map(|backfill| reader.read_address(backfill));
            let results: Vec<_> =
                attempts.buffer_unordered(MAX_CONCURRENT_ADDRESSES).collect().await;
            backfills = results.into_iter().flatten().collect();
            sleep(RETRY_DELAY).await;
        }
        stream::empty()
    };
    let batches = stream::poll_fn(move |context| batches.poll_recv(context));
    stream::select(stream::once(run_rounds).flatten(), batches)
}

/// The progress of one address.
struct Backfill {
    address: Address,
    unread_indexes: Vec<usize>,
    /// The highest count that an indexer has stated.
    max_total: u64,
    returned_ids: HashSet<(TransferId, u16)>,
}

struct Reader<'a> {
    indexers: &'a Indexers,
    start_time_ms: i64,
    sender: mpsc::Sender<Batch>,
}

impl Reader<'_> {
    /// Reads the indexers that are current. Returns `backfill` if another one may have more credits.
    async fn read_address(&self, mut backfill: Backfill) -> Option<Backfill> {
        let address = backfill.address;
        let mut counts = read_credit_counts(self.indexers, &backfill.unread_indexes, address).await;
        counts.sort_by_key(|count| (count.absent_count, Reverse(count.total)));
        backfill.max_total =
            counts.iter().map(|each| each.total).fold(backfill.max_total, u64::max);
        for count in counts {
            if let Err(error) = self.read_history(&mut backfill, &count).await {
                tracing::warn!("cannot read an added address's earlier payments: {error:#}");
                continue;
            }
            backfill.unread_indexes.retain(|index| *index != count.index);
            if count.absent_count > 0 || count.total < backfill.max_total {
                if !backfill.unread_indexes.is_empty() {
                    continue;
                }
                let address = self.indexers.get_network().format_address(&address);
                tracing::warn!(address, "every indexer lacks a part of an added address's history");
            }
            self.sender
                .send(Batch { completed_address: Some(address), ..Batch::default() })
                .await
                .ok();
            return None;
        }
        Some(backfill)
    }

    async fn read_history(&self, backfill: &mut Backfill, count: &CreditCount) -> Result<()> {
        if count.total <= count.absent_count {
            return Ok(());
        }
        let expected = AccountState { credit_count: count.total, ..AccountState::default() };
        let source = self.indexers.select_indexers(&[count.index]);
        let mut history = VerifiedHistory::new(source, backfill.address, expected);
        history.accepts_gap = count.has_gap;
        while let Some(mut payments) = history.read_page().await? {
            payments.retain(|payment| {
                payment.direction == Direction::Credit
                    && payment.date.as_millisecond() >= self.start_time_ms
                    && backfill.returned_ids.insert((payment.transfer_id, payment.output_index))
            });
            self.sender.send(Batch { payments, ..Batch::default() }).await.ok();
        }
        Ok(())
    }
}
