//! The recent locks, in the order of their age, and the memory of the batches that they keep alive.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use slab::Slab;

use super::slot::RecentLock;
use crate::batch::HashedBatch;

/// The age at which a lock is archived, and so listed to relays. It is a gateway's deadline of 2 s plus
/// a stall of 3 s at a validator that the quorum needs, so neither makes work for a relay.
pub const MAX_RECENT_LOCK_AGE: Duration = Duration::from_secs(5);
/// Beyond this, the oldest locks are archived early. It holds every batch of
/// [`MAX_RECENT_LOCK_AGE`] at 230,000 transfers/s and 250 bytes each, with a tenth to spare.
const MAX_BATCH_BYTES: usize = 320 << 20;

/// The locks that one vote took.
struct LockGroup {
    batch: Arc<HashedBatch>,
    byte_count: usize,
    order: GroupOrder,
    /// The keys of its locks. One that has ended may now be the key of another group's lock.
    lock_keys: Vec<u32>,
    /// The locks before this offset of `lock_keys` have ended.
    ended_count: usize,
    live_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct GroupOrder {
    locked_at: Duration,
    serial: u64,
    group_key: usize,
}

#[derive(Default)]
pub(super) struct RecentLocks {
    /// Each with the key of its group. Freed keys are reused first, so the live entries stay in the
    /// CPU cache.
    locks: Slab<(RecentLock, usize)>,
    groups: Slab<LockGroup>,
    order: BTreeSet<GroupOrder>,
    newest_group_key: usize,
    next_serial: u64,
    byte_count: usize,
}

impl RecentLocks {
    pub fn len(&self) -> usize {
        self.locks.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &RecentLock> {
        self.locks.iter().map(|(_, (lock, _))| lock)
    }

    #[inline]
    pub fn get_lock(&self, key: usize) -> &RecentLock {
        &self.locks[key].0
    }

    pub fn exceeds_memory_bound(&self) -> bool {
        self.byte_count > MAX_BATCH_BYTES
    }

    /// Returns the key of `lock`.
    #[inline]
    pub fn insert_lock(&mut self, lock: RecentLock) -> usize {
        let is_same_vote = |group: &LockGroup| {
            Arc::ptr_eq(&group.batch, &lock.batch) && group.order.locked_at == lock.locked_at
        };
        if !self.groups.get(self.newest_group_key).is_some_and(is_same_vote) {
            self.start_group(&lock);
        }
        let key = self.locks.insert((lock, self.newest_group_key));
        let group = &mut self.groups[self.newest_group_key];
        group.lock_keys.push(key as u32);
        group.live_count += 1;
        key
    }

    #[inline]
    pub fn remove_lock(&mut self, key: usize) -> RecentLock {
        let (lock, group_key) = self.locks.remove(key);
        self.groups[group_key].live_count -= 1;
        if self.groups[group_key].live_count == 0 {
            let group = self.groups.remove(group_key);
            self.order.remove(&group.order);
            self.byte_count -= group.byte_count;
        }
        lock
    }

    /// Returns the oldest lock if it is due for the archive, in amortized constant time.
    pub fn find_due_lock(&mut self, now: Duration) -> Option<&RecentLock> {
        let GroupOrder { locked_at, group_key, .. } = *self.order.first()?;
        if now < locked_at + MAX_RECENT_LOCK_AGE && !self.exceeds_memory_bound() {
            return None;
        }
        let group = &mut self.groups[group_key];
        loop {
            match self.locks.get(group.lock_keys[group.ended_count] as usize) {
                Some((lock, key)) if *key == group_key => return Some(lock),
                _ => group.ended_count += 1,
            }
        }
    }

    /// Frees the capacity that a burst of locks has left.
    pub fn shrink_to_fit(&mut self) {
        if self.locks.len() < self.locks.capacity() / 8 {
            self.locks.shrink_to_fit();
            self.groups.shrink_to_fit();
        }
    }

    fn start_group(&mut self, first: &RecentLock) {
        let (serial, group_key) = (self.next_serial, self.groups.vacant_key());
        let order = GroupOrder { locked_at: first.locked_at, serial, group_key };
        let byte_count = size_of::<LockGroup>() + first.batch.estimate_memory_bytes();
        self.next_serial += 1;
        self.byte_count += byte_count;
        self.order.insert(order);
        self.newest_group_key = self.groups.insert(LockGroup {
            batch: first.batch.clone(),
            byte_count,
            order,
            lock_keys: Vec::with_capacity(first.batch.ids.len() - usize::from(first.index)),
            ended_count: 0,
            live_count: 0,
        });
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{
        Batch, LogPosition, compact::AccountIndex, limits::MAX_BATCH_TRANSFERS,
        testing::TestNetwork,
    };

    use super::*;

    fn build_lock(transfer_count: usize) -> RecentLock {
        let test = TestNetwork::new(4, &[1]);
        let transfers = vec![test.sign_transfer(0, 0, &[(0, 1)]); transfer_count];
        RecentLock {
            batch: HashedBatch::new(Batch { transfers }.into(), test.network.get_id()),
            index: 0,
            account: AccountIndex(0),
            locked_at: Duration::ZERO,
            log_position: LogPosition::ZERO,
        }
    }

    #[test]
    fn new_lock_with_the_key_of_an_old_one_is_not_due() {
        let (mut locks, old) = (RecentLocks::default(), build_lock(2));
        let [first_key, second_key] =
            [0, 1].map(|index| locks.insert_lock(RecentLock { index, ..old.clone() }));
        locks.remove_lock(first_key);
        assert_eq!(
            locks.insert_lock(RecentLock { locked_at: Duration::from_secs(1), ..old }),
            first_key
        );

        assert_eq!(locks.find_due_lock(MAX_RECENT_LOCK_AGE).map(|lock| lock.index), Some(1));
        locks.remove_lock(second_key);
        assert!(locks.find_due_lock(MAX_RECENT_LOCK_AGE).is_none());
    }

    #[test]
    fn oldest_lock_is_due_early_only_beyond_the_memory_bound() {
        let (mut locks, lock) = (RecentLocks::default(), build_lock(MAX_BATCH_TRANSFERS));
        let mut now = Duration::ZERO;
        while locks.find_due_lock(now).is_none() {
            locks.insert_lock(RecentLock { locked_at: now, ..lock.clone() });
            now += Duration::from_millis(1);
        }
        assert!(locks.len().abs_diff(MAX_BATCH_BYTES / lock.batch.estimate_memory_bytes()) <= 1);
        assert_eq!(locks.find_due_lock(now).map(|lock| lock.locked_at), Some(Duration::ZERO));
        locks.remove_lock(0);
        assert!(locks.find_due_lock(now).is_none());
    }
}
