//! The challenge scalars of eight signatures.

use macro_rules_attribute::apply;

use super::sha512;
use super::vector::Vector;
use super::words::load_words;
use crate::SignedDigest;

/// Returns the 512-bit integers `k = SHA-512(R || A || M)` of 1 to 8 signatures.
#[apply(vectorized)]
pub fn compute_challenges(group: &[SignedDigest]) -> [Vector; 8] {
    sha512::hash_parts(&[
        load_words(group, SignedDigest::get_commitment),
        load_words(group, |signed| &signed.public_key),
        load_words(group, |signed| &signed.digest),
    ])
}
