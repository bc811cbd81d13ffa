//! Lists the unfinished and the failed payments, and cancels unfinished ones after the actions of a
//! [`CopyCheck`](super::CopyCheck). A signed one first needs the [revocation](super::revocation) of its slot.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_driver::Failure;
use quorumpay_protocol::proposal::{AcceptorReport, Proposal, ProposalTerms};
use rand::Rng;

use super::{
    Action, CopyStatus, InFlight, RetryReason, WalletMachine,
    copy_check::NextSlot,
    payment_state::{PaymentEvent, PaymentState, QueuedPayment},
};
use crate::{
    FailedPayment, IdempotencyKey, Store, UnfinishedPayment, WalletError, payment::FailureCause,
};

impl<S: Store> WalletMachine<S> {
    /// Returns the unfinished payments in the order in which they will be made.
    pub fn list_unfinished(&self) -> Vec<UnfinishedPayment> {
        let describe = |each: &QueuedPayment| UnfinishedPayment {
            payment: each.payment.clone(),
            is_signed: each.state.is_signed(),
            expires_at: each.lifetime.get_expiry(),
        };
        self.state.queue.iter_entries().map(describe).collect()
    }

    /// Returns the stored payments that have failed, oldest first. Each stays until
    /// [`Self::forget_failed`], or until another payment with its key is stored.
    pub fn list_failed(&self) -> Vec<FailedPayment> {
        self.state.iter_failures().cloned().collect()
    }

    /// Returns whether the payment with `key` is never signed or sent, and awaits the end of its cancellation.
    pub fn is_cancelling(&self, key: &IdempotencyKey) -> bool {
        let queue = &self.state.queue;
        queue.get_cancelling_keys().contains(key) || queue.get_revoking_keys().contains(key)
    }

    /// Returns whether the wallet is still trying to get a result for the prepared cancellation of `keys`.
    pub fn is_cancellation_running(&self, keys: &[IdempotencyKey]) -> bool {
        let is_signed = keys.iter().any(|key| self.state.queue.get_revoking_keys().contains(key));
        // A revocation precedes the check.
        match is_signed || self.is_revoking() {
            true => {
                (is_signed || self.is_checking_copies())
                    && self.revoker.has_attempts()
                    && !self.restore.is_stopped()
            }
            false => self.is_checking_copies(),
        }
    }

    /// Removes the payments with `keys` from [`Self::list_failed`].
    pub fn forget_failed(&mut self, keys: &[IdempotencyKey]) {
        keys.iter().for_each(|key| self.state.remove_failure(key));
    }

    /// Starts the check for a newer copy, if cancelling `keys` needs one. Call [`Self::cancel_payments`] once
    /// [`Self::is_cancellation_running`] is false, and before the next poll. It fails if a payment is final.
    /// From the next commit on, the stored payments are never signed or sent, even after a restart.
    pub fn prepare_cancellation(&mut self, keys: &[IdempotencyKey]) -> Result<(), WalletError> {
        let stored_keys = self.select_unfinished_keys(&BTreeSet::from_iter(keys))?;
        let is_selected = |each: &QueuedPayment| stored_keys.contains(&each.payment.key);
        self.state.apply_to_selected(usize::MAX, is_selected, &PaymentEvent::RequestCancellation);
        self.revoker.start_attempts();
        // The check may outlast a deadline, and the retry of an expired payment would be made.
        if self.get_copy_status() == CopyStatus::Unchecked {
            for key in keys {
                self.state.apply_to_provisional(key, PaymentEvent::RequestCancellation);
            }
        }
        // A newer copy may also have used a key that this store lacks.
        if keys.iter().any(|key| self.is_cancelling(key))
            || (!keys.is_empty()
                && !self.copy_check.is_newest_copy(self.state.header.next_sequence))
        {
            self.start_copy_check();
        }
        Ok(())
    }

    /// Revokes the next slot if its transfer has a payment that is expired or cancelled.
    pub(super) fn revoke_cancelled_payments(&mut self) {
        if !self.state.queue.get_revoking_keys().is_empty()
            && self.state.get_open_transfer().is_some()
        {
            self.revoke_next_slot();
        }
    }

    /// Completes the prepared cancellations whose check has ended, and that no caller has completed. It
    /// repeats a check that got no answer.
    pub(super) fn finish_cancellations(&mut self) -> Result<(), WalletError> {
        // No call bounds the wait of an expired payment, so it outlasts any failure that leaves its result open.
        if !self.is_checking_copies()
            && (self.is_next_slot_used() || self.is_revoking())
            && self.state.queue.has_overdue_payments()
        {
            self.start_copy_check();
        }
        if self.is_checking_copies() || self.state.queue.get_cancelling_keys().is_empty() {
            return Ok(());
        }
        match self.cancel_payments(&Vec::from_iter(self.state.queue.get_cancelling_keys().clone()))
        {
            Err(WalletError::Indeterminate(_) | WalletError::CancellationUnconfirmed(_)) => Ok(()),
            result => result,
        }
    }

    /// Ends the unsigned payments with `keys` as [`WalletError::Cancelled`], and frees their keys. It
    /// ignores an unused key, and cancels nothing if one is final. A payment that another copy may
    /// have made, by [`Self::get_copy_status`], ends as [`WalletError::Indeterminate`], which is then the
    /// result too. So it is for any key of a copy that is outdated, or may be by that status. Otherwise an
    /// unused key that a transfer of another copy may have paid gives [`WalletError::UnknownKey`].
    ///
    /// With [`CopyStatus::Unchecked`] or a signed payment, it only prepares the cancellation, and fails with
    /// [`WalletError::CancellationUnconfirmed`].
    pub fn cancel_payments(&mut self, keys: &[IdempotencyKey]) -> Result<(), WalletError> {
        let (key_list, keys) = (keys, BTreeSet::from_iter(keys));
        let (durable, status) = (self.select_unfinished_keys(&keys)?, self.get_copy_status());
        let mut signed = self.iter_unfinished().take(self.count_signed_payments());
        let is_signed = signed.any(|payment| keys.contains(&payment.key));
        drop(signed);
        if is_signed || (status == CopyStatus::Unchecked && !keys.is_empty()) {
            self.prepare_cancellation(key_list)?;
            return Err(WalletError::CancellationUnconfirmed(self.get_retry_reason()));
        }
        let may_be_outdated = status == CopyStatus::UnknownTransfer
            && !self.copy_check.is_newest_copy(self.state.header.next_sequence);
        let unknown_key = self.find_foreign_key(keys.difference(&durable).copied())?;
        let is_outdated = may_be_outdated || self.state.header.needs_restore;
        let earlier_key =
            keys.iter().find(|key| is_outdated || self.has_indeterminate_failure(key));
        let result_count = self.state.results.len();
        let event = PaymentEvent::Cancel { is_verified: status == CopyStatus::Verified };
        self.state.apply_to_selected(
            usize::MAX,
            |each| durable.contains(&each.payment.key),
            &event,
        );
        for key in &keys {
            let event = PaymentEvent::Cancel { is_verified: !may_be_outdated };
            self.state.apply_to_provisional(key, event);
        }
        self.unblock_payments();
        let failure = (self.state.results[result_count..].iter())
            .find(|(_, result)| matches!(result, Err(WalletError::Indeterminate(_))));
        let indeterminate_key = earlier_key.copied().or(failure.map(|(key, _)| key));
        let error = indeterminate_key.cloned().map(WalletError::Indeterminate);
        error.or(unknown_key.cloned().map(WalletError::UnknownKey)).map_or(Ok(()), Err)
    }

    /// Returns those of `keys` that belong to stored payments, or an error if one is final or its slot is used.
    fn select_unfinished_keys<'a>(
        &self,
        keys: &BTreeSet<&'a IdempotencyKey>,
    ) -> Result<BTreeSet<&'a IdempotencyKey>, WalletError> {
        // A repeat that release 0.3.0 has signed belongs to a final payment.
        let is_repeat = |each: &QueuedPayment| {
            each.state.is_signed() && self.state.get_unconfirmed_keys().contains(&each.payment.key)
        };
        let entries = self.state.queue.get_stored().iter();
        let entries =
            entries.filter(|each| each.state != PaymentState::Unresolved && !is_repeat(each));
        let selected = entries.filter_map(|each| keys.get(&each.payment.key).copied()).collect();
        for &key in keys.difference(&selected) {
            if !self.has_indeterminate_failure(key) && self.state.read_number(key)?.is_some() {
                return Err(WalletError::AlreadySigned(key.clone()));
            }
        }
        Ok(selected)
    }

    /// Returns the first of `keys`, none of which is in the stored queue, that another copy may have paid.
    fn find_foreign_key<'a>(
        &self,
        keys: impl Iterator<Item = &'a IdempotencyKey>,
    ) -> Result<Option<&'a IdempotencyKey>, WalletError> {
        for key in keys.filter(|key| self.state.queue.get_provisional().get_payment(key).is_none())
        {
            if self.has_indeterminate_failure(key)
                || (self.state.may_be_foreign_key(key)? && !self.state.is_expired_key(key)?)
            {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    fn has_indeterminate_failure(&self, key: &IdempotencyKey) -> bool {
        self.state.get_failure(key).is_some_and(|each| each.cause == FailureCause::Indeterminate)
    }

    /// Returns whether the check that [`Self::prepare_cancellation`] has started is still running.
    pub fn is_checking_copies(&self) -> bool {
        self.copy_check.is_running(self.describe_next_slot())
    }

    pub fn get_copy_status(&self) -> CopyStatus {
        self.copy_check.get_status(self.describe_next_slot())
    }

    /// Starts the check for a newer copy, unless its result is final.
    pub fn start_copy_check(&mut self) {
        let was_checking = self.is_checking_copies();
        self.copy_check.start_attempts(self.describe_next_slot());
        // A new check needs its own state query, because a preflight misses the locks beyond a quorum.
        self.is_slot_unlocked &= was_checking || !self.is_checking_copies();
    }

    pub(super) fn describe_next_slot(&self) -> NextSlot {
        NextSlot {
            sequence: self.state.header.next_sequence,
            proven_sequence: self.proven_sequence,
            has_pending: self.state.get_pending().is_some(),
            has_proposal: self.state.get_proposal().is_some(),
            is_outdated: self.state.header.needs_restore,
            is_stopped: self.restore.is_stopped(),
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
            self.copy_check.set_status(if is_unknown {
                CopyStatus::UnknownTransfer
            } else {
                status
            });
        }
        Ok(self)
    }

    pub(super) fn start_copy_check_action(&mut self, now: Duration) -> Action {
        self.copy_check.record_action(now);
        // The submission of a transfer for a used slot only fetches the certificate.
        self.is_submission_due &= self.is_next_slot_used();
        if !self.is_slot_unlocked {
            return self.start_slot_request();
        }
        // Devices start at round 1, so this ballot preempts none.
        let ballot = self.draw_ballot(0);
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
        // The report has only the last of several accepted transfers. A certificate excludes the others.
        let is_last_known = report.transfer.is_some_and(|last| !self.is_from_other_copy(&last));
        if !is_verified && is_last_known && self.state.queue.has_overdue_payments() {
            self.revoke_next_slot();
            return Err(RetryReason::CompetingDevice);
        }
        if is_verified && self.may_have_owning_copy() {
            self.close_owned_slot();
            return Ok(());
        }
        self.copy_check.set_status(if is_verified {
            CopyStatus::Verified
        } else {
            CopyStatus::UnknownTransfer
        });
        is_verified.then_some(()).ok_or(RetryReason::CompetingDevice)
    }
}
