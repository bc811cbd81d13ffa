//! A multimap from 32-bit hashes to account indexes that grows without a pause.
//!
//! It uses extendible hashing: the high bits of a hash select a shard through a directory, and the
//! low bits a slot for linear probing. A shard that fills up splits alone, on another thread.
//!
//! A clone shares the slots, and only reads them. An entry never moves within a shard and a split fills two
//! new ones, so a clone keeps finding every entry that was inserted before it was made.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::atomic::Ordering::Relaxed,
    thread::{self, JoinHandle},
};

use bytemuck::{Pod, Zeroable};
use quorumpay_protocol::{Address, compact::AccountIndex};

use super::{
    finder::AddressHasher,
    memory::{AtomicBlock, Block, PREFETCH_GROUP_LENGTH, prefetch},
    parallel::{Broadcast, get_loader_count},
    rows::AddressReader,
};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    hash: u32,
    /// The account index plus one. Zero marks an empty slot.
    account: u32,
}

const SLOT_COUNT: usize = Block::<Entry>::LENGTH;
/// At a load of 3/4, a successful probe reads 2.5 slots on average, mostly in one cache line.
const MAX_SHARD_LENGTH: usize = SLOT_COUNT / 4 * 3;
/// A shard waits for its split at a load of 13/16, where an insertion reads 15 slots on average.
const MAX_SPLITTING_SHARD_LENGTH: usize = SLOT_COUNT / 16 * 13;
/// Entries that a bulk insertion collects for a shard before it visits that shard: 64 KB.
const BULK_GROUP_LENGTH: usize = 1 << 13;
/// Accounts that are handed to the builders at once. Waking them takes up to 150 µs in a virtual machine.
const RUN_LENGTH: u32 = 1 << 16;

#[derive(Clone)]
struct Shard {
    slots: AtomicBlock,
    length: usize,
    /// The number of high hash bits that all of its entries share.
    depth: u32,
}

impl Shard {
    fn new(depth: u32) -> Self {
        // A lookup that came first would map the kernel's zero page, and each page's first insertion
        // would then copy it and interrupt every thread of the process to flush its TLB.
        let mut slots = Block::new(true);
        slots[0] = 0;
        Self { slots: slots.into(), length: 0, depth }
    }

    #[inline]
    fn get_entry(&self, slot: usize) -> Entry {
        bytemuck::cast(self.slots[slot % SLOT_COUNT].load(Relaxed))
    }

    #[inline]
    fn iter_candidates(&self, hash: u32) -> impl Iterator<Item = AccountIndex> + '_ {
        (hash as usize..)
            .map(|slot| self.get_entry(slot))
            .take_while(|entry| entry.account != 0)
            .filter(move |entry| entry.hash == hash)
            .map(|entry| AccountIndex(entry.account - 1))
    }

    /// Empties `entries` into the shard, or returns an address that it already has. An account whose
    /// prefix it already has goes to `collisions` instead.
    fn insert_distinct(
        &mut self,
        entries: &mut Vec<Entry>,
        addresses: &AddressReader,
        collisions: &mut Vec<AccountIndex>,
    ) -> Result<(), Address> {
        for group in entries.chunks(PREFETCH_GROUP_LENGTH) {
            prefetch(group.iter().map(|entry| &self.slots[entry.hash as usize % SLOT_COUNT]));
            for entry in group {
                let (account, mut is_prefix_used) = (AccountIndex(entry.account - 1), false);
                let address = addresses.get_address(account);
                for other in self.iter_candidates(entry.hash) {
                    let other = addresses.get_address(other);
                    if other == address {
                        return Err(*address);
                    }
                    is_prefix_used |= other.get_key_prefix() == address.get_key_prefix();
                }
                match is_prefix_used {
                    true => collisions.push(account),
                    false => self.insert(*entry),
                }
            }
        }
        entries.clear();
        Ok(())
    }

    #[inline]
    fn insert(&mut self, entry: Entry) {
        let mut slot = entry.hash as usize % SLOT_COUNT;
        while self.get_entry(slot).account != 0 {
            slot = (slot + 1) % SLOT_COUNT;
        }
        self.slots[slot].store(bytemuck::cast(entry), Relaxed);
        self.length += 1;
    }

    /// Copies the entries into two new shards. It may miss those that are inserted meanwhile.
    fn split_entries(&self) -> [Self; 2] {
        let mut halves = [(); 2].map(|()| Self::new(self.depth + 1));
        let entries = (0..SLOT_COUNT).map(|slot| self.get_entry(slot));
        for entry in entries.filter(|entry| entry.account != 0) {
            select_half(&mut halves, entry).insert(entry);
        }
        halves
    }
}

fn select_half(halves: &mut [Shard; 2], entry: Entry) -> &mut Shard {
    &mut halves[get_prefix(entry.hash, halves[0].depth) & 1]
}

struct Split {
    halves: JoinHandle<[Shard; 2]>,
    /// What the full shard has received since the split started.
    late_entries: Vec<Entry>,
}

/// The splits in progress of one index, by shard. Dropping them loses no entry.
#[derive(Default)]
pub struct Splits(BTreeMap<usize, Split>);

#[inline]
fn get_prefix(hash: u32, depth: u32) -> usize {
    (u64::from(hash) >> (32 - depth)) as usize
}

/// Consecutive accounts for a [`BulkInsertion`].
struct AccountRun {
    first: u32,
    /// The hash of each prefix.
    hashes: Vec<u32>,
    /// Covers these accounts.
    addresses: AddressReader,
}

/// Fills some shards, a group of entries at a time, which is several times faster than in random order.
struct ShardBuilder {
    /// Only its directory is used.
    index: HashIndex,
    first_shard: usize,
    shards: Vec<Shard>,
    /// For each of `shards`, the entries that it has yet to receive.
    groups: Vec<Vec<Entry>>,
    collisions: Vec<AccountIndex>,
    /// Those of the last run, or an address that occurs twice.
    addresses: Result<AddressReader, Address>,
}

impl ShardBuilder {
    fn insert_run(&mut self, run: &AccountRun) {
        if self.addresses.is_err() {
            return;
        }
        let result = (run.first..).zip(&run.hashes).try_for_each(|(account, &hash)| {
            let offset = self.index.find_shard(hash).wrapping_sub(self.first_shard);
            let Some(group) = self.groups.get_mut(offset) else { return Ok(()) };
            group.push(Entry { hash, account: account + 1 });
            match group.len() {
                BULK_GROUP_LENGTH => {
                    self.shards[offset].insert_distinct(group, &run.addresses, &mut self.collisions)
                }
                _ => Ok(()),
            }
        });
        self.addresses = result.map(|()| run.addresses.clone());
    }

    fn finish(mut self) -> Result<(Vec<Shard>, Vec<AccountIndex>), Address> {
        let addresses = self.addresses?;
        let mut rest = self.shards.iter_mut().zip(&mut self.groups);
        rest.try_for_each(|(shard, group)| {
            shard.insert_distinct(group, &addresses, &mut self.collisions)
        })?;
        Ok((self.shards, self.collisions))
    }
}

/// Hashes each run of accounts once, for all builders.
struct RunHasher {
    hasher: AddressHasher,
    builders: Broadcast<ShardBuilder, AccountRun>,
}

impl RunHasher {
    fn hash_run(&mut self, (accounts, addresses): &(Range<u32>, AddressReader)) {
        let hash_account =
            |index| self.hasher.hash_prefix(addresses.get_address(AccountIndex(index)));
        let hashes = accounts.clone().map(hash_account).collect();
        self.builders.send_item(AccountRun {
            first: accounts.start,
            hashes,
            addresses: addresses.clone(),
        });
    }
}

/// Inserts runs of accounts on other threads. Until [`Self::finish`], nothing else may insert.
pub struct BulkInsertion {
    hasher: Broadcast<RunHasher, (Range<u32>, AddressReader)>,
    /// The first account that `hasher` has yet to receive.
    next_account: u32,
}

impl BulkInsertion {
    /// `index` has the accounts before `accounts`, and the capacity for those.
    pub fn start(index: &HashIndex, hasher: AddressHasher, accounts: Range<u32>) -> Self {
        let thread_count = get_loader_count(accounts.len());
        let part_length = index.shards.len().div_ceil((thread_count - 1).max(1));
        let parts = index.shards.chunks(part_length).zip((0..).step_by(part_length));
        let builders = parts.map(|(shards, first_shard)| ShardBuilder {
            index: index.clone(),
            first_shard,
            groups: vec![Vec::new(); shards.len()],
            shards: shards.to_vec(),
            collisions: Vec::new(),
            addresses: Ok(AddressReader::default()),
        });
        let builders =
            Broadcast::start(builders.collect(), thread_count > 1, ShardBuilder::insert_run);
        let hasher = Broadcast::start(
            vec![RunHasher { hasher, builders }],
            thread_count > 1,
            RunHasher::hash_run,
        );
        Self { hasher, next_account: accounts.start }
    }

    /// Inserts the whole runs of new accounts that `addresses` covers.
    pub fn insert_accounts(&mut self, addresses: &AddressReader) {
        while addresses.len() - self.next_account >= RUN_LENGTH {
            let run = self.next_account..self.next_account + RUN_LENGTH;
            self.next_account = run.end;
            self.hasher.send_item((run, addresses.clone()));
        }
    }

    /// Inserts the rest of `addresses`. Returns the accounts that it has not inserted, because an earlier one has the same
    /// prefix, or else an address that occurs twice.
    pub fn finish(
        mut self,
        index: &mut HashIndex,
        addresses: &AddressReader,
    ) -> Result<Vec<AccountIndex>, Address> {
        self.insert_accounts(addresses);
        self.hasher.send_item((self.next_account..addresses.len(), addresses.clone()));
        let builders = self.hasher.finish().into_iter().flat_map(|hasher| hasher.builders.finish());
        let (shards, collisions): (Vec<_>, Vec<_>) =
            builders.map(ShardBuilder::finish).collect::<Result<_, _>>()?;
        index.shards = shards.concat();
        Ok(collisions.concat())
    }
}

#[derive(Clone)]
pub struct HashIndex {
    shards: Vec<Shard>,
    /// The shard for each value of the high `depth` bits.
    directory: Vec<u32>,
    depth: u32,
}

impl HashIndex {
    pub fn with_capacity(capacity: usize) -> Self {
        let shard_count = capacity.div_ceil(MAX_SHARD_LENGTH).next_power_of_two();
        let depth = shard_count.ilog2();
        let shards = match get_loader_count(capacity) {
            1 => (0..shard_count).map(|_| Shard::new(depth)).collect(),
            thread_count => Block::prefault(shard_count, thread_count)
                .into_iter()
                .map(|slots| Shard { slots: slots.into(), length: 0, depth })
                .collect(),
        };
        Self { shards, directory: (0..shard_count as u32).collect(), depth }
    }

    pub fn get_shard_count(&self) -> usize {
        self.shards.len()
    }

    #[inline]
    fn find_shard(&self, hash: u32) -> usize {
        self.directory[get_prefix(hash, self.depth)] as usize
    }

    #[inline]
    pub fn prefetch(&self, hashes: impl Iterator<Item = u32>) {
        prefetch(
            hashes
                .map(|hash| &self.shards[self.find_shard(hash)].slots[hash as usize % SLOT_COUNT]),
        );
    }

    /// Iterates over the accounts that were inserted with `hash`.
    #[inline]
    pub fn iter_candidates(&self, hash: u32) -> impl Iterator<Item = AccountIndex> + '_ {
        self.shards[self.find_shard(hash)].iter_candidates(hash)
    }

    #[inline]
    pub fn insert(&mut self, hash: u32, account: AccountIndex, splits: &mut Splits) {
        let (shard, entry) = (self.find_shard(hash), Entry { hash, account: account.0 + 1 });
        self.shards[shard].insert(entry);
        if self.shards[shard].length > MAX_SHARD_LENGTH {
            self.continue_split(shard, entry, splits);
        }
    }

    /// A shard may still end up slightly above its maximum length, and then splits at its next insertion.
    pub fn has_capacity(&self, account_count: usize) -> bool {
        self.shards.iter().all(|shard| account_count >> shard.depth <= MAX_SHARD_LENGTH)
    }

    #[cold]
    fn continue_split(&mut self, shard: usize, inserted: Entry, Splits(splits): &mut Splits) {
        let full = &self.shards[shard];
        let split = splits.entry(shard).or_insert_with(|| {
            let full = full.clone();
            Split { halves: thread::spawn(move || full.split_entries()), late_entries: Vec::new() }
        });
        split.late_entries.push(inserted);
        if (split.halves.is_finished() || full.length > MAX_SPLITTING_SHARD_LENGTH)
            && let Some(Split { halves, late_entries }) = splits.remove(&shard)
        {
            let mut halves = halves.join().expect("a split does not panic");
            for entry in late_entries {
                let half = select_half(&mut halves, entry);
                if !half.iter_candidates(entry.hash).any(|account| account.0 + 1 == entry.account) {
                    half.insert(entry);
                }
            }
            self.replace_shard(shard, halves);
        }
    }

    fn replace_shard(&mut self, shard: usize, [low, high]: [Shard; 2]) {
        let depth = self.shards[shard].depth + 1;
        if depth > self.depth {
            self.directory = self.directory.iter().flat_map(|shard| [*shard; 2]).collect();
            self.depth = depth;
        }
        self.shards[shard] = low;
        for (prefix, target) in self.directory.iter_mut().enumerate() {
            if *target as usize == shard && (prefix >> (self.depth - depth)) & 1 == 1 {
                *target = self.shards.len() as u32;
            }
        }
        self.shards.push(high);
    }
}
