//! Slots that are provably used, and whose certificates the wallet lacks.
//!
//! Validators serve only a sender's last certificate, and only until they prune it. So the wallet asks
//! the indexers too. No answer to that is signed, so none removes a stored payment: a signed one keeps
//! its slot open until the user restores the wallet, and an unsigned one is blocked while the
//! transfer is missing.

use std::time::Duration;

use quorumpay_driver::PendingReason;
use quorumpay_protocol::{Amount, Certificate, limits::MAX_OUTPUTS};

use super::{
    Action, InFlight, RestoreState, RetryReason, StoredStatus, WalletMachine,
    payment_state::{PaymentEvent, PaymentState, QueuedPayment},
};
use crate::{
    IdempotencyKey, MAX_FETCHED_CERTIFICATES, Payment, PaymentStatus, Receipt, RequestError, Store,
    WalletError, payment::FailureCause,
};

/// A gateway can falsely claim an unknown outcome, so each of a wallet's four routes gets an attempt.
const MAX_FAILED_LOOKUPS: u32 = 4;

/// The search for the certificate of the next slot, since that proved to be used.
#[derive(Default)]
pub(super) struct CertificateSearch {
    /// With signed payments, consecutive submissions with an unknown outcome. Otherwise, failed lookups.
    failure_count: u32,
    /// Whether a lookup has failed.
    pub has_failed: bool,
}

impl<S: Store> WalletMachine<S> {
    pub(super) fn is_next_slot_used(&self) -> bool {
        self.proven_sequence > self.state.header.next_sequence
    }

    /// Otherwise a used slot proves that this is an outdated copy.
    pub(super) fn needs_each_certificate(&self) -> bool {
        self.state.get_pending().is_some() || self.is_following_devices()
    }

    pub(super) fn start_lookup(&mut self) -> Action {
        let start = self.state.header.next_sequence.0;
        let max_count = if self.is_following_devices() { self.max_lookup_count } else { 1 };
        self.in_flight = Some(InFlight::FetchCertificates);
        Action::FetchCertificates(start..self.proven_sequence.0.min(start + max_count as u64))
    }

    /// A route that does not report an unknown outcome may have the certificate.
    pub(super) fn record_failed_submission(&mut self, is_outcome_unknown: bool) {
        if self.is_next_slot_used() && self.count_signed_payments() > 0 {
            let count = &mut self.search.failure_count;
            *count = if is_outcome_unknown { count.saturating_add(1) } else { 0 };
        }
    }

    pub(super) fn handle_lookup(
        &mut self,
        now: Duration,
        result: Result<Vec<Certificate>, RequestError>,
    ) -> Result<(), RetryReason> {
        let start = self.state.header.next_sequence;
        let result = result.map_err(RetryReason::Request).and_then(|certificates| {
            let output_counts = certificates.iter().map(|each| each.transfer.count_outputs());
            if let Some(count) =
                output_counts.max().and_then(|largest| MAX_OUTPUTS.checked_div(largest))
            {
                self.max_lookup_count = count.clamp(1, MAX_FETCHED_CERTIFICATES);
            }
            certificates.into_iter().try_for_each(|each| self.handle_certificate(now, each))
        });
        self.is_submission_due = true;
        if self.state.header.next_sequence > start || !self.is_next_slot_used() {
            return Ok(());
        }
        let has_signed = self.count_signed_payments() > 0;
        let is_restoring = matches!(self.restore, RestoreState::Running(_));
        self.search.has_failed = true;
        let is_submitting = has_signed && self.state.get_pending().is_some();
        self.search.failure_count =
            self.search.failure_count.saturating_add((!is_submitting).into());
        // Stored payments and devices outlast an indexer's outage, and then need no action of the user.
        let has_confirmed = match self.state.queue.count_unfinished() {
            // A payroll confirms its keys, and then synchronizes before it queues them.
            0 => !self.confirmed_keys.is_empty(),
            _ => (self.state.queue.get_provisional().iter_entries())
                .any(|each| self.confirmed_keys.contains(&each.payment.key)),
        };
        let can_wait = (self.is_following_devices() && !has_confirmed)
            || !self.state.queue.get_stored().is_empty();
        let awaits_indexer = has_signed || (!is_restoring && can_wait);
        if self.search.failure_count < MAX_FAILED_LOOKUPS || (result.is_err() && awaits_indexer) {
            return result.and(Err(RetryReason::Pending(PendingReason::OutcomeUnknown)));
        }
        match has_signed && !is_restoring {
            true => self.report_unknown_outcome(),
            false => self.skip_used_slots(),
        }
        self.report_unresolved_payments();
        Ok(())
    }

    /// Stops the wallet until its next restore or opening. The slot stays open, so that a certificate can
    /// still give the signed payments their receipts.
    fn report_unknown_outcome(&mut self) {
        (self.restore, self.search.failure_count, self.failure_count) =
            (RestoreState::Needed, 0, 0);
        self.state.apply_to_signed(&PaymentEvent::ReportUnknownOutcome);
        self.state.apply_to_selected(usize::MAX, is_provisional, &PaymentEvent::Outdate);
        self.state.apply_to_detached(|each| each.state.is_cancelling(), &PaymentEvent::Outdate);
    }

    /// Ends the calls that wait for the payments of [`Self::iter_unresolved`].
    pub(super) fn report_unresolved_payments(&mut self) {
        let results = Vec::from_iter(self.iter_unresolved().map(|(key, status)| match status {
            PaymentStatus::Blocked => (key.clone(), Err(WalletError::Blocked(key.clone()))),
            _ => (key.clone(), Err(WalletError::Indeterminate(key.clone()))),
        }));
        self.state.results.extend(results);
    }

    /// Returns the queued payments that wait for an action of the user, with their statuses.
    pub(super) fn iter_unresolved(&self) -> impl Iterator<Item = (&IdempotencyKey, PaymentStatus)> {
        let count = match self.restore {
            RestoreState::Needed if self.is_next_slot_used() => usize::MAX,
            RestoreState::Running(_) => 0,
            _ => self.state.queue.count_blocked(),
        };
        self.state.queue.get_stored().iter().take(count).map(|each| match each.state.is_signed() {
            true => (&each.payment.key, PaymentStatus::Indeterminate),
            false => (&each.payment.key, PaymentStatus::Blocked),
        })
    }

    /// Makes the slots before the proven sequence missing transfers, which a restore can import later.
    pub(super) fn skip_used_slots(&mut self) {
        let (signed_count, start) = (self.count_signed_payments(), self.state.header.next_sequence);
        self.state.record_unresolved(self.network.get_id());
        self.state.apply_to_signed(&PaymentEvent::Abandon);
        self.state.apply_to_detached(|_| true, &PaymentEvent::Outdate);
        self.state.skip_to_sequence(self.proven_sequence);
        self.state.header.proven_balance = Amount::ZERO;
        let may_be_own = signed_count > 0 && self.proven_sequence == start + 1;
        if !self.is_following_devices() && !may_be_own {
            self.mark_outdated();
        }
        if self.state.queue.count_blocked() == 0 {
            self.state.blocking_sequence = start;
        }
        self.state.apply_to_leading(self.state.queue.get_stored().len(), |_| PaymentEvent::Block);
        self.unblock_payments();
        self.refuse_repeats(is_provisional);
        (self.search, self.failure_count, self.retry_reason) = Default::default();
        self.needs_state_query = true;
    }

    /// Ends the unsigned payments as [`WalletError::Indeterminate`], frees their keys,
    /// and returns the results. It is for a store that has lost commits, which may have ended them.
    pub fn release_unsigned_payments(
        &mut self,
    ) -> Vec<(IdempotencyKey, Result<Receipt, WalletError>)> {
        let result_count = self.state.results.len();
        let is_unsigned = |each: &QueuedPayment| !each.state.is_signed();
        let event = PaymentEvent::Refuse(FailureCause::Indeterminate);
        self.state.apply_to_selected(usize::MAX, is_unsigned, &event);
        self.state.apply_to_detached(is_unsigned, &event);
        self.state.results.split_off(result_count)
    }

    /// Starts to end an abandoned `payment` as cancelled, or as expired if `has_expired`, and returns whether it did.
    /// That needs an imported history without the payment, and then a closed slot: a lost copy may have signed it for
    /// the next one, and takes this store's transfers for another device's.
    pub fn cancel_abandoned_payment(
        &mut self,
        payment: &Payment,
        has_expired: bool,
    ) -> Result<bool, WalletError> {
        let key = &payment.key;
        let Some(number) = self.state.read_number(key)? else { return Ok(false) };
        if self.state.read_payment(number)? != (payment.clone(), StoredStatus::Indeterminate)
            || self.needs_restore()
            || self.may_be_repeat(payment)?
        {
            return Ok(false);
        }
        self.state.remove_record(number, key);
        self.state.push_payment(payment.clone());
        self.state.backups.needs_closed_slot = true;
        if has_expired {
            self.state.set_expiry(key, Duration::ZERO)?;
            self.unpaid_reports.record_earlier_expiry(key.clone());
        } else {
            self.prepare_cancellation(std::slice::from_ref(key))?;
        }
        Ok(true)
    }

    /// Unblocks the queue if no missing transfer can have made its payments, or all are confirmed.
    pub(super) fn unblock_payments(&mut self) {
        let blocked_count = self.state.queue.count_blocked();
        let last_missing = self.state.get_missing_sequences().last();
        if last_missing.is_none_or(|range| range.end <= self.state.blocking_sequence.0)
            || (self.iter_unfinished().take(blocked_count))
                .all(|payment| self.confirmed_keys.contains(&payment.key))
        {
            self.state.apply_to_leading(blocked_count, |_| PaymentEvent::Unblock);
        }
    }
}

fn is_provisional(entry: &QueuedPayment) -> bool {
    entry.state == PaymentState::Provisional
}
