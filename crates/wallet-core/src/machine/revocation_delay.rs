//! Lets a transfer finish although a caller cancels one of its payments.
//!
//! If callers cancel after a timeout, the oldest payment of a backlog is always about to be cancelled, so each
//! transfer would lose its slot. After [`MAX_LOST_SLOTS`] such slots, a revocation waits until the attempt fails. The
//! cancellation then finds its payment final, as it can for any signed one. An expiry never waits.

use std::time::Duration;

use super::{RestoreState, RetryReason, WalletMachine};
use crate::Store;

/// One lost slot is an ordinary cancellation.
const MAX_LOST_SLOTS: u32 = 2;
const MAX_BALLOT_FAILURES: u32 = 2;

#[derive(Default)]
pub(super) struct RevocationDelay {
    /// Rises with each cancelled slot, and falls with each own final transfer without a cancelled payment.
    lost_slot_count: u32,
    /// The earliest expiry time of the open transfer's payments that are cancelled or have expired.
    expires_at: Option<Duration>,
}

impl RevocationDelay {
    /// Takes the expiry time of a signed payment whose cancellation begins. The queue then forgets that time.
    pub fn record_expiry_time(&mut self, expires_at: Duration) {
        self.expires_at = Some(self.expires_at.map_or(expires_at, |time| time.min(expires_at)));
    }

    pub fn record_closed_slot(&mut self, is_cancellation: bool, is_undisturbed_payment: bool) {
        let count = self.lost_slot_count.saturating_add(is_cancellation.into());
        self.lost_slot_count = count.saturating_sub(is_undisturbed_payment.into());
        self.expires_at = None;
    }
}

impl<S: Store> WalletMachine<S> {
    /// Revokes the next slot if its transfer has a payment that is expired or cancelled, unless that must wait.
    pub(super) fn revoke_cancelled_payments(&mut self, now: Duration) {
        if !self.is_transfer_cancelled() {
            return;
        }
        let (delay, unix_now) = (&self.revocation_delay, self.get_unix_time(now));
        let has_expired = delay.expires_at.is_some_and(|time| time <= unix_now);
        if has_expired || !self.must_delay_revocation() {
            self.revoke_next_slot();
        }
    }

    /// Returns whether the wallet's next transfer precedes a revocation. A ballot also fails if another device has
    /// preempted it or has used the slot, so only repeated failures of another kind count.
    pub(super) fn must_delay_revocation(&self) -> bool {
        let is_contended = self.state.get_pending().is_none()
            && self.revoker.has_attempts()
            && (self.failure_count <= MAX_BALLOT_FAILURES
                || self.retry_reason == Some(RetryReason::CompetingDevice));
        self.revocation_delay.lost_slot_count >= MAX_LOST_SLOTS
            && (self.failure_count == 0 || is_contended)
            && self.restore == RestoreState::NotNeeded
            && !self.is_checking_copies()
    }

    /// Returns the Unix time at which a delayed revocation must start.
    pub(super) fn get_delayed_expiry_time(&self) -> Option<Duration> {
        let is_delayed = self.is_transfer_cancelled() && !self.state.is_revoked();
        self.revocation_delay.expires_at.filter(|_| is_delayed)
    }

    fn is_transfer_cancelled(&self) -> bool {
        !self.state.queue.get_revoking_keys().is_empty() && self.state.get_open_transfer().is_some()
    }
}
