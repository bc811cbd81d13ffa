//! Reads the payments that an address has received before it was added to the feed.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::{Stream, future::join_all, stream};
use quorumpay_indexer_client::{
    FeedSource, IndexerSource,
    schema::{AccountCounts, Direction},
};
use quorumpay_protocol::{AccountState, Address, Partition};
use quorumpay_wallet::{Indexers, VerifiedHistory};
use tokio::time::sleep;

use crate::feed::Batch;

/// The addresses that are read at once.
pub const MAX_CONCURRENT_ADDRESSES: usize = 16;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// What the current indexers state about the credits of an address.
pub struct CreditCount {
    /// The highest count, with the expired and the missing credits.
    pub total: u64,
    /// Whether each of these indexers lacks a part of the history.
    has_gap: bool,
}

/// Repeats its requests until an indexer is current.
pub async fn wait_for_credit_count(indexers: &Indexers, address: Address) -> CreditCount {
    let indexers =
        indexers.select_indexers(&Partition::select_indexes(&indexers.list_partitions(), &address));
    let text = indexers.get_network().format_address(&address);
    loop {
        let reads =
            (0..indexers.count_indexers()).map(|index| read_counts(&indexers, index, &text));
        let results = join_all(reads).await;
        let counts = results.iter().flatten();
        let totals = counts.clone().map(|AccountCounts { credit_count, gap, .. }| {
            credit_count.0.saturating_add(gap.map_or(0, |gap| gap.missing_credit_count.0))
        });
        if let Some(total) = totals.max() {
            return CreditCount { total, has_gap: counts.clone().all(|each| each.gap.is_some()) };
        }
        for error in results.into_iter().filter_map(Result::err) {
            tracing::warn!(address = text, "cannot count the earlier payments: {error:#}");
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Fails unless the indexer at `index` is current, which only a page states.
async fn read_counts(indexers: &Indexers, index: usize, address: &str) -> Result<AccountCounts> {
    match indexers.read_history(index, address, None).await?.is_current {
        true => indexers.read_counts(index, address).await,
        false => Err(anyhow!("entry {index} of the address's indexers is not current")),
    }
}

/// Yields the credits of `address` with a date from `start_time_ms`, and then a batch that completes it.
pub fn read_earlier_payments(
    indexers: &Indexers,
    address: Address,
    start_time_ms: i64,
) -> impl Stream<Item = Batch> {
    let open_history = async move || {
        let CreditCount { total, has_gap } = wait_for_credit_count(indexers, address).await;
        let expected = AccountState { credit_count: total, ..AccountState::default() };
        let mut history = VerifiedHistory::new(indexers.clone(), address, expected);
        history.accepts_gap = has_gap;
        if has_gap {
            let address = indexers.get_network().format_address(&address);
            tracing::warn!(address, "every indexer lacks a part of an added address's history");
        }
        (total > 0).then_some(history)
    };
    // The state is `None` after the last batch, and `Some(None)` before the first.
    stream::unfold(Some(None), move |state| async move {
        let mut history = match state? {
            None => open_history().await,
            history => history,
        };
        while let Some(reader) = &mut history {
            match reader.read_page().await {
                Ok(Some(mut payments)) => {
                    payments.retain(|payment| {
                        payment.direction == Direction::Credit
                            && payment.date.as_millisecond() >= start_time_ms
                    });
                    return Some((Batch { payments, ..Batch::default() }, Some(history)));
                }
                Ok(None) => break,
                Err(error) => {
                    tracing::warn!("cannot read an added address's earlier payments: {error:#}");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
        Some((Batch { completed_address: Some(address), ..Batch::default() }, None))
    })
}
