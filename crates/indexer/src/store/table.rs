//! One index: a sorted buffer in memory over a keyspace that receives only whole sorted runs.
//!
//! The log can rebuild the buffer, so index entries need no journal and no concurrent memtable,
//! which are most of the cost of an ordinary insert (`journal/indexer.md`).

use std::{collections::BTreeMap, mem, ops::RangeInclusive, sync::Arc};

use fjall::Keyspace;
use parking_lot::RwLock;
use quorumpay_protocol::codec;

use super::{Position, Result, StoreError, read_value};

/// A 128-bit hash, and a number that orders the entries of that hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    /// Two words instead of a `u128`, whose alignment would pad the key to 32 bytes.
    pub hash: [u64; 2],
    pub number: u64,
}

impl Key {
    /// Takes the first 128 bits of `digest`.
    pub fn new(digest: &[u8; 32], number: u64) -> Self {
        let (words, _) = digest.as_chunks();
        Self { hash: [u64::from_be_bytes(words[0]), u64::from_be_bytes(words[1])], number }
    }

    /// Byte order equals key order.
    fn encode(self) -> [u8; 24] {
        let words = [self.hash[0], self.hash[1], self.number].map(u64::to_be_bytes);
        words.as_flattened().try_into().expect("three words have 24 bytes")
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    Ascending,
    Descending,
}

type Buffer = BTreeMap<Key, Position>;

#[derive(Default)]
struct Buffers {
    active: Buffer,
    /// The previous buffer, until the keyspace has its entries.
    sealed: Arc<Buffer>,
}

/// Entries move from the buffers to the keyspace, so a read that looks in that order misses none.
pub struct Table {
    buffers: RwLock<Buffers>,
    keyspace: Keyspace,
}

impl Table {
    pub fn new(keyspace: Keyspace) -> Self {
        Self { buffers: RwLock::default(), keyspace }
    }

    pub fn insert_entries(&self, entries: &[(Key, Position)]) {
        self.buffers.write().active.extend(entries.iter().copied());
    }

    pub fn get_buffered_count(&self) -> usize {
        self.buffers.read().active.len()
    }

    /// Starts a new buffer. The previous sealed one must have been flushed.
    pub fn seal_buffer(&self) {
        let mut buffers = self.buffers.write();
        assert!(buffers.sealed.is_empty(), "the previous buffer is not flushed");
        buffers.sealed = Arc::new(mem::take(&mut buffers.active));
    }

    /// Moves the sealed buffer to the keyspace, durably and atomically.
    pub fn flush_buffer(&self) -> Result<()> {
        let sealed = self.buffers.read().sealed.clone();
        let mut ingestion = self.keyspace.start_ingestion()?;
        for (key, position) in sealed.iter() {
            ingestion.write(key.encode(), position.0.to_le_bytes())?;
        }
        ingestion.finish()?;
        self.buffers.write().sealed = Arc::default();
        Ok(())
    }

    pub fn find_position(&self, key: Key) -> Result<Option<Position>> {
        let buffers = self.buffers.read();
        let position = buffers.active.get(&key).or_else(|| buffers.sealed.get(&key)).copied();
        drop(buffers);
        position.map_or_else(|| read_value(&self.keyspace, key.encode()), |found| Ok(Some(found)))
    }

    /// Returns the number and the position of the first `limit` entries of `hash` within `numbers`.
    pub fn list_entries(
        &self,
        hash: [u64; 2],
        numbers: RangeInclusive<u64>,
        order: Order,
        limit: usize,
    ) -> Result<Vec<(u64, Position)>> {
        let [first, last] = [*numbers.start(), *numbers.end()].map(|number| Key { hash, number });
        let (mut entries, buffers) = (BTreeMap::new(), self.buffers.read());
        for buffer in [&buffers.active, &buffers.sealed] {
            let found = take_in_order(buffer.range(first..=last), order, limit);
            entries.extend(found.map(|(key, position)| (key.number, *position)));
        }
        drop(buffers);
        let stored = self.keyspace.range(first.encode()..=last.encode());
        for entry in take_in_order(stored, order, limit) {
            let (key, value) = entry.into_inner()?;
            let number = key.last_chunk().ok_or(StoreError::from_corruption("a key is short"))?;
            entries.insert(u64::from_be_bytes(*number), codec::decode(&value)?);
        }
        Ok(take_in_order(entries.into_iter(), order, limit).collect())
    }
}

fn take_in_order<T>(
    mut items: impl DoubleEndedIterator<Item = T>,
    order: Order,
    limit: usize,
) -> impl Iterator<Item = T> {
    let take_next = move || match order {
        Order::Ascending => items.next(),
        Order::Descending => items.next_back(),
    };
    std::iter::from_fn(take_next).take(limit)
}
