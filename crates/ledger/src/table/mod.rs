//! The account table: one cache line per account in creation order, and a hash index over it.

mod account;
mod index;
mod memory;

use std::{
    hash::BuildHasher,
    ops::{Index, IndexMut},
};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Address,
    codec::{read_varint, write_varint},
};

pub use self::{
    account::{Account, Flag},
    memory::PREFETCH_GROUP_LENGTH,
};
use self::{
    index::HashIndex,
    memory::{Block, prefetch},
};

/// Accounts that are indexed in one pass over the shards, which takes 32 MB of scratch memory.
const BULK_INDEX_LENGTH: usize = 4 << 20;
/// Below this, huge pages would cost more memory and zeroing than they save in TLB misses.
const MIN_HUGE_PAGE_ACCOUNTS: usize = 1 << 15;

/// An account's position in this validator's table. Other validators number accounts differently.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct AccountIndex(
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")] pub u32,
);

pub struct AccountTable {
    blocks: Vec<Block<Account>>,
    length: u32,
    /// The accounts from here on are being loaded, and are not in `index` yet.
    indexed_length: u32,
    index: HashIndex,
    /// Secret, because senders choose recipient addresses. No output depends on it.
    hasher: foldhash::quality::RandomState,
    is_huge: bool,
}

impl AccountTable {
    pub fn with_capacity(capacity: usize) -> Self {
        let is_huge = capacity >= MIN_HUGE_PAGE_ACCOUNTS;
        let index = HashIndex::with_capacity(capacity);
        Self {
            blocks: Vec::new(),
            length: 0,
            indexed_length: 0,
            index,
            hasher: Default::default(),
            is_huge,
        }
    }

    pub fn len(&self) -> u32 {
        self.length
    }

    #[inline]
    fn hash_address(&self, address: &Address) -> u32 {
        self.hasher.hash_one(address.0) as u32
    }

    #[inline]
    fn find_hashed(&self, hash: u32, address: &Address) -> Option<AccountIndex> {
        self.index.iter_candidates(hash).find(|account| self[*account].address == address.0)
    }

    pub fn find(&self, address: &Address) -> Option<AccountIndex> {
        self.find_hashed(self.hash_address(address), address)
    }

    /// Looks up many addresses in three passes per group, so that the cache misses on the index
    /// overlap, and then those on the accounts.
    pub fn find_many<'a>(
        &self,
        addresses: impl IntoIterator<Item = &'a Address>,
    ) -> Vec<Option<AccountIndex>> {
        let mut addresses = addresses.into_iter();
        let mut accounts = Vec::with_capacity(addresses.size_hint().0);
        let mut group = Vec::with_capacity(PREFETCH_GROUP_LENGTH);
        loop {
            let next = addresses.by_ref().take(PREFETCH_GROUP_LENGTH);
            group.extend(next.map(|address| (self.hash_address(address), address)));
            if group.is_empty() {
                return accounts;
            }
            self.index.prefetch(group.iter().map(|(hash, _)| *hash));
            self.prefetch(
                group.iter().filter_map(|(hash, _)| self.index.iter_candidates(*hash).next()),
            );
            accounts.extend(group.drain(..).map(|(hash, address)| self.find_hashed(hash, address)));
        }
    }

    /// Loads a group of `accounts` into the cache. See [`PREFETCH_GROUP_LENGTH`].
    #[inline]
    pub fn prefetch(&self, accounts: impl IntoIterator<Item = AccountIndex>) {
        prefetch(accounts.into_iter().map(|account| &self[account]));
    }

    /// Returns `read` of each of `accounts` that exists.
    pub fn read_many<T>(
        &self,
        accounts: &[Option<AccountIndex>],
        read: impl Fn(&Account) -> T,
    ) -> Vec<Option<T>> {
        let mut values = Vec::with_capacity(accounts.len());
        for group in accounts.chunks(PREFETCH_GROUP_LENGTH) {
            self.prefetch(group.iter().flatten().copied());
            values.extend(group.iter().map(|account| account.map(|account| read(&self[account]))));
        }
        values
    }

    /// Returns the account of `address`, which it creates with an empty state if needed.
    pub fn find_or_create(&mut self, address: &Address) -> AccountIndex {
        let hash = self.hash_address(address);
        self.find_hashed(hash, address).unwrap_or_else(|| {
            let account = AccountIndex(self.length);
            self.grow(self.length + 1);
            self[account].address = address.0;
            self.index.insert(hash, account);
            self.indexed_length = self.length;
            account
        })
    }

    /// Appends accounts up to a total of `length`. A loader then sets the address of each, and calls
    /// [`Self::index_loaded_accounts`].
    pub fn grow(&mut self, length: u32) {
        while self.blocks.len() * Block::<Account>::LENGTH < length as usize {
            self.blocks.push(Block::new(self.is_huge || !self.blocks.is_empty()));
        }
        self.length = self.length.max(length);
    }

    /// Makes the loaded accounts findable, or returns an address that occurs twice. It inserts them
    /// grouped by shard, which is several times faster than in random order.
    pub fn index_loaded_accounts(&mut self) -> Result<(), Address> {
        let mut groups = vec![Vec::new(); 256];
        while self.indexed_length < self.length {
            for account in
                (self.indexed_length..self.length).take(BULK_INDEX_LENGTH).map(AccountIndex)
            {
                let hash = self.hash_address(&self[account].get_address());
                groups[hash as usize >> 24].push((hash, account));
                self.indexed_length += 1;
            }
            for entries in groups.iter().flat_map(|group| group.chunks(PREFETCH_GROUP_LENGTH)) {
                self.index.prefetch(entries.iter().map(|(hash, _)| *hash));
                for &(hash, account) in entries {
                    let is_repeated = |other| self[other].address == self[account].address;
                    if self.index.iter_candidates(hash).any(is_repeated) {
                        return Err(self[account].get_address());
                    }
                    self.index.insert(hash, account);
                }
            }
            groups.iter_mut().for_each(Vec::clear);
        }
        Ok(())
    }
}

impl Index<AccountIndex> for AccountTable {
    type Output = Account;

    #[inline]
    fn index(&self, AccountIndex(index): AccountIndex) -> &Account {
        let length = Block::<Account>::LENGTH;
        &self.blocks[index as usize / length][index as usize % length]
    }
}

impl IndexMut<AccountIndex> for AccountTable {
    #[inline]
    fn index_mut(&mut self, AccountIndex(index): AccountIndex) -> &mut Account {
        let length = Block::<Account>::LENGTH;
        &mut self.blocks[index as usize / length][index as usize % length]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_address(number: u32) -> Address {
        let mut bytes = [0; 32];
        bytes[28..].copy_from_slice(&number.to_le_bytes());
        Address(bytes)
    }

    #[test]
    fn finds_every_account_after_shards_split() {
        const COUNT: u32 = 900_000;
        let mut table = AccountTable::with_capacity(0);
        for number in 0..COUNT {
            assert_eq!(table.find_or_create(&make_address(number)), AccountIndex(number));
        }
        let addresses: Vec<_> = (0..COUNT + 1000).map(make_address).collect();
        let expected = (0..COUNT + 1000).map(|n| (n < COUNT).then_some(AccountIndex(n)));
        assert!(table.find_many(&addresses).into_iter().eq(expected));
        assert_eq!(table.len(), COUNT);
    }
}
