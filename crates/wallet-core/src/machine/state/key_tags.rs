//! The payments of the other devices, by [`KeyTag`].

use std::sync::Arc;

use quorumpay_protocol::{Certificate, Sequence, Transfer, TransferId};

use super::{KeyTag, State, StoreKey};
use crate::{IdempotencyKey, Payment, Store, WalletError};

impl<S: Store> State<S> {
    pub fn record_tagged_outputs(&mut self, transfer: &Transfer, tag: KeyTag) {
        if self.tag_prefix_lengths.insert(tag.prefix_length) {
            self.staged.write(StoreKey::TagPrefixLengths, &self.tag_prefix_lengths);
        }
        self.staged.write(StoreKey::KeyTag(tag), &true);
        self.staged.write(StoreKey::TagSequence(tag), &transfer.get_slot().sequence);
        self.record_foreign_refunds(transfer);
        for output in transfer.split_opening_fee().0 {
            self.staged.write(StoreKey::TaggedOutput(tag, output), &true);
        }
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

    /// Returns whether another device may have paid `key`, since its cancellation if it has had one.
    pub(super) fn is_tagged_key(&self, key: &IdempotencyKey) -> Result<bool, WalletError> {
        let read_sequence = |key| self.staged.read::<Sequence>(&self.store, key);
        let Some(start) = read_sequence(StoreKey::CancellationSequence(key))? else {
            return self.has_any_entry(self.iter_tags(key).map(StoreKey::KeyTag));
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
