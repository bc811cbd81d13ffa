//! Key derivation and signing, by AWS-LC, or in WebAssembly by `ed25519-zebra`. No other module
//! handles secret keys.

use std::{fmt, sync::Arc};

#[cfg(not(target_family = "wasm"))]
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
#[cfg(target_family = "wasm")]
use ed25519_zebra::SigningKey as Ed25519KeyPair;
use zeroize::Zeroizing;

/// An Ed25519 secret key, zeroized on drop.
#[derive(Clone)]
pub struct SigningKey {
    seed: Zeroizing<[u8; 32]>,
    public_key: [u8; 32],
    /// AWS-LC zeroizes its copy of the seed when the last clone is dropped.
    key_pair: Arc<Ed25519KeyPair>,
}

impl SigningKey {
    /// Derives the key pair of an RFC 8032 `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let (key_pair, public_key) = derive_key_pair(seed);
        Self { seed: Zeroizing::new(*seed), public_key, key_pair: Arc::new(key_pair) }
    }

    /// Builds a key that reports `public_key` without checking it, and signs with the key pair of
    /// `seed`. Tests impersonate a peer with it.
    #[cfg(feature = "testing")]
    pub fn from_seed_and_trusted_public_key(seed: &[u8; 32], public_key: &[u8; 32]) -> Self {
        Self { public_key: *public_key, ..Self::from_seed(seed) }
    }

    /// The secret seed.
    pub fn get_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// The encoded public key.
    pub fn get_public_key(&self) -> [u8; 32] {
        self.public_key
    }

    /// Signs `digest` as a plain RFC 8032 message. The signature is deterministic.
    pub fn sign(&self, digest: &[u8; 32]) -> [u8; 64] {
        let signature = self.key_pair.sign(digest);
        #[cfg(target_family = "wasm")]
        let signature = signature.to_bytes();
        signature.as_ref().try_into().expect("a signature has 64 bytes")
    }
}

#[cfg(not(target_family = "wasm"))]
fn derive_key_pair(seed: &[u8; 32]) -> (Ed25519KeyPair, [u8; 32]) {
    let key_pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
    let public_key = key_pair.public_key().as_ref().try_into().expect("a key has 32 bytes");
    (key_pair, public_key)
}

#[cfg(target_family = "wasm")]
fn derive_key_pair(seed: &[u8; 32]) -> (Ed25519KeyPair, [u8; 32]) {
    let key_pair = Ed25519KeyPair::from(*seed);
    let public_key = key_pair.verification_key().into();
    (key_pair, public_key)
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SigningKey")
            .field("public_key", &format_args!("{}", hex::encode(self.get_public_key())))
            .finish_non_exhaustive()
    }
}
