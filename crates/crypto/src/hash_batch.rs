//! SHA-256 of many short messages at once.
//!
//! A message is padded straight into the queue for its block count, and a queue is hashed whenever
//! it has one message per SIMD lane. The working set is 3 KiB for a batch of any size.

use sha2::block_api::compress256;

use crate::{
    Backend, sha256,
    sha256_block::{Block, INITIAL_STATE, LANE_COUNT},
};

/// One pass over sixteen lanes costs about as much as this many messages with the SHA extensions.
#[cfg(target_arch = "x86_64")]
const MIN_SIMD_MESSAGES: usize = 10;

/// Fewer messages than this do not repay the allocation of the queues.
const MIN_QUEUED_MESSAGES: usize = 6;

/// Padding adds the byte `0x80` and the 8-byte message length.
const MIN_PADDING_BYTES: usize = 9;

/// Independent messages that are hashed together. Those of up to 119 bytes use SIMD lanes.
pub struct HashBatch {
    backend: Backend,
    /// One entry per message; that of a queued message is still zero.
    digests: Vec<[u8; 32]>,
    /// Allocated on first use.
    queues: Option<Box<(Queue<1>, Queue<2>)>>,
}

impl Default for HashBatch {
    #[inline]
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl HashBatch {
    /// Reserves space for `message_count` digests.
    #[inline]
    pub fn with_capacity(message_count: usize) -> Self {
        Self::with_backend(Backend::get_selected(), message_count)
    }

    /// [`HashBatch::with_capacity`] on the given `backend`.
    #[inline]
    pub fn with_backend(backend: Backend, message_count: usize) -> Self {
        Self { backend, digests: Vec::with_capacity(message_count), queues: None }
    }

    /// Appends one message, the concatenation of `parts`.
    // Inlining makes the part lengths constants, which turns each copy into a few stores.
    #[inline(always)]
    pub fn push(&mut self, parts: &[&[u8]]) {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let block_count = (length + MIN_PADDING_BYTES).div_ceil(size_of::<Block>());
        // The capacity bounds the message count so far, so a small batch never allocates queues.
        if block_count > 2 || self.digests.capacity() < MIN_QUEUED_MESSAGES {
            return self.digests.push(sha256(parts));
        }
        let (one_block_queue, two_block_queue) = &mut **self.queues.get_or_insert_default();
        if block_count == 1 {
            one_block_queue.push(parts, self.backend, &mut self.digests);
        } else {
            two_block_queue.push(parts, self.backend, &mut self.digests);
        }
    }

    /// Returns the digests in push order.
    #[inline]
    pub fn finish(mut self) -> Vec<[u8; 32]> {
        if let Some((one_block_queue, two_block_queue)) = self.queues.as_deref_mut() {
            one_block_queue.flush(self.backend, &mut self.digests);
            two_block_queue.flush(self.backend, &mut self.digests);
        }
        self.digests
    }
}

/// Up to sixteen padded messages of `BLOCK_COUNT` blocks.
struct Queue<const BLOCK_COUNT: usize> {
    messages: [[Block; BLOCK_COUNT]; LANE_COUNT],
    digest_indices: [usize; LANE_COUNT],
    message_count: usize,
}

impl<const BLOCK_COUNT: usize> Default for Queue<BLOCK_COUNT> {
    fn default() -> Self {
        Self { messages: [[[0; _]; _]; _], digest_indices: [0; _], message_count: 0 }
    }
}

impl<const BLOCK_COUNT: usize> Queue<BLOCK_COUNT> {
    #[inline(always)]
    fn push(&mut self, parts: &[&[u8]], backend: Backend, digests: &mut Vec<[u8; 32]>) {
        let padded = self.messages[self.message_count].as_flattened_mut();
        padded.fill(0);
        let mut length = 0;
        for part in parts {
            padded[length..][..part.len()].copy_from_slice(part);
            length += part.len();
        }
        padded[length] = 0x80;
        let length_offset = padded.len() - size_of::<u64>();
        padded[length_offset..].copy_from_slice(&(8 * length as u64).to_be_bytes());

        self.digest_indices[self.message_count] = digests.len();
        digests.push([0; 32]);
        self.message_count += 1;
        if self.message_count == LANE_COUNT {
            self.flush(backend, digests);
        }
    }

    /// Hashes the queued messages into their entries of `digests`.
    fn flush(&mut self, backend: Backend, digests: &mut [[u8; 32]]) {
        let digest_indices = &self.digest_indices[..std::mem::take(&mut self.message_count)];
        match backend {
            #[cfg(target_arch = "x86_64")]
            Backend::Simd(kernel)
                if kernel.uses_avx512() && digest_indices.len() >= MIN_SIMD_MESSAGES =>
            {
                #[allow(unsafe_code)]
                // SAFETY: `kernel` proves that the CPU supports AVX-512 F and BW.
                let lanes = unsafe { crate::sha256_avx512::hash_messages(&self.messages) };
                digest_indices.iter().zip(&lanes).for_each(|(&index, lane)| digests[index] = *lane);
            }
            _ => {
                let mut entries = digest_indices.iter().zip(&self.messages);
                #[cfg(target_arch = "x86_64")]
                if let Backend::Simd(_) = backend {
                    let pairs = self.messages[..digest_indices.len()].as_chunks().0;
                    for pair in pairs.iter().map_while(crate::sha256_pair::hash_pair) {
                        for (digest, (&index, _)) in pair.into_iter().zip(&mut entries) {
                            digests[index] = digest;
                        }
                    }
                }
                for (&index, message) in &mut entries {
                    let mut state = INITIAL_STATE;
                    compress256(&mut state, message);
                    digests[index] = bytemuck::cast(state.map(u32::to_be_bytes));
                }
            }
        }
    }
}
