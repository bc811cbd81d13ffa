//! The wallet's rules, as a state machine without network I/O, clock or randomness of its own.
//!
//! Two signed transfers for one slot can lock an account for good. These rules prevent that:
//!
//! - Nothing leaves except from [`WalletMachine::poll`], after its commit. So a transfer is durable
//!   before anyone sees it, and it stays the pending transfer until its slot is provably used.
//! - A transfer is signed only if a proven lower bound of the balance covers it, so the wallet never
//!   has a reason to replace it.
//! - The stores of an account agree on a slot's transfer before any signs it, unless one [owns](SlotAccess) the slot.
//! - After opening, the wallet signs nothing until a preflight or a [`StateQuery`] shows no transfer that
//!   it does not know. Such a transfer proves that this is an outdated copy, which signs nothing
//!   more until it is restored.

mod account_lock;
mod admission;
mod agreement;
#[cfg(feature = "benchmark")]
pub mod benchmark;
mod cancellation;
mod copy_check;
mod devices;
mod expiry;
mod funds;
mod interface;
mod invalid_recipients;
mod key_tag;
mod markers;
mod openings;
mod ownership;
mod pauses;
mod payment_state;
mod preflights;
mod refunds;
mod repeats;
mod results;
mod revocation;
mod revocation_delay;
mod sequence_search;
mod state;
mod state_query;
mod unconfirmed;
mod unpaid_reports;
mod unreported;
mod used_slots;

use std::{collections::BTreeSet, io::ErrorKind, sync::Arc, time::Duration};

use account_lock::ConflictCheck;
pub use account_lock::{Conflict, LockStatus};
use agreement::Agreement;
use copy_check::CopyCheck;
pub use copy_check::CopyStatus;
pub use expiry::run_until_expiry;
use expiry::{ExpiryMargin, WallClock};
use funds::FundsCheck;
pub use funds::{CREDIT_TIMEOUT, LATE_CREDIT_TIMEOUT};
pub use interface::{
    Action, ActionResult, Effects, ExpiryStep, Progress, RestorePolicy, RestoreState, RetryReason,
};
use markers::CancellationRun;
use openings::Recipients;
pub use ownership::SlotAccess;
use pauses::Pauses;
use payment_state::PaymentEvent;
use preflights::PreflightPolicy;
use quorumpay_protocol::{
    Address, Certificate, CertificateFile, Network, Sequence, SignedTransfer, Slot, Transfer,
    message::ReadRequest, preflight::Preflight, proposal::Proposal,
};
use quorumpay_sansio::Backoff;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use revocation::Revoker;
use revocation_delay::RevocationDelay;
use sequence_search::SequenceSearch;
pub use state::{
    KeyOrigin, StoreContents, StoreUpgrade, StoredStatus, import_store, initialize_store,
};
use state::{QueueEnds, State};
pub use state_query::{StateQuery, StateReply, verify_slot_report};
pub use unconfirmed::UnconfirmedPayment;
use unpaid_reports::UnpaidReports;
use used_slots::CertificateSearch;

use crate::{
    AccountKey, IdempotencyKey, Payment, Store, WalletError, limits::MAX_RECEIVED_CERTIFICATES,
};

/// The first grace period of a state query. It doubles after each failure, so that fast Byzantine validators cannot
/// keep slow honest validators from being heard.
const GRACE_PERIOD: Backoff = Backoff::new(Duration::from_millis(100), Duration::MAX);

/// The action that awaits its result.
enum InFlight {
    Sign(Transfer),
    Submit,
    Propose {
        proposal: Proposal,
        awaits_all: bool,
    },
    QueryProposals(Proposal),
    ProposeDecision(Proposal),
    SubmitExpiry(ExpiryStep),
    FetchCertificates,
    Preflight {
        preflight: Preflight,
        queue_ends: QueueEnds,
    },
    QueryState {
        state_query: StateQuery,
        queue_ends: QueueEnds,
    },
    SearchSequence(StateQuery),
    /// `slots` are those of the first `received_count` received certificates, and then that of the
    /// last own one if it is undelivered.
    Deliver {
        slots: Vec<Slot>,
        nonce: [u8; 16],
        received_count: usize,
    },
}

impl InFlight {
    /// Returns whether the action is a state query, or the preflight that replaces it.
    fn is_state_check(&self) -> bool {
        match self {
            Self::Preflight { preflight, .. } => preflight.account.is_some(),
            action => matches!(action, Self::QueryState { .. }),
        }
    }
}

/// One account's wallet. Call [`Self::poll`] after any input and at [`Self::get_next_timeout`].
pub struct WalletMachine<S> {
    network: Arc<Network>,
    key: AccountKey,
    pub(crate) state: State<S>,
    /// The keys whose possible repeat the user has confirmed since the opening.
    confirmed_keys: BTreeSet<IdempotencyKey>,
    /// Whether [`Self::require_confirmations`] was called since the opening.
    has_exported_payments: bool,
    /// The keys that it has listed while they were being cancelled, until a call reports their result.
    exported_cancelling_keys: BTreeSet<IdempotencyKey>,
    /// The last transfer of another device that the check for a newer copy has found accepted.
    foreign_proposal: Option<Transfer>,
    recipients: Recipients,
    nonce_generator: ChaCha20Rng,
    restore: RestoreState,
    in_flight: Option<InFlight>,
    action_start_time: Duration,
    last_build_time: Option<Duration>,
    /// Whether a state query is due, or the preflight that replaces it.
    needs_state_query: bool,
    preflights: PreflightPolicy,
    copy_check: CopyCheck,
    unpaid_reports: UnpaidReports,
    cancellation_run: CancellationRun,
    conflict_check: ConflictCheck,
    funds_check: FundsCheck,
    wall_clock: WallClock,
    expiry_margin: ExpiryMargin,
    /// Whether a state query has found no lock since the last poll.
    is_slot_unlocked: bool,
    is_agreement_required: bool,
    agreement: Agreement,
    pauses: Pauses,
    revoker: Revoker,
    revocation_delay: RevocationDelay,
    /// The account has provably used every earlier sequence.
    proven_sequence: Sequence,
    sequence_search: Option<SequenceSearch>,
    search: CertificateSearch,
    /// A lookup is committed as a whole, so it requests several certificates only after small ones.
    max_lookup_count: usize,
    /// While a transfer stays pending, submissions alternate with state queries, which find the cause.
    is_submission_due: bool,
    /// Whether the transfer's expiry time has moved since the submission in flight began.
    is_submission_outdated: bool,
    /// Another device's locked transfer, which the next submission sends instead of the pending one.
    competing_transfer: Option<SignedTransfer>,
    /// Consecutive failed submissions and state queries.
    failure_count: u32,
    route_failure_count: u64,
    retry_time: Duration,
    delivery_time: Duration,
    /// Whether the last action was a delivery.
    follows_delivery: bool,
    retry_reason: Option<RetryReason>,
}

impl<S: Store> WalletMachine<S> {
    /// Opens a store that [`initialize_store`] has prepared. `seed` is secret, and random for each
    /// opening.
    pub fn open(
        network: Arc<Network>,
        key: impl Into<AccountKey>,
        store: S,
        seed: [u8; 32],
    ) -> Result<Self, WalletError> {
        let (key, state) = (key.into(), State::load(store)?);
        if state.header.address != key.get_address() {
            return Err(WalletError::WrongKey);
        }
        let actual = *network.get_id();
        let expected = state.header.network_id.unwrap_or(actual);
        if expected != actual {
            return Err(WalletError::WrongNetwork { expected, actual });
        }
        let needs_restore = state.header.needs_restore || state.is_restore_unconfirmed;
        let mut machine = Self {
            network,
            key,
            state,
            confirmed_keys: BTreeSet::new(),
            has_exported_payments: false,
            exported_cancelling_keys: BTreeSet::new(),
            foreign_proposal: None,
            recipients: Recipients::default(),
            nonce_generator: ChaCha20Rng::from_seed(seed),
            restore: if needs_restore { RestoreState::Needed } else { RestoreState::NotNeeded },
            in_flight: None,
            action_start_time: Duration::ZERO,
            last_build_time: None,
            needs_state_query: true,
            preflights: PreflightPolicy::default(),
            copy_check: CopyCheck::default(),
            unpaid_reports: UnpaidReports::default(),
            cancellation_run: CancellationRun::default(),
            conflict_check: ConflictCheck::default(),
            funds_check: FundsCheck::default(),
            wall_clock: WallClock::default(),
            expiry_margin: ExpiryMargin::default(),
            is_slot_unlocked: false,
            is_agreement_required: false,
            agreement: Agreement::default(),
            pauses: Pauses::default(),
            revoker: Revoker::default(),
            revocation_delay: RevocationDelay::default(),
            proven_sequence: Sequence::ZERO,
            sequence_search: None,
            search: CertificateSearch::default(),
            max_lookup_count: 1,
            is_submission_due: false,
            is_submission_outdated: false,
            competing_transfer: None,
            failure_count: 0,
            route_failure_count: 0,
            retry_time: Duration::ZERO,
            delivery_time: Duration::ZERO,
            follows_delivery: false,
            retry_reason: None,
        };
        if !machine.state.queue.get_cancelling_keys().is_empty() {
            machine.start_copy_check();
        }
        machine.load_unpaid_reports();
        Ok(machine)
    }

    pub fn get_key(&self) -> &AccountKey {
        &self.key
    }

    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    pub fn get_address(&self) -> Address {
        self.state.header.address
    }

    /// Returns the durable unfinished payments in the order in which they will be made.
    pub fn iter_unfinished(&self) -> impl ExactSizeIterator<Item = &Payment> {
        self.state.queue.get_stored().iter().map(|entry| &entry.payment)
    }

    /// Reads every payment whose key is used, in the order of arrival.
    pub fn iter_payments(&self) -> impl Iterator<Item = Result<Payment, WalletError>> {
        self.state.iter_payments()
    }

    /// Returns the certificate of the account's last final transfer.
    pub fn read_last_certificate(&self) -> Result<Option<Arc<Certificate>>, WalletError> {
        Ok(self.state.get_last_certificate().cloned())
    }

    /// Returns how many actions have ended without a result that validators have
    /// signed. After each, the caller moves to its next route.
    pub fn get_route_failure_count(&self) -> u64 {
        self.route_failure_count
    }

    pub fn get_progress(&self) -> Progress {
        let header = &self.state.header;
        let (query_request_count, answered_query_count) =
            (self.preflights.request_count, self.count_answered_queries());
        Progress {
            next_sequence: header.next_sequence,
            proven_balance: header.proven_balance,
            unfinished_count: self.state.queue.count_unfinished()
                + self.state.detached.count_cancelling(),
            possibly_cancelled_count: self.state.detached.count_blocked(),
            missing_transfer_count: self.state.count_missing_transfers(),
            missing_sequences: self.state.get_missing_sequences().to_vec(),
            undelivered_count: self.get_undelivered_count(),
            undelivered_slots: self.list_undelivered_slots(),
            is_state_queried: self.is_state_query_finished()
                && answered_query_count == query_request_count,
            query_request_count,
            answered_query_count,
            has_unfetched_transfers: self
                .copy_check
                .has_unfetched_transfers(self.describe_next_slot()),
            copy_status: self.get_copy_status(),
            account_lock: self.get_account_lock().cloned(),
            restore: self.restore,
            obstacle: self.get_retry_reason(),
        }
    }

    /// Prefers a cause that the user must remove to that of the last failure.
    fn get_retry_reason(&self) -> Option<RetryReason> {
        if let Some(conflict) = self.get_account_lock().filter(|_| self.restore.is_stopped()) {
            return Some(RetryReason::AccountLocked(conflict.clone().into()));
        }
        if self.needs_restore() && self.state.queue.count_unfinished() > 0 {
            return Some(RetryReason::NeedsRestore);
        }
        if let Some((0, key)) = self.find_unconfirmed_payment() {
            return Some(RetryReason::Unconfirmed(self.describe_unconfirmed(key)));
        }
        match (self.retry_reason.clone(), self.state.get_pending()) {
            (None, _) if self.state.queue.count_unfinished() == 0 => {
                let count = self.state.detached.count_blocked();
                (count > 0).then_some(RetryReason::PossiblyCancelled(count))
            }
            (None, _) if self.funds_check.is_awaiting_late_credit() => {
                Some(RetryReason::LateCredit)
            }
            (None, _) => {
                (self.state.queue.count_blocked() > 0).then_some(RetryReason::MissingHistory)
            }
            (Some(cause), _) if self.search.has_failed => {
                let sequence = self.state.header.next_sequence;
                Some(RetryReason::MissingCertificate { sequence, cause: cause.into() })
            }
            (Some(_), Some(pending)) if pending.transfer.has_invalid_recipient() => {
                Some(RetryReason::InvalidRecipient)
            }
            (retry_reason, _) => retry_reason,
        }
    }

    /// A wallet that is not known to be outdated accepts payments while a restore runs.
    fn needs_restore(&self) -> bool {
        self.state.header.needs_restore || self.restore.is_stopped()
    }

    /// Keeps the certificate of a payment to this account, and hands it to the validators until a
    /// quorum has applied it. That makes the credit spendable even if the payer has vanished.
    pub fn receive_certificate(
        &mut self,
        certificate: impl Into<CertificateFile>,
    ) -> Result<(), WalletError> {
        let (certificate, received) = (certificate.into(), self.state.get_received());
        certificate.verify(&self.network)?;
        if certificate.iter_outputs().all(|(_, output)| output.recipient != self.get_address()) {
            return Err(WalletError::NotRecipient);
        }
        // Validators apply a whole transfer even without a lock, so one output is no substitute for it.
        let is_whole = |file: &CertificateFile| matches!(file, CertificateFile::Transfer(_));
        let mut others = received.iter().filter(|other| other.get_slot() == certificate.get_slot());
        if others.all(|other| is_whole(&certificate) && !is_whole(other)) {
            if received.len() == MAX_RECEIVED_CERTIFICATES {
                return Err(WalletError::TooManyCertificates);
            }
            self.state.update_received(|received| received.push(certificate));
        }
        self.request_delivery();
        Ok(())
    }

    /// Delivers the unacknowledged certificates without the usual delay.
    pub fn request_delivery(&mut self) {
        self.delivery_time = Duration::ZERO;
    }

    /// Finds the account's sequence and completes its pending transfer. The wallet signs nothing until
    /// the validators that `policy` requires have answered.
    pub fn request_restore(&mut self, policy: RestorePolicy) {
        self.restore = RestoreState::Running(policy);
        self.agreement.restart_search();
        self.request_state_query();
        self.start_query_requests();
    }

    /// Continues after [`RestoreState::Unconfirmed`] as if no restore had been requested, unless that has found the
    /// store outdated. The caller must know by other means that the store has never gone back.
    pub fn withdraw_restore(&mut self) {
        if !self.state.header.needs_restore {
            (self.restore, self.state.is_restore_unconfirmed) = (RestoreState::NotNeeded, false);
            self.request_state_query();
        }
    }

    /// Makes all changes durable, without starting an action.
    pub fn commit_changes(&mut self) -> Result<(), WalletError> {
        if !self.state.queue.get_stored().is_empty() {
            self.activate_unused_store();
        }
        self.update_backup_differences();
        if self.state.queue.count_unfinished() == 0 {
            self.expiry_margin.record_empty_queue();
            self.revocation_delay = RevocationDelay::default();
        }
        self.state.bind_network(*self.network.get_id());
        self.state.commit()
    }

    /// Chooses the next action, commits all changes, and only then returns the outputs. After an
    /// error, the caller drops the machine and opens the store again.
    pub fn poll(&mut self, now: Duration) -> Result<Effects, WalletError> {
        self.end_overdue_payments(now);
        self.expire_payments(now);
        self.revoke_cancelled_payments(now);
        self.finish_cancellations()?;
        self.finish_unpaid_reports();
        self.request_unpaid_evidence(now);
        self.abandon_revoked_action();
        self.refresh_pauses(now);
        // `accept_missing_history` can close a used slot while a proposal or a signature for it is in flight.
        let may_sign = self.state.get_pending().is_none()
            && !self.restore.is_stopped()
            && !self.state.is_revoked()
            && !self.is_next_slot_used();
        self.agreement.discard_outdated_progress(self.state.header.next_sequence, may_sign);
        self.advance_query_requests();
        let is_due = self.get_next_action_time().is_some_and(|time| time <= now);
        let start_action = || match self.is_revoking() {
            true => Ok(self.start_revocation_action(now)),
            false => self.start_action(now),
        };
        let action = match is_due.then(start_action).transpose() {
            // The action stays due, and the caller polls again when its store has the entry.
            Err(WalletError::Io(error)) if error.kind() == ErrorKind::WouldBlock => None,
            action => action?,
        };
        if self.state.get_pending().is_some() || self.state.queue.count_unfinished() == 0 {
            self.recipients.discard_reads();
        }
        self.is_slot_unlocked = false;
        debug_assert!(
            matches!(self.in_flight, Some(InFlight::Sign(_)))
                || self.count_signed_payments() == self.state.count_open_payments(),
            "the signed payments differ from those of the open transfer"
        );
        self.commit_changes()?;
        let results = (std::mem::take(&mut self.state.results).into_iter())
            .map(|(key, result)| (key, result.map_err(|error| self.explain_error(error))));
        Ok(Effects { action, results: results.collect() })
    }

    /// Returns the time at which [`Self::poll`] will have an effect without further input.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.get_next_action_time()
            .into_iter()
            .chain(self.state.queue.get_provisional().get_next_deadline())
            .chain(self.get_next_expiry_time())
            .min()
    }

    fn get_next_action_time(&self) -> Option<Duration> {
        let delivery_time = (self.get_undelivered_count() > 0).then_some(self.delivery_time);
        let times = self.has_work().then(|| self.get_work_time()).into_iter().chain(delivery_time);
        times.min().filter(|_| self.in_flight.is_none())
    }

    /// Returns whether the wallet needs an action other than a delivery.
    fn has_work(&self) -> bool {
        match self.restore {
            RestoreState::NotNeeded => {
                self.needs_state_query
                    || self.is_checking_copies()
                    || self.state.is_revoked()
                    || self.agreement.has_step()
                    || !self.preflights.unprepared.is_empty()
                    || self.preflights.has_waiting_requests()
                    || self.iter_next_outputs().next().is_some()
            }
            RestoreState::Running(_) => true,
            RestoreState::Needed | RestoreState::Unconfirmed { .. } => {
                self.is_checking_copies() || self.is_revoking()
            }
        }
    }

    fn is_queue_blocked(&self) -> bool {
        self.restore != RestoreState::NotNeeded || self.state.queue.count_blocked() > 0
    }

    fn list_undelivered_slots(&self) -> Vec<Slot> {
        let last =
            self.state.get_last_certificate().filter(|_| self.state.header.is_last_undelivered);
        let received = self.state.get_received().iter().map(|each| *each.get_slot());
        received.chain(last.map(|last| *last.transfer.get_slot())).collect()
    }

    fn get_undelivered_count(&self) -> usize {
        self.state.get_received().len() + usize::from(self.state.header.is_last_undelivered)
    }

    /// Returns how many payments of the queue are proposed, pending or being signed.
    pub fn count_signed_payments(&self) -> usize {
        self.state.queue.count_signed()
    }

    fn get_next_slot(&self) -> Slot {
        Slot { sender: self.get_address(), sequence: self.state.header.next_sequence }
    }

    fn start_action(&mut self, now: Duration) -> Result<Action, WalletError> {
        self.action_start_time = now;
        self.unpaid_reports.record_action();
        // A delivery would outdate the state query that has just permitted a submission.
        let is_urgent = self.is_submission_due
            && self.state.get_pending().is_some()
            && self.needs_query_to_submit()
            && !self.restore.is_stopped()
            && self.retry_time <= now;
        // Deliveries alternate with other actions, so that arriving certificates stop no payment.
        let can_sign =
            (self.is_slot_unlocked && !self.needs_state_query) || self.agreement.has_step();
        let is_postponed = (self.follows_delivery || can_sign || self.is_delivery_implied())
            && self.has_work()
            && self.retry_time <= now;
        let is_due = self.get_undelivered_count() > 0 && self.delivery_time <= now;
        self.follows_delivery = is_due && !is_urgent && !is_postponed;
        if self.follows_delivery {
            return Ok(self.start_delivery());
        }
        if self.is_checking_copies() {
            return Ok(self.start_copy_check_action(now));
        }
        if self.is_transfer_unconfirmed() {
            return Ok(self.start_state_query());
        }
        if let Some(signed) = self.take_contested_transfer() {
            return Ok(self.start_submission(signed));
        }
        if self.state.get_pending().is_none() && !self.needs_state_query {
            self.refuse_invalid_recipients();
        }
        if self.state.get_pending().is_none()
            && (!self.needs_state_query || self.can_preflight_slot())
        {
            let recipients = self.select_unread_recipients()?;
            if !recipients.is_empty() {
                return Ok(self.start_recipient_preflight(recipients));
            }
        }
        let action = if self.state.get_pending().is_some() {
            None
        } else if self.needs_agreement() {
            self.advance_agreement(now)?
        } else if self.is_state_current()
            && let Some(transfer) = self.build_funded_transfer()?
        {
            self.sign_transfer(transfer)
        } else {
            None
        };
        let action = action.or_else(|| self.start_credit_check(now));
        Ok(action.unwrap_or_else(|| self.start_slot_request()))
    }

    /// Returns the submission, lookup, preflight or state query that is due for the next slot.
    fn start_slot_request(&mut self) -> Action {
        let competing_transfer = self.competing_transfer.take();
        match self.state.get_pending().filter(|_| self.is_submission_due) {
            Some(transfer) => {
                self.start_submission(competing_transfer.unwrap_or_else(|| transfer.clone()))
            }
            None if self.is_next_slot_used() && self.needs_each_certificate() => {
                self.start_lookup()
            }
            None if self.can_preflight_slot() => self.start_preflight(true, Vec::new()),
            None => self.start_state_query(),
        }
    }

    fn start_submission(&mut self, signed: SignedTransfer) -> Action {
        self.in_flight = Some(InFlight::Submit);
        Action::Submit(signed, self.find_transfer_expiry())
    }

    /// Returns the action for an external signer. No other code has a transfer signed.
    fn sign_transfer(&mut self, transfer: Transfer) -> Option<Action> {
        let AccountKey::Local(key) = &self.key else {
            let id = transfer.compute_id(self.network.get_id());
            self.in_flight = Some(InFlight::Sign(transfer));
            return Some(Action::Sign(id));
        };
        self.state.set_pending(transfer.sign(self.network.get_id(), key));
        self.state.apply_to_signed(&PaymentEvent::Sign);
        self.is_submission_due = true;
        None
    }

    /// Selects the longest prefix of the queue that the proven balance covers, and returns its transfer.
    fn build_funded_transfer(&mut self) -> Result<Option<Transfer>, WalletError> {
        let (mut outputs, fee) = self.select_funded_outputs()?;
        Ok((!outputs.is_empty()).then(|| {
            self.unpaid_reports.record_built_transfer();
            let payment_count = outputs.len();
            outputs.extend(fee);
            let random_bytes = self.draw_random_bytes(payment_count, &outputs);
            let transfer = Transfer::new_randomized(self.get_next_slot(), outputs, random_bytes)
                .expect("queued amounts are positive, and their sum is at most the balance");
            let payment_count = self.state.count_payments(&transfer);
            self.state.apply_to_leading(payment_count, |_| PaymentEvent::Select);
            transfer
        }))
    }

    fn start_state_query(&mut self) -> Action {
        let searched_slot = self.get_searched_slot();
        let grace_period = match self.restore {
            RestoreState::Running(_) if searched_slot.is_none() => Duration::MAX,
            _ => GRACE_PERIOD.get_delay(self.failure_count),
        };
        let slot = searched_slot.unwrap_or(self.get_next_slot());
        let read =
            ReadRequest { nonce: self.nonce_generator.random(), addresses: vec![slot.sender] };
        let state_query = StateQuery { read, slot, grace_period };
        let queue_ends = self.state.get_queue_ends();
        self.in_flight = Some(match searched_slot {
            Some(_) => InFlight::SearchSequence(state_query.clone()),
            None => InFlight::QueryState { state_query: state_query.clone(), queue_ends },
        });
        self.needs_state_query = searched_slot.is_some();
        Action::QueryState(state_query)
    }

    fn start_delivery(&mut self) -> Action {
        let mut certificates = self.state.get_received().to_vec();
        let received_count = certificates.len();
        if self.state.header.is_last_undelivered {
            certificates
                .extend(self.state.get_last_certificate().map(|last| (**last).clone().into()));
        }
        let slots = self.list_undelivered_slots();
        let nonce = self.nonce_generator.random();
        self.in_flight = Some(InFlight::Deliver { slots, nonce, received_count });
        Action::Deliver { certificates, nonce }
    }
}
