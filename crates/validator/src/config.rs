//! The validator's configuration file.

use std::{
    net::SocketAddr,
    num::NonZero,
    path::{Path, PathBuf},
};

use quorumpay_service::{AdminConfig, ConfigError, LogConfig, load_config, resolve_path};
use serde::{Deserialize, Serialize};

/// An Ed25519 public key, in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The genesis file that the network file describes.
    pub genesis: PathBuf,
    /// The validator's key file. The watermark lives in the same directory, which must be outside
    /// `data_directory`, and must never be backed up or restored with it.
    pub key: PathBuf,
    /// Holds the write-ahead log and the snapshots.
    pub data_directory: PathBuf,
    /// Holds the archives, which grow with history. The default is `data_directory`.
    pub archive_directory: Option<PathBuf>,
    pub listen: SocketAddr,
    /// The TLS identity of this validator's relay, which alone may drive its recovery.
    pub relay_key: PublicKey,
    /// The TLS identities of the gateways that share the reserved capacity.
    #[serde(default)]
    pub gateway_keys: Vec<PublicKey>,
    /// Threads that verify the batches of listed gateways. The default is the number of cores.
    pub worker_threads: Option<NonZero<usize>>,
    /// The log size between two snapshots. The default grows with the number of accounts.
    pub snapshot_interval_bytes: Option<u64>,
    /// The validator stops voting and applying while a disk has less free space than this.
    pub min_free_bytes: Option<u64>,
    #[serde(default)]
    pub log: LogConfig,
    #[serde(default)]
    pub admin: AdminConfig,
}

impl Config {
    /// Reads the file at `path`. Relative paths in it start at its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_config(path)?;
        let Self { network, genesis, key, data_directory, archive_directory, .. } = &mut config;
        for field in [network, genesis, key, data_directory].into_iter().chain(archive_directory) {
            *field = resolve_path(path, field);
        }
        Ok(config)
    }

    pub(crate) fn get_archive_directory(&self) -> &Path {
        self.archive_directory.as_deref().unwrap_or(&self.data_directory)
    }
}
