//! Concurrent reads, syncs and pruning of an archive.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::index::{ArchiveNames, HEADER_SIZE, IndexFormat, IndexRecord, MAGIC};
use super::layout::{ArchiveStart, Layout, Segment};
use crate::disk::{SYNC_STEP_SIZE, UnlinkedFile, ignore_absence, open_required, try_read_at};
use crate::error::ignore_data_loss;
use crate::format::{compute_checksum, encode_envelope};
use crate::{Disk, File, OpenMode, Result, StorageError};

/// The newest segments, whose files stay open. Each keeps two descriptors.
pub(super) const MAX_OPEN_SEGMENTS: usize = 32;
/// Once this much is in memory, a deleted directory takes no further segment. It is several times the records of
/// the two seconds in which a validator notices the deletion.
pub(super) const MAX_UNLINKED_BYTES: u64 = 64 << 20;

/// One entry of an archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveEntry {
    /// The caller's identifier of the entry.
    pub id: [u8; 32],
    /// The caller's hash chain up to and including the entry.
    pub chain: [u8; 32],
    /// The contents.
    pub payload: Vec<u8>,
}

/// The writer's handles of one segment.
pub(super) struct SegmentFiles {
    pub(super) first_entry: u64,
    pub(super) file_number: u32,
    pub(super) format: IndexFormat,
    pub(super) index: Arc<dyn File>,
    pub(super) data: Arc<dyn File>,
    /// The copies of `index` and `data` that [`ArchiveReader::restore_file`] has given their names.
    pub(super) copies: Mutex<[Option<Arc<dyn File>>; 2]>,
}

impl SegmentFiles {
    pub(super) fn open(
        ArchiveState { disk, names, indexed_count, .. }: &ArchiveState,
        first_entry: u64,
        file_number: u32,
        format: IndexFormat,
        mode: OpenMode,
    ) -> Result<Self> {
        let data = disk.open_file(&names.get_data_name(file_number), mode)?.into();
        let index_name = names.get_index_name(first_entry, format);
        let index = match mode {
            OpenMode::Create => {
                create_index(&**disk, &index_name, first_entry < indexed_count.load(SeqCst))?
            }
            _ => disk.open_file(&index_name, mode)?,
        };
        Ok(Self {
            first_entry,
            file_number,
            format,
            index: index.into(),
            data,
            copies: Mutex::default(),
        })
    }
}

/// Creates the index file `name`, or empties it unless `keeps_length`. An intact header stays, because a
/// scrub or a backup may be reading it.
pub(super) fn create_index(
    disk: &dyn Disk,
    name: &str,
    keeps_length: bool,
) -> Result<Box<dyn File>> {
    let expected = encode_envelope(MAGIC, &());
    let mut actual = vec![0; expected.len()];
    if let Ok(file) = disk.open_file(name, OpenMode::Write)
        && file.read_exact_at(&mut actual, 0).is_ok()
        && actual == expected
    {
        if !keeps_length {
            file.set_length(expected.len() as u64)?;
        }
        // After a failed sync, the header may be only in the page cache.
        file.write_all_at(&expected, 0)?;
        return Ok(file);
    }
    let file = disk.open_file(name, OpenMode::Create)?;
    file.write_all_at(&expected, 0)?;
    Ok(file)
}

/// The file of the last read, with its number. Opening it costs more than a small read, and a single
/// handle keeps the number of descriptors independent of history.
#[derive(Default)]
struct FileCache(Mutex<Option<(u64, Arc<dyn File>)>>);

impl FileCache {
    fn open_file(
        &self,
        disk: &dyn Disk,
        number: u64,
        get_name: impl FnOnce() -> String,
        find_open_file: impl FnOnce() -> Option<Arc<dyn File>>,
    ) -> Result<Arc<dyn File>> {
        if let Some((cached_number, file)) = &*self.0.lock()
            && *cached_number == number
        {
            return Ok(file.clone());
        }
        let file: Arc<dyn File> = match open_required(disk, &get_name(), OpenMode::Read) {
            Err(error @ StorageError::Missing(_)) => find_open_file().ok_or(error)?,
            result => result?.into(),
        };
        *self.0.lock() = Some((number, file.clone()));
        Ok(file)
    }
}

pub(super) struct ArchiveState {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) names: ArchiveNames,
    pub(super) layout: Mutex<Layout>,
    /// The number of flushed entries, pruned ones included.
    pub(super) length: AtomicU64,
    /// The argument of [`Archive::open_with_indexes`](super::Archive::open_with_indexes).
    pub(super) indexed_count: AtomicU64,
    /// The segments that may have unsynced writes, in order. Linux guarantees to report a write-back
    /// error only on descriptors that were open when it occurred.
    pub(super) written_files: Mutex<Vec<Arc<SegmentFiles>>>,
    /// The newest segments stay readable if their files are deleted: no checkpoint may cover them yet, and
    /// then a peer's recovery needs them.
    pub(super) open_segments: Mutex<VecDeque<Arc<SegmentFiles>>>,
    /// The last find of [`ArchiveReader::find_replaced_file`], which may have left `open_segments`.
    pub(super) replaced_segment: Mutex<Option<Arc<SegmentFiles>>>,
    /// The file that [`ArchiveReader::restore_file`] has last found under the head's name.
    pub(super) head_file: Mutex<Option<Box<dyn File>>>,
    /// The first entry of the segments in memory, which follow the deletion of the directory.
    first_unlinked_entry: OnceLock<u64>,
    pub(super) is_segment_requested: AtomicBool,
    pub(super) unsynced_bytes: AtomicU64,
    /// The first entry of the last read that has failed.
    pub(super) failed_read: Mutex<Option<u64>>,
    /// Held while the header may differ from the start in `layout`.
    pub(super) header_lock: Mutex<()>,
    index_cache: FileCache,
    data_cache: FileCache,
    /// The number of data files whose names are durable, or `None` after a failed sync.
    synced_file_count: Mutex<Option<u32>>,
}

impl ArchiveState {
    pub(super) fn keep_segment_open(&self, files: Arc<SegmentFiles>) {
        let mut segments = self.open_segments.lock();
        segments.push_front(files);
        segments.truncate(MAX_OPEN_SEGMENTS);
    }

    fn find_open_segment(
        &self,
        is_match: impl Fn(&SegmentFiles) -> bool,
    ) -> Option<Arc<SegmentFiles>> {
        self.open_segments.lock().iter().find(|files| is_match(files)).cloned()
    }

    /// Returns the handles of the last reads, so that later ones open their files again.
    pub(super) fn take_cached_files(&self) -> [Option<(u64, Arc<dyn File>)>; 2] {
        [&self.index_cache, &self.data_cache].map(|cache| cache.0.lock().take())
    }

    pub(super) fn has_unlinked_segment(&self) -> bool {
        self.first_unlinked_entry.get().is_some()
    }

    fn count_unlinked_bytes(&self) -> u64 {
        let Some(first_entry) = self.first_unlinked_entry.get() else { return 0 };
        let layout = self.layout.lock();
        let unlinked = layout.segments.iter().filter(|each| each.entries.start >= *first_entry);
        unlinked.map(|segment| segment.byte_count).sum()
    }

    pub(super) fn create_segment(
        &self,
        first_entry: u64,
        file_number: u32,
        format: IndexFormat,
    ) -> Result<Arc<SegmentFiles>> {
        let files = Arc::new(
            match SegmentFiles::open(self, first_entry, file_number, format, OpenMode::Create) {
                Err(error)
                    if error.is_not_found()
                        && !self.disk.is_reachable()
                        && self.count_unlinked_bytes() < MAX_UNLINKED_BYTES =>
                {
                    self.first_unlinked_entry.get_or_init(|| first_entry);
                    let [index, data]: [Arc<UnlinkedFile>; 2] = Default::default();
                    SegmentFiles {
                        first_entry,
                        file_number,
                        format,
                        index,
                        data,
                        copies: Mutex::default(),
                    }
                }
                result => result?,
            },
        );
        self.keep_segment_open(files.clone());
        self.written_files.lock().push(files.clone());
        self.layout.lock().segments.push_back(Segment {
            entries: first_entry..first_entry,
            byte_count: HEADER_SIZE as u64,
            format,
            data_files: file_number..file_number + 1,
        });
        Ok(files)
    }
}

/// Reads the flushed entries of an [`Archive`](super::Archive) from any thread, without blocking
/// its writer. Every read verifies checksums and reports damage as [`StorageError::Corrupt`], and a
/// pruned entry as [`StorageError::Pruned`].
#[derive(Clone)]
pub struct ArchiveReader(pub(super) Arc<ArchiveState>);

impl ArchiveReader {
    pub(super) fn new(
        disk: Arc<dyn Disk>,
        names: ArchiveNames,
        layout: Layout,
        length: u64,
    ) -> Self {
        Self(Arc::new(ArchiveState {
            disk,
            names,
            layout: layout.into(),
            length: length.into(),
            indexed_count: 0.into(),
            written_files: Mutex::default(),
            open_segments: Mutex::default(),
            replaced_segment: Mutex::default(),
            head_file: Mutex::default(),
            first_unlinked_entry: OnceLock::new(),
            is_segment_requested: false.into(),
            unsynced_bytes: 0.into(),
            failed_read: Mutex::default(),
            header_lock: Mutex::default(),
            index_cache: FileCache::default(),
            data_cache: FileCache::default(),
            synced_file_count: Mutex::new(Some(0)),
        }))
    }

    /// Returns the first entry that is not pruned.
    pub fn get_start(&self) -> ArchiveStart {
        self.0.layout.lock().start
    }

    /// Returns the segments, oldest first. Only the last can still grow.
    pub fn list_segments(&self) -> Vec<Segment> {
        let length = self.get_length();
        let mut segments = Vec::from(self.0.layout.lock().segments.clone());
        segments.retain_mut(|Segment { entries, .. }| {
            entries.end = entries.end.min(length);
            !entries.is_empty()
        });
        segments
    }

    /// Returns the names of the header, and of the files of all segments.
    pub fn list_required_files(&self) -> Vec<String> {
        let (names, segments) = (&self.0.names, self.list_segments());
        let files = segments.iter().flat_map(|segment| segment.iter_file_names(names));
        [names.head.clone()].into_iter().chain(files).collect()
    }

    /// Makes the next appended entry start a segment, so that the current one can be pruned.
    pub fn request_segment(&self) {
        self.0.is_segment_requested.store(true, SeqCst);
    }

    /// Returns the size of all segments.
    pub fn get_byte_count(&self) -> u64 {
        self.0.layout.lock().segments.iter().map(|segment| segment.byte_count).sum()
    }

    /// Deletes the oldest segment if all its entries are below `end`, stores `tag` in the new start,
    /// and returns whether it did. Only one thread prunes an archive. The start needs the chain in a
    /// segment's last index record, so a segment in which that is damaged is deleted with the next.
    ///
    /// Entry `end` must be durable, and counted by each later [`Archive::open`](super::Archive::open).
    pub fn prune(&self, end: u64, tag: u64) -> Result<bool> {
        self.prune_segments(end, tag, 0)
    }

    /// Like repeated calls of [`Self::prune`] until `target_bytes` are deleted, but with the syncs of one.
    pub fn prune_segments(&self, end: u64, tag: u64, target_bytes: u64) -> Result<bool> {
        let ArchiveState { disk, names, layout, .. } = &*self.0;
        let (mut segments, mut byte_count, mut start) = (Vec::new(), 0, None);
        while start.is_none() || byte_count < target_bytes {
            let oldest = layout.lock().segments.get(segments.len()).cloned();
            let is_prunable =
                |segment: &Segment| segment.entries.end <= end && end < self.get_length();
            let Some(segment) = oldest.filter(is_prunable) else { break };
            let number = segment.entries.end;
            byte_count += segment.byte_count;
            segments.push(segment);
            if let Some(chain) = ignore_data_loss(self.read_chain(number))? {
                start = Some((ArchiveStart { number, chain, tag }, segments.len()));
            }
        }
        let Some((start, segment_count)) = start else { return Ok(false) };
        segments.truncate(segment_count);
        {
            let _header_guard = self.0.header_lock.lock();
            start.write(&**disk, names)?;
            let mut layout = layout.lock();
            layout.start = start;
            layout.segments.drain(..segments.len());
        }
        // An open handle would keep the space allocated.
        let _handles = self.0.take_cached_files();
        self.0.open_segments.lock().retain(|files| files.first_entry >= start.number);
        let file_names = segments.iter().flat_map(|segment| segment.iter_file_names(names));
        for name in file_names.filter(|name| *name != names.head) {
            ignore_absence(disk.remove_file(&name))?;
        }
        Ok(true)
    }

    /// Returns the chain of the entries below `number`. It fails if one of those is not yet flushed.
    pub fn read_chain(&self, number: u64) -> Result<[u8; 32]> {
        let previous = number.checked_sub(1).map(|previous| self.read_records(previous, 1));
        match (self.get_start(), previous) {
            (start, _) if start.number == number => Ok(start.chain),
            (_, Some(records)) => records?.pop().map(|record| record.chain).ok_or_else(|| {
                StorageError::ArchiveTooShort {
                    name: self.0.names.prefix.trim_end_matches('.').into(),
                    expected_count: number,
                    actual_count: self.get_length(),
                }
            }),
            (_, None) => Err(StorageError::Pruned { number }),
        }
    }

    /// Returns the number of flushed entries, pruned ones included.
    pub fn get_length(&self) -> u64 {
        self.0.length.load(SeqCst)
    }

    /// Returns the id and the chain of up to `limit` entries, beginning with entry `start`.
    pub fn read_index(&self, start: u64, limit: usize) -> Result<Vec<([u8; 32], [u8; 32])>> {
        let records = self.read_records(start, limit)?;
        Ok(records.iter().map(|record| (record.id, record.chain)).collect())
    }

    /// Returns entry `number`, counted from 0, or `None` if it is not flushed.
    pub fn read_entry(&self, number: u64) -> Result<Option<ArchiveEntry>> {
        let Some(record) = self.read_records(number, 1)?.pop() else { return Ok(None) };
        let payload =
            self.read_payload(&record).map_err(|error| self.handle_read_error(number, error))?;
        Ok(Some(ArchiveEntry { id: record.id, chain: record.chain, payload }))
    }

    /// Calls `visit` with the payloads of up to `limit` entries, beginning with entry `start`, and
    /// ending with the first that takes their total size to `target_bytes`.
    /// Payloads that start in the same MiB of a data file share one read.
    pub fn visit_payloads<E: From<StorageError>>(
        &self,
        start: u64,
        limit: usize,
        target_bytes: usize,
        mut visit: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let get_block =
            |record: &IndexRecord| (record.start.file_number, record.start.offset >> 20);
        let is_adjacent = |left: &IndexRecord, right: &IndexRecord| {
            get_block(left) == get_block(right)
                && left.start.offset + u64::from(left.payload_length) == right.start.offset
        };
        let mut records = self.read_records(start, limit)?;
        let mut total_sizes = records.iter().scan(0, |total, record| {
            *total += record.payload_length as usize;
            Some(*total)
        });
        if let Some(last_index) = total_sizes.position(|total| total >= target_bytes) {
            records.truncate(last_index + 1);
        }
        for records in records.chunk_by(is_adjacent) {
            let bytes = self
                .read_adjacent_payloads(records)
                .map_err(|error| self.handle_read_error(start, error))?;
            split_payloads(records, &bytes).try_for_each(|(_, payload)| visit(payload))?;
        }
        Ok(())
    }

    /// Syncs if at least 1 MiB is unsynced, and returns whether it did. A background thread calls
    /// this often, so that no sync is large enough to delay the log's.
    pub fn write_back(&self) -> Result<bool> {
        let is_due = self.0.unsynced_bytes.load(SeqCst) >= SYNC_STEP_SIZE as u64;
        if is_due {
            self.sync()?;
        }
        Ok(is_due)
    }

    /// Makes every entry that was flushed before this call durable. After a failure, all later
    /// syncs fail until the archive is reopened.
    pub fn sync(&self) -> Result<()> {
        let ArchiveState { disk, written_files, .. } = &*self.0;
        let mut synced_file_count = self.0.synced_file_count.lock();
        let old_count = synced_file_count.take().ok_or(StorageError::Poisoned("archive"))?;
        self.0.unsynced_bytes.store(0, SeqCst);
        let files = written_files.lock().clone();
        files.iter().try_for_each(|files| files.data.sync().and_then(|()| files.index.sync()))?;
        // The last segment may receive more writes.
        written_files.lock().drain(..files.len().saturating_sub(1));
        let new_count = files.last().map_or(0, |files| files.file_number + 1);
        if new_count > old_count {
            disk.sync_directory()?;
        }
        *synced_file_count = Some(new_count);
        Ok(())
    }

    pub(super) fn read_records(&self, start: u64, limit: usize) -> Result<Vec<IndexRecord>> {
        let end = self.get_length().min(start.saturating_add(limit as u64));
        let mut records = Vec::new();
        while let number = start + records.len() as u64
            && number < end
        {
            self.read_segment_records(number, end, &mut records)
                .map_err(|error| self.handle_read_error(number, error))?;
        }
        Ok(records)
    }

    /// Appends the records from entry `start` to `end`, or to the end of that entry's segment.
    fn read_segment_records(
        &self,
        start: u64,
        end: u64,
        output: &mut Vec<IndexRecord>,
    ) -> Result<()> {
        let ArchiveState { disk, names, layout, index_cache, .. } = &*self.0;
        let Segment { entries, format, .. } = layout.lock().find_segment(start)?.clone();
        let get_name = || names.get_index_name(entries.start, format);
        let new_corrupt = |number| {
            StorageError::new_corrupt(&get_name(), format.get_record_offset(number - entries.start))
        };
        let index = index_cache.open_file(&**disk, entries.start, get_name, || {
            Some(
                self.0.find_open_segment(|files| files.first_entry == entries.start)?.index.clone(),
            )
        })?;
        let mut records =
            vec![0; (end.min(entries.end) - start) as usize * format.get_record_size()];
        let offset = format.get_record_offset(start - entries.start);
        if !try_read_at(&*index, &mut records, offset).map_err(StorageError::from_read_error)? {
            return Err(new_corrupt(start));
        }
        for (bytes, number) in records.chunks(format.get_record_size()).zip(start..) {
            output.push(
                IndexRecord::decode(number, format, bytes).ok_or_else(|| new_corrupt(number))?,
            );
        }
        Ok(())
    }

    /// Replaces the `error` of a read of entry `number` if the entry has been pruned meanwhile, and
    /// otherwise records the failure.
    fn handle_read_error(&self, number: u64, error: StorageError) -> StorageError {
        if number < self.get_start().number {
            return StorageError::Pruned { number };
        }
        *self.0.failed_read.lock() = Some(number);
        error
    }

    pub(super) fn read_payload(&self, record: &IndexRecord) -> Result<Vec<u8>> {
        self.read_adjacent_payloads(std::slice::from_ref(record))
    }

    /// Returns the concatenated payloads of `records`, which is not empty.
    fn read_adjacent_payloads(&self, records: &[IndexRecord]) -> Result<Vec<u8>> {
        let start = &records[0].start;
        let get_name = || self.0.names.get_data_name(start.file_number);
        let file = self.0.data_cache.open_file(
            &*self.0.disk,
            start.file_number.into(),
            get_name,
            || {
                let files =
                    self.0.find_open_segment(|files| files.file_number == start.file_number);
                Some(files?.data.clone())
            },
        )?;
        let new_corrupt = |offset| StorageError::new_corrupt(&get_name(), offset);
        let mut bytes = vec![0; records.iter().map(|record| record.payload_length as usize).sum()];
        if !try_read_at(&*file, &mut bytes, start.offset).map_err(StorageError::from_read_error)? {
            return Err(new_corrupt(start.offset));
        }
        for (record, payload) in split_payloads(records, &bytes) {
            if compute_checksum(0, payload) != record.payload_checksum {
                return Err(new_corrupt(record.start.offset));
            }
        }
        Ok(bytes)
    }
}

fn split_payloads<'a>(
    records: &'a [IndexRecord],
    mut bytes: &'a [u8],
) -> impl Iterator<Item = (&'a IndexRecord, &'a [u8])> {
    records.iter().map(move |record| {
        let payload;
        (payload, bytes) = bytes.split_at(record.payload_length as usize);
        (record, payload)
    })
}
