//! TOML configuration files.

use std::{
    io,
    path::{Path, PathBuf},
};

use serde::de::DeserializeOwned;

/// A configuration file that cannot be used. The TOML errors include the line and column.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read configuration file {path}: {error}")]
    Read { path: PathBuf, error: io::Error },
    #[error("invalid configuration file {path}: {error}")]
    InvalidDocument { path: PathBuf, error: Box<toml::de::Error> },
    #[error("invalid configuration file {path}, key `{key}`: {error}")]
    InvalidKey { path: PathBuf, key: String, error: Box<toml::de::Error> },
}

/// Reads the TOML file at `path`. Give `T` and its tables `#[serde(deny_unknown_fields)]`, so that a
/// misspelled key is an error.
pub fn load_config<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = std::fs::read_to_string(path)
        .map_err(|error| ConfigError::Read { path: path.into(), error })?;
    let document = toml::Deserializer::parse(&text)
        .map_err(|error| ConfigError::InvalidDocument { path: path.into(), error: error.into() })?;
    serde_path_to_error::deserialize(document).map_err(|error| {
        let key = error.path().iter().next().map(|_| error.path().to_string());
        let (path, error) = (path.into(), error.into_inner().into());
        match key {
            Some(key) => ConfigError::InvalidKey { path, key, error },
            None => ConfigError::InvalidDocument { path, error },
        }
    })
}

/// Resolves a `path` that the file `config_path` contains: a relative one starts at that file's
/// directory, so its meaning does not depend on the working directory.
pub fn resolve_path(config_path: &Path, path: &Path) -> PathBuf {
    config_path.parent().unwrap_or(config_path).join(path)
}
