//! The relay's configuration file.

use std::path::{Path, PathBuf};

use quorumpay_protocol::ValidatorIndex;
use quorumpay_service::{AdminConfig, ConfigError, LogConfig, load_config, resolve_path};
use serde::{Deserialize, Serialize};

/// The contents of `relay.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The key file of the relay's TLS identity. Its public key is the validator's `relay_key`.
    pub key: PathBuf,
    /// The index of the relay's own validator in the network file.
    pub validator: ValidatorIndex,
    /// `host:port` of that validator, if it differs from the public endpoint in the network file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub validator_endpoint: Option<String>,
    /// Holds the catch-up cursors, which the relay recomputes if they are lost.
    pub state_directory: PathBuf,
    #[serde(default)]
    pub log: LogConfig,
    #[serde(default)]
    pub admin: AdminConfig,
}

impl Config {
    /// Reads the file at `path`, and resolves its paths against the file's directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_config(path)?;
        for field in [&mut config.network, &mut config.key, &mut config.state_directory] {
            *field = resolve_path(path, field);
        }
        Ok(config)
    }
}
