//! Counts the pending payments in an instance's memory.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// The part of a total that one call or one worker holds, until it is dropped.
pub(super) struct PendingCount {
    total: Arc<AtomicUsize>,
    count: usize,
}

impl PendingCount {
    pub fn new(total: &Arc<AtomicUsize>) -> Self {
        Self { total: total.clone(), count: 0 }
    }

    /// Returns the new total. A stored payment counts even above the limit.
    pub fn set_count(&mut self, count: usize) -> usize {
        let change = count.wrapping_sub(std::mem::replace(&mut self.count, count));
        self.total.fetch_add(change, Relaxed).wrapping_add(change)
    }
}

impl Drop for PendingCount {
    fn drop(&mut self) {
        self.set_count(0);
    }
}
