//! The payments of the other devices, by [`KeyTag`].

use std::sync::Arc;

use quorumpay_protocol::{Certificate, Output, Sequence, Transfer, TransferId};

use super::{KeyTag, State, StoreKey};
use crate::{
    IdempotencyKey, Payment, Store, WalletError,
    machine::key_tag::{RECENT_TRANSFER_COUNT, WHOLE_KEY, may_share_key},
};

impl<S: Store> State<S> {
    pub fn record_tagged_outputs(&mut self, transfer: &Transfer, tag: KeyTag) {
        if self.tag_prefix_lengths.insert(tag.prefix_length) {
            self.staged.write(StoreKey::TagPrefixLengths, &self.tag_prefix_lengths);
        }
        self.staged.write(StoreKey::TagSequence(tag), &transfer.get_slot().sequence);
        self.record_foreign_refunds(transfer);
        self.record_tagged_recipients(transfer, tag);
        for output in transfer.split_opening_fee().0 {
            self.staged.write(StoreKey::TaggedOutput(tag, output), &true);
        }
    }

    /// Takes a `transfer` of another device or copy.
    pub fn record_tagged_recipients(&mut self, transfer: &Transfer, tag: KeyTag) {
        if tag.prefix_length != WHOLE_KEY {
            return;
        }
        if self.tag_prefix_lengths.insert(WHOLE_KEY) {
            self.staged.write(StoreKey::TagPrefixLengths, &self.tag_prefix_lengths);
        }
        for output in transfer.split_opening_fee().0 {
            let key = StoreKey::TaggedRecipient(tag, &output.recipient);
            self.staged.write(key, &(transfer.get_slot().sequence, output));
        }
    }

    /// Returns whether another device or copy may have paid the key of `payment` with another amount or memo.
    pub fn is_changed_payment(&self, payment: &Payment) -> Result<bool, WalletError> {
        let Some(key) = self.build_recipient_key(payment) else { return Ok(false) };
        let entry: Option<(Sequence, Output)> = self.staged.read(&self.store, key)?;
        Ok(entry.is_some_and(|(sequence, paid)| {
            let age = self.header.next_sequence.0.saturating_sub(sequence.0);
            may_share_key(payment, &paid, age, &self.recent_payments)
        }))
    }

    /// Takes a certified `transfer` of this store. An account with one device needs no record.
    pub fn record_recent_payment(&mut self, transfer: &Transfer) {
        if let [Output { recipient, amount, .. }, ..] = *transfer.get_outputs()
            && !self.tag_prefix_lengths.is_empty()
            && !self.recent_payments.contains(&(recipient, amount))
        {
            self.recent_payments.insert(0, (recipient, amount));
            self.recent_payments.truncate(RECENT_TRANSFER_COUNT);
            self.staged.write(StoreKey::RecentPayments, &self.recent_payments);
        }
    }

    /// Returns `None` if the store has no such entry for any payment.
    pub(super) fn build_recipient_key<'a>(&self, payment: &'a Payment) -> Option<StoreKey<'a>> {
        let length = *self.tag_prefix_lengths.get(&WHOLE_KEY)?;
        let tag = KeyTag::from_prefix(&self.header.address, &payment.key, length)?;
        Some(StoreKey::TaggedRecipient(tag, &payment.output.recipient))
    }

    /// Returns the certificate of an own or a followed transfer.
    pub fn find_certificate(
        &self,
        sequence: Sequence,
    ) -> Result<Option<Arc<Certificate>>, WalletError> {
        let key = StoreKey::Certificate(sequence.0.to_be_bytes());
        let entry: Option<(TransferId, _)> = self.staged.read(&self.store, key)?;
        Ok(entry.map(|(_, certificate)| certificate))
    }

    /// Returns whether another device has paid the output of `payment`, and may have used its key.
    pub fn is_tagged_payment(
        &self,
        Payment { key, output }: &Payment,
    ) -> Result<bool, WalletError> {
        self.has_any_entry(self.iter_tags(key).map(|tag| StoreKey::TaggedOutput(tag, output)))
    }

    /// Returns whether the store has followed a transfer with `tag` and `output`.
    pub fn has_tagged_output(&self, tag: KeyTag, output: &Output) -> Result<bool, WalletError> {
        self.has_any_entry(std::iter::once(StoreKey::TaggedOutput(tag, output)))
    }

    /// Returns whether another device may have `key`. If this store has ended it unpaid, only a later transfer counts.
    pub(super) fn is_tagged_key(&self, key: &IdempotencyKey) -> Result<bool, WalletError> {
        let read_sequence = |key| self.staged.read::<Sequence>(&self.store, key);
        let Some(start) = read_sequence(StoreKey::CancellationSequence(key))? else {
            return Ok(self.has_other_devices());
        };
        self.iter_tags(key).try_fold(false, |is_tagged, tag| {
            Ok(is_tagged || read_sequence(StoreKey::TagSequence(tag))? >= Some(start))
        })
    }

    /// Returns the tags that match `key` and have the prefix length of a recorded one.
    pub(super) fn iter_tags(&self, key: &IdempotencyKey) -> impl Iterator<Item = KeyTag> {
        let lengths = self.tag_prefix_lengths.iter();
        lengths.filter_map(|length| KeyTag::from_prefix(&self.header.address, key, *length))
    }

    fn has_any_entry<'a>(
        &self,
        keys: impl Iterator<Item = StoreKey<'a>>,
    ) -> Result<bool, WalletError> {
        let mut entries = keys.filter_map(|key| self.staged.read(&self.store, key).transpose());
        entries.next().unwrap_or(Ok(false))
    }
}
