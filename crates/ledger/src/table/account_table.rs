//! The rows and their hash index, kept consistent.

use std::{
    io::Read,
    ops::{Index, Range},
    sync::mpsc::Receiver,
};

use quorumpay_protocol::{
    Address, Amount,
    compact::AccountIndex,
    genesis::{GenesisSummary, read_genesis},
};

use super::{
    account::Account,
    finder::{AddressHasher, IndexView, SharedAccountFinder},
    index::{BulkInsertion, HashIndex, Splits},
    memory::{Block, PREFETCH_GROUP_LENGTH, prefetch},
    parallel::{get_loader_count, map_ranges},
    rows::{AccountMut, AddressReader, ROWS_PER_BLOCK, RowBit, Rows},
};
use crate::error::{Inconsistency, LoadError};

/// Below this, huge pages would cost more memory and zeroing than they save in TLB misses.
const MIN_HUGE_PAGE_ACCOUNTS: usize = 1 << 15;
/// Rows that a load maps at once. The list of blocks is copied whenever it grows while the index's builders share it.
const MAPPING_STEP: u32 = 1 << 22;

pub struct AccountTable {
    /// The accounts whose addresses are not published are being loaded, and are not in `index` yet.
    rows: Rows,
    length: u32,
    index: HashIndex,
    splits: Splits,
    /// Present from [`Self::start_loading`] to [`Self::finish_loading`].
    insertion: Option<BulkInsertion>,
    /// The next blocks of `rows`. The first touch of a block takes up to 6 ms in a virtual machine.
    prefaulted_blocks: Option<Receiver<Block<u8>>>,
    hasher: AddressHasher,
    is_huge: bool,
    shared_finder: SharedAccountFinder,
}

impl AccountTable {
    /// Loads the accounts of the genesis file that `summary` describes.
    pub fn from_genesis(genesis: impl Read, summary: &GenesisSummary) -> Result<Self, LoadError> {
        let count = summary.account_count as usize;
        let mut table = Self::with_capacity(count);
        table.start_loading(count as u32);
        read_genesis(genesis, summary, |chunk| {
            // The table has no room for more, and such a file fails its check at the end.
            let chunk = &chunk[..chunk.len().min(table.count_unloaded_accounts() as usize)];
            table.load_accounts(chunk.iter().copied(), |account, balance| {
                account.balance = balance.0
            });
        })?;
        table.finish_loading()?;
        Ok(table)
    }

    fn with_capacity(capacity: usize) -> Self {
        let (rows, index) = (Rows::default(), HashIndex::with_capacity(capacity));
        let (hasher, addresses) = (AddressHasher::default(), rows.get_address_reader());
        Self {
            shared_finder: SharedAccountFinder::new(IndexView {
                index: &index,
                hasher: &hasher,
                addresses,
            }),
            rows,
            length: 0,
            index,
            splits: Splits::default(),
            insertion: None,
            prefaulted_blocks: None,
            hasher,
            is_huge: capacity >= MIN_HUGE_PAGE_ACCOUNTS,
        }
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

    pub fn get_shared_finder(&self) -> &SharedAccountFinder {
        &self.shared_finder
    }

    #[inline]
    pub fn get_account_mut(&mut self, account: AccountIndex) -> AccountMut<'_> {
        self.rows.get_account_mut(account)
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

    /// Loads the index slots of `addresses` into the cache.
    pub fn prefetch_index<'a>(&self, addresses: impl Iterator<Item = &'a Address>) {
        self.index.prefetch(addresses.map(|address| self.hasher.hash_prefix(address)));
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
            let get_layout =
                |table: &Self| (table.rows.get_capacity(), table.index.get_shard_count());
            let previous_layout = get_layout(self);
            self.length += 1;
            self.map_rows(self.length);
            self.rows.set_address(account, *address);
            self.rows.publish_addresses(self.length);
            self.index_account(hash, account);
            if get_layout(self) != previous_layout {
                self.shared_finder.publish_layout(self.get_view());
            }
            self.shared_finder.publish_length(self.length);
            account
        })
    }

    fn index_account(&mut self, hash: u32, account: AccountIndex) {
        if let Some(oldest) = self.get_view().find_prefix(self.get_address(account)) {
            self.get_address_reader().set_bit(oldest, RowBit::AmbiguousPrefix);
            self.get_address_reader().set_bit(account, RowBit::AmbiguousPrefix);
        }
        self.index.insert(hash, account, &mut self.splits);
    }

    /// Makes the rows below `length` accessible.
    #[inline]
    pub fn map_rows(&mut self, length: u32) {
        while self.rows.get_capacity() < length as usize {
            self.start_prefaulting();
            let block = self.prefaulted_blocks.as_ref().and_then(|blocks| blocks.recv().ok());
            self.rows.push_block(block.unwrap_or_else(|| Block::new(self.is_huge)));
        }
    }

    /// Starts no thread for a table within its first block.
    fn start_prefaulting(&mut self) {
        if self.length as usize > ROWS_PER_BLOCK {
            self.prefaulted_blocks.get_or_insert_with(Block::prefault_on_demand);
        }
    }
}

/// Loading, in which other threads fault in the memory and build the index of a large table.
impl AccountTable {
    /// Appends accounts up to a total of `length`. Each needs [`Self::load_accounts`], or
    /// [`Self::map_rows`] and [`Self::load_address`], before [`Self::finish_loading`].
    pub fn start_loading(&mut self, length: u32) {
        assert!(self.insertion.is_none(), "the table is already being loaded");
        self.splits = Splits::default();
        let mut indexed_count = self.length;
        self.length = self.length.max(length);
        let new_count = (self.length - indexed_count) as usize;
        let thread_count = get_loader_count(new_count);
        if thread_count > 1 {
            let block_count = (length as usize - self.rows.get_capacity()).div_ceil(ROWS_PER_BLOCK);
            self.prefaulted_blocks = Some(Block::prefault(block_count, thread_count));
        }
        if !self.index.has_capacity(length as usize) {
            (self.index, indexed_count) = (HashIndex::with_capacity(self.length as usize), 0);
        }
        let accounts = indexed_count..self.length;
        self.insertion = Some(BulkInsertion::start(&self.index, self.hasher.clone(), accounts));
    }

    pub fn is_loading(&self) -> bool {
        self.insertion.is_some()
    }

    pub fn count_unloaded_accounts(&self) -> u32 {
        self.length - self.get_address_reader().len()
    }

    /// Sets the addresses of the next unloaded accounts, and passes each row to `load_balance`.
    pub fn load_accounts(
        &mut self,
        accounts: impl ExactSizeIterator<Item = (Address, Amount)>,
        load_balance: impl Fn(&mut Account, Amount),
    ) {
        let start = self.get_address_reader().len();
        let end = start + accounts.len() as u32;
        self.map_rows(end.checked_next_multiple_of(MAPPING_STEP).unwrap_or(end).min(self.length));
        for (account, (address, balance)) in (start..end).map(AccountIndex).zip(accounts) {
            self.rows.set_address(account, address);
            load_balance(&mut self.rows.get_account_mut(account), balance);
        }
        self.rows.publish_addresses(end);
        if let Some(insertion) = &mut self.insertion {
            insertion.insert_accounts(self.rows.get_address_reader());
        }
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

    /// Returns the sums of the balances and of the next sequences.
    pub fn sum_accounts(&self) -> [u128; 2] {
        let addresses = self.get_address_reader();
        let sum_range = |range: Range<u32>| {
            let accounts = range.map(|index| addresses.load_account(AccountIndex(index)));
            accounts
                .map(|account| [account.balance, account.get_next_sequence().0].map(u128::from))
                .fold([0; 2], add_pairs)
        };
        map_ranges(self.length, sum_range).into_iter().fold([0; 2], add_pairs)
    }

    /// Makes the loaded accounts findable, unless an address occurs twice.
    pub fn finish_loading(&mut self) -> Result<(), LoadError> {
        self.rows.publish_addresses(self.length);
        let Some(insertion) = self.insertion.take() else { return Ok(()) };
        self.prefaulted_blocks = None;
        self.start_prefaulting();
        let collisions = insertion.finish(&mut self.index, self.rows.get_address_reader());
        for account in collisions.map_err(LoadError::RepeatedAddress)? {
            let address = self.get_address(account);
            match self.get_view().find_address(address) {
                Ok(_) => return Err(LoadError::RepeatedAddress(*address)),
                Err(hash) => self.index_account(hash, account),
            }
        }
        self.shared_finder.publish_layout(self.get_view());
        self.shared_finder.publish_length(self.length);
        Ok(())
    }
}

fn add_pairs(left: [u128; 2], right: [u128; 2]) -> [u128; 2] {
    [left[0] + right[0], left[1] + right[1]]
}

impl Index<AccountIndex> for AccountTable {
    type Output = Account;

    #[inline]
    fn index(&self, account: AccountIndex) -> &Account {
        &self.rows[account]
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{
        AtomicU32,
        Ordering::{Acquire, Release},
    };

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
        table.start_loading(2 * COUNT);
        table.load_accounts((COUNT..2 * COUNT).map(|n| (make_address(n), Amount(1))), |_, _| {});
        table.finish_loading().unwrap();
        for number in (0..2 * COUNT).step_by(7) {
            assert_eq!(table.find(&make_address(number)), Some(AccountIndex(number)));
            let is_ambiguous =
                table.get_address_reader().has_ambiguous_prefix(AccountIndex(number));
            assert_eq!(is_ambiguous, number % 16 == 0);
        }
        assert_eq!(
            table.get_view().find_many([(&make_address(32), true)]),
            [Some(AccountIndex(0))]
        );
        table.start_loading(2 * COUNT + 1);
        table.load_accounts([(make_address(5), Amount(1))].into_iter(), |_, _| {});
        let result = table.finish_loading();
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
                table.get_account_mut(account).add_credit(Amount(u64::MAX));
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
        let finder = table.get_shared_finder().get_latest();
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
    fn latest_finder_has_every_account_that_was_created_before_it() {
        const COUNT: u32 = 500_000;
        let mut table = AccountTable::with_capacity(0);
        let (shared, created_count) = (table.get_shared_finder().clone(), AtomicU32::new(0));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut count = 0;
                while count < COUNT {
                    count = created_count.load(Acquire);
                    let newest = Vec::from_iter((count.saturating_sub(8)..count).map(make_address));
                    assert!(!shared.get_latest().read_accounts(&newest).contains(&None));
                }
            });
            for number in 0..COUNT {
                table.find_or_create(&make_address(number));
                created_count.store(number + 1, Release);
            }
        });
    }

    #[test]
    fn reader_sees_no_partial_debit_or_credit() {
        const STEP_COUNT: u64 = 2_000_000;
        let mut table = AccountTable::with_capacity(0);
        let index = table.find_or_create(&make_address(1));
        let finder = table.get_shared_finder().get_latest();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut view = finder.get_view().read_account(index);
                while view.state.next_sequence.0 < STEP_COUNT {
                    view = finder.get_view().read_account(index);
                    let (debit_count, credit_count) =
                        (view.state.next_sequence.0, view.state.credit_count);
                    assert_eq!(view.state.balance.0, 7 * credit_count - 3 * debit_count);
                    assert_eq!(view.is_slot_used, credit_count > 2 * debit_count);
                }
            });
            for _ in 0..STEP_COUNT {
                for _ in 0..2 {
                    let mut account = table.get_account_mut(index);
                    account.add_credit(Amount(7));
                    account.set_slot_used(true);
                }
                let mut account = table.get_account_mut(index);
                account.balance -= 3;
                account.advance_sequence();
            }
        });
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
