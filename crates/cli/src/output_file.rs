//! The files that output options name. A mistyped path must not destroy a key, a wallet or
//! a validator's state.
//!
//! Such files are recognized by their contents, so a link, a copy and another wallet are covered too.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use quorumpay_protocol::genesis;
use tempfile::NamedTempFile;

pub const DEFAULT_MODE: u32 = 0o666;
pub const PRIVATE_MODE: u32 = 0o600;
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
    check_replaceable(path)?;
    OutputFile::create(path, DEFAULT_MODE).map_err(|error| OutputPathError(path.into(), error))?;
    Ok(())
}

/// A temporary file that replaces its destination once it is complete.
pub struct OutputFile {
    file: NamedTempFile,
    destination: PathBuf,
    /// False for a pipe, a device, or a file in a directory that is not writable.
    can_rename: bool,
}

impl OutputFile {
    fn create(path: &Path, mode: u32) -> io::Result<Self> {
        if path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/") {
            return Err(io::ErrorKind::IsADirectory.into());
        }
        let (exists, destination) = (path.try_exists()?, follow_links(path)?);
        if !exists || destination.is_file() {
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
                    if let Some(existing) = existing {
                        file.as_file().set_permissions(existing.metadata()?.permissions())?;
                    }
                    return Ok(Self { file, destination, can_rename: true });
                }
                Err(error) if !exists || error.kind() == io::ErrorKind::StorageFull => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        Ok(Self { file: NamedTempFile::new()?, destination: path.into(), can_rename: false })
    }

    /// Durably replaces the destination.
    pub fn commit_contents(self) -> io::Result<()> {
        let directory = self.can_rename.then(|| self.destination.with_file_name(""));
        self.file.as_file().sync_all()?;
        self.replace_destination()?;
        // A directory can be writable without being readable.
        directory.and_then(|path| File::open(path).ok()).map_or(Ok(()), |file| file.sync_all())
    }

    /// Replaces the destination without a sync.
    pub fn replace_destination(mut self) -> io::Result<()> {
        if self.can_rename {
            match self.file.persist(&self.destination) {
                // The destination is a mount point, as a single file in a container is.
                Err(failure) if failure.error.kind() == io::ErrorKind::ResourceBusy => {
                    self.file = failure.file;
                }
                result => return Ok(result.map(drop)?),
            }
        }
        io::copy(&mut self.file.reopen()?, &mut File::create(&self.destination)?).map(drop)
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Starts to replace `path`, unless it is protected. A new file gets `mode`, less the umask.
pub fn create_output_file(path: &Path, mode: u32) -> anyhow::Result<OutputFile> {
    check_replaceable(path)?;
    OutputFile::create(path, mode).with_context(|| describe_failure(path))
}

/// Writes `contents` to [`create_output_file`], and commits them.
pub fn write_output_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let mut file = create_output_file(path, DEFAULT_MODE)?;
    let result = file.write_all(contents.as_ref()).and_then(|()| file.commit_contents());
    result.with_context(|| describe_failure(path))
}

/// Unlike `fs::canonicalize`, it accepts a link whose target is absent. `path` must have no cycle.
fn follow_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    while let Ok(target) = fs::read_link(&path) {
        path = path.with_file_name("").join(target);
    }
    Ok(path)
}

fn describe_failure(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

fn check_replaceable(path: &Path) -> anyhow::Result<()> {
    let prefix = read_prefix(path).with_context(|| describe_failure(path))?;
    match describe_protected_directory(path).or_else(|| describe_protected_contents(&prefix)) {
        Some(description) => Err(ProtectedFileError { path: path.into(), description }.into()),
        None => Ok(()),
    }
}

fn describe_protected_directory(path: &Path) -> Option<&'static str> {
    let path = fs::canonicalize(path).ok()?;
    PROTECTED_DIRECTORIES.into_iter().find_map(|(names, description)| {
        names.iter().all(|name| path.with_file_name(name).is_file()).then_some(description)
    })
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
    let is_pem_key = |line: &str| line.starts_with("-----BEGIN ") && line.contains("PRIVATE KEY");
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
    } else if prefix.starts_with(WATERMARK_PREFIX) {
        Some("a validator's watermark")
    } else {
        STORE_PREFIXES.iter().any(|magic| prefix.starts_with(magic)).then_some("a wallet's store")
    }
}
