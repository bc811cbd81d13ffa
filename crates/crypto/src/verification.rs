//! Signature verification.

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{Signature, VerificationKeyBytes, batch};

/// A signature with its public key and message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedDigest {
    /// The signer's encoded public key.
    pub public_key: [u8; 32],
    /// The signed message.
    pub digest: [u8; 32],
    /// The encoded point R, then the scalar s.
    pub signature: [u8; 64],
}

/// A signature by one of the [`PreparedKeys`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PreparedSignature {
    /// The index of the signer's key. The signature is invalid if the index is out of range.
    pub key_index: usize,
    /// The signed message.
    pub digest: [u8; 32],
    /// The encoded point R, then the scalar s.
    pub signature: [u8; 64],
}

fn to_item(signed: &SignedDigest) -> batch::Item {
    let public_key = VerificationKeyBytes::from(signed.public_key);
    (public_key, Signature::from_bytes(&signed.signature), &signed.digest).into()
}

/// Returns whether the signature is valid.
pub fn verify_signature(signed: &SignedDigest) -> bool {
    to_item(signed).verify_single().is_ok()
}

/// Returns whether all signatures are valid; true for an empty batch.
pub fn verify_batch(batch: &[SignedDigest]) -> bool {
    let mut verifier = batch::Verifier::new();
    batch.iter().for_each(|signed| verifier.queue(to_item(signed)));
    verifier.verify(rand::rng()).is_ok()
}

/// Returns the indices of the invalid signatures, in ascending order.
pub fn find_invalid(batch: &[SignedDigest]) -> Vec<usize> {
    if verify_batch(batch) {
        return Vec::new();
    }
    (0..batch.len()).filter(|&index| !verify_signature(&batch[index])).collect()
}

/// Returns whether `public_key` decodes to a point that is not of small order.
pub fn is_valid_public_key(public_key: &[u8; 32]) -> bool {
    CompressedEdwardsY(*public_key).decompress().is_some_and(|point| !point.is_small_order())
}

/// The name of the code path in use.
pub fn get_backend_name() -> &'static str {
    "portable"
}

/// A fixed set of public keys, such as a committee's.
#[derive(Debug)]
pub struct PreparedKeys {
    public_keys: Vec<[u8; 32]>,
}

impl PreparedKeys {
    /// Stores `public_keys`. A key that does not decode never verifies.
    pub fn new(public_keys: &[[u8; 32]]) -> Self {
        Self { public_keys: public_keys.to_vec() }
    }

    fn resolve_key(&self, prepared: &PreparedSignature) -> Option<SignedDigest> {
        let public_key = *self.public_keys.get(prepared.key_index)?;
        Some(SignedDigest { public_key, digest: prepared.digest, signature: prepared.signature })
    }

    /// Returns whether all signatures are valid; true for an empty batch.
    pub fn verify_batch(&self, batch: &[PreparedSignature]) -> bool {
        let resolved: Option<Vec<_>> = batch.iter().map(|item| self.resolve_key(item)).collect();
        resolved.is_some_and(|batch| verify_batch(&batch))
    }

    /// Returns the indices of the invalid signatures, in ascending order.
    pub fn find_invalid(&self, batch: &[PreparedSignature]) -> Vec<usize> {
        if self.verify_batch(batch) {
            return Vec::new();
        }
        (0..batch.len()).filter(|&index| !self.verify_batch(&batch[index..=index])).collect()
    }
}
