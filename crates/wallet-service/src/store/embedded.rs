//! The store of a single instance. A fjall database has one writer, so the partitions are divided among several.

use std::{
    collections::HashSet, fs::DirBuilder, ops::Bound, os::unix::fs::DirBuilderExt, path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use borsh::BorshDeserialize;
use fjall::{Keyspace, KeyspaceCreateOptions, OwnedWriteBatch, PersistMode, Readable};
use parking_lot::Mutex;
use quorumpay_crypto::sha256;
use quorumpay_protocol::{Hash, codec};
use quorumpay_storage::{Disk, FileLock, OsDisk};

use super::{
    AccountCommit, AccountRecord, Database, Identity, Leases, Owner, PARTITION_COUNT,
    PaymentRecord, compute_partition,
};

/// Part of the format.
const SHARD_COUNT: usize = 8;
const IDENTITY_KEY: &str = "identity";
const SHARD_CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
/// Together, the descriptors that [`quorumpay_service::count_client_descriptors`] leaves for links.
const MAX_SHARD_FILES: usize = 32;
/// The database creates files that the umask alone restricts.
const DIRECTORY_MODE: u32 = 0o700;

pub(crate) struct EmbeddedDatabase(Arc<Shards>);

struct Shards {
    shards: Vec<Tables>,
    /// Held from the check that a name is unused until its account is durable. Commits need no lock, because
    /// those of one account never overlap.
    creation_lock: Mutex<()>,
    _lock: FileLock,
}

/// The keys of `accounts`, `entries` and `payments` are those of [`build_hashed_key`].
struct Tables {
    metadata: Keyspace,
    accounts: Keyspace,
    entries: Keyspace,
    payments: Keyspace,
    votes: Keyspace,
    /// The partition and the name of each active account.
    active: Keyspace,
    /// The [`join_key`] of each unfinished payment.
    unfinished: Keyspace,
    database: fjall::Database,
}

/// No name has a zero byte.
fn join_key(account: &str, key: impl AsRef<[u8]>) -> Vec<u8> {
    [account.as_bytes(), &[0], key.as_ref()].concat()
}

/// Starts with four bytes of a hash, because fjall compares those without following a pointer, and names often
/// have a common prefix.
fn build_hashed_key(account: &str, key: impl AsRef<[u8]>) -> Vec<u8> {
    let hash = sha256(&[account.as_bytes()]);
    [&hash[..4], account.as_bytes(), &[0], key.as_ref()].concat()
}

fn read_record<T: BorshDeserialize>(table: &Keyspace, key: impl AsRef<[u8]>) -> Result<Option<T>> {
    Ok(table.get(key)?.map(|bytes| codec::decode(&bytes)).transpose()?)
}

impl EmbeddedDatabase {
    pub fn open(directory: &Path, may_create: bool) -> Result<Self> {
        let paths = (0..SHARD_COUNT).map(|index| directory.join(format!("shard-{index}")));
        for path in paths.clone() {
            ensure!(
                may_create || path.try_exists()?,
                "{} is missing; run `quorumpay wallet-service init` once, before the first start",
                path.display()
            );
        }
        DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(directory)?;
        let (disk, _lock) = (OsDisk::open(directory)?, FileLock::acquire(directory)?);
        let shards = paths.map(|path| Tables::open(&path)).collect::<Result<_>>()?;
        disk.sync_directory()?;
        Ok(Self(Arc::new(Shards { shards, creation_lock: Mutex::default(), _lock })))
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Shards) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let shards = self.0.clone();
        tokio::task::spawn_blocking(move || task(&shards)).await?
    }

    async fn read_each<Key: Send + 'static, T: Send + 'static>(
        &self,
        keys: Vec<Key>,
        read: fn(&Shards, Key) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.run_blocking(move |shards| keys.into_iter().map(|key| read(shards, key)).collect())
            .await
    }
}

fn get_shard_index(partition: u8) -> usize {
    usize::from(partition) % SHARD_COUNT
}

impl Shards {
    fn get_tables(&self, account: &str) -> &Tables {
        &self.shards[get_shard_index(compute_partition(account))]
    }

    /// Votes are in the shard that has needed them first.
    fn find_votes(&self, id: Hash) -> Result<Option<fjall::Slice>> {
        Ok(self.shards.iter().find_map(|tables| tables.votes.get(id).transpose()).transpose()?)
    }

    fn read_votes(&self, id: Hash) -> Result<fjall::Slice> {
        self.find_votes(id)?.with_context(|| format!("the votes {} are missing", hex::encode(id)))
    }

    fn read_entry(&self, (account, key): (String, Vec<u8>)) -> Result<Option<Vec<u8>>> {
        let entry: Option<(Vec<u8>, Option<Hash>)> =
            read_record(&self.get_tables(&account).entries, build_hashed_key(&account, key))?;
        let Some((mut value, votes_id)) = entry else { return Ok(None) };
        if let Some(id) = votes_id {
            value.extend_from_slice(&self.read_votes(id)?);
        }
        Ok(Some(value))
    }

    /// Passes `stage` each item with the batch of its account's shard, and then commits those batches.
    fn write_items<Item, T>(
        &self,
        items: Vec<Item>,
        get_account: fn(&Item) -> &str,
        mut stage: impl FnMut(usize, &mut OwnedWriteBatch, Item) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut batches = Vec::from_iter(self.shards.iter().map(Tables::start_batch));
        let stage_item = |item| {
            let index = get_shard_index(compute_partition(get_account(&item)));
            stage(index, &mut batches[index], item)
        };
        let outputs = items.into_iter().map(stage_item).collect::<Result<_>>()?;
        batches.into_iter().try_for_each(OwnedWriteBatch::commit)?;
        Ok(outputs)
    }
}

impl Tables {
    fn open(path: &Path) -> Result<Self> {
        let builder =
            fjall::Database::builder(path).cache_size(SHARD_CACHE_BYTES).worker_threads(2);
        let database = builder.max_cached_files(Some(MAX_SHARD_FILES)).open()?;
        // A killed process may have written its last commit without syncing it.
        database.persist(PersistMode::SyncAll)?;
        let options = || KeyspaceCreateOptions::default().max_memtable_size(MEMTABLE_BYTES);
        Ok(Self {
            metadata: database.keyspace("metadata", options)?,
            accounts: database.keyspace("accounts", options)?,
            entries: database.keyspace("entries", options)?,
            payments: database.keyspace("payments", options)?,
            votes: database.keyspace("votes", options)?,
            active: database.keyspace("active", options)?,
            unfinished: database.keyspace("unfinished", options)?,
            database,
        })
    }

    fn start_batch(&self) -> OwnedWriteBatch {
        self.database.batch().durability(Some(PersistMode::SyncData))
    }

    fn list_unfinished(&self, after: &[u8], limit: usize) -> Result<Vec<PaymentRecord>> {
        let snapshot = self.database.snapshot();
        let range = (Bound::Excluded(after.to_vec()), Bound::Unbounded);
        let read_payment = |entry: fjall::Guard| {
            let joined = entry.key()?;
            let (account, key) = str::from_utf8(&joined)?.split_once('\0').unwrap_or_default();
            let bytes = snapshot.get(&self.payments, build_hashed_key(account, key))?;
            Ok(codec::decode(&bytes.context("an unfinished payment is missing")?)?)
        };
        snapshot.range(&self.unfinished, range).take(limit).map(read_payment).collect()
    }

    fn stage_commit(
        &self,
        batch: &mut OwnedWriteBatch,
        AccountCommit { account, entries, payments, .. }: AccountCommit,
    ) -> Result<bool> {
        let (name, account_key) = (&account.name, build_hashed_key(&account.name, []));
        let stored: Option<AccountRecord> = read_record(&self.accounts, &account_key)?;
        let Some(stored) = stored.filter(|stored| stored.version + 1 == account.version) else {
            return Ok(false);
        };
        batch.insert(&self.accounts, account_key, codec::encode(&account));
        if stored.is_active != account.is_active {
            let key = [&[compute_partition(name)], name.as_bytes()].concat();
            update_index(batch, &self.active, key, account.is_active);
        }
        for entry in entries {
            let key = build_hashed_key(name, entry.key);
            match entry.value {
                Some(value) => {
                    batch.insert(&self.entries, key, codec::encode(&(value, entry.votes_id)))
                }
                None => batch.remove(&self.entries, key),
            }
        }
        for payment in payments {
            let key = join_key(name, &payment.key);
            batch.insert(
                &self.payments,
                build_hashed_key(name, &payment.key),
                codec::encode(&payment),
            );
            update_index(batch, &self.unfinished, key, payment.status.is_unfinished());
        }
        Ok(true)
    }
}

fn update_index(batch: &mut OwnedWriteBatch, index: &Keyspace, key: Vec<u8>, is_member: bool) {
    if is_member { batch.insert(index, key, []) } else { batch.remove(index, key) }
}

#[async_trait]
impl Database for EmbeddedDatabase {
    fn get_writer_count(&self) -> usize {
        SHARD_COUNT
    }

    async fn read_identity(&self) -> Result<Option<Identity>> {
        self.run_blocking(|store| {
            let read_identity = |tables: &Tables| read_record(&tables.metadata, IDENTITY_KEY);
            let mut identities =
                store.shards.iter().map(read_identity).collect::<Result<Vec<_>>>()?;
            identities.dedup();
            ensure!(identities.len() == 1, "a shard of the store is empty, or belongs to another");
            Ok(identities.remove(0))
        })
        .await
    }

    async fn initialize_store(&self, identity: Identity) -> Result<()> {
        self.run_blocking(move |store| {
            store.shards.iter().try_for_each(|tables| {
                let mut batch = tables.start_batch();
                batch.insert(&tables.metadata, IDENTITY_KEY, codec::encode(&identity));
                Ok(batch.commit()?)
            })
        })
        .await
    }

    async fn read_accounts(&self, names: Vec<String>) -> Result<Vec<Option<AccountRecord>>> {
        self.read_each(names, |store, name| {
            read_record(&store.get_tables(&name).accounts, build_hashed_key(&name, []))
        })
        .await
    }

    async fn read_entries(&self, keys: Vec<(String, Vec<u8>)>) -> Result<Vec<Option<Vec<u8>>>> {
        self.read_each(keys, Shards::read_entry).await
    }

    async fn read_payments(
        &self,
        keys: Vec<(String, String)>,
    ) -> Result<Vec<Option<PaymentRecord>>> {
        let read_payment = |store: &Shards, (account, key): (String, String)| {
            read_record(&store.get_tables(&account).payments, build_hashed_key(&account, key))
        };
        self.read_each(keys, read_payment).await
    }

    async fn read_votes(&self, id: Hash) -> Result<Vec<u8>> {
        self.run_blocking(move |store| Ok(store.read_votes(id)?.to_vec())).await
    }

    async fn create_accounts(&self, accounts: Vec<AccountRecord>) -> Result<()> {
        self.run_blocking(|store| {
            let _creation = store.creation_lock.lock();
            let stage = |index: usize, batch: &mut OwnedWriteBatch, account: AccountRecord| {
                let (table, key) =
                    (&store.shards[index].accounts, build_hashed_key(&account.name, []));
                if !table.contains_key(&key)? {
                    batch.insert(table, key, codec::encode(&account));
                }
                Ok(())
            };
            store.write_items(accounts, |account| &account.name, stage).map(drop)
        })
        .await
    }

    async fn commit_accounts(&self, commits: Vec<AccountCommit>) -> Result<Vec<bool>> {
        self.run_blocking(|store| {
            let mut staged_votes = HashSet::new();
            let stage = |index: usize, batch: &mut OwnedWriteBatch, commit: AccountCommit| {
                let tables = &store.shards[index];
                for (id, bytes) in &commit.votes {
                    if staged_votes.insert((index, *id)) && store.find_votes(*id)?.is_none() {
                        batch.insert(&tables.votes, *id, &bytes[..]);
                    }
                }
                tables.stage_commit(batch, commit)
            };
            store.write_items(commits, |commit| &commit.account.name, stage)
        })
        .await
    }

    async fn list_active_accounts(&self, partition: u8) -> Result<Vec<String>> {
        self.run_blocking(move |store| {
            let entries = store.shards[get_shard_index(partition)].active.prefix([partition]);
            entries.map(|entry| Ok(str::from_utf8(&entry.key()?[1..])?.into())).collect()
        })
        .await
    }

    async fn list_unfinished(
        &self,
        (account, key): (String, String),
        limit: usize,
    ) -> Result<Vec<PaymentRecord>> {
        self.run_blocking(move |store| {
            let (after, mut records) = (join_key(&account, key), Vec::new());
            for tables in &store.shards {
                records.extend(tables.list_unfinished(&after, limit)?);
            }
            records.sort_by(|left, right| {
                (&left.account, &left.key).cmp(&(&right.account, &right.key))
            });
            records.truncate(limit);
            Ok(records)
        })
        .await
    }

    /// The directory's lock excludes other instances. This fails after a failed write.
    async fn renew_leases(&self) -> Result<Leases> {
        let check_shard = |tables: &Tables| Ok(tables.database.persist(PersistMode::Buffer)?);
        self.run_blocking(move |store| store.shards.iter().try_for_each(check_shard)).await?;
        Ok(Leases { owners: vec![Owner::Local; PARTITION_COUNT], has_acquired: false })
    }
}
