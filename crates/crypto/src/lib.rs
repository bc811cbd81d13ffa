//! Ed25519 (ZIP 215) and SHA-256 with runtime CPU dispatch.
//!
//! Every signed message is a 32-byte digest, signed as plain RFC 8032 Ed25519. Validity follows
//! ZIP 215, so single, batched, portable and SIMD verification accept exactly the same signatures.
//!
//! The free functions use the fastest [`Backend`] that the CPU supports. The environment variable
//! `QUORUMPAY_CPU` selects another: `avx2`, or `portable` for the libraries alone.

mod backend;
mod batch_cache;
mod hash;
mod hash_batch;
#[cfg(target_arch = "x86_64")]
mod sha256_avx512;
mod sha256_block;
#[cfg(target_arch = "x86_64")]
mod sha256_pair;
mod signing;
mod verification;

pub use backend::{Backend, get_backend_name};
pub use hash::{Sha256, sha256};
pub use hash_batch::HashBatch;
pub use quorumpay_ed25519_simd::{CoordinateHint, MISSING_HINT, PreparedSignature, SignedDigest};
pub use signing::SigningKey;
pub use verification::{
    PreparedKeys, find_invalid, find_invalid_with_hints, has_small_order, is_valid_public_key,
    verify_batch, verify_signature,
};
