//! An append-only sequence of numbered entries, whose oldest segments can be pruned.
//!
//! The archive is never synced on the commit path, because its tail can be recomputed: a snapshot
//! records how many entries were durable, [`Archive::open`] truncates to that count, and the
//! caller's log replay appends the rest again.

mod copy;
mod index;
mod layout;
mod reader;
mod repair;
mod replacement;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

pub(crate) use copy::PinnedArchive;
pub(crate) use index::ArchiveNames;
use index::{DataLocation, IndexFormat, IndexRecord, MAGIC};
use layout::Layout;
pub use layout::{ArchiveStart, Segment};
pub use reader::{ArchiveEntry, ArchiveReader};
use reader::{ArchiveState, MAX_OPEN_SEGMENTS, MAX_UNLINKED_BYTES, SegmentFiles, create_index};
pub use repair::EntryState;

use crate::disk::{copy_prefix, ignore_absence, open_if_present, open_required, visit_contents};
use crate::format::{check_payload_size, compute_checksum, encode_envelope};
use crate::generation::discard_unshared_files;
use crate::{Disk, OpenMode, Result};

/// A year at 10 MB/s is 73,000 files, and a file is far below any file system's size limit.
const DEFAULT_DATA_FILE_SIZE: u64 = 4 << 30;
/// Each keeps two descriptors. With segments of 1 MiB or more, write-back syncs them long before.
const MAX_UNSYNCED_SEGMENTS: usize = 32;
/// The entries after which the first segment ends if a short index can follow it. Its own index is the head.
const MAX_HEAD_ENTRY_COUNT: u64 = 1024;
/// The file that [`Archive::detach`] is writing.
const COPY_NAME: &str = "archive-copy.tmp";

/// The writer of an archive.
pub struct Archive {
    reader: ArchiveReader,
    data_file_size: u64,
    segment_bounds: BTreeSet<u64>,
    /// The files of the last segment that exists.
    files: Option<Arc<SegmentFiles>>,
    /// Where the next payload goes, unless it starts a new segment.
    end: DataLocation,
    /// That of the segment of the last entry.
    format: IndexFormat,
    length: u64,
    unflushed: VecDeque<UnflushedRun>,
}

/// Consecutive entries of one segment.
struct UnflushedRun {
    first_entry: u64,
    start: DataLocation,
    format: IndexFormat,
    records: Vec<u8>,
    payloads: Vec<u8>,
}

impl Archive {
    /// Opens the archive `name`, which contains no '.' or '/', and truncates it to `durable_count`
    /// entries. With a count of 0, the archive need not exist.
    ///
    /// Verifies the last entry and that all files exist. An archive that is short or damaged
    /// gives an error with [`crate::StorageError::is_data_loss`], and is not modified.
    pub fn open(disk: Arc<dyn Disk>, name: &str, durable_count: u64) -> Result<Self> {
        Self::open_with_indexes(disk, name, durable_count, 0)
    }

    /// [`Self::open`], which keeps the index files of the entries from `durable_count` to `indexed_count`,
    /// so that [`Self::read_segment_bounds`] still counts them. The caller must append at least those
    /// entries again, after [`Self::set_segment_bounds`].
    pub fn open_with_indexes(
        disk: Arc<dyn Disk>,
        name: &str,
        durable_count: u64,
        indexed_count: u64,
    ) -> Result<Self> {
        let keeps_indexes = indexed_count > durable_count;
        let (reader, end) = match durable_count {
            0 => (create_empty(disk, name, keeps_indexes)?, DataLocation::default()),
            _ => open_verified(disk, name, durable_count)
                .map(|(reader, last)| (reader, last.get_end()))?,
        };
        let ArchiveState { disk, names, layout, written_files, .. } = &*reader.0;
        reader.0.indexed_count.store(indexed_count, SeqCst);
        let mut files = None;
        if let Some(Segment { entries, byte_count, format, .. }) = layout.lock().segments.back_mut()
        {
            let last = SegmentFiles::open(
                &reader.0,
                entries.start,
                end.file_number,
                *format,
                OpenMode::Write,
            )?;
            *byte_count -= last.data.get_length()? - end.offset;
            last.data.set_length(end.offset)?;
            if !keeps_indexes {
                last.index.set_length(format.get_record_offset(entries.end - entries.start))?;
            }
            written_files.lock().push(files.insert(Arc::new(last)).clone());
        }
        layout.lock().remove_other_files(&**disk, names, durable_count..indexed_count)?;
        *reader.0.head_file.lock() = open_if_present(&**disk, &names.head, OpenMode::Read)?;
        for segment in reader.list_segments().iter().rev().take(MAX_OPEN_SEGMENTS).rev() {
            if let Some(number) = segment.data_files.clone().next_back() {
                let files = SegmentFiles::open(
                    &reader.0,
                    segment.entries.start,
                    number,
                    segment.format,
                    OpenMode::Read,
                )?;
                reader.0.keep_segment_open(files.into());
            }
        }
        Ok(Self {
            reader,
            data_file_size: DEFAULT_DATA_FILE_SIZE,
            segment_bounds: BTreeSet::new(),
            format: files.as_ref().map_or(IndexFormat::Full, |files| files.format),
            files,
            end,
            length: durable_count,
            unflushed: VecDeque::new(),
        })
    }

    /// Makes the checks of [`Self::open`] without modifying anything, and returns the chain of entry
    /// `durable_count` - 1. The archive must exist even if the count is 0.
    pub fn check_files(
        disk: Arc<dyn Disk>,
        name: &str,
        durable_count: u64,
    ) -> Result<Option<[u8; 32]>> {
        match durable_count {
            0 => open_required(&*disk, &ArchiveNames::new(name).head, OpenMode::Read).map(|_| None),
            _ => repeat_while_pruning(&*disk, name, || {
                open_verified(disk.clone(), name, durable_count).map(|(_, last)| Some(last.chain))
            }),
        }
    }

    /// Makes the file contents that a killed writer has left durable. Every file is rewritten, because a
    /// sync alone skips the pages of a failed `fdatasync`, which may have covered several segments.
    pub fn sync_files(disk: &dyn Disk, name: &str) -> Result<()> {
        let prefix = ArchiveNames::new(name).prefix;
        for name in disk.list_files()?.iter().filter(|name| name.starts_with(&prefix)) {
            let file = disk.open_file(name, OpenMode::Write)?;
            visit_contents(&*file, file.get_length()?, |bytes, offset| {
                file.write_all_at(bytes, offset)
            })?;
            file.sync()?;
        }
        Ok(())
    }

    /// Replaces the two files that [`Self::open`] would modify by copies of their first
    /// `durable_count` entries, so that a generation that shares them keeps the later ones.
    /// The first `durable_count` entries are synced afterwards.
    pub fn detach(disk: Arc<dyn Disk>, name: &str, durable_count: u64) -> Result<()> {
        let names = ArchiveNames::new(name);
        if durable_count == 0 {
            return Ok(crate::replace_file(&*disk, &names.head, &encode_envelope(MAGIC, &()))?);
        }
        let (reader, last) = open_verified(disk.clone(), name, durable_count)?;
        let (segments, end) = (reader.list_segments(), last.get_end());
        let Segment { entries, format, .. } = segments.last().expect("`durable_count` is positive");
        let copies = [
            (
                names.get_index_name(entries.start, *format),
                format.get_record_offset(entries.end - entries.start),
            ),
            (names.get_data_name(end.file_number), end.offset),
        ];
        for name in segments.iter().flat_map(|segment| segment.iter_file_names(&names)) {
            if copies.iter().all(|(copied, _)| *copied != name) {
                disk.open_file(&name, OpenMode::Write)?.sync()?;
            }
        }
        ignore_absence(disk.remove_file(COPY_NAME))?;
        let required_bytes: u64 = copies.iter().map(|(_, length)| length).sum();
        if disk.get_free_bytes()? < required_bytes {
            let message = format!(
                "a copy of the last segment of archive {name} needs {required_bytes} free bytes"
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message).into());
        }
        for (ref name, length) in copies {
            copy_prefix(&*disk.open_file(name, OpenMode::Read)?, length, &*disk, COPY_NAME)
                .inspect_err(|_| drop(disk.remove_file(COPY_NAME)))?;
            disk.rename_file(COPY_NAME, name)?;
            disk.sync_directory()?;
        }
        Ok(())
    }

    /// Renames the files of the archive `name` to `discarded.N.*`, and starts an empty one.
    pub fn reset(disk: Arc<dyn Disk>, name: &str) -> Result<Self> {
        discard_unshared_files(&*disk, &[&ArchiveNames::new(name).prefix], &[])?;
        Self::open(disk, name, 0)
    }

    /// Sets the size of a data file at which a new segment starts. The default is 4 GiB.
    pub fn set_data_file_size(&mut self, data_file_size: u64) {
        self.data_file_size = data_file_size;
    }

    /// Returns the entry numbers at which the stored segments of the archive `name` end.
    pub fn read_segment_bounds(disk: &dyn Disk, name: &str) -> Result<BTreeSet<u64>> {
        let names = ArchiveNames::new(name);
        let mut formats = names.map_indexes(disk)?;
        let mut bounds = BTreeSet::from_iter(formats.keys().copied());
        let (first_entry, format) = formats.pop_last().unwrap_or((0, IndexFormat::Full));
        if let Some(index) =
            open_if_present(disk, &names.get_index_name(first_entry, format), OpenMode::Read)?
        {
            let entry_count = format.count_records(index.get_length()?);
            bounds.insert(first_entry.saturating_add(entry_count));
        }
        Ok(bounds)
    }

    /// Divides the entries below the last of `bounds` at those numbers instead of by size. With the result
    /// of [`Self::read_segment_bounds`], a replay needs only the space that [`Self::open`] has freed.
    pub fn set_segment_bounds(&mut self, bounds: BTreeSet<u64>) {
        self.segment_bounds = bounds;
    }

    /// Returns a handle for reads and syncs.
    pub fn get_reader(&self) -> ArchiveReader {
        self.reader.clone()
    }

    /// Returns the number of entries, unflushed ones included.
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Buffers an entry, without I/O, and returns its number. Its index record takes a third of the bytes if
    /// `id` and `chain` are zero after their fourth byte. Such entries must not alternate with others.
    pub fn append(&mut self, id: [u8; 32], chain: [u8; 32], payload: &[u8]) -> Result<u64> {
        let payload_length = check_payload_size(payload)?;
        let (number, payload_checksum) = (self.length, compute_checksum(0, payload));
        let mut record =
            IndexRecord { id, chain, start: self.end, payload_length, payload_checksum };
        let is_segment_complete = match self.segment_bounds.range(number + 1..).next() {
            Some(_) => self.segment_bounds.contains(&number),
            None => self.end.offset >= self.data_file_size,
        };
        let is_requested = self.reader.0.is_segment_requested.swap(false, SeqCst);
        let changes_format = match self.format {
            IndexFormat::Full => number >= MAX_HEAD_ENTRY_COUNT && record.fits(IndexFormat::Short),
            IndexFormat::Short => !record.fits(IndexFormat::Short),
        };
        // A segment in memory is readable only while it is among the newest.
        let min_size = if self.reader.0.has_unlinked_segment() { MAX_UNLINKED_BYTES } else { 1 };
        if changes_format || ((is_segment_complete || is_requested) && self.end.offset >= min_size)
        {
            record.start = DataLocation { file_number: self.end.file_number + 1, offset: 0 };
            let is_short = record.fits(IndexFormat::Short);
            self.format = if is_short { IndexFormat::Short } else { IndexFormat::Full };
        }
        let (start, format) = (record.start, self.format);
        if self.unflushed.back().is_none_or(|run| run.start.file_number != start.file_number) {
            let (records, payloads) = (Vec::new(), Vec::new());
            self.unflushed.push_back(UnflushedRun {
                first_entry: number,
                start,
                format,
                records,
                payloads,
            });
        }
        let run = self.unflushed.back_mut().expect("a run was found or added");
        record.encode(number, format, &mut run.records);
        run.payloads.extend_from_slice(payload);
        self.end = record.get_end();
        self.length += 1;
        Ok(number)
    }

    /// Makes the buffered entries visible to readers, with one write per file, and rarely a sync. After
    /// an error, such as a full disk, they stay buffered and the call may be repeated.
    pub fn flush(&mut self) -> Result<()> {
        let shared = &*self.reader.0;
        while let Some(UnflushedRun { first_entry, start, format, records, payloads }) =
            self.unflushed.front()
        {
            let files = match &mut self.files {
                Some(files) if files.file_number == start.file_number => files,
                files => {
                    if shared.written_files.lock().len() >= MAX_UNSYNCED_SEGMENTS {
                        self.reader.sync()?;
                    }
                    files.insert(shared.create_segment(*first_entry, start.file_number, *format)?)
                }
            };
            files.data.write_all_at(payloads, start.offset)?;
            files
                .index
                .write_all_at(records, format.get_record_offset(first_entry - files.first_entry))?;
            let byte_count = (records.len() + payloads.len()) as u64;
            shared.unsynced_bytes.fetch_add(byte_count, SeqCst);
            let mut layout = shared.layout.lock();
            let segment = layout.segments.back_mut().expect("the last segment is never pruned");
            segment.entries.end += (records.len() / format.get_record_size()) as u64;
            segment.byte_count += byte_count;
            self.unflushed.pop_front();
        }
        shared.length.store(self.length, SeqCst);
        Ok(())
    }
}

/// Calls `read` until it succeeds, or fails without any pruning of the archive `name` meanwhile.
fn repeat_while_pruning<T>(disk: &dyn Disk, name: &str, read: impl Fn() -> Result<T>) -> Result<T> {
    let names = ArchiveNames::new(name);
    loop {
        let (start, result) = (ArchiveStart::read(disk, &names).ok(), read());
        if result.is_ok() || ArchiveStart::read(disk, &names).ok() == start {
            return result;
        }
    }
}

/// The head's name is made durable, so that a missing one always means a missing directory or a loss.
fn create_empty(disk: Arc<dyn Disk>, name: &str, keeps_index: bool) -> Result<ArchiveReader> {
    let names = ArchiveNames::new(name);
    create_index(&*disk, &names.head, keeps_index)?;
    disk.sync_directory()?;
    Ok(ArchiveReader::new(disk, names, Layout::default(), 0))
}

/// Returns a reader of the first `entry_count` entries and the record of the last, if that entry is
/// intact and every file exists. `entry_count` is positive.
fn open_verified(
    disk: Arc<dyn Disk>,
    name: &str,
    entry_count: u64,
) -> Result<(ArchiveReader, IndexRecord)> {
    let reader = Archive::open_unverified(disk, name, entry_count)?;
    let last = reader.read_records(entry_count - 1, 1)?.remove(0);
    reader.read_payload(&last)?;
    let ArchiveState { disk, names, layout, .. } = &*reader.0;
    layout.lock().add_data_files(&**disk, names, last.start.file_number.saturating_add(1))?;
    Ok((reader, last))
}
