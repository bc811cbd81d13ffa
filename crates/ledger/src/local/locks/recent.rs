//! The recent locks, in the order of their age, and the memory of the batches that they keep alive.

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use quorumpay_protocol::{LogPosition, compact::AccountIndex};
use slab::Slab;

use super::slot::{BorrowedLock, RecentLock};
use crate::batch::HashedBatch;

/// The age at which a lock is archived, and so listed to relays. It is a gateway's deadline of 2 s plus
/// a stall of 3 s at a validator that the quorum needs, so neither makes work for a relay.
pub const MAX_RECENT_LOCK_AGE: Duration = Duration::from_secs(5);
/// Beyond this, the oldest locks are archived early. It holds every batch of
/// [`MAX_RECENT_LOCK_AGE`] at 230,000 transfers/s and 250 bytes each, with a tenth to spare.
const MAX_BATCH_BYTES: usize = 320 << 20;

/// The locks of one page. The pages of 100 ms at 230,000 transfers/s fit in the L1 cache, and 32-bit keys
/// suffice for 67 million batches of one, far more than [`MAX_BATCH_BYTES`] holds.
const PAGE_LENGTH: usize = 64;

/// The locks that one vote took. Its certificate ends them in the same order, so both access `entries`
/// sequentially.
struct LockGroup {
    batch: Arc<HashedBatch>,
    log_position: LogPosition,
    byte_count: usize,
    order: GroupOrder,
    entries: Vec<LockEntry>,
    page_keys: Vec<usize>,
    /// The locks before this offset of `entries` have ended.
    ended_count: usize,
    live_count: usize,
}

impl LockGroup {
    /// Returns the lock at `offset` of `entries`, unless it has ended.
    #[inline]
    fn get_lock(&self, offset: usize) -> Option<BorrowedLock<'_>> {
        let LockEntry { account, index, is_live } = self.entries[offset];
        let (locked_at, log_position) = (self.order.locked_at, self.log_position);
        is_live.then_some(RecentLock {
            batch: &self.batch,
            index,
            account,
            locked_at,
            log_position,
        })
    }
}

struct LockEntry {
    account: AccountIndex,
    index: u16,
    is_live: bool,
}

/// Maps [`PAGE_LENGTH`] consecutive lock keys to the entries of a group, from `start_offset`.
struct Page {
    group_key: usize,
    start_offset: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct GroupOrder {
    locked_at: Duration,
    serial: u64,
    group_key: usize,
}

#[derive(Default)]
pub(super) struct RecentLocks {
    pages: Slab<Page>,
    groups: Slab<LockGroup>,
    order: BTreeSet<GroupOrder>,
    newest_group_key: usize,
    next_serial: u64,
    live_count: usize,
    byte_count: usize,
}

impl RecentLocks {
    pub fn len(&self) -> usize {
        self.live_count
    }

    pub fn iter(&self) -> impl Iterator<Item = BorrowedLock<'_>> {
        let groups = self.groups.iter().map(|(_, group)| group);
        groups
            .flat_map(|group| (0..group.entries.len()).filter_map(|offset| group.get_lock(offset)))
    }

    /// Iterates over the locks that were taken up to `time`, oldest first.
    pub fn iter_before(&self, time: Duration) -> impl Iterator<Item = BorrowedLock<'_>> {
        let orders = self.order.iter().take_while(move |order| order.locked_at <= time);
        orders.map(|order| &self.groups[order.group_key]).flat_map(|group| {
            (group.ended_count..group.entries.len()).filter_map(|offset| group.get_lock(offset))
        })
    }

    #[inline]
    pub fn get_lock(&self, key: usize) -> BorrowedLock<'_> {
        let (group_key, offset) = self.locate_entry(key);
        self.groups[group_key].get_lock(offset).expect("an account has the key of a live lock")
    }

    pub fn exceeds_memory_bound(&self) -> bool {
        self.byte_count > MAX_BATCH_BYTES
    }

    /// Returns the key of `lock`.
    #[inline]
    pub fn insert_lock(&mut self, lock: BorrowedLock) -> usize {
        let is_same_vote = |group: &LockGroup| {
            Arc::ptr_eq(&group.batch, lock.batch)
                && (group.order.locked_at, group.log_position)
                    == (lock.locked_at, lock.log_position)
        };
        if !self.groups.get(self.newest_group_key).is_some_and(is_same_vote) {
            self.start_group(lock);
        }
        let group_key = self.newest_group_key;
        let group = &mut self.groups[group_key];
        let offset = group.entries.len();
        if offset.is_multiple_of(PAGE_LENGTH) {
            group.page_keys.push(self.pages.insert(Page { group_key, start_offset: offset }));
        }
        group.entries.push(LockEntry { account: lock.account, index: lock.index, is_live: true });
        group.live_count += 1;
        self.live_count += 1;
        group.page_keys[offset / PAGE_LENGTH] * PAGE_LENGTH + offset % PAGE_LENGTH
    }

    #[inline]
    pub fn remove_lock(&mut self, key: usize) {
        let (group_key, offset) = self.locate_entry(key);
        let group = &mut self.groups[group_key];
        let was_live = mem::take(&mut group.entries[offset].is_live);
        assert!(was_live, "the lock with key {key} has already ended");
        group.live_count -= 1;
        self.live_count -= 1;
        if group.live_count == 0 {
            self.remove_group(group_key);
        }
    }

    /// Returns the oldest lock if it is due for the archive, in amortized constant time.
    pub fn find_due_lock(&mut self, now: Duration) -> Option<BorrowedLock<'_>> {
        let GroupOrder { locked_at, group_key, .. } = *self.order.first()?;
        if now < locked_at + MAX_RECENT_LOCK_AGE && !self.exceeds_memory_bound() {
            return None;
        }
        let group = &mut self.groups[group_key];
        while !group.entries[group.ended_count].is_live {
            group.ended_count += 1;
        }
        group.get_lock(group.ended_count)
    }

    /// Frees the capacity that a burst of locks has left.
    pub fn shrink_to_fit(&mut self) {
        if self.pages.len() < self.pages.capacity() / 8 {
            self.pages.shrink_to_fit();
            self.groups.shrink_to_fit();
        }
    }

    /// Returns the key of the group of the lock with `key`, and the lock's offset in it.
    #[inline]
    fn locate_entry(&self, key: usize) -> (usize, usize) {
        let page = &self.pages[key / PAGE_LENGTH];
        (page.group_key, page.start_offset + key % PAGE_LENGTH)
    }

    fn start_group(&mut self, first: BorrowedLock) {
        let (serial, group_key) = (self.next_serial, self.groups.vacant_key());
        let order = GroupOrder { locked_at: first.locked_at, serial, group_key };
        let byte_count = size_of::<LockGroup>() + first.batch.estimate_memory_bytes();
        self.next_serial += 1;
        self.byte_count += byte_count;
        self.order.insert(order);
        self.newest_group_key = self.groups.insert(LockGroup {
            batch: first.batch.clone(),
            log_position: first.log_position,
            byte_count,
            order,
            entries: Vec::with_capacity(first.batch.ids.len() - usize::from(first.index)),
            page_keys: Vec::new(),
            ended_count: 0,
            live_count: 0,
        });
    }

    fn remove_group(&mut self, group_key: usize) {
        let group = self.groups.remove(group_key);
        for page_key in group.page_keys {
            self.pages.remove(page_key);
        }
        self.order.remove(&group.order);
        self.byte_count -= group.byte_count;
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{Batch, limits::MAX_BATCH_TRANSFERS, testing::TestNetwork};

    use super::*;

    fn build_batch(transfer_count: usize) -> Arc<HashedBatch> {
        let test = TestNetwork::new(4, &[1]);
        let transfers = vec![test.sign_transfer(0, 0, &[(0, 1)]); transfer_count];
        HashedBatch::new(Batch { transfers }.into(), test.network.get_id())
    }

    fn build_lock(batch: &Arc<HashedBatch>, index: u16, locked_at: Duration) -> BorrowedLock<'_> {
        let account = AccountIndex(index.into());
        RecentLock { batch, index, account, locked_at, log_position: LogPosition::ZERO }
    }

    #[test]
    fn keys_identify_locks_across_pages_until_the_last_one_ends() {
        let (mut locks, batch) = (RecentLocks::default(), build_batch(400));
        let insert_lock =
            |index| (index, locks.insert_lock(build_lock(&batch, index, Duration::ZERO)));
        let mut expected: Vec<(u16, usize)> = (0..400).step_by(2).map(insert_lock).collect();
        while let Some((index, key)) = expected.pop() {
            assert_eq!(locks.get_lock(key).index, index);
            locks.remove_lock(key);
            assert_eq!(locks.len(), expected.len());
            assert!(
                locks.iter().map(|lock| lock.index).eq(expected.iter().map(|(index, _)| *index))
            );
        }
        assert_eq!((locks.pages.len(), locks.byte_count, Arc::strong_count(&batch)), (0, 0, 1));
    }

    #[test]
    fn new_lock_with_the_key_of_an_old_one_is_not_due() {
        let (mut locks, [first, second]) = (RecentLocks::default(), [2, 2].map(build_batch));
        let first_key = locks.insert_lock(build_lock(&first, 0, Duration::ZERO));
        let second_key = locks.insert_lock(build_lock(&second, 1, Duration::ZERO));
        locks.remove_lock(first_key);
        assert_eq!(locks.insert_lock(build_lock(&first, 0, Duration::from_secs(1))), first_key);

        assert_eq!(locks.find_due_lock(MAX_RECENT_LOCK_AGE).map(|lock| lock.index), Some(1));
        locks.remove_lock(second_key);
        assert!(locks.find_due_lock(MAX_RECENT_LOCK_AGE).is_none());
    }

    #[test]
    fn oldest_lock_is_due_early_only_beyond_the_memory_bound() {
        let (mut locks, batch) = (RecentLocks::default(), build_batch(MAX_BATCH_TRANSFERS));
        let mut now = Duration::ZERO;
        while locks.find_due_lock(now).is_none() {
            locks.insert_lock(build_lock(&batch, 0, now));
            now += Duration::from_millis(1);
        }
        assert!(locks.len().abs_diff(MAX_BATCH_BYTES / batch.estimate_memory_bytes()) <= 1);
        assert_eq!(locks.find_due_lock(now).map(|lock| lock.locked_at), Some(Duration::ZERO));
        locks.remove_lock(0);
        assert!(locks.find_due_lock(now).is_none());
    }
}
