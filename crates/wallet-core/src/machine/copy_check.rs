//! The check for a newer copy of the store, which may have made a payment that this one cancels.
//!
//! It precedes the cancellation and only gathers evidence: the payments stay queued, and the wallet neither
//! makes nor refuses one meanwhile.

use std::time::Duration;

use quorumpay_driver::Failure;
use quorumpay_protocol::{
    Amount, Sequence, Transfer,
    proposal::{AcceptorReport, Ballot, Proposal, ProposalTerms},
};
use rand::Rng;

use super::{Action, InFlight, RetryReason, WalletMachine};
use crate::{Store, WalletError};

/// Each of a wallet's four routes gets an attempt.
const MAX_ATTEMPTS: u32 = 4;
/// After this time, any failure ends the check. Three silent gateways take 15 s.
const RETRY_TIMEOUT: Duration = Duration::from_secs(18);

/// What a wallet has learned about other copies of its store since its opening.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CopyStatus {
    /// No quorum has shown its certificates, locks and proposals.
    #[default]
    Unchecked,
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
    /// The last slot that a quorum showed without an unknown lock while the wallet had a pending transfer.
    pending_sequence: Option<Sequence>,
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
        let (header, known_end) = (&self.state.header, self.get_known_end());
        let is_own_slot = self.copy_check.pending_sequence == Some(header.next_sequence)
            && self.proven_sequence <= known_end;
        if self.is_newest_copy() && !header.needs_restore && self.proven_sequence <= known_end {
            CopyStatus::Verified
        } else if header.needs_restore || (self.is_next_slot_used() && !is_own_slot) {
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
            let blocked_count = self.state.queue.count_blocked();
            let cancelling_count = self.state.queue.get_cancelling_keys().len();
            self = Self::open(self.network, self.key, self.state.into_store(), seed)?;
            let has_skipped_slots = blocked_count > self.state.queue.count_blocked();
            // The check ends an unsigned payment only if another wallet's transfer has its output.
            let has_ended_payments =
                cancelling_count < self.state.queue.get_cancelling_keys().len();
            let is_unknown = has_skipped_slots || has_ended_payments;
            self.copy_check.status = if is_unknown { CopyStatus::UnknownTransfer } else { status };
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

    /// A used slot counts even with a pending transfer, because another copy's may be certified instead.
    pub(super) fn has_unfetched_transfers(&self) -> bool {
        self.copy_check.first_sequence.unwrap_or(self.proven_sequence)
            > self.state.header.next_sequence
    }

    /// Returns the first sequence whose transfer is unknown. A proposal can lose its slot, so it does not count.
    fn get_known_end(&self) -> Sequence {
        self.state.header.next_sequence + u64::from(self.state.get_pending().is_some())
    }

    /// Takes the proof that a quorum is at the next slot, with `balance` and no unknown lock. A copy cannot
    /// have proposed without a balance, nor replaced a device's signed transfer. That of an exclusive wallet
    /// is in no ballot.
    pub(super) fn record_open_slot(&mut self, balance: Amount) {
        let is_pending = self.state.get_pending().is_some();
        self.copy_check.pending_sequence = is_pending.then_some(self.state.header.next_sequence);
        if balance == Amount::ZERO || (is_pending && self.state.get_proposal().is_some()) {
            self.copy_check.status = CopyStatus::Verified;
        }
    }

    /// Takes the certified `transfer` of the next slot. If the wallet has built it since its opening, no
    /// earlier copy has got past that slot.
    pub(super) fn record_certified_transfer(&mut self, transfer: &Transfer) {
        if self.state.get_open_transfer() == Some(transfer)
            && self.state.count_payments(transfer) > self.state.queue.count_loaded()
        {
            self.copy_check.status = CopyStatus::Verified;
        }
    }

    fn is_copy_status_final(&self) -> bool {
        self.state.header.needs_restore
            || (self.restore.is_stopped() && self.is_next_slot_used())
            || self.get_copy_status() == CopyStatus::Verified
    }

    /// Each cancellation gets its own attempts, because the network may have returned just before it.
    pub fn start_copy_check(&mut self) {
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
        // The submission of a transfer for a used slot only fetches the certificate.
        self.is_submission_due &= self.is_next_slot_used();
        if !self.is_slot_unlocked {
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

    /// Any transfer that a validator has accepted can still be chosen, unless a quorum has accepted a higher
    /// ballot. So each must be the wallet's open transfer or another device's.
    pub(super) fn handle_proposal_query(
        &mut self,
        proposal: &Proposal,
        report: Result<AcceptorReport, Failure>,
    ) -> Result<(), RetryReason> {
        let report =
            report.map_err(|failure| RetryReason::UnansweredProposal(failure.to_string()))?;
        let quorum = self.network.get_committee().get_quorum();
        if !report.verify(&self.network, proposal, quorum) {
            return Err(RetryReason::InvalidReply);
        }
        let other_device_id = (report.transfer.as_deref())
            .filter(|transfer| self.is_from_other_device(transfer))
            .map(|transfer| transfer.compute_id(self.network.get_id()));
        let own_id =
            self.state.get_open_transfer().map(|own| own.compute_id(self.network.get_id()));
        let headers = report.states.iter().filter_map(|state| state.body.accepted);
        let ballots = headers.clone().map(|header| header.ballot);
        let chosen_ballot = (ballots.clone())
            .find(|ballot| ballots.clone().filter(|each| each == ballot).count() >= quorum);
        let mut ids = headers
            .filter(|header| Some(header.ballot) >= chosen_ballot)
            .filter_map(|header| header.transfer_id);
        let is_verified = ids.all(|id| [own_id, other_device_id].contains(&Some(id)));
        self.copy_check.status =
            if is_verified { CopyStatus::Verified } else { CopyStatus::UnknownTransfer };
        is_verified.then_some(()).ok_or(RetryReason::CompetingDevice)
    }
}
