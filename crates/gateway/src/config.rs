//! The gateway's configuration file.

use std::{
    net::SocketAddr,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};

use quorumpay_client::driver::{CoordinateHints, DriverConfig, SpareVotes};
use quorumpay_service::{AdminConfig, ConfigError, LogConfig, load_config, resolve_path};
use quorumpay_transport::TrustedProxies;
use serde::{Deserialize, Serialize};

use crate::http::HttpConfig;

/// The clients of 33,000 payments/s take about half of one. Each further thread adds wake-ups.
const MAX_DEFAULT_WORKER_THREADS: usize = 2;
/// Each batch is a burst of about 3 MB, which these threads encrypt and write in parallel.
const MAX_DEFAULT_LINK_THREADS: usize = 3;
/// Without AVX-512 IFMA a thread verifies 45,000 signatures/s. An idle thread costs nothing.
const MAX_DEFAULT_VERIFIER_THREADS: usize = 8;
/// An HTTP payment takes about 100 us of such a thread, so these carry 80,000 per second.
const MAX_DEFAULT_HTTP_THREADS: usize = 8;
/// Five seconds of the peak rate, in about 280 MB.
const DEFAULT_CACHED_OUTPUTS: u32 = 1 << 20;
/// A quarter of a second at 250,000 transfers/s, which covers a wide-area round trip.
const DEFAULT_MAX_IN_FLIGHT: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The key file. Clients pin the key, and validators reserve CPU for the keys that they list.
    pub key: PathBuf,
    /// The address of the binary interface.
    pub listen: SocketAddr,
    /// The proxies in front of `listen`, which name each client in a PROXY protocol header: none.
    #[serde(default, skip_serializing_if = "TrustedProxies::is_empty")]
    pub trusted_proxies: TrustedProxies,
    /// How long the gateway fails `/ready` and keeps serving after SIGINT or SIGTERM: 0. Set it to the
    /// time that a load balancer takes to notice.
    pub shutdown_delay_ms: Option<u32>,
    /// The validators beyond a quorum that are asked to vote on each batch: 3, or `"all"`.
    pub spare_votes: Option<SpareVotes>,
    /// Whether every voter or none gets coordinate hints. By default, those that lack CPU time do. Hints save
    /// a voter a third of its signature check, but for all voters they add a sixth to the gateway's traffic,
    /// which is its first limit (journal/separate-machines.md).
    pub coordinate_hints: Option<bool>,
    /// The number of threads for the binary interface, and of those for the validators' connections: one per core,
    /// up to 2 and 3.
    pub worker_threads: Option<NonZeroUsize>,
    /// The number of threads for sender signatures: one per core, up to 8.
    pub verifier_threads: Option<NonZeroUsize>,
    /// The number of threads for the HTTP API: one per core, up to 8.
    pub http_threads: Option<NonZeroUsize>,
    /// The endpoints of the gateways of the network file that batch for this one, unless it is among them. By
    /// default the first six, if the file lists over eight. With an empty list, it batches for itself.
    pub batchers: Option<Vec<String>>,
    /// The batching delay under load: 5, or more with over four batchers. Give all batchers the same value,
    /// to align their batches.
    pub batch_delay_ms: Option<u8>,
    /// The upper bound of the adaptive window, in payments: 65,536.
    pub max_in_flight: Option<NonZeroUsize>,
    /// The outputs of recent final transfers that are kept for resubmissions: 1,048,576.
    pub cached_outputs: Option<u32>,
    /// The HTTP API. Without it, the gateway serves only the binary interface.
    pub http: Option<HttpConfig>,
    #[serde(default)]
    pub log: LogConfig,
    #[serde(default)]
    pub admin: AdminConfig,
}

impl Config {
    /// Returns a configuration in which every optional key has its default.
    pub fn new(network: PathBuf, key: PathBuf, listen: SocketAddr) -> Self {
        Self {
            network,
            key,
            listen,
            trusted_proxies: TrustedProxies::default(),
            shutdown_delay_ms: None,
            spare_votes: None,
            coordinate_hints: None,
            worker_threads: None,
            verifier_threads: None,
            http_threads: None,
            batchers: None,
            batch_delay_ms: None,
            max_in_flight: None,
            cached_outputs: None,
            http: None,
            log: LogConfig::default(),
            admin: AdminConfig::default(),
        }
    }

    /// Reads the file at `path`, and resolves the paths in it against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config: Self = load_config(path)?;
        let (network, key) = (resolve_path(path, &config.network), resolve_path(path, &config.key));
        let http = config.http.map(|http| http.resolve_paths(path));
        Ok(Self { network, key, http, ..config })
    }

    pub(crate) fn get_worker_threads(&self) -> usize {
        get_thread_count(self.worker_threads, MAX_DEFAULT_WORKER_THREADS)
    }

    pub(crate) fn get_link_threads(&self) -> usize {
        get_thread_count(self.worker_threads, MAX_DEFAULT_LINK_THREADS)
    }

    pub(crate) fn get_verifier_threads(&self) -> usize {
        get_thread_count(self.verifier_threads, MAX_DEFAULT_VERIFIER_THREADS)
    }

    pub(crate) fn get_http_threads(&self) -> usize {
        get_thread_count(self.http_threads, MAX_DEFAULT_HTTP_THREADS)
    }

    pub(crate) fn get_max_in_flight(&self) -> usize {
        self.max_in_flight.map_or(DEFAULT_MAX_IN_FLIGHT, NonZeroUsize::get)
    }

    pub(crate) fn to_driver_config(&self, batcher_count: usize) -> DriverConfig {
        let batch_delay_ms = self.batch_delay_ms.unwrap_or(choose_batch_delay_ms(batcher_count));
        DriverConfig {
            monitors_activity: true,
            cancels_deferred_requests: true,
            requests_releases: true,
            truncates_addresses: true,
            spare_votes: self.spare_votes.unwrap_or_default(),
            batch_delay: Duration::from_millis(batch_delay_ms.into()),
            cached_outputs: self.cached_outputs.unwrap_or(DEFAULT_CACHED_OUTPUTS) as usize,
            coordinate_hints: match self.coordinate_hints {
                None => CoordinateHints::OnDemand,
                Some(true) => CoordinateHints::Always,
                Some(false) => CoordinateHints::Never,
            },
            ..DriverConfig::default()
        }
    }
}

/// Every batch of every batcher costs each validator two messages, a signature and the verification
/// of a certificate. Beyond about 1,500 batches per second, that adds more latency than a shorter
/// delay saves (journal/separate-machines.md).
fn choose_batch_delay_ms(batcher_count: usize) -> u8 {
    match batcher_count {
        ..=4 => 5,
        5..=15 => 10,
        _ => 20,
    }
}

fn get_thread_count(configured: Option<NonZeroUsize>, max_default: usize) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    configured.map_or(core_count.min(max_default), NonZeroUsize::get)
}
