//! Reads the payments that an address has received before it was added to the feed.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::{Stream, future::join_all, stream};
use quorumpay_indexer_client::{
    IndexerSource,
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
    /// If each of these indexers lacks a part of the history, the indexes of those that lack the fewest credits.
    gap_indexes: Option<Vec<usize>>,
    /// Whether each of them lacks a credit, which an indexer that has failed may have.
    is_provisional: bool,
}

impl CreditCount {
    /// Takes the result of the indexer at each of `indexes`. Returns `None` if each is an error.
    fn from_results(indexes: &[usize], results: &[Result<AccountCounts>]) -> Option<Self> {
        let counts = (indexes.iter().zip(results))
            .filter_map(|(index, result)| Some((*index, result.as_ref().ok()?)));
        let totals = counts.clone().map(|(_, AccountCounts { credit_count, gap, .. })| {
            credit_count.0.saturating_add(gap.map_or(0, |gap| gap.missing_credit_count.0))
        });
        let absent_counts = (counts.clone())
            .map(|(index, each)| (index, each.gap.map_or(0, |gap| gap.count_absent_payments().1)));
        let min_count = absent_counts.clone().map(|(_, count)| count).min()?;
        let best_indexes =
            absent_counts.filter_map(|(index, count)| (count == min_count).then_some(index));
        let has_gap = counts.clone().all(|(_, each)| each.gap.is_some());
        Some(Self {
            total: totals.max()?,
            gap_indexes: has_gap.then(|| best_indexes.collect()),
            is_provisional: min_count > 0 && results.iter().any(Result::is_err),
        })
    }
}

/// Repeats its requests until an indexer is current.
pub async fn wait_for_credit_count(indexers: &Indexers, address: Address) -> CreditCount {
    let indexes = Partition::select_indexes(&indexers.list_partitions(), &address);
    let text = indexers.get_network().format_address(&address);
    loop {
        let reads = indexes.iter().map(|index| read_counts(indexers, *index, &text));
        let results = join_all(reads).await;
        let count = CreditCount::from_results(&indexes, &results);
        if count.as_ref().is_none_or(|count| count.is_provisional) {
            for error in results.into_iter().filter_map(Result::err) {
                tracing::warn!(address = text, "cannot count the earlier payments: {error:#}");
            }
            sleep(RETRY_DELAY).await;
        }
        if let Some(count) = count {
            return count;
        }
    }
}

/// Fails unless the indexer at `index` is current, which only a page states.
async fn read_counts(indexers: &Indexers, index: usize, address: &str) -> Result<AccountCounts> {
    match indexers.read_history(index, address, None).await?.is_current {
        true => indexers.read_counts(index, address).await,
        false => Err(anyhow!("entry {index} of the indexers is not current")),
    }
}

/// Yields the credits of `address` with a date from `start_time_ms`, and then a batch that completes it.
pub fn read_earlier_payments(
    indexers: &Indexers,
    address: Address,
    start_time_ms: i64,
) -> impl Stream<Item = Batch> {
    let open_history = async move || {
        let CreditCount { total, gap_indexes, .. } = loop {
            let count = wait_for_credit_count(indexers, address).await;
            if !count.is_provisional {
                break count;
            }
        };
        let has_gap = gap_indexes.is_some();
        let source = gap_indexes
            .map_or_else(|| indexers.clone(), |indexes| indexers.select_indexers(&indexes));
        let expected = AccountState { credit_count: total, ..AccountState::default() };
        let mut history = VerifiedHistory::new(source, address, expected);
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn gap_is_accepted_only_if_no_indexer_may_have_a_smaller_one() {
        let build_result = |expired_count: Option<u64>| {
            let count = expired_count.ok_or(anyhow!("the indexer has failed"))?;
            let gap = json!({
                "expired_transfer_count": "0",
                "expired_credit_count": count.to_string(),
                "missing_transfer_count": "0",
                "missing_credit_count": "0",
            });
            let gap = (count > 0).then_some(gap);
            let counts = json!({ "next_sequence": "0", "credit_count": "9", "gap": gap });
            Ok(serde_json::from_value(counts)?)
        };
        for (expired_counts, expected) in [
            ([None, Some(1)], (Some(vec![5]), true)),
            ([Some(2), Some(1)], (Some(vec![5]), false)),
            ([None, Some(0)], (None, false)),
            ([Some(2), Some(0)], (None, false)),
        ] {
            let results = expired_counts.map(build_result);
            let count = CreditCount::from_results(&[3, 5], &results).unwrap();
            assert_eq!((count.gap_indexes, count.is_provisional), expected);
        }
    }
}
