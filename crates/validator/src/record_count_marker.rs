//! The length that the record archive had before a recovery or a restore rebuilt it.
//!
//! A log with fewer records than its archive is rolled back. The length of a rebuilt archive is no
//! evidence for or against that, so a returning log is compared with this count instead.

use std::io;

use quorumpay_storage::{
    CommitPosition, Disk, Magic, decode_envelope, encode_envelope, read_file, remove_if_present,
    replace_file,
};

const MAGIC: Magic = *b"QPOC";

pub(crate) struct RecordCountMarker<'a> {
    disk: &'a dyn Disk,
    name: &'static str,
}

impl<'a> RecordCountMarker<'a> {
    /// Marks the archives on `disk` as rebuilt. Its name has their prefix, so it is moved and retained with them.
    pub fn for_archives(disk: &'a dyn Disk) -> Self {
        Self { disk, name: "archive.rebuilt" }
    }

    /// Holds the maximum over all archive directories of one recovery.
    pub fn for_watermark(disk: &'a dyn Disk) -> Self {
        Self { disk, name: "original-record-count" }
    }

    /// Returns `None` if the marker is absent, corrupt or was written for another `watermark`.
    pub fn read_count(&self, watermark: Option<CommitPosition>) -> io::Result<Option<u64>> {
        let stored = read_file(self.disk, self.name)?
            .and_then(|bytes| decode_envelope(MAGIC, self.name, &bytes).ok());
        Ok(stored.and_then(|(position, count)| (Some(position) == watermark).then_some(count)))
    }

    /// Repeating a call needs no free space.
    pub fn write_count(&self, watermark: CommitPosition, count: u64) -> io::Result<()> {
        if self.read_count(Some(watermark))? == Some(count) {
            return self.disk.sync_directory();
        }
        replace_file(self.disk, self.name, &encode_envelope(MAGIC, &(watermark, count)))
    }

    /// Copies the marker, if it exists, to its name with `prefix`.
    pub fn copy_file(&self, prefix: &str) -> io::Result<()> {
        let Some(bytes) = read_file(self.disk, self.name)? else { return Ok(()) };
        replace_file(self.disk, &format!("{prefix}{}", self.name), &bytes)
    }

    pub fn remove_file(&self) -> io::Result<()> {
        remove_if_present(self.disk, self.name)
    }
}
