//! The store of a single instance, in a fjall database.

use std::{
    collections::HashSet, fs::DirBuilder, ops::Bound, os::unix::fs::DirBuilderExt, path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use borsh::BorshDeserialize;
use fjall::{Keyspace, KeyspaceCreateOptions, OwnedWriteBatch, PersistMode, Readable};
use parking_lot::Mutex;
use quorumpay_protocol::{Hash, codec};
use quorumpay_storage::{Disk, FileLock, OsDisk};

use super::{
    AccountCommit, AccountRecord, Database, Identity, Leases, Owner, PARTITION_COUNT,
    PaymentRecord, compute_partition,
};

const DATABASE_NAME: &str = "wallets";
const IDENTITY_KEY: &str = "identity";
const CACHE_BYTES: u64 = 256 << 20;
const MEMTABLE_BYTES: u64 = 32 << 20;
/// Half of the descriptors that [`quorumpay_service::count_client_descriptors`] leaves for links.
const MAX_CACHED_FILES: usize = 128;
/// The database creates files that the umask alone restricts.
const DIRECTORY_MODE: u32 = 0o700;

pub(crate) struct EmbeddedDatabase(Arc<Tables>);

/// A key that has two parts starts with the account's name and a zero byte, which no name has.
struct Tables {
    metadata: Keyspace,
    accounts: Keyspace,
    entries: Keyspace,
    payments: Keyspace,
    votes: Keyspace,
    /// The partition and the name of each active account.
    active: Keyspace,
    /// The keys of the unfinished payments.
    unfinished: Keyspace,
    database: fjall::Database,
    /// Held from the reads that decide a write until that write is durable.
    writer: Mutex<()>,
    _lock: FileLock,
}

fn join_key(account: &str, key: impl AsRef<[u8]>) -> Vec<u8> {
    [account.as_bytes(), &[0], key.as_ref()].concat()
}

fn read_record<T: BorshDeserialize>(table: &Keyspace, key: impl AsRef<[u8]>) -> Result<Option<T>> {
    Ok(table.get(key)?.map(|bytes| codec::decode(&bytes)).transpose()?)
}

impl EmbeddedDatabase {
    pub fn open(directory: &Path, may_create: bool) -> Result<Self> {
        let path = directory.join(DATABASE_NAME);
        ensure!(
            may_create || path.try_exists()?,
            "it has no store; run `quorumpay wallet-service init` once, before the first start"
        );
        DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(directory)?;
        let (disk, lock) = (OsDisk::open(directory)?, FileLock::acquire(directory)?);
        let builder = fjall::Database::builder(path).cache_size(CACHE_BYTES);
        let database = builder.max_cached_files(Some(MAX_CACHED_FILES)).open()?;
        disk.sync_directory()?;
        // A killed process may have written its last commit without syncing it.
        database.persist(PersistMode::SyncAll)?;
        let options = || KeyspaceCreateOptions::default().max_memtable_size(MEMTABLE_BYTES);
        Ok(Self(Arc::new(Tables {
            metadata: database.keyspace("metadata", options)?,
            accounts: database.keyspace("accounts", options)?,
            entries: database.keyspace("entries", options)?,
            payments: database.keyspace("payments", options)?,
            votes: database.keyspace("votes", options)?,
            active: database.keyspace("active", options)?,
            unfinished: database.keyspace("unfinished", options)?,
            database,
            writer: Mutex::default(),
            _lock: lock,
        })))
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Tables) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let tables = self.0.clone();
        tokio::task::spawn_blocking(move || task(&tables)).await?
    }

    async fn read_each<Key: Send + 'static, T: Send + 'static>(
        &self,
        keys: Vec<Key>,
        read: fn(&Tables, Key) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.run_blocking(move |tables| keys.into_iter().map(|key| read(tables, key)).collect())
            .await
    }

    async fn write_batch<T: Send + 'static>(
        &self,
        stage: impl FnOnce(&Tables, &mut OwnedWriteBatch) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_blocking(|tables| {
            let _writer = tables.writer.lock();
            let mut batch = tables.database.batch().durability(Some(PersistMode::SyncData));
            let output = stage(tables, &mut batch)?;
            batch.commit()?;
            Ok(output)
        })
        .await
    }
}

impl Tables {
    fn read_votes(&self, id: Hash) -> Result<fjall::Slice> {
        self.votes.get(id)?.with_context(|| format!("the votes {} are missing", hex::encode(id)))
    }

    fn read_entry(&self, (account, key): (String, Vec<u8>)) -> Result<Option<Vec<u8>>> {
        let entry: Option<(Vec<u8>, Option<Hash>)> =
            read_record(&self.entries, join_key(&account, key))?;
        let Some((mut value, votes_id)) = entry else { return Ok(None) };
        if let Some(id) = votes_id {
            value.extend_from_slice(&self.read_votes(id)?);
        }
        Ok(Some(value))
    }

    fn stage_commit(
        &self,
        batch: &mut OwnedWriteBatch,
        staged_votes: &mut HashSet<Hash>,
        AccountCommit { account, entries, payments, votes }: AccountCommit,
    ) -> Result<bool> {
        let name = &account.name;
        let stored: Option<AccountRecord> = read_record(&self.accounts, name)?;
        let Some(stored) = stored.filter(|stored| stored.version + 1 == account.version) else {
            return Ok(false);
        };
        batch.insert(&self.accounts, name.as_str(), codec::encode(&account));
        if stored.is_active != account.is_active {
            let key = [&[compute_partition(name)], name.as_bytes()].concat();
            update_index(batch, &self.active, key, account.is_active);
        }
        for entry in entries {
            let key = join_key(name, entry.key);
            match entry.value {
                Some(value) => {
                    batch.insert(&self.entries, key, codec::encode(&(value, entry.votes_id)))
                }
                None => batch.remove(&self.entries, key),
            }
        }
        for payment in payments {
            let key = join_key(name, &payment.key);
            batch.insert(&self.payments, &key[..], codec::encode(&payment));
            update_index(batch, &self.unfinished, key, payment.status.is_unfinished());
        }
        for (id, bytes) in votes {
            if staged_votes.insert(id) && !self.votes.contains_key(id)? {
                batch.insert(&self.votes, id, bytes);
            }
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
        1
    }

    async fn read_identity(&self) -> Result<Option<Identity>> {
        self.run_blocking(|tables| read_record(&tables.metadata, IDENTITY_KEY)).await
    }

    async fn initialize_store(&self, identity: Identity) -> Result<()> {
        self.write_batch(move |tables, batch| {
            batch.insert(&tables.metadata, IDENTITY_KEY, codec::encode(&identity));
            Ok(())
        })
        .await
    }

    async fn read_accounts(&self, names: Vec<String>) -> Result<Vec<Option<AccountRecord>>> {
        self.read_each(names, |tables, name| read_record(&tables.accounts, name)).await
    }

    async fn read_entries(&self, keys: Vec<(String, Vec<u8>)>) -> Result<Vec<Option<Vec<u8>>>> {
        self.read_each(keys, Tables::read_entry).await
    }

    async fn read_payments(
        &self,
        keys: Vec<(String, String)>,
    ) -> Result<Vec<Option<PaymentRecord>>> {
        let read_payment = |tables: &Tables, (account, key): (String, String)| {
            read_record(&tables.payments, join_key(&account, key))
        };
        self.read_each(keys, read_payment).await
    }

    async fn read_votes(&self, id: Hash) -> Result<Vec<u8>> {
        self.run_blocking(move |tables| Ok(tables.read_votes(id)?.to_vec())).await
    }

    async fn create_accounts(&self, accounts: Vec<AccountRecord>) -> Result<()> {
        self.write_batch(|tables, batch| {
            for account in accounts {
                if !tables.accounts.contains_key(&account.name)? {
                    batch.insert(&tables.accounts, account.name.as_str(), codec::encode(&account));
                }
            }
            Ok(())
        })
        .await
    }

    async fn commit_accounts(&self, commits: Vec<AccountCommit>) -> Result<Vec<bool>> {
        self.write_batch(|tables, batch| {
            let mut staged_votes = HashSet::new();
            let stage = |commit| tables.stage_commit(batch, &mut staged_votes, commit);
            commits.into_iter().map(stage).collect()
        })
        .await
    }

    async fn list_active_accounts(&self, partition: u8) -> Result<Vec<String>> {
        self.run_blocking(move |tables| {
            let entries = tables.active.prefix([partition]);
            entries.map(|entry| Ok(str::from_utf8(&entry.key()?[1..])?.into())).collect()
        })
        .await
    }

    async fn list_unfinished(
        &self,
        (account, key): (String, String),
        limit: usize,
    ) -> Result<Vec<PaymentRecord>> {
        self.run_blocking(move |tables| {
            let snapshot = tables.database.snapshot();
            let range = (Bound::Excluded(join_key(&account, key)), Bound::Unbounded);
            let read_payment = |entry: fjall::Guard| {
                let bytes = snapshot.get(&tables.payments, entry.key()?)?;
                Ok(codec::decode(&bytes.context("an unfinished payment is missing")?)?)
            };
            snapshot.range(&tables.unfinished, range).take(limit).map(read_payment).collect()
        })
        .await
    }

    /// The directory's lock excludes other instances. This fails after a failed write.
    async fn renew_leases(&self) -> Result<Leases> {
        self.run_blocking(|tables| Ok(tables.database.persist(PersistMode::Buffer)?)).await?;
        Ok(Leases { owners: vec![Owner::Local; PARTITION_COUNT], has_acquired: false })
    }
}
