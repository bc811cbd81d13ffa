//! Key derivation and signing, by AWS-LC. No other module handles secret keys.
//!
//! The C functions are called directly because the `aws-lc-rs` wrapper derives the public key in
//! every constructor, which doubles the cost of a key that signs once.
#![allow(unsafe_code)]

use std::fmt;

use zeroize::Zeroizing;

/// An Ed25519 secret key, zeroized on drop.
#[derive(Clone)]
pub struct SigningKey {
    /// The seed, then the public key: AWS-LC's 64-byte private key format.
    key_pair: Zeroizing<[[u8; 32]; 2]>,
}

impl SigningKey {
    /// Derives the key pair of an RFC 8032 `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let mut key_pair = Zeroizing::new([[0; 32]; 2]);
        let mut public_key = [0; 32];
        // SAFETY: the function writes 32 and 64 bytes to its outputs and reads 32 bytes of `seed`.
        unsafe {
            aws_lc_sys::ED25519_keypair_from_seed(
                public_key.as_mut_ptr(),
                key_pair.as_flattened_mut().as_mut_ptr(),
                seed.as_ptr(),
            );
        }
        Self { key_pair }
    }

    /// Builds a key pair without deriving the public key, which halves the cost of a key that
    /// signs once.
    ///
    /// # Hazard
    /// `public_key` must be the public key of `seed`. Signatures of one digest under two different
    /// public keys reveal the secret scalar, so use this only for disposable keys, such as a load
    /// generator's, and never with a `public_key` from an untrusted source.
    pub fn from_seed_and_trusted_public_key(seed: &[u8; 32], public_key: &[u8; 32]) -> Self {
        Self { key_pair: Zeroizing::new([*seed, *public_key]) }
    }

    /// The secret seed.
    pub fn seed(&self) -> &[u8; 32] {
        &self.key_pair[0]
    }

    /// The encoded public key.
    pub fn public_key(&self) -> [u8; 32] {
        self.key_pair[1]
    }

    /// Signs `digest` as a plain RFC 8032 message. The signature is deterministic.
    pub fn sign(&self, digest: &[u8; 32]) -> [u8; 64] {
        let mut signature = [0; 64];
        // SAFETY: the function writes 64 bytes, reads `digest.len()` bytes and a 64-byte key.
        let status = unsafe {
            aws_lc_sys::ED25519_sign(
                signature.as_mut_ptr(),
                digest.as_ptr(),
                digest.len(),
                self.key_pair.as_flattened().as_ptr(),
            )
        };
        assert_eq!(status, 1, "ED25519_sign returned status {status}");
        signature
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SigningKey")
            .field("public_key", &format_args!("{}", hex::encode(self.public_key())))
            .finish_non_exhaustive()
    }
}
