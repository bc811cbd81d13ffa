//! The verifier's input types.

/// A signature with its public key and message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedDigest {
    /// The signer's encoded public key.
    pub public_key: [u8; 32],
    /// The signed message.
    pub digest: [u8; 32],
    /// The encoded point `R`, then the scalar `s`.
    pub signature: [u8; 64],
}

/// The claimed sum of the x-coordinates of a signature's points `A` and `R`, in little-endian bytes.
/// A correct hint saves two square roots. Validity never depends on it, so it needs no trust.
pub type CoordinateHint = [u8; 32];

/// The hint of a signature whose x-coordinates are unknown.
pub const MISSING_HINT: CoordinateHint = [0; 32];

/// A signature by one key of a fixed set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PreparedSignature {
    /// The index of the signer's key. The signature is invalid if the index is out of range.
    pub key_index: usize,
    /// The signed message.
    pub digest: [u8; 32],
    /// The encoded point `R`, then the scalar `s`.
    pub signature: [u8; 64],
}

impl PreparedSignature {
    /// Replaces `key_index` by its entry in `public_keys`, if there is one.
    pub fn resolve_key(&self, public_keys: &[[u8; 32]]) -> Option<SignedDigest> {
        let public_key = *public_keys.get(self.key_index)?;
        Some(SignedDigest { public_key, digest: self.digest, signature: self.signature })
    }
}

/// `L = 2^252 + 27742317777372353535851937790883648493`, as 64-bit words.
#[cfg(target_arch = "x86_64")]
pub(crate) const ORDER_WORDS: [u64; 4] = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60];

#[cfg(target_arch = "x86_64")]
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
        let words: [u64; 4] = bytemuck::cast(*self.get_response());
        words.iter().rev().lt(ORDER_WORDS.iter().rev())
    }
}
