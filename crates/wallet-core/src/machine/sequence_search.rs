//! Finds the account's sequence while recovered validators withhold the account, as they do until its open slot is
//! closed. They sign no read of it, but still state whether they have applied a slot. So the wallet doubles the distance
//! of the queried slot until one is not applied, and then halves it.

use quorumpay_protocol::{Sequence, Slot};

use super::{ActionResult, StateQuery, WalletMachine, state_query::VerifiedAccountState};
use crate::Store;

/// An ordinary state query tests a step of 1.
const MIN_STEP: u64 = 2;

/// It only raises the proven sequence, so a failed query may count as a slot that is not applied.
#[derive(Clone, Copy)]
pub(super) struct SequenceSearch {
    /// How many slots the next query proves to be used, if it succeeds.
    step: u64,
    has_upper_bound: bool,
}

impl<S: Store> WalletMachine<S> {
    /// Raises the proven sequence by a query of the next slot, and starts a search if no read has shown the sequence.
    pub(super) fn record_proven_sequence(&mut self, verified: &VerifiedAccountState) {
        self.proven_sequence = self.proven_sequence.max(verified.get_read_sequence());
        if verified.read_count >= self.network.get_committee().get_quorum() {
            self.sequence_search = None;
        } else if verified.applied_sequence > self.proven_sequence {
            self.proven_sequence = verified.applied_sequence;
            self.sequence_search = Some(SequenceSearch { step: MIN_STEP, has_upper_bound: false });
        }
    }

    /// Returns the slot of the search's next query, if it is running.
    pub(super) fn get_searched_slot(&self) -> Option<Slot> {
        let start = self.proven_sequence.max(self.state.header.next_sequence);
        let sequence = Sequence(start.0.saturating_add(self.sequence_search?.step - 1));
        Some(Slot { sender: self.get_address(), sequence })
    }

    pub(super) fn handle_search_result(&mut self, query: &StateQuery, result: ActionResult) {
        let verified = query.verify_result(&self.network, result);
        self.proven_sequence =
            self.proven_sequence.max(verified.get_read_sequence()).max(verified.applied_sequence);
        let is_applied = self.proven_sequence > query.slot.sequence;
        let next_search = self.sequence_search.map(|SequenceSearch { step, has_upper_bound }| {
            let has_upper_bound = has_upper_bound || !is_applied;
            let step = if has_upper_bound { step / 2 } else { step.saturating_mul(2) };
            SequenceSearch { step, has_upper_bound }
        });
        self.sequence_search = next_search.filter(|search| search.step >= MIN_STEP);
    }
}
