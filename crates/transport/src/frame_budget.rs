//! A bound on the bytes of decoded frames that wait for their consumer.
//!
//! A [`ConnectionPool`](crate::ConnectionPool) counts a frame only until its connection asks for the next.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A longer frame takes the whole budget.
const BUDGET_BYTES: usize = 8 << 20;
/// The length of the consumer's queue bounds such frames, so they need not wait behind long ones.
const MAX_UNCHARGED_BYTES: usize = 1 << 10;

/// Clones share one budget.
#[derive(Clone)]
pub struct FrameBudget(Arc<Semaphore>);

/// Returns its bytes to the budget when it is dropped.
#[derive(Default)]
pub struct FramePermit {
    _permit: Option<OwnedSemaphorePermit>,
}

impl Default for FrameBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

impl FrameBudget {
    /// Waits until the budget has room for `frame`. Call it before decoding that.
    pub async fn acquire_permit(&self, frame: &[u8]) -> FramePermit {
        if frame.len() <= MAX_UNCHARGED_BYTES {
            return FramePermit::default();
        }
        let byte_count = frame.len().min(BUDGET_BYTES) as u32;
        FramePermit { _permit: self.0.clone().acquire_many_owned(byte_count).await.ok() }
    }
}
