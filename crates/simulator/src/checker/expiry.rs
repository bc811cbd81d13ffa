//! The invariants of revocations, cancellations and confirmations.
//!
//! A slot has two rounds. The votes of the first are on its transfers and its revocation, and those of the second
//! on its cancellation and its confirmations. An honest validator accepts one request in each.

use quorumpay_ledger::{Ledger, SlotLocation};
use quorumpay_protocol::{
    Slot, TransferId, ValidatorIndex, Vote,
    expiry::{Cancellation, ExpiryBatch, ExpiryRequest, Revocation},
};

use super::{Checked, Checker, SlotState, require};
use crate::Counter;

/// The kinds of the valid requests for one slot that have reached any validator.
#[derive(Default)]
pub struct SentExpiries {
    has_revocation: bool,
    has_cancellation: bool,
    has_confirmation: bool,
    /// The leaves of the cancellation and the confirmations that wallets have signed.
    decision_ids: Vec<TransferId>,
}

impl SlotState {
    /// Checks that the two rounds do not end differently.
    pub(super) fn check_rounds(&self, revocation_id: TransferId) -> Checked {
        let paid = self.votes.get_certifiable().filter(|id| *id != revocation_id);
        let decided = self.decision_votes.get_certifiable();
        require!(
            paid.zip(decided).is_none_or(|(paid, decided)| paid == decided),
            NeverPaidAndCancelled,
            "{paid:?} and the decision {decided:?} each have a quorum of votes"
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
                    ExpiryRequest::Revocation(_) => &mut sent.has_revocation,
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
        if !matches!(request, ExpiryRequest::Revocation(_)) && !ids.contains(&id) {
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
            let votes = match request {
                ExpiryRequest::Revocation(_) => &mut state.votes,
                ExpiryRequest::Cancellation(_) => {
                    require!(
                        state.votes.has_quorum(revocation_id),
                        QuorumOfVotes,
                        "validator {signer} accepted the cancellation of the unrevoked {slot:?}"
                    );
                    &mut state.decision_votes
                }
                ExpiryRequest::Confirmation(request) => {
                    let transfer = &request.transfer.transfer;
                    require!(
                        validator.history.was_spendable(transfer),
                        LedgerRules,
                        "validator {signer} confirmed {id}, which was never next and funded on its disk"
                    );
                    validator.accepted.push((transfer.clone(), vote.body.view.clone()));
                    &mut state.decision_votes
                }
            };
            validator.accepted_expiries.push((slot, id));
            votes.add_vote(id, vote, validator.loss_count, &mut self.coverage)?;
            votes.check_quorums(id, &self.is_compromised, self.honest_quorum)?;
            state.check_rounds(revocation_id)?;
        }
        Ok(())
    }

    /// Checks that `ledger` has every request that `validator` has accepted since its last disk loss.
    pub(super) fn check_stored_expiries(&self, validator: usize, ledger: &Ledger) -> Checked {
        for (slot, id) in &self.validators[validator].accepted_expiries {
            require!(
                self.has_expiry(ledger, slot, *id),
                OneVotePerSlot,
                "validator {validator} has lost the request {id} for {slot:?}"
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
            let [first, decision] = [&state.votes, &state.decision_votes].map(|votes| {
                let (compromised, quorum) = (&self.is_compromised, self.honest_quorum);
                votes.find_unfenced_transfer(validator, incarnation, compromised, quorum)
            });
            let revocation =
                first.filter(|id| *id == Revocation::compute_id(self.network.get_id(), slot));
            for id in revocation.into_iter().chain(decision) {
                require!(
                    self.has_expiry(ledger, slot, id),
                    CompleteReports,
                    "validator {validator} recovered without the request {id} for {slot:?}"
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

    /// Returns whether `ledger` has applied `slot`, or stores the kind of request whose leaf is `id`.
    fn has_expiry(&self, ledger: &Ledger, slot: &Slot, id: TransferId) -> bool {
        let (locks, network_id) = (ledger.get_locks(), self.network.get_id());
        let stored = locks.get_expiry(slot).unwrap_or_default();
        matches!(locks.locate_slots(&[*slot])[0], SlotLocation::Applied)
            || if id == Revocation::compute_id(network_id, slot) {
                stored.revocation.is_some()
            } else if id == Cancellation::compute_id(network_id, slot) {
                stored.cancellation.is_some()
            } else {
                stored.confirmation.is_some()
            }
    }
}
