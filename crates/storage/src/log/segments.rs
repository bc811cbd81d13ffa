//! Allocation and recycling of log segments, off the commit path.
//!
//! Overwriting allocated blocks changes no file system metadata, so its `fdatasync` is a single
//! device flush. The allocator therefore keeps full-length segments ready under their final names.
//! It takes them from the segments that a snapshot covers, and writes zeros only while the log is
//! growing beyond its earlier size.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

use super::{HEADER_NAME, LogConfig};
use crate::disk::{
    AlignedBuffer, SYNC_STEP_SIZE, ignore_absence, list_numbered_files, open_if_present,
};
use crate::format::format_numbered_name;
use crate::{BLOCK_SIZE, Disk, File, OpenMode, Result, StorageError};

pub(super) const SEGMENT_PREFIX: &str = "log.segment.";
/// The segment under preparation.
pub(super) const SPARE_NAME: &str = "log.spare";

pub(crate) fn get_segment_name(number: u64) -> String {
    format_numbered_name(SEGMENT_PREFIX, number)
}

fn new_full_error() -> StorageError {
    io::Error::new(io::ErrorKind::StorageFull, "the disk has no room for a log segment").into()
}

struct AllocatorState {
    disk: Arc<dyn Disk>,
    config: LogConfig,
    /// The numbers of the segment files. The lock is held while a new name is made durable.
    numbers: Mutex<BTreeSet<u64>>,
    /// Serializes the use of [`SPARE_NAME`].
    spare_lock: Mutex<()>,
    /// Segments below this number are covered by a durable snapshot.
    first_required: AtomicU64,
    /// The segment that the log is writing.
    active: AtomicU64,
    /// Segments above `active`, up to this number, are prepared.
    last_allocated: AtomicU64,
    is_snapshot_in_progress: AtomicBool,
}

/// The background thread's handle to the files of a [`Log`](super::Log). Clones share their state.
#[derive(Clone)]
pub struct SegmentAllocator(Arc<AllocatorState>);

impl SegmentAllocator {
    pub(super) fn open(
        disk: Arc<dyn Disk>,
        config: LogConfig,
        first_required: u64,
        active: u64,
    ) -> Result<Self> {
        let numbers = list_numbered_files(&*disk, SEGMENT_PREFIX)?;
        let mut last_allocated = active;
        for &number in numbers.range(active..).filter(|&&number| number > active) {
            let length = disk.open_file(&get_segment_name(number), OpenMode::Read)?.get_length()?;
            if number - 1 != last_allocated || length < config.segment_size {
                break;
            }
            last_allocated = number;
        }
        Ok(Self(Arc::new(AllocatorState {
            disk,
            config,
            numbers: Mutex::new(numbers),
            spare_lock: Mutex::new(()),
            first_required: first_required.into(),
            active: active.into(),
            last_allocated: last_allocated.into(),
            is_snapshot_in_progress: false.into(),
        })))
    }

    /// Does one small step of preparing a segment or removing a surplus one. Returns false if there
    /// was nothing to do. The caller throttles the steps. An error leaves the log usable, and the
    /// call may be repeated.
    pub fn prepare(&self) -> Result<bool> {
        self.prepare_with_reserve(0)
    }

    /// [`Self::prepare`], which leaves `reserved_bytes` free unless no segment is prepared.
    pub fn prepare_with_reserve(&self, reserved_bytes: u64) -> Result<bool> {
        if self.get_prepared_count() < self.0.config.prepared_segment_count {
            self.fill_spare(if self.get_prepared_count() > 0 { reserved_bytes } else { 0 })?;
            return Ok(true);
        }
        self.remove_surplus_segment()
    }

    /// Does one step of preparing the further segments that fit in `byte_count`, if that leaves `reserved_bytes`
    /// free. They keep that space from other files. Returns false if there was nothing to do.
    pub fn prepare_extra_segments(&self, byte_count: u64, reserved_bytes: u64) -> Result<bool> {
        let LogConfig { prepared_segment_count, segment_size, .. } = self.0.config;
        let extra_count = self.get_prepared_count().checked_sub(prepared_segment_count);
        let is_due = extra_count.is_some_and(|count| count < byte_count / segment_size)
            && self.0.disk.get_free_bytes()?.saturating_sub(reserved_bytes) >= segment_size;
        if is_due {
            self.fill_spare(reserved_bytes)?;
        }
        Ok(is_due)
    }

    /// Deletes one prepared segment beyond the configured number, and returns whether it did.
    pub fn remove_extra_segment(&self) -> Result<bool> {
        Ok(self.get_prepared_count() > self.0.config.prepared_segment_count
            && self.remove_prepared_segment()?)
    }

    /// Returns the free bytes of the data disk plus the bytes of the prepared segments.
    pub fn get_headroom(&self) -> Result<u64> {
        let prepared_bytes = self.get_prepared_count() * self.0.config.segment_size;
        Ok(self.0.disk.get_free_bytes()?.saturating_add(prepared_bytes))
    }

    /// Returns the number of full-length segments after the active one.
    pub fn get_prepared_count(&self) -> u64 {
        self.0.last_allocated.load(SeqCst).saturating_sub(self.0.active.load(SeqCst))
    }

    /// Extends the spare by one step, and makes it the next segment once it has the full length.
    fn fill_spare(&self, reserved_bytes: u64) -> Result<()> {
        let AllocatorState { disk, config, .. } = &*self.0;
        let _spare_guard = self.0.spare_lock.lock();
        let spare = match open_if_present(&**disk, SPARE_NAME, OpenMode::Direct)? {
            Some(spare) => spare,
            None => self.create_spare(reserved_bytes)?,
        };
        let length = spare.get_length()? / BLOCK_SIZE as u64 * BLOCK_SIZE as u64;
        if config.segment_size.saturating_sub(length) > disk.get_free_bytes()? {
            // No commit can use a partial spare, and a snapshot may need its space.
            disk.remove_file(SPARE_NAME)?;
            return Err(new_full_error());
        }
        let step_size = config.segment_size.saturating_sub(length).min(SYNC_STEP_SIZE as u64);
        if step_size > 0 {
            spare.write_all_at(AlignedBuffer::default().get_slice(step_size as usize), length)?;
            spare.sync()?;
        }
        if length + step_size >= config.segment_size {
            let mut numbers = self.0.numbers.lock();
            let number = self.0.last_allocated.load(SeqCst).saturating_add(1);
            disk.rename_file(SPARE_NAME, &get_segment_name(number))?;
            self.publish_segment(&mut numbers, number)?;
        }
        Ok(())
    }

    fn create_spare(&self, reserved_bytes: u64) -> Result<Box<dyn File>> {
        let disk = &self.0.disk;
        let recycle = |name: String| ignore_absence(disk.rename_file(&name, SPARE_NAME));
        match self.take_covered_segment().map_or(Ok(None), recycle)? {
            Some(()) => {}
            None if disk.get_free_bytes()?.saturating_sub(reserved_bytes)
                < self.0.config.segment_size =>
            {
                return Err(new_full_error());
            }
            None => drop(disk.open_file(SPARE_NAME, OpenMode::Create)?),
        }
        // The old name must be gone for good before the file can receive new frames.
        disk.sync_directory()?;
        Ok(disk.open_file(SPARE_NAME, OpenMode::Direct)?)
    }

    fn take_covered_segment(&self) -> Option<String> {
        let mut numbers = self.0.numbers.lock();
        let is_covered = *numbers.first()? < self.0.first_required.load(SeqCst);
        is_covered.then(|| numbers.pop_first())?.map(get_segment_name)
    }

    fn publish_segment(&self, numbers: &mut BTreeSet<u64>, number: u64) -> Result<()> {
        self.0.disk.sync_directory().map_err(StorageError::from_sync_error)?;
        numbers.insert(number);
        self.0.last_allocated.store(number, SeqCst);
        Ok(())
    }

    /// Covered segments never occupy more space than is free, so they cannot fill the disk.
    fn remove_surplus_segment(&self) -> Result<bool> {
        let AllocatorState { disk, config, .. } = &*self.0;
        let first_required = self.0.first_required.load(SeqCst);
        let covered_count = self.0.numbers.lock().range(..first_required).count() as u64;
        let limit = config.recycled_segment_limit.min(disk.get_free_bytes()? / config.segment_size);
        Ok(covered_count > limit && self.remove_covered_segment()?)
    }

    /// Deletes one of the segments that are kept for reuse, and returns false if there is none.
    pub fn remove_covered_segment(&self) -> Result<bool> {
        let Some(name) = self.take_covered_segment() else { return Ok(false) };
        ignore_absence(self.0.disk.remove_file(&name))?;
        Ok(true)
    }

    /// Deletes the last prepared segment unless it is the only one, and returns whether it did.
    pub fn remove_prepared_segment(&self) -> Result<bool> {
        let mut numbers = self.0.numbers.lock();
        let number = self.0.last_allocated.load(SeqCst);
        // The log sees this store if it activates the segment before `number` after the next load.
        self.0.last_allocated.store(number.saturating_sub(1), SeqCst);
        if self.get_prepared_count() == 0 {
            self.0.last_allocated.store(number, SeqCst);
            return Ok(false);
        }
        numbers.remove(&number);
        ignore_absence(self.0.disk.remove_file(&get_segment_name(number)))?;
        Ok(true)
    }

    /// Returns whether a new snapshot would cover a segment that the last one does not.
    pub fn has_releasable_segment(&self) -> bool {
        let (first_required, numbers) = (self.0.first_required.load(SeqCst), self.0.numbers.lock());
        numbers
            .range(first_required..)
            .next()
            .is_some_and(|&first| first < self.0.active.load(SeqCst))
    }

    /// Returns the names of the header, and of the segments that no snapshot covers.
    pub fn list_required_files(&self) -> Vec<String> {
        let (first_required, numbers) = (self.0.first_required.load(SeqCst), self.0.numbers.lock());
        let segments = numbers.range(first_required..).copied().map(get_segment_name);
        [HEADER_NAME.into()].into_iter().chain(segments).collect()
    }

    /// Opens the segment `number`, which follows the active one. If it is not prepared, it starts
    /// empty and grows with each commit, which is slower and equally durable.
    pub(super) fn activate_segment(&self, number: u64) -> Result<Box<dyn File>> {
        let name = get_segment_name(number);
        let is_allocated = || number <= self.0.last_allocated.load(SeqCst);
        if !is_allocated() {
            let mut numbers = self.0.numbers.lock();
            if !is_allocated() {
                self.0.disk.open_file(&name, OpenMode::Create)?;
                self.publish_segment(&mut numbers, number)?;
            }
        }
        let segment = self.0.disk.open_file(&name, OpenMode::Direct)?;
        self.0.active.store(number, SeqCst);
        Ok(segment)
    }

    pub(crate) fn get_disk(&self) -> &dyn Disk {
        &*self.0.disk
    }

    pub(crate) fn get_segment_size(&self) -> u64 {
        self.0.config.segment_size
    }

    /// Allows the reuse of the segments below `first_required`.
    pub(crate) fn release_segments(&self, first_required: u64) {
        self.0.first_required.fetch_max(first_required, SeqCst);
    }

    /// Records whether a snapshot writer exists, and returns the previous value.
    pub(crate) fn set_snapshot_in_progress(&self, is_in_progress: bool) -> bool {
        self.0.is_snapshot_in_progress.swap(is_in_progress, SeqCst)
    }
}
