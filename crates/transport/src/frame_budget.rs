//! A bound on the bytes of decoded frames that wait for their consumer.
//!
//! A [`ConnectionPool`](crate::ConnectionPool) counts a frame only until its connection asks for the next.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const DEFAULT_BUDGET_BYTES: usize = 8 << 20;
/// The length of the consumer's queue bounds such frames, so they need not wait behind long ones.
const MAX_UNCHARGED_BYTES: usize = 1 << 10;

/// Clones share one budget.
#[derive(Clone)]
pub struct FrameBudget {
    permits: Arc<Semaphore>,
    max_bytes: usize,
}

/// Returns its bytes to the budget when it is dropped.
#[derive(Default)]
pub struct FramePermit {
    _permit: Option<OwnedSemaphorePermit>,
}

impl Default for FrameBudget {
    fn default() -> Self {
        Self::new(DEFAULT_BUDGET_BYTES)
    }
}

impl FrameBudget {
    /// A frame of over `max_bytes` takes the whole budget.
    pub fn new(max_bytes: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(max_bytes)), max_bytes }
    }

    /// Waits until the budget has room for `frame`. Call it before decoding that.
    pub async fn acquire_permit(&self, frame: &[u8]) -> FramePermit {
        if frame.len() <= MAX_UNCHARGED_BYTES {
            return FramePermit::default();
        }
        let byte_count = frame.len().min(self.max_bytes) as u32;
        FramePermit { _permit: self.permits.clone().acquire_many_owned(byte_count).await.ok() }
    }
}
