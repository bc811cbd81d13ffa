//! A device as a proposer of single-decree Paxos. It signs only the transfer that a quorum has accepted
//! in its own ballot, so all devices of an account sign the same transfer for a slot.
//!
//! Any device may complete a proposed transfer. So a device stores its own before it proposes it, and
//! treats its payments as signed until the slot is used.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use quorumpay_driver::Failure;
use quorumpay_protocol::{
    Amount, Sequence, Transfer,
    proposal::{AcceptorReport, Ballot, Proposal},
};
use quorumpay_sansio::Backoff;
use rand::Rng;

use super::{
    Action, ActionResult, InFlight, Obstacle, RestoreState, WalletMachine,
    state_query::VerifiedAccountState,
};
use crate::{Store, WalletError};

/// Bounds the random delay after a failed ballot, within which another device can finish its own.
const BALLOT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(4));

/// The progress for one slot. Safety does not depend on it, so it is not stored.
#[derive(Default)]
pub(super) struct Agreement {
    sequence: Sequence,
    /// The highest round that this device has used or seen.
    round: u64,
    next_step: Option<Step>,
    ballot_start_time: Duration,
    failure_count: u32,
    /// How many validators have shown the running restore that they have accepted no transfer.
    pub empty_reply_count: Option<usize>,
}

enum Step {
    /// A quorum has promised the ballot. It has accepted this transfer last, if any.
    Accept(Ballot, Option<Arc<Transfer>>),
    /// A quorum has accepted the transfer.
    Sign(Arc<Transfer>),
}

impl<S: Store> WalletMachine<S> {
    /// Discards the progress for a closed slot, and a step that no longer applies.
    pub(super) fn refresh_agreement(&mut self) {
        let sequence = self.state.header.next_sequence;
        if self.agreement.sequence != sequence {
            self.agreement = Agreement { sequence, ..Agreement::default() };
        }
        if self.state.get_pending().is_some() || self.restore.is_stopped() {
            self.agreement.next_step = None;
        }
    }

    pub(super) fn has_agreement_step(&self) -> bool {
        self.agreement.next_step.is_some()
    }

    /// Returns whether the cause of the last failed ballot still delays the wallet.
    pub(super) fn is_retrying_ballot(&self) -> bool {
        self.agreement.failure_count > 0
            && (self.get_unfinished_count() > 0 || self.needs_proposal_search())
    }

    /// A proposal of a lost store would be completed after the restore, and could repeat a new payment.
    /// So a device's restore completes it first. An account without a balance has none.
    pub(super) fn needs_proposal_search(&self) -> bool {
        self.is_device()
            && matches!(self.restore, RestoreState::Running(_))
            && self.state.header.proven_balance > Amount::ZERO
            && self.agreement.empty_reply_count.is_none()
    }

    /// A device's own pending transfer without a proposal was signed by 0.3.0, so no ballot chose it.
    /// While a quorum shows no lock, it becomes the device's proposal, and is sent only if it is chosen.
    pub(super) fn convert_unproposed_transfer(&mut self, verified: &VerifiedAccountState) {
        if self.is_following_devices()
            && self.state.get_proposal().is_none()
            && verified.transfers.is_empty()
            && verified.disclosed_count >= self.network.get_committee().get_quorum()
            && let Some(pending) = self.state.get_pending()
            && self.count_payments(&pending.transfer) > 0
            && !pending.transfer.has_invalid_recipient()
        {
            self.state.set_proposal(Some(pending.transfer.clone()));
            self.state.remove_pending();
        }
    }

    /// Repeats a second phase that a gateway has shed. A new first phase would download the accepted
    /// transfer again, and exhaust the client's budget at that gateway before each second phase.
    pub(super) fn retry_shed_proposal(&mut self, result: &ActionResult) {
        let is_shed = match result {
            ActionResult::Propose(report) => matches!(report, Err(Failure::Overloaded)),
            ActionResult::Failed(error) => error.code == "overloaded",
            _ => false,
        };
        if let Some(InFlight::Propose { proposal, .. }) = &self.in_flight
            && is_shed
            && proposal.transfer.is_some()
            && proposal.slot == self.get_next_slot()
        {
            self.agreement.next_step =
                Some(Step::Accept(proposal.ballot, proposal.transfer.clone()));
        }
    }

    /// Takes the next step of a device without a pending transfer, and returns its action, if any.
    pub(super) fn advance_agreement(
        &mut self,
        now: Duration,
    ) -> Result<Option<Action>, WalletError> {
        let (ballot, transfer) = match &self.agreement.next_step {
            Some(Step::Sign(transfer)) => {
                let transfer = Transfer::clone(transfer);
                self.agreement.next_step = None;
                return Ok(self.sign_transfer(now, transfer, BTreeSet::new()));
            }
            Some(Step::Accept(ballot, Some(accepted))) => (*ballot, Some(accepted.clone())),
            &Some(Step::Accept(ballot, None)) => {
                let Some(own) = self.store_own_proposal()? else {
                    self.agreement.next_step = None;
                    return Ok(None);
                };
                (ballot, Some(own))
            }
            None if self.is_state_current() && self.needs_ballot()? => {
                self.agreement.round = self.agreement.round.saturating_add(1);
                self.agreement.ballot_start_time = now;
                (Ballot { round: self.agreement.round, nonce: self.nonce_generator.random() }, None)
            }
            None => return Ok(None),
        };
        self.agreement.next_step = None;
        let awaits_all = transfer.is_none() && self.needs_proposal_search();
        let proposal = Proposal { slot: self.get_next_slot(), ballot, transfer };
        self.in_flight = Some(InFlight::Propose { proposal: proposal.clone(), awaits_all });
        Ok(Some(Action::Propose { proposal, awaits_all }))
    }

    fn needs_ballot(&self) -> Result<bool, WalletError> {
        Ok(self.needs_proposal_search()
            || self.state.get_proposal().is_some()
            || !self.select_funded_outputs()?.0.is_empty())
    }

    /// Returns the device's only transfer for the slot, unless it has no funded payment.
    fn store_own_proposal(&mut self) -> Result<Option<Arc<Transfer>>, WalletError> {
        if self.state.get_proposal().is_none()
            && let Some((transfer, _)) = self.build_funded_transfer()?
        {
            self.state.set_proposal(Some(transfer));
        }
        Ok(self.state.get_proposal().cloned().map(Arc::new))
    }

    pub(super) fn handle_acceptor_report(
        &mut self,
        proposal: Proposal,
        awaits_all: bool,
        report: Result<AcceptorReport, Failure>,
    ) -> Result<(), Obstacle> {
        let quorum = self.network.get_committee().get_quorum();
        let report = report.map_err(|failure| Obstacle::UnansweredProposal(failure.to_string()));
        let report = report.and_then(|report| {
            let is_valid = report.verify(&self.network, &proposal, quorum);
            is_valid.then_some(report).ok_or(Obstacle::InvalidReply)
        });
        let report = report.inspect_err(|_| self.route_failure_count += 1)?;
        if let Some(ballot) = report.find_highest_ballot().filter(|each| *each > proposal.ballot) {
            self.agreement.round = ballot.round;
            return Err(Obstacle::CompetingDevice);
        }
        if let Some(chosen) = proposal.transfer {
            self.agreement.next_step = Some(Step::Sign(chosen));
            return Ok(());
        }
        match report.transfer.as_deref() {
            Some(accepted) if self.is_from_other_copy(accepted) => self.mark_outdated(),
            None if awaits_all && self.state.get_proposal().is_none() => {
                self.agreement.empty_reply_count = Some(report.states.len());
                self.agreement.failure_count = 0;
                return Ok(());
            }
            _ => {}
        }
        self.agreement.next_step = Some(Step::Accept(proposal.ballot, report.transfer));
        Ok(())
    }

    /// Returns the delay after a failed ballot. It grows with the ballot's duration, so that devices
    /// on slow links do not preempt each other forever.
    pub(super) fn draw_ballot_delay(&mut self, now: Duration, cause: &Obstacle) -> Duration {
        let Agreement { failure_count, ballot_start_time, .. } = &mut self.agreement;
        let mut max_delay = BALLOT_BACKOFF.get_delay(*failure_count);
        if *cause == Obstacle::CompetingDevice {
            max_delay += 2 * now.saturating_sub(*ballot_start_time).min(Duration::from_mins(1));
        }
        *failure_count = failure_count.saturating_add(1);
        self.nonce_generator.random_range(Duration::ZERO..=max_delay)
    }
}
