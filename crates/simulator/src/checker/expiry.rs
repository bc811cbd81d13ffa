//! The invariants of revocations, cancellations and confirmations.
//!
//! A slot has three rounds, and an honest validator accepts one request in each.
//!
//! | round | its votes are on |
//! | --- | --- |
//! | first | the transfers, and the suspension or a revocation without a proof, which count as one request |
//! | second | the revocation and the reinstatements |
//! | third | the cancellation, the confirmations and the reinstated transfers |

use std::collections::BTreeSet;

use quorumpay_ledger::{Ledger, SlotLocation};
use quorumpay_protocol::{
    Slot, TransferId, ValidatorIndex, Vote,
    expiry::{Cancellation, ExpiryBatch, ExpiryRequest, Reinstatement, Revocation},
};

use super::{Checked, Checker, SlotState, require, settlement::is_locked};
use crate::Counter;

/// The kinds of the valid requests for one slot that have reached any validator.
#[derive(Default)]
pub struct SentExpiries {
    pub has_suspension: bool,
    pub has_revocation: bool,
    pub has_cancellation: bool,
    pub has_confirmation: bool,
    /// The honest validators that have accepted the suspension, or recovered it, without a lock.
    pub suspenders: BTreeSet<ValidatorIndex>,
    /// The leaves of the cancellation and the confirmations that wallets have signed.
    decision_ids: Vec<TransferId>,
}

impl SlotState {
    /// Checks that the rounds do not end differently.
    pub(super) fn check_rounds(&self, revocation_id: TransferId) -> Checked {
        let paid = self.votes.get_certifiable().filter(|id| *id != revocation_id);
        let decided = self.decision_votes.get_certifiable();
        require!(
            paid.zip(decided).is_none_or(|(paid, decided)| paid == decided),
            NeverPaidAndCancelled,
            "{paid:?} and the decision {decided:?} each have a quorum of votes"
        );
        require!(
            paid.is_none() || !self.revocation_votes.has_quorum(revocation_id),
            NeverPaidAndCancelled,
            "{paid:?} and the revocation each have a quorum of votes"
        );
        Ok(())
    }
}

impl Checker {
    /// Registers a request that has reached a validator.
    pub fn record_expiries(&mut self, batch: &ExpiryBatch) {
        let invalid = ExpiryRequest::find_invalid(&self.network, batch.get_requests());
        for (index, request) in batch.get_requests().iter().enumerate() {
            if !invalid.contains(&index) {
                let sent = &mut self.slots.entry(*request.get_slot()).or_default().expiries;
                *match request {
                    ExpiryRequest::Suspension(_)
                    | ExpiryRequest::Reinstatement(_)
                    | ExpiryRequest::ReinstatedTransfer(_) => &mut sent.has_suspension,
                    ExpiryRequest::Revocation(_) | ExpiryRequest::ProvenRevocation(_) => {
                        &mut sent.has_revocation
                    }
                    ExpiryRequest::Cancellation(_) => &mut sent.has_cancellation,
                    ExpiryRequest::Confirmation(_) => &mut sent.has_confirmation,
                } = true;
            }
        }
    }

    /// Checks that a wallet signs a revocation only after a quorum has shown that no transfer is final.
    pub fn check_wallet_request(&self, request: &ExpiryRequest) -> Checked {
        let slot = request.get_slot();
        let id = Revocation::compute_id(self.network.get_id(), slot);
        require!(
            request.compute_id(self.network.get_id()) != id
                || self.slots.get(slot).is_some_and(|state| state.votes.has_quorum(id)),
            QuorumOfVotes,
            "a wallet has revoked {slot:?}, whose suspension lacks a quorum of votes"
        );
        Ok(())
    }

    /// Registers a request that a wallet has signed, and returns how many decisions its slot now has.
    pub fn record_expiry_request(&mut self, request: &ExpiryRequest) -> usize {
        let id = request.compute_id(self.network.get_id());
        let ids = &mut self.slots.entry(*request.get_slot()).or_default().expiries.decision_ids;
        if request.closes_slot() && !ids.contains(&id) {
            ids.push(id);
        }
        ids.len()
    }

    /// Checks a vote on `batch` as it leaves an honest validator.
    pub(super) fn check_expiry_vote(&mut self, batch: &ExpiryBatch, vote: &Vote) -> Checked {
        let (signer, network_id) = (vote.signer, &self.network.get_id().clone());
        let requests = batch.get_requests().iter().enumerate();
        for (_, request) in requests.filter(|(index, _)| !vote.body.refused.contains(*index)) {
            let (slot, id) = (*request.get_slot(), request.compute_id(network_id));
            let revocation_id = Revocation::compute_id(network_id, &slot);
            require!(
                request.verify(&self.network),
                OwnerSignature,
                "validator {signer} accepted the forged {request:?}"
            );
            if let Some(signed) = request.get_transfer() {
                self.check_lock_vote(
                    &signed.transfer,
                    signed.transfer.compute_id(network_id),
                    vote,
                )?;
            }
            let validator = &mut self.validators[usize::from(signer)];
            let state = self.slots.entry(slot).or_default();
            let is_justified = match request {
                ExpiryRequest::ProvenRevocation(_) => state.votes.has_quorum(revocation_id),
                ExpiryRequest::Cancellation(_) => state.revocation_votes.has_quorum(revocation_id),
                ExpiryRequest::ReinstatedTransfer(_) => {
                    state.revocation_votes.has_quorum(Reinstatement::compute_id(&id))
                }
                _ => true,
            };
            require!(
                is_justified,
                QuorumOfVotes,
                "validator {signer} accepted {request:?}, whose proof lacks a quorum of votes"
            );
            let rounds = match request {
                ExpiryRequest::Suspension(_) => vec![(&mut state.votes, revocation_id)],
                ExpiryRequest::Revocation(_) => {
                    vec![(&mut state.votes, id), (&mut state.revocation_votes, id)]
                }
                _ if request.closes_slot() => vec![(&mut state.decision_votes, id)],
                _ => vec![(&mut state.revocation_votes, id)],
            };
            match request {
                ExpiryRequest::ReinstatedTransfer(_) => {
                    self.coverage.increment(Counter::ReinstatedVotes)
                }
                ExpiryRequest::Suspension(_) => _ = state.expiries.suspenders.insert(signer),
                _ => {}
            }
            validator.accepted_expiries.push((slot, StoredKind::from_request(request)));
            for (votes, id) in rounds {
                votes.add_vote(id, vote, validator.loss_count, &mut self.coverage)?;
                votes.check_quorums(id, &self.is_compromised, self.honest_quorum)?;
            }
            state.check_rounds(revocation_id)?;
        }
        Ok(())
    }

    /// Checks that `ledger` has every request that `validator` has accepted since its last disk loss.
    pub(super) fn check_stored_expiries(&self, validator: usize, ledger: &Ledger) -> Checked {
        for (slot, kind) in &self.validators[validator].accepted_expiries {
            require!(
                kind.is_stored(ledger, slot),
                OneVotePerSlot,
                "validator {validator} has lost the {kind:?} of {slot:?}"
            );
        }
        Ok(())
    }

    /// Checks that a validator which has just recovered has each request that earlier votes certify.
    pub(super) fn check_recovered_expiries(
        &mut self,
        validator: ValidatorIndex,
        ledger: &Ledger,
    ) -> Checked {
        let incarnation = ledger.get_incarnations().get_incarnation(validator);
        for (slot, state) in &mut self.slots {
            let [first, second, third] =
                [&state.votes, &state.revocation_votes, &state.decision_votes].map(|votes| {
                    let (compromised, quorum) = (&self.is_compromised, self.honest_quorum);
                    votes.find_unfenced_transfer(validator, incarnation, compromised, quorum)
                });
            let network_id = self.network.get_id();
            let revocation_id = Revocation::compute_id(network_id, slot);
            let kinds = [
                first.filter(|id| *id == revocation_id).map(|_| StoredKind::Suspension),
                second.map(|id| {
                    if id == revocation_id {
                        StoredKind::Revocation
                    } else {
                        StoredKind::Reinstatement
                    }
                }),
                third.map(|id| match id == Cancellation::compute_id(network_id, slot) {
                    true => StoredKind::Cancellation,
                    // A certified reinstatement already excludes the cancellation.
                    false if state.revocation_votes.has_quorum(Reinstatement::compute_id(&id)) => {
                        StoredKind::Lock
                    }
                    false => StoredKind::Confirmation,
                }),
            ];
            for kind in kinds.into_iter().flatten() {
                require!(
                    kind.is_stored(ledger, slot),
                    CompleteReports,
                    "validator {validator} recovered without the {kind:?} of {slot:?}"
                );
            }
            if let Some(stored) = ledger.get_locks().get_expiry(slot) {
                self.coverage.increment(Counter::RecoveredExpiries);
                state.expiries.suspenders.extend((!is_locked(ledger, slot)).then_some(validator));
                let inherited_slots = &mut self.validators[usize::from(validator)].inherited_slots;
                inherited_slots.extend(stored.cancellation.map(|_| *slot));
            }
        }
        Ok(())
    }
}

/// What a validator stores for an accepted request.
#[derive(Clone, Copy, Debug)]
pub enum StoredKind {
    /// A revocation replaces it.
    Suspension,
    Revocation,
    Reinstatement,
    /// Or an abstention.
    Lock,
    Cancellation,
    Confirmation,
}

impl StoredKind {
    fn from_request(request: &ExpiryRequest) -> Self {
        match request {
            ExpiryRequest::Suspension(_) => Self::Suspension,
            ExpiryRequest::Revocation(_) | ExpiryRequest::ProvenRevocation(_) => Self::Revocation,
            ExpiryRequest::Reinstatement(_) => Self::Reinstatement,
            ExpiryRequest::ReinstatedTransfer(_) => Self::Lock,
            ExpiryRequest::Cancellation(_) => Self::Cancellation,
            ExpiryRequest::Confirmation(_) => Self::Confirmation,
        }
    }

    /// Returns whether `ledger` has applied `slot`, or stores this kind for it.
    fn is_stored(self, ledger: &Ledger, slot: &Slot) -> bool {
        let locks = ledger.get_locks();
        let stored = locks.get_expiry(slot).unwrap_or_default();
        let location = &locks.locate_slots(&[*slot])[0];
        matches!(location, SlotLocation::Applied)
            || match self {
                Self::Suspension => stored.revocation.is_some(),
                Self::Revocation => stored.is_revoked(),
                Self::Reinstatement => stored.is_reinstated,
                Self::Lock => matches!(
                    location,
                    SlotLocation::Open { lock: Some(_), .. }
                        | SlotLocation::Open { proof: Some(_), .. }
                ),
                Self::Cancellation => stored.cancellation.is_some(),
                Self::Confirmation => stored.confirmation.is_some(),
            }
    }
}
