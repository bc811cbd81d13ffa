//! Creates, converts and opens the store's two directories.

use std::{
    fs::{self, DirBuilder, Permissions},
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::Path,
    sync::Arc,
};

use parking_lot::Mutex;
use quorumpay_protocol::{NetworkId, recovery::ArchiveCursor};
use quorumpay_storage::{Disk, FileLock, OsDisk};
use rayon::prelude::*;
use tokio::sync::{Semaphore, watch};

use super::{
    AccountFilter, Comparison, HistoryStore, MAX_CONCURRENT_FEED_READS, MAX_CONCURRENT_QUERIES,
    OpenMode, Result, StoreError,
    commit::{BYTES_PER_CACHED_ID, RecordIdCache},
    count_cache::{CountCache, MAX_CACHED_COUNTS},
    indexes::{IndexWriter, Indexes},
    log::{RecordLog, has_log},
    migrations::{check_old_indexes, convert_log, delete_database, has_database, is_converted},
    sessions::Sessions,
};
use crate::Config;

const FILTER_KEY: &str = "accounts";
const DIRECTORY_MODE: u32 = 0o700;
/// With the default `buffered_payments`, snapshots are at least 256 MiB of commits apart.
const REPLAY_BYTES_PER_PAYMENT: u64 = 256;
/// The records that a rebuild of the indexes reads at once: at most 60 MB.
const REBUILD_STEP: u64 = 32;

impl HistoryStore {
    /// Opens the store in `data_directory`, and indexes the records that no index file covers.
    pub fn open(
        config: &Config,
        network_id: NetworkId,
        filter: AccountFilter,
        mode: OpenMode,
    ) -> Result<Self> {
        let directory = &config.data_directory;
        let [log_path, index_path] = ["log", "indexes"].map(|name| directory.join(name));
        let has_indexes =
            || Result::<_>::Ok(has_database(&index_path)? || is_converted(&index_path)?);
        if !(has_database(&log_path)? || (log_path.is_dir() && has_log(&OsDisk::new(&log_path))?))
            && (mode != OpenMode::Create || has_indexes()?)
        {
            return Err(StoreError::AbsentLog(log_path));
        }
        DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(directory)?;
        let lock = FileLock::acquire(directory)?;
        let (log_disk, index_disk) = (open_directory(&log_path)?, open_directory(&index_path)?);
        match (has_database(&log_path)?, mode) {
            (true, OpenMode::Run) => return Err(StoreError::Unidentified),
            (true, OpenMode::Create) => return Err(StoreError::Exists),
            (true, OpenMode::Adopt) => convert_log(log_disk.clone(), &log_path, network_id)?,
            (false, OpenMode::Create) if !has_log(&*log_disk)? => RecordLog::create(
                log_disk.clone(),
                &log_path,
                network_id,
                ArchiveCursor::default(),
            )?
            .write_snapshot()?,
            (false, _) => {}
        }
        let log = RecordLog::open(log_disk, &log_path, network_id)?;
        let old_id = log.check_store_id(mode)?;
        log.bind_partition(filter.partition, mode)?;
        check_old_indexes(&index_path, &log)?;
        [&log_path, &index_path].into_iter().try_for_each(|path| delete_database(path))?;
        let store = Self::from_log(config, filter, log, index_disk, Some(lock))?;
        if mode != OpenMode::Run {
            store.log.assign_store_id(old_id, config)?;
        }
        store.log.sync_changes().map(|()| store)
    }

    fn from_log(
        config: &Config,
        filter: AccountFilter,
        log: RecordLog,
        index_disk: Arc<dyn Disk>,
        lock: Option<FileLock>,
    ) -> Result<Self> {
        if !filter.is_subset(log.load_metadata(FILTER_KEY)?) {
            return Err(StoreError::WiderFilter);
        }
        let (indexes, indexed_end) = Indexes::open(index_disk, &log)?;
        log.save_metadata(FILTER_KEY, &filter.accounts)?;
        let comparison = log.load_comparison()?;
        if !filter.has_all_accounts() && comparison.incomplete_account_count > 0 {
            // A new source may bring missing payments that `find_gap_fill` cannot recognize.
            log.save_comparison(Comparison { is_outdated: true, ..comparison })?;
        }
        let store = Self {
            filter,
            has_retention: config.get_retention().is_some(),
            is_outdated: false,
            outcomes: Default::default(),
            progress_marks: log.load_progress_marks()?.into(),
            network_time_ms: Default::default(),
            sessions: Sessions::start(&log)?,
            log,
            indexes: indexes.into(),
            waiters: Default::default(),
            credit_counts: CountCache::new(MAX_CACHED_COUNTS),
            query_permits: Semaphore::new(MAX_CONCURRENT_QUERIES),
            feed_permits: Semaphore::new(MAX_CONCURRENT_FEED_READS),
            published_count: watch::Sender::new(indexed_end.get_record_count()),
            scan_permit: Semaphore::new(1).into(),
            exported_numbers: Mutex::default(),
            record_ids: RecordIdCache::new(
                (config.get_cache_bytes() / BYTES_PER_CACHED_ID).max(1 << 16) as usize,
            ),
            min_replay_bytes: REPLAY_BYTES_PER_PAYMENT
                .saturating_mul(config.get_buffered_payments() as u64),
            writer: Mutex::default(),
            _lock: lock,
        };
        let mut writer =
            IndexWriter::new(store.indexes.clone(), indexed_end, config.get_buffered_payments());
        store.rebuild_indexes(&mut writer)?;
        *store.writer.lock() = Some(writer);
        Ok(store)
    }

    fn rebuild_indexes(&self, writer: &mut IndexWriter) -> Result<()> {
        let record_count = self.log.get_end()?.get_record_count();
        while let first = writer.get_end()
            && first.get_record_count() < record_count
        {
            let numbers =
                first.get_record_count()..record_count.min(first.get_record_count() + REBUILD_STEP);
            let entries: Vec<_> = numbers
                .into_par_iter()
                .map(|number| self.log.read_required_entry(number))
                .collect::<Result<_>>()?;
            let mut end = first;
            entries.iter().for_each(|entry| end.advance(&entry.record.compute_id()));
            self.publish_entries(writer, &entries, self.build_index_entries(first, &entries), end)?;
        }
        Ok(())
    }
}

/// Creates `path` if necessary. It may be a mount point or a symbolic link.
fn open_directory(path: &Path) -> Result<Arc<dyn Disk>> {
    if !path.is_dir() && (path.try_exists()? || path.is_symlink()) {
        return Err(StoreError::NotDirectory(path.into()));
    }
    let disk = OsDisk::open(path)?;
    fs::set_permissions(path, Permissions::from_mode(DIRECTORY_MODE))?;
    Ok(Arc::new(disk))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quorumpay_http::HttpConfig;
    use quorumpay_protocol::{HashedRecord, testing::TestNetwork};
    use quorumpay_storage::MemoryMachine;
    use rand::{Rng, SeedableRng, seq::SliceRandom};

    use super::*;
    use crate::store::RecordOrigin;

    const RECORD_COUNT: u64 = 150;

    /// Record `n` has the sequence `n` of account 1, which pays account 2 the amount `n + 1`.
    fn certify_records(keys: &TestNetwork) -> Vec<HashedRecord> {
        let certify =
            |sequence| keys.certify_batch(&[keys.sign_transfer(1, sequence, &[(2, sequence + 1)])]);
        (0..RECORD_COUNT).map(|sequence| certify(sequence).verify(&keys.network).unwrap()).collect()
    }

    /// Commits records in a random order and repeatedly, with expiries, snapshots and power losses. Every
    /// confirmed write must survive, and no payment may be counted twice.
    fn run_seed(keys: &TestNetwork, records: &[HashedRecord], seed: u64) {
        let (machine, mut random) =
            (MemoryMachine::new(seed), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let [log_disk, index_disk] = [(); 2].map(|()| Arc::new(machine.create_disk()));
        let (path, network_id) = (Path::new("log"), *keys.network.get_id());
        let mut config = Config::new(
            "".into(),
            "".into(),
            "".into(),
            HttpConfig::new(([127, 0, 0, 1], 0).into()),
        );
        config.buffered_payments = 1.try_into().ok();
        RecordLog::create(log_disk.clone(), path, network_id, ArchiveCursor::default())
            .unwrap()
            .write_snapshot()
            .unwrap();
        let (mut confirmed, mut expired_count, mut synced_value) = (BTreeSet::new(), 0, 0_u64);
        let (mut order, payee) = (Vec::from_iter(0..records.len()), TestNetwork::derive_address(2));
        order.shuffle(&mut random);
        let mut is_complete = false;
        while !is_complete {
            machine.lose_power_after(random.random_range(1..400));
            let mut run_until_power_loss = || -> Result<()> {
                let log = RecordLog::open(log_disk.clone(), path, network_id)?;
                let store = HistoryStore::from_log(
                    &config,
                    AccountFilter::default(),
                    log,
                    index_disk.clone(),
                    None,
                )?;
                assert!(store.log.load_metadata::<u64>("value")? >= synced_value);
                loop {
                    let feed =
                        store.read_feed(&payee, None, 1000).map_err(StoreError::from_corruption)?;
                    let sender_gap = store.log.get_gap(&TestNetwork::derive_address(1));
                    let mut held = BTreeSet::from_iter((0..RECORD_COUNT).filter(|sequence| {
                        sender_gap.has_expired(quorumpay_protocol::Sequence(*sequence))
                    }));
                    assert!(
                        held.len() as u64 == feed.gap.expired_credit_count
                            && held.len() as u64 >= expired_count
                    );
                    assert!(
                        feed.payments.iter().all(|payment| held.insert(payment.slot.sequence.0))
                    );
                    assert!(held.is_superset(&confirmed) && held.len() as u64 == feed.credit_count);
                    is_complete = held.len() == records.len();
                    if is_complete {
                        return Ok(());
                    }
                    let indexes =
                        [order[random.random_range(0..=confirmed.len())], order[confirmed.len()]];
                    store.commit_records(
                        indexes.map(|index| records[index].clone()).into(),
                        RecordOrigin::Source,
                    )?;
                    confirmed.extend(indexes.map(|index| index as u64));
                    store.log.save_metadata("value", &(synced_value + 1))?;
                    match random.random_range(0..12) {
                        0 => store.expire_records(store.get_published_count() / 3).map(drop)?,
                        1 => store.log.write_snapshot()?,
                        2 => store.log.sync_changes().map(|()| synced_value += 1)?,
                        _ => {}
                    }
                    expired_count = store.log.lock_start().get_record_count();
                }
            };
            if let Err(error) = run_until_power_loss() {
                assert!(!machine.is_powered(), "seed {seed}: {error}");
            }
            machine.power_cycle();
        }
    }

    #[test]
    fn power_losses_drop_no_confirmed_write_and_repeat_no_payment() {
        let keys = TestNetwork::new(4, &[1]);
        let records = certify_records(&keys);
        (0..20).for_each(|seed| run_seed(&keys, &records, seed));
    }

    #[test]
    fn merges_bound_the_index_files_and_the_retention_deletes_whole_files() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let mut config = Config::new(
            "".into(),
            "".into(),
            directory.path().into(),
            HttpConfig::new(([127, 0, 0, 1], 0).into()),
        );
        config.buffered_payments = 1.try_into().ok();
        let store =
            crate::store::tests::open_or_create_store(&config, *keys.network.get_id()).unwrap();
        let count_files = |name, suffix| {
            let names = OsDisk::new(directory.path().join(name)).list_files().unwrap();
            names.iter().filter(|name| name.ends_with(suffix)).count()
        };
        for (index, record) in certify_records(&keys).into_iter().enumerate() {
            store.commit_records(vec![record], RecordOrigin::Source).unwrap();
            if index % 50 == 49 {
                store.log.write_snapshot().unwrap();
            }
        }
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(60);
        while count_files("indexes", ".index") > 20 {
            assert!(std::time::Instant::now() < deadline, "the index files are not merged");
            store.writer.lock().as_mut().unwrap().start_background_work().unwrap();
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
        let feed = store.read_feed(&TestNetwork::derive_address(2), None, 1000).unwrap();
        itertools::assert_equal(
            feed.payments.iter().map(|payment| payment.slot.sequence.0),
            0..RECORD_COUNT,
        );
        // This waits for the background threads.
        store.writer.lock().take();
        for (end, expected) in [(99, 3), (100, 2), (RECORD_COUNT, 1)] {
            store.expire_records(end).unwrap();
            store.log.write_snapshot().unwrap();
            assert_eq!(count_files("log", ".records"), expected, "end = {end}");
        }
        assert_eq!(count_files("indexes", ".index"), 0);
    }
}
