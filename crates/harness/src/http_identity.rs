//! The self-signed TLS certificate of a benchmark's HTTP APIs.
//!
//! It is a function of the workload's public seed, so the generator trusts it without a file. It
//! makes the gateways pay for TLS, and protects nothing.

use std::{path::Path, sync::Arc};

use anyhow::Result;
use quorumpay_gateway::http::TlsConfig;
use quorumpay_transport::PRIVATE_KEY_PREFIX;
use rcgen::{Certificate, CertificateParams, KeyPair};
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs};
use tokio_rustls::TlsConnector;

use crate::{accounts::derive_secret, deployment::write_file};

/// The name in the certificate, whatever the gateway's address.
pub(crate) const SERVER_NAME: &str = "gateway.test";

pub(crate) struct HttpIdentity {
    key: KeyPair,
    certificate: Certificate,
}

impl HttpIdentity {
    pub fn derive(seed: u64) -> Result<Self> {
        let key =
            KeyPair::try_from([PRIVATE_KEY_PREFIX, &derive_secret(seed, "http", 0)].concat())?;
        let certificate = CertificateParams::new([SERVER_NAME.into()])?.self_signed(&key)?;
        Ok(Self { key, certificate })
    }

    /// Writes the files of a gateway whose configuration file is in `directory`.
    pub fn write_files(&self, directory: &Path) -> Result<TlsConfig> {
        let config = TlsConfig { certificate: "http.crt".into(), key: "http.key".into() };
        write_file(&directory.join(&config.certificate), &self.certificate.pem())?;
        write_file(&directory.join(&config.key), &self.key.serialize_pem())?;
        Ok(config)
    }

    /// Returns a connector that trusts only this certificate.
    pub fn build_connector(&self) -> Result<TlsConnector> {
        let mut roots = RootCertStore::empty();
        roots.add(self.certificate.der().clone())?;
        let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Arc::new(config).into())
    }
}
