//! Snapshots: the caller's state at a commit boundary, as a stream of chunks.
//!
//! Rows that never change go to the **base**, which a snapshot inherits from the previous one and extends.
//! The base is a list of immutable files, its **parts**, which the snapshot's footer names. A file gets its
//! final name only once it is durable, and a part before the snapshot that names it.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::chunk_file::{ChunkFileReader, ChunkFileWriter, repair_file};
use crate::disk::{list_numbered_files, open_if_present, open_required};
use crate::format::{Magic, format_numbered_name};
use crate::{CommitPosition, Disk, File, OpenMode, Result, SegmentAllocator, StorageError};

pub(crate) const SNAPSHOT_PREFIX: &str = "snapshot.";
const PART_PREFIX: &str = "snapshot.base.";
const TEMPORARY_NAME: &str = "snapshot.tmp";
const TEMPORARY_PART_NAME: &str = "snapshot.base.tmp";
const MAGIC: Magic = *b"QPSN";
const PART_MAGIC: Magic = *b"QPSB";

/// An entry of a snapshot's footer.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Part {
    number: u64,
    row_count: u32,
    byte_count: u64,
    checksum: u64,
}

fn get_snapshot_name(commit_count: u64) -> String {
    format_numbered_name(SNAPSHOT_PREFIX, commit_count)
}

fn get_part_name(number: u64) -> String {
    format_numbered_name(PART_PREFIX, number)
}

fn decode_parts(snapshot: &ChunkFileReader) -> Result<Vec<Part>> {
    match &snapshot.footer[..] {
        [] => Ok(Vec::new()),
        footer => borsh::from_slice(footer).map_err(|_| snapshot.build_corruption_error()),
    }
}

/// Removes an unfinished snapshot and the snapshots before `position`.
pub(crate) fn remove_obsolete_snapshots(disk: &dyn Disk, position: CommitPosition) -> Result<()> {
    for name in disk.list_files()? {
        if [TEMPORARY_NAME, TEMPORARY_PART_NAME].contains(&&*name) {
            disk.remove_file(&name)?;
        }
    }
    for &count in list_numbered_files(disk, SNAPSHOT_PREFIX)?.range(..position.get_commit_count()) {
        disk.remove_file(&get_snapshot_name(count))?;
    }
    Ok(())
}

/// Writes one snapshot. Dropping it before [`Self::finish`] abandons the snapshot and frees its
/// space; that is also the only way to continue after an error.
pub struct SnapshotWriter {
    position: CommitPosition,
    file: ChunkFileWriter,
    parts: Vec<Part>,
    /// With its row count.
    new_part: Option<(ChunkFileWriter, u32)>,
    guard: WriterGuard,
}

impl SnapshotWriter {
    /// Starts the snapshot of the state at `position`, in the directory of `allocator`'s log.
    pub fn create(allocator: &SegmentAllocator, position: CommitPosition) -> Result<Self> {
        if allocator.set_snapshot_in_progress(true) {
            return Err(StorageError::SnapshotInProgress);
        }
        let (guard, disk) = (WriterGuard(allocator.clone()), allocator.get_disk());
        // After a failed `finish`, the newest snapshot may not have replaced the previous one durably.
        disk.sync_directory()?;
        let mut parts = match read_newest_parts(disk) {
            // A crash may have left a part that no snapshot names.
            Ok(parts) => remove_unused_parts(disk, &parts).map(|()| parts)?,
            Err(error) if error.is_data_loss() => Vec::new(),
            Err(error) => return Err(error),
        };
        // A small last part is written again with the new rows, which bounds the number of files.
        parts.pop_if(|part| part.byte_count < allocator.get_segment_size());
        let file = ChunkFileWriter::create(disk, TEMPORARY_NAME, MAGIC, &position)?;
        Ok(Self { position, file, parts, new_part: None, guard })
    }

    /// Returns the number of rows that the snapshot inherits. The caller appends the later ones.
    pub fn get_base_row_count(&self) -> u64 {
        self.parts.iter().map(|part| u64::from(part.row_count)).sum()
    }

    /// Makes the snapshot inherit no row, which replaces a damaged base. It precedes the first append.
    pub fn discard_base(&mut self) {
        self.parts.clear();
    }

    /// Appends a chunk, which the reader returns unchanged.
    pub fn append(&mut self, chunk: &[u8]) -> Result<()> {
        self.file.append_chunk(chunk)
    }

    /// Appends a chunk of `row_count` rows to the base.
    pub fn append_to_base(&mut self, chunk: &[u8], row_count: u32) -> Result<()> {
        let (part, part_row_count) = match &mut self.new_part {
            Some(part) => part,
            None => {
                let disk = self.guard.0.get_disk();
                let part = ChunkFileWriter::create(disk, TEMPORARY_PART_NAME, PART_MAGIC, &())?;
                self.new_part.insert((part, 0))
            }
        };
        *part_row_count += row_count;
        part.append_chunk(chunk)
    }

    /// Makes the snapshot durable, removes the older ones and releases the log segments before it.
    /// Everything that the snapshot refers to, such as archive entries, must already be durable.
    pub fn finish(mut self) -> Result<()> {
        let disk = self.guard.0.get_disk();
        if let Some((mut part, row_count)) = self.new_part {
            let number = list_numbered_files(disk, PART_PREFIX)?
                .last()
                .map_or(0, |last| last.saturating_add(1));
            let checksum = part.finish()?;
            disk.rename_file(TEMPORARY_PART_NAME, &get_part_name(number))?;
            disk.sync_directory()?;
            self.parts.push(Part { number, row_count, byte_count: part.get_length(), checksum });
        }
        if !self.parts.is_empty() {
            self.file.append_footer(&borsh::to_vec(&self.parts)?)?;
        }
        self.file.finish()?;
        disk.rename_file(TEMPORARY_NAME, &get_snapshot_name(self.position.get_commit_count()))?;
        disk.sync_directory()?;
        self.guard.0.release_segments(self.position.segment);
        remove_obsolete_snapshots(disk, self.position)?;
        remove_unused_parts(disk, &self.parts)
    }
}

fn remove_unused_parts(disk: &dyn Disk, used: &[Part]) -> Result<()> {
    for number in list_numbered_files(disk, PART_PREFIX)? {
        if used.iter().all(|part| part.number != number) {
            disk.remove_file(&get_part_name(number))?;
        }
    }
    Ok(())
}

/// Returns the names of the newest snapshot's files, none of which may be missing.
pub fn list_snapshot_files(disk: &dyn Disk) -> Result<Vec<String>> {
    let name = list_numbered_files(disk, SNAPSHOT_PREFIX)?.pop_last().map(get_snapshot_name);
    Ok(read_newest_parts(disk)?.iter().map(|part| get_part_name(part.number)).chain(name).collect())
}

/// Returns the parts of the newest snapshot, and checks that their files exist.
fn read_newest_parts(disk: &dyn Disk) -> Result<Vec<Part>> {
    let Some((mut snapshot, _)) = open_newest_file(disk)? else { return Ok(Vec::new()) };
    snapshot.skip_chunks()?;
    let parts = decode_parts(&snapshot)?;
    for part in &parts {
        open_required(disk, &get_part_name(part.number), OpenMode::Read)?;
    }
    Ok(parts)
}

fn open_newest_file(disk: &dyn Disk) -> Result<Option<(ChunkFileReader, CommitPosition)>> {
    let Some(count) = list_numbered_files(disk, SNAPSHOT_PREFIX)?.pop_last() else {
        return Ok(None);
    };
    let name = get_snapshot_name(count);
    let file = match disk.open_file(&name, OpenMode::Read) {
        // A newer snapshot has replaced it since the listing.
        Err(_) if !list_numbered_files(disk, SNAPSHOT_PREFIX)?.contains(&count) => {
            return open_newest_file(disk);
        }
        result => result?,
    };
    let (reader, position) = ChunkFileReader::open::<CommitPosition>(name, file, MAGIC)?;
    if position.get_commit_count() != count {
        return Err(StorageError::new_corrupt(&reader.name, 0));
    }
    Ok(Some((reader, position)))
}

/// Owns the temporary files, and excludes a second writer.
struct WriterGuard(SegmentAllocator);

impl Drop for WriterGuard {
    fn drop(&mut self) {
        // A finished snapshot has no temporary file. If the removal fails for another reason, the
        // next snapshot or the next `Log::open` reclaims the space.
        for name in [TEMPORARY_NAME, TEMPORARY_PART_NAME] {
            let _ = self.0.get_disk().remove_file(name);
        }
        self.0.set_snapshot_in_progress(false);
    }
}

/// Streams the chunks of a snapshot, and then those of its base. A newer snapshot may finish meanwhile.
pub struct SnapshotReader {
    position: CommitPosition,
    file: ChunkFileReader,
    disk: Arc<dyn Disk>,
    /// The parts that a newer snapshot may remove, by number.
    pinned_files: BTreeMap<u64, Box<dyn File>>,
    /// `None` until the footer has been read.
    unopened_parts: Option<std::vec::IntoIter<Part>>,
    /// With its expected checksum.
    part: Option<(ChunkFileReader, u64)>,
}

impl SnapshotReader {
    /// Opens the newest snapshot on `disk`, if there is one.
    pub fn open_newest(disk: &Arc<dyn Disk>) -> Result<Option<Self>> {
        loop {
            let Some((file, position)) = open_newest_file(&**disk)? else { return Ok(None) };
            // Only its last part can be replaced, and only the replacement can have a higher number.
            let mut pinned_files = BTreeMap::new();
            for number in list_numbered_files(&**disk, PART_PREFIX)?.into_iter().rev().take(2) {
                let part = open_if_present(&**disk, &get_part_name(number), OpenMode::Read)?;
                pinned_files.extend(part.map(|part| (number, part)));
            }
            // A snapshot is removed before its parts.
            if open_if_present(&**disk, &file.name, OpenMode::Read)?.is_some() {
                let disk = disk.clone();
                return Ok(Some(Self {
                    position,
                    file,
                    disk,
                    pinned_files,
                    unopened_parts: None,
                    part: None,
                }));
            }
        }
    }

    /// Returns the log position whose state the snapshot holds.
    pub fn get_position(&self) -> CommitPosition {
        self.position
    }

    /// Returns an upper bound of the total size of the chunks, while no snapshot is being written.
    pub fn count_bytes(&self) -> Result<u64> {
        let mut byte_count = self.file.file.get_length()?;
        for number in list_numbered_files(&*self.disk, PART_PREFIX)? {
            byte_count +=
                self.disk.open_file(&get_part_name(number), OpenMode::Read)?.get_length()?;
        }
        Ok(byte_count)
    }

    /// Returns the next chunk, or `None` after the last. A damaged or truncated file gives
    /// [`StorageError::Corrupt`].
    pub fn read_chunk(&mut self) -> Result<Option<&[u8]>> {
        while !self.read_from_current_file()? {
            if !self.open_next_part()? {
                return Ok(None);
            }
        }
        Ok(Some(&self.get_current_file().chunk))
    }

    /// The first call of [`Self::read_chunk`], after which [`Self::visit_files`] still visits every file.
    pub(crate) fn read_first_chunk(&mut self) -> Result<&[u8]> {
        Ok(if self.file.read_chunk()? { &self.file.chunk } else { &[] })
    }

    /// Verifies each file of the snapshot, and then passes it to `visit` with its name.
    pub(crate) fn visit_files(
        mut self,
        mut visit: impl FnMut(&dyn File, &str) -> Result<()>,
    ) -> Result<()> {
        loop {
            while self.read_from_current_file()? {}
            let current = self.get_current_file();
            visit(&*current.file, &current.name)?;
            if !self.open_next_part()? {
                return Ok(());
            }
        }
    }

    fn get_current_file(&self) -> &ChunkFileReader {
        self.part.as_ref().map_or(&self.file, |(part, _)| part)
    }

    fn read_from_current_file(&mut self) -> Result<bool> {
        let Some((part, checksum)) = &mut self.part else {
            return self.file.read_chunk();
        };
        match part.read_chunk()? {
            false if part.checksum != *checksum => Err(part.build_corruption_error()),
            has_chunk => Ok(has_chunk),
        }
    }

    /// Returns false after the last part.
    fn open_next_part(&mut self) -> Result<bool> {
        let parts = match &mut self.unopened_parts {
            Some(parts) => parts,
            None => self.unopened_parts.insert(decode_parts(&self.file)?.into_iter()),
        };
        let Some(&Part { number, checksum, .. }) = parts.as_slice().first() else {
            return Ok(false);
        };
        let name = get_part_name(number);
        let file = match self.pinned_files.remove(&number) {
            Some(file) => file,
            None => open_required(&*self.disk, &name, OpenMode::Read)?,
        };
        self.part = Some((ChunkFileReader::open::<()>(name, file, PART_MAGIC)?.0, checksum));
        parts.next();
        Ok(true)
    }
}

/// Rebuilds one damaged block in each file of the newest snapshot, and returns whether it did for any.
pub fn repair_snapshot(disk: &dyn Disk) -> Result<bool> {
    let Some(count) = list_numbered_files(disk, SNAPSHOT_PREFIX)?.pop_last() else {
        return Ok(false);
    };
    let mut is_repaired = repair_file::<CommitPosition>(disk, &get_snapshot_name(count), MAGIC)?;
    for number in list_numbered_files(disk, PART_PREFIX)? {
        is_repaired |= repair_file::<()>(disk, &get_part_name(number), PART_MAGIC)?;
    }
    Ok(is_repaired)
}
