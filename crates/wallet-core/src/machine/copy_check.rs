//! The check for a newer copy of the store, which may have made a payment that this one cancels.
//!
//! It precedes the cancellation and only gathers evidence: the payments stay queued, and the wallet neither
//! makes nor refuses one meanwhile.

use std::time::Duration;

use quorumpay_driver::Failure;
use quorumpay_protocol::{
    Amount, Sequence,
    proposal::{AcceptorReport, Ballot, Proposal, ProposalTerms},
};
use rand::Rng;

use super::{Action, InFlight, Obstacle, WalletMachine};
use crate::{Store, WalletError};

/// Each of a wallet's four routes gets an attempt.
const MAX_ATTEMPTS: u32 = 4;
/// After this time, any failure ends the check. Three silent gateways take 15 s.
const RETRY_TIMEOUT: Duration = Duration::from_secs(18);

/// What a wallet has learned about other copies of its store since its opening.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyStatus {
    /// No quorum has answered.
    #[default]
    Unchecked,
    /// Like [`Self::Verified`], but the wallet has no device number, and has not read the proposals.
    ProposalsUnread,
    /// A certificate, lock or proposal is another copy's, or may be.
    UnknownTransfer,
    /// A quorum holds no certificate, lock or proposal of another copy.
    Verified,
}

#[derive(Default)]
pub(super) struct CopyCheck {
    status: CopyStatus,
    /// The account's next sequence when a quorum first answered.
    pub first_sequence: Option<Sequence>,
    /// Present while the check runs.
    attempts: Option<Attempts>,
}

#[derive(Default)]
struct Attempts {
    failure_count: u32,
    /// Set by the check's first action. The failure of an earlier action does not count.
    deadline: Option<Duration>,
}

impl<S: Store> WalletMachine<S> {
    /// Returns whether the check that [`Self::prepare_cancellation`] has started is still running.
    pub fn is_checking_copies(&self) -> bool {
        self.copy_check.attempts.is_some() && !self.is_copy_status_final()
    }

    pub fn get_copy_status(&self) -> CopyStatus {
        let header = &self.state.header;
        let known_end = header.next_sequence + u64::from(self.state.get_pending().is_some());
        if self.is_newest_copy() && !header.needs_restore && self.proven_sequence <= known_end {
            CopyStatus::Verified
        } else if header.needs_restore || self.is_next_slot_used() {
            CopyStatus::UnknownTransfer
        } else {
            self.copy_check.status
        }
    }

    /// Like [`Self::poll`] at [`Self::get_next_timeout`], but commits nothing, and returns `None` once the
    /// check has ended.
    pub fn poll_copy_check(&mut self, now: Duration) -> Result<Option<Action>, WalletError> {
        let action = self.is_checking_copies().then(|| self.start_action(now));
        self.is_slot_unlocked = false;
        action.transpose()
    }

    /// Returns to the last commit, unless the wallet has proved to be outdated, and keeps the [`CopyStatus`].
    /// So a payment whose certificate the check has found stays unfinished until a caller gets its result.
    pub fn discard_uncommitted_changes(mut self) -> Result<Self, WalletError> {
        if !self.state.header.needs_restore {
            let (status, seed) = (self.get_copy_status(), self.nonce_generator.random());
            let blocked_count = self.state.restrictions.blocked_count;
            self = Self::open(self.network, self.key, self.state.into_store(), seed)?;
            let has_skipped_slots = blocked_count > self.state.restrictions.blocked_count;
            self.copy_check.status =
                if has_skipped_slots { CopyStatus::UnknownTransfer } else { status };
        }
        Ok(self)
    }

    /// A busy device can keep this one from ever seeing an open slot. But an earlier copy has not got past
    /// the first sequence, or the next one if validators lacked its last certificate.
    pub(super) fn is_newest_copy(&self) -> bool {
        let next_sequence = self.state.header.next_sequence;
        self.copy_check.status == CopyStatus::Verified
            || self.copy_check.first_sequence.is_some_and(|first| next_sequence > first + 1)
    }

    /// Takes the proof that a quorum is at the next slot, with `balance` and no unknown lock. A copy cannot
    /// have proposed without a balance, nor replaced the slot's transfer.
    pub(super) fn record_open_slot(&mut self, balance: Amount) {
        if balance == Amount::ZERO || self.state.get_open_transfer().is_some() {
            self.copy_check.status = CopyStatus::Verified;
        } else if !self.is_device() {
            self.copy_check.status = self.copy_check.status.max(CopyStatus::ProposalsUnread);
        }
    }

    fn is_copy_status_final(&self) -> bool {
        self.state.header.needs_restore
            || (self.restore.is_stopped() && self.is_next_slot_used())
            || self.get_copy_status() == CopyStatus::Verified
    }

    /// Each cancellation gets its own attempts, because the network may have returned just before it.
    pub(super) fn start_copy_check(&mut self) {
        if !self.is_copy_status_final() {
            self.copy_check.attempts.get_or_insert_default().failure_count = 0;
        }
    }

    /// Follows each result, and ends the check if it has an answer or no attempt left.
    pub(super) fn update_copy_check(&mut self, now: Duration, has_failed: bool) {
        let is_final = self.is_copy_status_final();
        self.copy_check.attempts.take_if(|attempts| {
            let Some(deadline) = attempts.deadline.filter(|_| has_failed) else { return is_final };
            attempts.failure_count += 1;
            is_final || attempts.failure_count >= MAX_ATTEMPTS || now >= deadline
        });
    }

    pub(super) fn start_copy_check_action(&mut self, now: Duration) -> Action {
        if let Some(attempts) = &mut self.copy_check.attempts {
            attempts.deadline.get_or_insert(now + RETRY_TIMEOUT);
        }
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
        let is_verified = ids.all(|id| Some(id) == other_device_id);
        self.copy_check.status =
            if is_verified { CopyStatus::Verified } else { CopyStatus::UnknownTransfer };
        is_verified.then_some(()).ok_or(Obstacle::CompetingDevice)
    }
}
