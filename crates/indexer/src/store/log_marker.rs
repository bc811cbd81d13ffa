//! Tells the log of the previous start from another directory at its path, such as the mount point below
//! its volume. Any other log would acknowledge records that the original one lacks.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_storage::{
    Disk, Magic, OsDisk, decode_envelope, encode_envelope, read_file, replace_file,
    replace_or_overwrite_file,
};

use super::{Result, StoreError, log::RecordLog, manifests::has_database};

/// A file in `data_directory`, which outlasts an unmount of the log's volume.
const MARKER_NAME: &str = "log_created";
const MARKER_MAGIC: Magic = *b"QPIM";
const MARKER_KEY: &str = "log_marker";

/// Each start stores it in the log, and then in [`MARKER_NAME`].
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct LogMarker {
    log_id: u128,
    /// Tells the log from an earlier copy.
    start_count: u64,
}

impl LogMarker {
    /// Returns the marker of this start, or fails if the previous start had another log.
    pub fn verify_log(disk: &OsDisk, log: &RecordLog) -> Result<Self> {
        let bytes = read_file(disk, MARKER_NAME)?.unwrap_or_default();
        let Ok(expected) = decode_envelope::<Self>(MARKER_MAGIC, MARKER_NAME, &bytes) else {
            // A new id also excludes a copy with a higher `start_count`.
            return Ok(Self { log_id: rand::random(), start_count: 1 });
        };
        let actual: Self = log.load_metadata(MARKER_KEY)?;
        match actual.log_id == expected.log_id && actual.start_count >= expected.start_count {
            true => Ok(Self { start_count: actual.start_count + 1, ..actual }),
            false => Err(StoreError::ReplacedLog),
        }
    }

    /// Returns whether [`Self::verify_log`] has found no marker of an earlier start.
    pub fn is_first_start(self) -> bool {
        self.start_count == 1
    }

    pub fn save_marker(self, disk: &OsDisk, log: &RecordLog) -> Result<()> {
        log.save_gap_metadata(MARKER_KEY, &self)?;
        log.flush_gaps()?;
        let bytes = encode_envelope(MARKER_MAGIC, &self);
        match disk.has_marker_file(MARKER_NAME) {
            // `data_directory` may be full while the volumes of both databases have space.
            true => Ok(replace_or_overwrite_file(disk, MARKER_NAME, &bytes)?),
            false => Ok(replace_file(disk, MARKER_NAME, &bytes)?),
        }
    }
}

/// Fails if `directory` has had a log, and now has none.
pub fn check_log_presence(directory: &Path) -> Result<()> {
    // Releases before 0.4.0 write no marker.
    let had_log =
        directory.join(MARKER_NAME).try_exists()? || has_database(&directory.join("indexes"))?;
    match had_log && !has_database(&directory.join("log"))? {
        true => Err(StoreError::AbsentLog(directory.join("log"))),
        false => Ok(()),
    }
}
