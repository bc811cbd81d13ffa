//! The files that output options name. A mistyped path must not destroy a key, a wallet or
//! a validator's state.
//!
//! Such files are recognized by their contents, so a link, a copy and another wallet are covered too.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;

/// The size limit of a key file.
const PREFIX_BYTES: u64 = 4096;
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

/// Fails if `path` cannot be written. A command calls this before work that it cannot repeat.
pub fn check_output_path(path: &Path) -> anyhow::Result<()> {
    anyhow::ensure!(!path.is_dir(), "cannot write {}: it is a directory", path.display());
    check_replaceable(path)?;
    if !path.exists() {
        let directory = std::path::absolute(path)?.with_file_name("");
        tempfile::tempfile_in(directory).with_context(|| describe_failure(path))?;
    }
    Ok(())
}

/// Creates or truncates `path`, unless it is protected.
pub fn create_output_file(path: &Path) -> anyhow::Result<File> {
    check_replaceable(path)?;
    File::create(path).with_context(|| describe_failure(path))
}

/// Writes `contents` to [`create_output_file`].
pub fn write_output_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    create_output_file(path)?.write_all(contents.as_ref()).with_context(|| describe_failure(path))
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
    } else if prefix.starts_with(WATERMARK_PREFIX) {
        Some("a validator's watermark")
    } else {
        STORE_PREFIXES.iter().any(|magic| prefix.starts_with(magic)).then_some("a wallet's store")
    }
}
