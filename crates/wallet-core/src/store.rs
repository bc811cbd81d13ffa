//! The durable key-value store under a wallet.

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::Mutex;

/// New values by key. `None` removes the key.
pub type WriteBatch = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// A key-value store with atomic, durable commits, such as one table of a database.
///
/// The implementation must exclude a second writer for as long as it is open: two writers could
/// sign different transfers for one slot. It must report corruption, also one that hides a key, as
/// [`io::ErrorKind::InvalidData`].
pub trait Store: Send + 'static {
    /// Returns the last committed value of `key`.
    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    /// Applies all of `batch`, and returns once it would survive a power loss. After an error or a
    /// crash, the store holds either all of the batch or none of it.
    fn commit_batch(&mut self, batch: &WriteBatch) -> io::Result<()>;
}

/// A store for tests and simulations. Clones share the contents, so they outlive a wallet's crash.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore(Arc<Mutex<BTreeMap<Vec<u8>, Vec<u8>>>>);

impl MemoryStore {
    /// Returns an independent copy, as a backup would make.
    #[must_use]
    pub fn copy_contents(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }
}

impl Store for MemoryStore {
    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().get(key).cloned())
    }

    fn commit_batch(&mut self, batch: &WriteBatch) -> io::Result<()> {
        let mut values = self.0.lock();
        for (key, value) in batch {
            match value {
                Some(value) => values.insert(key.clone(), value.clone()),
                None => values.remove(key),
            };
        }
        Ok(())
    }
}
