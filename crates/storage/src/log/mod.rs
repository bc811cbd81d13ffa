//! The write-ahead log: one checksummed frame per group commit, then the watermark.
//!
//! Invariant: an output leaves only after its frame and then the watermark are durable. So a log
//! that contains the watermark's position contains everything that any output depended on. The
//! exception is a recovery from a loss, during which the watermark keeps its old position.

mod config;
mod durable;
mod frame;
mod migrations;
mod position;
mod repair;
mod replay;
mod segments;
mod watermark;
mod watermark_queue;

use std::sync::Arc;

pub use config::{LogConfig, LogDisks};
pub use durable::{Durable, Uncommitted};
pub(crate) use frame::FrameReader;
pub use frame::get_frame_size;
pub use position::CommitPosition;
pub use repair::{LogScan, LogScrubber, repair_log};
pub use replay::{Inspection, Integrity, LossReason, Replay};
pub use segments::SegmentAllocator;
pub(crate) use segments::get_segment_name;
pub use watermark::WATERMARK_NAME;
pub use watermark_queue::WatermarkQueue;

use watermark::{StoredWatermark, Watermark, WatermarkWriter, read_watermark};

use crate::disk::{
    AlignedBuffer, open_if_present, open_required, read_required, remove_if_present, replace_file,
    replace_or_overwrite_file,
};
use crate::format::{LOG_HEADER_MAGIC, decode_envelope, decode_header, encode_envelope};
use crate::generation::discard_unshared_files;
use crate::snapshot::SNAPSHOT_PREFIX;
use crate::{BLOCK_SIZE, Disk, File, OpenMode, Result, SnapshotReader, StorageError};

/// The file that holds the log id. The other files of a log count only while it exists.
pub(crate) const HEADER_NAME: &str = "log.header";
/// A file that marks a log as restored from a backup, until [`Log::mark_complete`].
pub const RESTORED_MARKER_NAME: &str = "log.restored";
/// The prefixes of all files of a log and its snapshots.
pub(crate) const FILE_PREFIXES: [&str; 2] = ["log.", SNAPSHOT_PREFIX];

/// The writer of a write-ahead log. The caller ensures that there is only one, with a
/// [`FileLock`](crate::FileLock) on each of the [`LogDisks`].
///
/// Each constructor takes a `nonce`: a random number that must be new for every call.
pub struct Log {
    allocator: SegmentAllocator,
    watermark: WatermarkQueue,
    /// The segment that holds `position`, if it exists.
    segment: Option<Box<dyn File>>,
    /// Its length when it was opened.
    allocated_length: u64,
    segment_size: u64,
    position: CommitPosition,
    /// Where a failed commit may have left its frame. A replay would end at a second copy elsewhere.
    frame_start: Option<CommitPosition>,
    nonce: u64,
    buffer: AlignedBuffer,
    incarnation: Option<u64>,
    owner: Option<u64>,
    is_complete: bool,
    /// Whether the next commit only advances the watermark along this log.
    is_watermark_settled: bool,
    /// Whether the log is incomplete although it passes through the watermark's position.
    extends_watermark: bool,
}

impl Log {
    /// Creates an empty log, with the log id `nonce`, and its watermark. Fails with
    /// [`StorageError::AlreadyExists`] if a file of either exists, except the header that a failed call
    /// leaves.
    pub fn create(disks: &LogDisks, config: LogConfig, nonce: u64) -> Result<Self> {
        Self::create_with_owner(disks, config, nonce, None)
    }

    /// [`Self::create`], whose first watermark already names `owner`. See [`Self::set_owner`].
    pub fn create_with_owner(
        disks: &LogDisks,
        config: LogConfig,
        nonce: u64,
        owner: Option<u64>,
    ) -> Result<Self> {
        let is_log_file = |name: &String| {
            !name.starts_with(HEADER_NAME)
                && FILE_PREFIXES.iter().any(|&start| name.starts_with(start))
        };
        let log_file = disks.data.list_files()?.into_iter().find(is_log_file);
        let watermark =
            disks.watermark.list_files()?.into_iter().find(|name| name == WATERMARK_NAME);
        if let Some(name) = log_file.or(watermark) {
            return Err(StorageError::AlreadyExists(name));
        }
        let mut log = Self::reset(disks, config, nonce)?;
        (log.is_complete, log.incarnation, log.owner) = (true, Some(0), owner);
        log.commit(&[], Uncommitted::new(()))?;
        Ok(log)
    }

    /// Checks that `disk` holds an intact log header. It modifies nothing.
    pub fn check_header(disk: &dyn Disk) -> Result<()> {
        read_log_id(disk).map(drop)
    }

    /// Returns the position in the watermark on `disk`. It modifies nothing.
    pub fn read_watermark(disk: &dyn Disk) -> Result<CommitPosition> {
        open_required(disk, WATERMARK_NAME, OpenMode::Read)?;
        let position = read_watermark(disk)?.map(|stored| stored.value.position);
        position.ok_or_else(|| StorageError::new_corrupt(WATERMARK_NAME, 0))
    }

    /// Returns the owner in the watermark on `disk`, if that is readable and has one. It modifies nothing.
    pub fn read_owner(disk: &dyn Disk) -> Result<Option<u64>> {
        Ok(read_watermark(disk)?.and_then(|stored| stored.value.owner))
    }

    /// Makes the watermark on `disk` durable, even after a failed `fdatasync`, by replacing it with a copy.
    pub fn sync_watermark(disk: &dyn Disk) -> Result<()> {
        Ok(replace_file(disk, WATERMARK_NAME, &read_required(disk, WATERMARK_NAME)?)?)
    }

    /// Renames the files of the log and its snapshots to `discarded.N.*`, and starts an empty log
    /// with the log id `nonce`. The caller must treat this like [`Integrity::Lost`].
    ///
    /// [`RESTORED_MARKER_NAME`] stays, so that the restore can still be undone.
    pub fn reset(disks: &LogDisks, config: LogConfig, nonce: u64) -> Result<Self> {
        let watermark = read_watermark(&*disks.watermark)?;
        discard_unshared_files(&*disks.data, &FILE_PREFIXES, &[RESTORED_MARKER_NAME])?;
        replace_file(&*disks.data, HEADER_NAME, &encode_envelope(LOG_HEADER_MAGIC, &nonce))?;
        Self::resume(disks, config, nonce, watermark, 0, CommitPosition::new_initial(nonce), false)
    }

    fn resume(
        disks: &LogDisks,
        config: LogConfig,
        nonce: u64,
        watermark: Option<StoredWatermark>,
        first_required_segment: u64,
        position: CommitPosition,
        is_complete: bool,
    ) -> Result<Self> {
        // A damaged copy may have been the newer one, which a rewrite of the other would conceal.
        let watermark = watermark.filter(|stored| is_complete || !stored.is_other_copy_damaged);
        let segment_size = config.segment_size.max(1).next_multiple_of(BLOCK_SIZE as u64);
        let config = LogConfig { segment_size, ..config };
        let (disk, active) = (disks.data.clone(), position.segment);
        let segment = open_if_present(&*disk, &get_segment_name(active), OpenMode::Direct)?;
        Ok(Self {
            allocated_length: segment.as_ref().map_or(Ok(0), |file| file.get_length())?,
            segment,
            allocator: SegmentAllocator::open(disk, config, first_required_segment, active)?,
            watermark: WatermarkQueue::new(WatermarkWriter::open(
                disks.watermark.clone(),
                watermark,
            )?),
            segment_size,
            position,
            frame_start: None,
            nonce,
            buffer: AlignedBuffer::default(),
            incarnation: watermark.and_then(|stored| stored.value.incarnation),
            owner: watermark.and_then(|stored| stored.value.owner),
            is_complete,
            is_watermark_settled: false,
            extends_watermark: false,
        })
    }

    /// Returns whether the log holds everything that an output has depended on. Until it does, the
    /// watermark keeps the position of the log that did, which can therefore return.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Declares that the next commit ends the recovery from a loss, and replaces the watermark.
    pub fn mark_complete(&mut self) -> Result<()> {
        (self.is_complete, self.is_watermark_settled) = (true, false);
        self.watermark.lock_writer().close_file();
        Ok(remove_if_present(self.allocator.get_disk(), RESTORED_MARKER_NAME)?)
    }

    /// Returns the last value of [`Self::set_incarnation`]. It is 0 for a created log, and `None` if the
    /// watermark is lost.
    pub fn get_incarnation(&self) -> Option<u64> {
        self.incarnation
    }

    /// Sets a number that the next commit stores in the watermark, where it survives a loss of the log.
    pub fn set_incarnation(&mut self, incarnation: Option<u64>) {
        self.is_watermark_settled &= incarnation == self.incarnation;
        self.incarnation = incarnation;
    }

    /// Returns the last value of [`Self::set_owner`]. It is `None` if the watermark is lost, or from an
    /// earlier release, or if no owner was set.
    pub fn get_owner(&self) -> Option<u64> {
        self.owner
    }

    /// Sets the number by which the watermark identifies the writer of its log, from the next commit on.
    pub fn set_owner(&mut self, owner: u64) {
        assert!(self.is_complete, "the watermark names another log");
        self.is_watermark_settled &= Some(owner) == self.owner;
        self.owner = Some(owner);
    }

    /// Makes `payload` durable, updates the watermark, and then releases `outputs`. An empty
    /// `payload` writes no frame: the outputs depend only on earlier commits.
    ///
    /// An error drops the outputs. After [`StorageError::is_disk_full`], the caller may repeat the commit
    /// with the same `payload`. After any other error, all later commits fail.
    pub fn commit<T>(&mut self, payload: &[u8], outputs: Uncommitted<T>) -> Result<Durable<T>> {
        let watermark = self.get_watermark_queue();
        watermark.commit(self.position, Uncommitted::new(()))?;
        (self.position, self.frame_start) =
            (watermark.run_write(|| self.write_commit(payload))?, None);
        self.is_watermark_settled = self.is_complete;
        Ok(outputs.mark_durable(self.position))
    }

    /// The first stage of [`Self::commit`]: makes `payload` durable, and returns the position for
    /// [`WatermarkQueue::commit`]. The next call need not wait for that.
    ///
    /// During a recovery, or with a new incarnation, it performs the whole commit, after all earlier ones.
    pub fn append(&mut self, payload: &[u8]) -> Result<CommitPosition> {
        if !self.is_watermark_settled {
            self.commit(payload, Uncommitted::new(()))?;
        } else if !payload.is_empty() {
            let watermark = self.get_watermark_queue();
            (self.position, self.frame_start) =
                (watermark.run_write(|| self.write_frame(payload))?, None);
            watermark.push_value(self.build_watermark(self.position));
        }
        Ok(self.position)
    }

    /// Returns the handle for the second stage of [`Self::append`].
    pub fn get_watermark_queue(&self) -> WatermarkQueue {
        self.watermark.clone()
    }

    /// Returns the position after the commit.
    fn write_commit(&mut self, payload: &[u8]) -> Result<CommitPosition> {
        // A restarted recovery must not find an incarnation in its log that the watermark lacks.
        let stored = self.watermark.lock_writer().get_value();
        if let Some(stored) = stored.filter(|_| !self.is_complete) {
            self.update_watermark(stored.position)?;
        }
        // Otherwise a crash could leave a whole recovery beyond the watermark, as beside a former host's.
        if self.is_complete && self.extends_watermark {
            self.update_watermark(self.position)?;
            self.extends_watermark = false;
        }
        let end = if payload.is_empty() { self.position } else { self.write_frame(payload)? };
        if self.is_complete {
            self.update_watermark(end)?;
        }
        Ok(end)
    }

    fn update_watermark(&mut self, position: CommitPosition) -> Result<()> {
        let value = self.build_watermark(position);
        let mut writer = self.watermark.lock_writer();
        match writer.get_value() {
            Some(stored) if stored == value => Ok(()),
            Some(stored) if (Watermark { owner: value.owner, ..stored }) == value => {
                writer.replace_value(value, position)
            }
            _ => writer.write_value(value),
        }
    }

    fn build_watermark(&self, position: CommitPosition) -> Watermark {
        Watermark { position, incarnation: self.incarnation, owner: self.owner }
    }

    /// Writes and syncs the next frame, and returns the position after it.
    fn write_frame(&mut self, payload: &[u8]) -> Result<CommitPosition> {
        let mut start = self.frame_start.unwrap_or(self.position);
        let (frame, checksum) = frame::encode_frame(&mut self.buffer, start, self.nonce, payload)?;
        // A segment that grows with each commit can fail on a full disk, and a prepared one cannot.
        let capacity = match self.allocator.get_prepared_count() {
            0 => self.segment_size,
            _ => self.segment_size.min(self.allocated_length),
        };
        let segment = match &mut self.segment {
            Some(segment) if self.frame_start.is_some() => segment,
            Some(segment) if frame.len() as u64 <= capacity.saturating_sub(start.offset) => segment,
            segment => {
                let next_start = start.move_to_next_segment();
                match (self.allocator.activate_segment(next_start.segment), segment) {
                    // The next segment or the directory was deleted, so the present segment grows.
                    (Err(error), Some(segment)) if error.is_not_found() => segment,
                    (result, segment) => {
                        let next = result?;
                        (start, self.allocated_length) = (next_start, next.get_length()?);
                        segment.insert(next)
                    }
                }
            }
        };
        self.frame_start = Some(start);
        segment.write_all_at(frame, start.offset)?;
        segment.sync().map_err(StorageError::from_sync_error)?;
        Ok(start.move_past_frame(frame.len(), checksum))
    }

    /// Returns whether a restart would open the segment that commits go to, if there is one.
    pub fn is_segment_reachable(&self) -> bool {
        let name = get_segment_name(self.position.segment);
        self.segment.is_none()
            || is_file_reachable(self.segment.as_deref(), self.allocator.get_disk(), &name)
    }

    /// Returns whether a file that commits go to has been deleted or replaced.
    pub fn has_unlinked_file(&self) -> Result<bool> {
        let name = get_segment_name(self.position.segment);
        Ok(is_file_replaced(self.segment.as_deref(), self.allocator.get_disk(), &name)?
            || self.watermark.lock_writer().is_file_replaced()?)
    }

    /// Returns the position after the last durable frame.
    pub fn get_position(&self) -> CommitPosition {
        self.position
    }

    /// Returns the handle that prepares segments, reports the headroom and starts snapshots.
    pub fn get_allocator(&self) -> SegmentAllocator {
        self.allocator.clone()
    }
}

/// Returns whether `name` certainly refers to `file`.
fn is_file_reachable(file: Option<&dyn File>, disk: &dyn Disk, name: &str) -> bool {
    let named_id = disk.open_file(name, OpenMode::Read).and_then(|file| file.get_id()).ok();
    disk.is_reachable()
        && named_id.is_some()
        && named_id == file.and_then(|file| file.get_id().ok())
}

/// Returns whether `file` is deleted, or `name` refers to another file. A failure to open `name` proves
/// neither.
fn is_file_replaced(file: Option<&dyn File>, disk: &dyn Disk, name: &str) -> Result<bool> {
    let Some(file) = file else { return Ok(false) };
    Ok(match disk.open_file(name, OpenMode::Read) {
        Ok(named_file) => named_file.get_id()? != file.get_id()?,
        Err(_) => file.get_link_count()? == 0,
    })
}

/// Returns the newest snapshot and the position at which replay starts. Modifies nothing.
pub(crate) fn open_start(disk: &Arc<dyn Disk>) -> Result<(Option<SnapshotReader>, CommitPosition)> {
    let initial = CommitPosition::new_initial(read_log_id(&**disk)?);
    let snapshot = SnapshotReader::open_newest(disk)?;
    let start = snapshot.as_ref().map_or(initial, SnapshotReader::get_position);
    Ok((snapshot, start))
}

/// Returns the header of the log on `disk`, without a flipped bit and in the present format.
pub(crate) fn read_header(disk: &dyn Disk) -> Result<Vec<u8>> {
    Ok(encode_envelope(LOG_HEADER_MAGIC, &read_log_id(disk)?))
}

fn read_log_id(disk: &dyn Disk) -> Result<u64> {
    let header = read_required(disk, HEADER_NAME)?;
    decode_header(&header, |bytes| decode_envelope(LOG_HEADER_MAGIC, HEADER_NAME, bytes))
}

/// Durably rewrites the existing header if it differs from that of `log_id`, and returns whether it did.
fn update_header(disk: &dyn Disk, log_id: u64) -> Result<bool> {
    let expected = encode_envelope(LOG_HEADER_MAGIC, &log_id);
    let is_different = read_required(disk, HEADER_NAME)? != expected;
    if is_different {
        replace_or_overwrite_file(disk, HEADER_NAME, &expected)?;
    }
    Ok(is_different)
}
