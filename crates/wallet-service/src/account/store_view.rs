//! One wallet's part of the store.
//!
//! The wallet reads and commits in memory. Its worker fetches what it lacks, and makes its changes durable
//! before it uses any output.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    mem::take,
    sync::Arc,
};

use parking_lot::Mutex;
use quorumpay_protocol::{Hash, codec};
use quorumpay_wallet::{IdempotencyKey, Store, WalletError, WriteBatch};

use crate::{
    ServiceError,
    store::{BatchedStore, Entry, MAX_QUEUED_READS, Rollback},
};

/// Several times the entries of one payment.
const CACHED_ENTRIES_PER_PAYMENT: usize = 16;
/// An entry of the state that is the service's own. The wallet numbers its keys from 0.
const ROLLBACK_TAG: u8 = u8::MAX;
/// Another such entry, which exists from the account's creation until it accepts that transfers are missing.
/// An account of release 0.5.0 lacks it, because that release did not record such an acceptance. It has the next
/// sequence and the number of missing transfers at the last commit, which reveal one of that release.
const TRACKED_HISTORY_TAG: u8 = u8::MAX - 2;
/// Followed by the key of a payment whose cancellation the wallet may have forgotten. Large commits use the tag above.
const CANCELLATION_TAG: u8 = u8::MAX - 1;

#[derive(Clone, Default)]
pub(super) struct StoreView(Arc<Mutex<Contents>>);

#[derive(Default)]
struct Contents {
    /// The entries whose key has no parameter, and so one byte. They are all in the account's record.
    state: BTreeMap<u8, Vec<u8>>,
    /// The first byte of every other key that the wallet has ever written. No other key needs a read.
    entry_tags: BTreeSet<u8>,
    /// The other entries that are known, or known to be absent.
    cached: WriteBatch,
    missing_keys: BTreeSet<Vec<u8>>,
    /// The keys of `cached` that are not durable yet.
    changed_keys: BTreeSet<Vec<u8>>,
    has_changes: bool,
}

impl Contents {
    fn find_value(&mut self, key: &[u8]) -> Option<Option<&Vec<u8>>> {
        match key {
            [tag] => return Some(self.state.get(tag)),
            [tag, ..] if !self.entry_tags.contains(tag) => return Some(None),
            _ => {}
        }
        let value = self.cached.get(key);
        if value.is_none() {
            self.missing_keys.insert(key.into());
        }
        value.map(Option::as_ref)
    }
}

impl Store for StoreView {
    /// Leases exclude a second writer, and the watermark detects a backup.
    fn get_identity(&self) -> Option<Vec<u8>> {
        Some(Vec::new())
    }

    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().find_value(key).ok_or(io::ErrorKind::WouldBlock)?.cloned())
    }

    fn commit_batch(&mut self, batch: &WriteBatch) -> io::Result<()> {
        let mut contents = self.0.lock();
        contents.has_changes = true;
        for (key, value) in batch {
            match (&key[..], value) {
                (&[tag], Some(value)) => drop(contents.state.insert(tag, value.clone())),
                (&[tag], None) => drop(contents.state.remove(&tag)),
                _ => {
                    contents.entry_tags.extend(key.first());
                    contents.cached.insert(key.clone(), value.clone());
                    contents.changed_keys.insert(key.clone());
                }
            }
        }
        Ok(())
    }

    fn prefetch_value(&self, key: &[u8]) {
        self.0.lock().find_value(key);
    }
}

impl StoreView {
    pub fn decode_state(bytes: &[u8]) -> Result<Self, WalletError> {
        let (state, entry_tags) =
            codec::decode(bytes).map_err(|error| WalletError::Corrupt(error.to_string()))?;
        Ok(Self(Arc::new(Mutex::new(Contents { state, entry_tags, ..Contents::default() }))))
    }

    pub fn encode_state(&self) -> Vec<u8> {
        let contents = self.0.lock();
        codec::encode(&(&contents.state, &contents.entry_tags))
    }

    /// Returns the last rollback that was applied to the account, and whether a restore of the account has followed.
    pub fn get_rollback(&self) -> Rollback {
        let contents = self.0.lock();
        let stored = contents.state.get(&ROLLBACK_TAG).and_then(|bytes| codec::decode(bytes).ok());
        stored.unwrap_or(Rollback::NONE)
    }

    pub fn set_rollback(&self, rollback: Rollback) {
        if self.get_rollback() != rollback {
            let mut contents = self.0.lock();
            contents.state.insert(ROLLBACK_TAG, codec::encode(&rollback));
            contents.has_changes = true;
        }
    }

    /// Returns whether every transfer of the account is known to be either stored or counted as missing.
    pub fn has_tracked_history(&self) -> bool {
        self.0.lock().state.contains_key(&TRACKED_HISTORY_TAG)
    }

    pub fn set_tracked_history(&mut self, is_tracked: bool) -> Result<(), WalletError> {
        let entry = (vec![TRACKED_HISTORY_TAG], is_tracked.then(|| codec::encode(&(0_u64, 0_u64))));
        Ok(self.commit_batch(&WriteBatch::from([entry]))?)
    }

    /// Must precede each commit.
    pub fn record_history(&self, next_sequence: u64, missing_transfer_count: u64) {
        if let Some(value) = self.0.lock().state.get_mut(&TRACKED_HISTORY_TAG) {
            *value = codec::encode(&(next_sequence, missing_transfer_count));
        }
    }

    /// Stops tracking the history if an instance of release 0.5.0 has changed it, because that may have
    /// accepted missing transfers.
    pub fn check_history(&self, next_sequence: u64, missing_transfer_count: u64) {
        let expected = codec::encode(&(next_sequence, missing_transfer_count));
        self.0.lock().state.retain(|tag, value| *tag != TRACKED_HISTORY_TAG || *value == expected);
    }

    /// Keeps the cancellation of `key` for the time when the wallet queues that payment again.
    pub fn record_cancellation(&mut self, key: &IdempotencyKey) -> Result<(), WalletError> {
        let key = codec::encode(&(CANCELLATION_TAG, key));
        Ok(self.commit_batch(&WriteBatch::from([(key, Some(Vec::new()))]))?)
    }

    /// Returns `false` until [`Self::fetch_missing`] has read the entry.
    pub fn has_cancellation(&self, key: &IdempotencyKey) -> bool {
        matches!(self.0.lock().find_value(&codec::encode(&(CANCELLATION_TAG, key))), Some(Some(_)))
    }

    /// Reads the entries that the wallet has asked for in vain, and returns whether there were any.
    pub async fn fetch_missing(
        &self,
        store: &BatchedStore,
        account: &str,
    ) -> Result<bool, ServiceError> {
        let mut keys = take(&mut self.0.lock().missing_keys).into_iter();
        let has_read = keys.len() > 0;
        while keys.len() > 0 {
            let start_read = |key: Vec<u8>| (store.read_entry(account, &key), key);
            for (read, key) in Vec::from_iter(keys.by_ref().take(MAX_QUEUED_READS).map(start_read))
            {
                let value = read.await?;
                self.0.lock().cached.entry(key).or_insert(value);
            }
        }
        Ok(has_read)
    }

    /// Returns the changed entries, or `None` if the wallet has not committed. A value that ends with one of
    /// `votes`, as a certificate does, refers to it instead.
    pub fn take_changes(&self, votes: &[(Hash, Vec<u8>)]) -> Option<Vec<Entry>> {
        let contents = &mut *self.0.lock();
        let build_entry = |key: Vec<u8>| {
            let value = contents.cached[&key].as_deref();
            let split = (votes.iter())
                .find_map(|(id, bytes)| Some((value?.strip_suffix(&bytes[..])?, *id)));
            let value = split.map(|(prefix, _)| prefix).or(value).map(Vec::from);
            Entry { key, value, votes_id: split.map(|(_, id)| id) }
        };
        let entries = take(&mut contents.changed_keys).into_iter().map(build_entry).collect();
        take(&mut contents.has_changes).then_some(entries)
    }

    /// Follows the commit. It empties a cache that is mostly of finished payments.
    pub fn limit_cache(&self, unfinished_count: usize) {
        let mut contents = self.0.lock();
        // A poll that lacks an entry is repeated, and then needs the others again.
        if contents.cached.len() > CACHED_ENTRIES_PER_PAYMENT * (unfinished_count + 1)
            && contents.missing_keys.is_empty()
        {
            contents.cached.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_is_tracked_only_while_the_stored_state_records_that() {
        let is_tracked = |view: &StoreView| {
            StoreView::decode_state(&view.encode_state()).unwrap().has_tracked_history()
        };
        // Release 0.5.0 has stored no entry about the history, also after `accept_missing_history`.
        let mut view = StoreView::default();
        view.set_rollback(Rollback { id: 1, is_accepted: true });
        assert!(!is_tracked(&view));
        for expected in [true, false] {
            view.set_tracked_history(expected).unwrap();
            assert_eq!(is_tracked(&view), expected);
        }
    }

    #[test]
    fn history_that_release_0_5_has_changed_is_not_tracked() {
        for (stored, opened, expected) in
            [((5, 2), (5, 2), true), ((5, 2), (5, 0), false), ((3, 0), (5, 0), false)]
        {
            let mut view = StoreView::default();
            view.set_tracked_history(true).unwrap();
            view.record_history(stored.0, stored.1);
            let view = StoreView::decode_state(&view.encode_state()).unwrap();
            view.check_history(opened.0, opened.1);
            view.record_history(opened.0, opened.1);
            assert_eq!(view.has_tracked_history(), expected, "{stored:?}, then {opened:?}");
        }
    }
}
