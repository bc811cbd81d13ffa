//! The hashes of recently verified batches of signatures.

use std::sync::{Mutex, PoisonError};

use crate::{PreparedSignature, Sha256};

/// Seconds of all gateways' batches, in 2.6 MB.
const ENTRY_COUNT: usize = 1 << 16;

/// A direct-mapped cache: a batch's hash selects its only entry.
pub(crate) struct BatchCache(Box<[Mutex<Option<[u8; 32]>>]>);

impl BatchCache {
    pub fn new() -> Self {
        Self((0..ENTRY_COUNT).map(|_| Mutex::default()).collect())
    }

    /// Calls `verify` unless it has recently accepted `batch`. Concurrent callers wait for the first.
    pub fn verify_once(&self, batch: &[PreparedSignature], verify: impl FnOnce() -> bool) -> bool {
        let mut hasher = Sha256::default();
        for PreparedSignature { key_index, digest, signature } in batch {
            hasher.update(&key_index.to_le_bytes());
            hasher.update(digest);
            hasher.update(signature);
        }
        let hash = hasher.finalize();
        let index = usize::from(u16::from_le_bytes([hash[0], hash[1]])) % ENTRY_COUNT;
        let mut entry = self.0[index].lock().unwrap_or_else(PoisonError::into_inner);
        let is_valid = *entry == Some(hash) || verify();
        if is_valid {
            *entry = Some(hash);
        }
        is_valid
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_identical_valid_batch_skips_verification() {
        let cache = BatchCache::new();
        let valid = PreparedSignature { key_index: 1, digest: [2; 32], signature: [3; 64] };
        assert!(cache.verify_once(&[valid], || true));
        assert!(cache.verify_once(&[valid], || unreachable!("the batch is cached")));
        let other_batches = [
            vec![PreparedSignature { key_index: 0, ..valid }],
            vec![PreparedSignature { digest: [0; 32], ..valid }],
            vec![PreparedSignature { signature: [0; 64], ..valid }],
            vec![valid, valid],
        ];
        for batch in other_batches.iter().chain(&other_batches) {
            assert!(!cache.verify_once(batch, || false));
        }
    }
}
