//! Durable storage of opaque bytes: a write-ahead [`Log`] with a watermark that detects an old or
//! empty disk, snapshots that bound the log, an append-only [`Archive`], and online backup.
//!
//! The crate is synchronous, spawns no thread, reads no clock and does all I/O through [`Disk`],
//! so the same code runs on [`OsDisk`] in production and on `MemoryDisk` in a simulation.
//!
//! ```
//! use std::sync::Arc;
//! use quorumpay_storage::*;
//!
//! # fn main() -> Result<()> {
//! let machine = MemoryMachine::new(1);
//! let disks = LogDisks {
//!     data: Arc::new(machine.create_disk()),
//!     watermark: Arc::new(machine.create_disk()),
//! };
//! let mut log = Log::create(&disks, LogConfig::default(), rand::random())?;
//! let vote = log.commit(b"lock", Uncommitted::new("vote"))?.into_inner();
//! assert_eq!(vote, "vote");
//!
//! machine.power_cycle();
//! let (snapshot, mut replay) = Log::open(&disks, LogConfig::default(), rand::random())?;
//! assert!(snapshot.is_none());
//! assert_eq!(replay.read_payload()?, Some(&b"lock"[..]));
//! let (log, integrity) = replay.finish()?;
//! assert_eq!((log.get_position().get_commit_count(), integrity), (1, Integrity::Intact));
//! # Ok(())
//! # }
//! ```

mod archive;
mod backup;
mod chunk_file;
mod disk;
mod error;
mod format;
#[cfg(feature = "testing")]
pub mod fuzzing;
mod generation;
mod log;
mod migrations;
mod parity;
mod snapshot;

pub use archive::{Archive, ArchiveEntry, ArchiveReader, ArchiveStart, EntryState, Segment};
pub use backup::{BackupSource, BackupSummary, EntryCounter, create_backup, restore_backup};
pub use disk::{
    BLOCK_SIZE, Disk, File, FileLock, OpenMode, OsDisk, OverlayDisk, overwrite_damaged_bytes,
    read_file, remove_if_present, replace_file, replace_or_overwrite_file,
};
#[cfg(feature = "testing")]
pub use disk::{DiskImage, MemoryDisk, MemoryMachine};
pub use error::{Result, StorageError};
pub use format::{MAX_PAYLOAD_SIZE, Magic, decode_envelope, encode_envelope};
pub use generation::Generations;
pub use log::{
    CommitPosition, Durable, Inspection, Integrity, Log, LogConfig, LogDisks, LogScan, LogScrubber,
    LossReason, RESTORED_MARKER_NAME, Replay, SegmentAllocator, Uncommitted, WATERMARK_NAME,
    WatermarkQueue, get_frame_size, repair_log,
};
pub use migrations::{RestoreState, RetainedFiles, open_reverted_view};
pub use snapshot::{SnapshotReader, SnapshotWriter, list_snapshot_files, repair_snapshot};
