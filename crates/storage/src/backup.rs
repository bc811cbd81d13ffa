//! Online backup and restore.
//!
//! A backup needs no lock and no cooperation from the process that owns the files:
//!
//! 1. It opens the newest snapshot, and the last archive segments that it counts. The handles survive
//!    the removal of the files.
//! 2. It copies the intact frames after the snapshot, which must reach the watermark. Their segments are
//!    recycled only after a newer snapshot exists; then it starts again, as it does if a frame depends
//!    on that snapshot.
//! 3. It verifies and copies the snapshot and its base.
//! 4. It copies the archives. The entries that the snapshot counts were written before step 1 and
//!    never change. A partial tail beyond them is truncated when the archive is opened.
//! 5. It writes a manifest with each file's checksum. A backup without one is incomplete.
//!
//! The watermark is never copied, and a restore marks its log, so that log is always `Lost`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::archive::{ArchiveNames, PinnedArchive};
use crate::disk::{
    copy_file, open_if_present, open_required, read_required, replace_file, visit_contents,
};
use crate::format::{MANIFEST_MAGIC, compute_checksum, decode_envelope, encode_envelope};
use crate::log::{
    FILE_PREFIXES, FrameReader, HEADER_NAME, get_segment_name, open_start, read_header,
};
use crate::{
    CommitPosition, Disk, File, LogDisks, OpenMode, RESTORED_MARKER_NAME, Result, SnapshotReader,
    StorageError,
};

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

/// Returns the number of entries of each archive that a snapshot counts, given its position and first chunk.
pub type EntryCounter = fn(CommitPosition, &[u8]) -> Result<Vec<u64>>;

/// Fails if a log payload, the second argument, cannot be replayed after the snapshot with this first chunk.
pub type PayloadChecker = fn(Option<&[u8]>, &[u8]) -> Result<()>;

/// The files that [`create_backup`] copies. Their owner may be running.
pub struct BackupSource<'a> {
    /// Holds the log and the snapshot.
    pub data: &'a Arc<dyn Disk>,
    /// The commits that the log is known to have. Otherwise a damaged frame would pass for its end.
    pub commit_count: Option<u64>,
    /// The disk and the name of each archive.
    pub archives: Vec<(&'a Arc<dyn Disk>, &'a str)>,
    /// The archive of which a snapshot may need any entry. The tag of its start is the number of entries
    /// that a snapshot must count to need no pruned one.
    pub referenced_archive: Option<&'a str>,
    pub count_entries: EntryCounter,
    pub check_payload: PayloadChecker,
}

/// Copies `source` into the empty directory `destination`. The image contains every commit that was
/// complete when the call began.
///
/// `verify_archives` checks the copies before the backup counts as complete.
pub fn create_backup(
    source: &BackupSource,
    destination: &dyn Disk,
    verify_archives: impl FnOnce() -> Result<()>,
) -> Result<BackupSummary> {
    if let Some(name) = destination.list_files()?.pop() {
        return Err(StorageError::AlreadyExists(name));
    }
    let (snapshot, archives, end) = copy_log(source, destination)?;
    replace_file(destination, HEADER_NAME, &read_header(&**source.data)?)?;
    if let Some(snapshot) = snapshot {
        snapshot.visit_files(|file, name| copy_file(file, destination, name))?;
    }
    archives.into_iter().try_for_each(|archive| archive.copy_files(destination))?;
    destination.sync_directory()?;
    verify_archives()?;
    let names = destination.list_files()?;
    let files =
        names.iter().map(|name| compute_digest(destination, name)).collect::<Result<_>>()?;
    let manifest = Manifest { commit_count: end.get_commit_count(), files };
    replace_file(destination, MANIFEST_NAME, &encode_envelope(MANIFEST_MAGIC, &manifest))?;
    Ok(manifest.get_summary())
}

/// Verifies `backup`, calls `prepare_restore`, and copies the backup into `disks` and `archives`, which are
/// views of a new [generation](crate::Generations). A damaged or incomplete backup changes nothing. The caller
/// holds the locks on `disks`.
pub fn restore_backup(
    backup: &dyn Disk,
    disks: &LogDisks,
    archives: &[(&dyn Disk, &str)],
    prepare_restore: impl FnOnce() -> Result<()>,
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
    if open_if_present(&*disks.data, HEADER_NAME, OpenMode::Read)?.is_some() {
        return Err(StorageError::AlreadyExists(HEADER_NAME.into()));
    }
    prepare_restore()?;
    replace_file(&*disks.data, RESTORED_MARKER_NAME, &[])?;
    for &(disk, name) in archives {
        restore_files(disk, &[&ArchiveNames::new(name).prefix])?;
    }
    restore_files(&*disks.data, &FILE_PREFIXES)?;
    // The log header is restored last, so an interrupted restore leaves no partial log in use.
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

/// Returns the newest snapshot, its archives, and the end of the frames after it that are now in
/// `destination`.
fn copy_log(
    source: &BackupSource,
    destination: &dyn Disk,
) -> Result<(Option<SnapshotReader>, Vec<PinnedArchive>, CommitPosition)> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let (mut snapshot, start) = open_start(source.data)?;
        let mut segments = Vec::new();
        let first_chunk = snapshot.as_mut().map(SnapshotReader::read_first_chunk).transpose();
        let attempt = first_chunk.and_then(|first_chunk| {
            let archives = pin_archives(source, start, first_chunk)?;
            Ok((archives, copy_frames(source, start, first_chunk, destination, &mut segments)?))
        });
        let is_complete = attempt.is_ok() && source.commit_count.is_some();
        let is_conclusive = is_complete || open_start(source.data)?.1 == start;
        if !is_conclusive || attempt.is_err() {
            destination.list_files()?.iter().try_for_each(|name| destination.remove_file(name))?;
        }
        if is_conclusive {
            let (archives, end) = attempt?;
            // A sync between two segments would give the log's writer time to recycle the second.
            segments.iter().try_for_each(|segment| segment.sync())?;
            return Ok((snapshot, archives, end));
        }
    }
    Err(StorageError::BackupSuperseded { attempt_count: MAX_ATTEMPT_COUNT })
}

fn pin_archives(
    source: &BackupSource,
    start: CommitPosition,
    first_chunk: Option<&[u8]>,
) -> Result<Vec<PinnedArchive>> {
    let counts = match first_chunk {
        Some(first_chunk) => (source.count_entries)(start, first_chunk)?,
        None => vec![0; source.archives.len()],
    };
    let archives = source.archives.iter().zip(counts);
    archives
        .map(|((disk, name), count)| {
            PinnedArchive::open(disk, name, count, source.referenced_archive == Some(name))
        })
        .collect()
}

/// Adds each file that it creates to `segments`, unsynced.
fn copy_frames(
    source: &BackupSource,
    start: CommitPosition,
    first_chunk: Option<&[u8]>,
    destination: &dyn Disk,
    segments: &mut Vec<Box<dyn File>>,
) -> Result<CommitPosition> {
    let mut frames = FrameReader::open(source.data.clone(), start)?;
    let mut end = start;
    while let Some(frame) = frames.read_frame()? {
        (source.check_payload)(first_chunk, frame.get_payload())?;
        if segments.is_empty() || frame.end.segment != end.segment {
            segments.push(
                destination.open_file(&get_segment_name(frame.end.segment), OpenMode::Create)?,
            );
        }
        end = frame.end;
        segments[segments.len() - 1].write_all_at(frame.bytes, frame.offset)?;
    }
    match (source.commit_count, end.get_commit_count()) {
        (Some(expected_count), actual_count) if actual_count < expected_count => {
            Err(StorageError::LogTooShort { expected_count, actual_count })
        }
        _ => Ok(end),
    }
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
