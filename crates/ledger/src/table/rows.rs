//! The table's rows: one thread changes their accounts while other threads read their addresses.
//!
//! An address shares a cache line with its account, so that a lookup costs one miss. Safe Rust cannot
//! lend the two halves to different threads, so this module does, under these invariants:
//!
//! 1. No reference covers a whole row, or a whole block.
//! 2. Only [`Rows`] accesses accounts, and it is not `Clone`, so the borrow rules apply to them.
//! 3. An [`AddressReader`] reads only *published* addresses, and a published address is never written.
//!    A reader reaches another thread after the publication, which orders its reads after the write.
//! 4. Every reader keeps its blocks mapped.
#![allow(unsafe_code)]

use std::{
    ops::{Index, IndexMut},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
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
    account: Account,
}

const _: () = assert!(size_of::<Row>() == 64);

pub const ROWS_PER_BLOCK: usize = BLOCK_BYTES / size_of::<Row>();

#[derive(Clone)]
struct SharedBlock {
    /// A copy of the mapping's address, which saves a dependent load in each access.
    first_row: *mut Row,
    _memory: Arc<MmapRaw>,
    /// One bit for each row, which is set if another account has its prefix.
    ambiguous_prefixes: Arc<[AtomicU64; ROWS_PER_BLOCK / 64]>,
}

// SAFETY: the mapping belongs to no thread, and invariants 2 and 3 exclude data races.
unsafe impl Send for SharedBlock {}
// SAFETY: as above.
unsafe impl Sync for SharedBlock {}

/// Reads the addresses that were published when it was cloned from [`Rows`].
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

    /// Returns whether another account has the same prefix as `account`.
    #[inline]
    pub fn has_ambiguous_prefix(&self, account: AccountIndex) -> bool {
        let (word, mask) = self.locate_ambiguity_bit(account);
        word.load(Relaxed) & mask != 0
    }

    #[inline]
    fn locate_ambiguity_bit(&self, AccountIndex(index): AccountIndex) -> (&AtomicU64, u64) {
        let block = &self.blocks[index as usize / ROWS_PER_BLOCK];
        (&block.ambiguous_prefixes[index as usize % ROWS_PER_BLOCK / 64], 1 << (index % 64))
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
        let ambiguous_prefixes = Arc::new([const { AtomicU64::new(0) }; _]);
        let block = SharedBlock {
            first_row: memory.as_mut_ptr().cast(),
            _memory: memory,
            ambiguous_prefixes,
        };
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

    pub fn mark_ambiguous_prefix(&mut self, account: AccountIndex) {
        let (word, mask) = self.0.locate_ambiguity_bit(account);
        word.fetch_or(mask, Relaxed);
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
        // SAFETY: the row is mapped, and a write to an account needs `&mut self`.
        unsafe { &(*self.0.locate_row(account)).account }
    }
}

impl IndexMut<AccountIndex> for Rows {
    #[inline]
    fn index_mut(&mut self, account: AccountIndex) -> &mut Account {
        // SAFETY: the row is mapped, and every reference to an account borrows `self`.
        unsafe { &mut (*self.0.locate_row(account)).account }
    }
}
