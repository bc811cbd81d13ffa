//! Limits the refunds of a received payment to its amount.

use std::{collections::HashSet, slice};

use quorumpay_protocol::{Amount, Memo};

use super::WalletMachine;
use crate::{IdempotencyKey, Payment, PaymentStatus, Refund, Store, WalletError};

impl<S: Store> WalletMachine<S> {
    /// Fails if the original payment has too little left for `refund`. From then on, the wallet counts each new
    /// payment with its memo, while that is unfinished, final or may have been made.
    pub fn register_refund(&mut self, refund: &Refund) -> Result<(), WalletError> {
        let Refund { payment, original } = refund;
        if original.recipient != self.get_address() {
            return Err(WalletError::NotRecipient);
        }
        if self.read_statuses(slice::from_ref(payment))? == [PaymentStatus::Absent] {
            self.select_counted_refunds(payment, original.amount, &HashSet::new())?;
            self.state.write_refund_limit(&payment.output.memo, original.amount);
        }
        Ok(())
    }

    /// Voids the confirmation of the key of `payment`, unless the store already has that payment.
    pub(crate) fn revoke_new_confirmation(&mut self, payment: &Payment) -> Result<(), WalletError> {
        if self.read_statuses(slice::from_ref(payment))? == [PaymentStatus::Absent] {
            self.confirmed_keys.remove(&payment.key);
        }
        Ok(())
    }

    /// Records the refunds among `new_payments`, or fails if they exceed a registered payment.
    pub(super) fn record_refunds(&mut self, new_payments: &[&Payment]) -> Result<(), WalletError> {
        let mut accepted = HashSet::new();
        for &payment in new_payments {
            if let Some(limit) = self.state.read_refund_limit(&payment.output.memo)? {
                let refunds = self.select_counted_refunds(payment, limit, &accepted)?;
                self.state.write_refunds(&payment.output.memo, refunds);
                accepted.insert(&payment.key);
            }
        }
        Ok(())
    }

    /// Returns this store's refunds with the memo of the new `payment`, including that and the `accepted` ones, which
    /// are not queued yet. Those of other stores count once its key is confirmed. Until then it is a possible repeat.
    fn select_counted_refunds(
        &self,
        payment: &Payment,
        original: Amount,
        accepted: &HashSet<&IdempotencyKey>,
    ) -> Result<Vec<Payment>, WalletError> {
        let (memo, mut refunds) = (&payment.output.memo, Vec::new());
        let is_confirmed = self.confirmed_keys.contains(&payment.key);
        let mut foreign_amounts =
            if is_confirmed { self.state.read_foreign_refunds(memo)? } else { Vec::new() };
        for earlier in self.state.read_refunds(memo)? {
            match self.read_statuses(slice::from_ref(&earlier)).as_deref() {
                Ok(_) if accepted.contains(&earlier.key) => refunds.push(earlier),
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
        let refundable = Amount(amounts.fold(original.0, subtract));
        if payment.output.amount > refundable {
            let amount = payment.output.amount;
            return Err(WalletError::RefundExceeded { amount, refundable, original });
        }
        refunds.push(payment.clone());
        Ok(refunds)
    }

    /// Takes the `memos` of another store's refunds, which no earlier confirmation has counted.
    pub(super) fn revoke_refund_confirmations(&mut self, memos: &HashSet<&Memo>) {
        if memos.is_empty() {
            return;
        }
        let payments = self.state.queue.iter_payments();
        for payment in payments.filter(|payment| memos.contains(&payment.output.memo)) {
            self.confirmed_keys.remove(&payment.key);
        }
    }
}
