//! Finds accounts by address or by prefix, and reads them, on any thread.
//!
//! The index holds the oldest account with each prefix under the hash of that prefix, and the others under
//! the hash of their address. So chosen prefixes neither lengthen a probe sequence nor change the account
//! that an existing prefix resolves to.

use std::{
    hash::{BuildHasher, RandomState},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{
            AtomicU32,
            Ordering::{Acquire, Release},
        },
    },
};

use quorumpay_protocol::{Address, KEY_PREFIX_BYTES, compact::AccountIndex};

use super::{
    account::AccountView,
    index::HashIndex,
    memory::{PREFETCH_GROUP_LENGTH, prefetch},
    rows::{AddressReader, RowBit},
};

/// SipHash under a key from the system's random generator, because senders choose recipient addresses and
/// can time their lookups (journal/account-hash.md).
#[derive(Clone, Default)]
pub struct AddressHasher(RandomState);

impl AddressHasher {
    #[inline]
    pub fn hash_prefix(&self, address: &Address) -> u32 {
        let mut bytes = [0; 8];
        bytes[..KEY_PREFIX_BYTES].copy_from_slice(address.get_key_prefix());
        self.0.hash_one(u64::from_le_bytes(bytes)) as u32
    }

    fn hash_address(&self, address: &Address) -> u32 {
        self.0.hash_one(address.0) as u32
    }
}

/// Gives any thread a finder of all accounts that the table has at the time of the call.
#[derive(Clone)]
pub struct SharedAccountFinder(Arc<Publication>);

struct Publication {
    /// Replaced when the table gets a block of rows or a shard of the index, before `length` covers them.
    finder: Mutex<AccountFinder>,
    length: AtomicU32,
}

impl SharedAccountFinder {
    pub(super) fn new(view: IndexView) -> Self {
        let (finder, length) = (Mutex::new(view.to_finder()), view.addresses.len().into());
        Self(Arc::new(Publication { finder, length }))
    }

    pub fn get_latest(&self) -> AccountFinder {
        let length = self.0.length.load(Acquire);
        let AccountFinder { index, hasher, addresses } = &*self.lock_finder();
        AccountFinder {
            index: index.clone(),
            hasher: hasher.clone(),
            addresses: addresses.with_length(length),
        }
    }

    pub(super) fn publish_layout(&self, view: IndexView) {
        let finder = view.to_finder();
        *self.lock_finder() = finder;
    }

    /// The last published layout has the rows and the index entries of `length` accounts.
    pub(super) fn publish_length(&self, length: u32) {
        self.0.length.store(length, Release);
    }

    fn lock_finder(&self) -> MutexGuard<'_, AccountFinder> {
        self.0.finder.lock().expect("no thread panics while it holds the lock")
    }
}

/// Finds the accounts that existed when it was created, and reads their present state. It shares the
/// table's memory, and takes no lock.
#[derive(Clone)]
pub struct AccountFinder {
    index: Arc<HashIndex>,
    hasher: AddressHasher,
    addresses: AddressReader,
}

impl AccountFinder {
    /// Returns the account of each of `addresses` that has one. Each is read at an instant of its own, so a
    /// result may show a transfer's debit without its credit.
    pub fn read_accounts<'a>(
        &self,
        addresses: impl IntoIterator<Item = &'a Address>,
    ) -> Vec<Option<AccountView>> {
        let keys = addresses.into_iter().map(|address| (address, false));
        self.get_view().map_accounts(keys, |account| self.get_view().read_account(account))
    }

    /// Like [`Self::read_accounts`], but replaces each truncated address by that of the oldest account with its
    /// prefix, if there is one. An address without an account has the default view.
    pub fn resolve_accounts(
        &self,
        addresses: &mut [Address],
        is_truncated: &[bool],
    ) -> Vec<AccountView> {
        let (view, mut views) = (self.get_view(), Vec::with_capacity(addresses.len()));
        let flags = is_truncated.chunks(PREFETCH_GROUP_LENGTH);
        for (group, flags) in addresses.chunks_mut(PREFETCH_GROUP_LENGTH).zip(flags) {
            let accounts = view.find_many(group.iter().zip(flags.iter().copied()));
            views.extend(group.iter_mut().zip(accounts).map(|(address, account)| {
                account.map_or_else(AccountView::default, |account| {
                    *address = *view.get_address(account);
                    view.read_account(account)
                })
            }));
        }
        views
    }

    pub(crate) fn get_view(&self) -> IndexView<'_> {
        IndexView { index: &self.index, hasher: &self.hasher, addresses: &self.addresses }
    }

    pub(crate) fn get_addresses(&self) -> &AddressReader {
        &self.addresses
    }
}

/// The lookups of a table or of an [`AccountFinder`].
#[derive(Clone, Copy)]
pub struct IndexView<'a> {
    pub(super) index: &'a HashIndex,
    pub(super) hasher: &'a AddressHasher,
    pub(super) addresses: &'a AddressReader,
}

impl<'a> IndexView<'a> {
    fn to_finder(self) -> AccountFinder {
        let Self { index, hasher, addresses } = self;
        let index = Arc::new(index.clone());
        AccountFinder { index, hasher: hasher.clone(), addresses: addresses.clone() }
    }

    /// Returns the account of `address`, or else the hash under which to insert it.
    pub(super) fn find_address(self, address: &Address) -> Result<AccountIndex, u32> {
        self.find_hashed(self.hasher.hash_prefix(address), address, false)
    }

    /// Returns the oldest account with the prefix of `address`.
    pub(super) fn find_prefix(self, address: &Address) -> Option<AccountIndex> {
        self.find_hashed(self.hasher.hash_prefix(address), address, true).ok()
    }

    /// Looks up many addresses, each with whether only its prefix is known. It takes three passes per
    /// group, so that the cache misses on the index overlap, and then those on the accounts.
    pub fn find_many<'b>(
        self,
        keys: impl IntoIterator<Item = (&'b Address, bool)>,
    ) -> Vec<Option<AccountIndex>> {
        self.map_accounts(keys, |account| account)
    }

    /// Like [`Self::find_many`], but passes each account to `read` while its row is in the cache.
    fn map_accounts<'b, T>(
        self,
        keys: impl IntoIterator<Item = (&'b Address, bool)>,
        read: impl Fn(AccountIndex) -> T,
    ) -> Vec<Option<T>> {
        let mut keys = keys.into_iter();
        let mut accounts = Vec::with_capacity(keys.size_hint().0);
        let mut group = Vec::with_capacity(PREFETCH_GROUP_LENGTH);
        loop {
            let next = keys.by_ref().take(PREFETCH_GROUP_LENGTH);
            group.extend(next.map(|key| (self.hasher.hash_prefix(key.0), key)));
            if group.is_empty() {
                return accounts;
            }
            self.index.prefetch(group.iter().map(|(hash, _)| *hash));
            prefetch(
                group.iter().filter_map(|(hash, _)| Some(self.iter_candidates(*hash).next()?.1)),
            );
            accounts.extend(group.drain(..).map(|(hash, (address, is_truncated))| {
                self.find_hashed(hash, address, is_truncated).ok().map(&read)
            }));
        }
    }

    #[inline]
    pub fn get_address(self, account: AccountIndex) -> &'a Address {
        self.addresses.get_address(account)
    }

    pub fn count_accounts(self) -> u32 {
        self.addresses.len()
    }

    #[inline]
    pub fn read_account(self, account: AccountIndex) -> AccountView {
        self.addresses.load_account(account).get_view()
    }

    /// Loads a group of `accounts` into the cache. See [`PREFETCH_GROUP_LENGTH`].
    #[inline]
    pub fn prefetch_rows(self, accounts: impl Iterator<Item = AccountIndex>) {
        prefetch(accounts.map(|account| self.get_address(account)));
    }

    /// Loads what [`Self::has_checked_key`] reads for a group of `accounts`.
    #[inline]
    pub fn prefetch_key_checks(self, accounts: impl Iterator<Item = AccountIndex>) {
        prefetch(accounts.map(|account| self.addresses.get_bit_word(account, RowBit::CheckedKey)));
    }

    #[inline]
    pub fn has_checked_key(self, account: AccountIndex) -> bool {
        self.addresses.has_bit(account, RowBit::CheckedKey)
    }

    /// Records that the address of `account` is a valid public key.
    pub fn mark_checked_key(self, account: AccountIndex) {
        self.addresses.set_bit(account, RowBit::CheckedKey);
    }

    /// Skips the accounts that the table has inserted since `addresses` was cloned.
    #[inline]
    fn iter_candidates(self, hash: u32) -> impl Iterator<Item = (AccountIndex, &'a Address)> {
        (self.index.iter_candidates(hash))
            .filter(move |account| account.0 < self.addresses.len())
            .map(move |account| (account, self.get_address(account)))
    }

    #[inline]
    fn find_hashed(
        self,
        prefix_hash: u32,
        address: &Address,
        is_truncated: bool,
    ) -> Result<AccountIndex, u32> {
        let mut is_prefix_used = false;
        for (account, candidate) in self.iter_candidates(prefix_hash) {
            if candidate.get_key_prefix() == address.get_key_prefix() {
                if is_truncated || candidate == address {
                    return Ok(account);
                }
                is_prefix_used = true;
            }
        }
        if !is_prefix_used {
            return Err(prefix_hash);
        }
        let hash = self.hasher.hash_address(address);
        let found = self.iter_candidates(hash).find(|(_, candidate)| *candidate == address);
        found.map(|(account, _)| account).ok_or(hash)
    }
}
