//! The refunds of each received payment, by the memo that names it.

use quorumpay_protocol::{Amount, Memo, Transfer};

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

    /// Returns the amount of the received payment that `memo` names, if a refund of it was registered.
    pub fn read_refund_limit(&self, memo: &Memo) -> Result<Option<Amount>, WalletError> {
        match is_refund_memo(memo) {
            true => self.staged.read(&self.store, StoreKey::RefundLimit(memo)),
            false => Ok(None),
        }
    }

    pub fn write_refund_limit(&mut self, memo: &Memo, limit: Amount) {
        self.staged.write(StoreKey::RefundLimit(memo), &limit);
    }

    /// Takes a `transfer` of another copy or device.
    pub(super) fn record_foreign_refunds(&mut self, transfer: &Transfer) {
        let memos = transfer.get_outputs().iter().map(|output| &output.memo);
        for memo in memos.filter(|memo| is_refund_memo(memo)) {
            self.staged.write(StoreKey::ForeignRefund(memo), &true);
        }
    }

    /// Takes a certified `transfer` of another copy or device. A result's step cannot read the store, so this
    /// appends to one list.
    pub fn record_refund_amounts(&mut self, transfer: &Transfer) {
        for output in transfer.get_outputs().iter().filter(|output| is_refund_memo(&output.memo)) {
            let key = StoreKey::ForeignRefundAmount(self.foreign_refund_count.to_be_bytes());
            self.staged.write(key, &(&output.memo, output.amount));
            self.foreign_refund_count += 1;
            self.staged.write(StoreKey::ForeignRefundCount, &self.foreign_refund_count);
        }
    }

    /// Returns the amounts of the final refunds with `memo` of other copies and devices.
    pub fn read_foreign_refunds(&self, memo: &Memo) -> Result<Vec<Amount>, WalletError> {
        let count = if self.has_foreign_refund(memo)? { self.foreign_refund_count } else { 0 };
        let refunds: Vec<(Memo, Amount)> =
            self.staged.read_list(&self.store, count, StoreKey::ForeignRefundAmount)?;
        Ok(refunds.iter().filter(|refund| refund.0 == *memo).map(|refund| refund.1).collect())
    }

    pub fn has_foreign_refund(&self, memo: &Memo) -> Result<bool, WalletError> {
        Ok(is_refund_memo(memo)
            && self.staged.read(&self.store, StoreKey::ForeignRefund(memo))?.unwrap_or(false))
    }

    /// Announces the entries that the checks of a refund with `memo` read.
    pub(super) fn prefetch_refunds(&self, memo: &Memo) {
        if is_refund_memo(memo) {
            self.prefetch_value(StoreKey::RefundLimit(memo));
            drop(self.read_foreign_refunds(memo));
            self.read_refunds(memo).iter().flatten().for_each(|each| self.prefetch_status(each));
        }
    }
}
