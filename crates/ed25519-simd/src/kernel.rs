//! CPU feature detection and the crate's entry points.
#![allow(unsafe_code)]

use crate::{CoordinateHint, PreparedSignature, SignedDigest, avx2, ifma};

/// The most signatures in one multi-scalar multiplication. It bounds the scratch memory in use to
/// 1.1 MiB, about the size of an L2 cache; the cost per signature is nearly flat beyond it.
const MAX_CHUNK_SIZE: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum InstructionSet {
    Avx2,
    Ifma,
}

/// A verifier, and the proof that this CPU supports its instruction set.
#[derive(Clone, Copy, Debug)]
pub struct Kernel(InstructionSet);

impl Kernel {
    /// The kernels that this CPU can run, slowest first.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        let avx2 = avx2::is_supported().then_some(InstructionSet::Avx2);
        let ifma = ifma::is_supported().then_some(InstructionSet::Ifma);
        avx2.into_iter().chain(ifma).map(Self)
    }

    /// Returns true for the IFMA kernel, which proves that the CPU has AVX-512 F, BW and DQ too.
    pub fn uses_avx512(self) -> bool {
        self.0 == InstructionSet::Ifma
    }

    /// Returns whether all signatures are valid; true for an empty batch.
    ///
    /// `hints` is empty or has one entry per signature. If the result is true, all are now correct.
    pub fn verify_batch(self, batch: &[SignedDigest], mut hints: &mut [CoordinateHint]) -> bool {
        split_evenly(batch).all(|chunk| {
            let hints = hints.split_off_mut(..chunk.len()).unwrap_or_default();
            // SAFETY: `self` proves that the CPU has the target features.
            unsafe {
                match self.0 {
                    InstructionSet::Avx2 => avx2::common::batch::verify_batch(chunk, hints),
                    InstructionSet::Ifma => ifma::common::batch::verify_batch(chunk, hints),
                }
            }
        })
    }

    /// Verifies each signature separately and returns the invalid indices in ascending order.
    pub fn find_invalid(self, batch: &[SignedDigest]) -> Vec<usize> {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe {
            match self.0 {
                InstructionSet::Avx2 => avx2::common::individual::find_invalid(batch),
                InstructionSet::Ifma => ifma::common::individual::find_invalid(batch),
            }
        }
    }

    /// Returns whether all `encodings` decode to points.
    pub fn are_points(self, encodings: &[[u8; 32]]) -> bool {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe {
            match self.0 {
                InstructionSet::Avx2 => avx2::common::decompress::are_points(encodings),
                InstructionSet::Ifma => ifma::common::decompress::are_points(encodings),
            }
        }
    }

    /// Precomputes a table for `public_keys`. A key that does not decode never verifies.
    pub fn build_key_table(self, public_keys: &[[u8; 32]]) -> KeyTable {
        // SAFETY: `self` proves that the CPU has the target features.
        KeyTable(unsafe {
            match self.0 {
                InstructionSet::Avx2 => {
                    Table::Avx2(avx2::common::batch::KeyTable::new(public_keys))
                }
                InstructionSet::Ifma => {
                    Table::Ifma(ifma::common::batch::KeyTable::new(public_keys))
                }
            }
        })
    }
}

/// These run in variable time and erase no secret, so their keys must protect nothing.
#[cfg(feature = "disposable-keys")]
impl Kernel {
    /// Returns the public key of each RFC 8032 seed.
    pub fn derive_disposable_keys(self, seeds: &[[u8; 32]]) -> Vec<[u8; 32]> {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe {
            match self.0 {
                InstructionSet::Avx2 => avx2::common::signing::derive_public_keys(seeds),
                InstructionSet::Ifma => ifma::common::signing::derive_public_keys(seeds),
            }
        }
    }

    /// Sets the signature of `batch[i]`. It is valid if its public key is that of `seeds[i]`.
    pub fn sign_with_disposable_keys(self, seeds: &[[u8; 32]], batch: &mut [SignedDigest]) {
        assert_eq!(seeds.len(), batch.len(), "each signature needs one seed");
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe {
            match self.0 {
                InstructionSet::Avx2 => avx2::common::signing::sign_batch(seeds, batch),
                InstructionSet::Ifma => ifma::common::signing::sign_batch(seeds, batch),
            }
        }
    }
}

/// Precomputed multiples of a fixed set of public keys: 2.5 KiB per key.
pub struct KeyTable(Table);

enum Table {
    Avx2(avx2::common::batch::KeyTable),
    Ifma(ifma::common::batch::KeyTable),
}

impl KeyTable {
    /// Returns whether all signatures are valid; true for an empty batch.
    pub fn verify_batch(&self, batch: &[PreparedSignature]) -> bool {
        // SAFETY: the `Kernel` that built this table proved that the CPU has the target features.
        split_evenly(batch).all(|chunk| unsafe {
            match &self.0 {
                Table::Avx2(table) => table.verify_batch(chunk),
                Table::Ifma(table) => table.verify_batch(chunk),
            }
        })
    }
}

/// The fewest chunks of nearly equal size that respect [`MAX_CHUNK_SIZE`].
fn split_evenly<T>(batch: &[T]) -> impl Iterator<Item = &[T]> {
    let length = batch.len().max(1);
    batch.chunks(length.div_ceil(length.div_ceil(MAX_CHUNK_SIZE)))
}
