//! Numbers the distinct refused sets of a list of votes or answers.
//!
//! A list encodes a repeated set in one or two bytes, so such a set must not cost its length again.

use std::collections::{HashMap, hash_map::Entry};

use crate::IndexSet;

/// The distinct sets, numbered in the order of their first appearance. The maps are never iterated.
#[derive(Default)]
pub(crate) struct SetTable {
    pub sets: Vec<IndexSet>,
    /// By [`IndexSet::get_identity`] of each of `sets`.
    identity_numbers: HashMap<(u32, usize), usize>,
    content_numbers: HashMap<IndexSet, usize>,
}

impl SetTable {
    /// Returns the number of `set`, and whether it is new. That takes constant time for a clone of a set in
    /// the table, and is otherwise linear in the runs of `set`.
    pub fn find_or_insert(&mut self, set: &IndexSet) -> (usize, bool) {
        if let Some(number) = self.identity_numbers.get(&set.get_identity()) {
            return (*number, false);
        }
        match self.content_numbers.entry(set.clone()) {
            Entry::Occupied(entry) => (*entry.get(), false),
            Entry::Vacant(entry) => {
                let number = *entry.insert(self.sets.len());
                self.identity_numbers.insert(set.get_identity(), number);
                self.sets.push(set.clone());
                (number, true)
            }
        }
    }

    /// Returns the number of `set` if it is not empty and already in the table, which gets it otherwise.
    pub fn find_repetition(&mut self, set: &IndexSet) -> Option<usize> {
        let (number, is_new) = (!set.is_empty()).then(|| self.find_or_insert(set))?;
        (!is_new).then_some(number)
    }
}
