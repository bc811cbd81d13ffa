//! Announces the reads of a machine's inputs to a [`Store`] that fetches its values in batches. A read that
//! fails hides those that depend on it, so the caller repeats each call until the store lacks nothing.

use crate::{IdempotencyKey, Payment, Store, WalletMachine};

impl<S: Store> WalletMachine<S> {
    /// Precedes [`Self::enqueue`].
    pub fn prefetch_payment(&self, payment: &Payment) {
        self.state.prefetch_payment(payment);
    }

    /// Precedes [`Self::prepare_cancellation`].
    pub fn prefetch_cancellation(&self, key: &IdempotencyKey) {
        self.state.prefetch_number(key);
    }

    /// Precedes every [`Self::poll`], and also [`Self::handle_result`] if the step `has_result`.
    pub fn prefetch_step(&self, has_result: bool) {
        self.prefetch_recipients(has_result);
    }
}
