//! The core's synchronous [`Store`], over the host's asynchronous one.
//!
//! A read is served from a cache, and otherwise fails and records what it lacks. So a step first
//! repeats its reads until all succeed. A commit is buffered, and the step's outputs wait for
//! [`HostStore::flush_changes`].

mod migrations;
mod trie;

use std::{collections::BTreeSet, io, mem::take, sync::Arc};

use parking_lot::Mutex;
use quorumpay_protocol::{Network, codec};
use quorumpay_wallet_core::{Fence, Store, WalletError, WriteBatch};
use serde::{Deserialize, Serialize};
use trie::{Checksum, Miss, ROOT_KEY, Trie, compute_checksum};

use crate::{
    SdkError,
    host::{Host, Id, Request, Response},
};

const FORMAT_VERSION: u32 = 2;
/// Every release reads `version` from this entry, and so refuses a newer store.
const HEADER_KEY: &str = "header";

/// The root covers the core's fencing token, so each commit changes this entry. It is the fence.
#[derive(Serialize, Deserialize)]
struct Header {
    version: u32,
    #[serde(with = "hex")]
    root: Checksum,
    /// Tells a corrupt `version` from a newer one.
    #[serde(with = "hex")]
    checksum: Checksum,
}

fn format_header(version: u32, root: Checksum) -> String {
    let header =
        Header { version, root, checksum: compute_checksum(&codec::encode(&(version, root))) };
    serde_json::to_string(&header).expect("a header has a JSON form")
}

#[derive(Default)]
struct Cache {
    trie: Trie,
    misses: BTreeSet<Miss>,
    unflushed: WriteBatch,
    /// The text of the last commit's header.
    header: Option<String>,
    /// The keys of format 1, which the next commit removes.
    obsolete_keys: Vec<String>,
}

/// Clones share the cache.
#[derive(Clone)]
pub struct HostStore {
    host: Host,
    wallet: Id,
    has_fencing: bool,
    identity: Vec<u8>,
    has_durable_identity: bool,
    cache: Arc<Mutex<Cache>>,
}

impl Store for HostStore {
    fn get_identity(&self) -> Option<Vec<u8>> {
        Some(self.identity.clone())
    }

    fn has_durable_identity(&self) -> bool {
        self.has_durable_identity
    }

    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let Cache { trie, misses, unflushed, .. } = &mut *self.cache.lock();
        if let Some(value) = unflushed.get(key) {
            return Ok(value.clone());
        }
        trie.read_value(key).map(|value| value.map(Vec::from)).map_err(|miss| {
            misses.insert(miss);
            io::ErrorKind::WouldBlock.into()
        })
    }

    fn prefetch_value(&self, key: &[u8]) {
        let Cache { trie, misses, .. } = &mut *self.cache.lock();
        misses.extend(trie.read_value(key).err());
    }

    fn commit_batch(&mut self, batch: &WriteBatch) -> io::Result<()> {
        self.cache.lock().unflushed.append(&mut batch.clone());
        Ok(())
    }

    /// [`Self::flush_changes`] checks the fence.
    fn commit_fenced_batch(&mut self, batch: &WriteBatch, _: Fence) -> io::Result<bool> {
        self.commit_batch(batch).map(|()| true)
    }
}

impl HostStore {
    /// A store without an `identity` gets a new one at each opening, and so owns a slot only until it is closed.
    pub fn new(host: Host, wallet: Id, has_fencing: bool, identity: Option<String>) -> Self {
        let identity = identity.filter(|text| !text.is_empty());
        let has_durable_identity = identity.is_some();
        let identity =
            identity.map_or_else(|| rand::random::<[u8; 16]>().into(), String::into_bytes);
        Self { host, wallet, has_fencing, identity, has_durable_identity, cache: Arc::default() }
    }

    /// Returns false if the store is empty. The next flush completes the migration of format 1.
    pub async fn load_contents(&mut self, network: &Network) -> Result<bool, SdkError> {
        let Some(text) = self.read_text(HEADER_KEY).await? else {
            let has_root = self.read_text(ROOT_KEY).await?.is_some();
            if has_root || self.list_keys().await?.is_some_and(|keys| !keys.is_empty()) {
                Err(WalletError::Corrupt(format!("entry {HEADER_KEY:?} is missing")))?;
            }
            return Ok(false);
        };
        self.cache.lock().header = Some(text.clone());
        if let Some(header) = migrations::parse_header(&text) {
            self.import_format_1(network, header).await?;
            return Ok(true);
        }
        let header = serde_json::from_str::<Header>(&text).ok();
        let header = header.filter(|header| format_header(header.version, header.root) == text);
        let header = header.ok_or_else(|| {
            WalletError::Corrupt(format!("entry {HEADER_KEY:?} does not match its checksum"))
        })?;
        WalletError::check_version(FORMAT_VERSION, header.version)?;
        self.cache.lock().trie.root = Some(header.root);
        self.upgrade_contents().await?;
        Ok(true)
    }

    /// Repeats `read` until the cache has had every value that it reads, and returns that result.
    pub async fn repeat_until_cached<T>(
        &self,
        mut read: impl FnMut() -> T,
    ) -> Result<T, WalletError> {
        loop {
            let (result, misses) = (read(), take(&mut self.cache.lock().misses));
            if misses.is_empty() {
                return Ok(result);
            }
            let texts =
                self.read_texts(misses.iter().map(|miss| miss.key.clone()).collect()).await?;
            let mut entries = misses.into_iter().zip(texts);
            let result = entries
                .try_for_each(|(miss, text)| self.cache.lock().trie.insert_entry(miss, text));
            if result.is_err() {
                // Another writer changes entries too.
                self.check_fence().await?;
            }
            result?;
        }
    }

    pub fn has_unflushed_changes(&self) -> bool {
        !self.cache.lock().unflushed.is_empty()
    }

    /// Makes the buffered commits durable, in one commit of the host's store. Fails if another writer has
    /// committed, even without changes: the step has answered from the cache.
    pub async fn flush_changes(&self) -> Result<(), WalletError> {
        if self.has_unflushed_changes() {
            return self.force_commit().await;
        }
        self.check_fence().await?;
        self.cache.lock().trie.evict_entries();
        Ok(())
    }

    /// Flushes, and commits even without changes. That makes everything durable that was read: a process
    /// that is killed before its sync leaves a commit that is visible until the next power loss.
    pub async fn force_commit(&self) -> Result<(), WalletError> {
        let changes = take(&mut self.cache.lock().unflushed);
        self.repeat_until_cached(|| {
            let Cache { trie, misses, .. } = &mut *self.cache.lock();
            misses.extend(
                changes.keys().filter_map(|key| trie.find_checksum(compute_checksum(key)).err()),
            );
        })
        .await?;
        if !self.has_fencing {
            self.check_fence().await?;
        }
        match self.host.send_request(self.build_commit(changes)).await {
            Response::Committed(true) => {}
            Response::Committed(false) => return Err(WalletError::Fenced),
            response => return Err(convert_failure(response)),
        }
        self.cache.lock().trie.evict_entries();
        Ok(())
    }

    fn build_commit(&self, changes: WriteBatch) -> Request {
        let mut cache = self.cache.lock();
        let mut batch = cache.trie.apply_batch(&changes);
        batch.extend(take(&mut cache.obsolete_keys).into_iter().map(|key| (key, None)));
        let header = cache.trie.root.map(|root| format_header(FORMAT_VERSION, root));
        batch.push((HEADER_KEY.into(), header.clone()));
        let fence = (HEADER_KEY.into(), std::mem::replace(&mut cache.header, header));
        Request::Commit { wallet: self.wallet, batch, fence: self.has_fencing.then_some(fence) }
    }

    async fn check_fence(&self) -> Result<(), WalletError> {
        let header = self.read_text(HEADER_KEY).await?;
        (header == self.cache.lock().header).then_some(()).ok_or(WalletError::Fenced)
    }

    async fn read_text(&self, key: &str) -> Result<Option<String>, WalletError> {
        Ok(self.read_texts(vec![key.into()]).await?.remove(0))
    }

    async fn read_texts(&self, keys: Vec<String>) -> Result<Vec<Option<String>>, WalletError> {
        let key_count = keys.len();
        match self.host.send_request(Request::Read { wallet: self.wallet, keys }).await {
            Response::Values(values) if values.len() == key_count => Ok(values),
            response => Err(convert_failure(response)),
        }
    }

    async fn list_keys(&self) -> Result<Option<Vec<String>>, WalletError> {
        match self.host.send_request(Request::ListKeys { wallet: self.wallet }).await {
            Response::Keys(keys) => Ok(keys),
            response => Err(convert_failure(response)),
        }
    }
}

fn convert_failure(response: Response) -> WalletError {
    match response {
        Response::Failed { is_corrupt: true, detail } => WalletError::Corrupt(detail),
        response => {
            io::Error::other(format!("the store failed: {}", response.describe_failure())).into()
        }
    }
}
