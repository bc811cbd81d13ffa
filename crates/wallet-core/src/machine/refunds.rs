//! Limits the refunds of a received payment to its amount.

use std::{collections::HashSet, slice};

use quorumpay_protocol::{Amount, Memo};

use super::WalletMachine;
use crate::{PaymentStatus, Refund, Store, WalletError};

impl<S: Store> WalletMachine<S> {
    /// Counts `refund` toward its original payment, or fails if that has too little left. Enqueue its payment
    /// before the next call: a refund counts only while it is unfinished, final or may have been made.
    /// The refunds of other stores count once its key is confirmed. Until then [`Self::check_repeats`] refuses it.
    pub fn register_refund(&mut self, refund: &Refund) -> Result<(), WalletError> {
        let Refund { payment, original } = refund;
        if original.recipient != self.get_address() {
            return Err(WalletError::NotRecipient);
        }
        if self.read_statuses(slice::from_ref(payment))? != [PaymentStatus::Absent] {
            return Ok(());
        }
        let (memo, mut refunds) = (&payment.output.memo, Vec::new());
        let is_confirmed = self.confirmed_keys.contains(&payment.key);
        let mut foreign_amounts =
            if is_confirmed { self.state.read_foreign_refunds(memo)? } else { Vec::new() };
        for earlier in self.state.read_refunds(memo)? {
            match self.read_statuses(slice::from_ref(&earlier)).as_deref() {
                // An equal refund of the newer copy is this one.
                Ok([PaymentStatus::Indeterminate]) => {
                    let index =
                        foreign_amounts.iter().position(|each| *each == earlier.output.amount);
                    index.map(|index| foreign_amounts.swap_remove(index));
                    refunds.push(earlier);
                }
                // After a failure, another payment may have taken the key.
                Ok([PaymentStatus::Absent | PaymentStatus::Expired(_)])
                | Err(WalletError::KeyConflict(_)) => {}
                Ok(_) => refunds.push(earlier),
                Err(error) => return Err(error.clone()),
            }
        }
        let subtract = |rest: u64, amount: Amount| rest.saturating_sub(amount.0);
        let amounts = refunds.iter().map(|earlier| earlier.output.amount).chain(foreign_amounts);
        let refundable = Amount(amounts.fold(original.amount.0, subtract));
        if payment.output.amount > refundable {
            let (amount, original) = (payment.output.amount, original.amount);
            return Err(WalletError::RefundExceeded { amount, refundable, original });
        }
        refunds.push(payment.clone());
        self.state.write_refunds(memo, refunds);
        self.confirmed_refunds.extend(is_confirmed.then(|| payment.clone()));
        Ok(())
    }

    /// Takes the `memos` of another store's refunds, which no earlier confirmation has counted.
    pub(super) fn revoke_refund_confirmations(&mut self, memos: &HashSet<&Memo>) {
        if memos.is_empty() {
            return;
        }
        let payments = self.confirmed_refunds.iter().chain(self.state.queue.iter_payments());
        for payment in payments.filter(|payment| memos.contains(&payment.output.memo)) {
            self.confirmed_keys.remove(&payment.key);
        }
        self.confirmed_refunds.retain(|payment| self.confirmed_keys.contains(&payment.key));
    }
}
