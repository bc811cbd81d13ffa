//! Closes the next slot without waiting for its transfer: the wallet suspends and then revokes the slot, agrees with
//! the account's other stores on a decision, and sends that.
//!
//! | the suspension and the revocation | the wallet proposes |
//! | --- | --- |
//! | get certificates | to cancel the slot |
//! | are refused, and a validator shows a signed transfer | to confirm that transfer |
//!
//! The steps depend on no payment: [`WalletMachine::revoke_next_slot`] starts them, and any certificate for the
//! slot ends them. The store has the revocation and the decision before either is sent.

use std::{sync::Arc, time::Duration};

use quorumpay_driver::{ExpiryOutcome, Failure, Refusal};
use quorumpay_protocol::{
    FinalityProof, Sequence, SignedTransfer,
    codec::get_encoded_length,
    expiry::{Revocation, Suspension},
    proposal::{AcceptorReport, Ballot, Proposal, ProposalTerms, ProposedTransfer},
};

use super::{
    Action, ExpiryStep, InFlight, RestoreState, RetryReason, WalletMachine, copy_check::Attempts,
    revocation_delay::RevocationDelay, state_query::VerifiedAccountState,
};
use crate::{Store, WalletError};

/// The progress for one slot. Safety does not depend on it, so it is not stored.
#[derive(Default)]
pub(super) struct Revoker {
    sequence: Sequence,
    next_step: Step,
    /// Whether a state query precedes that step. It finds the cause of a failure.
    needs_query: bool,
    /// The highest round of the decision's instance that this store has used or seen.
    round: u64,
    /// Those of the latest call that waits for the slot, until they are used up.
    attempts: Option<Attempts>,
}

#[derive(Clone, Default)]
enum Step {
    #[default]
    Revoke,
    /// The suspension has this certificate, so no transfer is final, and the revocation strands none.
    CompleteRevocation(Box<FinalityProof>),
    /// The revocation is refused. The next state query may show a transfer to confirm.
    FindLock,
    /// The wallet proposes `candidate`, unless a validator has accepted another decision.
    Promise {
        candidate: Arc<ProposedTransfer>,
        needs_fee_check: bool,
    },
    Accept(Ballot, Arc<ProposedTransfer>),
}

impl Revoker {
    /// Lets a caller wait for the slot until several attempts have failed.
    pub fn start_attempts(&mut self) {
        self.attempts = Some(Attempts::default());
    }

    /// From then on, failures count as attempts.
    pub fn record_action(&mut self, now: Duration) {
        self.attempts.iter_mut().for_each(|attempts| attempts.record_action(now));
    }

    pub fn has_attempts(&self) -> bool {
        self.attempts.is_some()
    }

    /// Takes the failure of any action. Another device that closes the slot delays no result.
    pub fn record_failure(&mut self, now: Duration, cause: &RetryReason) {
        self.attempts.take_if(|attempts| {
            *cause != RetryReason::CompetingDevice && attempts.record_failure(now)
        });
    }

    /// A certified revocation stays certified, but a transfer to confirm must be shown again.
    pub fn restart_steps(&mut self) {
        self.needs_query = true;
        self.next_step = match std::mem::take(&mut self.next_step) {
            Step::Promise { candidate, .. } | Step::Accept(_, candidate)
                if candidate.is_cancellation() =>
            {
                Step::Promise { candidate, needs_fee_check: false }
            }
            _ => Step::Revoke,
        };
    }
}

impl<S: Store> WalletMachine<S> {
    /// Stores the revocation of the next slot. From then on, the wallet neither proposes nor sends a transfer
    /// for it, and abandons such an action in flight.
    pub(super) fn revoke_next_slot(&mut self) {
        let sequence = self.state.header.next_sequence;
        if self.revoker.sequence != sequence {
            self.revoker =
                Revoker { sequence, attempts: self.revoker.attempts.take(), ..Revoker::default() };
        }
        if !self.state.is_revoked() {
            self.state.set_revocation(None);
            (self.failure_count, self.retry_time) = Default::default();
        }
    }

    /// A restore must end the open transfer of a lost store. During a freeze it can do so only by a cancellation.
    pub(super) fn revoke_frozen_restore(&mut self, cause: &RetryReason) {
        if *cause == RetryReason::Refused(Refusal::Frozen)
            && matches!(self.restore, RestoreState::Running(_))
        {
            self.revoke_next_slot();
        }
    }

    /// Returns whether the wallet is closing its next slot, before which it makes no payment.
    pub fn is_revoking(&self) -> bool {
        self.state.is_revoked() && self.can_revoke()
    }

    /// A revocation conflicts with no transfer, so it need not wait for the validators that a restore has missed.
    pub(super) fn can_revoke(&self) -> bool {
        let is_unconfirmed = self.state.is_restore_unconfirmed && !self.state.header.needs_restore;
        !self.restore.is_stopped() || (is_unconfirmed && self.can_close_slot())
    }

    /// Forgets an action in flight that would complete a transfer of the revoked slot. The caller then returns
    /// another action.
    pub(super) fn abandon_revoked_action(&mut self) {
        let is_obsolete =
            matches!(self.in_flight, Some(InFlight::Submit | InFlight::Propose { .. }));
        if is_obsolete && self.is_revoking() && !self.is_next_slot_used() {
            (self.in_flight, self.retry_time) = Default::default();
        }
    }

    /// Like [`Self::poll`] at [`Self::get_next_timeout`], but only closes the slot for the payments that
    /// [`Self::prepare_cancellation`] has taken. Returns `None` once it is closed, or the attempts are used up.
    pub fn poll_revocation(&mut self, now: Duration) -> Result<Option<Action>, WalletError> {
        // This caller performs no action that completes a transfer.
        self.revocation_delay = RevocationDelay::default();
        self.revoke_cancelled_payments(now);
        if self.needs_closed_slot() && !self.is_revoking() {
            if !self.can_close_slot() {
                self.revoker.record_action(now);
                self.unpaid_reports.record_action();
                self.is_submission_due &= self.is_next_slot_used();
                let action = self.start_slot_request();
                return self.commit_changes().map(|()| Some(action));
            }
            self.revoke_next_slot();
        }
        let is_running = self.is_revoking() && self.revoker.has_attempts();
        let action = is_running.then(|| self.start_revocation_action(now));
        self.commit_changes().map(|()| action)
    }

    pub(super) fn start_revocation_action(&mut self, now: Duration) -> Action {
        self.revoke_next_slot();
        self.action_start_time = now;
        self.unpaid_reports.record_action();
        // Validators that lack the last certificate refuse every request for the next slot.
        let is_delivery_due = self.get_undelivered_count() > 0 && self.delivery_time <= now;
        self.follows_delivery =
            is_delivery_due && (!self.follows_delivery || self.retry_time > now);
        if self.follows_delivery {
            return self.start_delivery();
        }
        self.revoker.record_action(now);
        let (slot, decision) = (self.get_next_slot(), self.state.get_decision().cloned());
        if self.is_next_slot_used() {
            // Either submission only fetches the certificate.
            let is_due = self.state.get_pending().is_none() && self.is_submission_due;
            return match decision.filter(|_| is_due) {
                Some(decision) => self.start_expiry_step(ExpiryStep::Decide(decision)),
                None => self.start_slot_request(),
            };
        }
        if self.revoker.needs_query {
            return self.start_state_query();
        }
        if let Some(decision) = decision {
            return self.start_expiry_step(ExpiryStep::Decide(decision));
        }
        let terms =
            ProposalTerms { is_decision: true, skips_fee_check: true, ..ProposalTerms::default() };
        let proposal = match self.revoker.next_step.clone() {
            Step::Revoke | Step::FindLock => {
                return self.start_expiry_step(ExpiryStep::Revoke(slot));
            }
            Step::CompleteRevocation(proof) => {
                return self.start_expiry_step(ExpiryStep::CompleteRevocation(slot, proof));
            }
            Step::Promise { candidate, needs_fee_check } => {
                self.revoker.round = self.revoker.round.saturating_add(1);
                self.agreement.ballot_start_time = now;
                Proposal {
                    slot,
                    ballot: self.draw_decision_ballot(self.revoker.round),
                    transfer: None,
                    terms: ProposalTerms {
                        reserved_bytes: get_encoded_length(&candidate) as u32,
                        ..terms
                    },
                    openings: needs_fee_check.then(|| Arc::new((**candidate).clone())),
                }
            }
            Step::Accept(ballot, decision) => {
                Proposal { slot, ballot, transfer: Some(decision), terms, openings: None }
            }
        };
        self.in_flight = Some(InFlight::ProposeDecision(proposal.clone()));
        Action::Propose { proposal, awaits_all: false, expires_at: None }
    }

    fn start_expiry_step(&mut self, step: ExpiryStep) -> Action {
        (self.in_flight, self.is_submission_due) =
            (Some(InFlight::SubmitExpiry(step.clone())), false);
        Action::SubmitExpiry(step)
    }

    pub(super) fn handle_expiry_outcome(
        &mut self,
        now: Duration,
        step: &ExpiryStep,
        outcome: Result<ExpiryOutcome, Failure>,
    ) -> Result<(), RetryReason> {
        let slot = self.get_next_slot();
        if *step.get_slot() != slot {
            return Ok(());
        }
        self.revoker.restart_steps();
        // A state query would fail likewise, and costs each validator a connection and two signatures.
        self.revoker.needs_query = !matches!(outcome, Err(Failure::Overloaded | Failure::NoQuorum));
        match outcome.map_err(|failure| RetryReason::UnansweredExpiry(failure.to_string()))? {
            ExpiryOutcome::Closed(certificate) => self.handle_certificate(now, certificate),
            ExpiryOutcome::Revoked(proof) if matches!(step, ExpiryStep::Revoke(_)) => {
                Suspension::verify_proof(&self.network, &slot, &proof)
                    .map_err(|_| RetryReason::InvalidReply)?;
                self.advance_revocation(Step::CompleteRevocation(proof));
                Ok(())
            }
            ExpiryOutcome::Revoked(proof) => {
                let is_valid = matches!(step, ExpiryStep::CompleteRevocation(..))
                    && Revocation::verify_proof(&self.network, &slot, &proof).is_ok();
                is_valid.then_some(()).ok_or(RetryReason::InvalidReply)?;
                let candidate = ProposedTransfer::new_cancellation(slot, *proof);
                self.advance_revocation(Step::Promise { candidate, needs_fee_check: false });
                Ok(())
            }
            ExpiryOutcome::Frozen => Err(RetryReason::Refused(Refusal::Frozen)),
            ExpiryOutcome::Refused => {
                self.revoker.next_step = Step::FindLock;
                Err(RetryReason::ExpiryRefused)
            }
        }
    }

    fn advance_revocation(&mut self, step: Step) {
        // A revocation that keeps failing repeats the suspension, which must not end its backoff.
        if !matches!(step, Step::CompleteRevocation(_)) {
            self.failure_count = 0;
        }
        (self.revoker.next_step, self.revoker.needs_query) = (step, false);
    }

    pub(super) fn handle_decision_report(
        &mut self,
        proposal: Proposal,
        report: Result<AcceptorReport, RetryReason>,
    ) -> Result<(), RetryReason> {
        if proposal.slot != self.get_next_slot() {
            return Ok(());
        }
        let step = self.revoker.next_step.clone();
        self.revoker.restart_steps();
        let report = report?;
        if let Some(ballot) = report.find_highest_ballot().filter(|each| *each > proposal.ballot) {
            self.revoker.round = ballot.round;
            return Err(RetryReason::CompetingDevice);
        }
        match step {
            Step::Promise { candidate, .. } => {
                self.record_decision_author(proposal.ballot, &report);
                if report.transfer.is_none() && candidate.is_cancellation() {
                    self.unpaid_reports.record_open_slot();
                }
                let decision = report.transfer.unwrap_or(candidate);
                self.advance_revocation(Step::Accept(proposal.ballot, decision));
            }
            _ => {
                self.state.set_revocation(proposal.transfer);
                self.advance_revocation(Step::Revoke);
            }
        }
        Ok(())
    }

    /// Takes a state query of the open slot. A store finishes any revocation that it sees, because the one that
    /// sent it may be gone.
    pub(super) fn record_slot_evidence(&mut self, verified: &VerifiedAccountState) {
        if !verified.is_revoked && !self.state.is_revoked() {
            return;
        }
        self.revoke_next_slot();
        (self.revoker.needs_query, self.needs_state_query) = (false, true);
        if matches!(self.revoker.next_step, Step::FindLock) {
            self.revoker.next_step = self.select_confirmation(verified).unwrap_or_default();
        }
    }

    /// A quorum must store the revocation or a lock, or else it may yet accept the revocation. Validators refuse
    /// a confirmation for its fee or its recipients unless f + 1 accept it, and the decision is final.
    fn select_confirmation(&self, verified: &VerifiedAccountState) -> Option<Step> {
        let (committee, SignedTransfer { transfer, .. }) =
            (self.network.get_committee(), verified.transfers.first()?);
        let is_endorsed = verified.max_lock_count > Some(committee.get_max_faulty());
        let is_possible = is_endorsed || !transfer.has_invalid_recipient();
        let is_refused = verified.locked_count >= committee.get_quorum();
        (is_refused && is_possible).then(|| Step::Promise {
            candidate: ProposedTransfer::new_payment(transfer.clone()),
            needs_fee_check: !is_endorsed,
        })
    }
}
