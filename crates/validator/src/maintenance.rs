//! Disk work that must stay off the commit path: snapshots, log segments, archive write-back and pruning.

use std::{
    io, mem,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use quorumpay_ledger::count_base_rows;
use quorumpay_storage::{
    ArchiveReader, BLOCK_SIZE, CommitPosition, Disk, SegmentAllocator, SnapshotWriter,
    StorageError, WATERMARK_NAME, list_snapshot_files,
};

use crate::{
    Disks, Event, FileLoss, PruningWait, Retention, Settings,
    lost_files::{find_missing_file, generate_marker_name},
    machine::{Archives, DamageSet},
    retention::RESERVE_DIVISOR,
    store::StoreStatus,
};

/// The commit that starts a snapshot, and the smallest snapshot.
const MIN_SNAPSHOT_BYTES: u64 = 3 * BLOCK_SIZE as u64;
/// A snapshot is at most about as large as a checkpoint, and the log grows while it is written.
const SNAPSHOT_SPACE_FACTOR: u64 = 2;
/// More than one step of a snapshot writes.
const MAX_SNAPSHOT_STEP_BYTES: u64 = 4 << 20;

/// The ledger has started a snapshot of the state with this log position and these archive lengths.
pub struct SnapshotRequest {
    pub(crate) position: CommitPosition,
    pub(crate) is_installation: bool,
    pub(crate) unreferenced_lock_count: u64,
    pub(crate) archives: [(ArchiveReader, u64); 2],
}

/// Each method does one small step, so the caller sets the pace. An error is fatal.
pub struct Maintenance {
    allocator: SegmentAllocator,
    archives: [ArchiveReader; 2],
    disks: Disks,
    store_status: Arc<StoreStatus>,
    retention: Arc<Retention>,
    damage: Arc<DamageSet>,
    min_free_bytes: u64,
    snapshot: Option<(SnapshotWriter, SnapshotRequest)>,
    is_installing: bool,
    /// From the request for a snapshot to its last chunk, even if it is abandoned before that.
    is_snapshot_pending: bool,
    /// The free bytes of both disks when a full disk last caused a snapshot, unless one has succeeded since.
    attempted_free_bytes: u64,
    /// Those of the last durable snapshot.
    snapshot_files: Vec<String>,
    was_full: bool,
    pruning_wait: PruningWait,
    reported_free_bytes: u64,
    catch_up_limit_bytes: u64,
    /// The result of [`Self::record_log_loss`] for the present loss.
    marker_name: Option<String>,
}

impl Maintenance {
    pub(crate) fn new(
        allocator: SegmentAllocator,
        archives: &Archives,
        disks: Disks,
        store_status: Arc<StoreStatus>,
        retention: Arc<Retention>,
        settings: &Settings,
    ) -> Self {
        Self {
            allocator,
            archives: [archives.records.clone(), archives.locks.clone()],
            // The scrub reports a snapshot that is unreadable.
            snapshot_files: list_snapshot_files(&*disks.data).unwrap_or_default(),
            disks,
            store_status,
            retention,
            damage: archives.damage.clone(),
            min_free_bytes: settings.min_free_bytes,
            snapshot: None,
            is_installing: false,
            is_snapshot_pending: false,
            attempted_free_bytes: 0,
            was_full: false,
            pruning_wait: PruningWait::None,
            reported_free_bytes: u64::MAX,
            catch_up_limit_bytes: u64::MAX,
            marker_name: None,
        }
    }

    pub(crate) fn get_data_disk(&self) -> Arc<dyn Disk> {
        self.disks.data.clone()
    }

    pub fn get_retention(&self) -> &Retention {
        &self.retention
    }

    /// Returns the bytes that can still be written to the fuller disk.
    fn get_headroom(&self) -> Result<u64, StorageError> {
        Ok(self.allocator.get_headroom()?.min(self.disks.archive.get_free_bytes()?))
    }

    /// Checks the free space, and returns the events for the validator.
    pub fn check_free_space(&mut self) -> Result<Vec<Event>, StorageError> {
        // The log may share the disk of the archives.
        while (self.pruning_wait != PruningWait::None || self.get_headroom()? < self.min_free_bytes)
            && self.allocator.remove_covered_segment()?
        {}
        while self.disks.data.get_free_bytes()? < self.get_ample_bytes()
            && self.allocator.remove_extra_segment()?
        {}
        if self.allocator.get_headroom()? < self.min_free_bytes && self.can_release_space() {
            while self.allocator.remove_prepared_segment()? {}
        }
        // This is read first, so the free space reflects at least these bytes.
        let catch_up_bytes = self.store_status.catch_up_bytes.load(SeqCst);
        let catch_up_headroom = self.retention.get_catch_up_headroom()?.unwrap_or(u64::MAX);
        let (headroom_bytes, free_bytes) =
            (self.get_headroom()?, self.disks.data.get_free_bytes()?);
        metrics::gauge!("quorumpay_validator_disk_headroom_bytes").set(headroom_bytes as f64);
        let has_unwritten_entries = self.store_status.has_unwritten_entries.load(SeqCst);
        let lacks_headroom = |byte_count| headroom_bytes < byte_count || has_unwritten_entries;
        let is_full = lacks_headroom(self.min_free_bytes);
        let pruning_wait = match lacks_headroom(self.min_free_bytes / RESERVE_DIVISOR) {
            true => PruningWait::None,
            false => self.retention.get_pruning_wait()?,
        };
        let mut events = Vec::new();
        if pruning_wait != mem::replace(&mut self.pruning_wait, pruning_wait) {
            tracing::info!(headroom_bytes, ?pruning_wait, "pruning's wait for checkpoints changed");
            events.push(Event::PruningWait(pruning_wait));
        }
        if is_full != mem::replace(&mut self.was_full, is_full) {
            match is_full {
                true => tracing::error!(
                    headroom_bytes,
                    "a disk has less than `min_free_bytes` free; not voting until it has more"
                ),
                false => tracing::info!(headroom_bytes, "the disks have free space again"),
            }
            self.attempted_free_bytes = 0;
            events.push(Event::DiskFull(is_full));
        }
        if free_bytes != mem::replace(&mut self.reported_free_bytes, free_bytes) {
            events.push(Event::FreeBytes(free_bytes));
        }
        let spare_bytes = headroom_bytes.saturating_sub(self.min_free_bytes).min(catch_up_headroom);
        let limit_bytes = catch_up_bytes.saturating_add(spare_bytes);
        if limit_bytes != mem::replace(&mut self.catch_up_limit_bytes, limit_bytes) {
            events.push(Event::CatchUpLimit(limit_bytes));
        }
        if self.is_snapshot_paused() {
            events.push(Event::CommitBlocked);
        }
        // A snapshot may be larger than `min_free_bytes`, and must then start before the disk is full.
        if (is_full
            || pruning_wait != PruningWait::None
            || free_bytes < SNAPSHOT_SPACE_FACTOR * self.retention.get_checkpoint_bytes())
            && free_bytes >= MIN_SNAPSHOT_BYTES
            && self.can_release_space()
            && let total_bytes = free_bytes + self.disks.archive.get_free_bytes()?
            && total_bytes > self.attempted_free_bytes
        {
            (self.is_snapshot_pending, self.attempted_free_bytes) = (true, total_bytes);
            events.push(Event::SnapshotDue);
        }
        Ok(events)
    }

    /// Returns the free space below which the data disk gives up the segments that reserve a snapshot's space. No
    /// rule for a full disk applies above it.
    fn get_ample_bytes(&self) -> u64 {
        self.min_free_bytes
            .saturating_add(self.retention.get_checkpoint_bytes())
            .saturating_mul(SNAPSHOT_SPACE_FACTOR)
    }

    /// Returns whether a snapshot can start, and would release a segment or let pruning advance.
    fn can_release_space(&self) -> bool {
        !self.is_snapshot_pending
            && (self.allocator.has_releasable_segment() || self.retention.needs_snapshot())
    }

    /// Returns a loss that only the operator or a recovery can repair.
    pub fn find_lost_file(&self) -> Option<FileLoss> {
        if self.store_status.has_unlinked_file.load(SeqCst) {
            let cause = "the watermark or the current log segment was deleted or replaced".into();
            return Some(FileLoss { cause, is_log_lost: true });
        }
        let has_watermark = self.store_status.is_log_complete.load(SeqCst);
        let archive_files = self.archives.iter().flat_map(ArchiveReader::list_required_files);
        let groups = [
            (
                &self.disks.watermark,
                Vec::from_iter(has_watermark.then(|| WATERMARK_NAME.into())),
                true,
            ),
            (&self.disks.data, self.allocator.list_required_files(), true),
            (&self.disks.archive, archive_files.collect(), false),
        ];
        let missing = groups.into_iter().find_map(|(disk, names, is_log_lost)| {
            let cause = StorageError::Missing(find_missing_file(&**disk, names)?).to_string();
            Some(FileLoss { cause, is_log_lost })
        });
        missing.or_else(|| {
            let cause = format!("file {} was replaced", self.find_replaced_archive_file()?);
            Some(FileLoss { cause, is_log_lost: false })
        })
    }

    /// Writes back one deleted or replaced file of each archive. A failure leaves it to [`Self::find_lost_file`].
    pub fn restore_archive_files(&self) {
        for archive in &self.archives {
            match archive.restore_file(self.min_free_bytes) {
                Ok(None) => {}
                Ok(Some(name)) => tracing::warn!(name, "restored a deleted or replaced file"),
                Err(error) => tracing::warn!(%error, "cannot restore a deleted or replaced file"),
            }
        }
    }

    /// Stops the reports to recoveries while `is_log_lost`, unless the operator has created the marker.
    /// Returns the marker's name, which is new for each loss.
    pub fn record_log_loss(&mut self, is_log_lost: bool) -> Option<String> {
        self.marker_name =
            is_log_lost.then(|| self.marker_name.take().unwrap_or_else(generate_marker_name));
        let has_marker = self.marker_name.as_ref().is_some_and(|name| {
            self.disks.watermark.has_marker_file(name) || self.disks.data.has_marker_file(name)
        });
        self.store_status.is_watermark_unique.store(has_marker, SeqCst);
        self.store_status.is_log_lost.store(is_log_lost, SeqCst);
        self.marker_name.clone()
    }

    fn find_replaced_archive_file(&self) -> Option<String> {
        self.archives.iter().find_map(ArchiveReader::find_replaced_file)
    }

    /// Returns the event that replaces the snapshot, once, if one of its files is missing.
    pub fn check_snapshot_files(&mut self) -> Option<Event> {
        let name = find_missing_file(&*self.disks.data, self.snapshot_files.clone())?;
        tracing::error!(name, "a file of the snapshot is missing; writing a new snapshot");
        self.snapshot_files.clear();
        self.damage.set_snapshot_damaged(true);
        Some(Event::SnapshotDamaged)
    }

    /// Prepares part of a log segment, syncs recent archive entries and prunes old ones. Returns
    /// whether more such work is due.
    pub fn prepare_files(&self) -> Result<bool, StorageError> {
        for archive in &self.archives {
            archive.write_back()?;
        }
        let has_pruned = match ignore_full_disk(self.retention.prune_segment()) {
            // The scrub reports and repairs a damaged index record.
            Err(error) if error.is_data_loss() => false,
            result => result?.unwrap_or(false),
        };
        // The snapshot that releases the log cannot use prepared segments.
        let prepare_segments = || {
            let snapshot_bytes = self.retention.get_checkpoint_bytes();
            Ok(self.allocator.prepare_with_reserve(self.min_free_bytes)?
                || self.allocator.prepare_extra_segments(snapshot_bytes, self.get_ample_bytes())?)
        };
        Ok(ignore_full_disk(prepare_segments())?.unwrap_or(false) || has_pruned)
    }

    /// Prepares one whole segment, unless there is one or the disk is full. Without it, the first
    /// segment of a new log grows with each commit, which is slower and fails on a full disk.
    pub(crate) fn prepare_next_segment(&self) -> Result<(), StorageError> {
        while self.allocator.get_prepared_count() == 0
            && ignore_full_disk(self.allocator.prepare())? == Some(true)
        {}
        Ok(())
    }

    /// Opens the snapshot's file. The caller then passes on each result of
    /// [`crate::Validator::continue_snapshot`], up to and including `None`.
    pub fn start_snapshot(&mut self, request: SnapshotRequest) -> Result<(), StorageError> {
        let writer = ignore_full_disk(SnapshotWriter::create(&self.allocator, request.position))?;
        (self.is_snapshot_pending, self.is_installing) = (true, request.is_installation);
        self.snapshot = writer.map(|writer| (writer, request));
        if let Some((writer, _)) = &mut self.snapshot
            && self.damage.set_snapshot_damaged(false)
        {
            writer.discard_base();
        }
        Ok(())
    }

    /// Returns whether the validator waits for the snapshot in progress, which then needs no pacing.
    pub fn is_installing(&self) -> bool {
        self.is_installing
    }

    /// Returns whether another program has taken the space of an installation's snapshot. That snapshot
    /// then waits, because abandoning it is an error.
    pub fn is_snapshot_paused(&self) -> bool {
        // An installation may start with twice as much headroom. See `PruningWait`.
        let min_free_bytes = self.min_free_bytes.div_ceil(2 * RESERVE_DIVISOR);
        self.is_installing && self.reported_free_bytes < min_free_bytes.min(MAX_SNAPSHOT_STEP_BYTES)
    }

    /// Returns the argument of [`crate::Validator::continue_snapshot`].
    pub fn get_base_row_count(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |(writer, _)| writer.get_base_row_count())
    }

    /// Appends a chunk, or completes the snapshot. It may use the reserve of `min_free_bytes`. If it fills
    /// the disk, it is abandoned, and the log keeps its segments until a later one succeeds. The caller
    /// passes any event to the validator.
    pub fn write_snapshot(&mut self, chunk: Option<&[u8]>) -> Result<Option<Event>, StorageError> {
        let is_durable = self.write_chunk(chunk)?;
        self.is_snapshot_pending = chunk.is_some();
        if chunk.is_none() && !is_durable {
            tracing::warn!(
                "abandoned a snapshot because a disk is full or a file was deleted or replaced"
            );
        }
        if !self.is_installing || self.snapshot.is_some() {
            return Ok(None);
        }
        if !is_durable {
            let cause = self.find_lost_file().map_or("a disk is full".into(), |loss| loss.cause);
            let message = format!("cannot store the snapshot of an installed checkpoint: {cause}");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message).into());
        }
        self.is_installing = false;
        tracing::info!("installed a checkpoint");
        metrics::counter!("quorumpay_validator_installed_checkpoints_total").increment(1);
        Ok(Some(Event::Installed))
    }

    /// Returns whether the snapshot is complete and durable.
    fn write_chunk(&mut self, chunk: Option<&[u8]>) -> Result<bool, StorageError> {
        let Some((mut writer, request)) = self.snapshot.take() else { return Ok(false) };
        if let Some(chunk) = chunk {
            let result = match count_base_rows(chunk) {
                Some(row_count) => writer.append_to_base(chunk, row_count),
                None => writer.append(chunk),
            };
            self.snapshot = ignore_full_disk(result)?.map(|()| (writer, request));
        } else if request.archives.iter().all(|(archive, length)| archive.get_length() >= *length) {
            request.archives.iter().try_for_each(|(archive, _)| archive.sync())?;
            // A restart must replay the entries that a replaced file lacks.
            if self.find_replaced_archive_file().is_none()
                && ignore_full_disk(writer.finish())?.is_some()
            {
                self.attempted_free_bytes = 0;
                self.snapshot_files = list_snapshot_files(&*self.disks.data).unwrap_or_default();
                let [(_, record_count), (_, lock_count)] = request.archives;
                self.retention.set_snapshot_locks(request.unreferenced_lock_count..lock_count);
                self.retention.set_snapshot_record_count(record_count);
                tracing::info!(
                    commit = request.position.get_commit_count(),
                    "completed a snapshot"
                );
                metrics::counter!("quorumpay_validator_snapshots_total").increment(1);
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// A deleted directory takes no new file either. The process must survive that, because its memory then
/// has the only copy of the state.
pub(crate) fn ignore_full_disk<T>(
    result: Result<T, StorageError>,
) -> Result<Option<T>, StorageError> {
    match result {
        Err(error) if error.is_disk_full() || error.is_not_found() => Ok(None),
        result => result.map(Some),
    }
}
