//! The boundary between storage logic and the operating system.
//!
//! The crash model: a write is durable after [`File::sync`], and a creation, link, rename or
//! removal after [`Disk::sync_directory`]. Before that, a power loss may drop any of them independently,
//! and may keep any subset of a write's 512-byte sectors. A rename is atomic.

#[cfg(feature = "testing")]
mod inode;
#[cfg(feature = "testing")]
mod memory;
mod os;
mod overlay;
mod unlinked;
mod unreadable;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::io;

#[cfg(feature = "testing")]
pub use memory::{DiskImage, MemoryDisk, MemoryMachine};
pub use os::{FileLock, OsDisk};
pub use overlay::OverlayDisk;
pub(crate) use unlinked::UnlinkedFile;
pub use unreadable::overwrite_damaged_bytes;
pub(crate) use unreadable::{is_unreadable, read_with_zeroed_blocks};

use crate::format::parse_numbered_name;
use crate::{Result, StorageError};

/// The alignment of the address, offset and length of a write in [`OpenMode::Direct`]. It is the
/// largest common physical sector size, so aligned writes never share a sector.
pub const BLOCK_SIZE: usize = 4096;

/// The bytes that background work writes between two syncs. A concurrent commit waits for about
/// this much: 5 ms on a 200 MB/s disk, and under 1 ms on NVMe.
pub(crate) const SYNC_STEP_SIZE: usize = 1 << 20;

/// Follows `discarded.N.` in the names of files that the undo of a restore must not put back.
pub(crate) const SUPERSEDED_PREFIX: &str = "superseded.";

/// How [`Disk::open_file`] opens a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// An existing file, read-only.
    Read,
    /// An existing file.
    Write,
    /// An existing file, bypassing the page cache where the file system supports that. Every
    /// access must be aligned to [`BLOCK_SIZE`].
    Direct,
    /// A new file, or an existing file truncated to zero length.
    Create,
}

/// One directory of files.
pub trait Disk: Debug + Send + Sync {
    /// Opens the file `name`. The handle stays valid if the file is renamed or removed.
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>>;
    /// Renames a file atomically, replacing any file named `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Gives the file `name` the second name `link_name`, which must be unused.
    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()>;
    /// Removes the file `name`.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Returns the names in the directory, sorted.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Makes all earlier creations, links, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns the number of bytes that the file system can still allocate.
    fn get_free_bytes(&self) -> io::Result<u64>;
    /// Returns false if the directory has a path, and a new process may find another one there.
    fn is_reachable(&self) -> bool {
        true
    }
    /// Returns whether `name` exists in this directory, or in one that has replaced it at its path.
    /// The file need not be readable.
    fn has_marker_file(&self, name: &str) -> bool {
        self.open_file(name, OpenMode::Read).is_ok()
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`]. A block that the
    /// device cannot read gives [`io::ErrorKind::InvalidData`].
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Writes `bytes` at `offset`, extending the file if necessary.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Makes the contents and the length durable. After a failure, the unsynced writes may stay
    /// readable and yet never become durable.
    fn sync(&self) -> io::Result<()>;
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Returns the number of names that the file has.
    fn get_link_count(&self) -> io::Result<u64>;
    /// Returns the device and the inode number, which no other open file has.
    fn get_id(&self) -> io::Result<(u64, u64)>;
    /// Truncates the file, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;
}

/// Returns the contents of the small file `name`, or `None` if it does not exist.
pub fn read_file(disk: &dyn Disk, name: &str) -> io::Result<Option<Vec<u8>>> {
    let Some(file) = open_if_present(disk, name, OpenMode::Read)? else { return Ok(None) };
    let mut contents = vec![0; file.get_length()? as usize];
    file.read_exact_at(&mut contents, 0)?;
    Ok(Some(contents))
}

/// Creates or replaces the file `name` atomically and durably, by way of `name` + `.tmp`.
pub fn replace_file(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    let temporary_name = format!("{name}.tmp");
    let file = disk.open_file(&temporary_name, OpenMode::Create)?;
    file.write_all_at(contents, 0)?;
    file.sync()?;
    disk.rename_file(&temporary_name, name)?;
    disk.sync_directory()
}

/// [`replace_file`] for an existing file, which is overwritten if the disk has no room for a copy.
/// That is atomic for each sector, so each value in `contents` must lie within one.
pub fn replace_or_overwrite_file(disk: &dyn Disk, name: &str, contents: &[u8]) -> Result<()> {
    match replace_file(disk, name, contents).map_err(StorageError::from) {
        Err(error) if error.is_disk_full() => {
            let file = disk.open_file(name, OpenMode::Write)?;
            // A file that another generation shares must keep its contents.
            if file.get_link_count()? > 1 {
                return Err(error);
            }
            file.write_all_at(contents, 0)?;
            file.sync()?;
            disk.sync_directory()?;
            Ok(file.set_length(contents.len() as u64)?)
        }
        result => result,
    }
}

/// Durably removes the file `name`, if it exists.
pub fn remove_if_present(disk: &dyn Disk, name: &str) -> io::Result<()> {
    if open_if_present(disk, name, OpenMode::Read)?.is_some() {
        disk.remove_file(name)?;
        disk.sync_directory()?;
    }
    Ok(())
}

/// Passes the first `length` bytes of `file` to `visit`, in steps, each with its offset.
pub(crate) fn visit_contents(
    file: &dyn File,
    length: u64,
    mut visit: impl FnMut(&[u8], u64) -> io::Result<()>,
) -> io::Result<()> {
    let mut buffer = Vec::new();
    for offset in (0..length).step_by(SYNC_STEP_SIZE) {
        buffer.resize((length - offset).min(SYNC_STEP_SIZE as u64) as usize, 0);
        file.read_exact_at(&mut buffer, offset)?;
        visit(&buffer, offset)?;
    }
    Ok(())
}

/// Creates the file `name` on `destination` with the first `length` bytes of `source`, and syncs it.
pub(crate) fn copy_prefix(
    source: &dyn File,
    length: u64,
    destination: &dyn Disk,
    name: &str,
) -> io::Result<()> {
    let copy = destination.open_file(name, OpenMode::Create)?;
    visit_contents(source, length, |bytes, offset| {
        copy.write_all_at(bytes, offset)?;
        copy.sync()
    })
}

/// [`copy_prefix`] for the whole of `source`.
pub(crate) fn copy_file(source: &dyn File, destination: &dyn Disk, name: &str) -> Result<()> {
    Ok(copy_prefix(source, source.get_length()?, destination, name)?)
}

pub(crate) fn open_if_present(
    disk: &dyn Disk,
    name: &str,
    mode: OpenMode,
) -> io::Result<Option<Box<dyn File>>> {
    ignore_absence(disk.open_file(name, mode))
}

pub(crate) fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Opens a file whose absence is a loss of data.
pub(crate) fn open_required(disk: &dyn Disk, name: &str, mode: OpenMode) -> Result<Box<dyn File>> {
    open_if_present(disk, name, mode)?.ok_or_else(|| StorageError::Missing(name.to_owned()))
}

/// Reads a small file whose absence is a loss of data.
pub(crate) fn read_required(disk: &dyn Disk, name: &str) -> Result<Vec<u8>> {
    read_file(disk, name)?.ok_or_else(|| StorageError::Missing(name.to_owned()))
}

/// Fills `buffer` from `offset`. Returns false if the file ends first.
pub(crate) fn try_read_at(file: &dyn File, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
    match file.read_exact_at(buffer, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    }
}

/// Returns the numbers of the files that are named `prefix` + number.
pub(crate) fn list_numbered_files(disk: &dyn Disk, prefix: &str) -> io::Result<BTreeSet<u64>> {
    Ok(disk.list_files()?.iter().filter_map(|name| parse_numbered_name(prefix, name)).collect())
}

/// Returns `discarded.N.` with the lowest N that none of `disks` uses for any of `prefixes` or for
/// [`SUPERSEDED_PREFIX`].
pub(crate) fn choose_discard_prefix(disks: &[&dyn Disk], prefixes: &[&str]) -> io::Result<String> {
    let names =
        disks.iter().map(|disk| disk.list_files()).collect::<io::Result<Vec<_>>>()?.concat();
    let has_prefix = |prefix: &str| names.iter().any(|name| name.starts_with(prefix));
    Ok((1..)
        .map(|generation| format!("discarded.{generation}."))
        .find(|unused| {
            prefixes
                .iter()
                .chain([&SUPERSEDED_PREFIX])
                .all(|prefix| !has_prefix(&format!("{unused}{prefix}")))
        })
        .expect("a directory has finitely many files"))
}

/// A reusable buffer for writes in [`OpenMode::Direct`].
#[derive(Default)]
pub(crate) struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns `length` bytes that start at a multiple of [`BLOCK_SIZE`]. They hold earlier
    /// contents, or zeros if the buffer is new.
    pub(crate) fn get_slice(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length + BLOCK_SIZE {
            self.0.resize(length + BLOCK_SIZE, 0);
        }
        let start = self.0.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
        &mut self.0[start..start + length]
    }
}

pub(crate) fn refuse_write<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}
