//! Snapshots: the caller's state at a commit boundary, as a stream of checksummed chunks.
//!
//! A file is an envelope with the log position, padded to [`HEADER_SIZE`], then chunks of
//! `length: u32`, `checksum: u64` and the bytes, then an end marker and a parity trailer, which
//! releases up to 0.2.0 omit. Checksums are chained from the position's, so reordered chunks are
//! detected. A file gets its final name only once it is durable.

use std::sync::Arc;

use crate::disk::{SYNC_STEP_SIZE, list_numbered_files, try_read_at};
use crate::error::ignore_data_loss;
use crate::format::{
    Magic, append_encoded, check_payload_size, compute_checksum, decode_envelope, encode_envelope,
    format_numbered_name,
};
use crate::parity::{CorrectedFile, Parity};
use crate::{
    BLOCK_SIZE, CommitPosition, Disk, File, MAX_PAYLOAD_SIZE, OpenMode, Result, SegmentAllocator,
    StorageError,
};

pub(crate) const SNAPSHOT_PREFIX: &str = "snapshot.";
const TEMPORARY_NAME: &str = "snapshot.tmp";
const MAGIC: Magic = *b"QPSN";
const HEADER_SIZE: usize = 64;
const CHUNK_HEADER_SIZE: usize = 12;
/// The length field of the end marker.
const END_MARKER: u32 = u32::MAX;
/// A repair reads the damaged chunk once for each of its blocks, which takes 10 s at this size.
const MAX_REPAIRED_CHUNK_SIZE: usize = 16 << 20;

fn get_snapshot_name(commit_count: u64) -> String {
    format_numbered_name(SNAPSHOT_PREFIX, commit_count)
}

fn chain_checksum(previous: u64, length: u32, chunk: &[u8]) -> u64 {
    compute_checksum(previous ^ u64::from(length), chunk)
}

/// Removes an unfinished snapshot and the snapshots before `position`.
pub(crate) fn remove_obsolete_snapshots(disk: &dyn Disk, position: CommitPosition) -> Result<()> {
    if disk.list_files()?.iter().any(|name| name == TEMPORARY_NAME) {
        disk.remove_file(TEMPORARY_NAME)?;
    }
    for &count in list_numbered_files(disk, SNAPSHOT_PREFIX)?.range(..position.get_commit_count()) {
        disk.remove_file(&get_snapshot_name(count))?;
    }
    Ok(())
}

/// Writes one snapshot. Dropping it before [`Self::finish`] abandons the snapshot and frees its
/// space; that is also the only way to continue after an error.
pub struct SnapshotWriter {
    allocator: SegmentAllocator,
    position: CommitPosition,
    /// `None` after a failed write or sync.
    file: Option<Box<dyn File>>,
    file_length: u64,
    buffer: Vec<u8>,
    checksum: u64,
    parity: Parity,
}

impl SnapshotWriter {
    /// Starts the snapshot of the state at `position`, in the directory of `allocator`'s log.
    pub fn create(allocator: &SegmentAllocator, position: CommitPosition) -> Result<Self> {
        if allocator.set_snapshot_in_progress(true) {
            return Err(StorageError::SnapshotInProgress);
        }
        let mut buffer = encode_envelope(MAGIC, &position);
        buffer.resize(HEADER_SIZE, 0);
        let checksum = compute_checksum(0, &buffer);
        let allocator = allocator.clone();
        let mut writer = Self {
            allocator,
            position,
            file: None,
            file_length: 0,
            buffer,
            checksum,
            parity: Parity::new(),
        };
        writer.file =
            Some(writer.allocator.get_disk().open_file(TEMPORARY_NAME, OpenMode::Create)?);
        Ok(writer)
    }

    /// Appends a chunk, which the reader returns unchanged. Blocks while full buffers are synced,
    /// so dirty pages never accumulate.
    pub fn append(&mut self, chunk: &[u8]) -> Result<()> {
        self.append_with_length(check_payload_size(chunk)?, chunk)
    }

    /// Makes the snapshot durable, removes the older ones and releases the log segments before it.
    /// Everything that the snapshot refers to, such as archive entries, must already be durable.
    pub fn finish(mut self) -> Result<()> {
        self.append_with_length(END_MARKER, &[])?;
        self.parity.add_bytes(&self.buffer, self.file_length);
        self.buffer.extend(self.parity.build_trailer(self.file_length + self.buffer.len() as u64));
        self.write_buffer()?;
        let disk = self.allocator.get_disk();
        disk.rename_file(TEMPORARY_NAME, &get_snapshot_name(self.position.get_commit_count()))?;
        disk.sync_directory()?;
        self.allocator.release_segments(self.position.segment);
        remove_obsolete_snapshots(disk, self.position)
    }

    fn append_with_length(&mut self, length: u32, chunk: &[u8]) -> Result<()> {
        self.checksum = chain_checksum(self.checksum, length, chunk);
        append_encoded(&mut self.buffer, &(length, self.checksum));
        for part in chunk.chunks(SYNC_STEP_SIZE) {
            self.buffer.extend_from_slice(part);
            if self.buffer.len() >= SYNC_STEP_SIZE {
                self.parity.add_bytes(&self.buffer, self.file_length);
                self.write_buffer()?;
            }
        }
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<()> {
        let file = self.file.take().ok_or(StorageError::Poisoned("snapshot writer"))?;
        file.write_all_at(&self.buffer, self.file_length)?;
        file.sync()?;
        self.file = Some(file);
        self.file_length += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}

impl Drop for SnapshotWriter {
    fn drop(&mut self) {
        // A finished snapshot has no temporary file. If the removal fails for another reason, the
        // next snapshot or the next `Log::open` reclaims the space.
        let _ = self.allocator.get_disk().remove_file(TEMPORARY_NAME);
        self.allocator.set_snapshot_in_progress(false);
    }
}

/// Streams the chunks of a snapshot.
pub struct SnapshotReader {
    pub(crate) name: String,
    pub(crate) file: Box<dyn File>,
    position: CommitPosition,
    offset: u64,
    checksum: u64,
    chunk: Vec<u8>,
}

impl SnapshotReader {
    /// Opens the newest snapshot on `disk`, if there is one.
    pub fn open_newest(disk: &dyn Disk) -> Result<Option<Self>> {
        let newest = open_newest_file(disk, OpenMode::Read)?;
        newest.map(|(count, file)| Self::from_file(count, file)).transpose()
    }

    fn from_file(count: u64, file: Box<dyn File>) -> Result<Self> {
        let name = get_snapshot_name(count);
        let mut header = [0; HEADER_SIZE];
        let is_complete = try_read_at(&*file, &mut header, 0)?;
        let position: CommitPosition = decode_envelope(MAGIC, &name, &header)?;
        if !is_complete || position.get_commit_count() != count {
            return Err(StorageError::new_corrupt(&name, 0));
        }
        let (offset, checksum) = (HEADER_SIZE as u64, compute_checksum(0, &header));
        Ok(Self { name, file, position, offset, checksum, chunk: Vec::new() })
    }

    /// Returns the log position whose state the snapshot holds.
    pub fn get_position(&self) -> CommitPosition {
        self.position
    }

    /// Returns the next chunk, or `None` after the last. A damaged or truncated file gives
    /// [`StorageError::Corrupt`].
    pub fn read_chunk(&mut self) -> Result<Option<&[u8]>> {
        let new_corrupt = || StorageError::new_corrupt(&self.name, self.offset);
        let mut header = [0; CHUNK_HEADER_SIZE];
        if !try_read_at(&*self.file, &mut header, self.offset)? {
            return Err(new_corrupt());
        }
        let (length, checksum): (u32, u64) = borsh::from_slice(&header)?;
        let chunk_size = if length == END_MARKER { 0 } else { length as usize };
        let chunk_offset = self.offset + CHUNK_HEADER_SIZE as u64;
        let chunk_end = chunk_offset + chunk_size as u64;
        if chunk_size > MAX_PAYLOAD_SIZE || chunk_end > self.file.get_length()? {
            return Err(new_corrupt());
        }
        self.chunk.resize(chunk_size, 0);
        self.file.read_exact_at(&mut self.chunk, chunk_offset)?;
        if chain_checksum(self.checksum, length, &self.chunk) != checksum {
            return Err(new_corrupt());
        }
        if length == END_MARKER {
            return Ok(None);
        }
        (self.offset, self.checksum) = (chunk_end, checksum);
        Ok(Some(&self.chunk))
    }
}

/// Returns the newest snapshot's commit count and file.
fn open_newest_file(disk: &dyn Disk, mode: OpenMode) -> Result<Option<(u64, Box<dyn File>)>> {
    let Some(count) = list_numbered_files(disk, SNAPSHOT_PREFIX)?.pop_last() else {
        return Ok(None);
    };
    Ok(Some((count, disk.open_file(&get_snapshot_name(count), mode)?)))
}

/// Rebuilds the one damaged block of the newest snapshot, and returns whether it did. It writes
/// nothing unless the whole snapshot then passes its checksums.
pub fn repair_snapshot(disk: &dyn Disk) -> Result<bool> {
    let Some((count, file)) = open_newest_file(disk, OpenMode::Write)? else { return Ok(false) };
    let file: Arc<dyn File> = file.into();
    let mut view = CorrectedFile { file, error_pattern: Parity::new(), block_offset: 0 };
    let open_reader = |view: &CorrectedFile| {
        ignore_data_loss(SnapshotReader::from_file(count, Box::new(view.clone())))
    };
    // A reader stays before the chunk that has failed. `None` stands for a damaged header.
    let mut reader = open_reader(&view)?;
    let mut damaged = 0..1;
    if let Some(reader) = &mut reader {
        if verify_remaining_chunks(reader)? {
            return Ok(false);
        }
        let size = Some(reader.chunk.len()).filter(|size| *size <= MAX_REPAIRED_CHUNK_SIZE);
        damaged = reader.offset..reader.offset + (CHUNK_HEADER_SIZE + size.unwrap_or(0)) as u64;
    }
    view.error_pattern = Parity::from_file(&*view.file)?;
    let first_block = damaged.start - damaged.start % BLOCK_SIZE as u64;
    for block_offset in (first_block..damaged.end.min(view.get_length()?)).step_by(BLOCK_SIZE) {
        view.block_offset = block_offset;
        // Most candidates fail at the damaged chunk. Its checksum also depends on the header.
        if let Some(reader) = reader.as_mut().filter(|_| block_offset > 0) {
            reader.file = Box::new(view.clone());
            if ignore_data_loss(reader.read_chunk())?.is_none() {
                continue;
            }
        }
        if let Some(mut whole) = open_reader(&view)?
            && verify_remaining_chunks(&mut whole)?
        {
            view.write_correction()?;
            return Ok(true);
        } else if block_offset > 0 {
            break;
        }
    }
    Ok(false)
}

fn verify_remaining_chunks(reader: &mut SnapshotReader) -> Result<bool> {
    loop {
        match ignore_data_loss(reader.read_chunk())? {
            Some(Some(_)) => {}
            end => return Ok(end.is_some()),
        }
    }
}
