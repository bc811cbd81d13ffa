//! The history on disk: a log of records, and indexes that are derived from it.
//!
//! Invariants: each slot has one position; an index entry appears only after its record is durable;
//! and each index receives its entries in the order of the log. So a feed only ever grows at its
//! end, across crashes too.
//!
//! | crash | after the restart |
//! | --- | --- |
//! | before the log is synced | the commit is absent or whole; nobody has seen it |
//! | after that, or during a flush or a merge | the log rebuilds the entries that no index file has |
//! | during a snapshot | the previous snapshot and its segments are intact |

mod blocks;
mod certificates;
mod commit;
mod comparison;
mod count_cache;
mod counts;
mod cursor;
mod error;
mod filter;
mod identity;
mod indexes;
mod log;
mod lookups;
mod migrations;
mod opening;
mod position;
mod progress_marks;
mod queries;
mod query_pool;
mod row_index;
mod search;
mod sessions;
mod stream;
mod waiters;

use std::{
    collections::HashMap,
    ops::Range,
    panic::resume_unwind,
    sync::{Arc, atomic::AtomicU64},
};

use parking_lot::Mutex;
use quorumpay_protocol::{Address, Partition, RecordId};
use quorumpay_storage::FileLock;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, watch},
};
use tokio_util::task::AbortOnDropHandle;

use self::{
    commit::RecordIdCache,
    count_cache::CountCache,
    error::Result,
    indexes::{IndexWriter, Indexes},
    log::RecordLog,
    position::Position,
    query_pool::get_query_pool,
    sessions::Sessions,
    waiters::Waiters,
};
pub use self::{
    comparison::RecordOrigin,
    error::{CursorError, QueryError, StoreError},
    filter::AccountFilter,
    identity::OpenMode,
    log::{AccountGap, Comparison, HistoryItem, Payment, count_store_descriptors},
    lookups::TransferView,
    progress_marks::ProgressMarks,
    query_pool::create_query_pool,
    search::{DayTotals, SearchFilter},
    stream::StreamAccounts,
};
use crate::number_set::NumberSet;

/// Each result takes at most 2 MiB until it is serialized, and then counts against the memory budget.
const MAX_CONCURRENT_QUERIES: usize = 32;
const MAX_CONCURRENT_FEED_READS: usize = 16;
/// Skipping this many expired index entries takes about as long as a page of 100 entries.
const MAX_SKIPPED_ENTRIES: usize = 4096;

/// Known record ids, each with its number in the log unless the record was redundant.
pub type RecordNumbers = HashMap<RecordId, Option<u64>>;

pub struct HistoryStore {
    filter: AccountFilter,
    log: RecordLog,
    indexes: Arc<Indexes>,
    waiters: Waiters,
    credit_counts: CountCache,
    query_permits: Semaphore,
    /// Feeds have their own queue, so that no history query delays them.
    feed_permits: Semaphore,
    /// The number of records whose index entries are visible.
    published_count: watch::Sender<u64>,
    pub progress_marks: Mutex<ProgressMarks>,
    /// The Unix time by the validators' clocks at the last mark, or 0.
    pub network_time_ms: AtomicU64,
    sessions: Sessions,
    /// One permit, for the queries that skip more than [`MAX_SKIPPED_ENTRIES`].
    scan_permit: Arc<Semaphore>,
    exported_numbers: Mutex<NumberSet>,
    record_ids: RecordIdCache,
    min_replay_bytes: u64,
    has_retention: bool,
    /// Whether the watermark names another store, so that this one acknowledges nothing.
    pub is_outdated: bool,
    /// Each source's last answer to this store.
    pub outcomes: tokio::sync::watch::Sender<crate::acknowledgment::Outcomes>,
    /// Held during a commit. `None` after a failed one, when the log and the indexes may disagree.
    writer: Mutex<Option<IndexWriter>>,
    /// Released last.
    _lock: Option<FileLock>,
}

impl HistoryStore {
    pub fn get_log(&self) -> &RecordLog {
        &self.log
    }

    pub fn is_filtered(&self) -> bool {
        !self.filter.has_all_accounts()
    }

    pub fn get_partition(&self) -> Partition {
        self.filter.partition
    }

    /// Returns the numbers of the records that are durable and have not expired.
    pub fn get_record_numbers(&self) -> Result<Range<u64>> {
        let end = self.writer.lock().as_ref().ok_or(StoreError::Poisoned)?.get_end();
        Ok(self.log.lock_start().get_record_count()..end.get_record_count())
    }

    /// Expires some records before record `end`, and returns whether there were any.
    pub fn expire_records(&self, end: u64) -> Result<bool> {
        let has_expired = self.log.expire_records(end)?;
        let start = self.log.lock_start().get_record_count();
        self.indexes.delete_expired_runs(start).map(|()| has_expired)
    }

    /// Syncs the log's pending changes, and writes a snapshot if one is due, which can take seconds.
    pub fn maintain_log(&self) -> Result<()> {
        self.log.sync_changes()?;
        self.log.write_due_snapshot(self.min_replay_bytes)
    }

    /// Returns what the history of `account` lacks. It fails if the filter excludes the account.
    fn read_gap(&self, account: &Address) -> Result<AccountGap, QueryError> {
        self.filter.check_account(account).map(|()| self.log.get_gap(account))
    }

    /// Runs `operation` on a thread that may block. Dropping the future cancels an operation that has
    /// not started, so a closed connection leaves no work in the queue.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        self.run_in_pool(Handle::current(), operation).await
    }

    async fn run_in_pool<T: Send + 'static>(
        self: &Arc<Self>,
        pool: Handle,
        operation: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let store = self.clone();
        match AbortOnDropHandle::new(pool.spawn_blocking(move || operation(&store))).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop the caller.
            Err(_) => std::future::pending().await,
        }
    }

    /// Like [`Self::run_blocking`], at a low priority. It limits the results that no handler has taken yet.
    pub async fn run_query<T: Send + 'static>(
        self: &Arc<Self>,
        query: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let _permit = self.query_permits.acquire().await;
        self.run_in_pool(get_query_pool(), query).await
    }

    /// Like [`Self::run_query`], in the queue of the feeds.
    pub async fn run_feed_read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let _permit = self.feed_permits.acquire().await;
        self.run_blocking(read).await
    }

    /// Like [`Self::run_query`]. `query` gets the number of expired entries that it may skip, and returns
    /// `None` if that is too low. It is then repeated in a separate queue, where it delays no other query.
    pub async fn run_scan<T: Send + 'static, E: Send + 'static>(
        self: &Arc<Self>,
        query: impl FnOnce(&Self, usize) -> Result<Option<T>, E> + Clone + Send + 'static,
    ) -> Result<T, E> {
        let repetition = query.clone();
        if let Some(result) = self.run_query(|store| query(store, MAX_SKIPPED_ENTRIES)).await? {
            return Ok(result);
        }
        // A scan that has started outlives a dropped request, and must keep the permit.
        let permit = self.scan_permit.clone().acquire_owned().await;
        let scan = move |store: &Self| {
            let _permit = permit;
            repetition(store, usize::MAX)
        };
        Ok(self
            .run_in_pool(get_query_pool(), scan)
            .await?
            .expect("no index has usize::MAX entries"))
    }

    /// Returns the numbers of the records that exports have brought since the previous call.
    pub fn take_exported_numbers(&self) -> NumberSet {
        std::mem::take(&mut self.exported_numbers.lock())
    }

    /// Returns a future that completes once `account` has a credit that was not visible at this call.
    pub fn subscribe_to_credits(&self, account: &Address) -> impl Future<Output = ()> + use<> {
        self.waiters.subscribe(self.indexes.hash_account(account))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::{path::Path, sync::mpsc};

    use futures::FutureExt;
    use itertools::Itertools;
    use quorumpay_http::HttpConfig;
    use quorumpay_protocol::{NetworkId, testing::TestNetwork};
    use tokio::runtime::Builder;

    use super::*;
    use crate::Config;

    pub fn open_store(directory: &Path) -> Arc<HistoryStore> {
        open_network_store(directory, NetworkId([0; 32]))
    }

    pub fn open_network_store(directory: &Path, network_id: NetworkId) -> Arc<HistoryStore> {
        let http = HttpConfig::new(([127, 0, 0, 1], 0).into());
        let config = Config::new("".into(), "".into(), directory.into(), http);
        open_or_create_store(&config, network_id).unwrap().into()
    }

    pub fn open_or_create_store(config: &Config, network_id: NetworkId) -> Result<HistoryStore> {
        let open = |mode| HistoryStore::open(config, network_id, AccountFilter::default(), mode);
        match open(OpenMode::Run) {
            Err(StoreError::AbsentLog(_) | StoreError::Unidentified) => open(OpenMode::Create),
            result => result,
        }
    }

    #[test]
    fn redundant_records_take_no_disk_space() {
        for filter in [None, Some([TestNetwork::derive_address(10)].into())] {
            let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
            let mut store = Arc::into_inner(open_store(directory.path())).unwrap();
            store.filter.accounts = filter;
            let transfers =
                Vec::from_iter((0..8).map(|sender| keys.sign_transfer(sender, 0, &[(9, 1)])));
            let batch = keys.certify_batch(&transfers).verify(&keys.network).unwrap();
            store.commit_records(vec![batch.clone()], RecordOrigin::Source).unwrap();
            let count_bytes = || -> u64 {
                let files = std::fs::read_dir(directory.path().join("log")).unwrap();
                files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
            };
            let expected = count_bytes();
            for senders in (0..8).map(TestNetwork::derive_address).powerset().skip(1) {
                let filter = AccountFilter {
                    accounts: Some(senders.into_iter().collect()),
                    ..Default::default()
                };
                let subset = filter.select_transfers(batch.clone()).unwrap();
                let id = subset.compute_id();
                store.commit_records(vec![subset], RecordOrigin::Source).unwrap();
                assert_eq!(store.find_known_records(&[id]).unwrap().len(), 1);
            }
            assert_eq!(count_bytes(), expected);
        }
    }

    #[test]
    fn filtered_store_indexes_a_late_credit_once_and_lists_no_dropped_sequence() {
        let keys = TestNetwork::new(4, &[1]);
        let [merchant, customer] = [0, 1].map(TestNetwork::derive_address);
        let hash = Partition::hash_account(&merchant);
        let certify = |sequences: std::ops::Range<u64>| {
            // Each second transfer pays the merchant.
            let sign =
                |sequence| keys.sign_transfer(1, sequence, &[(sequence as usize % 2 * 2, 1)]);
            let transfers = Vec::from_iter(sequences.map(sign));
            vec![keys.certify_batch(&transfers).verify(&keys.network).unwrap()]
        };
        for filter in [
            AccountFilter {
                partition: Partition { first: hash, last: hash },
                ..Default::default()
            },
            AccountFilter { accounts: Some([merchant].into()), ..Default::default() },
        ] {
            let directory = tempfile::tempdir().unwrap();
            let mut store = Arc::into_inner(open_store(directory.path())).unwrap();
            store.log.bind_partition(filter.partition, OpenMode::Create).unwrap();
            (store.filter, store.has_retention) = (filter, true);
            for (sequences, end) in [(0..2, 1), (4..200, 2), (2..4, 3), (0..200, 3)] {
                store.commit_records(certify(sequences), RecordOrigin::Source).unwrap();
                assert_eq!(store.get_record_numbers().unwrap().end, end);
                store.expire_records(end).unwrap();
            }
            assert_eq!(store.log.get_gap(&merchant).expired_credit_count, 100);
            let ranges = store.log.get_gap(&customer).unexpired_sequences;
            itertools::assert_equal(ranges, std::iter::once(200..u64::MAX));
            store.commit_records(certify(0..199), RecordOrigin::Export).unwrap();
            assert_eq!(store.get_record_numbers().unwrap(), 3..3);
        }
    }

    #[test]
    fn results_that_no_handler_has_taken_are_limited() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path());
        let runtime = Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let ((unblock, blocked), (run_sender, runs)) = (mpsc::channel::<()>(), mpsc::channel());
        runtime.spawn_blocking(move || blocked.recv());
        let _context = runtime.enter();
        let start_query = |sender: mpsc::Sender<()>| {
            let mut query = Box::pin(store.run_query(move |_| sender.send(())));
            assert!(query.as_mut().now_or_never().is_none());
            query
        };
        let _queries = Vec::from_iter(vec![run_sender; 1000].into_iter().map(start_query));
        drop(unblock);
        runtime.block_on(store.run_blocking(|_| ()));
        assert_eq!(runs.try_iter().count(), MAX_CONCURRENT_QUERIES);
    }

    #[test]
    fn retention_clock_ignores_the_wall_clock_and_future_marks_of_format_version_3() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path());
        for (time_ms, record_count) in [(1000, 1_u64), (9000, 2), (2000, 3)] {
            store.log.save_metadata(&format!("arrival/{time_ms:020}"), &record_count).unwrap();
        }
        assert_eq!(store.log.resume_clock(2500).unwrap(), 2000);
        store.log.mark_arrival(2100, 4).unwrap();
        for unix_time_ms in [0, u64::MAX] {
            assert_eq!(store.log.resume_clock(unix_time_ms).unwrap(), 2100);
        }
        assert_eq!(store.log.count_arrived_records(9000).unwrap(), 4);
    }

    #[test]
    fn queued_operation_of_a_dropped_request_never_runs() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path());
        let runtime = Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let ((unblock, blocked), (run_sender, runs)) = (mpsc::channel::<()>(), mpsc::channel());
        runtime.spawn_blocking(move || blocked.recv());
        let _context = runtime.enter();
        assert!(store.run_blocking(move |_| run_sender.send(())).now_or_never().is_none());
        drop(unblock);
        assert_eq!(runs.iter().count(), 0);
    }
}
