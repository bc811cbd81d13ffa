//! The check for a newer copy of the store, which may have made a payment that this one cancels.
//!
//! Until it has succeeded once since the opening, a dropped payment is stored as indeterminate, and the
//! wallet performs only the check's actions. None of them makes a payment.

use std::{collections::BTreeMap, time::Duration};

use quorumpay_driver::Failure;
use quorumpay_protocol::{
    Amount, Sequence,
    proposal::{AcceptorReport, Ballot, Proposal, ProposalTerms},
};
use rand::Rng;

use super::{Action, InFlight, Obstacle, WalletMachine};
use crate::{IdempotencyKey, Store, WalletError};

/// Each of a wallet's four routes gets an attempt.
const MAX_ATTEMPTS: u32 = 4;
/// After this time, any failure ends the check. Three silent gateways take 15 s.
const RETRY_TIMEOUT: Duration = Duration::from_secs(18);

/// How the check for a newer copy has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CancellationOutcome {
    /// Validators hold no certificate, lock or proposal of another copy.
    Verified,
    /// No quorum has answered. The payments count as cancelled.
    Offline,
    /// An unknown transfer may have the payments.
    Indeterminate,
}

#[derive(Default)]
pub(super) struct CopyCheck {
    is_verified: bool,
    /// The account's next sequence when a quorum first answered.
    pub first_sequence: Option<Sequence>,
    /// The dropped payments that await the outcome, and whether each has a stored failure.
    pub keys: BTreeMap<IdempotencyKey, bool>,
    proposal_query_count: u32,
    deadline: Option<Duration>,
    outcome: Option<CancellationOutcome>,
}

impl<S: Store> WalletMachine<S> {
    /// Returns whether the cancellation of `key` awaits [`Self::take_cancellation_outcome`].
    pub fn is_cancellation_pending(&self, key: &IdempotencyKey) -> bool {
        self.copy_check.keys.contains_key(key)
    }

    /// Returns the outcome of all pending cancellations once, after the poll that has ended them.
    pub fn take_cancellation_outcome(&mut self) -> Option<CancellationOutcome> {
        self.copy_check.outcome.take()
    }

    /// Like [`Self::poll`] at [`Self::get_next_timeout`], but makes no payment, and returns `None` when no
    /// cancellation is pending.
    pub fn poll_cancellations(&mut self, now: Duration) -> Result<Option<Action>, WalletError> {
        self.finish_copy_check(now);
        let action = self.is_checking_copies().then(|| self.start_copy_check_action());
        self.is_slot_unlocked = false;
        self.commit_changes().map(|()| action)
    }

    pub(super) fn is_checking_copies(&self) -> bool {
        !self.copy_check.keys.is_empty()
    }

    /// A busy device can keep this one from ever seeing an open slot. But an earlier copy has not got past
    /// the first sequence, or the next one if validators lacked its last certificate.
    pub(super) fn is_newest_copy(&self) -> bool {
        let next_sequence = self.state.header.next_sequence;
        self.copy_check.is_verified
            || self.copy_check.first_sequence.is_some_and(|first| next_sequence > first + 1)
    }

    /// Takes the proof that a quorum is at the next slot, with `balance` and no unknown lock. A copy cannot
    /// have proposed without a balance, nor replaced the slot's transfer.
    pub(super) fn record_open_slot(&mut self, balance: Amount) {
        self.copy_check.is_verified |= !self.is_device()
            || balance == Amount::ZERO
            || self.state.get_open_transfer().is_some();
    }

    /// Ends the pending cancellations if their outcome is known.
    pub(super) fn finish_copy_check(&mut self, now: Duration) {
        if !self.is_checking_copies() {
            return;
        }
        let is_late = now >= *self.copy_check.deadline.get_or_insert(now + RETRY_TIMEOUT);
        let query_count = self.copy_check.proposal_query_count;
        let has_failed = self.failure_count >= if is_late { 1 } else { MAX_ATTEMPTS }
            || (query_count >= MAX_ATTEMPTS && self.in_flight.is_none());
        let outcome = if self.state.header.needs_restore || self.search.has_failed {
            CancellationOutcome::Indeterminate
        } else if self.is_newest_copy() {
            CancellationOutcome::Verified
        } else if self.restore.is_stopped() {
            CancellationOutcome::Indeterminate
        } else if !has_failed {
            return;
        } else if self.is_next_slot_used() || query_count > 0 {
            CancellationOutcome::Indeterminate
        } else {
            CancellationOutcome::Offline
        };
        for (key, is_stored) in std::mem::take(&mut self.copy_check.keys) {
            if is_stored
                && outcome != CancellationOutcome::Indeterminate
                && self.has_indeterminate_failure(&key)
            {
                self.state.remove_failure(&key);
            }
        }
        let check = &mut self.copy_check;
        (check.outcome, check.deadline, check.proposal_query_count) = (Some(outcome), None, 0);
    }

    pub(super) fn start_copy_check_action(&mut self) -> Action {
        if !self.is_slot_unlocked {
            // The submission of a transfer for a used slot only fetches the certificate.
            self.is_submission_due &= self.is_next_slot_used();
            return self.start_slot_request();
        }
        // Devices start at round 1, so this ballot preempts none.
        let mut ballot = Ballot { round: 0, nonce: self.nonce_generator.random() };
        ballot.nonce[0] = self.get_own_number();
        let (slot, terms) = (self.get_next_slot(), ProposalTerms::default());
        let proposal = Proposal { slot, ballot, transfer: None, terms, openings: None };
        self.copy_check.proposal_query_count += 1;
        self.in_flight = Some(InFlight::QueryProposals(proposal.clone()));
        Action::Propose { proposal, awaits_all: true }
    }

    /// Any transfer that a validator has accepted can still be chosen, so each must be another device's.
    pub(super) fn handle_proposal_query(
        &mut self,
        proposal: &Proposal,
        report: Result<AcceptorReport, Failure>,
    ) -> Result<(), Obstacle> {
        let report = report.map_err(|failure| Obstacle::UnansweredProposal(failure.to_string()))?;
        if !report.verify(&self.network, proposal, self.network.get_committee().get_quorum()) {
            return Err(Obstacle::InvalidReply);
        }
        let other_device_id = (report.transfer.as_deref())
            .filter(|transfer| self.is_from_other_device(transfer))
            .map(|transfer| transfer.compute_id(self.network.get_id()));
        let mut ids = report.states.iter().filter_map(|state| state.body.accepted?.transfer_id);
        self.copy_check.is_verified = ids.all(|id| Some(id) == other_device_id);
        self.copy_check.is_verified.then_some(()).ok_or(Obstacle::CompetingDevice)
    }
}
