//! The connection string, the password and TLS.

use std::net::IpAddr;

use anyhow::{Context, Result, ensure};
use quorumpay_service::read_file;
use rustls::{
    ClientConfig, RootCertStore,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::PostgresConfig;

const MAX_PASSWORD_BYTES: usize = 4096;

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

/// `require` verifies the certificate and the host's name here, so it also stands for libpq's stricter modes.
fn parse_url(url: &str) -> Result<tokio_postgres::Config> {
    ensure!(
        !url.contains("sslrootcert="),
        "replace `sslrootcert` with `postgres.root_certificates`"
    );
    let url = ["sslmode=verify-full", "sslmode=verify-ca"]
        .iter()
        .fold(url.to_owned(), |url, mode| url.replace(mode, "sslmode=require"));
    let mut options = url.parse()?;
    let ssl_mode = select_ssl_mode(&options);
    options.ssl_mode(ssl_mode);
    Ok(options)
}

pub(super) fn load_options(config: &PostgresConfig) -> Result<tokio_postgres::Config> {
    let mut options = parse_url(&config.url).context("configuration key `postgres.url`")?;
    if let Some(path) = &config.password_file {
        let password = read_file(path, MAX_PASSWORD_BYTES).with_context(|| {
            format!("cannot read {} (`postgres.password_file`)", path.display())
        })?;
        options.password(password.trim_ascii());
    }
    Ok(options)
}

pub(super) fn build_tls_connector(config: &PostgresConfig) -> Result<MakeRustlsConnect> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(load_root_certificates(config)?);
    let tls = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(MakeRustlsConnect::new(tls))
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

    #[test]
    fn verifying_modes_of_libpq_require_tls() {
        for url in
            ["postgresql://localhost/db?sslmode=verify-full", "host=localhost sslmode=verify-ca"]
        {
            assert_eq!(parse_url(url).unwrap().get_ssl_mode(), SslMode::Require, "{url}");
        }
        let error = parse_url("postgresql://localhost/db?sslrootcert=ca.pem").unwrap_err();
        assert!(error.to_string().contains("postgres.root_certificates"), "{error}");
    }
}
