//! The length that the record archive had before a recovery, a restore or a replay rebuilt it.
//!
//! A log with fewer records than its archive is rolled back. The length of a rebuilt archive is no
//! evidence for or against that, so a returning log is compared with this count instead.

use std::io;

use quorumpay_storage::{
    CommitPosition, Disk, Magic, decode_envelope, encode_envelope, read_file, remove_if_present,
    replace_file,
};

const MAGIC: Magic = *b"QPOC";
/// The marker of the archives while their recovery is incomplete. It applies to every watermark, because
/// a rollback may have replaced the one that it names.
const REBUILT_NAME: &str = "archive.rebuilt";
/// That marker from just before the commit that completes the recovery. It applies only to the watermark
/// that it names, because the recovered log may have fewer records.
const RECOVERED_NAME: &str = "archive.recovered";
/// The length of the record archive before a start truncated it to the snapshot, until the replay has
/// appended those records again. It applies to every watermark, and does not
/// mark the archives as rebuilt.
const TRUNCATED_NAME: &str = "archive.truncated";
/// A generation gets one of these before any other file, and loses it after all others.
pub(crate) const PENDING_NAMES: [&str; 2] = [REBUILT_NAME, RECOVERED_NAME];

pub(crate) struct RecordCountMarker<'a> {
    disk: &'a dyn Disk,
    name: &'static str,
}

impl<'a> RecordCountMarker<'a> {
    /// Marks the archives on `disk` as rebuilt. Its name has their prefix, so it belongs to their generation.
    pub fn for_archives(disk: &'a dyn Disk) -> Self {
        Self { disk, name: REBUILT_NAME }
    }

    /// The result of [`Self::bind_to_watermark`].
    pub fn for_recovered_archives(disk: &'a dyn Disk) -> Self {
        Self { disk, name: RECOVERED_NAME }
    }

    pub fn for_truncated_archives(disk: &'a dyn Disk) -> Self {
        Self { disk, name: TRUNCATED_NAME }
    }

    /// Durably limits the marker of the archives on `disk` to the watermark that it names.
    pub fn bind_to_watermark(disk: &dyn Disk) -> io::Result<()> {
        match disk.rename_file(REBUILT_NAME, RECOVERED_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| disk.sync_directory()),
        }
    }

    /// Returns whether the archives on `disk` have a marker, even a corrupt one.
    pub fn has_archive_marker(disk: &dyn Disk) -> io::Result<bool> {
        Ok(read_file(disk, REBUILT_NAME)?.is_some() || read_file(disk, RECOVERED_NAME)?.is_some())
    }

    /// Returns whether the archives on `disk` belong to a recovery or a restore that has not replaced `watermark`.
    pub fn is_pending(disk: &dyn Disk, watermark: Option<CommitPosition>) -> io::Result<bool> {
        let recovered = RecordCountMarker::for_recovered_archives(disk).read_contents()?;
        let is_committed = read_file(disk, REBUILT_NAME)?.is_none()
            && recovered.is_some_and(|(position, _)| position != watermark.unwrap_or_default());
        Ok(!is_committed && Self::has_archive_marker(disk)?)
    }

    /// Holds the maximum over all archive directories of one recovery.
    pub fn for_watermark(disk: &'a dyn Disk) -> Self {
        Self { disk, name: "original-record-count" }
    }

    /// Returns `None` if the marker is absent, corrupt or does not apply to `watermark`.
    pub fn read_count(&self, watermark: Option<CommitPosition>) -> io::Result<Option<u64>> {
        let Some((position, count)) = self.read_contents()? else { return Ok(None) };
        let ignores_watermark = matches!(self.name, REBUILT_NAME | TRUNCATED_NAME);
        Ok((position == watermark.unwrap_or_default() || ignores_watermark).then_some(count))
    }

    fn read_contents(&self) -> io::Result<Option<(CommitPosition, u64)>> {
        let bytes = read_file(self.disk, self.name)?;
        Ok(bytes.and_then(|bytes| decode_envelope(MAGIC, self.name, &bytes).ok()))
    }

    /// Repeating a call needs no free space. The default position stands for a missing `watermark`.
    pub fn write_count(&self, watermark: Option<CommitPosition>, count: u64) -> io::Result<()> {
        let contents = (watermark.unwrap_or_default(), count);
        if self.read_contents()? == Some(contents) {
            return self.disk.sync_directory();
        }
        replace_file(self.disk, self.name, &encode_envelope(MAGIC, &contents))
    }

    pub fn remove_file(&self) -> io::Result<()> {
        remove_if_present(self.disk, self.name)
    }
}
