//! TLS 1.3 configuration with Ed25519 raw public keys (RFC 7250).
//!
//! Resumption is disabled, so every connection proves possession of its keys afresh.

use std::sync::{Arc, LazyLock};

use quorumpay_crypto::SigningKey;
use rustls::{
    AlertDescription, CertificateError, ClientConfig, CommonState, DigitallySignedStruct,
    DistinguishedName, Error, OtherError, ServerConfig, SignatureScheme,
    client::{
        ResolvesClientCert, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};

use crate::{PublicKey, TransportError};

/// The DER bytes that precede the key in an Ed25519 SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER bytes that precede the seed in an Ed25519 PKCS #8 key (RFC 8410, section 7).
pub const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// AES-128-GCM is first because it costs the least CPU per byte on processors with AES
/// instructions.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
            aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384,
            aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        ..aws_lc_rs::default_provider()
    })
});

pub(crate) fn build_server_config(identity: &SigningKey, protocol: &str) -> Arc<ServerConfig> {
    let resolver = AlwaysResolvesServerRawPublicKeys::new(convert_identity(identity));
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .with_client_cert_verifier(Arc::new(OptionalClientKeyVerifier))
        .with_cert_resolver(Arc::new(resolver));
    config.alpn_protocols = vec![protocol.into()];
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Arc::new(config)
}

pub(crate) fn build_client_config(
    server_key: PublicKey,
    identity: Option<&SigningKey>,
    protocol: &str,
) -> Arc<ClientConfig> {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedServerKeyVerifier(server_key)))
        .with_client_cert_resolver(Arc::new(ClientKeyResolver(identity.map(convert_identity))));
    config.alpn_protocols = vec![protocol.into()];
    config.enable_sni = false;
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

/// Returns the key that the peer proved in a completed handshake.
pub(crate) fn get_peer_key(state: &CommonState) -> Option<PublicKey> {
    parse_public_key(state.peer_certificates()?.first()?).ok()
}

/// Rejects a peer without ALPN, with which rustls completes the handshake.
pub(crate) fn check_protocol(
    state: &CommonState,
    expected: &'static str,
) -> Result<(), TransportError> {
    if state.alpn_protocol() == Some(expected.as_bytes()) {
        Ok(())
    } else {
        Err(TransportError::ProtocolMismatch { expected })
    }
}

/// Gives the handshake failures that a configuration mistake causes their own variants.
pub(crate) fn classify_handshake_error(
    error: std::io::Error,
    protocol: &'static str,
) -> TransportError {
    let error = TransportError::from(error);
    match &error {
        TransportError::Tls(
            Error::NoApplicationProtocol
            | Error::AlertReceived(AlertDescription::NoApplicationProtocol),
        ) => TransportError::ProtocolMismatch { expected: protocol },
        TransportError::Tls(Error::InvalidCertificate(CertificateError::Other(cause))) => {
            cause.0.downcast_ref().cloned().unwrap_or(error)
        }
        _ => error,
    }
}

fn convert_identity(identity: &SigningKey) -> Arc<CertifiedKey> {
    let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, identity.get_seed()].concat());
    let signer =
        aws_lc_rs::sign::any_eddsa_type(&private_key).expect("any 32 bytes are an Ed25519 seed");
    let public_key = [PUBLIC_KEY_PREFIX, &identity.get_public_key()].concat();
    Arc::new(CertifiedKey::new(vec![public_key.into()], signer))
}

fn parse_public_key(encoded_key: &[u8]) -> Result<PublicKey, Error> {
    encoded_key
        .strip_prefix(PUBLIC_KEY_PREFIX)
        .and_then(|key| key.try_into().ok())
        .ok_or(CertificateError::BadEncoding.into())
}

/// Implements the methods that both verifier traits declare: the peer must sign the handshake
/// with its raw Ed25519 key.
macro_rules! impl_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _encoded_key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            encoded_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            let encoded_key = encoded_key.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &encoded_key, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct PinnedServerKeyVerifier(PublicKey);

impl ServerCertVerifier for PinnedServerKeyVerifier {
    fn verify_server_cert(
        &self,
        encoded_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let actual = parse_public_key(encoded_key)?;
        if actual != self.0 {
            let cause = TransportError::ServerKeyMismatch { expected: self.0, actual };
            return Err(CertificateError::Other(OtherError(Arc::new(cause))).into());
        }
        Ok(ServerCertVerified::assertion())
    }

    impl_signature_verification!();
}

/// Accepts any Ed25519 key, or none. Authorization is the application's decision.
#[derive(Debug)]
struct OptionalClientKeyVerifier;

impl ClientCertVerifier for OptionalClientKeyVerifier {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        encoded_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(encoded_key).map(|_| ClientCertVerified::assertion())
    }

    impl_signature_verification!();
}

/// Negotiates raw public keys even without a key, because the server requires that extension.
#[derive(Debug)]
struct ClientKeyResolver(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for ClientKeyResolver {
    fn resolve(&self, _hints: &[&[u8]], _schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}
