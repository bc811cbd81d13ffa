//! What must precede the report that a stored payment is never made, besides the check for a newer copy.
//!
//! | evidence from after the cancellation or the expiry | why | from |
//! | --- | --- | --- |
//! | The wallet knows the account's transfers | Another device may have paid the key | A quorum at the open slot, or a new own transfer |
//! | The account has a marker, unless the payment was stored with its expiry time | A backup would make the payment | A new own transfer, which outdates a backup; or a closed slot, which blocks its payments |
//!
//! So a busy wallet sends no request for either. `quorumpay_model::unpaid_reports` checks these rules.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumpay_protocol::{Amount, Sequence, Transfer};

use super::{
    CopyStatus, RestoreState, WalletMachine,
    payment_state::{Lifetime, PaymentEvent, QueuedPayment},
};
use crate::{IdempotencyKey, Store};

/// Each cancellation or expiry starts an epoch. Evidence counts for the epochs that had started when its request
/// or transfer was built.
#[derive(Default)]
pub(super) struct UnpaidReports {
    epoch: u64,
    action_epoch: u64,
    transfer_epoch: u64,
    /// That of the last ballot that has found no decision. A copy that has an earlier decision takes the
    /// cancellation for its own, and keeps its payments.
    undecided_epoch: u64,
    /// The epoch of each payment that lacks the evidence of the module's first or second row.
    unread_epochs: BTreeMap<IdempotencyKey, u64>,
    unmarked_epochs: BTreeMap<IdempotencyKey, u64>,
    /// The payments that a backup may have with a later expiry time, or with none.
    shortened_keys: BTreeSet<IdempotencyKey>,
}

impl UnpaidReports {
    pub fn record_cancellation(&mut self, key: IdempotencyKey) {
        self.shortened_keys.insert(key.clone());
        self.record_expiry(key);
    }

    pub fn record_expiry(&mut self, key: IdempotencyKey) {
        self.epoch += 1;
        if let Some(key) = self.shortened_keys.take(&key) {
            self.unmarked_epochs.insert(key, self.epoch);
        }
        self.unread_epochs.insert(key, self.epoch);
    }

    pub fn record_earlier_expiry(&mut self, key: IdempotencyKey) {
        self.shortened_keys.insert(key);
    }

    pub fn record_action(&mut self) {
        self.action_epoch = self.epoch;
    }

    pub fn record_built_transfer(&mut self) {
        self.transfer_epoch = self.epoch;
    }

    /// Takes the last action's proof that the next slot is revoked, and has no decision yet.
    pub fn record_undecided_slot(&mut self) {
        self.undecided_epoch = self.action_epoch;
        self.record_open_slot();
    }

    /// Takes the last action's proof that the next slot is open, and has no transfer of another store.
    pub fn record_open_slot(&mut self) {
        self.unread_epochs.retain(|_, epoch| *epoch > self.action_epoch);
    }

    /// Takes the last action's proof that the address has never had a credit. Validators close no slot for it.
    pub fn record_unused_address(&mut self) {
        self.record_marker(self.action_epoch);
    }

    fn record_marker(&mut self, last_epoch: u64) {
        self.unmarked_epochs.retain(|_, epoch| *epoch > last_epoch);
    }

    fn is_waiting(&self) -> bool {
        !self.unread_epochs.is_empty() || !self.unmarked_epochs.is_empty()
    }
}

impl<S: Store> WalletMachine<S> {
    /// The evidence is not stored, so each cancellation that the store has at its opening needs it again.
    pub(super) fn load_unpaid_reports(&mut self) {
        let detached = self.state.detached.select_entries(|_| true);
        for entry in self.state.queue.get_stored().iter().chain(detached) {
            let key = || entry.payment.key.clone();
            match entry.lifetime {
                Lifetime::Over { .. } => self.unpaid_reports.record_expiry(key()),
                _ if entry.state.is_ending() => self.unpaid_reports.record_cancellation(key()),
                _ => {}
            }
        }
    }

    /// A wallet that waits for a restore can get no evidence, and so relies on the check alone.
    pub(super) fn lacks_unpaid_evidence(&self, key: &IdempotencyKey) -> bool {
        let UnpaidReports { unread_epochs, unmarked_epochs, .. } = &self.unpaid_reports;
        (unread_epochs.contains_key(key) || unmarked_epochs.contains_key(key))
            && !self.restore.is_stopped()
    }

    /// Takes the certified `transfer` of the next slot, before the state does.
    pub(super) fn record_unpaid_evidence(&mut self, transfer: &Transfer) {
        let is_own = self.state.get_open_transfer() == Some(transfer)
            && !self.is_from_other_device(transfer);
        let reports = &mut self.unpaid_reports;
        if is_own {
            reports.unread_epochs.retain(|_, epoch| *epoch > reports.transfer_epoch);
            reports.record_marker(reports.transfer_epoch);
        } else if transfer.is_cancellation() {
            reports.record_marker(reports.undecided_epoch);
        }
    }

    /// A backup takes transfers with a new device number for another device's, so they are no marker for the payments
    /// that it may have. One closed slot blocks all of those.
    pub(super) fn mark_renumbering(&mut self) {
        let count = self.state.queue.get_stored().len() + self.state.detached.count_cancelling();
        if count > 0 && self.can_close_slot() {
            self.revoke_next_slot();
        }
    }

    /// Ends the detached payments that have their evidence, and forgets the payments that have ended.
    pub(super) fn finish_unpaid_reports(&mut self) {
        self.state.report_blocked_payments();
        if self.state.detached.count_cancelling() > 0 {
            let is_finished = |each: &QueuedPayment| {
                each.state.is_cancelling() && !self.lacks_unpaid_evidence(&each.payment.key)
            };
            let finished = self.state.detached.select_entries(is_finished).into_iter();
            for key in Vec::from_iter(finished.map(|each| each.payment.key.clone())) {
                self.state.advance_detached(&key, PaymentEvent::Cancel { is_verified: true });
            }
        }
        if self.unpaid_reports.is_waiting() || !self.unpaid_reports.shortened_keys.is_empty() {
            for (key, _) in &self.state.results {
                if !self.is_cancelling(key) && self.state.detached.get_entry(key).is_none() {
                    self.unpaid_reports.unread_epochs.remove(key);
                    self.unpaid_reports.unmarked_epochs.remove(key);
                    self.unpaid_reports.shortened_keys.remove(key);
                }
            }
        }
    }

    /// Starts a preflight or closes the slot, unless the wallet's next transfer is about to give the evidence.
    pub(super) fn request_unpaid_evidence(&mut self, now: Duration) {
        if !self.unpaid_reports.is_waiting() || self.is_checking_copies() {
            return;
        }
        self.revoker.record_action(now);
        let is_paying = self.iter_next_outputs().next().is_some() && self.failure_count == 0;
        if is_paying || self.is_revoking() || self.restore != RestoreState::NotNeeded {
            return;
        }
        if !self.unpaid_reports.unmarked_epochs.is_empty() && self.can_close_slot() {
            self.revoke_next_slot();
        } else if self.in_flight.is_none() {
            self.needs_state_query = true;
        }
    }

    /// Returns whether [`Self::poll_revocation`] has yet to get the evidence for the prepared cancellations.
    pub fn needs_closed_slot(&self) -> bool {
        self.unpaid_reports.is_waiting()
            && self.get_copy_status() == CopyStatus::Verified
            && self.revoker.has_attempts()
            && !self.restore.is_stopped()
    }

    pub(super) fn can_close_slot(&self) -> bool {
        self.has_account() && !self.is_next_slot_used()
    }

    /// Returns whether the address has provably had a credit.
    pub(super) fn has_account(&self) -> bool {
        self.state.header.proven_balance > Amount::ZERO
            || self.state.header.next_sequence > Sequence::ZERO
            || self.state.get_pending().is_some()
    }
}
