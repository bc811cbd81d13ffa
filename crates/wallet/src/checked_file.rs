//! A redb file, such as that of a [`FileStore`](crate::FileStore), with a checksum for each of its pages.
//!
//! redb verifies pages only all at once, which takes time in proportion to the history. So the checksums
//! are saved when the file is closed, with that of redb's header. The header has the root of a Merkle tree
//! over all pages in use, so while it is unchanged they still apply, and each page is verified when it is read.

use std::{
    fmt, io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use quorumpay_storage::{Disk, File, OpenMode};
use redb::{BackendError, Database, DatabaseError};
use xxhash_rust::xxh3::xxh3_64;

/// A cache, which is never synced: little-endian `u64`s for the header's length, for each page, and for
/// the checksum of all those.
const CHECKSUM_SUFFIX: &str = ".checksums";
/// The size of redb's smallest page.
const PAGE_BYTES: usize = 4096;
/// A page with this real checksum is only not verified.
const UNKNOWN_CHECKSUM: u64 = 0;

#[derive(Default)]
struct Checksums {
    /// redb reads and writes whole pages, except for its header, which is at the start of the first.
    header_length: usize,
    /// By the page's index, as it was last written or first read.
    pages: Vec<u64>,
    /// Whether an access has failed, so that the next opening must verify the whole file.
    has_failed: bool,
}

impl Checksums {
    fn get_entry(&mut self, index: usize) -> &mut u64 {
        self.pages.resize(self.pages.len().max(index + 1), UNKNOWN_CHECKSUM);
        &mut self.pages[index]
    }

    /// Returns the checksums that `cache` has for the present header of `file`.
    fn load(cache: &dyn File, file: &dyn File) -> Option<Self> {
        // A cache is far shorter than its file.
        let mut bytes = vec![0; cache.get_length().ok()?.min(file.get_length().ok()?) as usize];
        cache.read_exact_at(&mut bytes, 0).ok()?;
        let (contents, checksum) = bytes.split_last_chunk()?;
        (xxh3_64(contents).to_le_bytes() == *checksum).then_some(())?;
        let mut words = contents.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let (header_length, pages) = (words.next()? as usize, Vec::from_iter(words));
        let mut header = vec![0; header_length.min(PAGE_BYTES)];
        file.read_exact_at(&mut header, 0).ok()?;
        (xxh3_64(&header) == *pages.first()?).then_some(Self {
            header_length,
            pages,
            has_failed: false,
        })
    }

    fn save(&self, cache: &dyn File) -> io::Result<()> {
        let words = [self.header_length as u64].into_iter().chain(self.pages.iter().copied());
        let mut bytes = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        cache.write_all_at(&bytes, 0)?;
        cache.set_length(bytes.len() as u64)
    }
}

struct CheckedFile {
    name: String,
    file: Box<dyn File>,
    cache: Option<Box<dyn File>>,
    checksums: Mutex<Checksums>,
    /// Until the database has opened, `checksums` may be those of corrupt pages.
    is_verified: Arc<AtomicBool>,
}

/// Opens the database in `file`, which is `name` on `disk`. Without saved checksums, redb verifies it, and so reads every page in use.
pub(crate) fn open_checked_database(
    disk: &dyn Disk,
    file: Box<dyn File>,
    name: &str,
    cache_bytes: usize,
) -> Result<Database, DatabaseError> {
    let cache_name = format!("{}{CHECKSUM_SUFFIX}", name.trim_end_matches(".redb"));
    let open_cache = |mode| disk.open_file(&cache_name, mode);
    let cache = open_cache(OpenMode::Write).or_else(|_| open_cache(OpenMode::Create)).ok();
    let saved = cache.as_ref().and_then(|cache| Checksums::load(&**cache, &*file));
    let mut builder = Database::builder();
    builder.set_cache_size(cache_bytes).set_check_integrity_on_open(saved.is_none());
    let (checksums, is_verified) = (saved.unwrap_or_default().into(), Arc::<AtomicBool>::default());
    let file =
        CheckedFile { name: name.into(), file, cache, checksums, is_verified: is_verified.clone() };
    builder.create_with_backend(file).inspect(|_| is_verified.store(true, Relaxed))
}

impl CheckedFile {
    fn record_result(&self, result: io::Result<()>) -> Result<(), BackendError> {
        self.checksums.lock().has_failed |= result.is_err();
        Ok(result?)
    }

    fn read_pages(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)?;
        let mut checksums = self.checksums.lock();
        for (index, checksum) in iter_page_checksums(offset, buffer) {
            match checksums.get_entry(index) {
                entry @ &mut UNKNOWN_CHECKSUM => *entry = checksum,
                expected if *expected == checksum => {}
                _ => {
                    let offset = index * PAGE_BYTES;
                    let cause = format!("{}: the page at offset {offset} has changed", self.name);
                    return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
                }
            }
        }
        Ok(())
    }
}

/// Returns the index and the checksum of each page of `bytes`, except the header's.
fn iter_page_checksums(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (usize, u64)> {
    let checksums = bytes.as_chunks::<PAGE_BYTES>().0.iter().map(|page| xxh3_64(page));
    (offset as usize / PAGE_BYTES..).zip(checksums).filter(|(index, _)| *index > 0)
}

impl Drop for CheckedFile {
    fn drop(&mut self) {
        let checksums = self.checksums.get_mut();
        let is_valid = self.is_verified.load(Relaxed) && !checksums.has_failed;
        if let Some(cache) = &self.cache {
            if is_valid { checksums.save(&**cache) } else { cache.set_length(0) }.ok();
        }
    }
}

impl fmt::Debug for CheckedFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

impl redb::StorageBackend for CheckedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.get_length()?)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        self.record_result(self.read_pages(offset, buffer))
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.checksums.lock().pages.truncate(length as usize / PAGE_BYTES);
        self.record_result(self.file.set_length(length))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.record_result(self.file.sync())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        let mut checksums = self.checksums.lock();
        if offset == 0 {
            (checksums.header_length, *checksums.get_entry(0)) = (bytes.len(), xxh3_64(bytes));
        }
        for (index, checksum) in iter_page_checksums(offset, bytes) {
            *checksums.get_entry(index) = checksum;
        }
        drop(checksums);
        self.record_result(self.file.write_all_at(bytes, offset))
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_storage::{MemoryDisk, MemoryMachine, read_file};

    use super::*;
    use crate::{FileStore, Store, file_store::FILE_NAME};

    const KEY: &[u8] = b"an idempotency key";

    fn has_saved_checksums(disk: &MemoryDisk) -> bool {
        let [cache, file] = ["state.checksums", FILE_NAME]
            .map(|name| disk.open_file(name, OpenMode::Read).unwrap());
        Checksums::load(&*cache, &*file).is_some()
    }

    fn flip_key_bits(disk: &MemoryDisk) {
        let (bytes, file) = (
            read_file(disk, FILE_NAME).unwrap().unwrap(),
            disk.open_file(FILE_NAME, OpenMode::Write),
        );
        let file = file.unwrap();
        for (offset, _) in bytes.windows(KEY.len()).enumerate().filter(|(_, bytes)| *bytes == KEY) {
            file.write_all_at(&[KEY[0] ^ 1], offset as u64).unwrap();
        }
    }

    #[test]
    fn checksums_replace_the_full_check_only_after_the_close_of_an_intact_store() {
        let disk = MemoryMachine::new(0).create_disk();
        drop(FileStore::create(&disk).unwrap());
        assert!(has_saved_checksums(&disk));
        let mut store = FileStore::open(&disk).unwrap();
        store.commit_batch(&[(KEY.into(), Some(vec![1]))].into()).unwrap();
        assert!(!has_saved_checksums(&disk));
        let crashed = disk.save_image();
        drop(store);
        assert!(has_saved_checksums(&disk));

        for image in [disk.save_image(), crashed] {
            disk.load_image(&image);
            flip_key_bits(&disk);
            for _ in 0..2 {
                let result = FileStore::open(&disk).and_then(|store| store.read_value(KEY));
                assert_eq!(result.map_err(|error| error.kind()), Err(io::ErrorKind::InvalidData));
                assert!(!has_saved_checksums(&disk));
            }
        }
    }
}
