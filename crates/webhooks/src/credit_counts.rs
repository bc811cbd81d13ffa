//! Asks the indexers how many credits an address has.
//!
//! A current indexer can lack a credit that the feed's cursor has passed at another. So its count stands for all
//! indexers only if it has **caught up**: it follows a quorum, and has reached the end of their archives since the
//! start of this process.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::future::join_all;
use parking_lot::Mutex;
use quorumpay_indexer_client::{
    FeedSource, IndexerSource, StreamCursor,
    schema::{AccountCounts, StreamRequest, StreamStart},
};
use quorumpay_protocol::{Address, Partition};
use quorumpay_wallet::Indexers;
use tokio::time::{Instant, sleep};

pub const RETRY_DELAY: Duration = Duration::from_secs(1);
/// An indexer stays current for 10 s after it has last reached the end of the archives.
const CURRENT_DURATION: Duration = Duration::from_secs(11);
/// A refusal, which may concern only one address, takes less time than this, and a timeout takes more.
const SLOW_FAILURE_DURATION: Duration = Duration::from_secs(3);
/// How long an indexer is skipped after a slow failure. Its timeouts then take a quarter of the time.
const SKIP_DURATION: Duration = Duration::from_secs(15);

/// What one current indexer states about the credits of an address.
pub struct CreditCount {
    pub index: usize,
    /// With the expired and the missing credits.
    pub total: u64,
    pub absent_count: u64,
    pub has_gap: bool,
    pub has_caught_up: bool,
}

#[derive(Clone, Copy)]
struct IndexerState {
    skip_end_time: Instant,
    next_probe_time: Instant,
    has_caught_up: bool,
}

pub struct CreditCounter<'a> {
    indexers: &'a Indexers,
    states: Mutex<Vec<IndexerState>>,
}

impl<'a> CreditCounter<'a> {
    pub fn new(indexers: &'a Indexers) -> Self {
        let now = Instant::now();
        let state = IndexerState {
            skip_end_time: now,
            next_probe_time: now + CURRENT_DURATION,
            has_caught_up: false,
        };
        let states = vec![state; indexers.count_indexers()].into();
        Self { indexers, states }
    }

    /// Returns the counts of those of the indexers at `indexes` that are current.
    pub async fn read_credit_counts(
        &self,
        indexes: &[usize],
        address: Address,
    ) -> Vec<CreditCount> {
        let text = self.indexers.get_network().format_address(&address);
        let counts = join_all(indexes.iter().map(|index| self.read_credit_count(*index, &text)));
        counts.await.into_iter().flatten().collect()
    }

    /// Repeats its requests until it knows whether `address` has a credit.
    pub async fn has_any_credit(&self, address: Address) -> bool {
        let indexes = Partition::select_indexes(&self.indexers.list_partitions(), &address);
        loop {
            let counts = self.read_credit_counts(&indexes, address).await;
            let has_credit = counts.iter().any(|count| count.total > 0);
            if has_credit
                || (!counts.is_empty() && counts.len() == indexes.len())
                || counts.iter().any(|count| count.has_caught_up)
            {
                return has_credit;
            }
            sleep(RETRY_DELAY).await;
            join_all(counts.iter().map(|count| self.probe_indexer(count.index, address))).await;
        }
    }

    /// Returns whether the indexer at `index`, which serves `address`, has caught up. It asks once per second.
    pub async fn probe_indexer(&self, index: usize, address: Address) -> bool {
        let (state, now) = (self.states.lock()[index], Instant::now());
        if state.has_caught_up || now < state.next_probe_time.max(state.skip_end_time) {
            return state.has_caught_up;
        }
        self.states.lock()[index].next_probe_time = now + RETRY_DELAY;
        let has_caught_up =
            self.watch_request(index, self.check_stream(index, address)).await == Some(true);
        self.states.lock()[index].has_caught_up |= has_caught_up;
        has_caught_up
    }

    /// Returns whether the indexer at `index` is current, and follows a quorum.
    async fn check_stream(&self, index: usize, address: Address) -> Result<bool> {
        let addresses = vec![self.indexers.get_network().format_address(&address)];
        let request = StreamRequest { addresses, start: StreamStart::Latest, ..Default::default() };
        let mut stream = self.indexers.open_stream(index, &request).await?;
        let event = self.indexers.read_event(&mut stream).await?;
        let event = event.filter(|event| event.is_current);
        let cursor = event.and_then(|event| StreamCursor::decode(&event.cursor, None).ok());
        // With fewer sources, the time stays at 1. An empty log has no time either.
        Ok(cursor.is_some_and(|cursor| cursor.complete_time_ms > 1 || cursor.next == 0))
    }

    async fn read_credit_count(&self, index: usize, address: &str) -> Option<CreditCount> {
        let IndexerState { skip_end_time, has_caught_up, .. } = self.states.lock()[index];
        (Instant::now() >= skip_end_time).then_some(())?;
        let AccountCounts { credit_count, gap, .. } =
            self.watch_request(index, self.read_counts(index, address)).await?;
        Some(CreditCount {
            index,
            total: credit_count.0.saturating_add(gap.map_or(0, |gap| gap.missing_credit_count.0)),
            absent_count: gap.map_or(0, |gap| gap.count_absent_payments().1),
            has_gap: gap.is_some(),
            has_caught_up,
        })
    }

    /// Logs a failure of `request` to the indexer at `index`, and skips that indexer after a slow one.
    async fn watch_request<T>(
        &self,
        index: usize,
        request: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        let start_time = Instant::now();
        let result = request.await.inspect_err(|error| {
            tracing::warn!("cannot count the earlier payments: {error:#}");
            if start_time.elapsed() >= SLOW_FAILURE_DURATION {
                self.states.lock()[index].skip_end_time = Instant::now() + SKIP_DURATION;
            }
        });
        result.ok()
    }

    /// Fails unless the indexer at `index` is current, which only a page states.
    async fn read_counts(&self, index: usize, address: &str) -> Result<AccountCounts> {
        match self.indexers.read_history(index, address, None).await?.is_current {
            true => self.indexers.read_counts(index, address).await,
            false => Err(anyhow!("entry {index} of the indexers is not current")),
        }
    }
}
