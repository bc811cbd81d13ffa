//! The wallet's durable state in a [`Store`].
//!
//! Changes are staged in memory until [`State::commit`], so one commit covers a certificate, the
//! payments that arrived meanwhile and the next signed transfer. Opening reads only the unfinished
//! and the failed payments, whatever the length of the history.

mod backups;
mod detached;
mod expiries;
mod failures;
mod foreign_transfers;
mod key_tags;
mod layout;
mod migrations;
mod provisional;
mod queue;
mod refunds;
mod unconfirmed_keys;

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::Range,
    sync::Arc,
};

use backups::BackupDifferences;
use borsh::{BorshDeserialize, BorshSerialize};
use detached::DetachedPayments;
use expiries::{EXPIRED_NUMBER, StoredRevocation};
use failures::Failures;
use layout::{StagedValues, StoreKey};
pub use migrations::{StoreContents, StoreUpgrade, import_store};
use queue::PaymentQueue;
pub(super) use queue::QueueEnds;
use quorumpay_protocol::{
    Address, Amount, Certificate, CertificateFile, NetworkId, Sequence, SignedTransfer, Transfer,
    TransferId, codec, proposal::get_device_number,
};

use super::{
    devices::Device, key_tag::KeyTag, markers::DecisionTag, ownership::CLAIM_THRESHOLD,
    payment_state::PaymentEvent,
};
use crate::{Conflict, Fence, IdempotencyKey, Payment, PaymentStatus, Receipt, Store, WalletError};

/// Each version adds keys that an earlier release must not ignore.
const FORMAT_VERSION: u32 = 3;
/// Replaces [`FORMAT_VERSION`] with the first expiry time or revocation.
const EXPIRY_VERSION: u32 = 4;
/// Replaces either while a payment is [`detached`]. Release 0.5.0 would take its key for unused.
const DETACHED_VERSION: u32 = 5;

/// Thousands of payments can share one certificate.
type CertificateCache = BTreeMap<Sequence, (TransferId, Arc<Certificate>)>;

/// The stored form of what keeps a wallet from signing although it has not proved to be outdated.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Restrictions {
    /// The number of leading payments that are blocked.
    blocked_count: usize,
    blocking_sequence: Sequence,
    is_restore_unconfirmed: bool,
    /// The number of leading payments that are unresolved.
    unresolved_count: usize,
}

/// A transfer that the wallet signed for a slot whose outcome is unknown.
#[derive(BorshSerialize, BorshDeserialize)]
struct Unresolved {
    transfer_id: TransferId,
    first_number: u64,
    payments: Vec<Payment>,
}

/// A [`PaymentStatus`] as the store has it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StoredStatus {
    Unfinished,
    Final {
        sequence: Sequence,
        output_index: u16,
    },
    Indeterminate,
    /// Unfinished, and never signed again: it is being cancelled.
    Cancelling,
    /// Unfinished, with an expiry time.
    Expiring {
        expires_at_ms: u64,
    },
    /// `Cancelling` because it has expired. The certificate with `sequence` has closed its slot.
    Overdue {
        expires_at_ms: u64,
        sequence: Option<Sequence>,
    },
}

/// Whether a key can have signed a transfer before its wallet was created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyOrigin {
    /// The key has never signed, and no other store has this origin for it. The store owns the first slot.
    Generated,
    /// The wallet signs nothing until it is restored.
    Imported,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    pub address: Address,
    /// Set with the first state that depends on it, because a treasury's wallet is older than its network.
    pub network_id: Option<NetworkId>,
    /// Only a certificate, or the signed reads of f + 1 validators, advance it.
    pub next_sequence: Sequence,
    /// A lower bound of the balance at `next_sequence`.
    pub proven_balance: Amount,
    /// Whether the last certificate awaits acknowledgment. Earlier ones need none: the quorum that
    /// voted for a transfer had applied its predecessor.
    pub is_last_undelivered: bool,
    /// While it is set, the queue is empty and the wallet signs nothing.
    pub needs_restore: bool,
    queue_start: u64,
    queue_end: u64,
}

/// Writes the state of a new wallet for `address` to an empty `store`.
pub fn initialize_store(
    store: &mut impl Store,
    address: Address,
    origin: KeyOrigin,
) -> Result<(), WalletError> {
    let header = Header {
        address,
        network_id: None,
        next_sequence: Sequence::ZERO,
        proven_balance: Amount::ZERO,
        is_last_undelivered: false,
        needs_restore: origin == KeyOrigin::Imported,
        queue_start: 0,
        queue_end: 0,
    };
    let mut values = StagedValues::default();
    values.write(StoreKey::Version, &FORMAT_VERSION);
    values.write(StoreKey::Header, &header);
    if origin == KeyOrigin::Generated {
        values.write(StoreKey::OwnTransferCount, &CLAIM_THRESHOLD);
    }
    let identity = store.get_identity();
    if identity != Some(Vec::new()) {
        values.write(StoreKey::Identity, &identity);
    }
    Ok(store.commit_batch(&values.0)?)
}

pub(crate) struct State<S> {
    pub header: Header,
    committed_header: Header,
    /// The first sequence of a missing transfer that may have made a blocked payment.
    pub blocking_sequence: Sequence,
    /// The last restore heard only a quorum, and the user has not confirmed that.
    pub is_restore_unconfirmed: bool,
    committed_restrictions: Restrictions,
    pub backups: BackupDifferences,
    committed_backups: BackupDifferences,
    /// The identity to store as [`StoreKey::QueueIdentity`], and whether the store has another.
    new_queue_identity: Option<(Vec<u8>, bool)>,
    has_queue_identity: bool,
    unreported: Vec<IdempotencyKey>,
    failures: Failures,
    /// The unfinished payments. If `pending` exists, its outputs are the first of them.
    pub queue: PaymentQueue,
    pub detached: DetachedPayments,
    /// The results of the payments that have finished since the last poll.
    pub results: Vec<(IdempotencyKey, Result<Receipt, WalletError>)>,
    unconfirmed_keys: Option<BTreeSet<IdempotencyKey>>,
    pending: Option<SignedTransfer>,
    /// Its outputs are the first unfinished payments, even if `pending` is another device's transfer.
    proposal: Option<Transfer>,
    revocation: Option<StoredRevocation>,
    decision_tag: Option<DecisionTag>,
    /// `None` also if the last slot closed without one.
    last_certificate: Option<Arc<Certificate>>,
    device: Option<Device>,
    is_number_automatic: bool,
    requested_device: Option<u8>,
    own_transfer_count: u8,
    /// Whether `own_transfer_count` is this store's, and not that of one from which it was copied.
    is_original: bool,
    tag_prefix_lengths: BTreeSet<u8>,
    min_pause_sequences: BTreeMap<u8, Sequence>,
    account_lock: Option<Conflict>,
    fencing_token: Option<u64>,
    received: Vec<CertificateFile>,
    missing_sequences: Vec<Range<u64>>,
    foreign_revision: u64,
    foreign_refund_count: u64,
    pub recent_payments: Vec<(Address, Amount)>,
    staged: StagedValues,
    store: S,
    /// After a failed commit the store may or may not hold the staged values.
    has_failed: bool,
}

impl<S: Store> State<S> {
    pub fn load(store: S) -> Result<Self, WalletError> {
        let mut staged = StagedValues::default();
        if let Some(mut upgrade) = StoreUpgrade::new(&store)? {
            while upgrade.read_batch(&store)? {}
            staged.0 = upgrade.into_changes();
        }
        let restrictions: Restrictions =
            staged.read(&store, StoreKey::Restrictions)?.unwrap_or_default();
        let header: Header = staged.read_required(&store, StoreKey::Header)?;
        let transfers: Vec<_> = staged.read(&store, StoreKey::Received)?.unwrap_or_default();
        let payments: Vec<_> = staged.read(&store, StoreKey::ReceivedPayments)?.unwrap_or_default();
        let transfers = transfers.into_iter().map(CertificateFile::Transfer);
        let last_key = StoreKey::Certificate(header.next_sequence.0.wrapping_sub(1).to_be_bytes());
        let last: Option<(TransferId, _)> = match header.is_last_undelivered {
            true => Some(staged.read_required(&store, last_key)?),
            false => staged.read(&store, last_key)?,
        };
        let identity = staged.read(&store, StoreKey::Identity)?.unwrap_or(Some(Vec::new()));
        let mut state = Self {
            is_original: identity.is_some() && identity == store.get_identity(),
            requested_device: staged.read(&store, StoreKey::RequestedDevice)?,
            committed_header: header.clone(),
            header,
            blocking_sequence: restrictions.blocking_sequence,
            is_restore_unconfirmed: restrictions.is_restore_unconfirmed,
            committed_restrictions: restrictions,
            unreported: staged.read(&store, StoreKey::Unreported)?.unwrap_or_default(),
            backups: BackupDifferences::default(),
            committed_backups: BackupDifferences::default(),
            new_queue_identity: None,
            has_queue_identity: false,
            failures: Failures::default(),
            queue: PaymentQueue::default(),
            detached: DetachedPayments::default(),
            results: Vec::new(),
            unconfirmed_keys: staged.read(&store, StoreKey::UnconfirmedKeys)?,
            pending: staged.read(&store, StoreKey::Pending)?,
            proposal: staged.read(&store, StoreKey::Proposal)?,
            revocation: staged.read(&store, StoreKey::Revocation)?,
            decision_tag: None,
            last_certificate: last.map(|(_, certificate)| certificate),
            device: staged.read(&store, StoreKey::Device)?,
            is_number_automatic: staged.read(&store, StoreKey::IsNumberAutomatic)?.unwrap_or(false),
            own_transfer_count: (staged.read(&store, StoreKey::OwnTransferCount)?)
                .map_or(0, |count: u8| count.min(CLAIM_THRESHOLD)),
            tag_prefix_lengths: staged
                .read(&store, StoreKey::TagPrefixLengths)?
                .unwrap_or_default(),
            min_pause_sequences: (staged.read(&store, StoreKey::MinPauseSequences)?)
                .unwrap_or_default(),
            account_lock: staged.read(&store, StoreKey::AccountLock)?,
            fencing_token: staged.read(&store, StoreKey::FencingToken)?,
            received: transfers.chain(payments.into_iter().map(CertificateFile::Payment)).collect(),
            missing_sequences: staged.read(&store, StoreKey::MissingSequences)?.unwrap_or_default(),
            foreign_revision: staged.read(&store, StoreKey::ForeignRevision)?.unwrap_or_default(),
            foreign_refund_count: staged.read(&store, StoreKey::ForeignRefundCount)?.unwrap_or(0),
            recent_payments: staged.read(&store, StoreKey::RecentPayments)?.unwrap_or_default(),
            staged,
            store,
            has_failed: false,
        };
        let missing_count = (state.missing_sequences.iter())
            .try_fold(0u64, |sum, range| sum.checked_add(range.end.checked_sub(range.start)?));
        if missing_count.is_none_or(|count| count > state.header.next_sequence.0) {
            return Err(WalletError::Corrupt("its ranges of missing sequences are invalid".into()));
        }
        if state.is_revoked() {
            state.decision_tag = state.staged.read(&state.store, StoreKey::DecisionTag)?;
        }
        state.load_queue()?;
        state.load_detached()?;
        state.load_backups()?;
        state.load_failures()?;
        state.finish_payment_taken_for_fee()?;
        state.load_signed_states()?;
        Ok(state)
    }

    /// Stores `network_id` with the next commit, unless all of its changes hold on any network.
    pub fn bind_network(&mut self, network_id: NetworkId) {
        if self.header.network_id.is_none() {
            let portable_keys = [
                StoreKey::Version,
                StoreKey::MissingSequences,
                StoreKey::Unreported,
                StoreKey::Device,
                StoreKey::IsNumberAutomatic,
                StoreKey::RequestedDevice,
            ]
            .map(|key| codec::encode(&key));
            let has_changed = self.header != self.committed_header
                || self.staged.0.keys().any(|key| !portable_keys.contains(key));
            self.header.network_id = has_changed.then_some(network_id);
        }
    }

    /// Makes every change durable. After one failure, it always fails.
    pub fn commit(&mut self) -> Result<(), WalletError> {
        if self.has_failed {
            return Err(WalletError::Stopped);
        }
        self.remove_finished_unconfirmed_keys();
        if self.header != self.committed_header {
            self.staged.write(StoreKey::Header, &self.header);
            self.committed_header = self.header.clone();
        }
        let restrictions = Restrictions {
            blocked_count: self.queue.count_blocked(),
            blocking_sequence: self.blocking_sequence,
            is_restore_unconfirmed: self.is_restore_unconfirmed,
            unresolved_count: self.queue.count_unresolved(),
        };
        if std::mem::replace(&mut self.committed_restrictions, restrictions) != restrictions {
            self.staged.write(StoreKey::Restrictions, &restrictions);
        }
        self.stage_backups();
        if self.staged.0.is_empty() {
            return Ok(());
        }
        let next_token = self.fencing_token.map_or(1, |token| token.wrapping_add(1));
        self.staged.write(StoreKey::FencingToken, &next_token);
        let token = self.fencing_token.replace(next_token).map(|token| codec::encode(&token));
        let fence = Fence { key: &codec::encode(&StoreKey::FencingToken), token: token.as_deref() };
        let result = self.store.commit_fenced_batch(&std::mem::take(&mut self.staged.0), fence);
        self.has_failed = !matches!(result, Ok(true));
        result?.then_some(()).ok_or(WalletError::Fenced)
    }

    /// Discards the staged changes.
    pub fn into_store(self) -> S {
        self.store
    }

    pub fn get_unreported(&self) -> &[IdempotencyKey] {
        &self.unreported
    }

    pub fn set_unreported(&mut self, keys: Vec<IdempotencyKey>) {
        if keys != self.unreported {
            self.staged.write(StoreKey::Unreported, &keys);
            self.unreported = keys;
        }
    }

    /// Returns the number of the payment with `key`, if the key is used and has not expired.
    pub fn read_number(&self, key: &IdempotencyKey) -> Result<Option<u64>, WalletError> {
        Ok(self.read_stored_number(key)?.filter(|number| *number != EXPIRED_NUMBER))
    }

    /// Returns whether the payment with `key` has ended as expired.
    pub fn is_expired_key(&self, key: &IdempotencyKey) -> Result<bool, WalletError> {
        Ok(self.read_stored_number(key)? == Some(EXPIRED_NUMBER))
    }

    fn read_stored_number(&self, key: &IdempotencyKey) -> Result<Option<u64>, WalletError> {
        self.staged.read(&self.store, StoreKey::Number(key))
    }

    /// Reads or announces the entries that admitting `payment` needs, as far as the store has them.
    pub fn prefetch_payment(&self, payment: &Payment) {
        self.prefetch_value(StoreKey::ForeignOutput(&payment.output));
        self.prefetch_refunds(&payment.output.memo);
        for tag in self.iter_tags(&payment.key) {
            self.prefetch_value(StoreKey::TaggedOutput(tag, &payment.output));
        }
        self.build_recipient_key(payment).into_iter().for_each(|key| self.prefetch_value(key));
        self.prefetch_account(&payment.output.recipient);
        self.prefetch_status(payment);
    }

    fn prefetch_status(&self, payment: &Payment) {
        if let Ok(true) = self.is_expired_key(&payment.key) {
            drop(self.read_expired_status(payment, &mut CertificateCache::new()));
        } else if let Ok(Some(number)) = self.read_number(&payment.key)
            && let Ok((_, StoredStatus::Final { sequence, .. })) = self.read_payment(number)
        {
            self.prefetch_value(StoreKey::Certificate(sequence.0.to_be_bytes()));
        }
    }

    pub fn prefetch_account(&self, address: &Address) {
        self.prefetch_value(StoreKey::ExistingAccount(address));
    }

    /// Announces the entries that cancelling `key` reads.
    pub fn prefetch_number(&self, key: &IdempotencyKey) {
        self.prefetch_value(StoreKey::Number(key));
        self.prefetch_value(StoreKey::Cancellation(key));
        self.prefetch_value(StoreKey::CancellationSequence(key));
        for tag in self.iter_tags(key) {
            self.prefetch_value(StoreKey::TagSequence(tag));
        }
    }

    pub fn prefetch_unresolved(&self, sequence: Sequence) {
        self.prefetch_value(StoreKey::Unresolved(sequence.0.to_be_bytes()));
    }

    fn prefetch_value(&self, key: StoreKey) {
        self.store.prefetch_value(&codec::encode(&key));
    }

    /// Returns the status of each payment, or an error if its key has another output.
    pub fn read_statuses(&self, payments: &[Payment]) -> Result<Vec<PaymentStatus>, WalletError> {
        let cache = &mut CertificateCache::new();
        let read_status = |payment: &Payment| {
            let number = match self.read_stored_number(&payment.key)? {
                None => return Ok(PaymentStatus::Absent),
                Some(EXPIRED_NUMBER) => return self.read_expired_status(payment, cache),
                Some(number) => number,
            };
            Ok(match self.read_payment(number)? {
                (stored, _) if stored != *payment => Err(WalletError::KeyConflict(stored.key))?,
                _ if number >= self.header.queue_end => Err(WalletError::Fenced)?,
                (
                    _,
                    StoredStatus::Unfinished
                    | StoredStatus::Cancelling
                    | StoredStatus::Expiring { .. }
                    | StoredStatus::Overdue { .. },
                ) => PaymentStatus::Unfinished,
                (_, StoredStatus::Indeterminate) => PaymentStatus::Indeterminate,
                (_, StoredStatus::Final { sequence, output_index }) => {
                    let (transfer_id, certificate) =
                        self.read_shared_certificate(sequence, cache)?;
                    let output_index = output_index.into();
                    PaymentStatus::Final(Receipt { transfer_id, output_index, certificate })
                }
            })
        };
        payments.iter().map(read_status).collect()
    }

    /// Skips the numbers of refused payments.
    pub fn iter_payments(&self) -> impl Iterator<Item = Result<Payment, WalletError>> {
        let keys = (0..self.header.queue_end).map(|number| StoreKey::Payment(number.to_be_bytes()));
        let entries = keys.filter_map(|key| self.staged.read(&self.store, key).transpose());
        let detached = self.detached.select_entries(|_| true).into_iter();
        (entries.map(|entry| entry.map(|(payment, _): (_, StoredStatus)| payment)))
            .chain(detached.map(|entry| Ok(entry.payment.clone())))
    }

    pub fn read_payment(&self, number: u64) -> Result<(Payment, StoredStatus), WalletError> {
        self.staged.read_required(&self.store, StoreKey::Payment(number.to_be_bytes()))
    }

    fn read_shared_certificate(
        &self,
        sequence: Sequence,
        cache: &mut CertificateCache,
    ) -> Result<(TransferId, Arc<Certificate>), WalletError> {
        let key = StoreKey::Certificate(sequence.0.to_be_bytes());
        Ok(match cache.entry(sequence) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.staged.read_required(&self.store, key)?),
        }
        .clone())
    }

    pub fn get_last_certificate(&self) -> Option<&Arc<Certificate>> {
        self.last_certificate.as_ref()
    }

    pub fn write_certificate(&mut self, transfer_id: TransferId, certificate: &Certificate) {
        let key = StoreKey::Certificate(certificate.transfer.get_slot().sequence.0.to_be_bytes());
        self.staged.write(key, &(transfer_id, certificate));
    }

    /// Stores a verified certificate of this account, which closes its slot and all earlier ones.
    pub fn record_certificate(&mut self, transfer_id: TransferId, certificate: &Arc<Certificate>) {
        self.skip_to_sequence(certificate.transfer.get_slot().sequence);
        self.write_certificate(transfer_id, certificate);
        self.header.next_sequence += 1;
        (self.last_certificate, self.header.is_last_undelivered) =
            (Some(certificate.clone()), true);
    }

    /// Stores a verified certificate of this account if it is the missing last one, which shows whether the next
    /// slot is shared.
    pub fn import_last_certificate(&mut self, transfer_id: TransferId, certificate: &Certificate) {
        let is_last = certificate.transfer.get_slot().sequence + 1 == self.header.next_sequence;
        if is_last && self.last_certificate.is_none() {
            self.write_certificate(transfer_id, certificate);
            self.last_certificate = Some(certificate.clone().into());
        }
    }

    /// Drops the pending transfer, and closes the slots before `sequence` without their certificates.
    pub fn skip_to_sequence(&mut self, sequence: Sequence) {
        let skipped = self.header.next_sequence.0..sequence.0;
        if !skipped.is_empty() {
            self.update_missing_sequences(|missing| missing.push(skipped));
            self.set_own_transfer_count(0);
        }
        self.remove_pending();
        self.set_proposal(None);
        if self.revocation.take().is_some() {
            self.staged.remove(StoreKey::Revocation);
            self.set_decision_tag(None);
        }
        self.last_certificate = None;
        (self.header.next_sequence, self.header.is_last_undelivered) = (sequence, false);
    }

    /// Remembers the open transfer and its payments.
    pub fn record_unresolved(&mut self, network_id: &NetworkId) {
        let payment_count = self.queue.count_signed();
        self.close_gaps(payment_count);
        let Some(transfer) = self.get_open_transfer().filter(|_| payment_count > 0) else {
            return;
        };
        let unresolved = Unresolved {
            transfer_id: transfer.compute_id(network_id),
            first_number: self.header.queue_start,
            payments: self.queue.iter_payments().take(payment_count).cloned().collect(),
        };
        self.staged
            .write(StoreKey::Unresolved(self.header.next_sequence.0.to_be_bytes()), &unresolved);
    }

    /// Returns whether the verified `certificate` is that of an unresolved transfer, whose payments
    /// then become final. If `is_from_other_device`, nobody has made them, and their keys become free.
    pub fn resolve_transfer(
        &mut self,
        transfer_id: TransferId,
        certificate: &Certificate,
        is_from_other_device: bool,
    ) -> Result<bool, WalletError> {
        let sequence = certificate.transfer.get_slot().sequence;
        let get_key = || StoreKey::Unresolved(sequence.0.to_be_bytes());
        let Some(own) = self.staged.read::<Unresolved>(&self.store, get_key())? else {
            return Ok(false);
        };
        if own.transfer_id != transfer_id {
            if is_from_other_device {
                self.staged.remove(get_key());
                for (number, payment) in (own.first_number..).zip(&own.payments) {
                    self.remove_record(number, &payment.key);
                }
            }
            return Ok(false);
        }
        self.write_certificate(transfer_id, certificate);
        for (output_index, payment) in (0..).zip(own.payments) {
            self.remove_failure(&payment.key);
            let key = StoreKey::Payment((own.first_number + u64::from(output_index)).to_be_bytes());
            self.staged.write(key, &(payment, StoredStatus::Final { sequence, output_index }));
        }
        Ok(true)
    }

    pub fn record_existing_account(&mut self, address: &Address) {
        self.staged.write(StoreKey::ExistingAccount(address), &true);
    }

    pub fn is_existing_account(&self, address: &Address) -> Result<bool, WalletError> {
        Ok(self.staged.read(&self.store, StoreKey::ExistingAccount(address))?.unwrap_or(false))
    }

    /// Returns the conflict that has locked the next slot.
    pub fn get_account_lock(&self) -> Option<&Conflict> {
        self.account_lock.as_ref().filter(|conflict| conflict.sequence == self.header.next_sequence)
    }

    pub fn set_account_lock(&mut self, conflict: Conflict) {
        self.staged.write(StoreKey::AccountLock, &conflict);
        self.account_lock = Some(conflict);
    }

    pub fn get_pending(&self) -> Option<&SignedTransfer> {
        self.pending.as_ref()
    }

    pub fn set_pending(&mut self, transfer: SignedTransfer) {
        self.staged.write(StoreKey::Pending, &transfer);
        self.pending = Some(transfer);
    }

    pub fn remove_pending(&mut self) {
        self.staged.remove(StoreKey::Pending);
        self.pending = None;
    }

    pub fn get_proposal(&self) -> Option<&Transfer> {
        self.proposal.as_ref()
    }

    pub fn set_proposal(&mut self, proposal: Option<Transfer>) {
        match &proposal {
            Some(transfer) => self.staged.write(StoreKey::Proposal, transfer),
            None if self.proposal.is_some() => self.staged.remove(StoreKey::Proposal),
            None => {}
        }
        self.proposal = proposal;
    }

    /// Returns the transfer for the next sequence that has the first queued payments, if any has.
    pub fn get_open_transfer(&self) -> Option<&Transfer> {
        self.proposal.as_ref().or(self.pending.as_ref().map(|pending| &pending.transfer))
    }

    /// Returns how many leading payments are outputs of `transfer`. The queue is empty if that is the transfer
    /// of another copy of this wallet.
    pub fn count_payments(&self, transfer: &Transfer) -> usize {
        match self.is_from_other_device(transfer) {
            true => 0,
            // The memo does not identify the fee: releases before 0.3.0 let a payment have it.
            false => (transfer.get_outputs().iter().zip(self.queue.iter_payments()))
                .take_while(|(output, payment)| **output == payment.output)
                .count(),
        }
    }

    pub fn count_open_payments(&self) -> usize {
        self.get_open_transfer().map_or(0, |transfer| self.count_payments(transfer))
    }

    /// Withdraws the signed payments, unless a stored transfer still has them.
    pub fn withdraw_signed_payments(&mut self) {
        if self.get_open_transfer().is_none() {
            self.apply_to_signed(&PaymentEvent::Withdraw);
        }
    }

    pub fn is_from_other_device(&self, transfer: &Transfer) -> bool {
        transfer.is_cancellation()
            || self.device.is_some_and(|device| {
                transfer.get_slot().sequence >= device.first_sequence
                    && get_device_number(transfer) != Some(device.number)
            })
    }

    pub fn get_received(&self) -> &[CertificateFile] {
        &self.received
    }

    pub fn update_received(&mut self, update: impl FnOnce(&mut Vec<CertificateFile>)) {
        update(&mut self.received);
        let (mut transfers, mut payments) = (Vec::new(), Vec::new());
        for file in &self.received {
            match file {
                CertificateFile::Transfer(certificate) => transfers.push(certificate),
                CertificateFile::Payment(payment) => payments.push(payment),
            }
        }
        self.staged.write(StoreKey::Received, &transfers);
        self.staged.write(StoreKey::ReceivedPayments, &payments);
    }

    pub fn get_device(&self) -> Option<Device> {
        self.device
    }

    pub fn get_requested_device(&self) -> Option<u8> {
        self.requested_device
    }

    pub fn set_requested_device(&mut self, number: Option<u8>) {
        match number {
            _ if number == self.requested_device => {}
            Some(number) => self.staged.write(StoreKey::RequestedDevice, &number),
            None => self.staged.remove(StoreKey::RequestedDevice),
        }
        self.requested_device = number;
    }

    pub fn is_original(&self) -> bool {
        self.is_original
    }

    /// Discards the count of transfers that the store has inherited, and binds the new one to its identity.
    pub fn adopt_identity(&mut self) {
        self.set_own_transfer_count(0);
        self.staged.write(StoreKey::Identity, &self.store.get_identity());
        self.is_original = true;
    }

    pub fn get_own_transfer_count(&self) -> u8 {
        self.own_transfer_count
    }

    pub fn set_own_transfer_count(&mut self, count: u8) {
        if std::mem::replace(&mut self.own_transfer_count, count) != count {
            self.staged.write(StoreKey::OwnTransferCount, &count);
        }
    }

    pub fn get_min_pause_sequence(&self, device: u8) -> Sequence {
        self.min_pause_sequences.get(&device).copied().unwrap_or_default()
    }

    pub fn set_min_pause_sequence(&mut self, device: u8, sequence: Sequence) {
        self.min_pause_sequences.insert(device, sequence);
        self.staged.write(StoreKey::MinPauseSequences, &self.min_pause_sequences);
    }

    /// Returns whether the user has not chosen the device number.
    pub fn is_number_automatic(&self) -> bool {
        self.is_number_automatic || self.device.is_none()
    }

    pub fn set_device(&mut self, device: Device, is_number_automatic: bool) {
        self.staged.write(StoreKey::Device, &device);
        self.staged.write(StoreKey::IsNumberAutomatic, &is_number_automatic);
        (self.device, self.is_number_automatic) = (Some(device), is_number_automatic);
    }
}
