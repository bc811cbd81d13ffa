//! The private key file of a validator, gateway or relay.
//!
//! It is TOML with `version = 1`, and `public_key` and `seed` in hexadecimal. The public key detects
//! a corrupted seed. No error quotes the file's contents.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use quorumpay_crypto::SigningKey;
use rand::{TryRngCore, rngs::OsRng};
use serde::{Deserialize, Serialize};

use crate::{parse_toml, read_to_limit};

/// A key file has 166 bytes. The rest is for comments.
const MAX_FILE_BYTES: usize = 4096;
const FORMAT_VERSION: u32 = 1;
const GROUP_AND_OTHER_PERMISSIONS: u32 = 0o077;

/// A key file that cannot be created or used.
#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    #[error("key file {path} already exists, and is never overwritten")]
    AlreadyExists { path: PathBuf },
    #[error("cannot write key file {path}: {error}")]
    Write { path: PathBuf, error: io::Error },
    #[error("cannot read key file {path}: {error}")]
    Read { path: PathBuf, error: io::Error },
    #[error("key file {path} has mode {mode:04o}, which lets other users access it: run chmod 600")]
    InsecureMode { path: PathBuf, mode: u32 },
    #[error("key file {path} has format version {version}, expected {FORMAT_VERSION}")]
    UnsupportedVersion { path: PathBuf, version: u32 },
    #[error(
        "{path} is not a key file: expected TOML with `version`, and 64 hexadecimal digits in \
         each of `public_key` and `seed`"
    )]
    Malformed { path: PathBuf },
    #[error("key file {path} is corrupt: `seed` does not match `public_key`")]
    KeyMismatch { path: PathBuf },
}

/// The part that every format version shares.
#[derive(Deserialize)]
struct Header {
    version: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    version: u32,
    #[serde(with = "hex")]
    public_key: [u8; 32],
    #[serde(with = "hex")]
    seed: [u8; 32],
}

/// Generates a key from the operating system's random source, and stores it as [`write_key_file`]
/// does.
pub fn generate_key_file(path: &Path) -> Result<SigningKey, KeyFileError> {
    let mut seed = [0; 32];
    OsRng.try_fill_bytes(&mut seed).map_err(|error| KeyFileError::Write {
        path: path.into(),
        error: io::Error::other(error),
    })?;
    write_key_file(path, &seed)?;
    Ok(SigningKey::from_seed(&seed))
}

/// Reads the key at `path`, which it generates first unless the file exists.
pub fn load_or_generate_key_file(path: &Path) -> Result<SigningKey, KeyFileError> {
    match generate_key_file(path) {
        Err(KeyFileError::AlreadyExists { .. }) => load_key_file(path),
        result => result,
    }
}

/// Durably creates `path` with mode 0600. It fails if `path` exists, and a crash leaves either the
/// whole file or none.
pub fn write_key_file(path: &Path, seed: &[u8; 32]) -> Result<(), KeyFileError> {
    let public_key = SigningKey::from_seed(seed).get_public_key();
    let contents = Contents { version: FORMAT_VERSION, public_key, seed: *seed };
    let text = toml::to_string(&contents).expect("an integer and two strings are valid TOML");
    create_private_file(path, &text).map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => KeyFileError::AlreadyExists { path: path.into() },
        _ => KeyFileError::Write { path: path.into(), error },
    })
}

/// Reads the key at `path`. It refuses a file that its group or other users can access.
pub fn load_key_file(path: &Path) -> Result<SigningKey, KeyFileError> {
    let read_error = |error| KeyFileError::Read { path: path.into(), error };
    let file = File::open(path).map_err(read_error)?;
    let mode = file.metadata().map_err(read_error)?.permissions().mode() & 0o777;
    if mode & GROUP_AND_OTHER_PERMISSIONS != 0 {
        return Err(KeyFileError::InsecureMode { path: path.into(), mode });
    }
    let mut bytes = Vec::new();
    read_to_limit(file, MAX_FILE_BYTES, &mut bytes).map_err(read_error)?;
    let parse_error = |_| KeyFileError::Malformed { path: path.into() };
    let Header { version } = parse_toml(&bytes).map_err(parse_error)?;
    if version != FORMAT_VERSION {
        return Err(KeyFileError::UnsupportedVersion { path: path.into(), version });
    }
    let contents: Contents = parse_toml(&bytes).map_err(parse_error)?;
    let key = SigningKey::from_seed(&contents.seed);
    if key.get_public_key() != contents.public_key {
        return Err(KeyFileError::KeyMismatch { path: path.into() });
    }
    Ok(key)
}

/// Atomically and durably creates `path` with mode 0600. It fails if `path` exists.
pub fn create_private_file(path: &Path, text: &str) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    // A named temporary file has mode 0600 from its creation.
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist_noclobber(&path)?;
    File::open(directory)?.sync_all()
}
