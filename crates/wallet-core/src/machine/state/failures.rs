//! Stored payments that have ended without a receipt. No call may be waiting for such a result, so the
//! commit that ends the payment records it, until the application forgets it or uses the key again.

use std::{collections::BTreeMap, ops::Range};

use super::{CertificateCache, State, StoreKey};
use crate::{
    FailedPayment, IdempotencyKey, MAX_QUEUED_PAYMENTS, PaymentStatus, Store, WalletError,
    payment::FailureCause,
};

/// A whole queue can fail at once. Each further failure evicts the oldest.
const MAX_FAILURES: u64 = MAX_QUEUED_PAYMENTS as u64;

/// Failures are numbered in their order.
#[derive(Default)]
pub(super) struct Failures {
    payments: BTreeMap<u64, FailedPayment>,
    numbers: BTreeMap<IdempotencyKey, u64>,
}

impl Failures {
    fn get_number_range(&self) -> Range<u64> {
        let bounds = self.payments.keys().next().zip(self.payments.keys().next_back());
        bounds.map_or(0..0, |(first, last)| *first..last + 1)
    }

    fn insert_payment(&mut self, number: u64, failed: FailedPayment) {
        self.numbers.insert(failed.payment.key.clone(), number);
        self.payments.insert(number, failed);
    }
}

impl<S: Store> State<S> {
    pub(super) fn load_failures(&mut self) -> Result<(), WalletError> {
        let numbers: Option<Range<u64>> =
            self.staged.read(&self.store, StoreKey::FailureNumbers)?;
        let numbers = numbers.unwrap_or_default().take(MAX_FAILURES as usize);
        let get_key = |number: u64| StoreKey::Failure(number.to_be_bytes());
        numbers.clone().for_each(|number| self.prefetch_value(get_key(number)));
        let cache = &mut CertificateCache::new();
        for number in numbers {
            if let Some(mut failed) =
                self.staged.read::<FailedPayment>(&self.store, get_key(number))?
            {
                if let FailureCause::Expired(certificate) = &mut failed.cause
                    && let PaymentStatus::Expired(expiry) =
                        self.read_expired_status(&failed.payment, cache)?
                {
                    *certificate = expiry.certificate;
                }
                self.failures.insert_payment(number, failed);
            }
        }
        Ok(())
    }

    pub fn iter_failures(&self) -> impl Iterator<Item = &FailedPayment> {
        self.failures.payments.values()
    }

    pub fn get_failure(&self, key: &IdempotencyKey) -> Option<&FailedPayment> {
        self.failures.payments.get(self.failures.numbers.get(key)?)
    }

    pub fn record_failure(&mut self, failed: FailedPayment) {
        let Range { start, end } = self.failures.get_number_range();
        if end - start == MAX_FAILURES {
            self.remove_failure(&self.failures.payments[&start].payment.key.clone());
        }
        self.staged.write(StoreKey::Failure(end.to_be_bytes()), &failed);
        self.failures.insert_payment(end, failed);
        self.staged.write(StoreKey::FailureNumbers, &self.failures.get_number_range());
    }

    pub fn remove_failure(&mut self, key: &IdempotencyKey) {
        if let Some(number) = self.failures.numbers.remove(key) {
            self.failures.payments.remove(&number);
            self.staged.remove(StoreKey::Failure(number.to_be_bytes()));
            self.staged.write(StoreKey::FailureNumbers, &self.failures.get_number_range());
        }
    }
}
