//! The files that output options name. A mistyped path must not destroy a key, a wallet or
//! a validator's state.
//!
//! Such files are recognized by their contents, so a link, a copy and another wallet are covered too.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use quorumpay_issuer::{IssuerFile, Proposal};
use quorumpay_protocol::genesis;
use quorumpay_storage::{Generations, OsDisk};
use rustix::fs::{XattrFlags, fgetxattr, fremovexattr, fsetxattr};
use tempfile::NamedTempFile;

pub const DEFAULT_MODE: u32 = 0o666;
pub const PRIVATE_MODE: u32 = 0o600;
const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
const DESCRIPTOR_DIRECTORY: &str = "/dev/fd";
/// The size limit of a TOML file.
const PREFIX_BYTES: u64 = 1 << 20;
/// Every output file is longer.
const SEED_BYTES: usize = 32;
/// The magic numbers of redb, of SQLite and of SQLite's write-ahead log.
const STORE_PREFIXES: [&[u8]; 3] = [b"redb\x1a\n", b"SQLite format 3\0", b"\x37\x7f\x06"];
const WATERMARK_PREFIX: &[u8] = b"QPWM";
/// Directories whose files have no magic number, and the names by which each is recognized.
const PROTECTED_DIRECTORIES: [(&[&str], &str); 3] = [
    // The TypeScript SDK uses LevelDB.
    (&["CURRENT", "LOCK"], "a wallet's store"),
    (&["log.header"], "in a validator's data directory"),
    (&["archive.records.index"], "in a validator's archive directory"),
];

#[derive(Debug, thiserror::Error)]
#[error("{path} is {description}, and is never overwritten; choose another output path")]
pub struct ProtectedFileError {
    path: PathBuf,
    description: &'static str,
}

/// An error that a different output path avoids.
#[derive(Debug, thiserror::Error)]
#[error("cannot write {0}")]
pub struct OutputPathError(PathBuf, #[source] io::Error);

/// Fails if `path` cannot be written. A command calls this before work that it cannot repeat.
pub fn check_output_path(path: &Path) -> anyhow::Result<()> {
    OutputFiles::default().check_replaceable(path)?;
    OutputFile::create(path, DEFAULT_MODE).map_err(|error| OutputPathError(path.into(), error))?;
    Ok(())
}

/// A temporary file that replaces its destination once it is complete.
pub struct OutputFile {
    /// `None` if no directory accepts one. The contents are then in `buffer`.
    file: Option<NamedTempFile>,
    buffer: Vec<u8>,
    destination: PathBuf,
    /// False for a pipe, a device, a descriptor, a file whose owner or ACL a new file cannot have, or
    /// one in a directory that is not writable.
    can_rename: bool,
}

impl OutputFile {
    fn create(path: &Path, mode: u32) -> io::Result<Self> {
        if path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/") {
            return Err(io::ErrorKind::IsADirectory.into());
        }
        let (exists, destination) = (path.try_exists()?, follow_links(path)?);
        if !exists || (destination.is_file() && !is_descriptor(&destination)) {
            // A rename would ignore that the destination is read-only.
            let existing = exists.then(|| File::options().write(true).open(path)).transpose()?;
            let mut builder = tempfile::Builder::new();
            builder.permissions(fs::Permissions::from_mode(if exists {
                PRIVATE_MODE
            } else {
                mode
            }));
            match builder.tempfile_in(destination.with_file_name("")) {
                Ok(file) => {
                    let can_rename = match existing {
                        Some(existing) => copy_owner_and_mode(&existing, file.as_file())?,
                        None => true,
                    };
                    return Ok(Self {
                        file: Some(file),
                        buffer: Vec::new(),
                        destination,
                        can_rename,
                    });
                }
                Err(error) if !exists || error.kind() == io::ErrorKind::StorageFull => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        let file = NamedTempFile::new().ok();
        Ok(Self { file, buffer: Vec::new(), destination, can_rename: false })
    }

    /// Durably replaces the destination.
    pub fn commit_contents(self) -> io::Result<()> {
        let directory = self.can_rename.then(|| self.destination.with_file_name(""));
        self.file.iter().try_for_each(|file| file.as_file().sync_all())?;
        self.replace_destination()?;
        // A directory can be writable without being readable.
        directory.and_then(|path| File::open(path).ok()).map_or(Ok(()), |file| file.sync_all())
    }

    /// Replaces the destination without a sync.
    pub fn replace_destination(mut self) -> io::Result<()> {
        if let Some(file) = self.file.take_if(|_| self.can_rename) {
            match file.persist(&self.destination) {
                // The destination is a mount point, as a single file in a container is.
                Err(failure) if failure.error.kind() == io::ErrorKind::ResourceBusy => {
                    self.file = Some(failure.file);
                }
                result => return Ok(result.map(drop)?),
            }
        }
        let copy_contents = |writer: &mut dyn Write| {
            match &self.file {
                Some(file) => drop(io::copy(&mut file.reopen()?, writer)?),
                None => writer.write_all(&self.buffer)?,
            }
            writer.flush()
        };
        // Opening a standard stream again would truncate its file, and write at a separate offset.
        let is_own_descriptor = resolve_parent(&self.destination).is_some_and(|parent| {
            fs::canonicalize(DESCRIPTOR_DIRECTORY).is_ok_and(|own| own == parent)
        });
        if is_own_descriptor && self.destination.ends_with("1") {
            copy_contents(&mut io::stdout())
        } else if is_own_descriptor && self.destination.ends_with("2") {
            copy_contents(&mut io::stderr())
        } else {
            let mut file = File::create(&self.destination)?;
            copy_contents(&mut file)?;
            if file.metadata()?.is_file() { file.sync_all() } else { Ok(()) }
        }
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.file {
            Some(file) => file.write(bytes),
            None => self.buffer.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.iter_mut().try_for_each(Write::flush)
    }
}

/// Returns false if this process cannot give `target` the user, the group and the ACL of `source`.
fn copy_owner_and_mode(source: &File, target: &File) -> io::Result<bool> {
    let (expected, actual) = (source.metadata()?, target.metadata()?);
    let has_owner = (expected.uid(), expected.gid()) == (actual.uid(), actual.gid())
        || fchown(target, Some(expected.uid()), Some(expected.gid())).is_ok();
    let is_copied = has_owner && copy_acl(source, target).is_ok();
    if is_copied {
        target.set_permissions(expected.permissions())?;
    }
    Ok(is_copied)
}

/// Gives `target` the POSIX ACL of `source`, or none. The mode alone would grant the ACL's mask to the
/// file's group, and enable the entries that `target` has inherited from its directory.
pub fn copy_acl(source: &File, target: &File) -> io::Result<()> {
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    if let Ok(length) = fgetxattr(source, ACL_ATTRIBUTE, &mut acl[..]) {
        fsetxattr(target, ACL_ATTRIBUTE, &acl[..length], XattrFlags::empty())?;
    } else if fgetxattr(target, ACL_ATTRIBUTE, &mut acl[..]).is_ok() {
        fremovexattr(target, ACL_ATTRIBUTE)?;
    }
    Ok(())
}

fn resolve_parent(path: &Path) -> Option<PathBuf> {
    fs::canonicalize(path.parent()?).ok()
}

/// Returns whether `path` names an open file of some process, which a rename would unlink.
fn is_descriptor(path: &Path) -> bool {
    resolve_parent(path).is_some_and(|parent| {
        parent.starts_with("/proc") || parent == Path::new(DESCRIPTOR_DIRECTORY)
    })
}

/// Starts to replace `path`, unless it is protected. A new file gets `mode`, less the umask.
pub fn create_output_file(path: &Path, mode: u32) -> anyhow::Result<OutputFile> {
    OutputFiles::default().create_file(path, mode)
}

/// Writes `contents` to [`create_output_file`], and commits them.
pub fn write_output_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    OutputFiles::default().check_replaceable(path)?;
    replace_protected_file(path, contents)
}

/// Like [`write_output_file`], for a caller that has read the file, and knows that `contents` supersede it.
pub fn replace_protected_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let result = OutputFile::create(path, DEFAULT_MODE).and_then(|mut file| {
        file.write_all(contents.as_ref())?;
        file.commit_contents()
    });
    result.with_context(|| describe_failure(path))
}

/// Unlike `fs::canonicalize`, it accepts a link whose target is absent, and stops at a descriptor.
/// `path` must have no cycle.
fn follow_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    while let Ok(target) = fs::read_link(&path)
        && !is_descriptor(&path)
    {
        path = path.with_file_name("").join(target);
    }
    Ok(path)
}

fn describe_failure(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// Creates many output files, and lists each of their directories only once.
#[derive(Default)]
pub struct OutputFiles {
    /// The result of [`describe_protected_directory`] for each canonical path.
    directories: HashMap<PathBuf, Option<&'static str>>,
}

impl OutputFiles {
    /// Like [`create_output_file`].
    pub fn create_file(&mut self, path: &Path, mode: u32) -> anyhow::Result<OutputFile> {
        self.check_replaceable(path)?;
        OutputFile::create(path, mode).with_context(|| describe_failure(path))
    }

    fn check_replaceable(&mut self, path: &Path) -> anyhow::Result<()> {
        let prefix = read_prefix(path).with_context(|| describe_failure(path))?;
        match self.describe_parent(path).or_else(|| describe_protected_contents(&prefix)) {
            Some(description) => Err(ProtectedFileError { path: path.into(), description }.into()),
            None => Ok(()),
        }
    }

    fn describe_parent(&mut self, path: &Path) -> Option<&'static str> {
        let entry = self.directories.entry(fs::canonicalize(path).ok()?.parent()?.into());
        *entry.or_insert_with_key(|directory| describe_protected_directory(directory))
    }
}

fn describe_protected_directory(directory: &Path) -> Option<&'static str> {
    // The files of a validator that has recovered have a generation's suffix.
    let disk = Arc::new(OsDisk::new(directory));
    let views = [Generations::for_log(disk.clone()), Generations::for_archives(disk)]
        .map(|generations| generations.open_view(generations.find_newest().unwrap_or(0)));
    let has_file = |name: &&str| {
        directory.join(name).is_file() || views.iter().any(|view| view.has_marker_file(name))
    };
    PROTECTED_DIRECTORIES
        .into_iter()
        .find_map(|(names, description)| names.iter().all(has_file).then_some(description))
}

/// Returns no bytes unless `path` is a regular file: reading a pipe would block.
fn read_prefix(path: &Path) -> io::Result<Vec<u8>> {
    let mut prefix = Vec::new();
    if fs::metadata(path).is_ok_and(|metadata| metadata.is_file()) {
        File::open(path)?.take(PREFIX_BYTES).read_to_end(&mut prefix)?;
    }
    Ok(prefix)
}

fn describe_protected_contents(prefix: &[u8]) -> Option<&'static str> {
    let text = String::from_utf8_lossy(prefix);
    let is_pem_key = |line: &str| line.contains("-----BEGIN ") && line.contains("PRIVATE KEY");
    let table = text.parse::<toml::Table>().unwrap_or_default();
    let has_public_key = table.contains_key("public_key");
    if text.lines().any(is_pem_key) || (has_public_key && table.contains_key("seed")) {
        Some("a private key")
    } else if prefix.len() == SEED_BYTES {
        Some("32 bytes long, like a key that an SDK has exported")
    } else if has_public_key && table.contains_key("version") && table.len() == 2 {
        Some("a wallet's manifest")
    } else if table.contains_key("genesis") || table.contains_key("network") {
        Some("a network file, or a validator's or another server's configuration")
    } else if prefix.starts_with(&genesis::HEADER) {
        Some("a validator's genesis file")
    } else if prefix.starts_with(&Proposal::MAGIC) {
        Some("another proposal of the issuer, which `issuer configure --keep` may need")
    } else if prefix.starts_with(WATERMARK_PREFIX) {
        Some("a validator's watermark")
    } else {
        STORE_PREFIXES.iter().any(|magic| prefix.starts_with(magic)).then_some("a wallet's store")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A listing for each replaced file makes the repeat of a payroll quadratic.
    #[test]
    fn directory_is_checked_once_for_many_files() {
        let (directory, mut files) = (tempfile::tempdir().unwrap(), OutputFiles::default());
        let [first, second, marker] =
            ["a", "b", "log.header"].map(|name| directory.path().join(name));
        [&first, &second].iter().for_each(|path| fs::write(path, "").unwrap());
        files.create_file(&first, DEFAULT_MODE).unwrap();
        fs::write(marker, "").unwrap();
        assert!(files.create_file(&second, DEFAULT_MODE).is_ok());
        assert!(create_output_file(&second, DEFAULT_MODE).is_err());
    }
}
