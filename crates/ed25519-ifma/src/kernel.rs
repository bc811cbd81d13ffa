//! CPU feature detection and the crate's entry points.
#![allow(unsafe_code)]

use std::cell::RefCell;

use crate::batch::{self, KeyTable, Scratch};
use crate::{PreparedSignature, SignedDigest, individual};

/// The most signatures in one multi-scalar multiplication. It bounds the scratch memory in use to
/// 866 KiB, which fits a 1 MiB L2 cache; the cost per signature is nearly flat beyond it.
const MAX_CHUNK_SIZE: usize = 2048;

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// Proof that this CPU supports AVX-512 F, DQ, BW and IFMA.
#[derive(Clone, Copy, Debug)]
pub struct Kernel(());

impl Kernel {
    /// Returns the kernel if this CPU can run it.
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512ifma");
        is_supported.then_some(Self(()))
    }

    /// Returns whether all signatures are valid; true for an empty batch.
    pub fn verify_batch(self, batch: &[SignedDigest]) -> bool {
        // SAFETY: `self` proves that the CPU has the target features.
        verify_chunks(batch, |chunk, scratch| unsafe { batch::verify_batch(chunk, scratch) })
    }

    /// Verifies each signature separately and returns the invalid indices in ascending order.
    pub fn find_invalid(self, batch: &[SignedDigest]) -> Vec<usize> {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { individual::find_invalid(batch) }
    }

    /// Precomputes a table for `public_keys`. A key that does not decode never verifies.
    pub fn build_key_table(self, public_keys: &[[u8; 32]]) -> KeyTable {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { KeyTable::new(public_keys) }
    }

    /// Returns whether all signatures by the keys of `table` are valid; true for an empty batch.
    pub fn verify_prepared_batch(self, table: &KeyTable, batch: &[PreparedSignature]) -> bool {
        // SAFETY: `self` proves that the CPU has the target features.
        verify_chunks(batch, |chunk, scratch| unsafe { table.verify_batch(chunk, scratch) })
    }
}

/// Applies `verify` to the fewest chunks of nearly equal size that respect [`MAX_CHUNK_SIZE`].
fn verify_chunks<T>(batch: &[T], verify: impl Fn(&[T], &mut Scratch) -> bool) -> bool {
    if batch.is_empty() {
        return true;
    }
    let chunk_size = batch.len().div_ceil(batch.len().div_ceil(MAX_CHUNK_SIZE));
    SCRATCH.with_borrow_mut(|scratch| batch.chunks(chunk_size).all(|chunk| verify(chunk, scratch)))
}
