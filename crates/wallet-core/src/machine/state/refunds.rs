//! The refunds of each received payment, by the memo that names it.

use quorumpay_protocol::{Memo, Transfer};

use super::{State, StoreKey};
use crate::{Payment, Store, WalletError, refund::is_refund_memo};

impl<S: Store> State<S> {
    /// Also returns those that have ended without a receipt since the last write.
    pub fn read_refunds(&self, memo: &Memo) -> Result<Vec<Payment>, WalletError> {
        Ok(self.staged.read(&self.store, StoreKey::Refunds(memo))?.unwrap_or_default())
    }

    pub fn write_refunds(&mut self, memo: &Memo, refunds: Vec<Payment>) {
        self.staged.write(StoreKey::Refunds(memo), &refunds);
    }

    /// Takes a `transfer` of another copy or device.
    pub(super) fn record_foreign_refunds(&mut self, transfer: &Transfer) {
        let memos = transfer.get_outputs().iter().map(|output| &output.memo);
        for memo in memos.filter(|memo| is_refund_memo(memo)) {
            self.staged.write(StoreKey::ForeignRefund(memo), &true);
        }
    }

    pub fn has_foreign_refund(&self, memo: &Memo) -> Result<bool, WalletError> {
        Ok(is_refund_memo(memo)
            && self.staged.read(&self.store, StoreKey::ForeignRefund(memo))?.unwrap_or(false))
    }

    pub(super) fn prefetch_foreign_refund(&self, memo: &Memo) {
        if is_refund_memo(memo) {
            self.prefetch_value(StoreKey::ForeignRefund(memo));
        }
    }

    /// Announces the entries that the check of the refund `payment` reads.
    pub fn prefetch_refund(&self, payment: &Payment) {
        let memo = &payment.output.memo;
        for each in self.read_refunds(memo).iter().flatten().chain([payment]) {
            self.prefetch_payment(each);
        }
    }
}
