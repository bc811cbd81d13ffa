//! The validator's configuration file.

use std::{
    net::SocketAddr,
    num::NonZero,
    path::{Path, PathBuf},
    thread::available_parallelism,
    time::Duration,
};

use anyhow::{Context, ensure};
use quorumpay_protocol::{Network, SigningKey};
use quorumpay_service::{
    AdminConfig, ConfigError, LogConfig, load_config, load_key_file, resolve_path,
};
use quorumpay_transport::TrustedProxies;
use serde::{Deserialize, Deserializer, Serialize, de::Error};

use crate::Settings;

/// Beyond this many workers, the state thread is the limit.
const MAX_DEFAULT_WORKERS: usize = 8;

/// Returns the default of `worker_threads` for a validator that has `core_count` cores to itself.
pub fn choose_worker_count(core_count: usize) -> usize {
    if core_count < 2 { 0 } else { core_count.min(MAX_DEFAULT_WORKERS) }
}

/// An Ed25519 public key, in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey(
    #[serde(serialize_with = "hex::serialize", deserialize_with = "parse_public_key")] pub [u8; 32],
);

fn parse_public_key<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
    hex::deserialize(deserializer).map_err(|_: D::Error| {
        Error::custom("expected a public key of 64 hexadecimal digits, as `genesis keygen` prints")
    })
}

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
    /// Holds the archives. The default is `data_directory`.
    pub archive_directory: Option<PathBuf>,
    pub listen: SocketAddr,
    /// The proxies in front of `listen`, which name each client in a PROXY protocol header.
    #[serde(default, skip_serializing_if = "TrustedProxies::is_empty")]
    pub trusted_proxies: TrustedProxies,
    /// The TLS identity of this validator's relay, which alone may drive its recovery.
    pub relay_key: PublicKey,
    /// The TLS identities of the gateways that are listed in addition to those of the network file.
    /// Listed gateways share the reserved capacity.
    #[serde(default)]
    pub gateway_keys: Vec<PublicKey>,
    /// The keys of the operator's exporters and indexers. They read the archives without a delegation,
    /// and the validator prunes only the records that all of them have. See `archive_limit_bytes`.
    #[serde(default)]
    pub history_keys: Vec<PublicKey>,
    /// How many verifications of listed gateways' batches run at once. With 0, the thread of the connections
    /// verifies them, and runs the state machine too. The default is the number of cores, or 0 for one.
    pub worker_threads: Option<usize>,
    /// The log size between two snapshots. The default grows with the number of accounts.
    pub snapshot_interval_bytes: Option<NonZero<u64>>,
    /// The time between two checkpoints. The default is 300. A value below 60 also shortens the turns, and
    /// so must be the same at all validators.
    pub checkpoint_interval_s: Option<NonZero<u64>>,
    /// The validator stops voting and applying while a disk has less free space than this.
    pub min_free_bytes: Option<u64>,
    /// Records that checkpoints cover are deleted while the archives are larger than this. The default
    /// is half of the space on their volume that no other file uses. Only with an explicit value are records
    /// deleted that `history_keys` lack: if it is empty, or if the disk is nearly full.
    pub archive_limit_bytes: Option<NonZero<u64>>,
    /// The pause between two passes of the scrub. The default is an hour.
    pub scrub_interval_s: Option<NonZero<u64>>,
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

    /// Reads the network file and the key, which must be in its committee.
    pub(crate) fn load_identity(&self) -> anyhow::Result<(Network, SigningKey)> {
        let network = self.load_network()?;
        // Every validator signature covers the epoch, but the stored network id does not.
        let epoch = network.get_file().epoch;
        ensure!(
            epoch == 0,
            "configuration key `network`: {} has `epoch` {epoch}, expected 0, because a network keeps \
             the committee of its genesis",
            self.network.display()
        );
        let key = load_key_file(&self.key).context("configuration key `key`")?;
        ensure!(
            network.get_committee().find_index(&key.get_public_key()).is_some(),
            "configuration key `key`: the public key {} of {} belongs to no validator in {}, or \
             is replaced. For a new key, run `quorumpay committee update`",
            hex::encode(key.get_public_key()),
            self.key.display(),
            self.network.display()
        );
        let gateway_keys = self.gateway_keys.iter().map(|key| ("gateway_keys", key));
        let history_keys = self.history_keys.iter().map(|key| ("history_keys", key));
        for (name, PublicKey(listed)) in
            gateway_keys.chain(history_keys).chain([("relay_key", &self.relay_key)])
        {
            ensure!(
                quorumpay_crypto::is_valid_public_key(listed),
                "configuration key `{name}`: {} is a placeholder or no valid public key; expected the \
                 key that `genesis keygen` prints",
                hex::encode(listed)
            );
        }
        Ok((network, key))
    }

    pub(crate) fn load_network(&self) -> anyhow::Result<Network> {
        Network::load(&self.network).context("configuration key `network`")
    }

    /// Returns this configuration with the gateways of `network` added to `gateway_keys`.
    #[must_use]
    pub fn add_network_gateways(&self, network: &Network) -> Self {
        let published = network.get_file().gateways.iter().map(|entry| PublicKey(entry.public_key));
        Self { gateway_keys: published.chain(self.gateway_keys.clone()).collect(), ..self.clone() }
    }

    pub(crate) fn build_settings(&self, network: &Network, key: SigningKey) -> Settings {
        let mut settings = Settings::new(network, key);
        let core_count = available_parallelism().map_or(1, NonZero::get);
        settings.worker_count = self.worker_threads.unwrap_or(choose_worker_count(core_count));
        settings.min_free_bytes = self.min_free_bytes.unwrap_or(settings.min_free_bytes);
        if let Some(seconds) = self.checkpoint_interval_s {
            settings.checkpoint_interval = Duration::from_secs(seconds.get());
        }
        if let Some(seconds) = self.scrub_interval_s {
            settings.scrub_interval = Duration::from_secs(seconds.get());
        }
        settings.archive_limit_bytes = self.archive_limit_bytes.map(NonZero::get);
        // The records after the last snapshot are never pruned, and the log holds each of them.
        let max_interval = settings.archive_limit_bytes.unwrap_or(u64::MAX).div_ceil(2);
        let interval = (self.snapshot_interval_bytes)
            .map_or(settings.snapshot_interval_bytes.min(max_interval), NonZero::get);
        settings.snapshot_interval_bytes = interval;
        settings.scales_snapshot_interval = self.snapshot_interval_bytes.is_none();
        // 1 GiB is the scaled interval of 67 million accounts. Only segments that were used are kept.
        let interval =
            if settings.scales_snapshot_interval { interval.max(1 << 30) } else { interval };
        // The log also grows while a snapshot is written.
        settings.log.recycled_segment_limit = interval.div_ceil(settings.log.segment_size) * 2;
        settings
    }

    pub(crate) fn get_archive_directory(&self) -> &Path {
        self.archive_directory.as_deref().unwrap_or(&self.data_directory)
    }
}
