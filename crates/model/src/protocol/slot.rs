//! The specification of one validator's slot: which requests it accepts, reports and inherits.

use super::Protocol;
use crate::config::Rule;
use crate::index_set::IndexSet;
use crate::operation::{Operation, Request};
use crate::state::{Slot, State};

impl Protocol {
    /// Whether an active validator with `slot` may vote for `request`, with the evidence in `state`.
    pub(super) fn accepts_request(&self, state: &State, mut slot: Slot, request: Request) -> bool {
        // One honest vote and the f Byzantine ones are an endorsement.
        if !self.has_rule(Rule::RevocationOverridesEndorsements)
            && state.votes[request.index].count_signers() > 0
        {
            self.delete_revocation(&mut slot);
        }
        match request.operation {
            Operation::Transfer(_)
                if self.is_certified(state, Operation::Reinstatement(request.index)) =>
            {
                slot.expiry_requests = IndexSet::EMPTY
            }
            Operation::Revocation if self.is_certified(state, Operation::Suspension) => {
                slot.locks = IndexSet::EMPTY
            }
            _ => {}
        }
        self.satisfies_vote_rule(slot, request)
            && (request.operation != Operation::Cancellation
                || self.is_revocation_certified(state)
                || !self.has_rule(Rule::CancellationNeedsCertificate))
    }

    /// The part of the vote rule that depends only on `slot`.
    pub(super) fn satisfies_vote_rule(&self, slot: Slot, request: Request) -> bool {
        if slot.is_closed
            || request.get_transfer_index().is_some_and(|index| !self.is_funded(index))
        {
            return false;
        }
        let has_other_lock =
            slot.locks.iter().any(|index| Some(index) != request.get_transfer_index());
        let is_refused_by = |rule, is_conflict| is_conflict && self.has_rule(rule);
        let is_refused = match request.operation {
            Operation::Transfer(_) => {
                has_other_lock
                    || is_refused_by(
                        Rule::RevocationRefusesTransfer,
                        self.stores_operation(slot, Operation::Revocation),
                    )
                    || is_refused_by(
                        Rule::SuspensionRefusesTransfer,
                        self.stores_operation(slot, Operation::Suspension)
                            || self.stores_operation(slot, Operation::Reinstatement(0)),
                    )
            }
            Operation::Suspension => is_refused_by(Rule::LockRefusesSuspension, has_other_lock),
            Operation::Reinstatement(transfer_index) => {
                slot.locks.iter().any(|index| index != transfer_index)
                    || self.stores_operation(slot, Operation::Cancellation)
                    || is_refused_by(
                        Rule::RevocationRefusesReinstatement,
                        self.stores_operation(slot, Operation::Revocation),
                    )
            }
            Operation::Revocation => {
                is_refused_by(Rule::LockRefusesRevocation, has_other_lock)
                    || is_refused_by(
                        Rule::ReinstatementRefusesRevocation,
                        self.stores_operation(slot, Operation::Reinstatement(0)),
                    )
            }
            Operation::Confirmation(_) => {
                is_refused_by(Rule::OtherLockRefusesConfirmation, has_other_lock)
                    || is_refused_by(
                        Rule::CancellationRefusesConfirmation,
                        self.stores_operation(slot, Operation::Cancellation),
                    )
            }
            Operation::Cancellation => {
                is_refused_by(Rule::ConfirmationRefusesCancellation, self.stores_confirmation(slot))
                    || has_other_lock && !self.has_rule(Rule::CancellationIgnoresLocks)
            }
        };
        !is_refused
            || slot.expiry_requests.contains(request.index)
                && !self.has_rule(Rule::RecheckStoredRequest)
    }

    pub(crate) fn stores_operation(&self, slot: Slot, operation: Operation) -> bool {
        slot.expiry_requests.iter().any(|index| self.requests[index].operation == operation)
    }

    pub(crate) fn stores_confirmation(&self, slot: Slot) -> bool {
        slot.expiry_requests.iter().any(|index| self.requests[index].is_confirmation())
    }

    /// Whether the balance covers the transfer with `transfer_index`.
    pub(crate) fn is_funded(&self, transfer_index: usize) -> bool {
        let operation = self.requests[transfer_index].operation;
        matches!(operation, Operation::Transfer(amount) if amount <= self.scenario.balance)
    }

    pub(super) fn store_request(&self, slot: &mut Slot, request: Request) {
        match request.operation {
            Operation::Transfer(_) => return slot.locks.insert(request.index),
            Operation::Confirmation(transfer_index) => {
                if self.has_rule(Rule::ConfirmationTakesLock) {
                    slot.locks.insert(transfer_index);
                }
                if !self.has_rule(Rule::ConfirmationKeepsRevocation) {
                    self.delete_revocation(slot);
                }
            }
            Operation::Reinstatement(transfer_index)
                if self.has_rule(Rule::ReinstatementTakesLock) =>
            {
                slot.locks.insert(transfer_index)
            }
            _ => {}
        }
        slot.expiry_requests.insert(request.index);
    }

    fn delete_revocation(&self, slot: &mut Slot) {
        let is_retained = |&index: &usize| self.requests[index].operation != Operation::Revocation;
        slot.expiry_requests = slot.expiry_requests.filter_indexes(is_retained);
    }

    /// What a recovering validator learns about the reporter's `slot` from one page. Every page has
    /// the archive position, but only the page that covers the slot has its requests.
    pub(super) fn read_page(&self, slot: Slot, covers_slot: bool) -> Slot {
        let is_closed = slot.is_closed && self.has_rule(Rule::CatchUp);
        if !covers_slot {
            return Slot { is_closed, ..Slot::default() };
        }
        let omits_locks = slot.has_conflict() && !self.has_rule(Rule::ReportConflicts);
        let is_reported = |&index: &usize| {
            self.has_rule(match self.requests[index].operation {
                Operation::Revocation => Rule::ReportRevocation,
                Operation::Cancellation => Rule::ReportCancellation,
                Operation::Suspension => Rule::ReportSuspension,
                Operation::Reinstatement(_) => Rule::ReportReinstatement,
                _ => Rule::ReportConfirmations,
            })
        };
        Slot {
            is_closed,
            locks: if omits_locks { IndexSet::EMPTY } else { slot.locks },
            expiry_requests: slot.expiry_requests.filter_indexes(is_reported),
            lock_votes: slot.lock_votes,
        }
    }

    /// Adds the requests and the applied certificate of `reported` to `slot`.
    pub(super) fn merge_report(&self, slot: &mut Slot, reported: Slot) {
        if slot.is_closed || reported.is_closed {
            *slot = Slot::CLOSED;
            return;
        }
        slot.locks = slot.locks.union(reported.locks);
        slot.expiry_requests = slot.expiry_requests.union(reported.expiry_requests);
        self.merge_lock_votes(&mut slot.lock_votes, reported.lock_votes);
    }

    /// Ends a recovery: catches up, discards unfunded locks, and only then selects the pair.
    pub(super) fn adopt_reports(&self, slot: &mut Slot, reported: Slot) {
        self.merge_report(slot, reported);
        if !self.has_rule(Rule::PairIsFunded) {
            slot.locks = select_pair(slot.locks);
        }
        slot.locks = select_pair(slot.locks.filter_indexes(|&index| self.is_funded(index)));
        if !self.has_rule(Rule::RevocationIsOutsidePair)
            && self.stores_operation(*slot, Operation::Revocation)
        {
            slot.locks = slot.locks.iter().take(1).collect();
        }
        if slot.locks.len() == 0 {
            slot.lock_votes = Default::default();
        }
    }
}

/// The first and the last of `locks`. Votes depend only on the existence of a conflict, and of three
/// transfers this pair can drop the certified one.
fn select_pair(locks: IndexSet) -> IndexSet {
    let mut ascending = locks.iter();
    ascending.next().into_iter().chain(ascending.next_back()).collect()
}
