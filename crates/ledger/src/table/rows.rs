//! The table's rows: one thread changes their accounts while other threads read them.
//!
//! An address shares a cache line with its account, so that a lookup costs one miss. The invariants are:
//!
//! 1. No reference covers a whole row, or a whole block.
//! 2. Only [`Rows`] writes accounts, with atomic stores, and it is not `Clone`. So it may read them through
//!    plain references. Every other thread uses atomic loads.
//! 3. An [`AddressReader`] reads only *published* addresses, and a published address is never written.
//!    A reader learns the length after the publication, which orders its reads after the write.
//! 4. Every reader keeps its blocks mapped.
//!
//! A row has no room for a sequence lock's counter, and needs none: each change of a balance raises the
//! next sequence or the credit count, so those two are the row's version.
#![allow(unsafe_code)]

use std::{
    ops::{Deref, DerefMut, Index},
    sync::{
        Arc,
        atomic::{
            AtomicU64,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
};

use memmap2::MmapRaw;
use quorumpay_protocol::{Address, compact::AccountIndex};

use super::{
    account::Account,
    memory::{BLOCK_BYTES, Block},
};

/// Any bytes are a valid row.
#[repr(C, align(64))]
struct Row {
    address: Address,
    account: SharedAccount,
}

/// The words of an [`Account`].
#[repr(C)]
struct SharedAccount {
    balance: AtomicU64,
    /// [`WRITE_IN_PROGRESS`] while the other words change.
    sequence: AtomicU64,
    /// Starts with the credit count.
    credits: AtomicU64,
    annotations: AtomicU64,
}

/// No account has this sequence, because the loader bounds the sum of all sequences by 2^63.
const WRITE_IN_PROGRESS: u64 = u64::MAX;

impl SharedAccount {
    #[inline]
    fn store(&self, account: Account) {
        let [balance, sequence, credits, annotations]: [u64; 4] = bytemuck::cast(account);
        self.sequence.store(WRITE_IN_PROGRESS, Relaxed);
        self.balance.store(balance, Release);
        self.credits.store(credits, Release);
        self.annotations.store(annotations, Release);
        self.sequence.store(sequence, Release);
    }

    /// The loads of `credits` enclose those of `sequence`. So `balance` is at least as new as the first
    /// `credits`, whose write has ended, and the second `credits` at least as new as `balance`.
    #[inline]
    fn load(&self) -> Account {
        loop {
            let (credits, sequence) = (self.credits.load(Acquire), self.sequence.load(Acquire));
            let words =
                [self.balance.load(Acquire), sequence, credits, self.annotations.load(Acquire)];
            if sequence != WRITE_IN_PROGRESS
                && self.sequence.load(Acquire) == sequence
                && self.credits.load(Acquire) == credits
            {
                return bytemuck::cast(words);
            }
            // The writer may have been preempted.
            std::thread::yield_now();
        }
    }
}

/// A copy of an account, which replaces the row's value in one write when it is dropped.
pub struct AccountMut<'a> {
    value: Account,
    row: &'a SharedAccount,
}

impl Deref for AccountMut<'_> {
    type Target = Account;

    #[inline]
    fn deref(&self) -> &Account {
        &self.value
    }
}

impl DerefMut for AccountMut<'_> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Account {
        &mut self.value
    }
}

impl Drop for AccountMut<'_> {
    #[inline]
    fn drop(&mut self) {
        self.row.store(self.value);
    }
}

const _: () = assert!(size_of::<Row>() == 64);

pub const ROWS_PER_BLOCK: usize = BLOCK_BYTES / size_of::<Row>();

#[derive(Clone)]
struct SharedBlock {
    /// A copy of the mapping's address, which saves a dependent load in each access.
    first_row: *mut Row,
    _memory: Arc<MmapRaw>,
    /// For each [`RowBit`], one bit for each row.
    bits: Arc<[[AtomicU64; ROWS_PER_BLOCK / 64]; 2]>,
}

/// A fact about an address, which any thread may set and none clears.
#[derive(Clone, Copy)]
pub enum RowBit {
    /// Another account has the same prefix.
    AmbiguousPrefix,
    /// The address is a valid public key.
    CheckedKey,
}

// SAFETY: the mapping belongs to no thread, and invariants 2 and 3 exclude data races.
unsafe impl Send for SharedBlock {}
// SAFETY: as above.
unsafe impl Sync for SharedBlock {}

/// Reads the rows that were published when it was cloned from [`Rows`].
#[derive(Clone, Default)]
pub struct AddressReader {
    blocks: Arc<Vec<SharedBlock>>,
    length: u32,
}

impl AddressReader {
    pub fn len(&self) -> u32 {
        self.length
    }

    #[inline]
    pub fn get_address(&self, account: AccountIndex) -> &Address {
        assert!(account.0 < self.length, "the address of {account:?} is not published");
        // SAFETY: the row is mapped while `self` lives, and its address is no longer written.
        unsafe { &(*self.locate_row(account)).address }
    }

    /// Returns the present value of `account`.
    #[inline]
    pub fn load_account(&self, account: AccountIndex) -> Account {
        self.get_shared_account(account).load()
    }

    /// Returns a reader of the first `length` rows, which [`Rows`] has published before this call.
    pub(super) fn with_length(&self, length: u32) -> Self {
        Self { blocks: self.blocks.clone(), length }
    }

    #[inline]
    fn get_shared_account(&self, account: AccountIndex) -> &SharedAccount {
        // SAFETY: the row is mapped while `self` lives, and every write to its account is atomic.
        unsafe { &(*self.locate_row(account)).account }
    }

    /// Returns whether another account has the same prefix as `account`.
    #[inline]
    pub fn has_ambiguous_prefix(&self, account: AccountIndex) -> bool {
        self.has_bit(account, RowBit::AmbiguousPrefix)
    }

    #[inline]
    pub fn has_bit(&self, account: AccountIndex, bit: RowBit) -> bool {
        self.get_bit_word(account, bit).load(Relaxed) & 1 << (account.0 % 64) != 0
    }

    pub fn set_bit(&self, account: AccountIndex, bit: RowBit) {
        self.get_bit_word(account, bit).fetch_or(1 << (account.0 % 64), Relaxed);
    }

    #[inline]
    pub fn get_bit_word(&self, AccountIndex(index): AccountIndex, bit: RowBit) -> &AtomicU64 {
        let block = &self.blocks[index as usize / ROWS_PER_BLOCK];
        &block.bits[bit as usize][index as usize % ROWS_PER_BLOCK / 64]
    }

    /// Returns a pointer to an aligned row inside a block. It panics beyond the last block.
    #[inline]
    fn locate_row(&self, AccountIndex(index): AccountIndex) -> *mut Row {
        let block = &self.blocks[index as usize / ROWS_PER_BLOCK];
        block.first_row.wrapping_add(index as usize % ROWS_PER_BLOCK)
    }
}

/// The only writer of the rows, which start as zeros.
#[derive(Default)]
pub struct Rows(AddressReader);

impl Rows {
    pub fn get_capacity(&self) -> usize {
        self.0.blocks.len() * ROWS_PER_BLOCK
    }

    pub fn push_block(&mut self, block: Block<u8>) {
        let memory = Arc::new(block.into_raw());
        let bits = Arc::new([const { [const { AtomicU64::new(0) }; _] }; _]);
        let block = SharedBlock { first_row: memory.as_mut_ptr().cast(), _memory: memory, bits };
        Arc::make_mut(&mut self.0.blocks).push(block);
    }

    pub fn get_address_reader(&self) -> &AddressReader {
        &self.0
    }

    /// Sets an address that is not published yet.
    #[inline]
    pub fn set_address(&mut self, account: AccountIndex, address: Address) {
        assert!(account.0 >= self.0.length, "the address of {account:?} is already published");
        // SAFETY: the row is mapped, and no reader covers an address that is not published.
        unsafe { (*self.0.locate_row(account)).address = address };
    }

    #[inline]
    pub fn get_account_mut(&mut self, account: AccountIndex) -> AccountMut<'_> {
        AccountMut { value: self[account], row: self.0.get_shared_account(account) }
    }

    /// Makes the addresses below `length` readable and immutable.
    pub fn publish_addresses(&mut self, length: u32) {
        self.0.length = self.0.length.max(length);
    }
}

impl Index<AccountIndex> for Rows {
    type Output = Account;

    #[inline]
    fn index(&self, account: AccountIndex) -> &Account {
        // SAFETY: the row is mapped, and a write to an account needs `&mut self`. Both types
        // have the same size, and any bytes are a valid `Account`.
        unsafe { &*(&raw const (*self.0.locate_row(account)).account).cast() }
    }
}
