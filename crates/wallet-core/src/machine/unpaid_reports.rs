//! What must precede the report that a stored payment is never made, besides the check for a newer copy.
//!
//! | evidence from after the cancellation or the expiry | why | from |
//! | --- | --- | --- |
//! | The wallet knows the account's transfers | Another device may have paid the key | A quorum at the open slot, or a new own transfer |
//! | The account has a marker, unless the payment was stored with its expiry time | A backup would make the payment | A new own transfer, which outdates a backup; or a [closed slot](super::markers), which blocks its payments |
//!
//! So a busy wallet sends no request for either. A refusal leaves no marker, nor can an address without a credit. So a
//! copy of a store blocks the payments that its original may have ended in that way. `quorumpay_model::backups` and
//! `quorumpay_model::unpaid_reports` check these rules.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumpay_protocol::{Amount, Sequence, Transfer};

use super::{
    CopyStatus, RestoreState, WalletMachine,
    payment_state::{Lifetime, PaymentEvent, PaymentState, QueuedPayment},
};
use crate::{AccountKey, IdempotencyKey, Store};

/// Each cancellation or expiry starts an epoch. Evidence counts for the epochs that had started when its request
/// or transfer was built.
#[derive(Default)]
pub(super) struct UnpaidReports {
    epoch: u64,
    action_epoch: u64,
    transfer_epoch: u64,
    /// The slot and the epoch of the last ballot with which this store has introduced a decision.
    new_decision: Option<(Sequence, u64)>,
    /// The epoch of each payment that lacks the evidence of the module's first or second row.
    unread_epochs: BTreeMap<IdempotencyKey, u64>,
    unmarked_epochs: BTreeMap<IdempotencyKey, u64>,
    /// The payments that a backup may have with a later expiry time, or with none.
    shortened_keys: BTreeSet<IdempotencyKey>,
}

impl UnpaidReports {
    pub fn record_cancellation(&mut self, key: IdempotencyKey) {
        self.record_expiry(key.clone());
        self.unmarked_epochs.insert(key, self.epoch);
    }

    pub fn record_expiry(&mut self, key: IdempotencyKey) {
        self.epoch += 1;
        if self.shortened_keys.contains(&key) {
            self.unmarked_epochs.insert(key.clone(), self.epoch);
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

    /// Takes the last action's ballot, with which this store introduces a decision for the slot with `sequence`.
    pub fn record_new_decision(&mut self, sequence: Sequence) {
        self.new_decision = Some((sequence, self.action_epoch));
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
            if self.state.backups.has_later_expiry && entry.lifetime.get_expiry().is_some() {
                self.unpaid_reports.record_earlier_expiry(key());
            }
            match entry.lifetime {
                Lifetime::Over { .. } => self.unpaid_reports.record_expiry(key()),
                _ if entry.state.is_ending() => self.unpaid_reports.record_cancellation(key()),
                _ => {}
            }
        }
    }

    /// A wallet that waits for a restore and cannot close its slot gets no evidence, and so relies on the check alone.
    pub(super) fn lacks_unpaid_evidence(&self, key: &IdempotencyKey) -> bool {
        let UnpaidReports { unread_epochs, unmarked_epochs, .. } = &self.unpaid_reports;
        (unread_epochs.contains_key(key) || unmarked_epochs.contains_key(key)) && self.can_revoke()
    }

    /// Takes the certified `transfer` of the next slot, before the state does.
    pub(super) fn record_unpaid_evidence(&mut self, transfer: &Transfer) {
        let is_own = self.state.get_open_transfer() == Some(transfer)
            && !self.is_from_other_device(transfer);
        let is_marker = transfer.is_cancellation() && self.can_complete_marker();
        let reports = &mut self.unpaid_reports;
        if is_own {
            reports.unread_epochs.retain(|_, epoch| *epoch > reports.transfer_epoch);
            if !self.state.backups.needs_closed_slot {
                reports.record_marker(reports.transfer_epoch);
            }
        } else if let Some((sequence, epoch)) = reports.new_decision
            && sequence == transfer.get_slot().sequence
            && is_marker
        {
            reports.record_marker(epoch);
            self.state.backups.needs_closed_slot = false;
        }
    }

    /// Precedes a commit, which stores how a backup may differ in the payments that are still unfinished.
    pub(super) fn update_backup_differences(&mut self) {
        self.state.backups.has_later_expiry = !self.unpaid_reports.shortened_keys.is_empty();
        if !self.state.has_stored_payments() {
            self.cancellation_run = Default::default();
        }
    }

    /// Precedes the change of the proven balance to `balance`. In a copy of a store, it blocks the payments that the
    /// original may have refused: for the old balance, which is a lower bound of the original's, or for its signer.
    pub(super) fn block_possibly_refused_payments(&mut self, balance: Amount) {
        let (old_balance, fee) = (self.state.header.proven_balance, self.network.get_opening_fee());
        let has_signer = matches!(self.key, AccountKey::External(_));
        if !self.state.has_copied_payments() || (balance == old_balance && !has_signer) {
            return;
        }
        let (mut remaining, mut keys) = (Some(old_balance), BTreeSet::new());
        for entry in self.state.queue.get_stored().iter().filter(|each| each.is_loaded) {
            remaining = remaining.and_then(|rest| {
                rest.checked_sub(entry.payment.output.amount)?.checked_sub(fee.amount)
            });
            if (remaining.is_none() || has_signer) && entry.state == PaymentState::Queued {
                keys.insert(entry.payment.key.clone());
            }
        }
        self.block_loaded_payments(|each| keys.contains(&each.payment.key));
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
        let is_newest_copy = self.copy_check.is_newest_copy(self.state.header.next_sequence);
        if !self.unpaid_reports.is_waiting() || (self.is_checking_copies() && !is_newest_copy) {
            return;
        }
        self.revoker.record_action(now);
        let needs_marker = !self.unpaid_reports.unmarked_epochs.is_empty() && self.can_close_slot();
        let is_transfer_enough = self.iter_next_outputs().next().is_some()
            && (self.failure_count == 0 || self.must_delay_revocation())
            && !(needs_marker && self.state.backups.needs_closed_slot);
        if is_transfer_enough
            || self.is_checking_copies()
            || self.is_revoking()
            || !self.can_revoke()
            || matches!(self.restore, RestoreState::Running(_))
        {
            return;
        }
        // A stopped wallet sends no preflight.
        if needs_marker || self.restore.is_stopped() {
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
            && self.can_revoke()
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
