//! The migrations of the log's header and of the watermark. Snapshots and archives of earlier releases
//! need none.

use super::{
    Log, LogDisks, WATERMARK_NAME, read_log_id, update_header,
    watermark::{EncodedIncarnation, Watermark, decode_copy, encode_copy},
};
use crate::disk::{read_file, replace_file};
use crate::error::ignore_data_loss;
use crate::format::{WATERMARK_MAGIC, decode_envelope};
use crate::{BLOCK_SIZE, Disk, Result, StorageError};

impl Log {
    /// Makes earlier releases refuse `disks`. It precedes any write that they could misread.
    pub fn upgrade_format(disks: &LogDisks) -> Result<()> {
        upgrade_watermark(&*disks.watermark)?;
        let log_id = read_log_id(&*disks.data).map_err(|error| match error {
            // No release opens a log with an unreadable header, and a restore must replace it.
            StorageError::Io(error) => StorageError::from_read_error(error),
            error => error,
        });
        if let Some(log_id) = ignore_data_loss(log_id)? {
            update_header(&*disks.data, log_id)?;
        }
        Ok(())
    }
}

/// Releases before 0.6.0 wrote no owner, and those before 0.3.0 no incarnation. If 0 is too low, the
/// owner's next recovery sees a higher announcement of its own, and proceeds as it does without a watermark.
pub(super) fn decode_earlier_copy(block: &[u8]) -> Result<(u64, Watermark)> {
    let (generation, position, incarnation) =
        decode_envelope(WATERMARK_MAGIC, WATERMARK_NAME, block).or_else(|_| {
            decode_envelope(WATERMARK_MAGIC, WATERMARK_NAME, block)
                .map(|(generation, position)| (generation, position, EncodedIncarnation::Short(0)))
        })?;
    Ok((generation, Watermark { position, incarnation: incarnation.into(), owner: None }))
}

/// Durably rewrites each intact copy in the present format, unless it has that. A full disk leaves that
/// to the next commits, because a write in place could tear both copies.
fn upgrade_watermark(disk: &dyn Disk) -> Result<()> {
    let old = read_file(disk, WATERMARK_NAME)?.unwrap_or_default();
    let mut contents = old.clone();
    for block in contents.chunks_exact_mut(BLOCK_SIZE) {
        if let Ok((generation, value)) = decode_copy(block) {
            encode_copy(block, generation, value);
        }
    }
    if contents != old
        && let Err(error) =
            replace_file(disk, WATERMARK_NAME, &contents).map_err(StorageError::from)
        && !error.is_disk_full()
    {
        return Err(error);
    }
    Ok(())
}
