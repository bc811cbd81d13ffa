//! The history on disk: a log of records, and indexes that are derived from it.
//!
//! Invariants: each slot has one position; an index entry appears only after its record is durable;
//! and each index receives its entries in the order of the log. So a feed only ever grows at its
//! end, across crashes too.
//!
//! | crash | after the restart |
//! | --- | --- |
//! | before the log is synced | the commit is absent or whole; nobody has seen it |
//! | after that, or during a flush | the replay from the checkpoint rebuilds the same entries |

mod certificates;
mod comparison;
mod count_cache;
mod counts;
mod cursor;
mod error;
mod filter;
mod identity;
mod indexes;
mod journal;
mod log;
mod lookups;
mod manifests;
mod migrations;
mod options;
mod position;
mod progress_marks;
mod queries;
mod stream;
mod table;
mod values;
mod waiters;

use std::{
    cmp::max_by_key,
    collections::{HashMap, HashSet},
    fs::{self, DirBuilder, File, Permissions},
    ops::Range,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    panic::resume_unwind,
    path::Path,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Instant,
};

use metrics::{counter, histogram};
use parking_lot::{Mutex, RwLock};
use quorumpay_protocol::{
    Address, ArchivePosition, HashedRecord, NetworkId, RecordId, Transfer, recovery::ArchiveCursor,
};
use quorumpay_storage::{Disk, FileLock, OsDisk};
use rayon::prelude::*;
use tokio::sync::{Semaphore, watch};
use tokio_util::task::AbortOnDropHandle;

pub use self::{
    comparison::RecordOrigin,
    error::{CursorError, QueryError, StoreError},
    filter::AccountFilter,
    identity::OpenMode,
    log::{AccountGap, Comparison, HistoryItem, Payment},
    lookups::TransferView,
    options::count_store_descriptors,
    progress_marks::ProgressMarks,
    stream::{StreamAccounts, StreamCursor},
};
use self::{
    count_cache::{CountCache, MAX_CACHED_COUNTS},
    error::Result,
    indexes::Indexes,
    log::{LogEntry, RecordLog},
    manifests::{has_database, list_database_entries},
    options::ExpiryFilter,
    position::Position,
    table::Key,
    values::{read_required, read_value},
    waiters::Waiters,
};
use crate::{Config, number_set::NumberSet};

/// Slots that one task looks up: enough to outweigh the cost of handing it to another thread.
const MIN_LOOKUPS_PER_TASK: usize = 128;
const FILTER_KEY: &str = "accounts";
/// The subdirectory in which a database is created.
const STAGING_NAME: &str = "database.new";
/// Each result takes at most 2 MiB until it is serialized, and then counts against the memory budget.
const MAX_CONCURRENT_QUERIES: usize = 32;
const MAX_CONCURRENT_FEED_READS: usize = 16;
/// Skipping this many expired index entries takes about as long as a page of 100 entries.
const MAX_SKIPPED_ENTRIES: usize = 4096;
/// The databases create files that the umask alone restricts.
const DIRECTORY_MODE: u32 = 0o700;

/// Known record ids, each with its number in the log unless the record was redundant.
pub type RecordNumbers = HashMap<RecordId, Option<u64>>;

pub struct HistoryStore {
    network_id: NetworkId,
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
    /// One permit, for the queries that skip more than [`MAX_SKIPPED_ENTRIES`].
    scan_permit: Arc<Semaphore>,
    exported_numbers: Mutex<NumberSet>,
    /// Held while a commit updates the indexes in parallel. A lookup waits for it, and so finds
    /// every payment that a feed has shown.
    publication_lock: RwLock<()>,
    max_buffered_payments: usize,
    /// `None` after a failed commit, when the log and the indexes may disagree.
    writer: Mutex<Option<Writer>>,
    _lock: FileLock,
}

struct Writer {
    /// The end of the part of the log that the indexes cover.
    end: ArchiveCursor,
    flush_thread: Option<JoinHandle<Result<()>>>,
    /// How many more ids of redundant subsets of a batch the log may store. Each new transfer adds one.
    /// A faulty source can list any number, and a record without a stored id is only fetched again.
    subset_id_budget: usize,
}

impl Writer {
    fn wait_for_flush(&mut self) -> Result<()> {
        let Some(thread) = self.flush_thread.take() else { return Ok(()) };
        thread.join().unwrap_or_else(|panic| resume_unwind(panic))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // The next start repeats a flush that has failed.
        self.wait_for_flush().ok();
    }
}

impl HistoryStore {
    /// Opens the store, and indexes the part of the log after the last checkpoint.
    pub fn open(
        config: &Config,
        network_id: NetworkId,
        filter: AccountFilter,
        mode: OpenMode,
    ) -> Result<Self> {
        let directory = &config.data_directory;
        if !has_database(&directory.join("log"))?
            && (mode != OpenMode::Create || has_database(&directory.join("indexes"))?)
        {
            return Err(StoreError::AbsentLog(directory.join("log")));
        }
        DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(directory)?;
        let (disk, lock) = (OsDisk::open(directory)?, FileLock::acquire(directory)?);
        // The indexes have four entries for each transfer, and the log one for each account.
        let (cache_bytes, expiry) = (config.get_cache_bytes() / 4, ExpiryFilter::default());
        let open_log = |path: &Path| RecordLog::open(path, network_id, cache_bytes, expiry.clone());
        let open_indexes = |path: &Path| Indexes::open(path, 3 * cache_bytes, &expiry);
        let log = open_database(&disk, directory, "log", open_log)?;
        let old_id = log.check_store_id(mode)?;
        // The rebuild of outdated indexes deletes their only reference to the log.
        if mode == OpenMode::Adopt
            && let Some(checkpoint) = Indexes::read_outdated_checkpoint(&directory.join("indexes"))
        {
            find_replay_start(&log, checkpoint)?;
        }
        let store = Self {
            network_id,
            filter,
            progress_marks: log.load_progress_marks()?.into(),
            log,
            feed_permits: Semaphore::new(MAX_CONCURRENT_FEED_READS),
            published_count: watch::Sender::new(0),
            indexes: open_database(&disk, directory, "indexes", open_indexes)?.into(),
            waiters: Waiters::default(),
            credit_counts: CountCache::new(MAX_CACHED_COUNTS),
            query_permits: Semaphore::new(MAX_CONCURRENT_QUERIES),
            scan_permit: Semaphore::new(1).into(),
            exported_numbers: Mutex::default(),
            publication_lock: RwLock::default(),
            max_buffered_payments: config.get_buffered_payments(),
            writer: Mutex::default(),
            _lock: lock,
        };
        if !store.filter.is_subset(&store.log.load_metadata(FILTER_KEY)?) {
            return Err(StoreError::WiderFilter);
        }
        store.log.save_gap_metadata(FILTER_KEY, &store.filter)?;
        let comparison = store.log.load_comparison()?;
        if store.filter.0.is_some() && comparison.incomplete_account_count > 0 {
            // A new source may bring missing payments that `find_gap_fill` cannot recognize.
            store.log.save_comparison(Comparison { is_outdated: true, ..comparison })?;
        }
        let mut end = find_replay_start(&store.log, store.indexes.load_checkpoint()?)?;
        for flushed_count in store.indexes.read_flushed_counts()? {
            let count = flushed_count.max(store.log.lock_start().get_record_count());
            let chain = store.log.read_chain(count)?.ok_or(StoreError::ForeignIndexes(count))?;
            if count < end.get_record_count() {
                end = ArchiveCursor { position: ArchivePosition(count), chain };
            }
        }
        store.log.delete_expired_records()?;
        let mut writer = Writer { end, flush_thread: None, subset_id_budget: 0 };
        while let Some(entry) = store.log.read_entry(writer.end.get_record_count())? {
            let mut end = writer.end;
            end.advance(&entry.record.compute_id());
            store.index_entries(&mut writer, &[entry], end)?;
        }
        store.published_count.send_replace(writer.end.get_record_count());
        store.log.confirm_end(writer.end)?;
        if mode != OpenMode::Run {
            store.log.assign_store_id(old_id, config.parquet.is_some())?;
        }
        store.log.flush_gaps()?;
        *store.writer.lock() = Some(writer);
        Ok(store)
    }

    pub fn get_log(&self) -> &RecordLog {
        &self.log
    }

    pub fn is_filtered(&self) -> bool {
        self.filter.0.is_some()
    }

    /// Returns the numbers of the records that are durable and have not expired.
    pub fn get_record_numbers(&self) -> Result<Range<u64>> {
        let end = self.writer.lock().as_ref().ok_or(StoreError::Poisoned)?.end;
        Ok(self.log.lock_start().get_record_count()..end.get_record_count())
    }

    /// Returns what the history of `account` lacks. It fails if the filter excludes the account.
    fn read_gap(&self, account: &Address) -> Result<AccountGap, QueryError> {
        match self.filter.contains_account(account) {
            true => Ok(self.log.read_gap(account)?),
            false => Err(QueryError::FilteredAccount),
        }
    }

    /// Runs `operation` on a thread that may block. Dropping the future cancels an operation that has
    /// not started, so a closed connection leaves no work in the queue.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let store = self.clone();
        match AbortOnDropHandle::new(tokio::task::spawn_blocking(move || operation(&store))).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop the caller.
            Err(_) => std::future::pending().await,
        }
    }

    /// Like [`Self::run_blocking`], for a client. It limits the results that no handler has taken yet.
    pub async fn run_query<T: Send + 'static>(
        self: &Arc<Self>,
        query: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let _permit = self.query_permits.acquire().await;
        self.run_blocking(query).await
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
        Ok(self.run_blocking(scan).await?.expect("no index has usize::MAX entries"))
    }

    /// Returns the numbers of the records that exports have brought since the previous call.
    pub fn take_exported_numbers(&self) -> NumberSet {
        std::mem::take(&mut self.exported_numbers.lock())
    }

    /// Returns a future that completes once `account` has a credit that was not visible at this call.
    pub fn subscribe_to_credits(&self, account: &Address) -> impl Future<Output = ()> + use<> {
        self.waiters.subscribe(self.indexes.hash_account(account))
    }

    /// Durably adds the transfers of verified `records` whose slots the store lacks. Returns each record's
    /// number in the log, unless it is redundant.
    pub fn commit_records(
        &self,
        records: Vec<HashedRecord>,
        origin: RecordOrigin,
    ) -> Result<RecordNumbers> {
        let (start_time, mut guard) = (Instant::now(), self.writer.lock());
        let mut writer = guard.take().ok_or(StoreError::Poisoned)?;
        let ids = Vec::from_iter(records.iter().map(HashedRecord::compute_id));
        let mut numbers = RecordNumbers::from_iter(self.log.find_known_records(&ids)?);
        let is_subset = |HashedRecord { record, .. }: &HashedRecord| {
            record.transfers.len() < quorumpay_protocol::count_leaves(record.leaf_count).into()
        };
        let subset_ids: HashSet<_> = ids
            .iter()
            .zip(&records)
            .filter_map(|(id, record)| is_subset(record).then_some(id))
            .collect();
        let select =
            |(id, record)| Some((id, self.filter.select_transfers(&self.network_id, record)?));
        let (selected_ids, selected): (Vec<&RecordId>, Vec<HashedRecord>) =
            ids.par_iter().zip(records).filter_map(select).unzip();
        if origin == RecordOrigin::Export {
            self.log.correct_expired_sequences(
                selected.iter().flat_map(|hashed| &hashed.record.transfers),
            )?;
        }
        let (mut entries, mut unstored_ids) = (Vec::new(), HashSet::new());
        for (id, entry) in selected_ids.into_iter().zip(self.mark_new_transfers(selected)?) {
            if !entry.new_transfers.is_empty() {
                numbers.insert(*id, Some(writer.end.get_record_count() + entries.len() as u64));
                writer.subset_id_budget += entry.new_transfers.len();
                entries.push(entry);
            } else if subset_ids.contains(id) && !numbers.contains_key(id) {
                match writer.subset_id_budget.checked_sub(1) {
                    Some(budget) => writer.subset_id_budget = budget,
                    None => unstored_ids.extend([*id]),
                }
            }
        }
        for id in ids.iter().filter(|id| !unstored_ids.contains(*id)) {
            numbers.entry(*id).or_default();
        }
        let fill = self.find_gap_fill(&entries, origin)?;
        let end = self.log.append_entries(writer.end, &numbers, &entries, &fill)?;
        numbers.extend(unstored_ids.into_iter().map(|id| (id, None)));
        if origin == RecordOrigin::Export && !entries.is_empty() {
            self.exported_numbers
                .lock()
                .insert(writer.end.get_record_count()..end.get_record_count());
        }
        self.index_entries(&mut writer, &entries, end)?;
        *guard = Some(writer);
        let transfer_count: usize = entries.iter().map(|entry| entry.new_transfers.len()).sum();
        counter!("quorumpay_indexer_transfers_total").increment(transfer_count as u64);
        histogram!("quorumpay_indexer_commit_seconds").record(start_time.elapsed());
        Ok(numbers)
    }

    /// Marks the first occurrence in `records` of each slot that is neither indexed nor expired.
    fn mark_new_transfers(&self, records: Vec<HashedRecord>) -> Result<Vec<LogEntry>> {
        // An expired slot enters its sender's gap before it leaves the index.
        let is_new = |key, transfer: &Transfer| -> Result<bool> {
            let slot = transfer.get_slot();
            Ok(self.indexes.debits.find_position(key)?.is_none()
                && !self.log.read_gap(&slot.sender)?.has_expired(slot.sequence))
        };
        let find_new_keys = |hashed: &HashedRecord| -> Result<Vec<Option<Key>>> {
            let slots = hashed.record.transfers.iter().map(Transfer::get_slot);
            let keys = self.indexes.build_slot_keys(slots).into_par_iter();
            keys.zip(&hashed.record.transfers)
                .with_min_len(MIN_LOOKUPS_PER_TASK)
                .map(|(key, transfer)| Ok(is_new(key, transfer)?.then_some(key)))
                .collect()
        };
        let new_keys: Vec<_> = records.par_iter().map(find_new_keys).collect::<Result<_>>()?;
        let mut marked = HashSet::new();
        marked.reserve(new_keys.iter().map(Vec::len).sum());
        let entries = records.into_iter().zip(new_keys).map(|(record, keys)| {
            let indexes =
                (0..keys.len()).filter(|i| keys[*i].is_some_and(|key| marked.insert(key)));
            LogEntry { record, new_transfers: indexes.collect() }
        });
        Ok(entries.collect())
    }

    /// Publishes the durable log `entries` between `writer.end` and `end`.
    fn index_entries(
        &self,
        writer: &mut Writer,
        entries: &[LogEntry],
        end: ArchiveCursor,
    ) -> Result<()> {
        let (indexes, first_number) = (&*self.indexes, writer.end.get_record_count());
        let records: Vec<_> = (entries.par_iter().enumerate())
            .map(|(offset, entry)| indexes.build_entries(first_number + offset as u64, entry))
            .collect();
        let publication = self.publication_lock.write();
        rayon::scope(|scope| {
            scope.spawn(|_| records.iter().for_each(|new| indexes.ids.insert_entries(&new.ids)));
            scope.spawn(|_| {
                records.iter().for_each(|new| indexes.debits.insert_entries(&new.debits))
            });
            scope.spawn(|_| {
                records
                    .iter()
                    .for_each(|new| indexes.dated_credits.insert_entries(&new.dated_credits))
            });
            records.iter().for_each(|new| indexes.credits.insert_entries(&new.credits));
        });
        drop(publication);
        self.published_count.send_replace(end.get_record_count());
        let credits = records.iter().flat_map(|record| &record.credits);
        self.waiters.wake_accounts(credits.map(|(key, _)| key.hash));
        writer.end = end;
        if indexes.credits.get_buffered_count() >= self.max_buffered_payments {
            writer.wait_for_flush()?;
            indexes.seal_buffers();
            let indexes = self.indexes.clone();
            writer.flush_thread = Some(thread::spawn(move || indexes.flush_buffers(end)));
        }
        Ok(())
    }
}

/// Returns where the replay into indexes with `checkpoint` starts, or fails if `log` lacks their records.
fn find_replay_start(log: &RecordLog, checkpoint: ArchiveCursor) -> Result<ArchiveCursor> {
    let start = max_by_key(*log.lock_start(), checkpoint, |cursor| cursor.position);
    match log.read_chain(start.get_record_count())? == Some(start.chain) {
        true => Ok(start),
        false => Err(StoreError::ForeignIndexes(start.get_record_count())),
    }
}

/// Opens or creates the database `name` in `directory`, which is that of `disk`. Outdated indexes are
/// replaced by empty ones.
fn open_database<T>(
    disk: &OsDisk,
    directory: &Path,
    name: &str,
    open: impl Fn(&Path) -> Result<T>,
) -> Result<T> {
    let path = directory.join(name);
    if !path.is_dir() && (path.try_exists()? || path.is_symlink()) {
        return Err(StoreError::NotDirectory(path));
    }
    // The database creates its empty lock file only together with `version`.
    if path.join("version").try_exists()? && !path.join("lock").try_exists()? {
        File::create(path.join("lock"))?;
    }
    fs::create_dir_all(&path)?;
    fs::set_permissions(&path, Permissions::from_mode(DIRECTORY_MODE))?;
    disk.sync_directory()?;
    create_database(&path, &open)?;
    match open(&path) {
        Err(StoreError::OutdatedIndexes) => {
            tracing::info!("rebuilding the indexes, which are damaged or precede format version 4");
            delete_database(&path)?;
            open(&path)
        }
        result => result,
    }
}

/// Creates a database unless `directory`, which may be a mount point, has one. A crash can interrupt
/// that, so it happens in [`STAGING_NAME`]. `version` is moved last, and the next start continues until then.
fn create_database<T>(directory: &Path, open: impl Fn(&Path) -> Result<T>) -> Result<()> {
    let staging_path = directory.join(STAGING_NAME);
    if !has_database(directory)? {
        fs::create_dir_all(&staging_path)?;
        File::open(directory)?.sync_all()?;
        delete_database(&staging_path)?;
        drop(open(&staging_path)?);
    } else if !staging_path.try_exists()? {
        return Ok(());
    }
    if !directory.join("version").try_exists()? {
        let mut entries = list_database_entries(&staging_path)?;
        entries.sort_by_key(|entry| entry.file_name() == "version");
        for entry in entries {
            fs::rename(entry.path(), directory.join(entry.file_name()))?;
            File::open(directory)?.sync_all()?;
        }
    }
    Ok(fs::remove_dir_all(staging_path)?)
}

/// Keeps `directory` itself, which may be a mount point or a symbolic link. `version` is deleted first,
/// so the next start detects an interruption as damage.
fn delete_database(directory: &Path) -> Result<()> {
    let mut entries = list_database_entries(directory)?;
    entries.sort_by_key(|entry| entry.file_name() != "version");
    for entry in entries {
        match entry.file_type()?.is_dir() {
            true => fs::remove_dir_all(entry.path())?,
            false => fs::remove_file(entry.path())?,
        }
        File::open(directory)?.sync_all()?;
    }
    Ok(())
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;
    use itertools::Itertools;
    use quorumpay_http::HttpConfig;
    use quorumpay_protocol::testing::TestNetwork;
    use tokio::runtime::Builder;

    use super::*;

    pub fn open_store(directory: &Path) -> Arc<HistoryStore> {
        open_network_store(directory, NetworkId([0; 32]))
    }

    pub fn open_network_store(directory: &Path, network_id: NetworkId) -> Arc<HistoryStore> {
        let http = HttpConfig::new(([127, 0, 0, 1], 0).into());
        let config = Config::new("".into(), "".into(), directory.into(), http);
        open_or_create_store(&config, network_id).unwrap().into()
    }

    pub fn open_or_create_store(config: &Config, network_id: NetworkId) -> Result<HistoryStore> {
        let open = |mode| HistoryStore::open(config, network_id, AccountFilter(None), mode);
        match open(OpenMode::Run) {
            Err(StoreError::AbsentLog(_) | StoreError::Unidentified) => open(OpenMode::Create),
            result => result,
        }
    }

    /// Commits a batch of 8 transfers, and then its 254 proper subsets. Returns the number of stored ids.
    fn count_subset_ids(filter: AccountFilter) -> usize {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let mut store = Arc::into_inner(open_store(directory.path())).unwrap();
        store.filter = filter;
        let transfers =
            Vec::from_iter((0..8).map(|sender| keys.sign_transfer(sender, 0, &[(9, 1)])));
        let batch = keys.certify_batch(&transfers).verify(&keys.network).unwrap();
        let select_transfers = |senders: Vec<Address>| {
            let filter = AccountFilter(Some(senders.into_iter().collect()));
            filter.select_transfers(keys.network.get_id(), batch.clone())
        };
        let sender_sets = (0..8).map(TestNetwork::derive_address).powerset();
        let subsets = sender_sets.filter_map(select_transfers).collect_vec();
        let ids = subsets.iter().map(HashedRecord::compute_id).collect_vec();
        for records in subsets.rchunks(1).take(1).chain(subsets[..254].chunks(16)) {
            let numbers = store.commit_records(records.into(), RecordOrigin::Source).unwrap();
            assert_eq!(numbers.len(), records.len());
        }
        store.log.find_known_records(&ids).unwrap().len()
    }

    #[test]
    fn subsets_of_a_batch_add_at_most_one_id_for_each_transfer() {
        assert_eq!(count_subset_ids(AccountFilter(None)), 1 + 8);
    }

    #[test]
    #[should_panic(expected = "known issue: each subset has a stored id")]
    fn known_issue_subsets_outside_the_filter_add_unlimited_ids() {
        let id_count =
            count_subset_ids(AccountFilter(Some([TestNetwork::derive_address(10)].into())));
        assert!(id_count < 255, "known issue: each subset has a stored id");
    }

    #[test]
    fn interrupted_creation_of_a_log_on_a_mount_point_is_repeated() {
        let directory = tempfile::tempdir().unwrap();
        let disk = OsDisk::open(directory.path()).unwrap();
        fs::create_dir(directory.path().join("log")).unwrap();
        let create_incomplete_log = |path: &Path| -> Result<()> {
            fjall::Database::builder(path).open()?;
            Err(StoreError::Poisoned)
        };
        open_database(&disk, directory.path(), "log", create_incomplete_log).unwrap_err();
        assert_eq!(open_store(directory.path()).get_record_numbers().unwrap(), 0..0);
    }

    #[test]
    fn interrupted_move_of_a_new_log_is_completed() {
        for moved_names in ["0.jnl", "keyspaces", "lock", "synced_end"].into_iter().powerset() {
            let directory = tempfile::tempdir().unwrap();
            let [path, staging_path] =
                ["log", "log/database.new"].map(|name| directory.path().join(name));
            fs::create_dir_all(&staging_path).unwrap();
            RecordLog::open(&staging_path, NetworkId([0; 32]), 0, ExpiryFilter::default()).unwrap();
            for name in moved_names {
                fs::rename(staging_path.join(name), path.join(name)).unwrap();
            }
            assert_eq!(open_store(directory.path()).get_record_numbers().unwrap(), 0..0);
            assert!(!staging_path.exists());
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
