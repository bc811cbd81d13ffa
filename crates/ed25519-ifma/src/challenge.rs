//! The parts of a signature, and its challenge scalar.

use crate::simd::{Vector, load_words};
use crate::{SignedDigest, scalar, sha512};

impl SignedDigest {
    /// The encoded point `R`.
    pub(crate) fn get_commitment(&self) -> &[u8; 32] {
        &self.signature.as_chunks().0[0]
    }

    /// The encoded scalar `s`.
    pub(crate) fn get_response(&self) -> &[u8; 32] {
        &self.signature.as_chunks().0[1]
    }

    /// Returns whether `s < L`.
    pub(crate) fn has_canonical_response(&self) -> bool {
        scalar::is_canonical(self.get_response())
    }
}

/// Returns the 512-bit integers `k = SHA-512(R || A || M)` of 1 to 8 signatures.
#[target_feature(enable = "avx512ifma,avx512dq,avx512bw")]
pub fn compute_challenges(group: &[SignedDigest]) -> [Vector; 8] {
    sha512::hash_96_bytes(&[
        load_words(group, SignedDigest::get_commitment),
        load_words(group, |signed| &signed.public_key),
        load_words(group, |signed| &signed.digest),
    ])
}
