//! The rows and their hash index, kept consistent.

use std::{
    io::Read,
    ops::{Index, IndexMut, Range},
};

use quorumpay_protocol::{
    Address,
    compact::AccountIndex,
    genesis::{GenesisSummary, read_genesis},
};

use super::{
    account::Account,
    finder::{AddressHasher, IndexView},
    index::{AccountRun, HashIndex},
    memory::{Block, PREFETCH_GROUP_LENGTH, prefetch},
    parallel::get_loader_count,
    rows::{AddressReader, ROWS_PER_BLOCK, Rows},
};
use crate::error::{Inconsistency, LoadError};

/// Below this, huge pages would cost more memory and zeroing than they save in TLB misses.
const MIN_HUGE_PAGE_ACCOUNTS: usize = 1 << 15;
/// Accounts that are handed to the builders of the index at once: 16 KB of hashes.
const RUN_LENGTH: u32 = 4096;

pub struct AccountTable {
    /// The accounts whose addresses are not published are being loaded, and are not in `index` yet.
    rows: Rows,
    length: u32,
    index: HashIndex,
    hasher: AddressHasher,
    is_huge: bool,
}

impl AccountTable {
    /// Loads the accounts of the genesis file that `summary` describes.
    pub fn from_genesis(genesis: impl Read, summary: &GenesisSummary) -> Result<Self, LoadError> {
        let count = summary.account_count as usize;
        let mut table = Self::with_capacity(count);
        let thread_count = get_loader_count(count);
        let mut prefaulted = (thread_count > 1)
            .then(|| Block::prefault(count.div_ceil(ROWS_PER_BLOCK), thread_count));
        let Self { rows, length, index, hasher, is_huge } = &mut table;
        let collisions = index.insert_many(0..count as u32, |insert_run| {
            Ok(read_genesis(genesis, summary, |chunk| {
                // The index has no room for more, and such a file fails its check at the end.
                let chunk = &chunk[..chunk.len().min(count - *length as usize)];
                let accounts = *length..*length + chunk.len() as u32;
                *length = accounts.end;
                while rows.get_capacity() < accounts.end as usize {
                    let block = prefaulted.as_mut().and_then(Iterator::next);
                    rows.push_block(block.unwrap_or_else(|| Block::new(*is_huge)));
                }
                for (account, (address, balance)) in accounts.clone().map(AccountIndex).zip(chunk) {
                    rows.set_address(account, *address);
                    rows[account].balance = balance.0;
                }
                insert_run(publish_run(rows, hasher, accounts));
            })?)
        })?;
        table.insert_collisions(collisions)?;
        Ok(table)
    }

    fn with_capacity(capacity: usize) -> Self {
        let is_huge = capacity >= MIN_HUGE_PAGE_ACCOUNTS;
        let index = HashIndex::with_capacity(capacity);
        Self { rows: Rows::default(), length: 0, index, hasher: Default::default(), is_huge }
    }

    pub fn len(&self) -> u32 {
        self.length
    }

    #[inline]
    pub fn get_address(&self, account: AccountIndex) -> &Address {
        self.get_address_reader().get_address(account)
    }

    pub fn get_address_reader(&self) -> &AddressReader {
        self.rows.get_address_reader()
    }

    #[inline]
    pub fn get_view(&self) -> IndexView<'_> {
        IndexView { index: &self.index, hasher: &self.hasher, addresses: self.get_address_reader() }
    }

    pub fn find(&self, address: &Address) -> Option<AccountIndex> {
        self.get_view().find_address(address).ok()
    }

    /// See [`IndexView::find_many`].
    pub fn find_many<'a>(
        &self,
        addresses: impl IntoIterator<Item = &'a Address>,
    ) -> Vec<Option<AccountIndex>> {
        self.get_view().find_many(addresses.into_iter().map(|address| (address, false)))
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
        self.get_view().find_address(address).unwrap_or_else(|hash| {
            let account = AccountIndex(self.length);
            self.grow(self.length + 1);
            self.rows.set_address(account, *address);
            self.rows.publish_addresses(self.length);
            self.index.insert(hash, account);
            account
        })
    }

    /// Appends accounts up to a total of `length`. A loader then calls [`Self::load_address`] for
    /// each, and [`Self::index_loaded_accounts`].
    pub fn grow(&mut self, length: u32) {
        while self.rows.get_capacity() < length as usize {
            self.rows.push_block(Block::new(self.is_huge || self.rows.get_capacity() > 0));
        }
        self.length = self.length.max(length);
    }

    /// Sets the address of an account that is being loaded.
    pub fn load_address(
        &mut self,
        account: AccountIndex,
        address: Address,
    ) -> Result<(), LoadError> {
        if account.0 < self.get_address_reader().len() {
            return Err(Inconsistency::AddressReplaced { account, address }.into());
        }
        self.rows.set_address(account, address);
        Ok(())
    }

    /// Makes the loaded accounts findable, unless an address occurs twice.
    pub fn index_loaded_accounts(&mut self) -> Result<(), LoadError> {
        let accounts = self.get_address_reader().len()..self.length;
        let collisions = self.index.insert_many(accounts.clone(), |insert_run| {
            for start in accounts.step_by(RUN_LENGTH as usize) {
                let end = start.saturating_add(RUN_LENGTH).min(self.length);
                insert_run(publish_run(&mut self.rows, &self.hasher, start..end));
            }
            Ok(())
        })?;
        self.insert_collisions(collisions)
    }

    /// Indexes loaded `accounts` whose prefix an older account has, unless an address occurs twice.
    fn insert_collisions(&mut self, accounts: Vec<AccountIndex>) -> Result<(), LoadError> {
        for account in accounts {
            let address = self.get_address(account);
            match self.get_view().find_address(address) {
                Ok(_) => return Err(LoadError::RepeatedAddress(*address)),
                Err(hash) => self.index.insert(hash, account),
            }
        }
        Ok(())
    }
}

fn publish_run(rows: &mut Rows, hasher: &AddressHasher, accounts: Range<u32>) -> AccountRun {
    rows.publish_addresses(accounts.end);
    let (first, addresses) = (AccountIndex(accounts.start), rows.get_address_reader().clone());
    let hashes =
        accounts.map(|index| hasher.hash_prefix(addresses.get_address(AccountIndex(index))));
    AccountRun { first, hashes: hashes.collect(), addresses }
}

impl Index<AccountIndex> for AccountTable {
    type Output = Account;

    #[inline]
    fn index(&self, account: AccountIndex) -> &Account {
        &self.rows[account]
    }
}

impl IndexMut<AccountIndex> for AccountTable {
    #[inline]
    fn index_mut(&mut self, account: AccountIndex) -> &mut Account {
        &mut self.rows[account]
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{
        Amount,
        genesis::{GenesisError, write_genesis},
    };

    use super::*;

    /// Each multiple of 16 has the prefix of number 0, and every other number has its own.
    fn make_address(number: u32) -> Address {
        let mut bytes = [0; 32];
        if !number.is_multiple_of(16) {
            bytes[..4].copy_from_slice(&number.to_le_bytes());
        }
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
        (COUNT..2 * COUNT)
            .for_each(|n| table.load_address(AccountIndex(n), make_address(n)).unwrap());
        table.index_loaded_accounts().unwrap();
        for number in (0..2 * COUNT).step_by(7) {
            assert_eq!(table.find(&make_address(number)), Some(AccountIndex(number)));
        }
        assert_eq!(
            table.get_view().find_many([(&make_address(32), true)]),
            [Some(AccountIndex(0))]
        );
        table.grow(2 * COUNT + 1);
        table.load_address(AccountIndex(2 * COUNT), make_address(5)).unwrap();
        let result = table.index_loaded_accounts();
        assert!(
            matches!(result, Err(LoadError::RepeatedAddress(address)) if address == make_address(5))
        );
    }

    #[test]
    fn genesis_that_is_too_long_zeroed_or_repetitive_is_rejected() {
        for count in [100, 1 << 22] {
            let create_genesis = |numbers: &mut dyn Iterator<Item = u32>| {
                let mut genesis = Vec::new();
                let accounts = numbers.map(|number| (make_address(number), Amount(1)));
                (write_genesis(accounts, &mut genesis).unwrap(), genesis)
            };
            let (summary, _) = create_genesis(&mut (0..count));
            let (_, too_long) = create_genesis(&mut (0..count + (1 << 20)));
            let (_, zeroed) = create_genesis(&mut (0..count).map(|_| 0));
            for genesis in [too_long, zeroed] {
                let result = AccountTable::from_genesis(&genesis[..], &summary);
                assert!(matches!(result, Err(LoadError::Genesis(GenesisError::Mismatch))));
            }
            for repeated in [7, 32] {
                let (summary, repetitive) = create_genesis(&mut (0..count).chain([repeated]));
                let result = AccountTable::from_genesis(&repetitive[..], &summary);
                assert!(
                    matches!(result, Err(LoadError::RepeatedAddress(address)) if address == make_address(repeated))
                );
            }
        }
    }

    #[test]
    fn reader_keeps_its_addresses_while_the_table_changes_and_after_it_is_dropped() {
        const COUNT: u32 = ROWS_PER_BLOCK as u32;
        let mut table = AccountTable::with_capacity(0);
        (0..COUNT).for_each(|number| _ = table.find_or_create(&make_address(number)));
        let reader = table.get_address_reader().clone();
        let check_addresses = || {
            assert_eq!(reader.len(), COUNT);
            assert!((0..COUNT).all(|n| *reader.get_address(AccountIndex(n)) == make_address(n)));
        };
        std::thread::scope(|scope| {
            scope.spawn(check_addresses);
            for number in 0..3 * COUNT {
                let account = table.find_or_create(&make_address(number));
                table[account].add_credit(Amount(u64::MAX));
            }
        });
        assert!(table.load_address(AccountIndex(0), make_address(1)).is_err());
        drop(table);
        check_addresses();
    }

    #[test]
    fn finder_keeps_its_results_while_the_table_grows_and_shards_split() {
        const COUNT: u32 = 10_000;
        let mut table = AccountTable::with_capacity(0);
        (0..COUNT).for_each(|number| _ = table.find_or_create(&make_address(number)));
        let finder = table.get_view().to_finder();
        let check_lookups = || {
            for number in 0..2 * COUNT {
                let (address, account) = (make_address(number), AccountIndex(number));
                let by_address = (number < COUNT).then_some(account);
                let by_prefix = if number % 16 == 0 { Some(AccountIndex(0)) } else { by_address };
                let found = finder.get_view().find_many([(&address, false), (&address, true)]);
                assert_eq!(found, [by_address, by_prefix]);
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(check_lookups);
            (COUNT..50 * COUNT).for_each(|number| _ = table.find_or_create(&make_address(number)));
        });
        drop(table);
        check_lookups();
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
