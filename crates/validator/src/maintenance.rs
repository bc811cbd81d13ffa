//! Disk work that must stay off the commit path: snapshots, log segments, archive write-back and pruning.

use std::{io, sync::Arc};

use quorumpay_ledger::count_base_rows;
use quorumpay_storage::{
    ArchiveReader, CommitPosition, Disk, SegmentAllocator, SnapshotWriter, StorageError,
};

use crate::{
    Event, Retention, Settings,
    machine::{Archives, DamageSet},
};

/// The ledger has started a snapshot of the state with this log position and these archive lengths.
pub struct SnapshotRequest {
    pub(crate) position: CommitPosition,
    pub(crate) is_installation: bool,
    pub(crate) archives: [(ArchiveReader, u64); 2],
}

/// Each method does one small step, so the caller sets the pace. An error is fatal.
pub struct Maintenance {
    allocator: SegmentAllocator,
    archives: [ArchiveReader; 2],
    archive_disk: Arc<dyn Disk>,
    retention: Arc<Retention>,
    damage: Arc<DamageSet>,
    min_free_bytes: u64,
    snapshot: Option<(SnapshotWriter, SnapshotRequest)>,
    is_installing: bool,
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
            damage: archives.damage.clone(),
            min_free_bytes: settings.min_free_bytes,
            snapshot: None,
            is_installing: false,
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
        Ok(ignore_full_disk(self.allocator.prepare())?.unwrap_or(false) || has_pruned)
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
        self.is_installing = request.is_installation;
        self.snapshot = writer.map(|writer| (writer, request));
        if let Some((writer, _)) = &mut self.snapshot
            && self.damage.set_snapshot_damaged(false)
        {
            writer.discard_base();
        }
        Ok(())
    }

    /// Returns whether the validator waits for the snapshot in progress. That snapshot needs no pacing, and
    /// should pause while a disk is full, because abandoning it is an error.
    pub fn is_installing(&self) -> bool {
        self.is_installing
    }

    /// Returns the argument of [`crate::Validator::continue_snapshot`].
    pub fn get_base_row_count(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |(writer, _)| writer.get_base_row_count())
    }

    /// Appends a chunk, or completes the snapshot. A snapshot that fills the disk is abandoned, and
    /// the log keeps its segments until a later one succeeds. The caller passes any event to the validator.
    pub fn write_snapshot(&mut self, chunk: Option<&[u8]>) -> Result<Option<Event>, StorageError> {
        let is_durable = self.write_chunk(chunk)?;
        if !self.is_installing || self.snapshot.is_some() {
            return Ok(None);
        }
        if !is_durable {
            let message = "the disk has no space for the snapshot of an installed checkpoint";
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
        if !self.is_installing && self.is_disk_full()? {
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
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn ignore_full_disk<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(error) if error.is_disk_full() => Ok(None),
        result => result.map(Some),
    }
}
