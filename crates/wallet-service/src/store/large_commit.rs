//! Splits a step that changes a whole backlog into commits of bounded size, which alternate with those of other accounts.
//!
//! The step stays atomic. Its changes are first stored as opaque parts. One commit then stores the account's new state
//! with a [`Marker`], which obliges this worker, or the next one, to apply every part before it reads the account.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{Hash, codec};

use super::{AccountCommit, AccountRecord, BatchedStore, Entry, PaymentRecord};
use crate::{ErrorCode, ServiceError};

/// Above the step that ends one full transfer and accepts the next.
const MAX_COMMIT_WEIGHT: usize = 32_768;
const MAX_PART_WEIGHT: usize = 8192;
/// A row has the weight 1, and one more for each of these.
const BYTES_PER_WEIGHT: usize = 4096;
/// No wallet's state starts with it, so release 0.5.0 refuses an account that has unapplied parts.
const MARKER_PREFIX: [u8; 4] = [u8::MAX; 4];
/// The first byte of a part's key. The wallet numbers its keys from 0.
const PART_TAG: u8 = u8::MAX;

#[derive(BorshSerialize, BorshDeserialize)]
struct Marker {
    part_count: u32,
    /// The account's value once the parts are applied. Until then it is active.
    is_active: bool,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Part {
    entries: Vec<Entry>,
    payments: Vec<PaymentRecord>,
    votes: Vec<(Hash, Vec<u8>)>,
}

fn compute_weight(bytes: Option<&Vec<u8>>) -> usize {
    1 + bytes.map_or(0, Vec::len) / BYTES_PER_WEIGHT
}

fn build_part_key(index: u32) -> Vec<u8> {
    codec::encode(&(PART_TAG, index))
}

/// Returns the parts of the changes in `commit`, with the votes before the rows that refer to them.
fn split_changes(commit: AccountCommit) -> impl Iterator<Item = Part> {
    let (mut votes, mut entries) = (commit.votes.into_iter(), commit.entries.into_iter());
    let mut payments = commit.payments.into_iter();
    std::iter::from_fn(move || {
        let (mut part, mut weight) = (Part::default(), 0);
        while weight < MAX_PART_WEIGHT {
            if let Some(list) = votes.next() {
                weight += compute_weight(Some(&list.1));
                part.votes.push(list);
            } else if let Some(entry) = entries.next() {
                weight += compute_weight(entry.value.as_ref());
                part.entries.push(entry);
            } else if let Some(payment) = payments.next() {
                weight += 1;
                part.payments.push(Arc::unwrap_or_clone(payment));
            } else {
                break;
            }
        }
        (weight > 0).then_some(part)
    })
}

impl AccountCommit {
    pub(super) fn compute_weight(&self) -> usize {
        let values = self.entries.iter().map(|entry| entry.value.as_ref());
        let values = values.chain(self.votes.iter().map(|(_, bytes)| Some(bytes)));
        let values = values.chain([Some(&self.account.state)]);
        self.payments.len() + values.map(compute_weight).sum::<usize>()
    }
}

impl AccountRecord {
    fn split_state(&self) -> (Option<Marker>, &[u8]) {
        let parse_marker = |mut rest| Some((Marker::deserialize(&mut rest).ok()?, rest));
        match self.state.strip_prefix(&MARKER_PREFIX).and_then(parse_marker) {
            Some((marker, state)) => (Some(marker), state),
            None => (None, &self.state),
        }
    }

    /// Returns the state of the last step, even if its parts are not applied yet.
    pub fn get_wallet_state(&self) -> &[u8] {
        self.split_state().1
    }
}

impl BatchedStore {
    /// Atomically applies `commit`, and returns the account's new version.
    pub async fn commit_step(&self, commit: AccountCommit) -> Result<u64, ServiceError> {
        let (version, rollback_id) = (commit.account.version, commit.rollback_id);
        if commit.compute_weight() <= MAX_COMMIT_WEIGHT {
            return self.commit_account(commit).await.map(|()| version);
        }
        let mut stored = Box::pin(self.store_parts(commit)).await?;
        Box::pin(self.apply_parts(&mut stored, rollback_id)).await?;
        Ok(stored.version)
    }

    /// Returns the stored record, with its marker.
    async fn store_parts(&self, commit: AccountCommit) -> Result<AccountRecord, ServiceError> {
        let (new, rollback_id) = (commit.account.clone(), commit.rollback_id);
        // The first commit is fenced unless this record has that version.
        let old = self.read_account(&new.name).await?;
        let (mut stored, mut part_count) = (AccountRecord { version: new.version - 1, ..old }, 0);
        for part in split_changes(commit) {
            let (key, value) = (build_part_key(part_count), Some(codec::encode(&part)));
            let entries = vec![Entry { key, value, votes_id: None }];
            let part = Part { entries, ..Part::default() };
            self.commit_part(stored.is_active, &mut stored, part, rollback_id).await?;
            part_count += 1;
        }
        let mut state =
            codec::encode(&(MARKER_PREFIX, Marker { part_count, is_active: new.is_active }));
        state.extend(&new.state);
        (stored.next_sequence, stored.state) = (new.next_sequence, state);
        self.commit_part(true, &mut stored, Part::default(), rollback_id).await?;
        Ok(stored)
    }

    /// Completes the last step of the account whose record is `stored`, if that has a marker.
    pub async fn apply_parts(
        &self,
        stored: &mut AccountRecord,
        rollback_id: i64,
    ) -> Result<(), ServiceError> {
        let (Some(marker), _) = stored.split_state() else { return Ok(()) };
        for key in (0..marker.part_count).map(build_part_key) {
            // The commit that applies a part also removes it.
            let Some(bytes) = self.read_entry(&stored.name, &key).await? else { continue };
            let mut part: Part = codec::decode(&bytes)
                .map_err(|error| ServiceError::new(ErrorCode::StorageFailure, error))?;
            part.entries.push(Entry { key, value: None, votes_id: None });
            self.commit_part(true, stored, part, rollback_id).await?;
        }
        stored.state = stored.get_wallet_state().into();
        self.commit_part(marker.is_active, stored, Part::default(), rollback_id).await
    }

    /// Commits `stored` as the next version, with `is_active`.
    async fn commit_part(
        &self,
        is_active: bool,
        stored: &mut AccountRecord,
        Part { entries, payments, votes }: Part,
        rollback_id: i64,
    ) -> Result<(), ServiceError> {
        let was_active = std::mem::replace(&mut stored.is_active, is_active);
        stored.version += 1;
        let (account, payments) = (stored.clone(), payments.into_iter().map(Arc::new).collect());
        self.commit_account(AccountCommit {
            account,
            was_active,
            rollback_id,
            entries,
            payments,
            votes,
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tempfile::TempDir;

    use super::*;
    use crate::store::{
        Database, EmbeddedDatabase, Identity, RollbackDetector, Watermarks, compute_partition,
    };

    const NAME: &str = "alice";

    fn build_record(version: u64) -> AccountRecord {
        let (name, address, state) = (NAME.into(), String::new(), vec![version as u8]);
        AccountRecord { name, address, version, next_sequence: 0, is_active: false, state }
    }

    fn build_commit(entry_count: u32, value_length: usize) -> AccountCommit {
        let build_entry = |index: u32| Entry {
            key: codec::encode(&(0u8, index)),
            value: Some(vec![1; value_length]),
            votes_id: None,
        };
        AccountCommit {
            account: build_record(1),
            was_active: false,
            rollback_id: 0,
            entries: (0..entry_count).map(build_entry).collect(),
            payments: Vec::new(),
            votes: Vec::new(),
        }
    }

    async fn open_store(directory: &TempDir) -> BatchedStore {
        let database =
            Arc::new(EmbeddedDatabase::open(&directory.path().join("data"), true).unwrap());
        database.create_accounts(vec![build_record(0)]).await.unwrap();
        let identity =
            Identity { format_version: 1, network_id: String::new(), keys: String::new() };
        let (path, count) =
            (directory.path().join("watermarks"), RollbackDetector::count_watermarks(&*database));
        let watermarks = Watermarks::open(&path, &identity, count).unwrap();
        let detector = RollbackDetector::start(database.clone(), watermarks, Duration::ZERO);
        BatchedStore::start(database, &detector.await.unwrap().0)
    }

    async fn count_entries(store: &BatchedStore, entry_count: u32) -> usize {
        let keys = (0..entry_count).map(|index| (NAME.into(), codec::encode(&(0u8, index))));
        let values = store.database.read_entries(keys.collect()).await.unwrap();
        values.into_iter().filter(|value| value.as_ref().unwrap().is_some()).count()
    }

    #[test]
    fn parts_are_bounded_in_rows_and_in_bytes() {
        for (entry_count, value_length) in [(100_000, 1), (1000, 150_000)] {
            let commit = build_commit(entry_count, value_length);
            assert!(commit.compute_weight() > MAX_COMMIT_WEIGHT);
            let parts = Vec::from_iter(split_changes(commit));
            assert!(parts.iter().all(|part| part.entries.len() <= MAX_PART_WEIGHT));
            assert!(parts.iter().all(|part| codec::encode(part).len() < 40 << 20));
            assert_eq!(
                parts.iter().map(|part| part.entries.len() as u32).sum::<u32>(),
                entry_count
            );
        }
    }

    #[tokio::test]
    async fn next_worker_completes_an_interrupted_step() {
        let (directory, entry_count) = (TempDir::new().unwrap(), 40_000);
        let store = open_store(&directory).await;
        let list_active =
            async || store.database.list_active_accounts(compute_partition(NAME)).await.unwrap();
        store.store_parts(build_commit(entry_count, 1)).await.unwrap();
        assert_eq!(
            (count_entries(&store, entry_count).await, list_active().await),
            (0, vec![NAME.into()])
        );

        let mut stored = store.read_account(NAME).await.unwrap();
        assert_eq!(stored.get_wallet_state(), [1]);
        store.apply_parts(&mut stored, 0).await.unwrap();
        assert_eq!(
            (count_entries(&store, entry_count).await, list_active().await),
            (40_000, Vec::new())
        );
        assert_eq!(store.read_account(NAME).await.unwrap().state, [1]);
        assert_eq!(store.read_entry(NAME, &build_part_key(0)).await.unwrap(), None);
    }
}
