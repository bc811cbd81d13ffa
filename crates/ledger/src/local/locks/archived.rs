//! The containers of archived slots. They grow by pages, so they have no spare capacity and never copy.

use std::{collections::BTreeMap, iter, mem};

use quorumpay_protocol::compact::AccountIndex;

use super::packed::PackedSlot;

/// 64 KiB.
const PAGE_LENGTH: usize = 2048;
/// 4 KiB.
const PAGE_WORDS: usize = 512;
const PAGE_BITS: u32 = PAGE_WORDS as u32 * u64::BITS;

/// A slab.
#[derive(Default)]
pub(super) struct ArchivedSlots {
    pages: Vec<Vec<PackedSlot>>,
    length: usize,
    /// The head of the free list, which ends with `length`.
    free_key: usize,
}

impl ArchivedSlots {
    pub fn get_slot(&self, key: usize) -> PackedSlot {
        self.pages[key / PAGE_LENGTH][key % PAGE_LENGTH]
    }

    /// Returns the key of `slot`.
    pub fn insert_slot(&mut self, slot: PackedSlot) -> usize {
        let key = self.free_key;
        if key < self.length {
            self.free_key = self.replace_slot(key, slot).get_next_free_key();
            return key;
        }
        if key.is_multiple_of(PAGE_LENGTH) {
            self.pages.push(Vec::with_capacity(PAGE_LENGTH));
        }
        self.pages[key / PAGE_LENGTH].push(slot);
        (self.length, self.free_key) = (key + 1, key + 1);
        key
    }

    pub fn remove_slot(&mut self, key: usize) -> PackedSlot {
        let next_key = mem::replace(&mut self.free_key, key);
        self.replace_slot(key, PackedSlot::from_next_free_key(next_key))
    }

    fn replace_slot(&mut self, key: usize, slot: PackedSlot) -> PackedSlot {
        mem::replace(&mut self.pages[key / PAGE_LENGTH][key % PAGE_LENGTH], slot)
    }
}

/// One bit for each account.
#[derive(Default)]
pub(super) struct AccountSet(BTreeMap<u32, Box<[u64; PAGE_WORDS]>>);

impl AccountSet {
    pub fn insert(&mut self, account: AccountIndex) {
        *self.get_word_mut(account) |= 1 << (account.0 % u64::BITS);
    }

    pub fn remove(&mut self, account: AccountIndex) {
        *self.get_word_mut(account) &= !(1 << (account.0 % u64::BITS));
    }

    pub fn iter_from(&self, start: AccountIndex) -> impl Iterator<Item = AccountIndex> {
        let words = self.0.range(start.0 / PAGE_BITS..).flat_map(|(page, words)| {
            (page * PAGE_WORDS as u32..).zip(words.iter()).filter(|(_, word)| **word != 0)
        });
        let accounts = words.filter(move |(number, _)| *number >= start.0 / u64::BITS).flat_map(
            |(number, word)| {
                let remainders = iter::successors(Some(*word), |word| {
                    Some(word & (word - 1)).filter(|rest| *rest != 0)
                });
                remainders.map(move |rest| AccountIndex(number * u64::BITS + rest.trailing_zeros()))
            },
        );
        accounts.filter(move |account| *account >= start)
    }

    fn get_word_mut(&mut self, AccountIndex(index): AccountIndex) -> &mut u64 {
        let words = self.0.entry(index / PAGE_BITS).or_insert_with(|| Box::new([0; PAGE_WORDS]));
        &mut words[(index % PAGE_BITS / u64::BITS) as usize]
    }
}
