//! Connects the ledger to the disks: rebuilds it at start-up, and makes each commit durable.

use std::{io, sync::Arc, thread};

use quorumpay_ledger::{Changes, Ledger, LedgerLoader, LoadError, get_loader_count};
use quorumpay_protocol::{ChainHash, Network};
use quorumpay_storage::{Archive, Disk, Integrity, Log, LogConfig, LogDisks, StorageError};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::{
    Action, Commit, Maintenance, Settings, SnapshotRequest, Validator,
    machine::{Archives, EvidenceStore},
};

const RECORD_ARCHIVE: &str = "records";
const LOCK_ARCHIVE: &str = "locks";

/// One of the [`Disks`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Directory {
    Data,
    Archive,
    Watermark,
}

/// The directories of one validator. `archive` may be the same as `data`.
#[derive(Clone, Debug)]
pub struct Disks {
    pub data: Arc<dyn Disk>,
    pub archive: Arc<dyn Disk>,
    pub watermark: Arc<dyn Disk>,
}

impl Disks {
    pub(crate) fn get_log_disks(&self) -> LogDisks {
        LogDisks { data: self.data.clone(), watermark: self.watermark.clone() }
    }

    pub(crate) fn get_archives(&self) -> [(&dyn Disk, &'static str); 2] {
        [(&*self.archive, RECORD_ARCHIVE), (&*self.archive, LOCK_ARCHIVE)]
    }

    /// Checks that each directory holds the file that identifies it. It modifies nothing, and the
    /// validator may be running.
    pub(crate) fn check_files(&self) -> Result<(), OpenError> {
        Log::check_header(&*self.data)?;
        let watermark = Log::read_watermark(&*self.watermark)
            .map_err(|error| OpenError::from_storage(Directory::Watermark, error))?;
        if Log::is_foreign(&self.get_log_disks())? {
            let reason = "its log is not the one that this validator last used, which is in the `data_directory` of its previous run".into();
            return Err(OpenError::Incomplete { directory: Directory::Data, reason });
        }
        Log::check_segments(&*self.data, watermark)?;
        // The first start creates the archives, before its first commit.
        if watermark.get_commit_count() > 0 {
            for (_, name) in self.get_archives() {
                self.check_archive(name, 0, ChainHash::default())?;
            }
        }
        Ok(())
    }

    /// Checks that the archive `name` has the `length` entries, with the hash `expected_chain`, that
    /// the snapshot has recorded.
    fn check_archive(
        &self,
        name: &str,
        length: u64,
        expected_chain: ChainHash,
    ) -> Result<(), OpenError> {
        let directory = Directory::Archive;
        match Archive::check_files(self.archive.clone(), name, length) {
            Ok(Some(chain)) if chain != expected_chain.0 => {
                let reason = format!("archive {name} does not belong to the snapshot");
                Err(OpenError::Incomplete { directory, reason })
            }
            result => result.map(drop).map_err(|error| OpenError::from_storage(directory, error)),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the key is not in the committee of the network file")]
    UnknownKey,
    #[error("cannot open the genesis file: {0}")]
    Genesis(io::Error),
    #[error(transparent)]
    Storage(StorageError),
    #[error(transparent)]
    Ledger(#[from] LoadError),
    /// A file is missing or unusable, which a wrong path or an unmounted volume also causes. Nothing
    /// was modified. The host continues with a [`crate::Standby`].
    #[error("{reason}")]
    Incomplete { directory: Directory, reason: String },
}

impl OpenError {
    fn from_storage(directory: Directory, error: StorageError) -> Self {
        match error.is_data_loss() {
            true => Self::Incomplete { directory, reason: error.to_string() },
            false => Self::Storage(error),
        }
    }
}

impl From<StorageError> for OpenError {
    fn from(error: StorageError) -> Self {
        Self::from_storage(Directory::Data, error)
    }
}

/// What [`LedgerStore::open`] does if a file is missing or unusable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissingFiles {
    /// Fails with [`OpenError::Incomplete`].
    Refuse,
    /// Replaces the files, which is irreversible: only a recovery can make the validator active again.
    Replace,
}

/// The three parts of a running validator.
pub struct ValidatorComponents {
    pub validator: Validator,
    pub store: LedgerStore,
    pub maintenance: Maintenance,
}

/// The writer of the log and the archives.
pub struct LedgerStore {
    log: Log,
    records: Archive,
    locks: Archive,
}

/// What a durable commit releases.
pub struct Committed {
    pub actions: Vec<Action>,
    /// For [`Maintenance::start_snapshot`].
    pub snapshot: Option<SnapshotRequest>,
}

/// A ledger and its store, with the number of log bytes that were replayed.
type Loaded = (Ledger, LedgerStore, u64);

impl LedgerStore {
    /// Creates the empty log of a new validator. `nonce` is random.
    pub fn create(disks: &Disks, nonce: u64) -> Result<(), StorageError> {
        Self::create_preallocated(disks, nonce, 0)
    }

    /// Also writes `log_bytes` of segments. Segments are reused after each snapshot; until the first
    /// one, a log without them writes every byte twice.
    pub(crate) fn create_preallocated(
        disks: &Disks,
        nonce: u64,
        log_bytes: u64,
    ) -> Result<(), StorageError> {
        let prepared_segment_count = log_bytes / LogConfig::default().segment_size;
        let config = LogConfig { prepared_segment_count, ..LogConfig::default() };
        let allocator = Log::create(&disks.get_log_disks(), config, nonce)?.get_allocator();
        Log::record_id(&disks.get_log_disks())?;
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
        missing_files: MissingFiles,
        seed: [u8; 32],
    ) -> Result<ValidatorComponents, OpenError> {
        let index = network.get_committee().find_index(&settings.key.get_public_key());
        let index = index.ok_or(OpenError::UnknownKey)?;
        if missing_files == MissingFiles::Refuse {
            disks.check_files()?;
        }
        let mut rng = ChaCha20Rng::from_seed(seed);
        if get_loader_count(network.get_file().genesis.account_count as usize) > 1 {
            // The disk is idle while the genesis loads. The real read reports any error.
            let disk = disks.data.clone();
            thread::spawn(move || Log::prefetch(disk).ok());
        }
        let load_genesis = || -> Result<Ledger, OpenError> {
            Ok(Ledger::from_genesis(network.clone(), open_genesis().map_err(OpenError::Genesis)?)?)
        };
        let (ledger, store, log_bytes) =
            match Self::load(load_genesis()?, disks, settings.log, rng.random()) {
                Err(error @ OpenError::Incomplete { .. })
                    if missing_files == MissingFiles::Replace =>
                {
                    tracing::warn!(%error, "the stored state is unusable; recovering from genesis");
                    Self::reset(load_genesis()?, disks, settings.log, rng.random())?
                }
                result => result?,
            };
        Log::record_id(&disks.get_log_disks())?;
        let archives =
            Archives { records: store.records.get_reader(), locks: store.locks.get_reader() };
        let maintenance = Maintenance::new(
            store.log.get_allocator(),
            &archives,
            disks.archive.clone(),
            &settings,
        );
        let evidence = EvidenceStore::open(disks.data.clone())?;
        let validator = Validator::new(ledger, index, archives, settings, evidence, log_bytes, rng);
        Ok(ValidatorComponents { validator, store, maintenance })
    }

    fn load(
        genesis: Ledger,
        disks: &Disks,
        config: LogConfig,
        nonce: u64,
    ) -> Result<Loaded, OpenError> {
        tracing::info!("loaded the genesis");
        let mut loader = LedgerLoader::new(genesis);
        let (snapshot, mut replay) = Log::open(&disks.get_log_disks(), config, nonce)?;
        let has_snapshot = snapshot.is_some();
        if let Some(mut snapshot) = snapshot {
            while let Some(chunk) = snapshot.read_chunk()? {
                loader.load_snapshot_chunk(chunk)?;
            }
            loader.check_snapshot()?;
            tracing::info!("loaded the snapshot");
        }
        let record_end = loader.get_log().get_archive_cursor();
        let lock_end = loader.get_log().get_lock_archive_cursor();
        let ends = [
            (RECORD_ARCHIVE, record_end.position.0, record_end.chain),
            (LOCK_ARCHIVE, lock_end.position.0, lock_end.chain),
        ];
        // Opening an archive is the first modification, so both are checked before it.
        for (name, length, chain) in ends.into_iter().filter(|(_, length, _)| *length > 0) {
            disks.check_archive(name, length, chain)?;
        }
        let [records, locks] =
            ends.map(|(name, length, _)| Archive::open(disks.archive.clone(), name, length));
        let (mut records, mut locks) = (records?, locks?);
        let mut log_bytes = 0;
        while let Some(payload) = replay.read_payload()? {
            log_bytes += payload.len() as u64;
            append_entries(&mut records, &mut locks, &loader.replay_payload(payload)?)?;
        }
        let mut ledger = loader.finish_replay()?;
        tracing::info!(log_bytes, "replayed the log");
        let (log, integrity) = replay.finish()?;
        if !has_snapshot && log_bytes == 0 {
            ledger.record_network_id();
        }
        if let Integrity::Lost(reason) = integrity {
            tracing::warn!(%reason, "the log may lack votes that were sent; recovering");
            // This is in the first commit, which also replaces the watermark.
            ledger.set_recovering(true);
        }
        Ok((ledger, Self { log, records, locks }, log_bytes))
    }

    fn reset(
        mut ledger: Ledger,
        disks: &Disks,
        config: LogConfig,
        nonce: u64,
    ) -> Result<Loaded, OpenError> {
        let log = Log::reset(&disks.get_log_disks(), config, nonce)?;
        let records = Archive::reset(disks.archive.clone(), RECORD_ARCHIVE)?;
        let locks = Archive::reset(disks.archive.clone(), LOCK_ARCHIVE)?;
        ledger.record_network_id();
        ledger.set_recovering(true);
        Ok((ledger, Self { log, records, locks }, 0))
    }

    /// Syncs the log, appends to the archives, and releases the actions. An error is fatal.
    pub fn commit(&mut self, commit: Commit) -> Result<Committed, StorageError> {
        let durable = self.log.commit(&commit.changes.log, commit.actions)?;
        append_entries(&mut self.records, &mut self.locks, &commit.changes)?;
        let snapshot = commit.starts_snapshot.then(|| SnapshotRequest {
            position: durable.get_position(),
            archives: [&self.records, &self.locks].map(|a| (a.get_reader(), a.get_length())),
        });
        Ok(Committed { actions: durable.into_inner(), snapshot })
    }
}

fn append_entries(
    records: &mut Archive,
    locks: &mut Archive,
    changes: &Changes,
) -> Result<(), StorageError> {
    for (archive, entries) in [(records, &changes.records), (locks, &changes.locks)] {
        for entry in entries {
            archive.append(entry.id, entry.chain, &entry.payload)?;
        }
        // On a full disk the entries stay buffered, and the next commit tries again.
        archive.flush().or_else(|error| if error.is_disk_full() { Ok(()) } else { Err(error) })?;
    }
    Ok(())
}
