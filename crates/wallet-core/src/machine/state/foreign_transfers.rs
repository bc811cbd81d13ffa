//! The transfers of other copies of the wallet: the outputs of those that it has fetched, and the sequences of the rest.

use std::ops::Range;

use quorumpay_protocol::{Output, Sequence, Transfer};

use super::{State, StoreKey};
use crate::{IdempotencyKey, Store, WalletError, machine::devices::INITIAL_NUMBER};

impl<S: Store> State<S> {
    pub fn record_foreign_outputs(&mut self, transfer: &Transfer) {
        for output in transfer.get_outputs() {
            self.staged.write(StoreKey::ForeignOutput(output), &transfer.get_slot().sequence);
        }
        self.record_foreign_refunds(transfer);
        self.increment_foreign_revision();
    }

    /// Their transfers still count for [`Self::may_be_foreign_key`].
    pub fn forget_missing_sequences(&mut self) {
        if self.count_missing_transfers() > 0 {
            self.increment_foreign_revision();
        }
        self.update_missing_sequences(Vec::clear);
    }

    fn increment_foreign_revision(&mut self) {
        self.foreign_revision = self.foreign_revision.saturating_add(1);
        self.staged.write(StoreKey::ForeignRevision, &self.foreign_revision);
    }

    /// Exempts `key` from [`Self::may_be_foreign_key`] until the next transfer of another copy, or one of
    /// another device with its tag.
    pub(super) fn record_cancellation(&mut self, key: &IdempotencyKey) {
        if self.foreign_revision > 0 {
            self.staged.write(StoreKey::Cancellation(key), &self.foreign_revision);
        }
        self.staged.write(StoreKey::CancellationSequence(key), &self.header.next_sequence);
    }

    /// Returns whether the store has seen a transfer of another device, or a restore has drawn its number.
    pub fn has_other_devices(&self) -> bool {
        let is_drawn = self.is_number_automatic
            && self.device.is_some_and(|each| each.number != INITIAL_NUMBER);
        is_drawn || !self.tag_prefix_lengths.is_empty()
    }

    /// Returns whether a missing or recorded transfer of another copy or device may have paid the unused `key`,
    /// or another device may hold it unsigned.
    pub fn may_be_foreign_key(&self, key: &IdempotencyKey) -> Result<bool, WalletError> {
        if self.count_missing_transfers() > 0 || self.is_tagged_key(key)? {
            return Ok(true);
        }
        let read_revision = || self.staged.read(&self.store, StoreKey::Cancellation(key));
        Ok(self.foreign_revision > 0 && read_revision()? != Some(self.foreign_revision))
    }

    /// Returns whether the store has no trace of `key`, nor of another device that may have it.
    pub fn is_unknown_key(&self, key: &IdempotencyKey) -> Result<bool, WalletError> {
        let read_cancellation =
            || self.staged.read::<Sequence>(&self.store, StoreKey::CancellationSequence(key));
        Ok(!self.has_other_devices()
            && self.read_stored_number(key)?.is_none()
            && read_cancellation()?.is_none())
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
}
