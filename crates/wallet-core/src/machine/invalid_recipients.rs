//! Payments to invalid recipients, which releases before 0.3.0 accepted.

use quorumpay_protocol::{SignedTransfer, limits::MAX_OUTPUTS};

use super::{
    RestoreState, WalletMachine, payment_state::PaymentEvent, state_query::VerifiedAccountState,
};
use crate::{Payment, Store, payment::FailureCause};

impl<S: Store> WalletMachine<S> {
    /// Ends those that the next transfer would hold.
    pub(super) fn refuse_invalid_recipients(&mut self) {
        loop {
            let count = self.state.queue.count_loaded().min(MAX_OUTPUTS);
            let payments = Vec::from_iter(self.iter_unfinished().take(count));
            if Payment::are_recipients_valid(&payments) {
                return;
            }
            self.state.apply_to_selected(
                count,
                |each| !Payment::are_recipients_valid(&[&each.payment]),
                &PaymentEvent::Refuse(FailureCause::InvalidRecipient),
            );
        }
    }

    /// An honest validator votes for a transfer to an invalid recipient only after f + 1 others
    /// have. So if a quorum has no lock, only another transfer can use the slot, and a restore drops the
    /// pending one. At most one of the two is certified, so no payment is made twice.
    pub(super) fn drop_refused_transfers(&mut self, verified: &mut VerifiedAccountState) {
        let is_invalid = |signed: &SignedTransfer| signed.transfer.has_invalid_recipient();
        let is_unlocked = verified.unlocked_count >= self.network.get_committee().get_quorum();
        let pending = self.state.get_pending();
        if is_unlocked || pending.is_some_and(|pending| !is_invalid(pending)) {
            verified.transfers.retain(|signed| !is_invalid(signed));
        }
        let is_restoring = matches!(self.restore, RestoreState::Running(_));
        if is_unlocked && is_restoring && pending.is_some_and(is_invalid) {
            self.state.remove_pending();
            self.state.withdraw_signed_payments();
        }
    }
}
