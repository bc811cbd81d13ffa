//! A run: the sorted index entries of consecutive records, in memory or in one immutable file.
//!
//! A file has pages of a fixed size, a frame with the [`Footer`], and the offset of that frame.

use std::{io, iter, ops::RangeInclusive, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::{Either, Itertools};
use quorumpay_protocol::{codec, recovery::ArchiveCursor};
use quorumpay_storage::{Disk, File, OpenMode};

use super::entry::{Entry, PAGE_BYTES, PageCodec};
use crate::store::{
    Result, StoreError,
    blocks::{CHECKSUM_BYTES, Frame, SequentialWriter, append_checksum, build_frame, read_block},
};

pub const RUN_SUFFIX: &str = ".index";
/// Bounds a run's memory to 2.5 MiB. A lookup reads one page of a run of up to 256 MiB, and one more for each
/// doubling.
const MAX_FENCES: usize = if cfg!(test) { 4 } else { 1 << 16 };
const FOOTER_SEED: u64 = u64::MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    Ascending,
    Descending,
}

/// The records of a run.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub first: u64,
    pub end: ArchiveCursor,
    /// How often its entries have been merged on disk.
    pub level: u8,
    pub salt: [u8; 16],
}

impl Span {
    pub fn get_end(&self) -> u64 {
        self.end.get_record_count()
    }

    pub fn build_file_name(&self) -> String {
        format!("{:013}-{:013}{RUN_SUFFIX}", self.first, self.get_end())
    }

    fn compute_page_seed(&self, page_index: u64) -> u64 {
        (self.first.rotate_left(44) ^ self.get_end().rotate_left(24)).wrapping_add(page_index)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Footer {
    span: Span,
    fence_stride: u64,
    /// The encoded first entry of every page whose index is a multiple of `fence_stride`.
    fences: Vec<u8>,
    /// The number of entries before each fence. A file of release 0.5.0 has none.
    #[borsh(deserialize_with = "read_ranks")]
    fence_ranks: Vec<u64>,
}

/// Reads the last field of a footer, which may be absent.
fn read_ranks(reader: &mut impl io::Read) -> io::Result<Vec<u64>> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    if bytes.is_empty() { Ok(Vec::new()) } else { borsh::from_slice(&bytes) }
}

pub struct Run {
    pub span: Span,
    contents: Contents,
}

enum Contents {
    Memory(Vec<Entry>),
    File(RunFile),
}

struct RunFile {
    file: Box<dyn File>,
    page_count: u64,
    fence_stride: u64,
    fences: Vec<Entry>,
    fence_ranks: Vec<u64>,
}

pub type Entries = Box<dyn Iterator<Item = Result<Entry>>>;

impl Run {
    pub fn from_sorted(span: Span, entries: Vec<Entry>) -> Self {
        Self { span, contents: Contents::Memory(entries) }
    }

    /// Returns `None` if the file's footer is damaged.
    pub fn open(disk: &dyn Disk, name: &str) -> Result<Option<Self>> {
        let (file, mut offset) = (disk.open_file(name, OpenMode::Read)?, [0; 8]);
        let Some(end) = file.get_length()?.checked_sub(8) else { return Ok(None) };
        file.read_exact_at(&mut offset, end)?;
        let offset = u64::from_le_bytes(offset).min(end);
        let Some(frame) = Frame::read(&*file, offset, FOOTER_SEED)? else { return Ok(None) };
        let Footer { span, fence_stride, fences, fence_ranks } = frame.decode()?;
        let (page_count, fences) = (offset / PAGE_BYTES as u64, decode_entries(&fences)?);
        let contents =
            Contents::File(RunFile { file, page_count, fence_stride, fences, fence_ranks });
        Ok((span.build_file_name() == name).then_some(Self { span, contents }))
    }

    /// Durably and atomically writes the ascending `entries`.
    pub fn write(
        disk: &dyn Disk,
        span: Span,
        entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<Self> {
        let name = span.build_file_name();
        let temporary_name = format!("{name}.tmp");
        let mut writer = SequentialWriter::new(disk.open_file(&temporary_name, OpenMode::Create)?);
        let (mut page_count, mut fence_stride, mut fences) = (0, 1, Vec::new());
        let (mut entries, mut page) = (entries.peekable(), Vec::with_capacity(PAGE_BYTES));
        let mut entry_count = 0;
        while entries.peek().is_some() {
            let mut codec = PageCodec::default();
            while !PageCodec::is_full(&page)
                && let Some(entry) = entries.next().transpose()?
            {
                let is_fence = page.is_empty() && page_count % fence_stride == 0;
                fences.extend(is_fence.then_some((entry, entry_count)));
                entry_count += 1;
                codec.append_entry(&mut page, entry);
            }
            if fences.len() > MAX_FENCES {
                (fences, fence_stride) =
                    (fences.into_iter().step_by(2).collect(), 2 * fence_stride);
            }
            page.resize(PAGE_BYTES - CHECKSUM_BYTES, 0);
            append_checksum(&mut page, 0, span.compute_page_seed(page_count));
            writer.append_bytes(&page)?;
            page.clear();
            page_count += 1;
        }
        let (mut codec, offset) = (PageCodec::default(), writer.get_length());
        let (fences, fence_ranks): (Vec<_>, Vec<_>) = fences.into_iter().unzip();
        fences.iter().for_each(|fence| codec.append_entry(&mut page, *fence));
        let footer = Footer { span, fence_stride, fences: page, fence_ranks: fence_ranks.clone() };
        writer
            .append_bytes(&build_frame(FOOTER_SEED, |bytes| codec::encode_into(&footer, bytes)))?;
        writer.append_bytes(&offset.to_le_bytes())?;
        let file = writer.finish()?;
        disk.rename_file(&temporary_name, &name)?;
        disk.sync_directory()?;
        Ok(Self {
            span,
            contents: Contents::File(RunFile {
                file,
                page_count,
                fence_stride,
                fences,
                fence_ranks,
            }),
        })
    }

    /// Returns the entries unless they are in a file.
    pub fn get_buffered_entries(&self) -> Option<&[Entry]> {
        match &self.contents {
            Contents::Memory(entries) => Some(entries),
            Contents::File(_) => None,
        }
    }

    /// Iterates over all entries of a file, in ascending order.
    pub fn iter_file(&self) -> impl Iterator<Item = Result<Entry>> {
        let page_count =
            if let Contents::File(file) = &self.contents { file.page_count } else { 0 };
        (0..page_count)
            .map(|index| self.read_page(index).and_then(|page| decode_entries(&page)))
            .flatten_ok()
    }

    /// Iterates over the entries in `range`. It reads a page only when it reaches that.
    pub fn iter_range(self: &Arc<Self>, range: RangeInclusive<Entry>, order: Order) -> Entries {
        let (run, (low, high)) = (self.clone(), range.into_inner());
        let file = match &self.contents {
            Contents::File(file) => file,
            Contents::Memory(entries) => {
                let first = entries.partition_point(|entry| *entry < low);
                if entries.get(first).is_none_or(|entry| *entry > high) {
                    return Box::new(iter::empty());
                }
                let indexes = first..entries.partition_point(|entry| *entry <= high);
                let get_entry =
                    move |index| Ok(run.get_buffered_entries().unwrap_or_default()[index]);
                return Box::new(iter_in_order(indexes, order).map(get_entry));
            }
        };
        let mut pages = match self
            .find_page(file, if order == Order::Ascending { low } else { high })
        {
            Ok(index) if order == Order::Ascending => iter_in_order(index..file.page_count, order),
            Ok(index) => iter_in_order(0..file.page_count.min(index + 1), order),
            Err(error) => return Box::new(iter::once(Err(error))),
        };
        let mut is_last = false;
        let read_next_page = move || {
            let page = run.read_page(pages.next().filter(|_| !is_last)?);
            Some(page.and_then(|page| {
                let (mut entries, mut codec, mut rest) =
                    (Vec::new(), PageCodec::default(), &page[..]);
                while let Some(entry) = codec.read_entry(&mut rest)? {
                    is_last |= if order == Order::Ascending { entry > high } else { entry < low };
                    if entry > high {
                        break;
                    }
                    entries.extend((entry >= low).then_some(entry));
                }
                Ok(iter_in_order(entries.into_iter(), order))
            }))
        };
        Box::new(iter::from_fn(read_next_page).flatten_ok())
    }

    /// Returns the number of entries before `target`, or `None` if the file has no ranks. It reads at most
    /// the pages between two fences.
    pub fn count_entries_before(self: &Arc<Self>, target: Entry) -> Result<Option<u64>> {
        let file = match &self.contents {
            Contents::File(file) if file.fence_ranks.len() < file.fences.len() => return Ok(None),
            Contents::File(file) => file,
            Contents::Memory(entries) => {
                return Ok(Some(entries.partition_point(|entry| *entry < target) as u64));
            }
        };
        let Some(index) = file.fences.partition_point(|fence| *fence < target).checked_sub(1)
        else {
            return Ok(Some(0));
        };
        let mut entries = self.iter_range(file.fences[index]..=target, Order::Ascending);
        entries
            .fold_ok(file.fence_ranks[index], |count, entry| count + u64::from(entry < target))
            .map(Some)
    }

    /// Returns the last page that starts at or before `target`, or 0.
    fn find_page(&self, file: &RunFile, target: Entry) -> Result<u64> {
        let fence_index = file.fences.partition_point(|fence| *fence <= target).saturating_sub(1);
        let mut index = fence_index as u64 * file.fence_stride;
        for step in (0..file.fence_stride.ilog2()).rev().map(|bit| 1 << bit) {
            if index + step < file.page_count {
                let first =
                    PageCodec::default().read_entry(&mut &self.read_page(index + step)?[..])?;
                index += if first.is_some_and(|first| first <= target) { step } else { 0 };
            }
        }
        Ok(index)
    }

    fn read_page(&self, index: u64) -> Result<Vec<u8>> {
        let Contents::File(RunFile { file, .. }) = &self.contents else { return Ok(Vec::new()) };
        read_block(
            &**file,
            index * PAGE_BYTES as u64,
            PAGE_BYTES,
            self.span.compute_page_seed(index),
        )?
        .ok_or_else(|| StoreError::DamagedIndex(self.span.build_file_name()))
    }
}

fn decode_entries(mut bytes: &[u8]) -> Result<Vec<Entry>> {
    let (mut codec, mut entries) = (PageCodec::default(), Vec::with_capacity(bytes.len() / 6));
    while let Some(entry) = codec.read_entry(&mut bytes)? {
        entries.push(entry);
    }
    Ok(entries)
}

pub fn iter_in_order<I: DoubleEndedIterator>(items: I, order: Order) -> Either<I, iter::Rev<I>> {
    match order {
        Order::Ascending => Either::Left(items),
        Order::Descending => Either::Right(items.rev()),
    }
}

/// Merges iterators that are in `order`. An error comes as soon as it is read.
pub fn merge_in_order<T: Ord>(
    iterators: impl IntoIterator<Item = impl Iterator<Item = Result<T>>>,
    order: Order,
) -> impl Iterator<Item = Result<T>> {
    iterators.into_iter().kmerge_by(move |first: &Result<T>, second: &Result<T>| {
        match (first, second) {
            (Ok(first), Ok(second)) => (first < second) == (order == Order::Ascending),
            _ => first.is_err(),
        }
    })
}

#[cfg(test)]
mod tests {
    use quorumpay_storage::MemoryMachine;
    use rand::{Rng, SeedableRng, seq::IndexedRandom};

    use super::*;
    use crate::store::{
        Position,
        indexes::{Key, Kind},
    };

    #[test]
    fn file_and_memory_return_every_range_and_a_damaged_page_is_an_error() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let keys = Vec::from_iter(
            (0..40)
                .map(|_| random.random())
                .flat_map(|id| [Key::from_digest(&id), Key::from_id(&id)]),
        );
        let mut create_entry = || Entry {
            key: *keys.choose(&mut random).unwrap(),
            kind: *[Kind::Debit, Kind::Credit, Kind::DatedCredit].choose(&mut random).unwrap(),
            number: random.random::<u64>() >> random.random_range(0..64),
            position: Position(random.random::<u64>() >> random.random_range(0..64)),
        };
        let entries =
            iter::repeat_with(&mut create_entry).take(10_000).sorted().dedup().collect_vec();
        let disk = MemoryMachine::new(1).create_disk();
        let span = Span { first: 0, end: ArchiveCursor::default(), level: 0, salt: [0; 16] };
        Run::write(&disk, span, entries.iter().copied().map(Ok)).unwrap();
        let file = Arc::new(Run::open(&disk, &span.build_file_name()).unwrap().unwrap());
        let memory = Arc::new(Run::from_sorted(span, entries.clone()));
        for index in (0..entries.len()).step_by(97) {
            let bounds = [entries[index], create_entry()];
            let range = *bounds.iter().min().unwrap()..=*bounds.iter().max().unwrap();
            for (run, order) in [&file, &memory]
                .into_iter()
                .cartesian_product([Order::Ascending, Order::Descending])
            {
                let expected = entries.iter().copied().filter(|entry| range.contains(entry));
                let actual = run.iter_range(range.clone(), order).map(Result::unwrap);
                itertools::assert_equal(actual, iter_in_order(expected, order));
                for bound in bounds {
                    let expected = entries.partition_point(|entry| *entry < bound) as u64;
                    assert_eq!(run.count_entries_before(bound).unwrap(), Some(expected));
                }
            }
        }
        let old_footer = codec::encode(&(span, 1_u64, vec![7_u8]));
        assert!(codec::decode::<Footer>(&old_footer).unwrap().fence_ranks.is_empty());
        disk.corrupt_byte(&span.build_file_name(), 5000);
        assert!(file.iter_file().any(|entry| matches!(entry, Err(StoreError::DamagedIndex(_)))));
    }
}
