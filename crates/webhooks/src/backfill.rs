//! Reads the payments that an address has received before it was added to the feed.
//!
//! Indexers can lack different credits. So each current one is read at once, until one that has caught up has had
//! all credits, or none is left. An address that waits for an indexer delays no other.

use std::{cmp::Reverse, collections::HashSet};

use anyhow::Result;
use futures::{Stream, StreamExt, stream};
use quorumpay_indexer_client::{IndexerSource, schema::Direction};
use quorumpay_protocol::{AccountState, Address, Partition, TransferId};
use quorumpay_wallet::{Indexers, VerifiedHistory};
use tokio::{sync::mpsc, time::sleep};

use crate::{
    credit_counts::{CreditCount, CreditCounter, RETRY_DELAY},
    feed::Batch,
};

/// The addresses that are read at once.
pub const MAX_CONCURRENT_ADDRESSES: usize = 16;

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
        lagging_indexes: Vec::new(),
        max_total: 0,
        returned_ids: HashSet::new(),
    }));
    let reader = Reader { indexers, counter: CreditCounter::new(indexers), start_time_ms, sender };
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
    /// The indexers that seemed to have all credits, and are read again once they have caught up.
    lagging_indexes: Vec<usize>,
    /// The highest count that an indexer has stated.
    max_total: u64,
    returned_ids: HashSet<(TransferId, u16)>,
}

struct Reader<'a> {
    indexers: &'a Indexers,
    counter: CreditCounter<'a>,
    start_time_ms: i64,
    sender: mpsc::Sender<Batch>,
}

impl Reader<'_> {
    /// Reads the indexers that are current. Returns `backfill` if another one may have more credits.
    async fn read_address(&self, mut backfill: Backfill) -> Option<Backfill> {
        let address = backfill.address;
        for index in backfill.lagging_indexes.clone() {
            if self.counter.probe_indexer(index, address).await {
                backfill.lagging_indexes.retain(|other| *other != index);
                backfill.unread_indexes.push(index);
            }
        }
        let mut counts = self.counter.read_credit_counts(&backfill.unread_indexes, address).await;
        counts.sort_by_key(|count| (count.absent_count, Reverse(count.total)));
        backfill.max_total =
            counts.iter().map(|each| each.total).fold(backfill.max_total, u64::max);
        for count in counts {
            if let Err(error) = self.read_history(&mut backfill, &count).await {
                tracing::warn!("cannot read an added address's earlier payments: {error:#}");
                continue;
            }
            backfill.unread_indexes.retain(|index| *index != count.index);
            let has_all = count.absent_count == 0 && count.total >= backfill.max_total;
            if !(has_all && count.has_caught_up || backfill.unread_indexes.is_empty()) {
                backfill.lagging_indexes.extend(has_all.then_some(count.index));
                continue;
            }
            if !has_all && backfill.lagging_indexes.is_empty() {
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
