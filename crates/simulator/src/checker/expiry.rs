//! The invariants of revocations, cancellations and confirmations.
//!
//! A slot has three rounds, and an honest validator accepts one request in each.
//!
//! | round | its votes are on |
//! | --- | --- |
//! | first | the transfers, and the suspension or a revocation without a proof, which count as one request |
//! | second | the revocation and the reinstatements |
//! | third | the cancellation, the confirmations and the reinstated transfers |

use quorumpay_ledger::{Ledger, SlotLocation};
use quorumpay_protocol::{
    Slot, TransferId, ValidatorIndex, Vote,
    expiry::{Cancellation, ExpiryBatch, ExpiryRequest, Reinstatement, Revocation},
};

use super::{Checked, Checker, SlotState, require};
use crate::Counter;

/// The kinds of the valid requests for one slot that have reached any validator.
#[derive(Default)]
pub struct SentExpiries {
    has_suspension: bool,
    has_revocation: bool,
    has_cancellation: bool,
    has_confirmation: bool,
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

    /// Returns whether the slot is still open in `ledger` although relays can close it. It has at most one
    /// signed transfer.
    pub(super) fn is_unsettled(
        &self,
        slot: &Slot,
        ledger: &Ledger,
        is_record_obtainable: bool,
    ) -> bool {
        let SentExpiries { has_revocation, has_cancellation, has_confirmation, .. } = self.expiries;
        let stored = ledger.get_locks().get_expiry(slot).unwrap_or_default();
        match &ledger.get_locks().locate_slots(&[*slot])[0] {
            SlotLocation::Applied => false,
            _ if has_cancellation && has_confirmation => false,
            _ if stored.cancellation.is_some() || stored.confirmation.is_some() => true,
            // Only the owner can end a revoked slot, unless it has handed over a certificate that is not lost.
            _ if has_revocation => self.record.is_some() && is_record_obtainable,
            // Relays need to reinstate only a final transfer.
            _ if self.expiries.has_suspension => self.certified.is_some(),
            SlotLocation::Open { lock: Some(_), .. } => true,
            _ => self.certified.is_some(),
        }
    }
}

impl Checker {
    /// Returns whether relays can fetch a record of `slot` from a validator that has lost no disk since it
    /// applied one, or collect the votes again from a quorum of `honest_ledgers` without a revocation.
    pub(super) fn is_record_obtainable(&self, slot: &Slot, honest_ledgers: &[&Ledger]) -> bool {
        let is_stored = (self.slots[slot].applier_loss_counts.iter())
            .any(|(validator, loss_count)| self.validators[*validator].loss_count == *loss_count);
        let voters = honest_ledgers.iter().filter(|ledger| {
            ledger.get_locks().get_expiry(slot).is_none_or(|stored| stored.revocation.is_none())
        });
        is_stored || voters.count() >= self.network.get_committee().get_quorum()
    }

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
        let (signer, network_id) = (vote.signer, self.network.get_id());
        let validator = &mut self.validators[usize::from(signer)];
        let requests = batch.get_requests().iter().enumerate();
        for (_, request) in requests.filter(|(index, _)| !vote.body.refused.contains(*index)) {
            let (slot, id) = (*request.get_slot(), request.compute_id(network_id));
            let revocation_id = Revocation::compute_id(network_id, &slot);
            let state = self.slots.entry(slot).or_default();
            require!(
                request.verify(&self.network),
                OwnerSignature,
                "validator {signer} accepted the forged {request:?}"
            );
            if let Some(signed) = request.get_transfer() {
                require!(
                    validator.history.was_spendable(&signed.transfer),
                    LedgerRules,
                    "validator {signer} accepted {id}, whose transfer was never next and funded on its disk"
                );
                validator.accepted.push((signed.transfer.clone(), vote.body.view.clone()));
            }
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
                _ => validator.accepted_expiries.push((slot, StoredKind::from_request(request))),
            }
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
        for (slot, state) in &self.slots {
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
                third.and_then(|id| match id == Cancellation::compute_id(network_id, slot) {
                    true => Some(StoredKind::Cancellation),
                    // A certified reinstatement already excludes the cancellation.
                    false if state.revocation_votes.has_quorum(Reinstatement::compute_id(&id)) => {
                        None
                    }
                    false => Some(StoredKind::Confirmation),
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
    Cancellation,
    Confirmation,
}

impl StoredKind {
    fn from_request(request: &ExpiryRequest) -> Self {
        match request {
            ExpiryRequest::Suspension(_) => Self::Suspension,
            ExpiryRequest::Revocation(_) | ExpiryRequest::ProvenRevocation(_) => Self::Revocation,
            ExpiryRequest::Reinstatement(_) | ExpiryRequest::ReinstatedTransfer(_) => {
                Self::Reinstatement
            }
            ExpiryRequest::Cancellation(_) => Self::Cancellation,
            ExpiryRequest::Confirmation(_) => Self::Confirmation,
        }
    }

    /// Returns whether `ledger` has applied `slot`, or stores this kind for it.
    fn is_stored(self, ledger: &Ledger, slot: &Slot) -> bool {
        let locks = ledger.get_locks();
        let stored = locks.get_expiry(slot).unwrap_or_default();
        matches!(locks.locate_slots(&[*slot])[0], SlotLocation::Applied)
            || match self {
                Self::Suspension => stored.revocation.is_some(),
                Self::Revocation => stored.is_revoked(),
                Self::Reinstatement => stored.is_reinstated,
                Self::Cancellation => stored.cancellation.is_some(),
                Self::Confirmation => stored.confirmation.is_some(),
            }
    }
}
