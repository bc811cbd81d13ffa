//! A device as a proposer of single-decree Paxos. It signs only the transfer that a quorum has accepted
//! in its own ballot, so all devices of an account sign the same transfer for a slot.
//!
//! Any device may complete a proposed transfer. So a device stores its own before it proposes it, and
//! treats its payments as signed until the slot is used.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use quorumpay_driver::{Failure, Refusal};
use quorumpay_protocol::{
    Address, Amount, Memo, Network, Output, Seed, Sequence, Transfer,
    codec::get_encoded_length,
    proposal::{AcceptorReport, Ballot, PauseRequest, Proposal, ProposalTerms, ProposedTransfer},
};
use quorumpay_sansio::Backoff;
use rand::Rng;

use super::{
    Action, ActionResult, InFlight, RestoreState, RetryReason, WalletMachine, pauses::OwnRequest,
    payment_state::PaymentEvent, state_query::VerifiedAccountState,
};
use crate::{Store, WalletError};

/// Bounds the random delay after a failed ballot, within which another device can finish its own.
const BALLOT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(4));

/// The interval of the state queries that show a paused device whether the slot is used.
const PAUSED_QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// With any memos and a fee, this many fit a proposal that a validator's full table still admits.
const SMALL_PAYMENT_COUNT: usize = 3;

/// The progress for one slot. Safety does not depend on it, so it is not stored.
#[derive(Default)]
pub(super) struct Agreement {
    sequence: Sequence,
    /// The highest round that this device has used or seen.
    round: u64,
    next_step: Option<Step>,
    /// That of the last ballot in either instance.
    pub ballot_start_time: Duration,
    failure_count: u32,
    /// How many validators have shown the running restore that they have accepted no transfer.
    pub empty_reply_count: Option<usize>,
    /// The sequence of the running restore's first ballot. It outlasts the slot.
    search_sequence: Option<Sequence>,
    /// The phase of the last proposal, until a quorum answers it.
    unanswered_phase: Option<Phase>,
    /// Validators may lack the room or the allowance for a large transfer.
    has_failed_promise: bool,
    /// Validators may refuse a transfer that a few have accepted.
    has_failed_acceptance: bool,
    /// The payments for which the present ballot has reserved room.
    max_payment_count: Option<usize>,
    /// The recipients whose fee the present ballot's first phase has checked.
    checked_recipients: BTreeSet<Address>,
    /// That of the present ballot's second phase.
    skips_fee_check: bool,
    /// Those of the present ballot's first phase.
    pause_requests: Vec<PauseRequest>,
}

impl Agreement {
    pub fn restart_search(&mut self) {
        (self.empty_reply_count, self.search_sequence) = (None, None);
    }

    /// Returns the start time of the last ballot and its number of payments, if the slot had a planned transfer.
    pub fn get_planned_ballot(&self) -> Option<(Duration, usize)> {
        Some((self.ballot_start_time, self.max_payment_count?))
    }

    pub fn get_max_payment_count(&self) -> usize {
        self.max_payment_count.unwrap_or(usize::MAX)
    }

    pub fn has_step(&self) -> bool {
        self.next_step.is_some()
    }

    /// Discards the progress for a slot before `sequence`, and the next step unless the wallet `may_sign`.
    pub fn discard_outdated_progress(&mut self, sequence: Sequence, may_sign: bool) {
        if self.sequence != sequence {
            *self = Self { sequence, search_sequence: self.search_sequence, ..Self::default() };
        }
        self.next_step.take_if(|_| !may_sign);
    }

    /// Repeats a second phase that a gateway has shed. A new first phase would download the accepted
    /// transfer again, and exhaust the client's budget at that gateway before each second phase.
    pub fn retry_shed_proposal(&mut self, proposal: &Proposal, result: &ActionResult) {
        if result.is_shed() && proposal.transfer.is_some() {
            self.next_step = Some(Step::Accept(proposal.ballot, proposal.transfer.clone()));
        }
    }

    /// Takes the proof that the last proposal, if it failed, did not fail for a used slot. Returns whether a
    /// pause of the other devices is useless, as it is unless a smaller transfer may succeed.
    fn record_unanswered_phase(&mut self) -> bool {
        match self.unanswered_phase.take() {
            Some(Phase::Promise) => std::mem::replace(&mut self.has_failed_promise, true),
            Some(Phase::Accept) => {
                self.has_failed_acceptance = true;
                true
            }
            Some(Phase::RequestPause) | None => false,
        }
    }

    /// Returns the transfer that the second phase must propose instead of the device's own.
    ///
    /// Any quorum of `report` may decide that. So after a failed second phase, a quorum without the
    /// transfer's acceptors does, unless a restore must complete the transfer.
    fn select_accepted_transfer(
        &mut self,
        network: &Network,
        own: Option<&Transfer>,
        report: &AcceptorReport,
        is_search: bool,
    ) -> Option<Arc<ProposedTransfer>> {
        self.skips_fee_check = false;
        let (transfer, committee) = (report.transfer.clone()?, network.get_committee());
        let compute_id = |transfer: &Transfer| transfer.compute_id(network.get_id());
        let id = Some(compute_id(&transfer));
        let mut others = Vec::from_iter(report.states.iter().map(|state| state.body.accepted));
        others.retain(|accepted| accepted.is_none_or(|header| header.transfer_id != id));
        self.skips_fee_check = report.states.len() - others.len() > committee.get_max_faulty();
        let is_avoidable = self.has_failed_acceptance
            && !is_search
            && others.len() >= committee.get_quorum()
            && others
                .iter()
                .flatten()
                .max()
                .is_none_or(|highest| highest.transfer_id == own.map(compute_id));
        (!is_avoidable).then_some(transfer)
    }

    /// Returns the delay after a failed ballot. It grows with the ballot's duration, so that devices
    /// on slow links do not preempt each other forever.
    pub fn draw_delay(
        &mut self,
        now: Duration,
        cause: &RetryReason,
        random: &mut impl Rng,
    ) -> Duration {
        let Agreement { failure_count, ballot_start_time, .. } = self;
        let mut max_delay = BALLOT_BACKOFF.get_delay(*failure_count);
        if *cause == RetryReason::CompetingDevice {
            max_delay += 2 * now.saturating_sub(*ballot_start_time).min(Duration::from_mins(1));
        }
        *failure_count = failure_count.saturating_add(1);
        random.random_range(Duration::ZERO..=max_delay)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// A first phase without a preceding state query, which only asks for a pause.
    RequestPause,
    Promise,
    Accept,
}

enum Step {
    /// A quorum has promised the ballot. It has accepted this transfer last, if any.
    Accept(Ballot, Option<Arc<ProposedTransfer>>),
    /// A quorum has accepted the transfer.
    Sign(Arc<ProposedTransfer>),
}

impl<S: Store> WalletMachine<S> {
    /// Returns whether the cause of the last failed ballot still delays the wallet.
    pub(super) fn is_retrying_ballot(&self) -> bool {
        self.agreement.failure_count > 0
            && (self.state.queue.count_unfinished() > 0 || self.needs_proposal_search())
    }

    /// A proposal of a lost store would be completed after the restore, and could repeat a new payment.
    /// So a device's restore completes it first. An account without a balance has none. Nor has a slot after
    /// one that the restore has found unlocked, because the lost store never saw that one's certificate.
    pub(super) fn needs_proposal_search(&self) -> bool {
        matches!(self.restore, RestoreState::Running(_))
            && self.state.header.proven_balance > Amount::ZERO
            && self.agreement.empty_reply_count.is_none()
            && (self.agreement.search_sequence)
                .is_none_or(|sequence| sequence == self.state.header.next_sequence)
    }

    /// A device's own pending transfer without a proposal was signed by an owner or an earlier release, so no ballot chose it.
    /// While a quorum shows no lock, it becomes the device's proposal, and is sent only if it is chosen.
    pub(super) fn convert_unproposed_transfer(&mut self, verified: &VerifiedAccountState) {
        if self.is_following_devices()
            && !self.can_skip_agreement()
            && !self.state.is_revoked()
            && self.state.get_proposal().is_none()
            && verified.transfers.is_empty()
            && verified.disclosed_count >= self.network.get_committee().get_quorum()
            && let Some(pending) = self.state.get_pending()
            && self.count_signed_payments() > 0
            && !pending.transfer.has_invalid_recipient()
        {
            self.state.set_proposal(Some(pending.transfer.clone()));
            self.state.remove_pending();
        }
    }

    /// Takes the next step of a device without a pending transfer, and returns its action, if any.
    pub(super) fn advance_agreement(
        &mut self,
        now: Duration,
    ) -> Result<Option<Action>, WalletError> {
        let requests = std::mem::take(&mut self.agreement.pause_requests);
        if !requests.is_empty() {
            self.grant_pause(now, &requests);
        }
        if self.pauses.is_paused(now) {
            (self.agreement.next_step, self.retry_time) = (None, now + PAUSED_QUERY_INTERVAL);
            return Ok(None);
        }
        let (ballot, transfer) = match &self.agreement.next_step {
            Some(Step::Sign(transfer)) => {
                let transfer = Transfer::clone(transfer);
                self.agreement.next_step = None;
                return Ok(self.sign_transfer(transfer));
            }
            Some(Step::Accept(ballot, Some(accepted))) => (*ballot, accepted.clone()),
            &Some(Step::Accept(ballot, None)) => {
                let Some(own) = self.store_own_proposal()? else {
                    self.agreement.next_step = None;
                    return Ok(None);
                };
                (ballot, own)
            }
            None if self.pauses.own.is_due => {
                return self.start_ballot(now, Phase::RequestPause, None).map(Some);
            }
            None if self.is_state_current() && self.needs_ballot()? => {
                if self.needs_fence() {
                    return Ok(Some(self.start_revocation_action(now)));
                }
                if self.agreement.record_unanswered_phase() {
                    self.pauses.own = OwnRequest::default();
                    // Validators state no reason for refusing a ballot.
                    if self.state.get_proposal().is_none() && self.distrust_file_fee() {
                        return Ok(None);
                    }
                }
                let planned = self.plan_own_transfer()?;
                return self.start_ballot(now, Phase::Promise, planned).map(Some);
            }
            None => return Ok(None),
        };
        self.agreement.next_step = None;
        let skips_fee_check = self.agreement.skips_fee_check;
        let terms = ProposalTerms { skips_fee_check, ..ProposalTerms::default() };
        let (slot, transfer) = (self.get_next_slot(), Some(transfer));
        let proposal = Proposal { slot, ballot, transfer, terms, openings: None };
        Ok(Some(self.start_phase(Phase::Accept, proposal)))
    }

    /// Limits the payments of the next ballot, and returns their transfer. A stored proposal
    /// cannot shrink, so the first phase reserves its room.
    fn plan_own_transfer(&mut self) -> Result<Option<Transfer>, WalletError> {
        if let Some(stored) = self.state.get_proposal() {
            return Ok(Some(stored.clone()));
        }
        self.agreement.max_payment_count = self
            .agreement
            .has_failed_promise
            .then_some(SMALL_PAYMENT_COUNT)
            .or(self.pauses.max_payment_count);
        let (mut outputs, fee) = self.select_funded_outputs()?;
        self.agreement.max_payment_count = Some(outputs.len().max(SMALL_PAYMENT_COUNT));
        self.agreement.checked_recipients = outputs.iter().map(|each| each.recipient).collect();
        outputs.extend(fee);
        Ok(Transfer::new_randomized(self.get_next_slot(), outputs, Seed::default()).ok())
    }

    /// Returns the outputs of `planned` that may open an account, and its last, which may be the fee.
    ///
    /// Even one acceptor can oblige every later ballot to repeat a transfer, so a quorum checks the fee first.
    fn select_openings(&self, planned: &Transfer) -> Result<Option<Arc<Transfer>>, WalletError> {
        let (outputs, mut selected) = (planned.get_outputs(), Vec::new());
        for (index, output) in outputs.iter().enumerate() {
            if index + 1 == outputs.len() || !self.is_existing_recipient(&output.recipient)? {
                selected.push(Output { memo: Memo::default(), ..output.clone() });
            }
        }
        Ok(Transfer::new_randomized(*planned.get_slot(), selected, Seed::default())
            .ok()
            .map(Arc::new))
    }

    fn start_ballot(
        &mut self,
        now: Duration,
        phase: Phase,
        planned: Option<Transfer>,
    ) -> Result<Action, WalletError> {
        let reserved_bytes = planned.as_ref().map_or(0, get_encoded_length) as u32;
        let openings = match planned.filter(|_| !self.needs_proposal_search()) {
            Some(planned) => self.select_openings(&planned)?,
            None => None,
        };
        // The first ballot of a device does not preempt that of one that has waited longer.
        let pause_ms = self.pauses.own.pause_ms;
        self.agreement.round = self.agreement.round.saturating_add(1).max(pause_ms.into());
        (self.agreement.ballot_start_time, self.pauses.own.is_due) = (now, false);
        let ballot = self.draw_ballot(self.agreement.round);
        let terms = ProposalTerms { reserved_bytes, pause_ms, ..ProposalTerms::default() };
        let slot = self.get_next_slot();
        Ok(self.start_phase(phase, Proposal { slot, ballot, transfer: None, terms, openings }))
    }

    pub(super) fn draw_ballot(&mut self, round: u64) -> Ballot {
        let mut ballot = Ballot { round, nonce: self.nonce_generator.random() };
        ballot.nonce[0] = self.get_own_number();
        ballot
    }

    fn start_phase(&mut self, phase: Phase, proposal: Proposal) -> Action {
        let is_search = phase == Phase::Promise && self.needs_proposal_search();
        if is_search {
            self.agreement.search_sequence = Some(proposal.slot.sequence);
        }
        self.agreement.unanswered_phase = Some(phase);
        self.in_flight =
            Some(InFlight::Propose { proposal: proposal.clone(), awaits_all: is_search });
        let awaits_all =
            is_search || (phase == Phase::Promise && self.agreement.has_failed_acceptance);
        Action::Propose { proposal, awaits_all, expires_at: self.find_transfer_expiry() }
    }

    fn needs_ballot(&self) -> Result<bool, WalletError> {
        Ok(self.needs_proposal_search()
            || self.state.get_proposal().is_some()
            || !self.select_funded_outputs()?.0.is_empty())
    }

    /// Returns the device's only transfer for the slot, unless it has no funded payment with a checked fee.
    fn store_own_proposal(&mut self) -> Result<Option<Arc<ProposedTransfer>>, WalletError> {
        if self.state.get_proposal().is_none() {
            let checked_count = self.count_checked_payments()?;
            if checked_count == 0 {
                // The planned payments have ended during the first phase, as the next few would.
                self.agreement.has_failed_promise = false;
                return Ok(None);
            }
            self.agreement.max_payment_count = Some(checked_count);
            if let Some(transfer) = self.build_funded_transfer()? {
                self.state.set_proposal(Some(transfer));
                self.state.apply_to_signed(&PaymentEvent::Sign);
            }
        }
        Ok(self.state.get_proposal().cloned().map(ProposedTransfer::new_payment))
    }

    /// Returns how many leading payments fit the ballot, and need no fee that its first phase has not checked.
    fn count_checked_payments(&self) -> Result<usize, WalletError> {
        let mut count = 0;
        for output in self.iter_next_outputs().take(self.agreement.get_max_payment_count()) {
            if !self.agreement.checked_recipients.contains(&output.recipient)
                && !self.is_existing_recipient(&output.recipient)?
            {
                break;
            }
            count += 1;
        }
        Ok(count)
    }

    /// Returns `report` if it is a quorum's valid answer to `proposal`, and otherwise counts a failure of the route.
    pub(super) fn verify_report(
        &mut self,
        proposal: &Proposal,
        report: Result<AcceptorReport, Failure>,
    ) -> Result<AcceptorReport, RetryReason> {
        let quorum = self.network.get_committee().get_quorum();
        let report = report.map_err(|failure| match failure {
            Failure::Frozen => RetryReason::Refused(Refusal::Frozen),
            failure => RetryReason::UnansweredProposal(failure.to_string()),
        });
        let report = report.and_then(|report| {
            let is_valid = report.verify(&self.network, proposal, quorum);
            is_valid.then_some(report).ok_or(RetryReason::InvalidReply)
        });
        report.inspect_err(|_| self.route_failure_count += 1)
    }

    pub(super) fn handle_acceptor_report(
        &mut self,
        proposal: Proposal,
        awaits_all: bool,
        report: Result<AcceptorReport, Failure>,
    ) -> Result<(), RetryReason> {
        if self.agreement.unanswered_phase == Some(Phase::RequestPause) {
            return Ok(());
        }
        let report = self.verify_report(&proposal, report)?;
        self.agreement.unanswered_phase = None;
        if let Some(ballot) = report.find_highest_ballot().filter(|each| *each > proposal.ballot) {
            self.agreement.round = ballot.round;
            if proposal.transfer.is_none() && report.transfer.is_none() {
                self.agreement.pause_requests = report.pause_requests;
            }
            return Err(RetryReason::CompetingDevice);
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
        let accepted = self.agreement.select_accepted_transfer(
            &self.network,
            self.state.get_proposal(),
            &report,
            awaits_all,
        );
        if accepted.is_none() {
            self.agreement.pause_requests = report.pause_requests;
        }
        self.agreement.next_step = Some(Step::Accept(proposal.ballot, accepted));
        Ok(())
    }
}
