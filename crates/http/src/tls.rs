//! The TLS configuration of an HTTP port, whose certificate can be replaced while it runs.

use std::sync::Arc;

use anyhow::Context;
use parking_lot::RwLock;
use quorumpay_service::read_file;
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs::{Ticketer, default_provider},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use tokio_rustls::TlsAcceptor;

use crate::TlsConfig;

/// A chain of RSA certificates has about 2 KiB for each, and a bundle of all public roots 250 KiB.
const MAX_PEM_BYTES: usize = 1 << 20;

/// The last valid contents of the files of a [`TlsConfig`].
#[derive(Debug)]
pub struct ServerCertificate {
    config: TlsConfig,
    current: RwLock<Arc<CertifiedKey>>,
}

impl ServerCertificate {
    pub fn load(config: &TlsConfig) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self { config: config.clone(), current: load_certified_key(config)?.into() }))
    }

    /// Open connections and issued session tickets stay valid.
    pub fn reload_files(&self) -> anyhow::Result<()> {
        *self.current.write() = load_certified_key(&self.config)?;
        Ok(())
    }

    pub fn build_acceptor(self: Arc<Self>) -> anyhow::Result<TlsAcceptor> {
        let mut config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(self);
        config.alpn_protocols = vec![b"http/1.1".into()];
        // Without it, rustls resumes only the last 256 sessions.
        config.ticketer = Ticketer::new()?;
        Ok(Arc::new(config).into())
    }
}

impl ResolvesServerCert for ServerCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().clone())
    }
}

fn load_certified_key(
    TlsConfig { certificate, key }: &TlsConfig,
) -> anyhow::Result<Arc<CertifiedKey>> {
    let read_pem = |path| anyhow::Ok(read_file(path, MAX_PEM_BYTES)?);
    let chain = read_pem(certificate)
        .and_then(|pem| Ok(CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>()?))
        .with_context(|| {
            format!("cannot read {} (`http.tls.certificate`)", certificate.display())
        })?;
    let key = read_pem(key)
        .and_then(|pem| Ok(PrivateKeyDer::from_pem_slice(&pem)?))
        .with_context(|| format!("cannot read {} (`http.tls.key`)", key.display()))?;
    let certified = CertifiedKey::from_der(chain, key, &default_provider());
    Ok(certified.context("`http.tls.key` is not the key of `http.tls.certificate`")?.into())
}
