//! Converts the stores of earlier releases. [`State::load`] runs [`StoreUpgrade`] and then
//! [`State::finish_payment_taken_for_fee`]. The SDKs pass a store of their old layout to [`import_store`].

use std::{collections::BTreeSet, ops::Range};

use quorumpay_protocol::{
    Address, Amount, Certificate, CertificateFile, NetworkId, Randomness, Sequence, SignedTransfer,
    TransferId, codec,
};

use super::{
    DETACHED_VERSION, Device, EXPIRY_VERSION, FORMAT_VERSION, Header, KeyOrigin, StagedValues,
    State, StoreKey, StoredStatus, initialize_store,
};
use crate::{Payment, Store, WalletError, WriteBatch};

/// The payments that a store fetches at once.
const BATCH_LENGTH: u64 = 4096;

/// A wallet's state, from a store of another layout.
pub struct StoreContents {
    pub address: Address,
    pub network_id: NetworkId,
    pub next_sequence: Sequence,
    pub proven_balance: Amount,
    pub is_last_undelivered: bool,
    pub needs_restore: bool,
    pub pending: Option<SignedTransfer>,
    pub received: Vec<CertificateFile>,
    pub certificates: Vec<(TransferId, Certificate)>,
    pub finished: Vec<(Payment, StoredStatus)>,
    pub queue: Vec<Payment>,
    /// Whether damage can have changed an idempotency key or an unsigned output. Unsigned payments then
    /// need confirmation, and every other output counts as paid by another copy, whose keys are unknown.
    pub lacks_checksums: bool,
}

/// Writes `contents` to an empty `store`, in two commits that the caller must make atomic.
pub fn import_store(
    store: &mut (impl Store + Clone),
    contents: StoreContents,
) -> Result<(), WalletError> {
    initialize_store(store, contents.address, KeyOrigin::Imported)?;
    let mut state = State::load(store.clone())?;
    if contents.lacks_checksums {
        state.record_unverified_payments(&contents);
    }
    for (payment, status) in contents.finished {
        state.push_payment(payment);
        state.pop_entry(Some(status));
    }
    contents.queue.into_iter().for_each(|payment| state.push_payment(payment));
    contents
        .certificates
        .iter()
        .for_each(|(id, certificate)| state.write_certificate(*id, certificate));
    contents.pending.into_iter().for_each(|transfer| state.set_pending(transfer));
    state.update_received(|received| *received = contents.received);
    let StoreContents { next_sequence, proven_balance, is_last_undelivered, needs_restore, .. } =
        contents;
    state.header = Header {
        network_id: Some(contents.network_id),
        next_sequence,
        proven_balance,
        is_last_undelivered,
        needs_restore,
        ..state.header
    };
    // `StoreUpgrade` finds the missing sequences.
    state.staged.write(StoreKey::Version, &2u32);
    state.commit()
}

/// Upgrades a store of version 1 or 2.
///
/// Before release 0.3.0, a restore advanced the sequence without recording the other copy's transfers.
/// So each sequence that has none of the store's own payments becomes a missing one.
pub struct StoreUpgrade {
    unread_numbers: Range<u64>,
    own_sequences: BTreeSet<u64>,
    /// The store's records are complete from this sequence on.
    end_sequence: u64,
    next_sequence: u64,
    missing_sequences: Vec<Range<u64>>,
}

impl StoreUpgrade {
    /// Returns `None` if `store` has the current version.
    pub fn new(store: &impl Store) -> Result<Option<Self>, WalletError> {
        let values = StagedValues::default();
        let version = values.read_required(store, StoreKey::Version)?;
        match version {
            1..FORMAT_VERSION => {}
            FORMAT_VERSION | EXPIRY_VERSION => return Ok(None),
            _ => return WalletError::check_version(DETACHED_VERSION, version).map(|()| None),
        }
        let header: Header = values.read_required(store, StoreKey::Header)?;
        let device: Option<Device> = values.read(store, StoreKey::Device)?;
        Ok(Some(Self {
            unread_numbers: 0..header.queue_start,
            own_sequences: BTreeSet::new(),
            end_sequence: device.map_or(header.next_sequence, |device| device.first_sequence).0,
            next_sequence: header.next_sequence.0,
            missing_sequences: values.read(store, StoreKey::MissingSequences)?.unwrap_or_default(),
        }))
    }

    /// Reads the next payments, and returns whether more remain. After an error it can be repeated.
    pub fn read_batch(&mut self, store: &impl Store) -> Result<bool, WalletError> {
        let start = self.unread_numbers.start;
        let end = self.unread_numbers.end.min(start.saturating_add(BATCH_LENGTH));
        let outputs = read_final_outputs(store, start..end)?;
        self.own_sequences.extend(outputs.into_iter().map(|(sequence, _)| sequence.0));
        self.unread_numbers.start = end;
        Ok(!self.unread_numbers.is_empty())
    }

    /// Returns the changes to commit after the last [`Self::read_batch`].
    pub fn into_changes(self) -> WriteBatch {
        let own = self.own_sequences.range(..self.end_sequence).copied();
        let starts = [0].into_iter().chain(own.clone().map(|sequence| sequence + 1));
        let gaps = starts.zip(own.chain([self.end_sequence])).map(|(start, end)| start..end);
        let recorded = self
            .missing_sequences
            .iter()
            .map(|range| range.start.max(self.end_sequence)..range.end);
        let missing = Vec::from_iter(gaps.chain(recorded).filter(|range| !range.is_empty()));
        let mut values = StagedValues::default();
        values.write(StoreKey::Version, &FORMAT_VERSION);
        values.write(StoreKey::MissingSequences, &missing);
        // A device of 0.3.0 also followed the transfers of a wallet without a number.
        if (self.end_sequence..self.next_sequence).any(|each| !self.own_sequences.contains(&each)) {
            values.write(StoreKey::ForeignRevision, &1u64);
        }
        values.0
    }
}

impl<S: Store> State<S> {
    fn record_unverified_payments(&mut self, contents: &StoreContents) {
        let pending = contents.pending.as_ref().map(|pending| &pending.transfer);
        let certified = contents.certificates.iter().map(|(_, certificate)| &certificate.transfer);
        certified.chain(pending).for_each(|transfer| self.record_foreign_outputs(transfer));
        for (payment, status) in &contents.finished {
            if matches!(status, StoredStatus::Indeterminate) {
                self.staged
                    .write(StoreKey::ForeignOutput(&payment.output), &contents.next_sequence);
            }
        }
        let unsigned = contents.queue.iter().skip(pending.map_or(0, |each| each.count_outputs()));
        self.set_unconfirmed_keys(unsigned.map(|payment| payment.key.clone()).collect());
    }

    /// No wallet signs transfers of kind 0 since release 0.3.0. A store that has imported one has a device number, and a
    /// migrated store gets its number only once it is online. It has no effect once a migration has left its record.
    pub fn record_migrated_payments(&mut self) {
        let last = self.last_certificate.as_ref().map(|last| &last.transfer);
        let is_old = (self.get_open_transfer().or(last)).is_some_and(|transfer| {
            transfer.get_randomness() == Randomness::None && !transfer.is_cancellation()
        });
        if is_old && self.device.is_none() && self.unconfirmed_keys.is_none() {
            let unsigned = self.queue.iter_payments().skip(self.queue.count_signed());
            self.set_unconfirmed_keys(unsigned.map(|payment| payment.key.clone()).collect());
        }
    }

    /// Release 0.3.0 took a transfer's last payment for the opening fee if it had that memo, and left it
    /// in the queue. If it has signed that payment again, the repeat needs confirmation.
    pub(super) fn finish_payment_taken_for_fee(&mut self) -> Result<(), WalletError> {
        let (Some(last), Some(first)) = (&self.last_certificate, self.queue.iter_payments().next())
        else {
            return Ok(());
        };
        let outputs = last.transfer.get_outputs();
        let previous = StoreKey::Payment(self.header.queue_start.wrapping_sub(1).to_be_bytes());
        if outputs.last() == Some(&first.output)
            && last.transfer.split_opening_fee().0.len() < outputs.len()
            && let Some((Payment { .. }, StoredStatus::Final { sequence, output_index })) =
                self.staged.read(&self.store, previous)?
            && sequence == last.transfer.get_slot().sequence
            && usize::from(output_index) + 2 == outputs.len()
            && !self.has_final_payment(sequence, output_index + 1)?
        {
            if self
                .get_open_transfer()
                .is_none_or(|open| open.split_opening_fee().0.first() != Some(&first.output))
            {
                let output_index = output_index + 1;
                self.pop_entry(Some(StoredStatus::Final { sequence, output_index }));
            } else if self.unconfirmed_keys.is_none() {
                self.set_unconfirmed_keys([first.key.clone()].into());
            }
        }
        Ok(())
    }

    /// Reads all finished payments, because [`import_store`] numbers them in an arbitrary order.
    fn has_final_payment(&self, sequence: Sequence, index: u16) -> Result<bool, WalletError> {
        let outputs = read_final_outputs(&self.store, 0..self.header.queue_start)?;
        Ok(outputs.contains(&(sequence, index)))
    }
}

/// Returns the sequence and the output index of each final payment with one of `numbers`.
fn read_final_outputs(
    store: &impl Store,
    numbers: Range<u64>,
) -> Result<Vec<(Sequence, u16)>, WalletError> {
    let keys = numbers.map(|number| StoreKey::Payment(number.to_be_bytes()));
    keys.clone().for_each(|key| store.prefetch_value(&codec::encode(&key)));
    let mut outputs = Vec::new();
    for key in keys {
        let entry: Option<(Payment, _)> = StagedValues::default().read(store, key)?;
        if let Some((_, StoredStatus::Final { sequence, output_index })) = entry {
            outputs.push((sequence, output_index));
        }
    }
    Ok(outputs)
}
