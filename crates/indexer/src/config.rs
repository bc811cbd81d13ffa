//! The indexer's configuration file.

use std::{
    collections::BTreeSet,
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use quorumpay_export::{StoreConfig, StoreWatermark};
use quorumpay_http::{HttpConfig, redact_url};
use quorumpay_protocol::{Committee, Network, Partition, ValidatorIndex};
use quorumpay_service::{AdminConfig, ConfigError, LogConfig, load_config, resolve_path};
use serde::{Deserialize, Serialize};

use crate::store::AccountFilter;

/// Five seconds of the peak rate. The buffer and its flushing predecessor take about 360 MB.
const DEFAULT_BUFFERED_PAYMENTS: usize = 1 << 20;
/// Holds a million record ids.
const DEFAULT_CACHE_MIB: u32 = 128;
/// A quiet network then writes at most 144 files a day.
const DEFAULT_PARQUET_INTERVAL_S: u32 = 600;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The key file, with a validator's delegation beside it.
    pub key: PathBuf,
    /// Holds the history. An indexer rebuilds a lost one, but the old cursors are then invalid.
    pub data_directory: PathBuf,
    /// Whether anyone may read every payment, as on a test network: false.
    #[serde(default)]
    pub public: bool,
    /// A file with the operator's token, which opens every account: none.
    pub token_file: Option<PathBuf>,
    /// The URLs for which wallets may sign their queries, besides the listening address: the network file's
    /// `indexers`.
    pub urls: Option<Vec<String>>,
    /// The validators to follow: all. The history is complete if one of them is honest and current.
    pub sources: Option<BTreeSet<ValidatorIndex>>,
    /// The payments whose index entries are buffered in memory and rebuilt by a restart: 1,048,576.
    pub buffered_payments: Option<NonZeroUsize>,
    /// The limit of the cache of record ids: 128.
    pub cache_mib: Option<u32>,
    /// The addresses whose transfers are kept: all.
    pub accounts: Option<Vec<String>>,
    /// The range of accounts whose transfers are kept, such as "0000-3fff": all.
    pub partition: Option<Partition>,
    /// How long a payment is kept after it was indexed, in running time: for ever.
    pub retention_s: Option<NonZeroU32>,
    /// The exports that supply what the validators have pruned: none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exports: Vec<StoreConfig>,
    /// Receives every indexed payment as Parquet files: none.
    pub parquet: Option<StoreConfig>,
    /// The time between two writes to `parquet`: 600.
    pub parquet_interval_s: Option<NonZeroU32>,
    pub http: HttpConfig,
    #[serde(default)]
    pub log: LogConfig,
    #[serde(default)]
    pub admin: AdminConfig,
}

impl Config {
    /// Returns a configuration in which every optional key has its default.
    pub fn new(network: PathBuf, key: PathBuf, data_directory: PathBuf, http: HttpConfig) -> Self {
        Self {
            network,
            key,
            data_directory,
            public: false,
            token_file: None,
            urls: None,
            sources: None,
            buffered_payments: None,
            cache_mib: None,
            accounts: None,
            partition: None,
            retention_s: None,
            exports: Vec::new(),
            parquet: None,
            parquet_interval_s: None,
            http,
            log: LogConfig::default(),
            admin: AdminConfig::default(),
        }
    }

    /// Reads the file at `path`, and resolves the paths in it against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config: Self = load_config(path)?;
        Ok(Self {
            network: resolve_path(path, &config.network),
            key: resolve_path(path, &config.key),
            data_directory: resolve_path(path, &config.data_directory),
            token_file: config.token_file.map(|file| resolve_path(path, &file)),
            exports: config.exports.into_iter().map(|store| store.resolve_paths(path)).collect(),
            parquet: config.parquet.map(|store| store.resolve_paths(path)),
            http: config.http.resolve_paths(path),
            ..config
        })
    }

    pub(crate) fn list_sources(
        &self,
        committee: &Committee,
    ) -> anyhow::Result<Vec<ValidatorIndex>> {
        let Some(sources) = &self.sources else { return Ok(committee.iter_indexes().collect()) };
        ensure!(!sources.is_empty(), "`sources` is empty; omit it to follow every validator");
        for source in sources {
            let size = committee.get_size();
            ensure!(committee.contains(*source), "`sources` has {source}, expected below {size}");
        }
        Ok(sources.iter().copied().collect())
    }

    pub(crate) fn parse_filter(&self, network: &Network) -> anyhow::Result<AccountFilter> {
        let partition = self.partition.unwrap_or_default();
        let describe_url = |url: &String| (Partition::from_url(url), redact_url(url));
        let listed_indexers = network.get_file().indexers.iter().map(describe_url).collect();
        let filter = AccountFilter { accounts: None, partition, listed_indexers };
        let Some(accounts) = &self.accounts else { return Ok(filter) };
        ensure!(self.partition.is_none(), "`accounts` and `partition` exclude each other");
        ensure!(!accounts.is_empty(), "`accounts` is empty; omit it to index every account");
        let parse_address = |text: &String| {
            network.parse_address(text).with_context(|| format!("`accounts` has {text:?}"))
        };
        let accounts = accounts.iter().map(parse_address).collect::<Result<_, _>>()?;
        Ok(AccountFilter { accounts: Some(accounts), ..filter })
    }

    pub(crate) fn locate_watermark(&self) -> StoreWatermark {
        StoreWatermark::new(&self.key, &self.data_directory)
    }

    pub(crate) fn get_retention(&self) -> Option<Duration> {
        self.retention_s.map(|seconds| Duration::from_secs(seconds.get().into()))
    }

    pub(crate) fn get_parquet_interval(&self) -> Duration {
        let seconds = self.parquet_interval_s.map_or(DEFAULT_PARQUET_INTERVAL_S, NonZeroU32::get);
        Duration::from_secs(seconds.into())
    }

    pub(crate) fn get_buffered_payments(&self) -> usize {
        self.buffered_payments.map_or(DEFAULT_BUFFERED_PAYMENTS, NonZeroUsize::get)
    }

    pub(crate) fn get_cache_bytes(&self) -> u64 {
        u64::from(self.cache_mib.unwrap_or(DEFAULT_CACHE_MIB)) << 20
    }
}
