//! The directories and file sizes of a log.

use std::sync::Arc;

use crate::Disk;

/// The two directories of a log. They must not be backed up or rolled back together.
#[derive(Clone, Debug)]
pub struct LogDisks {
    /// Holds the segments and the snapshots.
    pub data: Arc<dyn Disk>,
    /// Holds the file `watermark`, beside the signing key.
    pub watermark: Arc<dyn Disk>,
}

/// The sizes of a log's files. They may change between runs.
#[derive(Clone, Copy, Debug)]
pub struct LogConfig {
    /// The size of a segment in bytes, rounded up to a positive multiple of [`crate::BLOCK_SIZE`]. A
    /// larger frame gets a segment of its own.
    pub segment_size: u64,
    /// The number of segments that [`crate::SegmentAllocator::prepare`] keeps ready.
    pub prepared_segment_count: u64,
    /// The number of segments kept for reuse after a snapshot covers them. The allocator writes no
    /// zeros in steady state if they hold the log between two snapshots.
    pub recycled_segment_limit: u64,
}

impl Default for LogConfig {
    /// At 20 MB/s, the prepared segments last 1.6 s and the recycled ones 100 s.
    fn default() -> Self {
        Self { segment_size: 16 << 20, prepared_segment_count: 2, recycled_segment_limit: 128 }
    }
}
