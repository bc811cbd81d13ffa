//! The wallet service's configuration file.

use std::{
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
    time::Duration,
};

use quorumpay_http::HttpConfig;
use quorumpay_service::{AdminConfig, ConfigError, LogConfig, load_config, resolve_path};
use serde::{Deserialize, Serialize};

use crate::store::STORE_TIMEOUT;

/// Two seconds of 25,000 payments per second. An account stays active until its certificate is delivered.
const DEFAULT_MAX_ACTIVE_ACCOUNTS: usize = 50_000;
/// All requests may come from one load balancer.
const DEFAULT_MAX_CLIENT_RATE: NonZeroU32 = NonZeroU32::new(200_000).unwrap();
const DEFAULT_LEASE_TIMEOUT_MS: u32 = 5000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The key file from whose seed every account's key is derived.
    pub seed_file: PathBuf,
    /// A file with the bearer token of every request.
    pub token_file: PathBuf,
    /// Holds the embedded store. Either it or `postgres` is required.
    pub data_directory: Option<PathBuf>,
    /// Holds the counters that show whether the store has gone back: `watermarks` beside `seed_file`.
    pub watermark_directory: Option<PathBuf>,
    /// The accounts with unfinished work that one instance holds in memory: 50,000.
    pub max_active_accounts: Option<NonZeroUsize>,
    pub postgres: Option<PostgresConfig>,
    pub http: HttpConfig,
    #[serde(default)]
    pub log: LogConfig,
    #[serde(default)]
    pub admin: AdminConfig,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PostgresConfig {
    /// A connection string, such as `postgresql://wallets@db.example/payments`.
    pub url: String,
    /// A file with the password: none.
    pub password_file: Option<PathBuf>,
    /// A PEM file with the authorities of the database and of the other instances: the system's.
    pub root_certificates: Option<PathBuf>,
    /// The URL at which the other instances reach this one: that of `http.listen`.
    pub advertised_url: Option<String>,
    /// The time after which the other instances take over the accounts of a silent one: 5,000.
    pub lease_timeout_ms: Option<NonZeroU32>,
}

impl Config {
    /// Reads the file at `path`, and resolves the paths in it against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config: Self = load_config(path)?;
        let resolve = |file: PathBuf| resolve_path(path, &file);
        Ok(Self {
            network: resolve(config.network),
            seed_file: resolve(config.seed_file),
            token_file: resolve(config.token_file),
            data_directory: config.data_directory.map(resolve),
            watermark_directory: config.watermark_directory.map(resolve),
            postgres: config.postgres.map(|postgres| PostgresConfig {
                password_file: postgres.password_file.map(resolve),
                root_certificates: postgres.root_certificates.map(resolve),
                ..postgres
            }),
            http: config.http.resolve_paths(path),
            ..config
        })
    }

    pub(crate) fn get_watermark_directory(&self) -> PathBuf {
        (self.watermark_directory.clone())
            .unwrap_or_else(|| self.seed_file.with_file_name("watermarks"))
    }

    /// Returns the time for which the other instances can verify the store after its history has changed. It covers a
    /// statement's timeout and a reconnection, whatever the lease timeout is.
    pub(crate) fn get_verification_timeout(&self) -> Duration {
        self.postgres
            .as_ref()
            .map_or(Duration::ZERO, |_| 2 * (STORE_TIMEOUT + self.get_lease_timeout()))
    }

    pub(crate) fn get_max_active_accounts(&self) -> usize {
        self.max_active_accounts.map_or(DEFAULT_MAX_ACTIVE_ACCOUNTS, NonZeroUsize::get)
    }

    pub(crate) fn get_lease_timeout(&self) -> Duration {
        let timeout_ms = self.postgres.as_ref().and_then(|postgres| postgres.lease_timeout_ms);
        Duration::from_millis(timeout_ms.map_or(DEFAULT_LEASE_TIMEOUT_MS, NonZeroU32::get).into())
    }

    pub(crate) fn build_http_config(&self) -> HttpConfig {
        let max_client_rate = self.http.max_client_rate.or(Some(DEFAULT_MAX_CLIENT_RATE));
        HttpConfig { max_client_rate, ..self.http.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verification_outlasts_a_statement_and_a_reconnection_with_a_short_lease() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = "network = 'network.toml'\nseed_file = 'seed.toml'\ntoken_file = 'token'\n\
            postgres = { url = 'postgresql://localhost/wallets', lease_timeout_ms = 1000 }\n\
            http.listen = '127.0.0.1:8400'";
        std::fs::write(file.path(), text).unwrap();
        let config: Config = load_config(file.path()).unwrap();
        assert!(config.get_verification_timeout() > 2 * STORE_TIMEOUT);
    }
}
