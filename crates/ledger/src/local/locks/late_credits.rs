//! The outputs of locks that no certificate has ended in time.
//!
//! Such a transfer may be final, because a gateway can fail between its reply and the delivery. Its recipient must
//! not conclude that it lacks the funds. Ordinary locks cost nothing here: the totals are computed on demand.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, OnceLock},
    time::Duration,
};

use quorumpay_protocol::{
    Address, Amount,
    compact::AccountIndex,
    preflight::{MAX_LATE_LOCK_AGE, MIN_LATE_LOCK_AGE},
};

use super::{recent::RecentLocks, slot::RecentLock};
use crate::batch::HashedBatch;

/// How long one list is reused. It has every lock that reaches [`MIN_LATE_LOCK_AGE`] meanwhile.
const REUSE_DURATION: Duration = Duration::from_millis(250);
/// The bound for the recent locks, and that for the archived ones. Copying as many takes about 2 ms, and 5,000
/// equivocations/s leave 25,000.
const MAX_OUTPUTS: usize = 1 << 16;

type Credit = (Address, Amount);

/// The credits of all late locks at one instant.
pub struct LateCredits {
    /// `None` if there are too many.
    credits: Option<Vec<Credit>>,
    /// Built by the first reader, which is not the ledger's thread.
    totals: OnceLock<HashMap<Address, Amount>>,
}

impl LateCredits {
    /// Returns an upper bound of what the late locks pay to `recipient`.
    pub fn get_total(&self, recipient: &Address) -> Amount {
        let Some(credits) = &self.credits else { return Amount(u64::MAX) };
        let totals = self.totals.get_or_init(|| {
            let mut totals = HashMap::<Address, Amount>::with_capacity(credits.len());
            for (recipient, amount) in credits {
                let total = totals.entry(*recipient).or_default();
                total.0 = total.0.saturating_add(amount.0);
            }
            totals
        });
        totals.get(recipient).copied().unwrap_or_default()
    }
}

/// It is not stored, and neither is the time of a lock. So the age of a loaded lock counts from `start_time`.
#[derive(Default)]
pub(super) struct LateCreditTable {
    /// The time and the credits of each archived lock without an equivocation proof, by its sender.
    archived: BTreeMap<AccountIndex, (Duration, Box<[Credit]>)>,
    archived_output_count: usize,
    /// The time of the last lock that `archived` lacks, for want of capacity or because a snapshot has no outputs.
    unlisted_lock_time: Option<Duration>,
    /// The first time that the table was given.
    start_time: Option<Duration>,
    next_purge_time: Duration,
    /// With the end of its reuse.
    last_list: Option<(Duration, Arc<LateCredits>)>,
}

impl LateCreditTable {
    pub fn insert_archived_lock(&mut self, lock: &RecentLock) {
        self.remove_archived_lock(lock.account);
        let credits = Box::<[_]>::from_iter(iter_credits(&lock.batch, lock.index));
        if self.archived_output_count + credits.len() > MAX_OUTPUTS {
            self.record_unlisted_lock(lock.locked_at);
        } else {
            self.archived_output_count += credits.len();
            self.archived.insert(lock.account, (lock.locked_at, credits));
        }
    }

    pub fn record_unlisted_lock(&mut self, locked_at: Duration) {
        self.unlisted_lock_time = self.unlisted_lock_time.max(Some(locked_at));
    }

    pub fn remove_archived_lock(&mut self, sender: AccountIndex) {
        if let Some((_, credits)) = self.archived.remove(&sender) {
            self.archived_output_count -= credits.len();
        }
    }

    /// Drops the locks of [`MAX_LATE_LOCK_AGE`], at most once per second.
    pub fn purge_old_locks(&mut self, now: Duration) {
        let start_time = *self.start_time.get_or_insert(now);
        if now >= self.next_purge_time {
            self.next_purge_time = now.saturating_add(Duration::from_secs(1));
            self.last_list.take_if(|(end_time, _)| now >= *end_time);
            self.archived.retain(|_, (locked_at, credits)| {
                let is_old = is_lock_old(*locked_at, start_time, now);
                self.archived_output_count -= if is_old { credits.len() } else { 0 };
                !is_old
            });
        }
    }

    pub fn list_credits(&mut self, recent: &RecentLocks, now: Duration) -> Arc<LateCredits> {
        if let Some((_, list)) = self.last_list.as_ref().filter(|(end_time, _)| now < *end_time) {
            return list.clone();
        }
        let end_time = now + REUSE_DURATION;
        let locks = recent.iter_before(end_time.saturating_sub(MIN_LATE_LOCK_AGE));
        let credits = locks.flat_map(|lock| iter_credits(lock.batch, lock.index));
        let mut credits = Vec::from_iter(credits.take(MAX_OUTPUTS + 1));
        let start_time = *self.start_time.get_or_insert(now);
        let is_complete = credits.len() <= MAX_OUTPUTS
            && self.unlisted_lock_time.is_none_or(|time| is_lock_old(time, start_time, now));
        credits.extend(self.archived.values().flat_map(|(_, credits)| credits));
        let list = LateCredits { credits: is_complete.then_some(credits), totals: OnceLock::new() };
        self.last_list.insert((end_time, list.into())).1.clone()
    }
}

fn is_lock_old(locked_at: Duration, start_time: Duration, now: Duration) -> bool {
    now.saturating_sub(locked_at.max(start_time)) >= MAX_LATE_LOCK_AGE
}

fn iter_credits(batch: &HashedBatch, index: u16) -> impl Iterator<Item = Credit> {
    let transfer = &batch.batch.transfers[usize::from(index)].transfer;
    transfer.get_outputs().iter().map(|output| (output.recipient, output.amount))
}
