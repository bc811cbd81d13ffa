//! The account table: one cache line per account in creation order, and a hash index over it.

mod index;
mod memory;

use std::{
    hash::BuildHasher,
    ops::{Index, IndexMut},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};
use quorumpay_protocol::{
    AccountState, Address, Amount,
    codec::{read_varint, write_varint},
};

use self::{
    index::HashIndex,
    memory::{Block, prefetch},
};

/// Lookups in flight: enough to saturate the memory system, and few enough to stay in the cache.
const LOOKUP_GROUP_LENGTH: usize = 256;
/// Below this, huge pages would cost more memory and zeroing than they save in TLB misses.
const MIN_HUGE_PAGE_ACCOUNTS: usize = 1 << 15;

/// An account's position in this validator's table. Other validators number accounts differently.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct AccountIndex(
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")] pub u32,
);

/// Properties of an account that would otherwise cost a lookup in another structure.
#[derive(Clone, Copy)]
pub enum Flag {
    HasRecentLock = 1,
    HasArchivedSlot = 2,
    /// The snapshot in progress already holds the account, ahead of its scan.
    IsSaved = 4,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Account {
    address: [u8; 32],
    pub balance: u64,
    pub next_sequence: u64,
    pub credit_count: u64,
    /// The [`Flag`] bits in the low byte, and the last record's position above them.
    packed: u64,
}

impl Account {
    pub fn get_address(&self) -> Address {
        Address(self.address)
    }

    pub fn get_state(&self) -> AccountState {
        let Self { balance, next_sequence, credit_count, .. } = *self;
        AccountState { balance: Amount(balance), next_sequence, credit_count }
    }

    /// Returns the archive position of the record with the account's last debit, if it has one.
    pub fn get_last_record(&self) -> u64 {
        self.packed >> 8
    }

    pub fn set_last_record(&mut self, position: u64) {
        self.packed = position << 8 | self.packed & 0xff;
    }

    pub fn has_flag(&self, flag: Flag) -> bool {
        self.packed & flag as u64 != 0
    }

    pub fn set_flag(&mut self, flag: Flag) {
        self.packed |= flag as u64;
    }

    /// Clears `flag`, and returns whether it was set.
    pub fn take_flag(&mut self, flag: Flag) -> bool {
        let was_set = self.has_flag(flag);
        if was_set {
            self.packed &= !(flag as u64);
        }
        was_set
    }
}

pub struct AccountTable {
    blocks: Vec<Block<Account>>,
    length: u32,
    index: HashIndex,
    /// Secret, because senders choose recipient addresses. No output depends on it.
    hasher: foldhash::quality::RandomState,
    is_huge: bool,
}

impl AccountTable {
    pub fn with_capacity(capacity: usize) -> Self {
        let is_huge = capacity >= MIN_HUGE_PAGE_ACCOUNTS;
        let index = HashIndex::with_capacity(capacity, is_huge);
        Self { blocks: Vec::new(), length: 0, index, hasher: Default::default(), is_huge }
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
        let mut group = Vec::new();
        loop {
            group.clear();
            for address in addresses.by_ref().take(LOOKUP_GROUP_LENGTH) {
                let hash = self.hash_address(address);
                self.index.prefetch(hash);
                group.push((hash, address));
            }
            if group.is_empty() {
                return accounts;
            }
            self.prefetch(
                group.iter().filter_map(|(hash, _)| self.index.iter_candidates(*hash).next()),
            );
            accounts.extend(group.iter().map(|(hash, address)| self.find_hashed(*hash, address)));
        }
    }

    /// Starts to load `accounts`, each of which is in the table.
    #[inline]
    pub fn prefetch(&self, accounts: impl IntoIterator<Item = AccountIndex>) {
        accounts.into_iter().for_each(|account| prefetch(&self[account]));
    }

    /// Returns the account of `address`, which it creates with an empty state if needed.
    pub fn find_or_create(&mut self, address: &Address) -> AccountIndex {
        self.find(address).unwrap_or_else(|| {
            let account = AccountIndex(self.length);
            self.grow(self.length + 1);
            self.set_address(account, address);
            account
        })
    }

    /// Appends accounts without an address, up to a total of `length`.
    pub fn grow(&mut self, length: u32) {
        while self.blocks.len() * Block::<Account>::LENGTH < length as usize {
            self.blocks.push(Block::new(self.is_huge || !self.blocks.is_empty()));
        }
        self.length = self.length.max(length);
    }

    /// Gives `address`, which is not in the table, to an account that [`Self::grow`] appended.
    pub fn set_address(&mut self, account: AccountIndex, address: &Address) {
        self[account].address = address.0;
        self.index.insert(self.hash_address(address), account);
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
