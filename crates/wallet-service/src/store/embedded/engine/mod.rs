//! A key-value store for rows that change several times within seconds.
//!
//! A commit is one frame of the write-ahead log, and then an update of a hash table. A checkpoint sorts that table,
//! which has only the last value of each row, into the [`Tables`], and stores the [`Index`] as the log's snapshot. A
//! change does not depend on the row's old value, so a replay also completes an interrupted checkpoint.

mod batch;
mod parity;
mod tables;

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Read},
    mem::replace,
    ops::Bound,
    os::unix::fs::DirBuilderExt,
    path::Path,
    sync::Arc,
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshDeserialize;
use bytes::Bytes;
use lsm_tree::Slice;
use parking_lot::{Mutex, RwLock};
use quorumpay_protocol::codec;
use quorumpay_storage::{
    CommitPosition, Disk, FileLock, Integrity, Log, LogConfig, LogDisks, OsDisk, SegmentAllocator,
    SnapshotWriter, Uncommitted, WATERMARK_NAME,
};

pub(super) use self::batch::Batch;
use self::{
    batch::{Index, Memtable},
    tables::Tables,
};

/// The log between two checkpoints. After a start it doubles from the first value to the second, so that the replayed
/// commits soon leave the memory.
const MIN_CHECKPOINT_BYTES: usize = 64 << 10;
const MAX_CHECKPOINT_BYTES: usize = 64 << 20;
/// At this size of the memtable, commits wait for the previous checkpoint and its compactions.
const MAX_MEMTABLE_BYTES: usize = 3 * MAX_CHECKPOINT_BYTES;
/// The prepared segments last from one checkpoint to the next.
const LOG_CONFIG: LogConfig =
    LogConfig { segment_size: 16 << 20, prepared_segment_count: 6, recycled_segment_limit: 8 };
/// The trees create files that the umask alone restricts.
const DIRECTORY_MODE: u32 = 0o700;
const RECOVERY_ADVICE: &str = "the store is damaged; recover a backup of the whole directory";

pub(super) struct Engine {
    contents: Arc<Contents>,
    writer: Mutex<Writer>,
    _lock: FileLock,
}

struct Contents {
    memory: RwLock<Memory>,
    tables: Tables,
}

/// It has only durable changes.
#[derive(Default)]
struct Memory {
    memtable: Memtable,
    /// The memtable of the running checkpoint.
    frozen_memtable: Option<Arc<Memtable>>,
    index: Index,
}

struct Writer {
    log: Log,
    checkpoint: Option<JoinHandle<Result<()>>>,
    checkpoint_bytes: usize,
    /// The first error of a commit or a checkpoint. All later commits fail.
    failure: Option<String>,
}

impl Engine {
    pub fn open(directory: &Path, may_create: bool) -> Result<Self> {
        let watermark_path = directory.join(WATERMARK_NAME);
        let has_watermark = watermark_path.try_exists()?;
        ensure!(
            has_watermark || !Tables::exist_in(directory)?,
            "{} is missing: {RECOVERY_ADVICE}",
            watermark_path.display()
        );
        ensure!(
            may_create || has_watermark,
            "{} is missing; run `quorumpay wallet-service init` once, before the first start",
            watermark_path.display()
        );
        DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(directory)?;
        let (disk, _lock) = (Arc::new(OsDisk::open(directory)?), FileLock::acquire(directory)?);
        let disks = LogDisks { data: disk.clone(), watermark: disk.clone() };
        if !watermark_path.try_exists()? {
            Log::create(&disks, LOG_CONFIG, rand::random())?;
        }
        let tables = Tables::open(directory)?;
        disk.sync_directory()?;
        let (log, memory, start_count) = replay_log(&disks)?;
        let replayed = start_count..=log.get_position().get_commit_count();
        tables.check_commit_counts(replayed).context(RECOVERY_ADVICE)?;
        let writer =
            Writer { log, checkpoint: None, checkpoint_bytes: MIN_CHECKPOINT_BYTES, failure: None };
        let contents = Contents { memory: memory.into(), tables }.into();
        Ok(Self { contents, writer: writer.into(), _lock })
    }

    pub fn read_row<T: BorshDeserialize>(&self, key: &[u8]) -> Result<Option<T>> {
        let memory = self.contents.memory.read();
        let find_frozen = || memory.frozen_memtable.as_ref()?.rows.get(key);
        if let Some(value) = memory.memtable.rows.get(key).or_else(find_frozen) {
            return Ok(value.as_deref().map(codec::decode).transpose()?);
        }
        drop(memory);
        Ok(self.contents.tables.read_row(key)?.as_deref().map(codec::decode).transpose()?)
    }

    /// Returns the keys of the index that start with `prefix` and follow `after`. Commits continue meanwhile.
    pub fn iter_index<'a>(
        &'a self,
        prefix: &'a [u8],
        after: &[u8],
    ) -> impl Iterator<Item = Slice> + use<'a> {
        let find_next_key = |previous: &Slice| {
            let range = (Bound::Excluded(previous), Bound::Unbounded);
            let memory = self.contents.memory.read();
            memory
                .index
                .range::<Slice, _>(range)
                .next()
                .filter(|key| key.starts_with(prefix))
                .cloned()
        };
        std::iter::successors(Some(after.into()), find_next_key).skip(1)
    }

    /// Makes `batch` durable, and then visible, as a whole.
    pub fn commit_batch(&self, batch: Batch) -> Result<()> {
        let payload = batch.into_payload();
        self.run_write(|writer| {
            writer.advance_checkpoints(&self.contents)?;
            writer.log.commit(&payload, Uncommitted::new(()))?;
            let Memory { memtable, index, .. } = &mut *self.contents.memory.write();
            memtable.apply_payload(index, &payload)
        })
    }

    /// Fails if a commit or a checkpoint has failed.
    pub fn check_health(&self) -> Result<()> {
        self.run_write(|writer| writer.advance_checkpoints(&self.contents))
    }

    fn run_write(&self, write: impl FnOnce(&mut Writer) -> Result<()>) -> Result<()> {
        let mut writer = self.writer.lock();
        if let Some(failure) = &writer.failure {
            bail!("{failure}");
        }
        write(&mut writer)
            .inspect_err(|error| writer.failure = Some(format!("a write has failed: {error:#}")))
    }

    /// Returns whether another opening can end `error`.
    pub fn is_repairable(error: &anyhow::Error) -> bool {
        !format!("{error:#}").contains(RECOVERY_ADVICE)
    }

    /// Fails unless `directory` can take a further segment.
    pub fn probe_disk(directory: &Path) -> io::Result<()> {
        let path = directory.join("probe");
        let result = File::create(&path).and_then(|mut file| {
            io::copy(&mut io::repeat(0).take(LOG_CONFIG.segment_size), &mut file)?;
            file.sync_all()
        });
        result.and(fs::remove_file(path))
    }
}

/// The checkpoint must end before the directory is unlocked. The next opening repeats one that has failed.
impl Drop for Engine {
    fn drop(&mut self) {
        self.writer.get_mut().checkpoint.take().map(JoinHandle::join);
    }
}

/// Returns the log, the changes since its snapshot, and the commit count of the snapshot.
fn replay_log(disks: &LogDisks) -> Result<(Log, Memory, u64)> {
    let (snapshot, mut replay) = Log::open(disks, LOG_CONFIG, rand::random())?;
    let (mut memory, mut start_count) = (Memory::default(), 0);
    if let Some(mut snapshot) = snapshot {
        start_count = snapshot.get_position().get_commit_count();
        while let Some(chunk) = snapshot.read_chunk()? {
            Memtable::default().apply_payload(&mut memory.index, &Bytes::copy_from_slice(chunk))?;
        }
    }
    while let Some(payload) = replay.read_payload()? {
        memory.memtable.apply_payload(&mut memory.index, &Bytes::copy_from_slice(payload))?;
    }
    match replay.finish()? {
        (log, Integrity::Intact) => Ok((log, memory, start_count)),
        (_, Integrity::Lost(reason)) => Err(reason).context(RECOVERY_ADVICE),
    }
}

impl Writer {
    /// Collects the result of a finished checkpoint, and starts the next one if it is due.
    fn advance_checkpoints(&mut self, contents: &Arc<Contents>) -> Result<()> {
        let byte_count = contents.memory.read().memtable.byte_count;
        let must_wait = byte_count >= MAX_MEMTABLE_BYTES;
        if let Some(thread) = self.checkpoint.take_if(|thread| must_wait || thread.is_finished()) {
            thread
                .join()
                .expect("the checkpoint has panicked")
                .context("a checkpoint has failed")?;
        }
        if self.checkpoint.is_some() || byte_count < self.checkpoint_bytes {
            return Ok(());
        }
        self.checkpoint_bytes = (2 * self.checkpoint_bytes).min(MAX_CHECKPOINT_BYTES);
        let (memtable, index) = contents.freeze_memtable();
        let (allocator, position) = (self.log.get_allocator(), self.log.get_position());
        let contents = contents.clone();
        let task = move || contents.write_checkpoint(memtable, index, &allocator, position);
        self.checkpoint = Some(thread::Builder::new().name("checkpoint".into()).spawn(task)?);
        Ok(())
    }
}

impl Contents {
    /// Returns the frozen memtable, and a batch that inserts every key of the index.
    fn freeze_memtable(&self) -> (Arc<Memtable>, Batch) {
        let (mut index, mut next) = (Batch::default(), Memtable::default());
        let memory = self.memory.read();
        memory.index.iter().for_each(|key| index.update_index(&[key], true));
        next.rows.reserve(memory.memtable.rows.len());
        drop(memory);
        let mut memory = self.memory.write();
        let frozen = Arc::new(replace(&mut memory.memtable, next));
        memory.frozen_memtable = Some(frozen.clone());
        (frozen, index)
    }

    /// `memtable` and `index` end at `position`.
    fn write_checkpoint(
        &self,
        memtable: Arc<Memtable>,
        index: Batch,
        allocator: &SegmentAllocator,
        position: CommitPosition,
    ) -> Result<()> {
        self.tables.ingest_memtable(&memtable, position.get_commit_count())?;
        self.memory.write().frozen_memtable = None;
        let has_filled_segment = memtable.byte_count as u64 >= LOG_CONFIG.segment_size;
        drop(memtable);
        let mut snapshot = SnapshotWriter::create(allocator, position)?;
        snapshot.append(&index.into_payload())?;
        snapshot.finish()?;
        // Prepared segments only make commits faster, so a small store has none, and a full disk is no error yet.
        match has_filled_segment {
            true => while allocator.prepare().unwrap_or(false) {},
            false => while allocator.remove_covered_segment()? {},
        }
        self.tables.compact_shards()
    }
}

#[cfg(test)]
mod tests;
