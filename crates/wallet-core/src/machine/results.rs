//! How the results of actions change a wallet. Every certificate and signature is verified here, so
//! the caller and the gateway need no trust.

use std::{sync::Arc, time::Duration};

use quorumpay_driver::{Failure, Outcome, PendingReason};
use quorumpay_protocol::{
    Amount, Certificate, Signature, SignedTransfer, Slot, Transfer, TransferId,
    preflight::{Preflight, PreflightProof},
};
use quorumpay_sansio::Backoff;

use super::{
    ActionResult, CopyStatus, InFlight, QueueEnds, RestorePolicy, RestoreState, RetryReason,
    WalletMachine,
    payment_state::{PaymentEvent, PaymentState, QueuedPayment},
    state_query::VerifiedAccountState,
};
use crate::{
    Receipt, RequestError, SIGNER_TIMEOUT, Store, payment::FailureCause, signing::check_signature,
};

/// The first delay is about the time that validators need to apply a certificate.
pub const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(2));
/// The gateway distributes each certificate with its batch, and the certificate of the next transfer
/// implies the acknowledgment. So a busy wallet, which pays again within this time, delivers none.
pub const DELIVERY_DELAY: Duration = Duration::from_secs(1);

impl<S: Store> WalletMachine<S> {
    /// Takes the result of the action in flight.
    ///
    /// # Panics
    /// If no action of that kind is in flight.
    pub fn handle_result(&mut self, now: Duration, result: ActionResult) {
        if matches!(result, ActionResult::Expired) {
            // No route has failed, and the next poll revokes the slot.
            self.in_flight = None;
            return;
        }
        let is_signature = matches!(self.in_flight, Some(InFlight::Sign(_)));
        let is_ballot = self.needs_agreement()
            && (is_signature || matches!(self.in_flight, Some(InFlight::Propose { .. })))
            || matches!(self.in_flight, Some(InFlight::ProposeDecision(_)));
        if let Some(InFlight::Propose { proposal, .. }) = &self.in_flight
            && proposal.slot == self.get_next_slot()
        {
            self.agreement.retry_shed_proposal(proposal, &result);
        }
        self.record_contested_result(&result);
        if matches!(self.in_flight, Some(InFlight::Submit)) && result.is_fee_refusal() {
            self.handle_fee_refusal();
        }
        let is_shed = result.is_shed();
        let is_gap =
            matches!(result, ActionResult::Submit(Outcome::Pending(PendingReason::SequenceGap)));
        if matches!(self.in_flight, Some(InFlight::Submit)) {
            self.preflights.is_submission_shed = is_shed || is_gap;
        }
        let result = match (self.in_flight.take(), result) {
            (Some(InFlight::Propose { proposal, awaits_all }), ActionResult::Propose(report)) => {
                self.handle_acceptor_report(proposal, awaits_all, report)
            }
            (Some(InFlight::Sign(_)), ActionResult::Sign(Err(cause)))
                if now >= self.action_start_time + SIGNER_TIMEOUT =>
            {
                // A timeout is no refusal, so the payments that never expire stay queued.
                self.refuse_for_signer(&cause, |each| {
                    each.state == PaymentState::Signing { has_deadline: true }
                });
                Err(RetryReason::Request(RequestError::new("signer_failed", cause)))
            }
            (Some(InFlight::Sign(transfer)), ActionResult::Sign(signature)) => {
                self.handle_signature(transfer, signature)
            }
            (Some(InFlight::QueryProposals(proposal)), ActionResult::Propose(report)) => {
                let result = self.handle_proposal_query(&proposal, report);
                result.inspect_err(|_| self.route_failure_count += 1)
            }
            (Some(InFlight::ProposeDecision(proposal)), ActionResult::Propose(report)) => {
                let report = self.verify_report(&proposal, report);
                self.handle_decision_report(proposal, report)
            }
            (Some(InFlight::SubmitExpiry(step)), ActionResult::SubmitExpiry(outcome)) => self
                .handle_expiry_outcome(now, &step, outcome)
                .inspect_err(|_| self.route_failure_count += 1),
            (Some(InFlight::FetchCertificates), ActionResult::FetchCertificates(certificates)) => {
                self.handle_lookup(now, Ok(certificates))
            }
            (Some(InFlight::FetchCertificates), ActionResult::Failed(error)) => {
                self.handle_lookup(now, Err(error))
            }
            (Some(InFlight::SearchSequence(query)), result) => {
                self.handle_search_result(&query, result);
                Ok(())
            }
            (Some(InFlight::Submit), ActionResult::Submit(outcome)) => {
                self.is_submission_due = false;
                // The delivery that follows closes such a gap, so the route has not failed.
                let is_explained = is_gap && self.state.header.is_last_undelivered;
                self.handle_outcome(now, outcome)
                    .inspect_err(|_| self.route_failure_count += u64::from(!is_explained))
            }
            (
                Some(InFlight::QueryState { state_query, queue_ends }),
                ActionResult::QueryState(replies),
            ) => {
                let quorum = self.network.get_committee().get_quorum();
                self.route_failure_count += u64::from(replies.len() < quorum);
                self.handle_verified_state(
                    now,
                    state_query.verify_replies(&self.network, replies),
                    state_query.awaits_all(),
                    queue_ends,
                )
            }
            (
                Some(InFlight::QueryState { state_query, queue_ends }),
                ActionResult::QueryGateway { reads, report },
            ) => {
                let verified = state_query.verify_gateway_replies(&self.network, reads, report);
                self.handle_verified_state(now, verified, state_query.awaits_all(), queue_ends)
                    .inspect_err(|_| self.route_failure_count += 1)
            }
            (
                Some(InFlight::Deliver { slots, nonce, received_count }),
                ActionResult::Deliver(proofs),
            ) => {
                let verify =
                    |(slot, proof): (_, Result<_, _>)| self.verify_applied(slot, nonce, &proof?);
                let results: Vec<_> = slots.into_iter().zip(proofs).map(verify).collect();
                return self.handle_acknowledgments(now, received_count, &results);
            }
            (Some(InFlight::Deliver { .. }), ActionResult::Failed(error)) => {
                return self.delay_delivery(now, RetryReason::Request(error));
            }
            (Some(action), ActionResult::Failed(error)) => {
                Err(self.handle_failure(now, &action, error))
            }
            (
                Some(InFlight::Preflight { preflight, queue_ends }),
                ActionResult::Preflight(proof),
            ) => self.handle_preflight(now, &preflight, queue_ends, proof),
            _ => panic!("the result does not match the action in flight"),
        };
        if is_signature {
            self.state.withdraw_signed_payments();
        }
        self.copy_check.record_result(now, self.describe_next_slot(), result.is_err());
        if result.is_ok() && !is_signature {
            self.expiry_margin.action_duration = now.saturating_sub(self.action_start_time);
        }
        if let Err(retry_reason) = result {
            self.revoker.record_failure(now, &retry_reason);
            self.revoke_frozen_restore(&retry_reason);
            self.retry_time = now + RETRY_BACKOFF.get_delay(self.failure_count);
            if is_ballot {
                self.retry_time +=
                    self.agreement.draw_delay(now, &retry_reason, &mut self.nonce_generator);
            }
            self.failure_count = self.failure_count.saturating_add(1);
            self.retry_reason = Some(retry_reason);
            // The validators may lack the last certificate.
            if !is_shed {
                self.request_delivery();
            }
        }
    }

    fn handle_failure(
        &mut self,
        now: Duration,
        action: &InFlight,
        error: RequestError,
    ) -> RetryReason {
        if error.code == "signer_failed" {
            self.refuse_unproposed_payments(now, &error.detail);
        }
        let is_submission = matches!(action, InFlight::Submit | InFlight::SubmitExpiry(_));
        if matches!(action, InFlight::ProposeDecision(_) | InFlight::SubmitExpiry(_)) {
            self.revoker.restart_steps();
        }
        if is_submission {
            self.record_failed_submission(error.is_outcome_unknown());
        }
        self.route_failure_count += 1;
        self.is_submission_due = !is_submission && !self.needs_query_to_submit();
        self.needs_state_query |= action.is_state_check();
        match action {
            InFlight::Propose { .. } if error.code != "signer_failed" => {
                RetryReason::UnansweredProposal(error.to_string())
            }
            _ => RetryReason::Request(error),
        }
    }

    /// Unless it is a proposal, nobody else has the transfer, so a failure can end its payments.
    /// Those that the store had at its opening stay, because no caller may be waiting for their results.
    fn handle_signature(
        &mut self,
        transfer: Transfer,
        signature: Result<Signature, String>,
    ) -> Result<(), RetryReason> {
        let id = transfer.compute_id(self.network.get_id());
        let error = match check_signature(&self.get_address(), id.0, signature) {
            Ok(signature) => {
                self.is_submission_due = !self.needs_agreement();
                self.state.set_pending(SignedTransfer { transfer, signature });
                self.state.apply_to_signed(&PaymentEvent::Sign);
                return Ok(());
            }
            Err(error) => error,
        };
        if !self.needs_agreement() {
            self.refuse_for_signer(&error.detail, |each| each.state.is_signed() && !each.is_loaded);
        }
        match self.needs_agreement() || self.state.queue.count_loaded() > 0 {
            true => Err(RetryReason::Request(error)),
            false => Ok(()),
        }
    }

    fn refuse_for_signer(&mut self, cause: &str, is_selected: impl Fn(&QueuedPayment) -> bool) {
        let event = PaymentEvent::Refuse(FailureCause::SignerFailed(cause.into()));
        self.state.apply_to_selected(usize::MAX, is_selected, &event);
    }

    /// The state query and the first phase before each proposal need the signer too. So its failure there
    /// ends the same payments as for an owner's transfer, if no other copy can have made them.
    fn refuse_unproposed_payments(&mut self, now: Duration, cause: &str) {
        if !self.copy_check.has_heard_quorum()
            || self.is_next_slot_used()
            || self.is_queue_blocked()
            || self.is_checking_copies()
            || self.state.get_open_transfer().is_some()
        {
            return;
        }
        let is_timeout = now >= self.action_start_time + SIGNER_TIMEOUT;
        self.refuse_for_signer(cause, |each| {
            each.state == PaymentState::Provisional || !(is_timeout || each.is_loaded)
        });
    }

    fn handle_outcome(&mut self, now: Duration, outcome: Outcome) -> Result<(), RetryReason> {
        let certificate = match outcome {
            Outcome::Final(certificate) | Outcome::Superseded(certificate) => certificate,
            Outcome::Invalid => return Err(RetryReason::InvalidReply),
            Outcome::Refused(refusal) => return Err(RetryReason::Refused(refusal)),
            Outcome::Pending(reason) => {
                self.record_failed_submission(reason == PendingReason::OutcomeUnknown);
                return Err(RetryReason::Pending(reason));
            }
            Outcome::Overloaded => return Err(RetryReason::Overloaded),
        };
        self.handle_certificate(now, certificate)
    }

    /// Closes the next slot if `certificate` is valid and for that slot.
    pub(super) fn handle_certificate(
        &mut self,
        now: Duration,
        certificate: Certificate,
    ) -> Result<(), RetryReason> {
        let is_for_slot = *certificate.transfer.get_slot() == self.get_next_slot();
        let id = certificate.verify(&self.network).ok().filter(|_| is_for_slot);
        self.close_slot(now, id.ok_or(RetryReason::InvalidReply)?, certificate);
        Ok(())
    }

    pub(super) fn handle_verified_state(
        &mut self,
        now: Duration,
        mut verified: VerifiedAccountState,
        has_awaited_all: bool,
        queue_ends: QueueEnds,
    ) -> Result<(), RetryReason> {
        self.activate_unused_store();
        self.record_proven_sequence(&verified);
        let certificates = &mut verified.certificates;
        if verified.read_count >= self.network.get_committee().get_quorum() {
            self.copy_check.record_quorum(self.describe_next_slot());
        }
        self.is_submission_due = true;
        if self.is_next_slot_used() {
            if let Some((id, certificate)) = certificates.remove(&self.state.header.next_sequence) {
                self.close_slot(now, id, certificate);
            }
            // An outdated copy needs only the certificate of its open transfer's slot.
            let is_outdated = self.state.get_open_transfer().is_none()
                && certificates.values().any(|(_, each)| self.is_from_other_copy(&each.transfer));
            if self.is_next_slot_used() && (is_outdated || !self.needs_each_certificate()) {
                self.mark_outdated();
                std::mem::take(certificates)
                    .into_values()
                    .for_each(|(id, proof)| self.close_slot(now, id, proof));
                if self.is_next_slot_used() {
                    self.skip_used_slots();
                }
            }
            self.needs_state_query = true;
            return Ok(());
        }
        self.record_slot_evidence(&verified);
        self.drop_refused_transfers(&mut verified);
        if self.handle_conflict(&verified) {
            return Ok(());
        }
        self.adopt_unknown_transfer(&verified.transfers);
        if self.is_revoking() && !self.is_checking_copies() {
            return Ok(());
        }
        self.convert_unproposed_transfer(&verified);
        // The balance is unknown until the slot is closed.
        self.needs_state_query |= self.state.get_pending().is_some();
        self.select_submission(&verified)?;
        let VerifiedAccountState { reply_count, balances, .. } = verified;
        let committee = self.network.get_committee();
        let (quorum, validator_count) = (committee.get_quorum(), committee.get_size());
        let max_faulty = committee.get_max_faulty();
        let usable_count = match self.state.get_pending() {
            Some(_) => balances.len(),
            None => balances.len().min(verified.disclosed_count),
        };
        if usable_count < quorum {
            self.needs_state_query = true;
            return Err(RetryReason::TooFewReplies { reply_count: usable_count, quorum });
        }
        (self.preflights.is_suspended, self.preflights.needs_exact_balance) =
            (false, self.preflights.needs_exact_balance && self.needs_state_query);
        let is_own_or_none = |own: Option<&SignedTransfer>| {
            own.is_none_or(|own| !self.is_from_other_device(&own.transfer))
                && verified.transfers.iter().all(|each| Some(each) == own)
        };
        if is_own_or_none(self.state.get_pending()) {
            self.unpaid_reports.record_open_slot();
        }
        let is_cancelling = self.is_checking_copies();
        self.copy_check.record_open_slot(self.describe_next_slot(), balances[0]);
        self.is_slot_unlocked |= self.is_checking_copies();
        if self.state.get_pending().is_some() {
            return Ok(());
        }
        // At least one of the f + 1 highest replies is honest, and only credits can follow it.
        let balance = balances[max_faulty].max(self.state.header.proven_balance);
        self.block_possibly_refused_payments(balance);
        self.state.header.proven_balance = balance;
        if !self.has_account() {
            self.unpaid_reports.record_unused_address();
        }
        if !is_cancelling {
            self.refuse_unfunded_payments(now, balance, queue_ends);
        }
        if self.is_checking_by_preflight() {
            self.close_owned_slot();
        }
        self.failure_count = 0;
        if !self.is_retrying_ballot() {
            self.retry_reason = None;
        }
        if self.needs_proposal_search() {
            self.is_slot_unlocked = true;
            return Ok(());
        }
        let reply_count = reply_count.min(self.agreement.empty_reply_count.unwrap_or(usize::MAX));
        let (previous_restore, was_outdated) = (self.restore, self.state.header.needs_restore);
        match self.restore {
            // A query that began before the restore has not waited for every validator.
            _ if !has_awaited_all => {}
            RestoreState::Running(RestorePolicy::AllValidators)
                if reply_count < validator_count =>
            {
                self.restore = RestoreState::Unconfirmed { reply_count };
                self.state.is_restore_unconfirmed = true;
            }
            RestoreState::Running(_) => {
                self.restore = RestoreState::NotNeeded;
                self.state.header.needs_restore = false;
                self.state.is_restore_unconfirmed = false;
            }
            _ => {}
        }
        if self.restore != previous_restore {
            self.report_unresolved_payments();
        }
        if self.restore == RestoreState::NotNeeded {
            self.is_slot_unlocked = true;
            self.activate_device(was_outdated);
        }
        Ok(())
    }

    /// If another copy has signed for the slot, makes the transfer with the most locks the pending
    /// one: it is the likeliest to reach a quorum. A device completes that of another, unless it has its own.
    fn adopt_unknown_transfer(&mut self, transfers: &[SignedTransfer]) {
        if transfers.iter().any(|signed| self.is_from_other_copy(&signed.transfer)) {
            self.mark_outdated();
            self.state.set_pending(transfers[0].clone());
        } else if self.state.get_pending().is_none() && !transfers.is_empty() {
            self.state.set_pending(transfers[0].clone());
            if self.is_from_other_device(&transfers[0].transfer) {
                self.record_followed_transfer(&transfers[0].transfer);
            }
        }
    }

    /// Takes a verified certificate of this account for the next slot or a later one.
    fn close_slot(&mut self, now: Duration, transfer_id: TransferId, certificate: Certificate) {
        let certificate = Arc::new(certificate);
        let transfer = &certificate.transfer;
        let is_from_other_device = self.is_from_other_device(transfer);
        let marker_scope = self.find_marker_scope(transfer);
        self.record_unpaid_evidence(transfer);
        self.record_marker_slot(transfer);
        // If the wallet has built the transfer since its opening, no earlier copy has got past its slot.
        if (self.state.get_open_transfer() == Some(transfer) || transfer.is_cancellation())
            && self.count_signed_payments() > self.state.queue.count_loaded()
        {
            self.copy_check.set_status(CopyStatus::Verified);
        }
        if transfer.is_cancellation() {
            self.copy_check.record_cancellation(transfer.get_slot().sequence);
        }
        if self.is_from_other_copy(transfer) {
            // The slot proves that no payment of the open transfer is made, except by the other copy.
            self.state.apply_to_signed(&PaymentEvent::Outdate);
            self.state.remove_pending();
            self.mark_outdated();
        }
        let balance = &mut self.state.header.proven_balance;
        *balance = balance.checked_sub(transfer.get_total()).unwrap_or_default();
        if self.state.header.needs_restore && !is_from_other_device {
            self.record_transfer_of_copy(transfer);
        }
        if self.state.header.needs_restore || is_from_other_device {
            self.state.record_refund_amounts(transfer);
        } else {
            self.state.record_recent_payment(transfer);
        }
        self.state.record_certificate(transfer_id, &certificate);
        self.record_author(!self.state.header.needs_restore && !is_from_other_device);
        (self.search, self.failure_count, self.retry_reason) = Default::default();
        if self.state.get_received().is_empty() {
            self.delivery_time = now + DELIVERY_DELAY;
        }

        self.recipients.record_transfer(&mut self.state, transfer);
        let payment_count = self.state.count_payments(transfer);
        if payment_count > 0 {
            self.expiry_margin.record_final_transfer();
        }
        let is_undisturbed = payment_count > 0 && self.state.queue.get_revoking_keys().is_empty();
        self.revocation_delay.record_closed_slot(transfer.is_cancellation(), is_undisturbed);
        for payment in self.state.queue.iter_payments().take(payment_count) {
            self.confirmed_keys.remove(&payment.key);
        }
        self.state.apply_to_leading(payment_count, |output_index| {
            let certificate = certificate.clone();
            PaymentEvent::Certify(Receipt { transfer_id, output_index, certificate })
        });
        self.state.record_expiry_proof(&certificate);
        self.state.withdraw_signed_payments();
        if let Some(scope) = marker_scope {
            self.block_marked_payments(scope);
        }
        if !self.state.queue.get_cancelling_keys().is_empty() {
            self.start_copy_check();
        }
        if is_from_other_device {
            self.record_followed_transfer(transfer);
        }
    }

    /// Another copy has signed. It may have spent the proven balance and made the queued payments.
    pub(super) fn mark_outdated(&mut self) {
        self.state.header.needs_restore = true;
        self.state.set_own_transfer_count(0);
        self.state.header.proven_balance = Amount::ZERO;
        if self.restore == RestoreState::NotNeeded {
            self.restore = RestoreState::Needed;
        }
        self.state.apply_to_signed(&PaymentEvent::Abandon);
        self.state.set_proposal(None);
        self.state.apply_to_leading(usize::MAX, |_| PaymentEvent::Outdate);
        self.state.apply_to_detached(|_| true, &PaymentEvent::Outdate);
    }

    /// Succeeds if a quorum has signed a next sequence beyond `slot`.
    fn verify_applied(
        &self,
        slot: Slot,
        nonce: [u8; 16],
        proof: &PreflightProof,
    ) -> Result<(), Failure> {
        let verified =
            proof.verify(self.network.get_committee(), &Preflight::for_delivery(nonce, &slot));
        verified
            .and_then(|verified| verified.predicate)
            .map(drop)
            .ok_or(Failure::SequenceNotReached)
    }

    fn handle_acknowledgments(
        &mut self,
        now: Duration,
        received_count: usize,
        results: &[Result<(), Failure>],
    ) {
        if results.get(received_count).is_some_and(Result::is_ok) {
            self.state.header.is_last_undelivered = false;
        }
        // Certificates that were received during the delivery follow those that it covered.
        let mut received_results = results.iter().take(received_count);
        self.state.update_received(|received| {
            received.retain(|_| received_results.next().is_none_or(Result::is_err));
        });
        match results.iter().find_map(|result| result.err()) {
            Some(failure) => self.delay_delivery(now, RetryReason::Undelivered(failure)),
            None => drop(self.retry_reason.take_if(|last| {
                matches!(last, RetryReason::Undelivered(_)) || self.failure_count == 0
            })),
        }
    }

    fn delay_delivery(&mut self, now: Duration, retry_reason: RetryReason) {
        self.route_failure_count += 1;
        self.retry_reason = Some(retry_reason);
        self.delivery_time = now + DELIVERY_DELAY;
    }
}
