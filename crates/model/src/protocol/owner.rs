//! The specification of an honest owner whose transfer expires.
//!
//! It has signed the transfer and the revocation, or with a suspension signs the revocation once that is certified.
//! Its timeout can fire at any step, so it may decide to confirm whatever the replies are.

use super::Protocol;
use crate::action::Action;
use crate::config::Rule;
use crate::operation::{Operation, Request};
use crate::state::State;

impl Protocol {
    pub(super) fn list_signed_requests(&self, state: &State) -> impl Iterator<Item = Request> {
        let has_revocation = !(self.scenario.has_honest_owner && self.scenario.has_suspension)
            || self.is_certified(state, Operation::Suspension)
            || !self.has_rule(Rule::RevocationFollowsSuspension);
        let requests = self.requests.iter().copied();
        requests
            .filter(move |request| has_revocation || request.operation != Operation::Revocation)
            .filter(|request| {
                !self.scenario.has_honest_owner
                    || !request.is_decision()
                    || (request.is_confirmation() && !self.has_rule(Rule::ConfirmationNeedsOwner))
                    || state.decisions.contains(request.index)
            })
    }

    pub(super) fn list_decisions(&self, state: &State, actions: &mut Vec<Action>) {
        for &request in &self.requests {
            if self.scenario.has_honest_owner
                && self.allows_decision(state, request)
                && (request.is_confirmation() || self.is_revocation_certified(state))
            {
                actions.push(Action::Decide { request });
            }
        }
    }

    /// Whether the owner's earlier decisions allow it to sign `request`.
    fn allows_decision(&self, state: &State, request: Request) -> bool {
        let is_undecided = state.decisions.len() == 0;
        match request.operation {
            Operation::Confirmation(_) => {
                self.has_rule(Rule::OwnerConfirms)
                    && (is_undecided || !self.has_rule(Rule::CancellationIsFinalDecision))
            }
            Operation::Cancellation => {
                is_undecided || !self.has_rule(Rule::ConfirmationIsFinalDecision)
            }
            _ => false,
        }
    }

    /// Whether a relay can have all honest validators reinstate the transfer, if its own votes certify it. They then
    /// accept the transfer again.
    pub(crate) fn can_complete_transfer(&self, state: &State) -> bool {
        let [transfer, .., reinstatement] = self.requests[..] else {
            unreachable!("the scenario has a suspension")
        };
        let list_slots = || state.validators[..self.honest_count].iter().map(|each| each.slot);
        !self.is_certified(state, transfer.operation)
            || self.is_certified(state, reinstatement.operation)
            || list_slots().any(|slot| slot.is_closed)
            || list_slots().any(|slot| slot.locks.len() > 0)
                && list_slots().all(|slot| self.satisfies_vote_rule(slot, reinstatement))
    }

    /// Whether an honest validator has applied a certificate, or new votes of all honest validators can
    /// form one. The owner never resends its transfer, and learns of no earlier vote.
    pub(crate) fn can_close_slot(&self, state: &State) -> bool {
        let [_, confirmation, revocation, cancellation, ..] = self.requests[..] else {
            unreachable!("an honest owner has one transfer")
        };
        let list_slots = || state.validators[..self.honest_count].iter().map(|each| each.slot);
        let has_quorum = |request| list_slots().all(|slot| self.satisfies_vote_rule(slot, request));
        let can_complete = |request: Request, has_evidence: bool| {
            has_quorum(request)
                && (state.decisions.contains(request.index)
                    || has_evidence && self.allows_decision(state, request))
        };
        list_slots().any(|slot| slot.is_closed)
            || can_complete(cancellation, has_quorum(revocation))
            || can_complete(confirmation, list_slots().any(|slot| slot.locks.len() > 0))
    }
}
