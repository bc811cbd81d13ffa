//! The queued operations of one client, by ascending rank.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// A rank, and a serial that makes it unique.
pub type EntryKey = (u64, u64);

pub struct Entry<I> {
    pub item: I,
    pub cost: usize,
    pub key: EntryKey,
    /// When it first arrived, if the gateway has shed it since.
    pub shed_arrival_time: Option<Duration>,
}

pub struct ClientQueue<I> {
    /// New entries whose ranks ascend, which without an overload are all.
    appended: VecDeque<Entry<I>>,
    inserted: BTreeMap<EntryKey, Entry<I>>,
}

impl<I> Default for ClientQueue<I> {
    fn default() -> Self {
        Self { appended: VecDeque::new(), inserted: BTreeMap::new() }
    }
}

impl<I> ClientQueue<I> {
    pub fn push_entry(&mut self, entry: Entry<I>) {
        let is_last = self.appended.back().is_none_or(|last| last.key < entry.key);
        if is_last && entry.shed_arrival_time.is_none() {
            self.appended.push_back(entry);
        } else {
            self.inserted.insert(entry.key, entry);
        }
    }

    pub fn has_resent(&self) -> bool {
        !self.inserted.is_empty()
    }

    pub fn pop_first(&mut self) -> Option<Entry<I>> {
        let inserted_key = self.inserted.first_key_value().map(|(key, _)| *key);
        (self.appended.pop_front_if(|first| inserted_key.is_none_or(|key| first.key < key)))
            .or_else(|| self.inserted.pop_first().map(|(_, entry)| entry))
    }

    /// Removes the last new entry, if it follows `key`.
    pub fn pop_last_after(&mut self, key: EntryKey) -> Option<Entry<I>> {
        self.appended.pop_back_if(|last| last.key > key)
    }

    /// Returns an entry that was pushed with a `shed_arrival_time`.
    pub fn get_resent_mut(&mut self, key: EntryKey) -> Option<&mut Entry<I>> {
        self.inserted.get_mut(&key)
    }

    /// Removes the entries for which `is_expired` holds. It must hold for all that were pushed before those.
    pub fn take_expired(
        &mut self,
        is_expired: impl Fn(&I) -> bool + Copy,
    ) -> impl Iterator<Item = Entry<I>> {
        let Self { appended, inserted } = self;
        let resent = inserted.extract_if(.., move |_, entry| is_expired(&entry.item));
        std::iter::from_fn(move || appended.pop_front_if(|first| is_expired(&first.item)))
            .chain(resent.map(|(_, entry)| entry))
    }
}
