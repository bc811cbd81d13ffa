//! The exporter's configuration file.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use quorumpay_protocol::{Network, ValidatorIndex};
use quorumpay_service::{AdminConfig, ConfigError, LogConfig, load_config, resolve_path};
use serde::{Deserialize, Serialize};

use crate::StoreConfig;

/// A quiet network then writes at most 1,440 segments a day.
const DEFAULT_SEGMENT_INTERVAL_S: u32 = 60;
/// A checkpoint of 40 million accounts has 1.7 GB.
const DEFAULT_CHECKPOINT_INTERVAL_S: u32 = 24 * 3600;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The key file. Its public key is in the validator's `history_keys`.
    pub key: PathBuf,
    /// The index of the validator whose archive is exported.
    pub validator: ValidatorIndex,
    /// `host:port` of that validator: its endpoint in the network file.
    pub validator_endpoint: Option<String>,
    /// The longest time that a record waits for its segment to fill: 60.
    pub segment_interval_s: Option<u32>,
    /// The shortest time between two exported checkpoints: 86,400.
    pub checkpoint_interval_s: Option<u32>,
    pub store: StoreConfig,
    #[serde(default)]
    pub log: LogConfig,
    #[serde(default)]
    pub admin: AdminConfig,
}

impl Config {
    /// Reads the file at `path`, and resolves the paths in it against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config: Self = load_config(path)?;
        Ok(Self {
            network: resolve_path(path, &config.network),
            key: resolve_path(path, &config.key),
            store: config.store.resolve_paths(path),
            ..config
        })
    }

    /// Reads the network file, and applies `validator_endpoint`.
    pub(crate) fn load_network(&self) -> Result<Network> {
        let network = Network::load(&self.network).context("configuration key `network`")?;
        let (mut file, index) = (network.get_file().clone(), self.validator);
        let validator_count = file.validators.len();
        let entry = file.validators.get_mut(usize::from(index)).with_context(|| {
            format!("`validator` is {index}, expected an index below {validator_count}")
        })?;
        if let Some(endpoint) = &self.validator_endpoint {
            entry.endpoint.clone_from(endpoint);
        }
        Network::new(file).context("configuration key `validator_endpoint`")
    }

    pub(crate) fn get_segment_interval(&self) -> Duration {
        Duration::from_secs(self.segment_interval_s.unwrap_or(DEFAULT_SEGMENT_INTERVAL_S).into())
    }

    pub(crate) fn get_checkpoint_interval_s(&self) -> u64 {
        self.checkpoint_interval_s.unwrap_or(DEFAULT_CHECKPOINT_INTERVAL_S).into()
    }
}
