//! Ed25519 (ZIP 215) and SHA-256 with runtime CPU dispatch.
//!
//! Every signed message is a 32-byte digest, signed as plain RFC 8032 Ed25519. Validity follows
//! ZIP 215, so single, batched, portable and SIMD verification accept exactly the same signatures.

mod hash;
mod signing;
mod verification;

pub use hash::{HashBatch, Sha256, sha256};
pub use signing::SigningKey;
pub use verification::*;
