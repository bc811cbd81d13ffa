//! Lists the unfinished and the failed payments, and cancels unsigned ones.

use std::collections::BTreeSet;

use super::{
    CopyStatus, WalletMachine,
    payment_state::{PaymentEvent, QueuedPayment},
};
use crate::{
    FailedPayment, IdempotencyKey, Store, UnfinishedPayment, WalletError, payment::FailureCause,
};

impl<S: Store> WalletMachine<S> {
    /// Returns the unfinished payments in the order in which they will be made.
    pub fn list_unfinished(&self) -> Vec<UnfinishedPayment> {
        let describe = |each: &QueuedPayment| UnfinishedPayment {
            payment: each.payment.clone(),
            is_signed: each.state.is_signed(),
        };
        self.state.queue.iter_entries().map(describe).collect()
    }

    /// Returns the stored payments that have failed, oldest first. Each stays until
    /// [`Self::forget_failed`], or until another payment with its key is stored.
    pub fn list_failed(&self) -> Vec<FailedPayment> {
        self.state.iter_failures().cloned().collect()
    }

    /// Returns whether the payment with `key` is never signed, and awaits the end of its cancellation.
    pub fn is_cancelling(&self, key: &IdempotencyKey) -> bool {
        self.state.queue.get_cancelling_keys().contains(key)
    }

    /// Removes the payments with `keys` from [`Self::list_failed`].
    pub fn forget_failed(&mut self, keys: &[IdempotencyKey]) {
        keys.iter().for_each(|key| self.state.remove_failure(key));
    }

    /// Starts the check for a newer copy, if cancelling `keys` needs one. Call [`Self::cancel_payments`] once
    /// [`Self::is_checking_copies`] is false, and before the next poll. It fails if a payment is signed.
    /// From the next commit on, the stored payments are never signed, even after a restart.
    pub fn prepare_cancellation(&mut self, keys: &[IdempotencyKey]) -> Result<(), WalletError> {
        let stored_keys = self.select_unsigned_keys(&BTreeSet::from_iter(keys))?;
        let is_selected = |each: &QueuedPayment| stored_keys.contains(&each.payment.key);
        self.state.apply_to_selected(usize::MAX, is_selected, &PaymentEvent::RequestCancellation);
        // The check may outlast a deadline, and the retry of an expired payment would be made.
        if self.get_copy_status() == CopyStatus::Unchecked {
            for key in keys {
                self.state.apply_to_provisional(key, PaymentEvent::RequestCancellation);
            }
        }
        // A newer copy may also have used a key that this store lacks.
        if keys.iter().any(|key| self.is_cancelling(key))
            || (!keys.is_empty() && !self.is_newest_copy())
        {
            self.start_copy_check();
        }
        Ok(())
    }

    /// Completes the prepared cancellations whose check has ended, and that no caller has completed. It
    /// repeats a check that got no answer.
    pub(super) fn finish_cancellations(&mut self) -> Result<(), WalletError> {
        if self.is_checking_copies() || self.state.queue.get_cancelling_keys().is_empty() {
            return Ok(());
        }
        match self.cancel_payments(&Vec::from_iter(self.state.queue.get_cancelling_keys().clone()))
        {
            Err(WalletError::Indeterminate(_) | WalletError::CancellationUnconfirmed(_)) => Ok(()),
            result => result,
        }
    }

    /// Ends the unsigned payments with `keys` as [`WalletError::Cancelled`], and frees their keys. It
    /// ignores an unused key, and cancels nothing if one is signed or final. A payment that another copy may
    /// have made, by [`Self::get_copy_status`], ends as [`WalletError::Indeterminate`], which is then the
    /// result too. So it is for any key of a copy that is outdated, or may be by that status. Otherwise an
    /// unused key that a transfer of another copy may have paid gives [`WalletError::UnknownKey`].
    ///
    /// With [`CopyStatus::Unchecked`], it only prepares the cancellation, and fails with
    /// [`WalletError::CancellationUnconfirmed`].
    pub fn cancel_payments(&mut self, keys: &[IdempotencyKey]) -> Result<(), WalletError> {
        if self.get_copy_status() == CopyStatus::Unchecked && !keys.is_empty() {
            self.prepare_cancellation(keys)?;
            return Err(WalletError::CancellationUnconfirmed(self.get_retry_reason()));
        }
        let keys = BTreeSet::from_iter(keys);
        let (durable, status) = (self.select_unsigned_keys(&keys)?, self.get_copy_status());
        let may_be_outdated = status == CopyStatus::UnknownTransfer && !self.is_newest_copy();
        let unknown_key = self.find_foreign_key(keys.difference(&durable).copied())?;
        let is_outdated = may_be_outdated || self.state.header.needs_restore;
        let earlier_key =
            keys.iter().find(|key| is_outdated || self.has_indeterminate_failure(key));
        let result_count = self.state.results.len();
        let event = PaymentEvent::Cancel { is_verified: status == CopyStatus::Verified };
        self.state.apply_to_selected(
            usize::MAX,
            |each| durable.contains(&each.payment.key),
            &event,
        );
        for key in &keys {
            let event = PaymentEvent::Cancel { is_verified: !may_be_outdated };
            self.state.apply_to_provisional(key, event);
        }
        self.unblock_payments();
        let failure = (self.state.results[result_count..].iter())
            .find(|(_, result)| matches!(result, Err(WalletError::Indeterminate(_))));
        let indeterminate_key = earlier_key.copied().or(failure.map(|(key, _)| key));
        let error = indeterminate_key.cloned().map(WalletError::Indeterminate);
        error.or(unknown_key.cloned().map(WalletError::UnknownKey)).map_or(Ok(()), Err)
    }

    /// Returns those of `keys` that belong to unsigned stored payments, or an error if one is signed or final.
    fn select_unsigned_keys<'a>(
        &self,
        keys: &BTreeSet<&'a IdempotencyKey>,
    ) -> Result<BTreeSet<&'a IdempotencyKey>, WalletError> {
        let unsigned = self.iter_unfinished().skip(self.count_signed_payments());
        let selected = unsigned.filter_map(|payment| keys.get(&payment.key).copied()).collect();
        for &key in keys.difference(&selected) {
            if !self.has_indeterminate_failure(key) && self.state.read_number(key)?.is_some() {
                return Err(WalletError::AlreadySigned(key.clone()));
            }
        }
        Ok(selected)
    }

    /// Returns the first of `keys`, none of which is in the stored queue, that another copy may have paid.
    fn find_foreign_key<'a>(
        &self,
        keys: impl Iterator<Item = &'a IdempotencyKey>,
    ) -> Result<Option<&'a IdempotencyKey>, WalletError> {
        for key in keys.filter(|key| self.state.queue.get_provisional().get_payment(key).is_none())
        {
            if self.has_indeterminate_failure(key) || self.state.may_be_foreign_key(key)? {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    fn has_indeterminate_failure(&self, key: &IdempotencyKey) -> bool {
        self.state.get_failure(key).is_some_and(|each| each.cause == FailureCause::Indeterminate)
    }
}
