//! Lists the unfinished and the failed payments, and cancels unfinished ones after the actions of a
//! [`CopyCheck`](super::CopyCheck). A signed one first needs the [revocation](super::revocation) of its slot.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_driver::Failure;
use quorumpay_protocol::{
    Amount, Transfer,
    proposal::{AcceptorReport, Proposal, ProposalTerms},
};
use rand::Rng;

use super::{
    Action, CopyStatus, InFlight, RetryReason, WalletMachine,
    copy_check::NextSlot,
    payment_state::{PaymentEvent, PaymentState, QueuedPayment},
};
use crate::{
    FailedPayment, IdempotencyKey, Payment, PaymentStatus, Store, UnfinishedPayment, WalletError,
    payment::FailureCause,
};

impl<S: Store> WalletMachine<S> {
    /// Returns the unfinished payments in the order in which they will be made, and then the detached ones.
    pub fn list_unfinished(&self) -> Vec<UnfinishedPayment> {
        let describe = |each: &QueuedPayment| UnfinishedPayment {
            payment: each.payment.clone(),
            is_signed: each.state.is_signed(),
            expires_at: each.lifetime.get_expiry(),
        };
        let detached = self.state.detached.select_entries(|_| true);
        self.state.queue.iter_entries().chain(detached).map(describe).collect()
    }

    /// Like [`Self::list_unfinished`], for an application that may pass the payments back to [`Self::enqueue`]. Until the
    /// wallet is closed, only [`Self::confirm_repeats`] then makes one that a newer copy may have ended. The first
    /// repeat of one that is being cancelled only gets that result, even if its key is free by then.
    pub fn export_unfinished(&mut self) -> Vec<UnfinishedPayment> {
        self.require_confirmations();
        let payments = self.list_unfinished();
        let keys = payments.iter().map(|each| &each.payment.key);
        let cancelling_keys = Vec::from_iter(keys.filter(|key| self.is_cancelling(key)).cloned());
        self.exported_cancelling_keys.extend(cancelling_keys);
        payments
    }

    /// Takes admitted `payments` with their `statuses`, and reports each listed one whose cancellation has freed its key.
    pub(super) fn report_exported_cancellations(
        &mut self,
        payments: &[Payment],
        statuses: &[PaymentStatus],
    ) {
        for (Payment { key, .. }, status) in payments.iter().zip(statuses) {
            if self.exported_cancelling_keys.remove(key) && *status == PaymentStatus::Absent {
                let error = self.state.get_failure(key).map(FailedPayment::to_error);
                let error = error.unwrap_or_else(|| WalletError::Cancelled(key.clone()));
                self.state.results.push((key.clone(), Err(error)));
            }
        }
    }

    /// Returns the stored payments that have failed, oldest first. Each stays until
    /// [`Self::forget_failed`], or until another payment with its key is stored.
    pub fn list_failed(&self) -> Vec<FailedPayment> {
        self.state.iter_failures().cloned().collect()
    }

    /// Returns whether the payment with `key` is never signed or sent, and awaits the end of its cancellation.
    pub fn is_cancelling(&self, key: &IdempotencyKey) -> bool {
        let queue = &self.state.queue;
        queue.get_cancelling_keys().contains(key)
            || queue.get_revoking_keys().contains(key)
            || self.state.detached.has_state(key, PaymentState::is_cancelling)
    }

    /// Returns whether the wallet is still trying to get a result for the prepared cancellation of `keys`.
    pub fn is_cancellation_running(&self, keys: &[IdempotencyKey]) -> bool {
        let is_signed = keys.iter().any(|key| self.state.queue.get_revoking_keys().contains(key));
        let is_verified = self.get_copy_status() == CopyStatus::Verified;
        let is_newest_copy = self.copy_check.is_newest_copy(self.state.header.next_sequence);
        let awaits_evidence = |key| {
            self.lacks_cancellation_evidence(key)
                && (is_verified
                    || self.state.detached.get_entry(key).is_some()
                    || (is_newest_copy && !self.is_cancelling(key)))
        };
        if self.revoker.has_attempts() && keys.iter().any(awaits_evidence) {
            return true;
        }
        // A revocation precedes the check.
        match is_signed || self.is_revoking() {
            true => {
                (is_signed || self.is_checking_copies())
                    && self.revoker.has_attempts()
                    && self.can_revoke()
            }
            false => self.is_checking_copies(),
        }
    }

    /// A key that the store lacks needs none once another device is known, because that decides its result.
    fn lacks_cancellation_evidence(&self, key: &IdempotencyKey) -> bool {
        self.lacks_unpaid_evidence(key)
            && (self.is_cancelling(key) || !self.state.has_other_devices())
    }

    /// Removes the payments with `keys` from [`Self::list_failed`].
    pub fn forget_failed(&mut self, keys: &[IdempotencyKey]) {
        keys.iter().for_each(|key| self.state.remove_failure(key));
    }

    /// Requests the cancellation of every unfinished payment with one of `keys`, and starts the check for a newer
    /// copy if that is needed. From the next commit on, none of them joins a transfer, even after a restart. Call
    /// [`Self::cancel_payments`] for the result once [`Self::is_cancellation_running`] is false.
    pub fn prepare_cancellation(&mut self, keys: &[IdempotencyKey]) -> Result<(), WalletError> {
        self.request_cancellation(keys);
        // Another device may have paid such a key since the wallet's last request.
        for key in keys {
            if !self.is_cancelling(key)
                && !self.lacks_unpaid_evidence(key)
                && self.state.is_unknown_key(key)?
            {
                self.unpaid_reports.record_expiry(key.clone());
            }
        }
        self.revoker.start_attempts();
        // A newer copy may also have used a key that this store lacks.
        if keys.iter().any(|key| self.is_cancelling(key))
            || (!keys.is_empty()
                && !self.copy_check.is_newest_copy(self.state.header.next_sequence))
        {
            self.start_copy_check();
        }
        Ok(())
    }

    fn request_cancellation(&mut self, keys: &[IdempotencyKey]) {
        for key in keys {
            if self.is_possibly_cancelled(key) {
                self.state.advance_detached(key, PaymentEvent::Unblock);
            }
        }
        let selected = self.select_cancellable_keys(&BTreeSet::from_iter(keys));
        let is_selected = |each: &QueuedPayment| selected.contains(&each.payment.key);
        // No backup has a provisional payment.
        let stored = self.state.queue.get_stored().iter();
        for entry in stored.filter(|each| is_selected(each) && !each.state.is_ending()) {
            self.unpaid_reports.record_cancellation(entry.payment.key.clone());
            if let Some(time) = entry.lifetime.get_expiry().filter(|_| entry.state.is_signed()) {
                self.revocation_delay.record_expiry_time(time);
            }
        }
        self.state.apply_to_selected(usize::MAX, is_selected, &PaymentEvent::RequestCancellation);
    }

    /// Completes the prepared cancellations whose check has ended, and that no caller has completed. It
    /// repeats a check that got no answer.
    pub(super) fn finish_cancellations(&mut self) -> Result<(), WalletError> {
        if self.is_checking_copies() || self.state.queue.get_cancelling_keys().is_empty() {
            return Ok(());
        }
        // No call waits for these payments, so they outlast any failure that leaves their result open.
        if self.is_next_slot_used() || self.is_revoking() {
            self.start_copy_check();
            if self.is_checking_copies() {
                return Ok(());
            }
        }
        match self
            .complete_cancellation(&Vec::from_iter(self.state.queue.get_cancelling_keys().clone()))
        {
            Err(WalletError::Indeterminate(_) | WalletError::CancellationUnconfirmed(_)) => Ok(()),
            result => result,
        }
    }

    /// Ends the unsigned payments with `keys` as [`WalletError::Cancelled`], and frees their keys. A payment that
    /// another copy may have made, by [`Self::get_copy_status`], ends as [`WalletError::Indeterminate`] instead.
    ///
    /// | first case that applies | error |
    /// | --- | --- |
    /// | A payment is final, or may be. The others are cancelled all the same | [`WalletError::AlreadySigned`] |
    /// | A payment is signed or lacks the evidence that it is never made, so the cancellation is only prepared | [`WalletError::CancellationUnconfirmed`] |
    /// | A payment is indeterminate, or this copy is or may be outdated | [`WalletError::Indeterminate`] |
    /// | Another copy or device may have paid an unused key | [`WalletError::UnknownKey`] |
    pub fn cancel_payments(&mut self, keys: &[IdempotencyKey]) -> Result<(), WalletError> {
        let result = self.complete_cancellation(keys);
        for key in keys {
            if !self.is_cancelling(key) {
                self.exported_cancelling_keys.remove(key);
            }
        }
        result
    }

    /// Like [`Self::cancel_payments`], but the application may not learn the result.
    fn complete_cancellation(&mut self, keys: &[IdempotencyKey]) -> Result<(), WalletError> {
        self.request_cancellation(keys);
        let selected = self.select_cancellable_keys(&BTreeSet::from_iter(keys));
        let result = self.end_cancelled_payments(keys, &selected);
        let mut other_keys = keys.iter().filter(|key| !selected.contains(key));
        other_keys.try_for_each(|key| self.check_finished_key(key)).and(result)
    }

    /// Takes a `key` that no cancellable payment has, and fails if its payment is final or may be.
    pub fn check_finished_key(&self, key: &IdempotencyKey) -> Result<(), WalletError> {
        match !self.has_indeterminate_failure(key) && self.state.read_number(key)?.is_some() {
            true => Err(WalletError::AlreadySigned(key.clone())),
            false => Ok(()),
        }
    }

    /// `selected` has those of `keys` that belong to cancellable payments.
    fn end_cancelled_payments(
        &mut self,
        keys: &[IdempotencyKey],
        selected: &BTreeSet<&IdempotencyKey>,
    ) -> Result<(), WalletError> {
        let status = self.get_copy_status();
        let is_signed = (self.iter_unfinished().take(self.count_signed_payments()))
            .any(|payment| selected.contains(&payment.key));
        if is_signed || (status == CopyStatus::Unchecked && !keys.is_empty()) {
            self.prepare_cancellation(keys)?;
            return Err(WalletError::CancellationUnconfirmed(self.get_retry_reason()));
        }
        let is_newest_copy = self.copy_check.is_newest_copy(self.state.header.next_sequence);
        let is_outdated = (status == CopyStatus::UnknownTransfer && !is_newest_copy)
            || self.state.header.needs_restore;
        let is_verified = status == CopyStatus::Verified;
        let waiting_keys = BTreeSet::from_iter(
            selected.iter().copied().filter(|key| is_verified && self.lacks_unpaid_evidence(key)),
        );
        let is_waiting = |each: &QueuedPayment| {
            waiting_keys.contains(&each.payment.key) && !each.state.is_blocked()
        };
        self.state.apply_to_selected(usize::MAX, is_waiting, &PaymentEvent::AwaitEvidence);
        let is_selected = |each: &QueuedPayment| selected.contains(&each.payment.key);
        self.state.apply_to_selected(
            usize::MAX,
            is_selected,
            &PaymentEvent::Cancel { is_verified },
        );
        self.finish_unpaid_reports();
        let is_unconfirmed = |key| {
            self.is_cancelling(key)
                || (is_verified && !selected.contains(key) && self.lacks_cancellation_evidence(key))
        };
        if keys.iter().any(is_unconfirmed) {
            return Err(WalletError::CancellationUnconfirmed(self.get_retry_reason()));
        }
        self.unblock_payments();
        if let Some(key) =
            keys.iter().find(|key| is_outdated || self.has_indeterminate_failure(key))
        {
            return Err(WalletError::Indeterminate(key.clone()));
        }
        let unknown_key =
            self.find_foreign_key(keys.iter().filter(|key| !selected.contains(key)))?;
        unknown_key.map_or(Ok(()), |key| Err(WalletError::UnknownKey(key.clone())))
    }

    /// Returns those of `keys` that belong to unfinished payments whose slot is not used.
    fn select_cancellable_keys<'a>(
        &self,
        keys: &BTreeSet<&'a IdempotencyKey>,
    ) -> BTreeSet<&'a IdempotencyKey> {
        // A repeat that release 0.3.0 has signed belongs to a final payment.
        let is_repeat = |each: &QueuedPayment| {
            each.state.is_signed() && self.state.get_unconfirmed_keys().contains(&each.payment.key)
        };
        (self.state.queue.iter_entries())
            .filter(|each| each.state != PaymentState::Unresolved && !is_repeat(each))
            .filter_map(|each| keys.get(&each.payment.key).copied())
            .chain(keys.iter().copied().filter(|key| self.state.detached.get_entry(key).is_some()))
            .collect()
    }

    /// Returns the first of `keys`, none of which is in the queue, that another copy may have paid.
    fn find_foreign_key<'a>(
        &self,
        keys: impl Iterator<Item = &'a IdempotencyKey>,
    ) -> Result<Option<&'a IdempotencyKey>, WalletError> {
        for key in keys {
            if self.state.may_be_foreign_key(key)? && !self.state.is_expired_key(key)? {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    fn has_indeterminate_failure(&self, key: &IdempotencyKey) -> bool {
        self.state.get_failure(key).is_some_and(|each| {
            matches!(each.cause, FailureCause::Indeterminate | FailureCause::PossibleRepeat)
        })
    }

    /// Returns whether the check that [`Self::prepare_cancellation`] has started is still running.
    pub fn is_checking_copies(&self) -> bool {
        self.copy_check.is_running(self.describe_next_slot())
    }

    pub fn get_copy_status(&self) -> CopyStatus {
        self.copy_check.get_status(self.describe_next_slot())
    }

    /// Like [`Self::start_copy_check`], for a machine that makes no payment and reports none as unpaid. Its checks
    /// close no slot, and so miss a transfer that is still in transit.
    pub fn start_read_only_check(&mut self) {
        self.copy_check.is_read_only = true;
        self.start_copy_check();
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
            has_failed_lookup: self.search.has_failed,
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
            let unpaid_reports = self.unpaid_reports;
            self = Self::open(self.network, self.key, self.state.into_store(), seed)?;
            self.unpaid_reports = unpaid_reports;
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
        // Validators answer no proposal of an address without a credit. At most f have signed a balance, which may be false.
        if self.state.header.proven_balance == Amount::ZERO && self.state.get_pending().is_none() {
            self.preflights.needs_exact_balance = true;
            return self.start_preflight(true, Vec::new());
        }
        // Devices start at round 1, so this ballot preempts none.
        let mut ballot = self.draw_ballot(0);
        let min_nonce = self.copy_check.min_query_nonce;
        if ballot.nonce[..] < min_nonce[..] {
            ballot.nonce[..min_nonce.len()].copy_from_slice(&min_nonce);
        }
        let (slot, terms) = (self.get_next_slot(), ProposalTerms::default());
        let proposal = Proposal { slot, ballot, transfer: None, terms, openings: None };
        self.in_flight = Some(InFlight::QueryProposals(proposal.clone()));
        Action::Propose { proposal, awaits_all: true, expires_at: None }
    }

    /// Only a quorum that grants the query's own ballot proves that no copy has proposed a transfer. Any other
    /// answer may be a replay, and any higher round may have a second phase in transit, so the wallet closes the slot.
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
        self.foreign_proposal = (report.transfer.as_deref())
            .filter(|transfer| self.is_from_other_device(transfer))
            .map(|transfer| Transfer::clone(transfer));
        let other_device_id =
            self.foreign_proposal.as_ref().map(|each| each.compute_id(self.network.get_id()));
        if report.transfer.as_ref().is_some_and(|last| self.is_from_other_copy(last)) {
            self.copy_check.set_status(CopyStatus::UnknownTransfer);
            return Err(RetryReason::CompetingDevice);
        }
        let highest_ballot = report.find_highest_ballot().unwrap_or(proposal.ballot);
        if self.may_have_owning_copy() || (highest_ballot.round > 0 && self.can_check_close_slot())
        {
            self.close_owned_slot();
            return Ok(());
        }
        if highest_ballot.round == 0 && highest_ballot != proposal.ballot {
            let [prefix @ .., _, _, _, _, _, _, _, _] = highest_ballot.nonce;
            self.copy_check.min_query_nonce =
                u64::from_be_bytes(prefix).saturating_add(1).to_be_bytes();
            self.is_slot_unlocked = true;
            return Ok(());
        }
        // Without a closed slot, any accepted transfer can still be chosen, unless a quorum has accepted a higher
        // ballot. So each must be the wallet's open transfer or another device's.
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
        self.copy_check.set_status(if is_verified {
            CopyStatus::Verified
        } else {
            CopyStatus::UnknownTransfer
        });
        is_verified.then_some(()).ok_or(RetryReason::CompetingDevice)
    }
}
