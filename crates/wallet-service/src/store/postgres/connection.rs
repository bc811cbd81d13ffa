//! The pool of connections, and their TLS.

use std::{net::IpAddr, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use deadpool_postgres::{Hook, HookError, Manager, Object, Pool};
use quorumpay_service::read_file;
use rustls::{
    ClientConfig, RootCertStore,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio::time::timeout;
use tokio_postgres::{
    Row,
    config::{Host, SslMode},
    types::ToSql,
};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::PostgresConfig;

/// For the groups of commits and reads, the leases, and requests that use the store directly.
const MAX_CONNECTIONS: usize = 16;
/// Includes the wait for a connection. A failover to another host is noticed after this time.
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PASSWORD_BYTES: usize = 4096;
/// Every read is an index lookup, also in a table that was empty when its statement was planned. A commit
/// is confirmed only once it is durable, whatever the server's default is or becomes at a reload.
const SESSION_SETTINGS: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off; \
    SET plan_cache_mode = force_generic_plan; SET default_transaction_isolation = 'read committed'; \
    SELECT set_config('synchronous_commit', \
        CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, false)";

pub(super) struct Connections(Pool);

/// Returns the authorities that `config` trusts.
pub(crate) fn load_root_certificates(
    config: &PostgresConfig,
) -> Result<Vec<CertificateDer<'static>>> {
    let Some(path) = &config.root_certificates else {
        return Ok(rustls_native_certs::load_native_certs().certs);
    };
    let read_certificates = || {
        let certificates = CertificateDer::pem_file_iter(path)?.collect::<Result<Vec<_>, _>>()?;
        ensure!(!certificates.is_empty(), "it has no certificate in PEM format");
        Ok(certificates)
    };
    read_certificates()
        .with_context(|| format!("cannot use {} (`postgres.root_certificates`)", path.display()))
}

/// Without an `sslmode`, any host but this machine needs TLS: `prefer` would let the network remove it.
fn select_ssl_mode(options: &tokio_postgres::Config) -> SslMode {
    let is_local = |host: &Host| match host {
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
        }
        Host::Unix(_) => true,
    };
    let are_hosts_local = options.get_hosts().iter().all(is_local)
        && options.get_hostaddrs().iter().all(IpAddr::is_loopback);
    match options.get_ssl_mode() {
        SslMode::Prefer if are_hosts_local => SslMode::Disable,
        SslMode::Prefer => SslMode::Require,
        mode => mode,
    }
}

impl Connections {
    pub fn new(config: &PostgresConfig) -> Result<Self> {
        let mut options: tokio_postgres::Config =
            config.url.parse().context("configuration key `postgres.url`")?;
        if let Some(path) = &config.password_file {
            let password = read_file(path, MAX_PASSWORD_BYTES).with_context(|| {
                format!("cannot read {} (`postgres.password_file`)", path.display())
            })?;
            options.password(password.trim_ascii());
        }
        options.ssl_mode(select_ssl_mode(&options));
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(load_root_certificates(config)?);
        let tls = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let apply_settings = Hook::async_fn(|client, _| {
            Box::pin(async {
                client.batch_execute(SESSION_SETTINGS).await.map_err(HookError::Backend)
            })
        });
        let builder = Pool::builder(Manager::new(options, MakeRustlsConnect::new(tls)));
        Ok(Self(builder.max_size(MAX_CONNECTIONS).post_create(apply_settings).build()?))
    }

    pub async fn get_connection(&self) -> Result<Object> {
        let connection = timeout(STATEMENT_TIMEOUT, self.0.get()).await;
        let connection = connection.map_err(|_| anyhow!("no answer in {STATEMENT_TIMEOUT:?}"));
        connection.and_then(|result| Ok(result?)).context("cannot connect to PostgreSQL")
    }

    /// Runs `statement` as a transaction of its own.
    pub async fn query_rows(
        &self,
        statement: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>> {
        let connection = self.get_connection().await?;
        let query = async {
            connection.query(&connection.prepare_cached(statement).await?, parameters).await
        };
        match timeout(STATEMENT_TIMEOUT, query).await {
            Ok(Ok(rows)) => Ok(rows),
            // The server may be gone, or have become a standby.
            result => {
                drop(Object::take(connection));
                Ok(result.map_err(|_| {
                    anyhow!("PostgreSQL has not answered in {STATEMENT_TIMEOUT:?}")
                })??)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_machine_is_reached_without_tls_by_default() {
        let cases = [
            ("postgresql://db.example/payments", SslMode::Require),
            ("postgresql://localhost,db.example/payments", SslMode::Require),
            ("postgresql://db.example/payments?sslmode=disable", SslMode::Disable),
            ("postgresql://127.0.0.1/payments", SslMode::Disable),
            ("postgresql://localhost/payments?sslmode=require", SslMode::Require),
            ("host=/run/postgresql", SslMode::Disable),
        ];
        for (url, expected) in cases {
            assert_eq!(select_ssl_mode(&url.parse().unwrap()), expected, "{url}");
        }
    }
}
