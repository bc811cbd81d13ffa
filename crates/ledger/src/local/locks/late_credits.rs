//! The outputs of locks that no certificate has ended in time.
//!
//! Such a transfer may be final, because a gateway can fail between its reply and the delivery. Its recipient must
//! not conclude that it lacks the funds. Ordinary locks cost nothing here: the totals are computed on demand.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, OnceLock},
    time::Duration,
};

use quorumpay_protocol::{
    Address, Amount, Transfer, compact::AccountIndex, preflight::MIN_LATE_LOCK_AGE,
};

use super::recent::RecentLocks;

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
    /// What the locks that `credits` lacks may pay to any account.
    unlisted_total: Amount,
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
        Amount(
            totals.get(recipient).map_or(0, |total| total.0).saturating_add(self.unlisted_total.0),
        )
    }
}

/// Each archived lock without an equivocation proof, by its sender, at any age: relays complete no transfer
/// during an outage, nor that of a frozen account. It is not stored.
#[derive(Default)]
pub(super) struct LateCreditTable {
    /// With the transfer's total.
    listed: BTreeMap<AccountIndex, (Amount, Box<[Credit]>)>,
    /// The keys of `listed`, in the order in which a full table unlists them.
    listed_totals: BTreeSet<(Amount, AccountIndex)>,
    listed_output_count: usize,
    /// An upper bound of the total of each lock whose outputs are unknown, or exceed the capacity.
    unlisted: BTreeMap<AccountIndex, Amount>,
    unlisted_total: u128,
    /// With the end of its reuse.
    last_list: Option<(Duration, Arc<LateCredits>)>,
}

impl LateCreditTable {
    pub fn insert_lock(&mut self, sender: AccountIndex, transfer: &Transfer) {
        self.remove_lock(sender);
        let credits = Box::<[_]>::from_iter(iter_credits(transfer));
        self.listed_output_count += credits.len();
        self.listed.insert(sender, (transfer.get_total(), credits));
        self.listed_totals.insert((transfer.get_total(), sender));
        while self.listed_output_count > MAX_OUTPUTS
            && let Some(&(total, sender)) = self.listed_totals.first()
        {
            self.insert_unlisted_lock(sender, total);
        }
    }

    pub fn insert_unlisted_lock(&mut self, sender: AccountIndex, max_total: Amount) {
        self.remove_lock(sender);
        self.unlisted.insert(sender, max_total);
        self.unlisted_total += u128::from(max_total.0);
    }

    pub fn remove_lock(&mut self, sender: AccountIndex) {
        if let Some((total, credits)) = self.listed.remove(&sender) {
            self.listed_totals.remove(&(total, sender));
            self.listed_output_count -= credits.len();
        }
        self.unlisted_total -= self.unlisted.remove(&sender).map_or(0, |total| total.0.into());
    }

    /// Bounds each unlisted lock by its sender's balance, and lists those with the highest balances.
    pub fn list_unlisted_locks(
        &mut self,
        get_balance: impl Fn(AccountIndex) -> Amount,
        read_lock: impl Fn(AccountIndex) -> Option<Transfer>,
    ) {
        let mut bounds = Vec::from_iter(
            self.unlisted.iter().map(|(&sender, &bound)| (bound.min(get_balance(sender)), sender)),
        );
        bounds.sort_unstable();
        let mut output_count = 0;
        for (bound, sender) in bounds.into_iter().rev() {
            self.insert_unlisted_lock(sender, bound);
            if output_count < MAX_OUTPUTS
                && let Some(transfer) = read_lock(sender)
            {
                output_count += transfer.count_outputs();
                self.insert_lock(sender, &transfer);
            }
        }
    }

    pub fn release_expired_list(&mut self, now: Duration) {
        self.last_list.take_if(|(end_time, _)| now >= *end_time);
    }

    pub fn list_credits(&mut self, recent: &RecentLocks, now: Duration) -> Arc<LateCredits> {
        if let Some((_, list)) = self.last_list.as_ref().filter(|(end_time, _)| now < *end_time) {
            return list.clone();
        }
        let end_time = now + REUSE_DURATION;
        let mut credits = Vec::new();
        for lock in recent.iter_before(end_time.saturating_sub(MIN_LATE_LOCK_AGE)) {
            credits.extend(iter_credits(&lock.get_transfer().transfer));
            if credits.len() > MAX_OUTPUTS {
                break;
            }
        }
        let is_complete = credits.len() <= MAX_OUTPUTS;
        credits.extend(self.listed.values().flat_map(|(_, credits)| credits));
        let list = LateCredits {
            credits: is_complete.then_some(credits),
            unlisted_total: Amount(self.unlisted_total.try_into().unwrap_or(u64::MAX)),
            totals: OnceLock::new(),
        };
        self.last_list.insert((end_time, list.into())).1.clone()
    }
}

fn iter_credits(transfer: &Transfer) -> impl Iterator<Item = Credit> {
    transfer.get_outputs().iter().map(|output| (output.recipient, output.amount))
}
