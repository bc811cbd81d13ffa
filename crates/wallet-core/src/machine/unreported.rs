//! Payments whose user has given no key, and so can identify a retry only by its output. Each stays the
//! target of such a retry until the application has reported its result, even if it is final.

use std::collections::BTreeSet;

use super::WalletMachine;
use crate::{IdempotencyKey, Payment, Store, WalletError};

impl<S: Store> WalletMachine<S> {
    /// Returns the unreported payments, and forgets those whose keys are free again.
    pub fn read_unreported(&mut self) -> Result<Vec<Payment>, WalletError> {
        let mut payments = Vec::new();
        for key in self.state.get_unreported() {
            match self.state.read_number(key)? {
                Some(number) => payments.push(self.state.read_payment(number)?.0),
                None => payments.extend(self.find_unnumbered_payment(key).cloned()),
            }
        }
        self.state.set_unreported(payments.iter().map(|payment| payment.key.clone()).collect());
        Ok(payments)
    }

    /// Adds the payments with `keys` to [`Self::read_unreported`]. The next commit makes that durable.
    pub fn mark_unreported(&mut self, keys: Vec<IdempotencyKey>) {
        let known = BTreeSet::from_iter(self.state.get_unreported());
        let added = keys.into_iter().filter(|key| !known.contains(key));
        self.state
            .set_unreported(self.state.get_unreported().iter().cloned().chain(added).collect());
    }

    /// Reverses [`Self::mark_unreported`].
    pub fn mark_reported(&mut self, keys: &[IdempotencyKey]) {
        let keys = BTreeSet::from_iter(keys);
        let kept = self.state.get_unreported().iter().filter(|key| !keys.contains(key));
        self.state.set_unreported(kept.cloned().collect());
    }
}
