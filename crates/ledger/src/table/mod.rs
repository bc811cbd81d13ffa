//! The account table: one cache line per account in creation order, and a hash index over it.

mod account;
mod index;
mod memory;
mod parallel;

use std::{
    hash::BuildHasher,
    io::Read,
    mem,
    ops::{Index, IndexMut},
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::quality::RandomState;
use quorumpay_protocol::{
    Address,
    codec::{read_varint, write_varint},
    genesis::{GenesisSummary, read_genesis},
};

pub use self::{
    account::{Account, Flag},
    memory::PREFETCH_GROUP_LENGTH,
    parallel::get_loader_count,
};
use self::{
    index::HashIndex,
    memory::{Block, prefetch},
};
use crate::LoadError;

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
    hasher: RandomState,
    is_huge: bool,
}

impl AccountTable {
    /// Loads the accounts of the genesis file that `summary` describes.
    pub fn from_genesis(genesis: impl Read, summary: &GenesisSummary) -> Result<Self, LoadError> {
        let count = summary.account_count as usize;
        let mut table = Self::with_capacity(count);
        let (block_length, thread_count) = (Block::<Account>::LENGTH, get_loader_count(count));
        let mut prefaulted =
            (thread_count > 1).then(|| Block::prefault(count.div_ceil(block_length), thread_count));
        read_genesis(genesis, summary, |chunk| {
            let (start, end) = (table.length, table.length + chunk.len() as u32);
            if table.blocks.len() * block_length < end as usize {
                table.blocks.extend(prefaulted.as_mut().and_then(Iterator::next));
            }
            table.grow(end);
            for (index, (address, balance)) in (start..).zip(chunk) {
                let account = &mut table[AccountIndex(index)];
                (account.address, account.balance) = (address.0, balance.0);
            }
        })?;
        table.index_loaded_accounts().map_err(LoadError::RepeatedAddress)?;
        Ok(table)
    }

    fn with_capacity(capacity: usize) -> Self {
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
    fn find_hashed(&self, hash: u32, address: &Address) -> Option<AccountIndex> {
        self.index.iter_candidates(hash).find(|account| self[*account].address == address.0)
    }

    pub fn find(&self, address: &Address) -> Option<AccountIndex> {
        self.find_hashed(hash_address(&self.hasher, address), address)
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
            group.extend(next.map(|address| (hash_address(&self.hasher, address), address)));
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
        let hash = hash_address(&self.hasher, address);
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

    /// Makes the loaded accounts findable, or returns an address that occurs twice.
    pub fn index_loaded_accounts(&mut self) -> Result<(), Address> {
        let accounts = mem::replace(&mut self.indexed_length, self.length)..self.length;
        let get_address = |account| get_account(&self.blocks, account).get_address();
        let compute_hash = |account| hash_address(&self.hasher, &get_address(account));
        let is_equal = |left, right| get_address(left) == get_address(right);
        self.index.insert_many(accounts, compute_hash, is_equal).map_err(get_address)
    }
}

#[inline]
fn hash_address(hasher: &RandomState, address: &Address) -> u32 {
    // Integers are hashed inline, and a byte array by a call that handles any length.
    let [low, high]: [u128; 2] = bytemuck::cast(address.0);
    hasher.hash_one((low, high)) as u32
}

#[inline]
fn get_account(blocks: &[Block<Account>], AccountIndex(index): AccountIndex) -> &Account {
    let length = Block::<Account>::LENGTH;
    &blocks[index as usize / length][index as usize % length]
}

impl Index<AccountIndex> for AccountTable {
    type Output = Account;

    #[inline]
    fn index(&self, account: AccountIndex) -> &Account {
        get_account(&self.blocks, account)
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
    use quorumpay_protocol::{Amount, genesis::write_genesis};

    use super::*;

    fn make_address(number: u32) -> Address {
        let mut bytes = [0; 32];
        bytes[28..].copy_from_slice(&number.to_le_bytes());
        Address(bytes)
    }

    #[test]
    fn parallel_load_finds_every_account_and_a_repeated_address() {
        const COUNT: u32 = 1 << 22;
        let mut genesis = Vec::new();
        let accounts = (0..COUNT).map(|number| (make_address(number), Amount(1)));
        let summary = write_genesis(accounts, &mut genesis).unwrap();
        let mut table = AccountTable::from_genesis(&genesis[..], &summary).unwrap();
        // As a snapshot adds accounts, which here exceed the capacity of the index.
        table.grow(2 * COUNT);
        (COUNT..2 * COUNT).for_each(|n| table[AccountIndex(n)].address = make_address(n).0);
        table.index_loaded_accounts().unwrap();
        for number in (0..2 * COUNT).step_by(7) {
            assert_eq!(table.find(&make_address(number)), Some(AccountIndex(number)));
        }
        table.grow(2 * COUNT + 1);
        table[AccountIndex(2 * COUNT)].address = make_address(5).0;
        assert_eq!(table.index_loaded_accounts(), Err(make_address(5)));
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
