//! The durable key-value store under a wallet.

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::Mutex;

/// New values by key. `None` removes the key.
pub type WriteBatch = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// The fencing token of a writer's last commit. Each commit stores a higher one under `key`.
#[derive(Clone, Copy, Debug)]
pub struct Fence<'a> {
    pub key: &'a [u8],
    pub token: Option<&'a [u8]>,
}

/// A key-value store with atomic, durable commits, such as one table of a database.
///
/// Two writers could sign different transfers for one slot, so the implementation must exclude a
/// second one, or override [`Self::commit_fenced_batch`]. It must report corruption, also one that
/// hides a key, as [`io::ErrorKind::InvalidData`].
pub trait Store: Send + 'static {
    /// Returns the last committed value of `key`.
    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    /// Applies all of `batch`, and returns once it would survive a power loss. After an error or a
    /// crash, the store holds either all of the batch or none of it.
    fn commit_batch(&mut self, batch: &WriteBatch) -> io::Result<()>;

    /// Commits `batch` only if the store still has the token of `fence`, and returns whether it did.
    /// A store whose lock can expire must do both in one transaction.
    fn commit_fenced_batch(&mut self, batch: &WriteBatch, fence: Fence) -> io::Result<bool> {
        if self.read_value(fence.key)?.as_deref() != fence.token {
            return Ok(false);
        }
        self.commit_batch(batch).map(|()| true)
    }

    /// Announces a read of `key`, to a store that fetches its values in batches. Until it has one,
    /// reading it fails with [`io::ErrorKind::WouldBlock`].
    fn prefetch_value(&self, _key: &[u8]) {}

    /// Returns a value that is the same at each opening of this store, and differs for each copy of it, such as
    /// the inode and the creation time of its file. It is empty for a store that excludes copies by other means.
    ///
    /// A wallet whose store has another identity than at its last opening, or none, cancels the slot that it has owned
    /// before it signs, because the original may sign for that slot too.
    fn get_identity(&self) -> Option<Vec<u8>> {
        None
    }

    /// Returns false if [`Self::get_identity`] holds only for this opening, so that another one proves no copy.
    fn has_durable_identity(&self) -> bool {
        true
    }
}

/// A store for tests and simulations. Clones share the contents, so they outlive a wallet's crash.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    values: Arc<Mutex<BTreeMap<Vec<u8>, Vec<u8>>>>,
    identity: Vec<u8>,
}

impl MemoryStore {
    /// Returns an independent copy with the same identity, as the snapshot of a machine would make.
    #[must_use]
    pub fn copy_contents(&self) -> Self {
        self.copy_with_identity(self.identity.clone())
    }

    /// Returns an independent copy whose [`Store::get_identity`] is `identity`.
    #[must_use]
    pub fn copy_with_identity(&self, identity: Vec<u8>) -> Self {
        Self { values: Arc::new(Mutex::new(self.values.lock().clone())), identity }
    }
}

impl Store for MemoryStore {
    fn get_identity(&self) -> Option<Vec<u8>> {
        Some(self.identity.clone())
    }

    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.values.lock().get(key).cloned())
    }

    fn commit_batch(&mut self, batch: &WriteBatch) -> io::Result<()> {
        let mut values = self.values.lock();
        for (key, value) in batch {
            match value {
                Some(value) => values.insert(key.clone(), value.clone()),
                None => values.remove(key),
            };
        }
        Ok(())
    }
}
