//! The write-ahead log: one checksummed frame per group commit, then the watermark.
//!
//! Invariant: an output leaves only after its frame and then the watermark are durable. So a log
//! that contains the watermark's position contains everything that any output depended on.

mod config;
mod durable;
mod frame;
mod position;
mod replay;
mod segments;
mod watermark;

use std::sync::Arc;

pub use config::{LogConfig, LogDisks};
pub use durable::{Durable, Uncommitted};
pub(crate) use frame::FrameReader;
pub use position::CommitPosition;
pub use replay::{Integrity, LossReason, Replay};
use segments::SEGMENT_PREFIX;
pub use segments::SegmentAllocator;
pub(crate) use segments::get_segment_name;
pub use watermark::WATERMARK_NAME;
use watermark::{StoredWatermark, WatermarkWriter, read_watermark};

use crate::disk::{
    AlignedBuffer, discard_files, list_numbered_files, open_if_present, open_required, read_file,
    read_required, replace_file,
};
use crate::format::{Magic, decode_envelope, encode_envelope};
use crate::snapshot::SNAPSHOT_PREFIX;
use crate::{BLOCK_SIZE, Disk, File, OpenMode, Result, SnapshotReader, StorageError};

/// The file that holds the log id. The other files of a log count only while it exists.
pub(crate) const HEADER_NAME: &str = "log.header";
const HEADER_MAGIC: Magic = *b"QPLH";
/// A copy of the header, beside the watermark. It is optional.
const RECORDED_ID_NAME: &str = "log-id";
/// The prefixes of all files of a log and its snapshots.
pub(crate) const FILE_PREFIXES: [&str; 2] = ["log.", SNAPSHOT_PREFIX];

/// The writer of a write-ahead log. The caller ensures that there is only one, with a
/// [`FileLock`](crate::FileLock) on each of the [`LogDisks`].
///
/// Each constructor takes a `nonce`: a random number that must be new for every call.
pub struct Log {
    allocator: SegmentAllocator,
    watermark: WatermarkWriter,
    /// The segment that holds `position`, if it exists.
    segment: Option<Box<dyn File>>,
    segment_size: u64,
    position: CommitPosition,
    nonce: u64,
    buffer: AlignedBuffer,
    is_poisoned: bool,
}

impl Log {
    /// Creates an empty log, with the log id `nonce`, and its watermark. Fails with
    /// [`StorageError::AlreadyExists`] if a file of either exists.
    pub fn create(disks: &LogDisks, config: LogConfig, nonce: u64) -> Result<Self> {
        let is_log_file =
            |name: &String| FILE_PREFIXES.iter().any(|&start| name.starts_with(start));
        let log_file = disks.data.list_files()?.into_iter().find(is_log_file);
        let watermark =
            disks.watermark.list_files()?.into_iter().find(|name| name == WATERMARK_NAME);
        if let Some(name) = log_file.or(watermark) {
            return Err(StorageError::AlreadyExists(name));
        }
        let mut log = Self::reset(disks, config, nonce)?;
        log.watermark.write_position(log.position)?;
        Ok(log)
    }

    /// Checks that `disk` holds an intact log header. It modifies nothing.
    pub fn check_header(disk: &dyn Disk) -> Result<()> {
        read_log_id(disk).map(drop)
    }

    /// Returns the position in the watermark on `disk`. It modifies nothing.
    pub fn read_watermark(disk: &dyn Disk) -> Result<CommitPosition> {
        open_required(disk, WATERMARK_NAME, OpenMode::Read)?;
        let position = read_watermark(disk)?.map(|stored| stored.position);
        position.ok_or_else(|| StorageError::new_corrupt(WATERMARK_NAME, 0))
    }

    /// Checks that every segment from the newest snapshot to `watermark` exists. It modifies nothing.
    pub fn check_segments(disk: &dyn Disk, watermark: CommitPosition) -> Result<()> {
        // Listed first, because a running validator recycles segments after each snapshot.
        let numbers = list_numbered_files(disk, SEGMENT_PREFIX)?;
        let start = open_start(disk)?.1;
        match (start.segment.max(1)..=watermark.segment).find(|number| !numbers.contains(number)) {
            Some(gap) if start.commit_count < watermark.commit_count => {
                Err(StorageError::Missing(get_segment_name(gap)))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether [`Self::record_id`] has recorded the id of another log. It modifies nothing.
    pub fn is_foreign(disks: &LogDisks) -> Result<bool> {
        let id = read_log_id(&*disks.data)?;
        Ok(read_recorded_id(&*disks.watermark)?.is_some_and(|recorded| recorded != id))
    }

    /// Stores the log's id beside the watermark, which alone cannot tell another log from an old one.
    pub fn record_id(disks: &LogDisks) -> Result<()> {
        let id = read_log_id(&*disks.data)?;
        if read_recorded_id(&*disks.watermark)? != Some(id) {
            replace_file(&*disks.watermark, RECORDED_ID_NAME, &encode_envelope(HEADER_MAGIC, &id))?;
        }
        Ok(())
    }

    /// Reads what [`Self::open`] would return, so that the page cache holds it. It modifies nothing,
    /// and may run on another thread beside the real read.
    pub fn prefetch(disk: Arc<dyn Disk>) -> Result<()> {
        let (snapshot, start) = open_start(&*disk)?;
        if let Some(mut snapshot) = snapshot {
            while snapshot.read_chunk()?.is_some() {}
        }
        let mut frames = FrameReader::open(disk, start)?;
        while frames.read_frame()?.is_some() {}
        Ok(())
    }

    /// Renames the files of the log and its snapshots to `discarded.N.*`, and starts an empty log
    /// with the log id `nonce`. The caller must treat this like [`Integrity::Lost`]. The watermark
    /// is untouched until the first commit, so a crash before then is detected again.
    pub fn reset(disks: &LogDisks, config: LogConfig, nonce: u64) -> Result<Self> {
        let watermark = read_watermark(&*disks.watermark)?;
        discard_files(&*disks.data, &FILE_PREFIXES)?;
        replace_file(&*disks.data, HEADER_NAME, &encode_envelope(HEADER_MAGIC, &nonce))?;
        Self::resume(disks, config, nonce, watermark, 0, CommitPosition::new_initial(nonce))
    }

    fn resume(
        disks: &LogDisks,
        config: LogConfig,
        nonce: u64,
        watermark: Option<StoredWatermark>,
        first_required_segment: u64,
        position: CommitPosition,
    ) -> Result<Self> {
        let segment_size = config.segment_size.max(1).next_multiple_of(BLOCK_SIZE as u64);
        let config = LogConfig { segment_size, ..config };
        let (disk, active) = (disks.data.clone(), position.segment);
        Ok(Self {
            segment: open_if_present(&*disk, &get_segment_name(active), OpenMode::Direct)?,
            allocator: SegmentAllocator::open(disk, config, first_required_segment, active)?,
            watermark: WatermarkWriter::open(disks.watermark.clone(), watermark)?,
            segment_size,
            position,
            nonce,
            buffer: AlignedBuffer::default(),
            is_poisoned: false,
        })
    }

    /// Makes `payload` durable, advances the watermark, and then releases `outputs`. An empty
    /// `payload` causes no I/O: the outputs depend only on earlier commits.
    ///
    /// An error is fatal. The outputs are dropped, and all later commits fail.
    pub fn commit<T>(&mut self, payload: &[u8], outputs: Uncommitted<T>) -> Result<Durable<T>> {
        if self.is_poisoned {
            return Err(StorageError::Poisoned("log"));
        }
        if !payload.is_empty() {
            self.is_poisoned = true;
            let end = self.write_frame(payload)?;
            self.watermark.write_position(end)?;
            self.position = end;
            self.is_poisoned = false;
        }
        Ok(outputs.mark_durable(self.position))
    }

    /// Writes and syncs the next frame, and returns the position after it.
    fn write_frame(&mut self, payload: &[u8]) -> Result<CommitPosition> {
        let mut start = self.position;
        let (frame, checksum) = frame::encode_frame(&mut self.buffer, start, self.nonce, payload)?;
        let segment = match &mut self.segment {
            Some(segment)
                if frame.len() as u64 <= self.segment_size.saturating_sub(start.offset) =>
            {
                segment
            }
            segment => {
                start = start.move_to_next_segment();
                segment.insert(self.allocator.activate_segment(start.segment)?)
            }
        };
        segment.write_all_at(frame, start.offset)?;
        segment.sync()?;
        Ok(start.move_past_frame(frame.len(), checksum))
    }

    /// Returns the position after the last commit.
    pub fn get_position(&self) -> CommitPosition {
        self.position
    }

    /// Returns the handle that prepares segments, reports the headroom and starts snapshots.
    pub fn get_allocator(&self) -> SegmentAllocator {
        self.allocator.clone()
    }
}

/// Returns the newest snapshot and the position at which replay starts. Modifies nothing.
pub(crate) fn open_start(disk: &dyn Disk) -> Result<(Option<SnapshotReader>, CommitPosition)> {
    let initial = CommitPosition::new_initial(read_log_id(disk)?);
    let snapshot = SnapshotReader::open_newest(disk)?;
    let start = snapshot.as_ref().map_or(initial, SnapshotReader::get_position);
    Ok((snapshot, start))
}

fn read_recorded_id(disk: &dyn Disk) -> Result<Option<u64>> {
    let bytes = read_file(disk, RECORDED_ID_NAME)?;
    Ok(bytes.and_then(|bytes| decode_envelope(HEADER_MAGIC, RECORDED_ID_NAME, &bytes).ok()))
}

fn read_log_id(disk: &dyn Disk) -> Result<u64> {
    decode_envelope(HEADER_MAGIC, HEADER_NAME, &read_required(disk, HEADER_NAME)?)
}
