//! The `[http]` table of a gateway's or an indexer's configuration file.

use std::{
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use quorumpay_service::resolve_path;
use quorumpay_transport::{ConnectionPool, DEFAULT_MAX_BUFFERED_BYTES, PoolLimits, TrustedProxies};
use serde::{Deserialize, Serialize};

/// As many as the binary interface admits. An idle connection takes about 25 KB.
const DEFAULT_MAX_CONNECTIONS: usize = 32_768;
/// One address can fill a thirty-second of the default, and keep a full request of transfers busy.
const DEFAULT_MAX_CLIENT_CONNECTIONS: usize = 1024;
/// About a tenth of a core.
const DEFAULT_MAX_CLIENT_RATE: NonZeroU32 = NonZeroU32::new(2000).unwrap();
/// Long enough for the largest body at 0.6 Mbit/s.
const DEFAULT_TIMEOUT_MS: u32 = 30_000;
/// Longer than the 2 s for which a submission waits, so that its connection never counts as idle.
const MIN_IDLE_TIME: Duration = Duration::from_secs(3);

/// A client is one IPv4 address or one IPv6 /64 prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpConfig {
    pub listen: SocketAddr,
    /// The origins whose pages may call the API, such as `https://pay.example`: all.
    pub allowed_origins: Option<Vec<String>>,
    /// Open connections of all clients: 32,768.
    pub max_connections: Option<NonZeroUsize>,
    /// Open connections of one client: 1,024.
    pub max_client_connections: Option<NonZeroUsize>,
    /// Operations per second of one client, which is also its burst size: 2,000.
    pub max_client_rate: Option<NonZeroU32>,
    /// The limit for a TLS handshake, for the next request's headers, for a body, and for a stalled
    /// write: 30,000.
    pub timeout_ms: Option<NonZeroU32>,
    /// Permits a `listen` address outside loopback without `tls`, as behind a proxy that terminates TLS.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_plaintext: bool,
    /// The proxies that name their clients, to which the limits then apply: none.
    #[serde(default, skip_serializing_if = "TrustedProxies::is_empty")]
    pub trusted_proxies: TrustedProxies,
    /// Whether those proxies send a PROXY protocol header, in place of `X-Forwarded-For`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub proxy_protocol: bool,
    /// Without it, the API is plain HTTP.
    pub tls: Option<TlsConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// A PEM file with the server's certificate, followed by its intermediates.
    pub certificate: PathBuf,
    /// A PEM file with the private key.
    pub key: PathBuf,
}

impl HttpConfig {
    /// Returns a configuration in which every optional key has its default.
    pub fn new(listen: SocketAddr) -> Self {
        Self {
            listen,
            allowed_origins: None,
            max_connections: None,
            max_client_connections: None,
            max_client_rate: None,
            timeout_ms: None,
            allow_plaintext: false,
            trusted_proxies: TrustedProxies::default(),
            proxy_protocol: false,
            tls: None,
        }
    }

    /// Resolves the paths against the directory of the configuration file at `config_path`.
    pub fn resolve_paths(self, config_path: &Path) -> Self {
        let tls = self.tls.map(|tls| TlsConfig {
            certificate: resolve_path(config_path, &tls.certificate),
            key: resolve_path(config_path, &tls.key),
        });
        Self { tls, ..self }
    }

    /// Returns a pool of `max_connections` connections, or of `descriptor_count` if that is less.
    pub fn create_pool(&self, descriptor_count: usize) -> Arc<ConnectionPool> {
        ConnectionPool::new(PoolLimits {
            max_connections: self.get_max_connections().min(descriptor_count),
            max_buffered_bytes: DEFAULT_MAX_BUFFERED_BYTES,
            min_idle_time: MIN_IDLE_TIME,
        })
    }

    pub fn get_max_connections(&self) -> usize {
        self.max_connections.map_or(DEFAULT_MAX_CONNECTIONS, NonZeroUsize::get)
    }

    pub(crate) fn get_max_client_connections(&self) -> usize {
        self.max_client_connections.map_or(DEFAULT_MAX_CLIENT_CONNECTIONS, NonZeroUsize::get)
    }

    pub(crate) fn get_max_client_rate(&self) -> NonZeroU32 {
        self.max_client_rate.unwrap_or(DEFAULT_MAX_CLIENT_RATE)
    }

    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.map_or(DEFAULT_TIMEOUT_MS, NonZeroU32::get).into())
    }
}
