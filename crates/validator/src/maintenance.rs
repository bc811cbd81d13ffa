//! Disk work that must stay off the commit path: snapshots, log segments and archive write-back.

use std::sync::Arc;

use quorumpay_ledger::count_base_rows;
use quorumpay_storage::{
    ArchiveReader, CommitPosition, Disk, SegmentAllocator, SnapshotWriter, StorageError,
};

use crate::{Retention, Settings, machine::Archives};

/// The ledger has started a snapshot of the state with this log position and these archive lengths.
pub struct SnapshotRequest {
    pub(crate) position: CommitPosition,
    pub(crate) archives: [(ArchiveReader, u64); 2],
}

/// Each method does one small step, so the caller sets the pace. An error is fatal.
pub struct Maintenance {
    allocator: SegmentAllocator,
    archives: [ArchiveReader; 2],
    archive_disk: Arc<dyn Disk>,
    retention: Arc<Retention>,
    min_free_bytes: u64,
    snapshot: Option<(SnapshotWriter, SnapshotRequest)>,
}

impl Maintenance {
    pub(crate) fn new(
        allocator: SegmentAllocator,
        archives: &Archives,
        archive_disk: Arc<dyn Disk>,
        retention: Arc<Retention>,
        settings: &Settings,
    ) -> Self {
        Self {
            allocator,
            archives: [archives.records.clone(), archives.locks.clone()],
            archive_disk,
            retention,
            min_free_bytes: settings.min_free_bytes,
            snapshot: None,
        }
    }

    pub fn get_retention(&self) -> &Retention {
        &self.retention
    }

    /// Returns the bytes that can still be written to the fuller disk.
    pub fn get_headroom(&self) -> Result<u64, StorageError> {
        Ok(self.allocator.get_headroom()?.min(self.archive_disk.get_free_bytes()?))
    }

    /// Returns the value for [`crate::Event::DiskFull`].
    pub fn is_disk_full(&self) -> Result<bool, StorageError> {
        Ok(self.get_headroom()? < self.min_free_bytes)
    }

    /// Prepares part of a log segment and syncs recent archive entries. Returns whether more
    /// segment work is due.
    pub fn prepare_files(&self) -> Result<bool, StorageError> {
        for archive in &self.archives {
            archive.write_back()?;
        }
        Ok(ignore_full_disk(self.allocator.prepare())?.unwrap_or(false))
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
        self.snapshot = writer.map(|writer| (writer, request));
        Ok(())
    }

    /// Returns the argument of [`crate::Validator::continue_snapshot`].
    pub fn get_base_row_count(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |(writer, _)| writer.get_base_row_count())
    }

    /// Appends a chunk, or completes the snapshot. A snapshot that fills the disk is abandoned, and
    /// the log keeps its segments until a later one succeeds.
    pub fn write_snapshot(&mut self, chunk: Option<&[u8]>) -> Result<(), StorageError> {
        let Some((mut writer, request)) = self.snapshot.take() else { return Ok(()) };
        if self.is_disk_full()? {
            tracing::warn!("abandoned a snapshot because the disk is full");
        } else if let Some(chunk) = chunk {
            let result = match count_base_rows(chunk) {
                Some(row_count) => writer.append_to_base(chunk, row_count),
                None => writer.append(chunk),
            };
            self.snapshot = ignore_full_disk(result)?.map(|()| (writer, request));
        } else if request.archives.iter().all(|(archive, length)| archive.get_length() >= *length) {
            request.archives.iter().try_for_each(|(archive, _)| archive.sync())?;
            if ignore_full_disk(writer.finish())?.is_some() {
                let [(_, record_count), _] = request.archives;
                self.retention.set_snapshot_record_count(record_count);
                tracing::info!(
                    commit = request.position.get_commit_count(),
                    "completed a snapshot"
                );
                metrics::counter!("quorumpay_validator_snapshots_total").increment(1);
            }
        }
        Ok(())
    }
}

fn ignore_full_disk<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(error) if error.is_disk_full() => Ok(None),
        result => result.map(Some),
    }
}
