//! The configuration file, which is the only source of an endpoint's URL.

use std::{
    num::NonZeroU16,
    path::{Path, PathBuf},
};

use quorumpay_input::load_large_toml;
use quorumpay_service::{AdminConfig, ConfigError, LogConfig, resolve_path};
use quorumpay_wallet::StreamStart;
use serde::Deserialize;

/// Fits 100,000 addresses, each on a line with a comment.
const MAX_CONFIG_BYTES: usize = 16 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub(crate) network: PathBuf,
    /// Holds one outbox for each endpoint.
    pub(crate) data_directory: PathBuf,
    /// A wallet directory, whose key signs the queries of its own feed. Either it or `addresses` is required.
    pub wallet: Option<PathBuf>,
    #[serde(default)]
    pub(crate) addresses: Vec<String>,
    /// Where the feed of a new endpoint starts.
    #[serde(default)]
    pub(crate) start: StreamStart,
    /// The default is those of the network file, without a token.
    #[serde(default)]
    pub(crate) indexers: Vec<IndexerConfig>,
    pub(crate) endpoints: Vec<EndpointConfig>,
    #[serde(default)]
    pub(crate) log: LogConfig,
    #[serde(default)]
    pub(crate) admin: AdminConfig,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct IndexerConfig {
    pub url: String,
    pub token_file: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EndpointConfig {
    /// Names the outbox, so the URL can change.
    pub name: String,
    pub url: String,
    /// One `whsec_` secret per line. Each signs every request.
    pub secret_file: PathBuf,
    /// The requests in progress: 16.
    pub max_concurrent_requests: Option<NonZeroU16>,
}

impl Config {
    /// Reads the file at `path`, and resolves the paths in it against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_large_toml("configuration file", path, MAX_CONFIG_BYTES)?;
        let tokens = config.indexers.iter_mut().filter_map(|indexer| indexer.token_file.as_mut());
        let secrets = config.endpoints.iter_mut().map(|endpoint| &mut endpoint.secret_file);
        let others = [&mut config.network, &mut config.data_directory].into_iter();
        for file in others.chain(&mut config.wallet).chain(tokens).chain(secrets) {
            *file = resolve_path(path, file);
        }
        Ok(config)
    }
}
