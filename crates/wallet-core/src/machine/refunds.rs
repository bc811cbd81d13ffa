//! Limits the refunds of a received payment to its amount.

use std::slice;

use quorumpay_protocol::Amount;

use super::WalletMachine;
use crate::{PaymentStatus, Refund, Store, WalletError};

impl<S: Store> WalletMachine<S> {
    /// Counts `refund` toward its original payment, or fails if that has too little left. Enqueue its payment
    /// before the next call: a refund counts only while it is unfinished, final or may have been made.
    /// [`Self::check_repeats`] covers the refunds of other stores.
    pub fn register_refund(&mut self, refund: &Refund) -> Result<(), WalletError> {
        let Refund { payment, original } = refund;
        if original.recipient != self.get_address() {
            return Err(WalletError::NotRecipient);
        }
        if self.read_statuses(slice::from_ref(payment))? != [PaymentStatus::Absent] {
            return Ok(());
        }
        let (memo, mut refunds) = (&payment.output.memo, Vec::new());
        for earlier in self.state.read_refunds(memo)? {
            match self.read_statuses(slice::from_ref(&earlier)).as_deref() {
                // After a failure, another payment may have taken the key.
                Ok([PaymentStatus::Absent | PaymentStatus::Expired(_)])
                | Err(WalletError::KeyConflict(_)) => {}
                Ok(_) => refunds.push(earlier),
                Err(error) => return Err(error.clone()),
            }
        }
        let subtract = |rest: u64, amount: Amount| rest.saturating_sub(amount.0);
        let amounts = refunds.iter().map(|earlier| earlier.output.amount);
        let refundable = Amount(amounts.fold(original.amount.0, subtract));
        if payment.output.amount > refundable {
            let (amount, original) = (payment.output.amount, original.amount);
            return Err(WalletError::RefundExceeded { amount, refundable, original });
        }
        refunds.push(payment.clone());
        self.state.write_refunds(memo, refunds);
        Ok(())
    }
}
