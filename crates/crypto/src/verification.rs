//! Ed25519 verification by the rules of ZIP 215.
//!
//! Batch verification draws secret randomizers, but its result is a function of its input, except
//! with probability `2^-127`. Deterministic state machines may therefore call it.

use std::{fmt, sync::OnceLock};

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{Signature, VerificationKeyBytes, batch};

use crate::{Backend, CoordinateHint, PreparedSignature, SignedDigest, batch_cache::BatchCache};

/// The number of signatures that the search for invalid ones tries to clear at once. Smaller groups
/// cost more per signature, and larger ones more often contain an invalid signature.
const SEARCH_GROUP_SIZE: usize = 128;

/// Returns whether the signature is valid.
pub fn verify_signature(signed: &SignedDigest) -> bool {
    verify_batch(std::slice::from_ref(signed))
}

/// Returns whether all signatures are valid; true for an empty batch.
pub fn verify_batch(batch: &[SignedDigest]) -> bool {
    Backend::get_selected().verify_batch(batch)
}

/// Returns the indices of the invalid signatures, in ascending order.
///
/// A valid batch costs one [`verify_batch`]. Any other costs about three times as much with a few
/// invalid signatures, and about six times as much at worst.
pub fn find_invalid(batch: &[SignedDigest]) -> Vec<usize> {
    Backend::get_selected().find_invalid(batch)
}

/// [`find_invalid`] with one hint per signature. The result does not depend on `hints`.
///
/// Correct hints save about a third of the time. Missing and wrong ones are replaced, so that the
/// caller can pass them on to another verifier. They may stay as they are if a signature is invalid,
/// or if the library verifies the batch.
///
/// # Panics
/// If `hints` is neither empty nor as long as `batch`.
pub fn find_invalid_with_hints(batch: &[SignedDigest], hints: &mut [CoordinateHint]) -> Vec<usize> {
    Backend::get_selected().find_invalid_with_hints(batch, hints)
}

/// Returns whether `public_key` decodes to a point that is not of small order. Anyone can sign for
/// a key of small order.
pub fn is_valid_public_key(public_key: &[u8; 32]) -> bool {
    CompressedEdwardsY(*public_key).decompress().is_some_and(|point| !point.is_small_order())
}

/// Returns whether `public_key` encodes a point of small order, for which anyone can make valid
/// signatures. It compares bytes, because decompressing the point costs as much as a verification.
#[inline]
pub fn has_small_order(public_key: &[u8; 32]) -> bool {
    let (halves, _) = public_key.as_chunks();
    let [low, high] = [halves[0], halves[1]].map(u128::from_le_bytes);
    // The y coordinate, without the sign of x. p is 2^255 - 19.
    match high & (u128::MAX >> 1) {
        0 => low <= 1,
        // p - 1, and the non-canonical p and p + 1.
        0x7fffffff_ffffffff_ffffffff_ffffffff => (u128::MAX - 19..=u128::MAX - 17).contains(&low),
        // The points of order 8.
        0x05fc536d_880238b1_3933c6d3_05acdfd5 => low == 0xf098eff2_89f4c345_b027b2c2_8f95e826,
        0x7a03ac92_77fdc74e_c6cc392c_fa53202a => low == 0x0f67100d_760b3cba_4fd84d3d_706a17c7,
        _ => false,
    }
}

impl Backend {
    /// [`verify_batch`] on this backend.
    pub fn verify_batch(self, batch: &[SignedDigest]) -> bool {
        self.verify_batch_with_hints(batch, &mut [])
    }

    /// [`verify_batch`] with no hints, or with those of [`find_invalid_with_hints`].
    pub fn verify_batch_with_hints(
        self,
        batch: &[SignedDigest],
        hints: &mut [CoordinateHint],
    ) -> bool {
        let (hint_count, signature_count) = (hints.len(), batch.len());
        assert!(
            hint_count == 0 || hint_count == signature_count,
            "{hint_count} hints for {signature_count} signatures"
        );
        match (self.select_for_size(batch.len()), batch) {
            (Self::Portable, []) => true,
            (Self::Portable, [signed]) => to_zebra_item(signed).verify_single().is_ok(),
            (Self::Portable, _) => {
                let mut verifier = batch::Verifier::new();
                batch.iter().for_each(|signed| verifier.queue(to_zebra_item(signed)));
                verifier.verify(rand::rng()).is_ok()
            }
            #[cfg(target_arch = "x86_64")]
            (Self::Simd(kernel), _) => kernel.verify_batch(batch, hints),
        }
    }

    /// Returns whether [`is_valid_public_key`] holds for all `public_keys`.
    pub fn are_valid_public_keys(self, public_keys: &[[u8; 32]]) -> bool {
        match self {
            Self::Portable => public_keys.iter().all(is_valid_public_key),
            #[cfg(target_arch = "x86_64")]
            Self::Simd(kernel) => {
                !public_keys.iter().any(has_small_order) && kernel.are_points(public_keys)
            }
        }
    }

    /// [`find_invalid`] on this backend.
    pub fn find_invalid(self, batch: &[SignedDigest]) -> Vec<usize> {
        self.find_invalid_with_hints(batch, &mut [])
    }

    /// [`find_invalid_with_hints`] on this backend.
    pub fn find_invalid_with_hints(
        self,
        batch: &[SignedDigest],
        hints: &mut [CoordinateHint],
    ) -> Vec<usize> {
        let is_valid = self.verify_batch_with_hints(batch, hints);
        if is_valid { Vec::new() } else { self.search_groups(batch) }
    }

    /// The AVX2 kernel's fixed cost exceeds that of the library for up to three signatures.
    fn select_for_size(self, signature_count: usize) -> Self {
        match (self, signature_count) {
            #[cfg(target_arch = "x86_64")]
            (Self::Simd(kernel), 0..=3) if !kernel.uses_avx512() => Self::Portable,
            _ => self,
        }
    }

    /// Returns the invalid indices of a batch that is known to have some.
    ///
    /// A group that passes the batch equation costs less than half of its individual verification,
    /// so that equation is tried first, until its failures outnumber its passes by two.
    fn search_groups(self, batch: &[SignedDigest]) -> Vec<usize> {
        let mut remaining_failures = if batch.len() > 2 * SEARCH_GROUP_SIZE { 2 } else { 0 };
        let mut invalid_indices = Vec::new();
        for (group_index, group) in batch.chunks(SEARCH_GROUP_SIZE).enumerate() {
            if remaining_failures > 0 {
                if self.verify_batch(group) {
                    remaining_failures += 1;
                    continue;
                }
                remaining_failures -= 1;
            }
            let offset = group_index * SEARCH_GROUP_SIZE;
            invalid_indices
                .extend(self.verify_individually(group).iter().map(|index| offset + index));
        }
        invalid_indices
    }

    /// Returns the invalid indices without trying the batch equation.
    fn verify_individually(self, batch: &[SignedDigest]) -> Vec<usize> {
        match self.select_for_size(batch.len()) {
            Self::Portable => (0..batch.len())
                .filter(|&index| !self.verify_batch(&batch[index..=index]))
                .collect(),
            #[cfg(target_arch = "x86_64")]
            Self::Simd(kernel) => kernel.find_invalid(batch),
        }
    }
}

fn to_zebra_item(signed: &SignedDigest) -> batch::Item {
    let public_key = VerificationKeyBytes::from(signed.public_key);
    (public_key, Signature::from_bytes(&signed.signature), &signed.digest).into()
}

/// A fixed set of public keys, such as a committee's, whose signatures verify at a lower cost.
pub struct PreparedKeys {
    backend: Backend,
    public_keys: Vec<[u8; 32]>,
    #[cfg(target_arch = "x86_64")]
    table: OnceLock<quorumpay_ed25519_simd::KeyTable>,
    cache: OnceLock<BatchCache>,
}

impl PreparedKeys {
    /// Copies `public_keys`; the first verification precomputes their table. A key that does not
    /// decode never verifies.
    pub fn new(public_keys: &[[u8; 32]]) -> Self {
        Self::with_backend(Backend::get_selected(), public_keys)
    }

    /// [`PreparedKeys::new`] on the given `backend`.
    pub fn with_backend(backend: Backend, public_keys: &[[u8; 32]]) -> Self {
        Self {
            backend,
            public_keys: public_keys.to_vec(),
            #[cfg(target_arch = "x86_64")]
            table: OnceLock::new(),
            cache: OnceLock::new(),
        }
    }

    /// Returns a copy with `public_key` at the next index.
    #[must_use]
    pub fn extend(&self, public_key: [u8; 32]) -> Self {
        let keys =
            Self::with_backend(self.backend, &[&self.public_keys[..], &[public_key]].concat());
        if self.cache.get().is_some() {
            keys.enable_cache();
        }
        keys
    }

    /// Remembers recent valid batches, whose repeats then cost one hash. It is off by default, because it
    /// adds that hash to every verification. Turn it on where many wallets of one process verify the same
    /// votes. See `journal/wallet-service.md`.
    pub fn enable_cache(&self) {
        self.cache.get_or_init(BatchCache::new);
    }

    /// Returns whether all signatures are valid; true for an empty batch.
    pub fn verify_batch(&self, batch: &[PreparedSignature]) -> bool {
        match self.cache.get() {
            Some(cache) => cache.verify_once(batch, || self.verify_uncached(batch)),
            None => self.verify_uncached(batch),
        }
    }

    fn verify_uncached(&self, batch: &[PreparedSignature]) -> bool {
        match self.backend.select_for_size(batch.len()) {
            Backend::Portable => batch
                .iter()
                .map(|prepared| prepared.resolve_key(&self.public_keys))
                .collect::<Option<Vec<_>>>()
                .is_some_and(|resolved| Backend::Portable.verify_batch(&resolved)),
            #[cfg(target_arch = "x86_64")]
            Backend::Simd(kernel) => {
                let table = self.table.get_or_init(|| kernel.build_key_table(&self.public_keys));
                table.verify_batch(batch)
            }
        }
    }

    /// Returns the indices of the invalid signatures, in ascending order.
    pub fn find_invalid(&self, batch: &[PreparedSignature]) -> Vec<usize> {
        if self.verify_batch(batch) {
            return Vec::new();
        }
        let (mut invalid_indices, mut resolved_indices, mut resolved) = (vec![], vec![], vec![]);
        for (index, prepared) in batch.iter().enumerate() {
            match prepared.resolve_key(&self.public_keys) {
                Some(signed) => {
                    resolved_indices.push(index);
                    resolved.push(signed);
                }
                None => invalid_indices.push(index),
            }
        }
        let rejected = self.backend.search_groups(&resolved);
        invalid_indices.extend(rejected.into_iter().map(|index| resolved_indices[index]));
        invalid_indices.sort_unstable();
        invalid_indices
    }
}

impl fmt::Debug for PreparedKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("PreparedKeys")
            .field("key_count", &self.public_keys.len())
            .finish_non_exhaustive()
    }
}
