//! Eight-lane Ed25519 verification for CPUs with AVX-512 IFMA (52-bit integer multiply-add).
//!
//! Validity follows ZIP 215: a signature `(R, s)` on a message `M` under the key `A` is valid if `A`
//! and `R` decode (non-canonical encodings included), `s < L`, and `[8](R + [k]A - [s]B)` is the
//! identity, where `k = SHA-512(R || A || M)`, `B` is the base point and `L` is its order.
//!
//! The code runs in variable time and must see public data only.
//!
//! | module | contents |
//! | --- | --- |
//! | `kernel` | CPU detection and the entry points |
//! | `batch` | one random linear combination of many verification equations |
//! | `individual` | eight independent verification equations |
//! | `msm` | multi-scalar multiplication: Pippenger's and Straus's methods |
//! | `point`, `decompress` | curve arithmetic and decoding |
//! | `field`, `scalar` | arithmetic modulo `2^255 - 19` and modulo `L` |
//! | `challenge`, `sha512` | the scalars `k` and `s` of eight signatures |
//! | `simd` | the vector type |
//!
//! On other architectures the crate contains only its input types.

#[cfg(target_arch = "x86_64")]
mod batch;
#[cfg(target_arch = "x86_64")]
mod challenge;
#[cfg(target_arch = "x86_64")]
mod decompress;
#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
mod individual;
#[cfg(target_arch = "x86_64")]
mod kernel;
#[cfg(target_arch = "x86_64")]
mod msm;
#[cfg(target_arch = "x86_64")]
mod point;
#[cfg(target_arch = "x86_64")]
mod scalar;
#[cfg(target_arch = "x86_64")]
mod sha512;
#[cfg(target_arch = "x86_64")]
mod simd;
#[cfg(all(test, target_arch = "x86_64"))]
mod tests;

#[cfg(target_arch = "x86_64")]
pub use {batch::KeyTable, kernel::Kernel};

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
