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
        let failures = self.state.iter_failures();
        failures.filter(|each| !self.is_cancellation_pending(&each.payment.key)).cloned().collect()
    }

    /// Removes the payments with `keys` from [`Self::list_failed`].
    pub fn forget_failed(&mut self, keys: &[IdempotencyKey]) {
        keys.iter().for_each(|key| self.state.remove_failure(key));
    }

    /// Ends the unsigned payments with `keys` as [`WalletError::Cancelled`], and frees their keys. It
    /// ignores an unused key, and cancels nothing if one is signed or finished. A payment that an unknown
    /// transfer may have made ends as [`WalletError::Indeterminate`], which is then the result too.
    ///
    /// If [`Self::is_cancellation_pending`] afterwards, the result is [`Self::take_cancellation_outcome`] instead.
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
        let dropped = self.iter_unfinished().filter(|payment| durable.contains(&payment.key));
        let mut dropped = Vec::from_iter(dropped.cloned());
        dropped.extend(keys.iter().filter_map(|key| self.provisional.remove_payment(key)));
        self.state.remove_payments(|payment| durable.contains(&payment.key));
        self.unblock_payments();
        if let Some(InFlight::QueryState { queue_ends, .. }) = &mut self.in_flight {
            queue_ends.durable = queue_ends.durable.saturating_sub(durable.len() as u64);
        }
        for payment in dropped {
            let (key, cause) = (payment.key.clone(), FailureCause::Indeterminate);
            let is_stored = durable.contains(&key);
            if blocked.contains(&key) {
                self.fail_payment(payment, cause, is_stored);
            } else if self.is_newest_copy() && !self.is_checking_copies() {
                self.results.push((key.clone(), Err(WalletError::Cancelled(key))));
            } else {
                *self.copy_check.keys.entry(key).or_default() |= is_stored;
                if is_stored {
                    self.state.record_failure(FailedPayment { payment, cause });
                }
            }
        }
        let indeterminate = keys.into_iter().find(|key| {
            self.has_indeterminate_failure(key) && self.copy_check.keys.get(key) != Some(&true)
        });
        indeterminate.map_or(Ok(()), |key| Err(WalletError::Indeterminate(key.clone())))
    }

    pub(super) fn has_indeterminate_failure(&self, key: &IdempotencyKey) -> bool {
        self.state.get_failure(key).is_some_and(|each| each.cause == FailureCause::Indeterminate)
    }
}
