//! The loader of TOML files: configurations, network files, descriptors and workloads.

use std::{
    io,
    path::{Path, PathBuf},
};

use serde::de::DeserializeOwned;

use crate::{read_file, truncate_middle};

/// Five times a list of 256 validators and gateways with 253-byte host names.
const MAX_TOML_BYTES: usize = 1 << 20;
/// Fits the list of a table's valid keys, which the message about an unknown key includes.
const MAX_MESSAGE_BYTES: usize = 600;
/// Several times the longest valid key path.
const MAX_KEY_BYTES: usize = 128;

/// A TOML file that cannot be used. `kind` says what it is, such as "network file".
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {kind} {path}: {error}")]
    Read { kind: &'static str, path: PathBuf, error: io::Error },
    #[error("invalid {kind} {path}: {error}")]
    Malformed { kind: &'static str, path: PathBuf, error: TomlError },
}

/// A syntax or schema error. Unlike the `toml` crate's, its length is independent of the input's.
#[derive(Debug, thiserror::Error)]
#[error(
    "line {line}, column {column}{}: {message}",
    key.as_ref().map(|key| format!(", key `{key}`")).unwrap_or_default()
)]
pub struct TomlError {
    line: usize,
    column: usize,
    key: Option<String>,
    message: String,
}

impl TomlError {
    /// `prefix` is the document up to the error.
    fn new(prefix: &[u8], key: Option<String>, message: &str) -> Self {
        let prefix = String::from_utf8_lossy(prefix);
        Self {
            line: prefix.split('\n').count(),
            column: prefix.chars().rev().take_while(|c| *c != '\n').count() + 1,
            key: key.map(|key| truncate_middle(&key, MAX_KEY_BYTES).into()),
            message: truncate_middle(message, MAX_MESSAGE_BYTES).into(),
        }
    }
}

/// Parses a TOML document.
pub fn parse_toml<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, TomlError> {
    let convert_error = |error: &toml::de::Error, key| {
        let prefix = error.span().and_then(|span| bytes.get(..span.start));
        TomlError::new(prefix.unwrap_or_default(), key, error.message())
    };
    let text = str::from_utf8(bytes)
        .map_err(|error| TomlError::new(&bytes[..error.valid_up_to()], None, "invalid UTF-8"))?;
    let document = toml::Deserializer::parse(text).map_err(|error| convert_error(&error, None))?;
    serde_path_to_error::deserialize(document).map_err(|error| {
        let key = error.path().iter().next().map(|_| error.path().to_string());
        convert_error(error.inner(), key)
    })
}

/// Reads a TOML file of up to 1 MiB, which errors call `kind`. Give `T` and its tables
/// `#[serde(deny_unknown_fields)]`, so that a misspelled key is an error.
pub fn load_toml<T: DeserializeOwned>(kind: &'static str, path: &Path) -> Result<T, ConfigError> {
    load_large_toml(kind, path, MAX_TOML_BYTES)
}

/// [`load_toml`] for a file of up to `max_bytes`.
pub fn load_large_toml<T: DeserializeOwned>(
    kind: &'static str,
    path: &Path,
    max_bytes: usize,
) -> Result<T, ConfigError> {
    let bytes = read_file(path, max_bytes).map_err(|error| ConfigError::Read {
        kind,
        path: path.into(),
        error,
    })?;
    parse_toml(&bytes).map_err(|error| ConfigError::Malformed { kind, path: path.into(), error })
}

/// Reads a process's configuration file as [`load_toml`] does.
pub fn load_config<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    load_toml("configuration file", path)
}

/// Resolves a `path` that the file `config_path` contains: a relative one starts at that file's
/// directory, so its meaning does not depend on the working directory.
pub fn resolve_path(config_path: &Path, path: &Path) -> PathBuf {
    config_path.parent().unwrap_or(config_path).join(path)
}
