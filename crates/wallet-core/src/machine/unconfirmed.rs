//! Queued payments of an earlier release that the wallet makes only after [`WalletMachine::confirm_repeats`]:
//! the unsigned ones of a store without checksums, and a repeat that release 0.3.0 has signed.

use super::WalletMachine;
use crate::{IdempotencyKey, Payment, Store, WalletError};

impl<S: Store> WalletMachine<S> {
    /// Follows the opening of a store whose layout had no checksums before release 0.3.0. That release and 0.4.0 have
    /// migrated it without a record, so its unsigned payments need confirmation if it has signed no transfer since.
    pub fn distrust_migrated_payments(&mut self) {
        self.state.record_migrated_payments();
    }

    /// Returns the queue index and the key of the first. It and all later payments wait. A used slot
    /// suspends that, so that the wallet fetches its certificate.
    pub(super) fn find_unconfirmed_payment(&self) -> Option<(usize, &IdempotencyKey)> {
        let unconfirmed_keys = self.state.get_unconfirmed_keys();
        if unconfirmed_keys.is_empty() || self.is_next_slot_used() {
            return None;
        }
        let mut keys = self.iter_unfinished().map(|payment| &payment.key).enumerate();
        keys.find(|(_, key)| unconfirmed_keys.contains(key))
    }

    /// Returns whether the pending or proposed transfer must not be sent.
    pub(super) fn is_transfer_unconfirmed(&self) -> bool {
        self.find_unconfirmed_payment()
            .is_some_and(|(index, _)| index < self.count_signed_payments())
    }

    pub(super) fn check_confirmations(&self, payments: &[Payment]) -> Result<(), WalletError> {
        let unconfirmed_keys = self.state.get_unconfirmed_keys();
        match payments.iter().find(|payment| unconfirmed_keys.contains(&payment.key)) {
            Some(payment) => Err(WalletError::Unconfirmed(self.describe_unconfirmed(&payment.key))),
            None => Ok(()),
        }
    }

    pub(super) fn describe_unconfirmed(&self, key: &IdempotencyKey) -> UnconfirmedPayment {
        let mut signed = self.iter_unfinished().take(self.count_signed_payments());
        match signed.any(|payment| payment.key == *key) {
            true => UnconfirmedPayment::SignedRepeat(key.clone()),
            false => UnconfirmedPayment::Unsigned(key.clone()),
        }
    }
}

/// Why a queued payment needs confirmation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnconfirmedPayment {
    #[error(
        "payment {0:?} stays queued, because an earlier release may have stored it wrongly or made it \
         already. Compare it with your records, and then confirm or cancel it"
    )]
    Unsigned(IdempotencyKey),
    #[error(
        "payment {0:?} is final, but release 0.3.0 has signed it a second time. That transfer holds the \
         account's next sequence, so all payments wait until you confirm the repeat, in the CLI with \
         `quorumpay wallet resume --allow-repeat`. Its recipient is then paid twice"
    )]
    SignedRepeat(IdempotencyKey),
}
