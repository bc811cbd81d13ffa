//! Preflights: one request that proves the funds and the unlocked slot, and shows which recipients exist.
//!
//! It replaces a state query while nothing is unusual. A preflight that proves too little only leads to a state
//! query, which shows the lock, the later certificate or the exact balance.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_driver::Failure;
use quorumpay_protocol::{
    Address, Amount,
    preflight::{Predicate, Preflight, PreflightProof},
};
use rand::Rng;

use super::{
    Action, InFlight, QueueEnds, RestoreState, RetryReason, WalletMachine,
    state_query::VerifiedAccountState,
};
use crate::{Store, WalletError};

/// An application that opens a wallet in order to pay does so within this time, and then needs one preflight.
const OPENING_CHECK_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct PreflightPolicy {
    /// Set when a preflight has proven too little, until a state query finds the slot unlocked.
    pub is_suspended: bool,
    /// Whether a lower bound of the balance is not enough.
    pub needs_exact_balance: bool,
    /// Whether the last submission was shed or met a sequence gap, so that the pending transfer probably has no lock.
    pub is_submission_shed: bool,
    /// Until this time, the check that follows the opening waits for a payment.
    opening_check_time: Duration,
    /// The recipients of [`WalletMachine::request_preparation`] that no preflight has answered yet.
    pub unprepared: BTreeSet<Address>,
    /// The others, each with its opening fee.
    pub prepared_fees: Vec<(Address, Amount)>,
    /// The recipients that join `unprepared` when their requests start.
    deferred_recipients: BTreeSet<Address>,
    /// How many requests for a state query have arrived, have started, and have their answer.
    pub request_count: u64,
    started_count: u64,
    answered_count: u64,
}

impl PreflightPolicy {
    pub fn has_waiting_requests(&self) -> bool {
        self.started_count < self.request_count
    }
}

impl<S: Store> WalletMachine<S> {
    /// Lets the first payment, if it arrives soon, share its preflight with the check that follows the opening.
    pub fn defer_opening_check(&mut self, now: Duration) {
        self.preflights.opening_check_time = now + OPENING_CHECK_DELAY;
        self.delivery_time = now + OPENING_CHECK_DELAY;
    }

    /// Runs the preflight of a payment to `recipient`, for the exact balance, and signs no transfer. Its result
    /// is the proven balance, and an item of [`Self::take_prepared_fees`].
    pub fn request_preparation(&mut self, recipient: Address) -> Result<(), WalletError> {
        if !quorumpay_crypto::is_valid_public_key(&recipient.0) {
            return Err(WalletError::InvalidRecipient);
        }
        self.preflights.deferred_recipients.insert(recipient);
        self.request_state_query();
        Ok(())
    }

    /// Refreshes the proven balance, and checks again that the wallet is not an outdated copy.
    pub fn request_state_query(&mut self) {
        self.preflights.answered_count = self.count_answered_queries();
        self.preflights.request_count += 1;
        if self.in_flight.is_none() && !self.agreement.has_step() {
            self.start_query_requests();
        }
    }

    /// Starts the waiting requests. They wait for the action in flight, and for the transfer that a query has just
    /// permitted, so that a stream of them outdates no answer and stops no payment.
    pub(super) fn advance_query_requests(&mut self) {
        self.preflights.answered_count = self.count_answered_queries();
        let can_sign = self.agreement.has_step()
            || (self.is_slot_unlocked && self.iter_next_outputs().next().is_some());
        if self.in_flight.is_none() && !can_sign {
            self.start_query_requests();
        }
    }

    pub(super) fn start_query_requests(&mut self) {
        let policy = &mut self.preflights;
        if policy.has_waiting_requests() {
            policy.started_count = policy.request_count;
            policy.unprepared.append(&mut policy.deferred_recipients);
            (self.needs_state_query, policy.needs_exact_balance) = (true, true);
        }
    }

    /// Returns whether no state query or preparation is due or in flight, apart from requests that have not started.
    pub(super) fn is_state_query_finished(&self) -> bool {
        !self.needs_state_query
            && !self.in_flight.as_ref().is_some_and(InFlight::is_state_check)
            && !matches!(self.restore, RestoreState::Running(_))
            && self.preflights.unprepared.is_empty()
    }

    pub(super) fn count_answered_queries(&self) -> u64 {
        match self.is_state_query_finished() {
            true => self.preflights.started_count,
            false => self.preflights.answered_count,
        }
    }

    /// Returns the recipients that are prepared since the last call, each with its opening fee at that time.
    pub fn take_prepared_fees(&mut self) -> Vec<(Address, Amount)> {
        std::mem::take(&mut self.preflights.prepared_fees)
    }

    /// Returns the time of the next action other than a delivery, if the wallet has work.
    pub(super) fn get_work_time(&self) -> Duration {
        let is_unused = self.state.queue.count_unfinished() == 0
            && !self.preflights.needs_exact_balance
            && !self.is_checking_copies();
        match is_unused {
            true => self.retry_time.max(self.preflights.opening_check_time),
            false => self.retry_time,
        }
    }

    /// Returns whether the next action is a preflight that also proves every due delivery.
    pub(super) fn is_delivery_implied(&self) -> bool {
        self.needs_state_query
            && self.failure_count == 0
            && self.state.get_received().is_empty()
            && self.state.get_pending().is_none()
            && self.can_preflight_slot()
    }

    /// A cancellation needs the locks of the validators beyond a quorum too, because relays complete a transfer
    /// from a single lock.
    fn needs_all_locks(&self) -> bool {
        self.is_checking_copies() && !self.is_checking_by_preflight()
    }

    /// Returns whether a preflight can replace the next state query.
    pub(super) fn can_preflight_slot(&self) -> bool {
        self.restore == RestoreState::NotNeeded
            && !self.needs_all_locks()
            && !self.preflights.is_suspended
            && !self.state.is_revoked()
            && !self.is_next_slot_used()
            && (self.state.get_pending().is_none() || self.preflights.is_submission_shed)
    }

    /// Starts the preflight for `recipients`. It also covers the slot unless the wallet could sign without that.
    pub(super) fn start_recipient_preflight(&mut self, recipients: Vec<Address>) -> Action {
        let can_sign =
            self.agreement.has_step() || (self.is_state_current() && self.is_queue_funded());
        let includes_slot = !can_sign && self.can_preflight_slot();
        self.start_preflight(includes_slot, recipients)
    }

    pub(super) fn start_preflight(
        &mut self,
        includes_slot: bool,
        recipients: Vec<Address>,
    ) -> Action {
        // The gateway corrects a wrong balance, which takes another batch. A known lower bound is never wrong.
        let predicate = Predicate::Unlocked {
            sequence: self.state.header.next_sequence,
            balance: self.state.header.proven_balance,
            is_exact: self.preflights.needs_exact_balance || !self.is_queue_funded(),
        };
        let account = includes_slot.then_some((self.get_address(), predicate));
        let preflight = Preflight { nonce: self.nonce_generator.random(), account, recipients };
        let queue_ends = self.state.get_queue_ends();
        self.in_flight = Some(InFlight::Preflight { preflight: preflight.clone(), queue_ends });
        self.needs_state_query &= !includes_slot;
        Action::Preflight(preflight)
    }

    pub(super) fn handle_preflight(
        &mut self,
        now: Duration,
        preflight: &Preflight,
        queue_ends: QueueEnds,
        proof: Result<PreflightProof, Failure>,
    ) -> Result<(), RetryReason> {
        let committee = self.network.get_committee();
        let quorum = committee.get_quorum();
        let verified =
            proof.and_then(|proof| proof.verify(committee, preflight).ok_or(Failure::NoQuorum));
        let verified =
            verified.map_err(|failure| self.handle_preflight_failure(preflight, failure))?;
        self.record_recipients(&verified);
        let Some(Predicate::Unlocked { sequence, is_exact: is_exact_requested, .. }) =
            preflight.get_predicate()
        else {
            if preflight.has_max_balance() {
                self.handle_credit_check(now, verified.predicate);
            }
            self.retry_reason = None;
            return Ok(());
        };
        // `accept_missing_history` can close the slot while its preflight is in flight.
        let proven = verified.predicate.filter(|_| sequence == self.state.header.next_sequence);
        match proven {
            Some(Predicate::Unlocked { balance: Amount::ZERO, is_exact: true, .. })
                if self.needs_all_locks() =>
            {
                self.copy_check.record_open_slot(self.describe_next_slot(), Amount::ZERO);
            }
            None if self.needs_all_locks() => {
                return Err(self.handle_preflight_failure(preflight, Failure::NoQuorum));
            }
            // The cancellation began while the preflight was in flight, or a credit has arrived.
            _ if self.needs_all_locks() => {}
            Some(Predicate::Unlocked { balance, is_exact, .. })
                if is_exact || self.is_lower_bound_enough(balance) =>
            {
                // A quorum is past the slot of the last certificate.
                self.state.header.is_last_undelivered = false;
                let state = VerifiedAccountState::for_unlocked_slot(quorum, sequence, balance);
                return self.handle_verified_state(now, state, false, queue_ends);
            }
            Some(_) if !is_exact_requested => self.preflights.needs_exact_balance = true,
            _ => self.preflights.is_suspended = true,
        }
        self.needs_state_query = true;
        Ok(())
    }

    /// A preflight that is shed or late is repeated, because a state query would cost the validators more. That
    /// needs no gateway, though.
    fn handle_preflight_failure(&mut self, preflight: &Preflight, failure: Failure) -> RetryReason {
        self.route_failure_count += 1;
        if preflight.account.is_none() {
            return RetryReason::UnreadRecipients(failure);
        }
        self.needs_state_query = true;
        self.preflights.is_suspended |= !matches!(failure, Failure::Overloaded | Failure::NoQuorum);
        RetryReason::UnansweredPreflight(failure)
    }

    /// Returns whether the proven balance covers all payments that the next transfer may hold, and there is one.
    fn is_queue_funded(&self) -> bool {
        let mut outputs = self.iter_next_outputs().peekable();
        let balance = self.state.header.proven_balance.checked_sub(self.get_next_opening_fee());
        outputs.peek().is_some()
            && balance
                .and_then(|all| outputs.try_fold(all, |rest, each| rest.checked_sub(each.amount)))
                .is_some()
    }

    /// Only an exact balance can refuse a payment, or show that the account is empty.
    fn is_lower_bound_enough(&self, balance: Amount) -> bool {
        let first_amount = self.iter_next_outputs().next().map_or(Amount(1), |each| each.amount);
        !self.preflights.needs_exact_balance
            && Some(first_amount) <= balance.checked_sub(self.get_next_opening_fee())
    }
}
