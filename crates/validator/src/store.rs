//! Connects the ledger to the disks: rebuilds it at start-up, and makes each commit durable.

mod commit;

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
};

use parking_lot::Mutex;
use quorumpay_checkpoint::CheckpointStore;
use quorumpay_ledger::{Changes, Ledger, LedgerLoader, get_loader_count};
use quorumpay_protocol::{Incarnation, KeyId, Network, SigningKey, ValidatorIndex};
use quorumpay_storage::{
    Archive, Integrity, Log, LogConfig, SnapshotReader, StorageError, WatermarkQueue,
    get_frame_size,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

pub use self::commit::{Committed, LoggedCommit};
use crate::{
    Disks, LossPolicy, Maintenance, OpenError, Retention, Scrubber, Settings, Validator,
    disks::{LOCK_ARCHIVE, RECORD_ARCHIVE},
    machine::{Archives, DuplicateMarker, EvidenceStore, StoredComponents},
    maintenance::ignore_full_disk,
    migrations,
    start::{RecordCountMarker, Selection, count_archived_records, decode_owner, encode_owner},
};

/// With less free space, `archive.truncated` could take a block that the replay needs.
const MIN_FREE_BYTES_FOR_MARKER: u64 = 1 << 20;

/// The three parts of a running validator.
pub struct ValidatorComponents {
    pub validator: Validator,
    pub store: LedgerStore,
    pub maintenance: Maintenance,
    pub scrubber: Scrubber,
}

/// The writer of the log and the archives.
pub struct LedgerStore {
    files: Selection,
    log: Mutex<Log>,
    watermark: WatermarkQueue,
    /// Of records and of locks.
    archives: Mutex<[Archive; 2]>,
    retention: Arc<Retention>,
    status: Arc<StoreStatus>,
}

/// What the store's thread tells the others.
#[derive(Default)]
pub(crate) struct StoreStatus {
    /// Whether archive entries wait in memory for free space.
    pub has_unwritten_entries: AtomicBool,
    /// The number of durable commits.
    pub commit_count: AtomicU64,
    /// [`Commit::catch_up_bytes`] of the last commit that has been written.
    pub catch_up_bytes: AtomicU64,
    /// The last result of [`LedgerStore::check_open_files`].
    pub has_unlinked_file: AtomicBool,
    /// Whether the watermark names this log.
    pub is_log_complete: AtomicBool,
    /// Whether the last commit has missed the watermark or the log that a restart would open.
    pub is_commit_unreachable: AtomicBool,
    /// The last argument of [`Maintenance::record_log_loss`].
    pub is_log_lost: AtomicBool,
    /// Whether the operator has declared, since that loss, that the watermark has no copy.
    pub is_watermark_unique: AtomicBool,
}

impl StoreStatus {
    /// After a file loss, a restart on copies would forget a recorded announcement without a recovery.
    pub fn can_sign_reports(&self) -> bool {
        let has_lost_file =
            self.is_commit_unreachable.load(SeqCst) || self.is_log_lost.load(SeqCst);
        !has_lost_file || self.is_watermark_unique.load(SeqCst)
    }
}

/// A ledger and its store, with the number of log bytes that were replayed.
type Loaded = (Ledger, LedgerStore, u64);

impl LedgerStore {
    /// Creates the empty log of a new validator with the key `owner`. `nonce` is random.
    pub fn create(disks: &Disks, owner: KeyId, nonce: u64) -> Result<(), StorageError> {
        Self::create_preallocated(disks, owner, nonce, 0)
    }

    /// Also writes `log_bytes` of segments. Segments are reused after each snapshot; until the first
    /// one, a log without them writes every byte twice.
    pub(crate) fn create_preallocated(
        disks: &Disks,
        owner: KeyId,
        nonce: u64,
        log_bytes: u64,
    ) -> Result<(), StorageError> {
        // The first start would empty them.
        if let Some(name) =
            disks.archive.list_files()?.into_iter().find(|name| name.starts_with("archive."))
        {
            return Err(StorageError::AlreadyExists(name));
        }
        let prepared_segment_count = log_bytes / LogConfig::default().segment_size;
        let config = LogConfig { prepared_segment_count, ..LogConfig::default() };
        let owner = Some(encode_owner(owner));
        let allocator =
            Log::create_with_owner(&disks.get_log_disks(), config, nonce, owner)?.get_allocator();
        // The log gets no more than half of a small disk.
        while disks.data.get_free_bytes()? > log_bytes && allocator.prepare()? {}
        Ok(())
    }

    /// Rebuilds the validator from its disks. If they may lack a vote that it has sent, it starts
    /// in recovery. `seed` is random, and new for each call.
    pub fn open<R: io::Read>(
        network: Arc<Network>,
        open_genesis: impl Fn() -> io::Result<R>,
        disks: &Disks,
        settings: Settings,
        loss_policy: LossPolicy,
        seed: [u8; 32],
    ) -> Result<ValidatorComponents, OpenError> {
        let index = find_key_id(&network, &settings.key)?.seat;
        let mut rng = ChaCha20Rng::from_seed(seed);
        let load_genesis = || -> Result<Ledger, OpenError> {
            Ok(Ledger::from_genesis(network.clone(), open_genesis().map_err(OpenError::Genesis)?)?)
        };
        migrations::resolve_archive_markers(disks, index, loss_policy)?;
        let (genesis, facts) = thread::scope(|scope| {
            if get_loader_count(network.get_file().genesis.account_count as usize) == 1 {
                return (load_genesis(), disks.inspect_files(index));
            }
            // The disk is idle while a large genesis loads, and the inspection fills the page cache.
            let inspection = scope.spawn(|| disks.inspect_files(index));
            (load_genesis(), inspection.join().expect("no file contents panic the inspection"))
        });
        let genesis = genesis?;
        let (mut files, log_check) = disks.prepare_files(index, facts, loss_policy)?;
        let loaded = log_check
            .and_then(|()| Self::load(genesis, index, &mut files, &settings, rng.random()));
        let (mut ledger, mut store, log_bytes) = match loaded {
            Err(error @ OpenError::Incomplete { .. }) if loss_policy == LossPolicy::Recover => {
                tracing::warn!(%error, "the stored state is unusable; recovering from genesis");
                Self::reset(load_genesis()?, &mut files, &settings, rng.random())?
            }
            result => result?,
        };
        let disks = &files.get_disks();
        ledger.merge_key_changes().map_err(OpenError::KeyChange)?;
        let (log, [records, locks]) = (store.log.get_mut(), store.archives.get_mut());
        let archives = Archives {
            records: records.get_reader(),
            locks: locks.get_reader(),
            accounts: ledger.get_accounts().get_shared_finder().clone(),
            checkpoints: CheckpointStore::open(disks.archive.clone(), network.get_committee())?
                .into(),
            covered_ends: Arc::default(),
            damage: Arc::default(),
            store_status: store.status.clone(),
        };
        let scrubber = Scrubber::new(disks.data.clone(), store.status.clone(), archives.clone())?;
        let maintenance = Maintenance::new(
            log.get_allocator(),
            &archives,
            disks.clone(),
            store.status.clone(),
            store.retention.clone(),
            &settings,
        );
        // A recovery in the watermark's own log follows a signature that both have missed.
        let is_outdated = log.is_complete() && ledger.get_incarnations().is_recovering();
        let log_owner = log.get_owner().map(decode_owner);
        let is_foreign = log_owner.is_some_and(|owner| owner.seat != index);
        let recorded_incarnation = log.get_incarnation().filter(|_| !is_outdated && !is_foreign);
        let stored = StoredComponents {
            archives,
            evidence: EvidenceStore::open(disks.data.clone())?,
            marker: DuplicateMarker::open(disks.watermark.clone())?.into(),
            log_bytes,
            recorded_incarnation: recorded_incarnation.map(Incarnation),
            log_owner,
        };
        let validator = Validator::new(ledger, index, settings, stored, rng);
        Ok(ValidatorComponents { validator, store, maintenance, scrubber })
    }

    /// Returns shell patterns for the archive files that only a returning log needs.
    pub fn list_superseded_patterns(&self) -> io::Result<Vec<String>> {
        self.files.list_superseded_patterns()
    }

    fn load(
        genesis: Ledger,
        index: ValidatorIndex,
        files: &mut Selection,
        settings: &Settings,
        nonce: u64,
    ) -> Result<Loaded, OpenError> {
        tracing::info!("loaded the genesis");
        let disks = files.get_disks();
        let (snapshot, mut replay) = Log::open(&disks.get_log_disks(), settings.log, nonce)?;
        let snapshot_bytes = snapshot.as_ref().map(SnapshotReader::count_bytes).transpose()?;
        let mut loader = LedgerLoader::new(genesis, snapshot_bytes.unwrap_or(0));
        let has_snapshot = snapshot.is_some();
        if let Some(mut snapshot) = snapshot {
            loader = loader
                .load_snapshot::<OpenError>(|| Ok(snapshot.read_chunk()?.map(<[u8]>::to_vec)))?;
            loader.withhold_unlisted_accounts(index);
            tracing::info!("loaded the snapshot");
        }
        let ends = disks.check_archives(loader.get_log())?;
        let [(_, snapshot_record_count), (_, snapshot_lock_count)] = ends;
        // This is the first modification, so both archives are checked before it.
        Log::upgrade_format(&disks.get_log_disks())?;
        if !files.is_pending && disks.has_unlogged_records(snapshot_record_count)? {
            tracing::warn!(
                "the archives have records that the log lacks; keeping them as `discarded.*`"
            );
            files.fork_archives()?;
        }
        let (disks, is_rebuilt) = (files.get_disks(), files.is_pending);
        // The records after the snapshot are the only evidence of a rollback that includes the watermark.
        let archived_count = count_archived_records(&*disks.archive)?;
        let is_full = disks
            .archive
            .get_free_bytes()
            .is_ok_and(|free_bytes| free_bytes < MIN_FREE_BYTES_FOR_MARKER);
        let is_marked = (is_rebuilt || !is_full)
            && ignore_full_disk(disks.mark_archives_truncated(snapshot_record_count))?.is_some();
        if is_rebuilt {
            // This also syncs entries of an abandoned recovery on which a returning log now depends.
            for (name, length) in ends {
                Archive::detach(disks.archive.clone(), name, length)?;
            }
        }
        let segment_bounds = Archive::read_segment_bounds(&*disks.archive, RECORD_ARCHIVE)?;
        // Without a marker, the length of the indexes remains the evidence, and the replay overwrites them.
        let indexed_count = segment_bounds.last().copied().filter(|_| !is_marked && !is_rebuilt);
        let mut records = Archive::open_with_indexes(
            disks.archive.clone(),
            RECORD_ARCHIVE,
            snapshot_record_count,
            indexed_count.unwrap_or(0),
        )?;
        let mut locks = Archive::open(disks.archive.clone(), LOCK_ARCHIVE, snapshot_lock_count)?;
        let retention = Retention::new([&records, &locks], disks.archive.clone(), settings)?;
        records.set_data_file_size(retention.get_segment_bytes());
        records.set_segment_bounds(segment_bounds);
        let (mut log_bytes, mut changes) = (0, Changes::default());
        while let Some(payload) = replay.read_payload()? {
            log_bytes += get_frame_size(payload.len()) as u64;
            append_entries(&mut records, &mut locks, &changes)?;
            changes = loader.replay_payload(payload)?;
        }
        let mut ledger = loader.finish_replay()?;
        tracing::info!(log_bytes, "replayed the log");
        let (log, integrity) = replay.finish()?;
        // The last frame is durable only now. Archived records that the log lacks would indicate a rollback.
        append_entries(&mut records, &mut locks, &changes)?;
        records.set_segment_bounds(BTreeSet::new());
        migrations::complete_fingerprints(&mut ledger, &locks);
        let reader = locks.get_reader();
        ledger.load_late_credits(|position| Some(reader.read_entry(position.0).ok()??.payload));
        if !has_snapshot && log_bytes == 0 {
            ledger.record_network_id();
        }
        // The markers are removed only after the replayed records are durable.
        let reader = records.get_reader();
        reader.sync()?;
        // If some of those records still wait for space, this marker stays until the next start.
        if reader.get_length() >= archived_count || records.get_length() < archived_count {
            RecordCountMarker::for_truncated_archives(&*disks.archive).remove_file()?;
        }
        // Removed archive segments that a power loss restores would indicate a rollback.
        disks.archive.sync_directory()?;
        if let Integrity::Lost(reason) = integrity {
            tracing::warn!(%reason, "the log may lack votes that were sent; recovering");
            ledger.set_recovering(true);
        } else {
            files.discard_other_generations()?;
        }
        let store = Self::new(files, retention, log, records, locks);
        store.retention.set_snapshot_record_count(snapshot_record_count);
        Ok((ledger, store, log_bytes))
    }

    fn reset(
        mut ledger: Ledger,
        files: &mut Selection,
        settings: &Settings,
        nonce: u64,
    ) -> Result<Loaded, OpenError> {
        files.prepare_reset()?;
        let disks = files.get_disks();
        RecordCountMarker::for_truncated_archives(&*disks.archive).remove_file()?;
        let log = Log::reset(&disks.get_log_disks(), settings.log, nonce)?;
        let records = Archive::reset(disks.archive.clone(), RECORD_ARCHIVE)?;
        let locks = Archive::reset(disks.archive.clone(), LOCK_ARCHIVE)?;
        ledger.record_network_id();
        ledger.set_recovering(true);
        let retention = Retention::new([&records, &locks], disks.archive.clone(), settings)?;
        Ok((ledger, Self::new(files, retention, log, records, locks), 0))
    }

    fn new(
        files: &Selection,
        retention: Retention,
        log: Log,
        records: Archive,
        locks: Archive,
    ) -> Self {
        let retention = Arc::new(retention);
        let commit_count = log.get_position().get_commit_count().into();
        let status = Arc::new(StoreStatus { commit_count, ..StoreStatus::default() });
        let (watermark, archives) = (log.get_watermark_queue(), [records, locks].into());
        Self { files: files.clone(), log: log.into(), watermark, archives, retention, status }
    }
}

/// Also finds a replaced key.
pub(crate) fn find_key_id(network: &Network, key: &SigningKey) -> Result<KeyId, OpenError> {
    network.get_committee().find_key(&key.get_public_key()).ok_or(OpenError::UnknownKey)
}

/// Returns false if entries stay buffered because the disk is full. The next call tries again.
fn append_entries(
    records: &mut Archive,
    locks: &mut Archive,
    changes: &Changes,
) -> Result<bool, StorageError> {
    let mut is_written = true;
    for (archive, entries) in [(records, &changes.records), (locks, &changes.locks)] {
        for entry in entries {
            archive.append(entry.id, entry.chain, &entry.payload)?;
        }
        is_written &= ignore_full_disk(archive.flush())?.is_some();
    }
    Ok(is_written)
}
