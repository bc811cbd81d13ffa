//! One index: a sorted buffer in memory over a keyspace that receives only whole sorted runs.
//!
//! The log can rebuild the buffer, so index entries need no journal and no concurrent memtable,
//! which are most of the cost of an ordinary insert (`journal/indexer.md`).

use std::{collections::BTreeMap, mem, ops::RangeInclusive, sync::Arc};

use fjall::{Keyspace, UserKey};
use parking_lot::RwLock;
use quorumpay_protocol::codec;

use super::{Position, Result, StoreError, read_value};

/// The part of a key that orders the entries of one hash.
pub trait Number: Copy + Ord {
    const MAX: Self;

    /// Byte order equals key order.
    fn encode_key(self, hash: [u64; 2]) -> UserKey;
    fn decode_key(key: &[u8]) -> Option<Self>;
}

impl Number for u64 {
    const MAX: Self = u64::MAX;

    fn encode_key(self, [high, low]: [u64; 2]) -> UserKey {
        [high, low, self].map(u64::to_be_bytes).as_flattened().into()
    }

    fn decode_key(key: &[u8]) -> Option<Self> {
        key.last_chunk().copied().map(u64::from_be_bytes)
    }
}

impl Number for (u64, Position) {
    const MAX: Self = (u64::MAX, Position(u64::MAX));

    fn encode_key(self, [high, low]: [u64; 2]) -> UserKey {
        [high, low, self.0, self.1.0].map(u64::to_be_bytes).as_flattened().into()
    }

    fn decode_key(key: &[u8]) -> Option<Self> {
        let (rest, position) = key.split_last_chunk()?;
        Some((u64::decode_key(rest)?, Position(u64::from_be_bytes(*position))))
    }
}

/// A 128-bit hash, and a number that orders the entries of that hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key<N = u64> {
    /// Two words instead of a `u128`, whose alignment would pad the key to 32 bytes.
    pub hash: [u64; 2],
    pub number: N,
}

impl Key {
    /// Takes the first 128 bits of `digest`.
    pub fn new(digest: &[u8; 32], number: u64) -> Self {
        let (words, _) = digest.as_chunks();
        Self { hash: [u64::from_be_bytes(words[0]), u64::from_be_bytes(words[1])], number }
    }
}

impl<N: Number> Key<N> {
    /// Follows all other keys, and has a position in the last record that the keyspace covers.
    const SENTINEL: Self = Self { hash: [u64::MAX; 2], number: N::MAX };

    fn encode(self) -> UserKey {
        self.number.encode_key(self.hash)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    Ascending,
    Descending,
}

type Buffer<N> = BTreeMap<Key<N>, Position>;

struct Buffers<N> {
    active: Buffer<N>,
    /// The previous buffer, until the keyspace has its entries.
    sealed: Arc<Buffer<N>>,
}

/// Entries move from the buffers to the keyspace, so a read that looks in that order misses none.
pub struct Table<N = u64> {
    buffers: RwLock<Buffers<N>>,
    keyspace: Keyspace,
}

impl<N: Number> Table<N> {
    pub fn new(keyspace: Keyspace) -> Self {
        Self {
            buffers: RwLock::new(Buffers { active: Buffer::new(), sealed: Arc::default() }),
            keyspace,
        }
    }

    pub fn insert_entries(&self, entries: &[(Key<N>, Position)]) {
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

    /// Moves the sealed buffer, which completes the first `record_count` records, to the keyspace,
    /// durably and atomically.
    pub fn flush_buffer(&self, record_count: u64) -> Result<()> {
        let sealed = self.buffers.read().sealed.clone();
        let last_record = record_count.checked_sub(1).map(|number| Position::new(number, 0, 0));
        let mut ingestion = self.keyspace.start_ingestion()?;
        let entries = sealed.iter().map(|(key, position)| (*key, *position));
        for (key, position) in entries.chain(last_record.map(|at| (Key::SENTINEL, at))) {
            ingestion.write(key.encode(), position.0.to_le_bytes())?;
        }
        ingestion.finish()?;
        self.buffers.write().sealed = Arc::default();
        Ok(())
    }

    /// Returns the `record_count` of the last flush. It may be 0 once all those records have expired.
    pub fn read_flushed_count(&self) -> Result<u64> {
        Ok(self.find_position(Key::SENTINEL)?.map_or(0, |last| last.get_record_number() + 1))
    }

    pub fn find_position(&self, key: Key<N>) -> Result<Option<Position>> {
        let buffers = self.buffers.read();
        let position = buffers.active.get(&key).or_else(|| buffers.sealed.get(&key)).copied();
        drop(buffers);
        position.map_or_else(|| read_value(&self.keyspace, key.encode()), |found| Ok(Some(found)))
    }

    /// Returns the number and the position of the first `limit` entries of `hash` within `numbers`.
    pub fn list_entries(
        &self,
        hash: [u64; 2],
        numbers: RangeInclusive<N>,
        order: Order,
        limit: usize,
    ) -> Result<Vec<(N, Position)>> {
        self.list_selected_entries(hash, numbers, order, limit, |_| true)
    }

    /// Like [`Self::list_entries`], for the positions that `is_selected` accepts.
    pub fn list_selected_entries(
        &self,
        hash: [u64; 2],
        numbers: RangeInclusive<N>,
        order: Order,
        limit: usize,
        mut is_selected: impl FnMut(Position) -> bool,
    ) -> Result<Vec<(N, Position)>> {
        let [first, last] = [*numbers.start(), *numbers.end()].map(|number| Key { hash, number });
        let (mut entries, buffers) = (BTreeMap::new(), self.buffers.read());
        for buffer in [&buffers.active, &buffers.sealed] {
            let retained =
                buffer.range(first..=last).filter(|(_, position)| is_selected(**position));
            let found = take_in_order(retained, order, limit);
            entries.extend(found.map(|(key, position)| (key.number, *position)));
        }
        drop(buffers);
        let stored = self.keyspace.range(first.encode()..=last.encode()).map(|entry| {
            let (key, value) = entry.into_inner()?;
            let number = N::decode_key(&key);
            let number = number.ok_or_else(|| StoreError::from_corruption("a key is short"))?;
            Result::<(N, Position)>::Ok((number, codec::decode(&value)?))
        });
        let retained = stored.filter(|entry| !matches!(entry, Ok((_, at)) if !is_selected(*at)));
        for entry in take_in_order(retained, order, limit) {
            entries.extend([entry?]);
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
