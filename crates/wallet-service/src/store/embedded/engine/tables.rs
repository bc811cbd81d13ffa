//! The rows of all checkpoints, in LSM trees that receive only sorted runs. Each shard has a thread of its own
//! for its runs and its compactions.

use std::{
    fs,
    io::ErrorKind,
    ops::RangeInclusive,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, SeqNo, SequenceNumberCounter, Slice,
    compaction::Leveled,
};
use parking_lot::Mutex;
use quorumpay_protocol::codec;
use quorumpay_storage::{OsDisk, replace_file};
use xxhash_rust::xxh3::xxh3_128;

use super::{RECOVERY_ADVICE, batch::Memtable, parity::ShardParity};

/// Part of the format.
const SHARD_COUNT: usize = 4;
const CACHE_BYTES: u64 = 128 << 20;
const TABLE_BYTES: u64 = 32 << 20;
/// The descriptors that [`quorumpay_service::count_client_descriptors`] leaves for links.
const MAX_OPEN_FILES: usize = 256;
/// Its value is the shard's index, and the log's commit count at its last run. It precedes every other key.
const LAST_RUN_KEY: &[u8] = &[0];

/// A repair reads its whole shard, so one that has not helped is not repeated for this long.
const REPAIR_INTERVAL: Duration = Duration::from_secs(60);

struct Shard {
    tree: AnyTree,
    parity: ShardParity,
    /// The end of the last repair that has not helped. It is locked during a repair.
    failed_repair_time: Mutex<Option<Instant>>,
}

impl Shard {
    /// Repeats `operation` after a repair if it meets damaged data.
    fn run_with_repair<T>(&self, operation: impl Fn(&AnyTree) -> lsm_tree::Result<T>) -> Result<T> {
        let attempt = || operation(&self.tree).map_err(anyhow::Error::from);
        let needs_repair = |result: &Result<T>| {
            result.as_ref().is_err_and(|error| is_damage(error) || is_unreadable(error))
        };
        let mut result = attempt();
        if needs_repair(&result) {
            let mut failure_time = self.failed_repair_time.lock();
            // Another thread may have repaired it.
            result = attempt();
            if needs_repair(&result)
                && failure_time.is_none_or(|time| time.elapsed() >= REPAIR_INTERVAL)
            {
                self.parity.repair_files()?;
                result = attempt();
                *failure_time = result.is_err().then(Instant::now);
            }
        }
        result.map_err(explain_damage)
    }

    /// A file without parity only lacks its protection, so a failure stops nothing.
    fn update_parity(&self) {
        if let Err(error) = self.parity.update_files() {
            tracing::warn!(error = format!("{error:#}"), "cannot write the parity of a table");
        }
    }
}

pub(super) struct Tables {
    shards: Vec<Shard>,
    sequence_numbers: SequenceNumberCounter,
}

/// The second byte of a row's key is that of a hash.
fn get_shard_index(key: &[u8]) -> usize {
    key.get(1).map_or(0, |byte| usize::from(*byte) % SHARD_COUNT)
}

/// Returns a number that orders most pairs of keys without a read of their bytes.
fn get_sort_prefix(key: &[u8]) -> u64 {
    let (mut prefix, length) = ([0; 8], key.len().min(8));
    prefix[..length].copy_from_slice(&key[..length]);
    u64::from_be_bytes(prefix)
}

/// `lsm-tree` stores the checksum of a shard's manifest, but never verifies it. A damaged sequence number
/// in it would make a compaction keep a row's old value.
fn verify_manifest(shard_directory: &Path) -> Result<()> {
    let pointer_path = shard_directory.join("current");
    // Without that file, `lsm-tree` creates an empty shard, and its next opening deletes the tables.
    let has_tables =
        fs::read_dir(shard_directory.join("tables")).is_ok_and(|mut files| files.next().is_some());
    if !has_tables && !pointer_path.try_exists()? {
        return Ok(());
    }
    let (version, checksum, checksum_type): (u64, u128, u8) =
        codec::decode(&fs::read(pointer_path).context("cannot read `current`")?)?;
    ensure!(checksum_type == 0, "`current` has the checksum type {checksum_type}, expected 0");
    let actual = xxh3_128(&fs::read(shard_directory.join(format!("v{version}")))?);
    ensure!(actual == checksum, "v{version} has the checksum {actual:x}, expected {checksum:x}");
    Ok(())
}

/// Repairs the files of a shard that does not open, and its pointer to the newest manifest.
fn repair_shard(parity: &ShardParity) -> Result<()> {
    let directory = &parity.shard_directory;
    if let Some(version) = parity.repair_files()?
        && verify_manifest(directory).is_err()
    {
        let checksum = xxh3_128(&fs::read(directory.join(format!("v{version}")))?);
        replace_file(
            &OsDisk::new(directory),
            "current",
            &codec::encode(&(version, checksum, 0_u8)),
        )?;
        tracing::warn!(path = %directory.display(), "rewrote the damaged file `current`; check the disk");
    }
    Ok(())
}

/// Adds the advice to an `error` that shows damaged data, which no restart repairs.
fn explain_damage(error: anyhow::Error) -> anyhow::Error {
    if is_damage(&error) { error.context(RECOVERY_ADVICE) } else { error }
}

fn is_damage(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(lsm_tree::Error::Io(error)) => {
            matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        error => error.is_some(),
    }
}

fn is_unreadable(error: &anyhow::Error) -> bool {
    const EIO: i32 = 5;
    matches!(error.downcast_ref(), Some(lsm_tree::Error::Io(error)) if error.raw_os_error() == Some(EIO))
}

impl Tables {
    /// Returns whether a store was created in `directory`.
    pub fn exist_in(directory: &Path) -> Result<bool> {
        Ok(directory.join("shard-0").try_exists()?)
    }

    /// Creates the shards that are missing. [`Self::check_commit_counts`] detects the loss of one.
    pub fn open(directory: &Path) -> Result<Self> {
        let cache = Arc::new(Cache::with_capacity_bytes(CACHE_BYTES));
        let descriptors = Arc::new(DescriptorTable::new(MAX_OPEN_FILES));
        let sequence_numbers = SequenceNumberCounter::new(1);
        let open_tree = |index, path: &Path| {
            verify_manifest(path)
                .with_context(|| format!("cannot verify the manifest of shard-{index}"))
                .context(RECOVERY_ADVICE)?;
            let config = Config::new(path, sequence_numbers.clone(), Default::default());
            let config = config.use_cache(cache.clone());
            (config.use_descriptor_table(Some(descriptors.clone())).open())
                .with_context(|| format!("cannot open {}", path.display()))
                .map_err(explain_damage)
        };
        let open_shard = |index| {
            let parity = ShardParity { shard_directory: directory.join(format!("shard-{index}")) };
            let tree = match open_tree(index, &parity.shard_directory) {
                Err(_) if repair_shard(&parity).is_ok() => {
                    open_tree(index, &parity.shard_directory)
                }
                result => result,
            }?;
            sequence_numbers.fetch_max(tree.get_highest_seqno().unwrap_or(0) + 1);
            let shard = Shard { tree, parity, failed_repair_time: Mutex::default() };
            shard.update_parity();
            Ok(shard)
        };
        let shards = (0..SHARD_COUNT).map(open_shard).collect::<Result<_>>()?;
        Ok(Self { shards, sequence_numbers })
    }

    /// Fails unless the last run of every shard is within the `replayed` commits of the log.
    pub fn check_commit_counts(&self, replayed: RangeInclusive<u64>) -> Result<()> {
        for (index, shard) in self.shards.iter().enumerate() {
            let bytes = shard.run_with_repair(|tree| tree.get(LAST_RUN_KEY, SeqNo::MAX))?;
            let (stored_index, count) =
                bytes.map_or(Ok((index, 0)), |bytes| codec::decode(&bytes))?;
            ensure!(stored_index == index, "shard-{index} has the data of shard-{stored_index}");
            ensure!(
                replayed.contains(&count),
                "shard-{index} is at commit {count}, expected {} to {}",
                replayed.start(),
                replayed.end()
            );
        }
        Ok(())
    }

    pub fn read_row(&self, key: &[u8]) -> Result<Option<Slice>> {
        self.shards[get_shard_index(key)].run_with_repair(|tree| tree.get(key, SeqNo::MAX))
    }

    /// Durably adds the rows of `memtable`, which ends at `commit_count`. That is atomic only for each shard.
    pub fn ingest_memtable(&self, memtable: &Memtable, commit_count: u64) -> Result<()> {
        let mut runs = vec![Vec::new(); SHARD_COUNT];
        for (key, value) in &memtable.rows {
            runs[get_shard_index(key)].push((get_sort_prefix(key), &key[..], value.as_deref()));
        }
        self.run_on_shards(runs.into_iter().enumerate(), |shard, (index, mut run)| {
            run.sort_unstable();
            let mut ingestion = shard.tree.ingestion()?;
            ingestion.write(LAST_RUN_KEY, codec::encode(&(index, commit_count)))?;
            for (_, key, value) in run {
                match value {
                    Some(value) => ingestion.write(key, value)?,
                    None => ingestion.write_tombstone(key)?,
                }
            }
            ingestion.finish().map_err(|error| explain_damage(error.into()))
        })
    }

    /// Returns when no shard needs a compaction.
    pub fn compact_shards(&self) -> Result<()> {
        self.run_on_shards([(); SHARD_COUNT], |shard, ()| {
            let strategy = Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES));
            loop {
                shard.update_parity();
                let version = shard.tree.current_version().id();
                // Every read is of the newest version, so no older one is kept.
                shard.run_with_repair(|tree| {
                    tree.compact(strategy.clone(), self.sequence_numbers.get())
                })?;
                if shard.tree.current_version().id() == version {
                    return Ok(());
                }
            }
        })
    }

    fn run_on_shards<Input: Send>(
        &self,
        inputs: impl IntoIterator<Item = Input>,
        task: impl Fn(&Shard, Input) -> Result<()> + Sync,
    ) -> Result<()> {
        thread::scope(|scope| {
            let task = &task;
            let start_thread = |(shard, input)| scope.spawn(move || task(shard, input));
            let threads = Vec::from_iter(self.shards.iter().zip(inputs).map(start_thread));
            threads
                .into_iter()
                .try_for_each(|each| each.join().expect("a shard's task has panicked"))
        })
    }
}
