//! Which payments a wallet accepts.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumpay_protocol::Certificate;

use super::{
    InFlight, WalletMachine,
    payment_state::{PaymentEvent, PaymentState, QueuedPayment},
};
use crate::{
    IdempotencyKey, Payment, PaymentStatus, Store, WalletError, limits::MAX_QUEUED_PAYMENTS,
};

impl<S: Store> WalletMachine<S> {
    /// Returns the status of each payment, or an error if its key was used for another output.
    pub fn read_statuses(&self, payments: &[Payment]) -> Result<Vec<PaymentStatus>, WalletError> {
        let statuses = payments.iter().zip(self.state.read_statuses(payments)?);
        let unresolved = BTreeMap::from_iter(self.iter_unresolved());
        statuses
            .map(|(payment, status)| match self.find_unnumbered_payment(&payment.key) {
                None => Ok(unresolved.get(&payment.key).cloned().unwrap_or(status)),
                Some(detached)
                    if detached == payment && self.is_possibly_cancelled(&payment.key) =>
                {
                    Ok(PaymentStatus::Blocked)
                }
                Some(queued) if queued == payment => Ok(PaymentStatus::Unfinished),
                Some(_) => Err(WalletError::KeyConflict(payment.key.clone())),
            })
            .collect()
    }

    /// Returns the provisional or detached payment with `key`.
    pub(super) fn find_unnumbered_payment(&self, key: &IdempotencyKey) -> Option<&Payment> {
        let detached = self.state.detached.get_entry(key).map(|entry| &entry.payment);
        detached.or(self.state.queue.get_provisional().get_payment(key))
    }

    /// Returns whether the payment with `key` waits for the user, because a newer copy may have cancelled it.
    pub fn is_possibly_cancelled(&self, key: &IdempotencyKey) -> bool {
        self.state.detached.has_state(key, PaymentState::is_blocked)
    }

    /// Until the wallet is closed, only [`Self::confirm_repeats`] makes a payment that a newer copy may have ended.
    pub fn require_confirmations(&mut self) {
        self.has_exported_payments = true;
    }

    /// A cancellation frees its key, so a repeat is a new request even if a newer copy has cancelled the payment. That does not
    /// hold for one that the application may have taken from the store itself.
    fn queue_possibly_cancelled(&mut self, payments: &[Payment], statuses: &mut [PaymentStatus]) {
        if self.has_exported_payments {
            return;
        }
        let keys = payments.iter().map(|payment| &payment.key).zip(statuses);
        for (key, status) in Vec::from_iter(keys.filter(|(key, _)| self.is_possibly_cancelled(key)))
        {
            self.state.advance_detached(key, PaymentEvent::Unblock);
            *status = PaymentStatus::Unfinished;
        }
    }

    /// Queues all of the payments whose keys are unused or, on an error, none of them. Returns each
    /// payment's earlier status. The next poll makes them durable in one commit.
    pub fn enqueue(&mut self, payments: &[Payment]) -> Result<Vec<PaymentStatus>, WalletError> {
        let mut statuses = self.read_statuses(payments)?;
        let new_payments = self.select_new_payments(payments, &statuses)?.into_iter().cloned();
        self.report_exported_cancellations(payments, &statuses);
        self.queue_possibly_cancelled(payments, &mut statuses);
        for Payment { key, .. } in payments {
            self.state.apply_to_provisional(key, PaymentEvent::RemoveDeadline);
        }
        new_payments.for_each(|payment| self.state.push_payment(payment));
        if matches!(self.in_flight, Some(InFlight::Sign(_))) {
            let keys = BTreeSet::from_iter(payments.iter().map(|payment| &payment.key));
            let is_repeated = |each: &QueuedPayment| keys.contains(&each.payment.key);
            let signed_count = self.count_signed_payments();
            self.state.apply_to_selected(signed_count, is_repeated, &PaymentEvent::RemoveDeadline);
        }
        Ok(statuses)
    }

    /// Like [`Self::enqueue`], but a new payment becomes durable only when it is signed, and ends with
    /// [`WalletError::NotSent`] unless that happens before `deadline`.
    pub fn enqueue_with_deadline(
        &mut self,
        payment: &Payment,
        deadline: Duration,
    ) -> Result<PaymentStatus, WalletError> {
        let payments = std::slice::from_ref(payment);
        let mut statuses = self.read_statuses(payments)?;
        let is_new = !self.select_new_payments(payments, &statuses)?.is_empty();
        self.report_exported_cancellations(payments, &statuses);
        self.queue_possibly_cancelled(payments, &mut statuses);
        if is_new || self.state.queue.get_provisional().get_payment(&payment.key).is_some() {
            self.state.push_provisional(payment.clone(), deadline);
        }
        Ok(statuses.remove(0))
    }

    /// Fails if another copy or device may have made one of `new_payments`, whose keys are unused. An equal
    /// output counts if it is a copy's, or has a matching key tag. `may_share_key` decides for another output. Any refund of the same payment counts.
    pub fn check_repeats<'a>(
        &self,
        new_payments: impl IntoIterator<Item = &'a Payment>,
    ) -> Result<(), WalletError> {
        let (missing_transfer_count, mut keys) = (self.state.count_missing_transfers(), Vec::new());
        for payment @ Payment { key, .. } in new_payments {
            if self.needs_restore() {
                return Err(self.explain_error(WalletError::NeedsRestore));
            }
            if !self.confirmed_keys.contains(key) && self.may_be_repeat(payment)? {
                keys.push(key.clone());
            }
        }
        keys.is_empty()
            .then_some(())
            .ok_or(WalletError::PossibleRepeat { keys, missing_transfer_count })
    }

    /// Like [`Self::check_repeats`], but no confirmation exempts `payment`.
    pub(super) fn may_be_repeat(&self, payment: &Payment) -> Result<bool, WalletError> {
        Ok(self.state.count_missing_transfers() > 0
            || self.state.is_foreign_output(&payment.output)?
            || self.state.has_foreign_refund(&payment.output.memo)?
            || self.state.is_tagged_payment(payment)?
            || self.state.is_changed_payment(payment)?)
    }

    /// Ends the unsigned payments that `is_repeat` selects, unless the user has confirmed their keys.
    pub(super) fn refuse_repeats(&mut self, is_repeat: impl Fn(&QueuedPayment) -> bool) {
        let missing_transfer_count = self.state.count_missing_transfers();
        let is_refused = |each: &QueuedPayment| {
            is_repeat(each) && !self.confirmed_keys.contains(&each.payment.key)
        };
        let event = PaymentEvent::DetectRepeat { missing_transfer_count };
        self.state.apply_to_selected(usize::MAX, is_refused, &event);
        self.state.apply_to_detached(is_refused, &event);
    }

    /// Detaches the payments that the store had at its opening and that `is_selected` accepts, because a newer copy may
    /// have ended them. One that an earlier release has left unconfirmed waits anyway.
    pub(super) fn block_loaded_payments(&mut self, is_selected: impl Fn(&QueuedPayment) -> bool) {
        self.block_stored_payments(|each| each.is_loaded && is_selected(each));
    }

    pub(super) fn block_stored_payments(&mut self, is_selected: impl Fn(&QueuedPayment) -> bool) {
        let unconfirmed_keys = self.state.get_unconfirmed_keys().clone();
        let is_blocked = |each: &QueuedPayment| {
            is_selected(each)
                && !self.confirmed_keys.contains(&each.payment.key)
                && !unconfirmed_keys.contains(&each.payment.key)
        };
        let stored_count = self.state.queue.get_stored().len();
        self.state.apply_to_selected(stored_count, is_blocked, &PaymentEvent::DetectCancellation);
    }

    /// Exempts `keys` from [`Self::check_repeats`] until the wallet is closed. Payments that a missing
    /// transfer blocks continue once all of their keys are exempt. An [`UnconfirmedPayment`](crate::UnconfirmedPayment)
    /// is confirmed for good.
    pub fn confirm_repeats(&mut self, keys: impl IntoIterator<Item = IdempotencyKey>) {
        for key in keys {
            if self.is_possibly_cancelled(&key) {
                self.state.advance_detached(&key, PaymentEvent::Unblock);
            }
            self.exported_cancelling_keys.remove(&key);
            self.confirmed_keys.insert(key);
        }
        self.state.retain_unconfirmed_keys(|key| !self.confirmed_keys.contains(key));
        self.unblock_payments();
    }

    /// Records the outputs of one of [`Progress::missing_sequences`](crate::Progress), and ignores any
    /// other valid certificate. If the transfer is the wallet's own, its payments get their receipts.
    pub fn import_certificate(&mut self, certificate: &Certificate) -> Result<(), WalletError> {
        let (transfer_id, transfer) = (certificate.verify(&self.network)?, &certificate.transfer);
        if transfer.get_slot().sender == self.get_address() {
            let (sequence, is_from_other_device) =
                (transfer.get_slot().sequence, self.is_from_other_device(transfer));
            let is_own =
                self.state.resolve_transfer(transfer_id, certificate, is_from_other_device)?;
            self.state.import_last_certificate(transfer_id, certificate);
            let is_foreign = self.state.remove_missing_sequence(sequence) && !is_own;
            if is_foreign {
                self.state.record_refund_amounts(transfer);
            }
            if is_foreign && transfer.is_cancellation() {
                if sequence >= self.state.blocking_sequence {
                    self.block_loaded_payments(|each| each.state == PaymentState::Blocked);
                }
            } else if is_foreign && is_from_other_device {
                self.state.write_certificate(transfer_id, certificate);
                self.record_followed_transfer(transfer);
            } else if is_foreign {
                self.record_transfer_of_copy(transfer);
                if sequence >= self.state.blocking_sequence {
                    let blocked_count = self.state.queue.count_blocked();
                    self.state.apply_to_leading(blocked_count, |_| PaymentEvent::Outdate);
                }
            }
            self.unblock_payments();
        }
        Ok(())
    }

    /// Forgets the missing transfers. A payment that repeats one of theirs then needs no confirmation.
    /// It also ends a failing search for a used slot's certificate.
    pub fn accept_missing_history(&mut self) {
        if self.search.has_failed {
            self.skip_used_slots();
        }
        self.state.forget_missing_sequences();
        self.unblock_payments();
    }

    /// Returns one payment for each unused key, or an error if any of them cannot be queued.
    fn select_new_payments<'a>(
        &mut self,
        payments: &'a [Payment],
        statuses: &[PaymentStatus],
    ) -> Result<Vec<&'a Payment>, WalletError> {
        let (mut outputs_by_key, mut new_payments) = (BTreeMap::new(), Vec::new());
        for (payment, status) in payments.iter().zip(statuses) {
            match outputs_by_key.insert(&payment.key, &payment.output) {
                Some(output) if *output != payment.output => {
                    return Err(WalletError::KeyConflict(payment.key.clone()));
                }
                None if *status == PaymentStatus::Absent
                    && !self.exported_cancelling_keys.contains(&payment.key) =>
                {
                    new_payments.push(payment)
                }
                _ => {}
            }
        }
        self.check_confirmations(payments)?;
        let detached_count =
            self.state.detached.count_cancelling() + self.state.detached.count_blocked();
        let queue_length =
            self.state.queue.count_unfinished() + detached_count + new_payments.len();
        if queue_length > MAX_QUEUED_PAYMENTS {
            return Err(WalletError::QueueFull(queue_length));
        }
        Payment::check_outputs(&new_payments)?;
        self.check_repeats(new_payments.iter().copied())?;
        self.record_refunds(&new_payments)?;
        Ok(new_payments)
    }
}
