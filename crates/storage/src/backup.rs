//! Online backup and restore.
//!
//! A backup needs no lock and no cooperation from the process that owns the files:
//!
//! 1. It opens the newest snapshot. The handle survives the removal of the file.
//! 2. It copies the intact frames after the snapshot. Their segments are recycled only after a
//!    newer snapshot exists, so the copy is complete unless one has appeared; then it starts again.
//! 3. It verifies and copies the snapshot and its base.
//! 4. It copies the archives. The entries that the snapshot counts were written before step 1 and
//!    never change. A partial tail beyond them is truncated when the archive is opened. Each
//!    archive's start is copied last, so it covers the segments that were pruned meanwhile. The caller
//!    checks that it has not passed the snapshot.
//! 5. It writes a manifest with each file's checksum. A backup without one is incomplete.
//!
//! The watermark is never copied, and a restore marks its log, so that log is always `Lost`.

use std::io::ErrorKind;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::archive::ArchiveNames;
use crate::disk::{
    copy_prefix, discard_files, open_if_present, open_required, read_required, replace_file,
    visit_contents,
};
use crate::format::{MANIFEST_MAGIC, compute_checksum, decode_envelope, encode_envelope};
use crate::log::{
    FILE_PREFIXES, FrameReader, HEADER_NAME, RESTORED_MARKER_NAME, get_segment_name, open_start,
};
use crate::{CommitPosition, Disk, File, LogDisks, OpenMode, Result, SnapshotReader, StorageError};

const MANIFEST_NAME: &str = "backup.manifest";
/// An attempt starts again just after a snapshot, when the log is short, so the second nearly
/// always succeeds.
const MAX_ATTEMPT_COUNT: u32 = 8;

/// What a backup holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackupSummary {
    /// The commit count at the end of the copied log.
    pub commit_count: u64,
    /// The total size of the files.
    pub byte_count: u64,
}

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct FileDigest {
    name: String,
    length: u64,
    checksum: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Manifest {
    commit_count: u64,
    files: Vec<FileDigest>,
}

impl Manifest {
    fn get_summary(&self) -> BackupSummary {
        let byte_count = self.files.iter().map(|file| file.length).sum();
        BackupSummary { commit_count: self.commit_count, byte_count }
    }
}

/// Copies the log and the snapshot in `data`, and each archive in `archives` (its disk and its
/// name), into the empty directory `destination`. The image contains every commit that was
/// complete when the call began. The owner of the files may be running.
///
/// `verify_archives` checks the copies before the backup counts as complete. Only the caller can read the
/// snapshot's entry counts.
pub fn create_backup(
    data: &Arc<dyn Disk>,
    archives: &[(&dyn Disk, &str)],
    destination: &dyn Disk,
    verify_archives: impl FnOnce() -> Result<()>,
) -> Result<BackupSummary> {
    if let Some(name) = destination.list_files()?.pop() {
        return Err(StorageError::AlreadyExists(name));
    }
    let (snapshot, end) = copy_log(data, destination)?;
    copy_file(&*open_required(&**data, HEADER_NAME, OpenMode::Read)?, destination, HEADER_NAME)?;
    if let Some(snapshot) = snapshot {
        snapshot.visit_files(|file, name| copy_file(file, destination, name))?;
    }
    for &(disk, archive_name) in archives {
        let ArchiveNames { prefix, head, .. } = ArchiveNames::new(archive_name);
        for name in disk.list_files()?.iter().filter(|&n| n.starts_with(&prefix) && *n != head) {
            if let Some(file) = open_if_present(disk, name, OpenMode::Read)? {
                copy_file(&*file, destination, name)?;
            }
        }
        copy_file(&*open_required(disk, &head, OpenMode::Read)?, destination, &head)?;
    }
    destination.sync_directory()?;
    verify_archives()?;
    let names = destination.list_files()?;
    let files =
        names.iter().map(|name| compute_digest(destination, name)).collect::<Result<_>>()?;
    let manifest = Manifest { commit_count: end.get_commit_count(), files };
    replace_file(destination, MANIFEST_NAME, &encode_envelope(MANIFEST_MAGIC, &manifest))?;
    Ok(manifest.get_summary())
}

/// Verifies `backup`, renames the existing log, snapshot and `archives` to
/// `discarded.N.*`, and copies the backup into their directories. A damaged or incomplete backup
/// changes nothing. The caller holds the locks on `disks`.
pub fn restore_backup(
    backup: &dyn Disk,
    disks: &LogDisks,
    archives: &[(&dyn Disk, &str)],
) -> Result<BackupSummary> {
    let manifest = verify_backup(backup)?;
    let restore_files = |disk: &dyn Disk, prefixes: &[&str]| -> Result<()> {
        for FileDigest { name, .. } in &manifest.files {
            if name != HEADER_NAME && prefixes.iter().any(|prefix| name.starts_with(prefix)) {
                copy_file(&*open_required(backup, name, OpenMode::Read)?, disk, name)?;
            }
        }
        Ok(disk.sync_directory()?)
    };
    // The log header is restored last, so an interrupted restore leaves no partial log in use.
    discard_files(&*disks.data, &FILE_PREFIXES)?;
    for &(disk, archive_name) in archives {
        let prefix = ArchiveNames::new(archive_name).prefix;
        discard_files(disk, &[&prefix])?;
        restore_files(disk, &[&prefix])?;
    }
    restore_files(&*disks.data, &FILE_PREFIXES)?;
    replace_file(&*disks.data, RESTORED_MARKER_NAME, &[])?;
    replace_file(&*disks.data, HEADER_NAME, &read_required(backup, HEADER_NAME)?)?;
    Ok(manifest.get_summary())
}

fn verify_backup(backup: &dyn Disk) -> Result<Manifest> {
    let manifest: Manifest =
        decode_envelope(MANIFEST_MAGIC, MANIFEST_NAME, &read_required(backup, MANIFEST_NAME)?)?;
    let names = backup.list_files()?;
    for expected in &manifest.files {
        // Also rejects a name that is a path out of the directory.
        if names.binary_search(&expected.name).is_err() {
            return Err(StorageError::Missing(expected.name.clone()));
        }
        if compute_digest(backup, &expected.name)? != *expected {
            return Err(StorageError::new_corrupt(&expected.name, 0));
        }
    }
    Ok(manifest)
}

/// Returns the newest snapshot, and the end of the frames after it that are now in `destination`.
fn copy_log(
    data: &Arc<dyn Disk>,
    destination: &dyn Disk,
) -> Result<(Option<SnapshotReader>, CommitPosition)> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let attempt = open_start(data).and_then(|(snapshot, start)| {
            let end = copy_frames(data, start, destination)?;
            Ok((open_start(data)?.1 == start).then_some((snapshot, end)))
        });
        match attempt {
            Ok(Some(result)) => return Ok(result),
            Ok(None) => {}
            // The snapshot was removed between the listing and the opening.
            Err(StorageError::Io(error)) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        destination.list_files()?.iter().try_for_each(|name| destination.remove_file(name))?;
    }
    Err(StorageError::BackupSuperseded { attempt_count: MAX_ATTEMPT_COUNT })
}

fn copy_frames(
    data: &Arc<dyn Disk>,
    start: CommitPosition,
    destination: &dyn Disk,
) -> Result<CommitPosition> {
    let mut frames = FrameReader::open(data.clone(), start)?;
    let mut end = start;
    let mut segment: Option<Box<dyn File>> = None;
    while let Some(frame) = frames.read_frame()? {
        if let Some(complete) = segment.take_if(|_| frame.end.segment != end.segment) {
            complete.sync()?;
        }
        end = frame.end;
        let file = match &mut segment {
            Some(file) => file,
            None => segment
                .insert(destination.open_file(&get_segment_name(end.segment), OpenMode::Create)?),
        };
        file.write_all_at(frame.bytes, frame.offset)?;
    }
    segment.map(|last| last.sync()).transpose()?;
    Ok(end)
}

fn copy_file(source: &dyn File, destination: &dyn Disk, name: &str) -> Result<()> {
    Ok(copy_prefix(source, source.get_length()?, destination, name)?)
}

fn compute_digest(disk: &dyn Disk, name: &str) -> Result<FileDigest> {
    let mut digest = FileDigest { name: name.to_owned(), length: 0, checksum: 0 };
    let file = open_required(disk, name, OpenMode::Read)?;
    visit_contents(&*file, file.get_length()?, |bytes, _| {
        digest.length += bytes.len() as u64;
        digest.checksum = compute_checksum(digest.checksum, bytes);
        Ok(())
    })?;
    Ok(digest)
}
