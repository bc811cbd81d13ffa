//! Which slots the relays and the wallets must have closed at the end of a run.

use quorumpay_ledger::{Ledger, SlotLocation};
use quorumpay_protocol::{Slot, expiry::Revocation};

use super::{Checker, SlotState};

impl Checker {
    /// Returns a slot that is open in `ledger` although relays must close it without a record. A slot
    /// that any honest validator has applied is left to the comparison of their accounts.
    pub fn find_unsettled_slot(&self, ledger: &Ledger, honest_ledgers: &[&Ledger]) -> Option<Slot> {
        let unsettled = self.slots.iter().find(|(slot, state)| {
            !is_applied(ledger, slot) && self.must_settle(slot, state, ledger, honest_ledgers)
        });
        unsettled.map(|(slot, _)| *slot)
    }

    /// Counts the final transfers that a revocation has left open in `ledger`, once no slot is unsettled.
    pub fn count_stranded_transfers(&self, ledger: &Ledger) -> usize {
        let stranded = self.slots.iter().filter(|(slot, state)| {
            state.expiries.has_revocation && state.certified.is_some() && !is_applied(ledger, slot)
        });
        stranded.count()
    }

    fn must_settle(
        &self,
        slot: &Slot,
        state: &SlotState,
        ledger: &Ledger,
        honest_ledgers: &[&Ledger],
    ) -> bool {
        let (sent, quorum) = (&state.expiries, self.network.get_committee().get_quorum());
        let stored = ledger.get_locks().get_expiry(slot).unwrap_or_default();
        if Some(slot.sender) == self.seized_address && state.record.is_none()
            || sent.has_cancellation && sent.has_confirmation
        {
            return false;
        }
        if state.signed.len() > 1 {
            // A known issue: relays reinstate no transfer of an equivocator.
            return !(sent.has_revocation || sent.has_suspension)
                && self.count_lock_holders(slot, state) >= quorum;
        }
        if stored.cancellation.is_some() || stored.confirmation.is_some() {
            return true;
        }
        let revocation_id = Revocation::compute_id(self.network.get_id(), slot);
        let is_final = state.certified.is_some()
            || state.votes.get_certifiable().is_some_and(|id| id != revocation_id);
        if sent.has_revocation {
            let voters = honest_ledgers.iter().filter(|ledger| {
                !ledger.get_locks().get_expiry(slot).unwrap_or_default().is_revoked()
            });
            return is_final && voters.count() >= quorum;
        }
        is_final || is_locked(ledger, slot) && !self.is_suspended(slot, state, honest_ledgers)
    }

    /// Returns the most honest validators that hold the lock of one transfer, and have not recovered with that slot.
    fn count_lock_holders(&self, slot: &Slot, state: &SlotState) -> usize {
        let count_holders = |id| {
            let holders = self.validators.iter().filter(|validator| {
                !validator.inherited_slots.contains(slot)
                    && validator.accepted.iter().any(|accepted| accepted.id == id)
            });
            holders.count()
        };
        state.signed.iter().map(|(id, _)| count_holders(*id)).max().unwrap_or(0)
    }

    /// Returns whether relays can have seen the suspension without a lock at too many validators for a final transfer.
    fn is_suspended(&self, slot: &Slot, state: &SlotState, honest_ledgers: &[&Ledger]) -> bool {
        let committee = self.network.get_committee();
        let unlocked = honest_ledgers.iter().filter(|ledger| {
            !is_locked(ledger, slot) && ledger.get_locks().get_expiry(slot).is_some()
        });
        let honest_count = unlocked.count().max(state.expiries.suspenders.len());
        let byzantine_count = committee.get_size() - honest_ledgers.len();
        state.expiries.has_suspension
            && honest_count + byzantine_count
                > committee.get_size() - committee.get_quorum() + committee.get_max_faulty()
    }
}

fn is_applied(ledger: &Ledger, slot: &Slot) -> bool {
    matches!(ledger.get_locks().locate_slots(&[*slot])[0], SlotLocation::Applied)
}

pub(super) fn is_locked(ledger: &Ledger, slot: &Slot) -> bool {
    matches!(ledger.get_locks().locate_slots(&[*slot])[0], SlotLocation::Open { lock: Some(_), .. })
}
