//! Lists the unfinished and the failed payments, and cancels unsigned ones.

use std::collections::BTreeSet;

use super::{InFlight, WalletMachine};
use crate::{
    FailedPayment, IdempotencyKey, Store, UnfinishedPayment, WalletError, payment::FailureCause,
};

impl<S: Store> WalletMachine<S> {
    /// Returns the unfinished payments in the order in which they will be made.
    pub fn list_unfinished(&self) -> Vec<UnfinishedPayment> {
        let signed_count = self.count_signed_payments();
        let payments = self.iter_unfinished().chain(self.provisional.iter_payments()).cloned();
        let describe =
            |(index, payment)| UnfinishedPayment { payment, is_signed: index < signed_count };
        payments.enumerate().map(describe).collect()
    }

    /// Returns the stored payments that have failed, oldest first. Each stays until
    /// [`Self::forget_failed`], or until another payment with its key is stored.
    pub fn list_failed(&self) -> Vec<FailedPayment> {
        self.state.iter_failures().cloned().collect()
    }

    /// Removes the payments with `keys` from [`Self::list_failed`].
    pub fn forget_failed(&mut self, keys: &[IdempotencyKey]) {
        keys.iter().for_each(|key| self.state.remove_failure(key));
    }

    /// Ends the unsigned payments with `keys` as [`WalletError::Cancelled`], and frees their keys. It
    /// ignores an unused key, and cancels nothing if one is signed or finished. A payment that an unknown
    /// transfer may have made ends as [`WalletError::Indeterminate`], which is then the result too.
    pub fn cancel_payments(&mut self, keys: &[IdempotencyKey]) -> Result<(), WalletError> {
        let keys = BTreeSet::from_iter(keys);
        let unsigned = self.iter_unfinished().skip(self.count_signed_payments());
        let durable: BTreeSet<_> =
            unsigned.filter_map(|payment| keys.get(&payment.key).copied()).collect();
        for &key in keys.difference(&durable) {
            if self.state.read_number(key)?.is_some() {
                return Err(WalletError::AlreadySigned(key.clone()));
            }
        }
        let blocked = match self.search.has_failed {
            true => durable.clone(),
            false => self.iter_blocked().filter_map(|each| keys.get(&each.key).copied()).collect(),
        };
        self.state.remove_payments(|payment| durable.contains(&payment.key));
        self.unblock_payments();
        if let Some(InFlight::QueryState { queue_ends, .. }) = &mut self.in_flight {
            queue_ends.durable = queue_ends.durable.saturating_sub(durable.len() as u64);
        }
        for &key in &keys {
            if blocked.contains(key) {
                self.results.push((key.clone(), Err(WalletError::Indeterminate(key.clone()))));
            } else if durable.contains(key) || self.provisional.remove_payment(key).is_some() {
                self.results.push((key.clone(), Err(WalletError::Cancelled(key.clone()))));
            }
        }
        let indeterminate = keys.into_iter().find(|key| {
            let cause = self.state.get_failure(key).map(|failed| &failed.cause);
            blocked.contains(key) || cause == Some(&FailureCause::Indeterminate)
        });
        indeterminate.map_or(Ok(()), |key| Err(WalletError::Indeterminate(key.clone())))
    }
}
