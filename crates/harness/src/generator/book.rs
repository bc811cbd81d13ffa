//! What the generator knows about each account: enough to sign only funded transfers, and to bound
//! the result of a read.
//!
//! The tables are zeroed allocations, so an account takes memory only once its page is touched: at
//! most 16 bytes per sender of this shard, and 16 per account for credits.

use std::sync::atomic::{AtomicU64, Ordering};

use bytemuck::{Zeroable, zeroed_vec};
use quorumpay_protocol::{AccountState, Amount};

use super::{Partition, Plan};
use crate::workload::TrafficKind;

/// The network before the run. The default is the genesis.
#[derive(Default)]
pub struct InitialState {
    /// `(balance, next_sequence)` of each sender by its position in the shard.
    pub senders: Option<Vec<(u64, u64)>>,
    /// For each equivocation source, the number of senders that earlier runs have used.
    pub used_sender_counts: foldhash::HashMap<usize, u32>,
}

/// The sums that this shard has paid to each genesis account. All threads add to them.
pub struct Credits {
    certified: Vec<AtomicU64>,
    /// Kept only if there are reads to check and no other shard pays.
    signed: Option<Vec<AtomicU64>>,
}

impl Credits {
    pub fn new(plan: &Plan) -> Self {
        let create_table = || zeroed_vec(plan.workload.account_count as usize);
        let has_reads =
            plan.workload.traffic.iter().any(|each| each.kind == TrafficKind::BalanceRead);
        let signed = (has_reads && plan.shard.count == 1).then(create_table);
        Self { certified: create_table(), signed }
    }

    /// Must be called before the transfer is sent, so that no read can reflect it earlier.
    pub fn add_signed(&self, account: u32, amount: Amount) {
        if let Some(signed) = &self.signed {
            signed[account as usize].fetch_add(amount.0, Ordering::SeqCst);
        }
    }

    pub fn add_certified(&self, account: u32, amount: Amount) {
        self.certified[account as usize].fetch_add(amount.0, Ordering::Relaxed);
    }
}

#[derive(Clone, Copy, Zeroable)]
struct Activity {
    signed_debit: u64,
    signed_count: u32,
    certified_count: u32,
}

/// The senders of one thread.
pub struct SenderBook<'a> {
    plan: &'a Plan,
    credits: &'a Credits,
    partition: Partition,
    activities: Vec<Activity>,
}

impl<'a> SenderBook<'a> {
    pub fn new(plan: &'a Plan, credits: &'a Credits, partition: Partition) -> Self {
        let activities = zeroed_vec(partition.get_position(plan.workload.account_count) + 1);
        Self { plan, credits, partition, activities }
    }

    /// Returns the sequence after the sender's last certified transfer.
    pub fn get_next_sequence(&self, sender: u32) -> u64 {
        let activity = self.activities[self.partition.get_position(sender)];
        self.plan.get_initial_account(sender).1 + u64::from(activity.certified_count)
    }

    /// Records a transfer that is about to be signed, unless certificates do not fund it.
    pub fn try_debit(&mut self, sender: u32, total: Amount) -> bool {
        let activity = &mut self.activities[self.partition.get_position(sender)];
        let balance = self.plan.get_initial_account(sender).0;
        let Some(debit) = activity.signed_debit.checked_add(total.0) else { return false };
        // The credits are a cache miss, which nearly all senders avoid.
        let get_credit = || self.credits.certified[sender as usize].load(Ordering::Relaxed);
        let is_funded = debit <= balance || debit - balance <= get_credit();
        if is_funded {
            activity.signed_debit = debit;
            activity.signed_count += 1;
        }
        is_funded
    }

    pub fn record_certificate(&mut self, sender: u32) {
        self.activities[self.partition.get_position(sender)].certified_count += 1;
    }

    /// Returns the range of states that an honest validator can report for `account` now.
    pub fn get_read_bounds(&self, account: u32, min_sequence: u64) -> ReadBounds {
        let activity = self.activities[self.partition.get_position(account)];
        let (balance, sequence) = self.plan.get_initial_account(account);
        let max_balance = match &self.credits.signed {
            Some(signed) => balance.saturating_add(signed[account as usize].load(Ordering::SeqCst)),
            None => self.plan.accounts.get_summary().supply.0,
        };
        ReadBounds {
            sequences: min_sequence..=sequence + u64::from(activity.signed_count),
            balances: balance.saturating_sub(activity.signed_debit)..=max_balance,
        }
    }
}

impl Plan {
    /// Returns the balance and the next sequence of one of this shard's senders before the run.
    pub(super) fn get_initial_account(&self, account: u32) -> (u64, u64) {
        match &self.initial_state.senders {
            Some(senders) => senders[self.shard.get_position(account)],
            None => (self.workload.get_genesis_balance(account), 0),
        }
    }
}

/// Credits may lag, so the lowest balance has every signed debit and no credit, and the highest has
/// every signed credit and no debit.
#[derive(Debug)]
pub struct ReadBounds {
    sequences: std::ops::RangeInclusive<u64>,
    balances: std::ops::RangeInclusive<u64>,
}

impl ReadBounds {
    pub fn contains(&self, state: &AccountState) -> bool {
        self.sequences.contains(&state.next_sequence) && self.balances.contains(&state.balance.0)
    }
}
