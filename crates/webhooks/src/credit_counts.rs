//! Asks the indexers how many credits an address has.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::future::join_all;
use parking_lot::Mutex;
use quorumpay_indexer_client::{IndexerSource, schema::AccountCounts};
use quorumpay_protocol::{Address, Partition};
use quorumpay_wallet::Indexers;
use tokio::time::{Instant, sleep};

pub const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A refusal, which may concern only one address, takes less time than this, and a timeout takes more.
const SLOW_FAILURE_DURATION: Duration = Duration::from_secs(3);
/// How long an indexer is skipped after a slow failure. Its timeouts then take a seventh of the time.
const SKIP_DURATION: Duration = Duration::from_secs(30);

/// What one current indexer states about the credits of an address.
pub struct CreditCount {
    pub index: usize,
    /// With the expired and the missing credits.
    pub total: u64,
    pub absent_count: u64,
    pub has_gap: bool,
}

pub struct CreditCounter<'a> {
    indexers: &'a Indexers,
    /// Until when each indexer is skipped, unless no other is left.
    skip_end_times: Mutex<Vec<Instant>>,
}

impl<'a> CreditCounter<'a> {
    pub fn new(indexers: &'a Indexers) -> Self {
        let skip_end_times = vec![Instant::now(); indexers.list_partitions().len()].into();
        Self { indexers, skip_end_times }
    }

    /// Returns the counts of those of the indexers at `indexes` that are current.
    pub async fn read_credit_counts(
        &self,
        indexes: &[usize],
        address: Address,
    ) -> Vec<CreditCount> {
        let is_due = |index: &usize| self.skip_end_times.lock()[*index] <= Instant::now();
        let due = Vec::from_iter(indexes.iter().copied().filter(is_due));
        let indexes = if due.is_empty() { indexes } else { &due };
        let text = self.indexers.get_network().format_address(&address);
        let counts = join_all(indexes.iter().map(|index| self.read_credit_count(*index, &text)));
        counts.await.into_iter().flatten().collect()
    }

    /// Repeats its requests until an indexer is current, and returns the highest count.
    pub async fn wait_for_credit_count(&self, address: Address) -> u64 {
        let indexes = Partition::select_indexes(&self.indexers.list_partitions(), &address);
        loop {
            let counts = self.read_credit_counts(&indexes, address).await;
            match counts.iter().map(|count| count.total).max() {
                Some(total) => return total,
                None => sleep(RETRY_DELAY).await,
            }
        }
    }

    async fn read_credit_count(&self, index: usize, address: &str) -> Option<CreditCount> {
        let start_time = Instant::now();
        let result = self.read_counts(index, address).await.inspect_err(|error| {
            tracing::warn!(address, "cannot count the earlier payments: {error:#}");
            if start_time.elapsed() >= SLOW_FAILURE_DURATION {
                self.skip_end_times.lock()[index] = Instant::now() + SKIP_DURATION;
            }
        });
        let AccountCounts { credit_count, gap, .. } = result.ok()?;
        Some(CreditCount {
            index,
            total: credit_count.0.saturating_add(gap.map_or(0, |gap| gap.missing_credit_count.0)),
            absent_count: gap.map_or(0, |gap| gap.count_absent_payments().1),
            has_gap: gap.is_some(),
        })
    }

    /// Fails unless the indexer at `index` is current, which only a page states.
    async fn read_counts(&self, index: usize, address: &str) -> Result<AccountCounts> {
        match self.indexers.read_history(index, address, None).await?.is_current {
            true => self.indexers.read_counts(index, address).await,
            false => Err(anyhow!("entry {index} of the indexers is not current")),
        }
    }
}
