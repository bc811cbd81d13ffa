//! The wallet's durable state, and its layout in a [`Store`].
//!
//! Changes are staged in memory until [`State::commit`], so one commit covers a certificate, the
//! payments that arrived meanwhile and the next signed transfer. Opening reads only the unfinished
//! payments, whatever the length of the history.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Address, Amount, Certificate, NetworkId, Output, Sequence, SignedTransfer, Transfer,
    TransferId, codec,
};

use crate::{IdempotencyKey, Payment, PaymentStatus, Receipt, Store, WalletError, WriteBatch};

/// Version 2 only adds keys and transfers of kind 1, so a store of version 1 needs no conversion.
const FORMAT_VERSION: u32 = 2;

/// The keys of the store. Numbers are big-endian, so that consecutive entries share pages.
#[derive(BorshSerialize)]
enum StoreKey<'a> {
    /// [`FORMAT_VERSION`].
    Version,
    /// The [`Header`].
    Header,
    /// The signed transfer for the next sequence, if there is one.
    Pending,
    /// The received certificates that await acknowledgment.
    Received,
    /// The number of the payment with this key. Payments are numbered in the order of arrival.
    Number(&'a IdempotencyKey),
    /// The [`Payment`] with this number and its [`StoredStatus`].
    Payment([u8; 8]),
    /// The transfer id and the certificate of this sequence.
    Certificate([u8; 8]),
    /// The sequence of a transfer in which another copy of the wallet has paid this output.
    ForeignOutput(&'a Output),
    /// The ranges of sequences that another copy has used for unknown outputs.
    MissingSequences,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum StoredStatus {
    Unfinished,
    Final { sequence: Sequence, output_index: u16 },
    Indeterminate,
}

/// Whether a key can have signed a transfer before its wallet was created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyOrigin {
    /// The key has never signed.
    Generated,
    /// The wallet signs nothing until it is restored.
    Imported,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    pub address: Address,
    /// Set on first use, because a treasury's wallet is older than its network.
    pub network_id: Option<NetworkId>,
    /// One more than the sequence of the last certificate. Only a certificate advances it.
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
    Ok(store.commit_batch(&values.0)?)
}

#[derive(Default)]
struct StagedValues(WriteBatch);

impl StagedValues {
    fn read<T: BorshDeserialize>(
        &self,
        store: &impl Store,
        key: StoreKey,
    ) -> Result<Option<T>, WalletError> {
        let key = codec::encode(&key);
        let bytes = self.0.get(&key).cloned().map_or_else(|| store.read_value(&key), Ok)?;
        let value = bytes.map(|bytes| codec::decode(&bytes)).transpose();
        value.map_err(|error| WalletError::Corrupt(error.to_string()))
    }

    fn read_required<T: BorshDeserialize>(
        &self,
        store: &impl Store,
        key: StoreKey,
    ) -> Result<T, WalletError> {
        let name = hex::encode(codec::encode(&key));
        let value = self.read(store, key)?;
        value.ok_or_else(|| WalletError::Corrupt(format!("the store lacks the entry {name}")))
    }

    fn write(&mut self, key: StoreKey, value: &impl BorshSerialize) {
        self.0.insert(codec::encode(&key), Some(codec::encode(value)));
    }

    fn remove(&mut self, key: StoreKey) {
        self.0.insert(codec::encode(&key), None);
    }
}

pub(super) struct State<S> {
    pub header: Header,
    committed_header: Header,
    /// The unfinished payments. If `pending` exists, its outputs are the first of them.
    queue: VecDeque<Payment>,
    pending: Option<SignedTransfer>,
    received: Vec<Certificate>,
    missing_sequences: Vec<Range<u64>>,
    staged: StagedValues,
    store: S,
    /// After a failed commit the store may or may not hold the staged values.
    has_failed: bool,
}

impl<S: Store> State<S> {
    pub fn load(store: S) -> Result<Self, WalletError> {
        let mut staged = StagedValues::default();
        match staged.read_required(&store, StoreKey::Version)? {
            1 => staged.write(StoreKey::Version, &FORMAT_VERSION),
            version => WalletError::check_version(FORMAT_VERSION, version)?,
        }
        let header: Header = staged.read_required(&store, StoreKey::Header)?;
        let mut state = Self {
            committed_header: header.clone(),
            header,
            queue: VecDeque::new(),
            pending: staged.read(&store, StoreKey::Pending)?,
            received: staged.read(&store, StoreKey::Received)?.unwrap_or_default(),
            missing_sequences: staged.read(&store, StoreKey::MissingSequences)?.unwrap_or_default(),
            staged,
            store,
            has_failed: false,
        };
        let missing_count = (state.missing_sequences.iter())
            .try_fold(0u64, |sum, range| sum.checked_add(range.end.checked_sub(range.start)?));
        if missing_count.is_none_or(|count| count > state.header.next_sequence.0) {
            return Err(WalletError::Corrupt("its ranges of missing sequences are invalid".into()));
        }
        for number in state.header.queue_start..state.header.queue_end {
            state.queue.push_back(state.read_payment(number)?.0);
        }
        Ok(state)
    }

    /// Makes every change durable. After one failure, it always fails.
    pub fn commit(&mut self) -> Result<(), WalletError> {
        if self.has_failed {
            return Err(WalletError::Stopped);
        }
        if self.header != self.committed_header {
            self.staged.write(StoreKey::Header, &self.header);
            self.committed_header = self.header.clone();
        }
        let batch = std::mem::take(&mut self.staged.0);
        if !batch.is_empty() {
            self.store.commit_batch(&batch).inspect_err(|_| self.has_failed = true)?;
        }
        Ok(())
    }

    pub fn get_queue(&self) -> &VecDeque<Payment> {
        &self.queue
    }

    /// Returns the numbers of the queued payments.
    pub fn get_queue_numbers(&self) -> Range<u64> {
        self.header.queue_start..self.header.queue_end
    }

    pub fn push_payment(&mut self, payment: Payment) {
        let number = self.header.queue_end;
        self.header.queue_end += 1;
        self.staged.write(StoreKey::Number(&payment.key), &number);
        let entry = (&payment, StoredStatus::Unfinished);
        self.staged.write(StoreKey::Payment(number.to_be_bytes()), &entry);
        self.queue.push_back(payment);
    }

    /// Removes the first payment from the queue. Without a `status`, its key becomes unused.
    pub fn pop_payment(&mut self, status: Option<StoredStatus>) -> Option<Payment> {
        let payment = self.queue.pop_front()?;
        let key = StoreKey::Payment(self.header.queue_start.to_be_bytes());
        self.header.queue_start += 1;
        match status {
            Some(status) => self.staged.write(key, &(&payment, status)),
            None => {
                self.staged.remove(key);
                self.staged.remove(StoreKey::Number(&payment.key));
            }
        }
        Some(payment)
    }

    /// Returns the status of each payment, or an error if its key has another output.
    pub fn read_statuses(&self, payments: &[Payment]) -> Result<Vec<PaymentStatus>, WalletError> {
        // Thousands of payments can share one certificate.
        let mut certificates = BTreeMap::new();
        let read_status = |payment: &Payment| {
            let Some(number) = self.staged.read(&self.store, StoreKey::Number(&payment.key))?
            else {
                return Ok(PaymentStatus::Absent);
            };
            Ok(match self.read_payment(number)? {
                (stored, _) if stored != *payment => Err(WalletError::KeyConflict(stored.key))?,
                (_, StoredStatus::Unfinished) => PaymentStatus::Unfinished,
                (_, StoredStatus::Indeterminate) => PaymentStatus::Indeterminate,
                (_, StoredStatus::Final { sequence, output_index }) => {
                    let (transfer_id, certificate) = match certificates.entry(sequence) {
                        Entry::Occupied(entry) => entry.into_mut(),
                        Entry::Vacant(entry) => entry.insert(self.read_certificate(sequence)?),
                    }
                    .clone();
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
        entries.map(|entry| entry.map(|(payment, _): (_, StoredStatus)| payment))
    }

    fn read_payment(&self, number: u64) -> Result<(Payment, StoredStatus), WalletError> {
        self.staged.read_required(&self.store, StoreKey::Payment(number.to_be_bytes()))
    }

    fn read_certificate(
        &self,
        sequence: Sequence,
    ) -> Result<(TransferId, Arc<Certificate>), WalletError> {
        self.staged.read_required(&self.store, StoreKey::Certificate(sequence.0.to_be_bytes()))
    }

    pub fn read_last_certificate(&self) -> Result<Option<Arc<Certificate>>, WalletError> {
        let sequence = self.header.next_sequence.get_previous();
        sequence.map(|sequence| Ok(self.read_certificate(sequence)?.1)).transpose()
    }

    /// Stores a verified certificate of this account, which closes its slot and all earlier ones.
    pub fn record_certificate(&mut self, transfer_id: TransferId, certificate: &Certificate) {
        let sequence = certificate.transfer.get_slot().sequence;
        self.staged
            .write(StoreKey::Certificate(sequence.0.to_be_bytes()), &(transfer_id, certificate));
        let skipped = self.header.next_sequence.0..sequence.0;
        if !skipped.is_empty() {
            self.update_missing_sequences(|missing| missing.push(skipped));
        }
        self.staged.remove(StoreKey::Pending);
        self.pending = None;
        self.header.next_sequence = sequence + 1;
        self.header.is_last_undelivered = true;
    }

    pub fn record_foreign_outputs(&mut self, transfer: &Transfer) {
        for output in transfer.get_outputs() {
            self.staged.write(StoreKey::ForeignOutput(output), &transfer.get_slot().sequence);
        }
    }

    pub fn is_foreign_output(&self, output: &Output) -> Result<bool, WalletError> {
        Ok(self.staged.read::<Sequence>(&self.store, StoreKey::ForeignOutput(output))?.is_some())
    }

    pub fn get_missing_sequences(&self) -> &[Range<u64>] {
        &self.missing_sequences
    }

    pub fn count_missing_transfers(&self) -> u64 {
        self.missing_sequences.iter().map(|range| range.end - range.start).sum()
    }

    pub fn update_missing_sequences(&mut self, update: impl FnOnce(&mut Vec<Range<u64>>)) {
        update(&mut self.missing_sequences);
        self.staged.write(StoreKey::MissingSequences, &self.missing_sequences);
    }

    /// Returns whether `sequence` was missing.
    pub fn remove_missing_sequence(&mut self, Sequence(sequence): Sequence) -> bool {
        let index = self.missing_sequences.iter().position(|range| range.contains(&sequence));
        let Some(index) = index else { return false };
        self.update_missing_sequences(|missing| {
            let parts = [missing[index].start..sequence, sequence + 1..missing[index].end];
            missing.splice(index..=index, parts.into_iter().filter(|part| !part.is_empty()));
        });
        true
    }

    pub fn get_pending(&self) -> Option<&SignedTransfer> {
        self.pending.as_ref()
    }

    pub fn set_pending(&mut self, transfer: SignedTransfer) {
        self.staged.write(StoreKey::Pending, &transfer);
        self.pending = Some(transfer);
    }

    pub fn get_received(&self) -> &[Certificate] {
        &self.received
    }

    pub fn update_received(&mut self, update: impl FnOnce(&mut Vec<Certificate>)) {
        update(&mut self.received);
        self.staged.write(StoreKey::Received, &self.received);
    }
}
