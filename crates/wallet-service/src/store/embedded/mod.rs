//! The store of a single instance: the layout of its records in an [`Engine`].

mod engine;

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow};
use async_trait::async_trait;
use borsh::BorshDeserialize;
use parking_lot::RwLock;
use quorumpay_crypto::sha256;
use quorumpay_protocol::Hash;
use tokio::{sync::Mutex, task::spawn_blocking, time::timeout};

use self::engine::{Batch, Engine};
use super::{
    AccountCommit, AccountRecord, CommitCounter, CounterReport, Database, GroupResult, Identity,
    Leases, Owner, PARTITION_COUNT, PaymentRecord, ReadResults, ReadStart, Rollback, STORE_TIMEOUT,
    compute_partition, run_with_timeout,
};

/// One encodes its group while the other syncs.
const WRITER_COUNT: usize = 2;

// The first byte of each row's key. Those of an account continue as in `build_row_prefix`.
const IDENTITY_TAG: u8 = 1;
const ACCOUNT_TAG: u8 = 2;
const ENTRY_TAG: u8 = 3;
const PAYMENT_TAG: u8 = 4;
/// Followed by the id.
const VOTES_TAG: u8 = 5;
/// Followed by the id.
const COUNTER_TAG: u8 = 8;
/// The ids of the counters whose watermarks can show that the store is current.
const COUNTER_IDS_TAG: u8 = 9;
const ROLLBACK_TAG: u8 = 10;
// The first byte of each key of the index.
/// Followed by the partition and the name.
const ACTIVE_TAG: u8 = 6;
/// Followed by the account's name, a zero byte and the idempotency key.
const UNFINISHED_TAG: u8 = 7;

pub(crate) struct EmbeddedDatabase {
    directory: Arc<Directory>,
    /// Held from the check that a name is unused until its account is durable.
    creation_lock: Arc<Mutex<()>>,
}

struct Directory {
    path: PathBuf,
    /// The error if a reopening has failed.
    records: RwLock<Result<Records, String>>,
}

struct Records {
    engine: Engine,
    /// Whether the replay may have completed a commit that had failed.
    is_reopened: bool,
}

impl Directory {
    fn access_records<T>(&self, task: impl FnOnce(&Records) -> Result<T>) -> Result<T> {
        task(self.records.read().as_ref().map_err(|error| anyhow!("{error}"))?)
    }

    /// Fails after a failed write, until the disk accepts writes again. It then opens the store as a start does.
    fn restore_health(&self) -> Result<()> {
        let Err(error) = self.access_records(|store| store.engine.check_health()) else {
            return Ok(());
        };
        // Reads continue meanwhile.
        if !Engine::is_repairable(&error) || Engine::probe_disk(&self.path).is_err() {
            return Err(error);
        }
        tracing::warn!(error = format!("{error:#}"), "reopening the store");
        let mut records = self.records.write();
        // This releases the directory's lock.
        *records = Err(String::new());
        *records = (Engine::open(&self.path, false))
            .map(|engine| Records { engine, is_reopened: true })
            .map_err(|error| format!("cannot reopen the store: {error:#}"));
        drop(records);
        self.access_records(|_| Ok(()))
    }
}

/// Returns what follows the tag in the keys of `account`. It starts with a hash, which selects the shard and decides
/// most comparisons. No name has a zero byte.
fn build_row_prefix(account: &str) -> Vec<u8> {
    [&sha256(&[account.as_bytes()])[..4], account.as_bytes(), &[0]].concat()
}

impl EmbeddedDatabase {
    pub fn open(directory: &Path, may_create: bool) -> Result<Self> {
        let records = Records { engine: Engine::open(directory, may_create)?, is_reopened: false };
        let directory = Directory { path: directory.into(), records: Ok(records).into() };
        Ok(Self { directory: directory.into(), creation_lock: Arc::default() })
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Records) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let directory = self.directory.clone();
        run_with_timeout(move || directory.access_records(task)).await
    }

    async fn read_by_keys<Key: Send + 'static, T: Send + 'static>(
        &self,
        keys: Vec<Key>,
        read: fn(&Records, Key) -> Result<Option<T>>,
    ) -> ReadResults<T> {
        self.run_blocking(move |store| Ok(keys.into_iter().map(|key| read(store, key)).collect()))
            .await
    }
}

impl Records {
    fn read_record<T: BorshDeserialize>(
        &self,
        tag: u8,
        account: &str,
        key: &[u8],
    ) -> Result<Option<T>> {
        self.engine.read_row(&[&[tag], &build_row_prefix(account)[..], key].concat())
    }

    fn read_votes(&self, id: Hash) -> Result<Vec<u8>> {
        let votes = self.engine.read_row(&[&[VOTES_TAG], &id[..]].concat())?;
        votes.with_context(|| format!("the votes {} are missing", hex::encode(id)))
    }

    fn read_entry(&self, (account, key): (String, Vec<u8>)) -> Result<Option<Vec<u8>>> {
        let entry: Option<(Vec<u8>, Option<Hash>)> = self.read_record(ENTRY_TAG, &account, &key)?;
        let Some((mut value, votes_id)) = entry else { return Ok(None) };
        if let Some(id) = votes_id {
            value.extend_from_slice(&self.read_votes(id)?);
        }
        Ok(Some(value))
    }

    fn has_previous_version(&self, account: &AccountRecord) -> bool {
        let stored = self.read_record::<AccountRecord>(ACCOUNT_TAG, &account.name, &[]);
        matches!(stored, Ok(Some(stored)) if stored.version + 1 == account.version)
    }

    fn read_rollback(&self) -> Result<Rollback> {
        Ok(self.engine.read_row(&[ROLLBACK_TAG])?.unwrap_or(Rollback::NONE))
    }

    fn read_counter(&self, counter: &CommitCounter) -> Result<u64> {
        Ok(self.engine.read_row(&build_counter_key(counter.id))?.unwrap_or(0))
    }

    fn read_payment(&self, account: &str, key: &str) -> Result<Option<PaymentRecord>> {
        self.read_record(PAYMENT_TAG, account, key.as_bytes())
    }
}

fn build_counter_key(id: i64) -> Vec<u8> {
    [&[COUNTER_TAG], &id.to_le_bytes()[..]].concat()
}

fn list_ids(counters: &[CommitCounter]) -> Vec<i64> {
    counters.iter().map(|counter| counter.id).collect()
}

/// `staged_votes` has the ids of the votes in `batch`.
fn stage_commit(batch: &mut Batch, staged_votes: &mut HashSet<Hash>, commit: &AccountCommit) {
    let AccountCommit { account, was_active, entries, payments, votes, .. } = commit;
    let (name, prefix) = (account.name.as_bytes(), &build_row_prefix(&account.name));
    batch.insert_row(&[&[ACCOUNT_TAG], prefix], account);
    if account.is_active != *was_active {
        let partition = compute_partition(&account.name);
        batch.update_index(&[&[ACTIVE_TAG, partition], name], account.is_active);
    }
    for entry in entries {
        let key: [&[u8]; _] = [&[ENTRY_TAG], prefix, &entry.key];
        match &entry.value {
            Some(value) => batch.insert_row(&key, &(value, entry.votes_id)),
            None => batch.remove_row(&key),
        }
    }
    for payment in payments {
        let key = payment.key.as_bytes();
        batch.insert_row(&[&[PAYMENT_TAG], prefix, key], payment);
        batch.update_index(&[&[UNFINISHED_TAG], name, &[0], key], payment.status.is_unfinished());
    }
    for (id, bytes) in votes.iter().filter(|(id, _)| staged_votes.insert(*id)) {
        batch.insert_row(&[&[VOTES_TAG], id], bytes);
    }
}

#[async_trait]
impl Database for EmbeddedDatabase {
    fn get_writer_count(&self) -> usize {
        WRITER_COUNT
    }

    async fn read_identity(&self) -> Result<Option<Identity>> {
        self.run_blocking(|store| store.engine.read_row(&[IDENTITY_TAG])).await
    }

    async fn initialize_store(&self, identity: Identity) -> Result<()> {
        let mut batch = Batch::default();
        batch.insert_row(&[&[IDENTITY_TAG]], &identity);
        self.run_blocking(|store| store.engine.commit_batch(batch)).await
    }

    async fn read_accounts(&self, names: Vec<String>) -> ReadResults<AccountRecord> {
        self.read_by_keys(names, |store, name| store.read_record(ACCOUNT_TAG, &name, &[])).await
    }

    async fn read_entries(&self, keys: Vec<(String, Vec<u8>)>) -> ReadResults<Vec<u8>> {
        self.read_by_keys(keys, Records::read_entry).await
    }

    async fn read_payments(&self, keys: Vec<(String, String)>) -> ReadResults<PaymentRecord> {
        self.read_by_keys(keys, |store, (account, key)| store.read_payment(&account, &key)).await
    }

    async fn read_votes(&self, id: Hash) -> Result<Vec<u8>> {
        self.run_blocking(move |store| store.read_votes(id)).await
    }

    /// It writes nothing, so lookups continue on a full disk. This process has every counter.
    async fn confirm_reads(&self, _: ReadStart, counters: Vec<CommitCounter>) -> Result<Vec<u64>> {
        self.run_blocking(move |store| {
            counters.iter().map(|each| store.read_counter(each)).collect()
        })
        .await
    }

    /// The files go back only while the service is stopped.
    async fn check_reads(&self, _: ReadStart, _: Vec<CommitCounter>) -> Result<()> {
        Ok(())
    }

    async fn create_accounts(&self, accounts: Vec<AccountRecord>) -> Result<()> {
        let creation = timeout(STORE_TIMEOUT, self.creation_lock.clone().lock_owned()).await;
        let creation = creation.context("an earlier creation of accounts has not ended")?;
        self.run_blocking(|store| {
            let (_creation, mut batch) = (creation, Batch::default());
            for account in accounts {
                if store.read_record::<AccountRecord>(ACCOUNT_TAG, &account.name, &[])?.is_none() {
                    batch.insert_row(&[&[ACCOUNT_TAG], &build_row_prefix(&account.name)], &account);
                }
            }
            store.engine.commit_batch(batch)
        })
        .await
    }

    /// It has no timeout, so a commit takes effect after its failure only by a reopening. Until then no version can differ,
    /// because one worker at a time commits to an account. The files go back only while the service is stopped.
    async fn commit_accounts(
        &self,
        commits: Vec<AccountCommit>,
        counter: CommitCounter,
    ) -> Result<GroupResult> {
        let (directory, counter_value) = (self.directory.clone(), counter.value + 1);
        let commit_group = move |store: &Records| {
            let (mut batch, mut staged_votes, mut are_applied) =
                (Batch::default(), HashSet::new(), Vec::new());
            for commit in &commits {
                let is_current = !store.is_reopened || store.has_previous_version(&commit.account);
                if is_current {
                    stage_commit(&mut batch, &mut staged_votes, commit);
                }
                are_applied.push(is_current);
            }
            batch.insert_row(&[&build_counter_key(counter.id)], &counter_value);
            store.engine.commit_batch(batch)?;
            Ok(GroupResult { are_applied, counter_value })
        };
        spawn_blocking(move || directory.access_records(commit_group)).await?
    }

    async fn verify_counters(&self, counters: Vec<CommitCounter>) -> Result<CounterReport> {
        let directory = self.directory.clone();
        run_with_timeout(move || directory.restore_health()).await?;
        self.run_blocking(move |store| {
            let stored_ids: Vec<i64> =
                store.engine.read_row(&[COUNTER_IDS_TAG])?.unwrap_or_default();
            let ids = list_ids(&counters);
            let has_unverified_counters =
                !stored_ids.is_empty() && !stored_ids.iter().any(|id| ids.contains(id));
            if !has_unverified_counters && stored_ids != ids {
                let mut batch = Batch::default();
                batch.insert_row(&[&[COUNTER_IDS_TAG]], &ids);
                store.engine.commit_batch(batch)?;
            }
            let values =
                counters.iter().map(|each| store.read_counter(each)).collect::<Result<_>>()?;
            Ok(CounterReport { values, has_unverified_counters, rollback: store.read_rollback()? })
        })
        .await
    }

    async fn record_rollback(&self, id: i64, counters: Vec<CommitCounter>) -> Result<()> {
        self.run_blocking(move |store| {
            let mut batch = Batch::default();
            if id > store.read_rollback()?.id {
                batch.insert_row(&[&[ROLLBACK_TAG]], &Rollback { id, is_accepted: false });
            }
            batch.insert_row(&[&[COUNTER_IDS_TAG]], &list_ids(&counters));
            for counter in counters {
                let value = counter.value.max(store.read_counter(&counter)? + 1);
                batch.insert_row(&[&build_counter_key(counter.id)], &value);
            }
            store.engine.commit_batch(batch)
        })
        .await
    }

    /// Only a start records a rollback, so `id` is the last.
    async fn accept_rollback(&self, id: i64) -> Result<()> {
        let mut batch = Batch::default();
        batch.insert_row(&[&[ROLLBACK_TAG]], &Rollback { id, is_accepted: true });
        self.run_blocking(|store| store.engine.commit_batch(batch)).await
    }

    async fn list_active_accounts(&self, partition: u8) -> Result<Vec<String>> {
        self.run_blocking(move |store| {
            let prefix = &[ACTIVE_TAG, partition];
            let keys = store.engine.iter_index(prefix, prefix);
            keys.map(|key| Ok(str::from_utf8(&key[prefix.len()..])?.into())).collect()
        })
        .await
    }

    async fn list_unfinished(
        &self,
        (account, key): (String, String),
        limit: usize,
    ) -> Result<Vec<PaymentRecord>> {
        self.run_blocking(move |store| {
            let after = [&[UNFINISHED_TAG], account.as_bytes(), &[0], key.as_bytes()].concat();
            let payments = store.engine.iter_index(&[UNFINISHED_TAG], &after).map(|joined| {
                let (account, key) =
                    str::from_utf8(&joined[1..])?.split_once('\0').unwrap_or_default();
                store.read_payment(account, key)?.context("an unfinished payment is missing")
            });
            // A payment can finish between the reads of its key and of its record.
            let is_finished = |payment: &PaymentRecord| !payment.status.is_unfinished();
            payments.filter(|result| !result.as_ref().is_ok_and(is_finished)).take(limit).collect()
        })
        .await
    }

    /// The directory's lock excludes other instances.
    async fn renew_leases(&self) -> Result<Leases> {
        Ok(Leases {
            owners: vec![Owner::Local; PARTITION_COUNT],
            has_acquired: false,
            defect: None,
        })
    }
}
