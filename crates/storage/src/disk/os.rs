//! The operating system's files.

use std::fs::{self, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use rustix::fs::{Access, AtFlags, Mode, OFlags, access};

use super::{Disk, File, OpenMode};
use crate::{Result, StorageError};

/// Files can hold keys and payment history, so only the owner may access them.
const FILE_PERMISSIONS: Mode = Mode::RUSR.union(Mode::WUSR);

/// A directory of the operating system. Its errors name the operation and the path.
///
/// It resolves its path once, so a volume that is mounted there later is never touched.
#[derive(Clone, Debug)]
pub struct OsDisk {
    directory: PathBuf,
    /// Set by the first operation that finds the directory.
    handle: Arc<OnceLock<fs::File>>,
}

impl OsDisk {
    /// Refers to `directory` without creating it. While it is absent, each of its files is too.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), handle: Arc::default() }
    }

    /// Opens `directory`, durably creating it and its ancestors if necessary.
    pub fn open(directory: impl AsRef<Path>) -> io::Result<Self> {
        let directory = directory.as_ref();
        let directory = std::path::absolute(directory).add_context("resolve", directory)?;
        fs::create_dir_all(&directory).add_context("create directory", &directory)?;
        // A killed process may have created any of these without a sync. It cannot have created an
        // entry in a directory that is read-only for this user.
        let parents = directory.ancestors().skip(1);
        let is_writable = |path: &&Path| access(*path, Access::READ_OK | Access::WRITE_OK).is_ok();
        parents.take_while(is_writable).try_for_each(sync_directory)?;
        let disk = Self::new(directory);
        disk.get_handle().add_context("open", &disk.directory)?;
        Ok(disk)
    }

    fn get_handle(&self) -> io::Result<&fs::File> {
        if let Some(handle) = self.handle.get() {
            return Ok(handle);
        }
        // The dot makes an empty path the working directory, and a regular file an error.
        let handle = fs::File::open(self.directory.join("."))?;
        Ok(self.handle.get_or_init(|| handle))
    }

    /// Passes the directory to `call`, which performs `operation` on the file `name`.
    fn run_operation<T>(
        &self,
        operation: &str,
        name: Option<&str>,
        call: impl FnOnce(&fs::File) -> rustix::io::Result<T>,
    ) -> io::Result<T> {
        let path = name.map_or_else(|| self.directory.clone(), |name| self.directory.join(name));
        self.get_handle().and_then(|handle| Ok(call(handle)?)).add_context(operation, &path)
    }
}

impl Disk for OsDisk {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let path = self.directory.join(name);
        let flags = match mode {
            OpenMode::Read => OFlags::RDONLY,
            OpenMode::Write | OpenMode::Direct => OFlags::RDWR,
            OpenMode::Create => OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC,
        };
        let file = fs::File::from(self.run_operation("open", Some(name), |directory| {
            rustix::fs::openat(directory, name, flags | OFlags::CLOEXEC, FILE_PERMISSIONS)
        })?);
        #[cfg(target_os = "linux")]
        if mode == OpenMode::Direct {
            match rustix::fs::fcntl_setfl(&file, OFlags::DIRECT) {
                // EINVAL: the file system lacks O_DIRECT. Buffered writes are equally durable.
                Ok(()) | Err(rustix::io::Errno::INVAL) => {}
                Err(errno) => return Err(errno).add_context("set O_DIRECT on", &path),
            }
        }
        Ok(Box::new(OsFile { file, path }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.run_operation("rename", Some(old_name), |directory| {
            rustix::fs::renameat(directory, old_name, directory, new_name)
        })
    }

    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()> {
        self.run_operation("hard-link", Some(name), |directory| {
            rustix::fs::linkat(directory, name, directory, link_name, AtFlags::empty())
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.run_operation("remove", Some(name), |directory| {
            rustix::fs::unlinkat(directory, name, AtFlags::empty())
        })
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names: Vec<String> = self.run_operation("list", None, |directory| {
            let entries = rustix::fs::Dir::read_from(directory)?;
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
        })?;
        names.retain(|name| ![".", "..", "lost+found"].contains(&&**name));
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.get_handle().and_then(fs::File::sync_all).add_context("fsync", &self.directory)
    }

    fn is_reachable(&self) -> bool {
        let read_id = |metadata: io::Result<fs::Metadata>| {
            metadata.ok().map(|metadata| (metadata.dev(), metadata.ino()))
        };
        let named_id = read_id(self.directory.join(".").metadata());
        named_id.is_some() && named_id == read_id(self.get_handle().and_then(fs::File::metadata))
    }

    fn has_marker_file(&self, name: &str) -> bool {
        let has_entry =
            |handle| rustix::fs::statat(handle, name, AtFlags::SYMLINK_NOFOLLOW).is_ok();
        self.get_handle().is_ok_and(has_entry)
            || self.directory.join(name).symlink_metadata().is_ok()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let usage = self.run_operation("statvfs", None, |file| rustix::fs::fstatvfs(file))?;
        // A file system without a fixed number of inodes reports 0 of them.
        let has_inodes = usage.f_files == 0 || usage.f_favail > 0;
        Ok(if has_inodes { usage.f_bavail.saturating_mul(usage.f_frsize) } else { 0 })
    }
}

fn sync_directory(path: &Path) -> io::Result<()> {
    fs::File::open(path).and_then(|directory| directory.sync_all()).add_context("fsync", path)
}

struct OsFile {
    file: fs::File,
    path: PathBuf,
}

impl File for OsFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let result = self.file.read_exact_at(buffer, offset).map_err(|error| {
            match rustix::io::Errno::from_io_error(&error) {
                Some(rustix::io::Errno::IO) => io::Error::new(io::ErrorKind::InvalidData, error),
                _ => error,
            }
        });
        result.add_context("read", &self.path)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).add_context("write", &self.path)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().add_context("fdatasync", &self.path)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata().add_context("stat", &self.path)?.len())
    }

    fn get_id(&self) -> io::Result<(u64, u64)> {
        let metadata = self.file.metadata().add_context("stat", &self.path)?;
        Ok((metadata.dev(), metadata.ino()))
    }

    fn get_link_count(&self) -> io::Result<u64> {
        Ok(self.file.metadata().add_context("stat", &self.path)?.nlink())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length).add_context("truncate", &self.path)
    }
}

/// An exclusive `flock` on a file or directory. It is released on drop and at process exit.
#[derive(Debug)]
pub struct FileLock {
    _file: fs::File,
}

impl FileLock {
    /// Locks the existing `path`, or fails at once with [`StorageError::InUse`].
    pub fn acquire(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let file = fs::File::open(path).add_context("open", path)?;
        match file.try_lock() {
            Ok(()) => Ok(Self { _file: file }),
            Err(TryLockError::WouldBlock) => Err(StorageError::InUse(path.to_owned())),
            Err(TryLockError::Error(error)) => Ok(Err(error).add_context("lock", path)?),
        }
    }
}

trait ErrorContext<T> {
    /// Adds `operation` and `path` to the error's message and preserves its kind.
    fn add_context(self, operation: &str, path: &Path) -> io::Result<T>;
}

impl<T, E: Into<io::Error>> ErrorContext<T> for Result<T, E> {
    fn add_context(self, operation: &str, path: &Path) -> io::Result<T> {
        self.map_err(|error| {
            let error = error.into();
            io::Error::new(error.kind(), format!("cannot {operation} {}: {error}", path.display()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_is_reachable_only_at_its_path() {
        let root = tempfile::tempdir().unwrap();
        let [path, moved_path] = ["data", "moved"].map(|name| root.path().join(name));
        let disk = OsDisk::open(&path).unwrap();
        fs::rename(&path, &moved_path).unwrap();
        assert!(!disk.is_reachable());
        fs::create_dir(&path).unwrap();
        assert!(!disk.is_reachable());
        fs::rename(&moved_path, &path).unwrap();
        assert!(disk.is_reachable());
    }
}
