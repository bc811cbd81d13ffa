//! Finds damage to a log's header and frames while its writer runs, and repairs it before a start.

use std::sync::Arc;

use super::{
    CommitPosition, FrameReader, Log, LogDisks, get_segment_name, open_start, read_log_id,
    update_header,
};
use crate::{Disk, Result, StorageError};

/// Reads a log beside its writer.
pub struct LogScrubber {
    disk: Arc<dyn Disk>,
    log_id: u64,
}

impl LogScrubber {
    /// Remembers the header of the log on `disk`.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        Ok(Self { log_id: read_log_id(&*disk)?, disk })
    }

    /// Rewrites the header if it is damaged, and returns whether it was.
    pub fn scrub_header(&self) -> Result<bool> {
        update_header(&*self.disk, self.log_id)
    }

    /// Starts to verify the frames from the newest snapshot to `commit_count`, which is durable.
    pub fn start_scan(&self, commit_count: u64) -> Result<LogScan> {
        let (disk, (_, start)) = (self.disk.clone(), open_start(&self.disk)?);
        Ok(LogScan { frames: FrameReader::open(disk.clone(), start)?, disk, start, commit_count })
    }
}

/// The result of [`LogScrubber::start_scan`].
pub struct LogScan {
    disk: Arc<dyn Disk>,
    frames: FrameReader,
    start: CommitPosition,
    commit_count: u64,
}

impl LogScan {
    /// Returns the size of the next frame, or `None` if a restart needs no further one.
    pub fn verify_frame(&mut self) -> Result<Option<usize>> {
        let position = self.frames.get_position();
        if position.commit_count >= self.commit_count {
            return Ok(None);
        }
        match self.frames.read_frame()? {
            Some(frame) => Ok(Some(frame.bytes.len())),
            // A newer snapshot has released the segment.
            None if open_start(&self.disk)?.1 != self.start => Ok(None),
            None => Err(StorageError::new_corrupt(
                &get_segment_name(position.segment.max(1)),
                position.offset,
            )),
        }
    }
}

/// Corrects one flipped bit in each frame before the watermark, and returns whether it did in any.
/// The log has no writer.
pub fn repair_log(disks: &LogDisks) -> Result<bool> {
    let commit_count = Log::read_watermark(&*disks.watermark)?.commit_count;
    let mut frames = FrameReader::open(disks.data.clone(), open_start(&disks.data)?.1)?;
    let mut is_repaired = false;
    while frames.get_position().commit_count < commit_count {
        if frames.read_frame()?.is_none() {
            if !frames.correct_next_frame()? || frames.read_frame()?.is_none() {
                break;
            }
            is_repaired = true;
        }
    }
    Ok(is_repaired)
}
