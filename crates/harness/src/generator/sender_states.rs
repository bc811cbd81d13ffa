//! What the generator knows about each account: enough to sign only funded transfers, and to bound
//! the result of a read.
//!
//! Any thread adds credits, and only a sender's own thread changes its activity. The tables are
//! filled in the set-up, so that no page fault on them delays an arrival.

use std::{
    hint::black_box,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{
            AtomicU32, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
};

use quorumpay_protocol::{AccountState, Amount, Sequence, Slot};
use rayon::prelude::*;

use super::Partition;
use crate::{
    accounts::Accounts,
    workload::{TrafficKind, Workload},
};

/// What one sender has done in this run.
#[derive(Default)]
struct SenderActivity {
    signed_debit: AtomicU64,
    signed_count: AtomicU32,
    certified_count: AtomicU32,
}

/// Methods that take a sender require one of the shard's.
pub struct SenderStates {
    accounts: Arc<Accounts>,
    shard: Partition,
    /// `(balance, next_sequence)` before the run, by position in the shard. `None` is the genesis.
    initial_senders: Option<Vec<(u64, u64)>>,
    /// By position in the shard.
    activities: Vec<SenderActivity>,
    /// The sum that this shard has paid to each genesis account.
    certified_credits: Vec<AtomicU64>,
    /// Kept only if there are reads to check and no other shard pays.
    signed_credits: Option<Vec<AtomicU64>>,
}

fn create_table<T: Default + Send>(length: usize) -> Vec<T> {
    (0..length).into_par_iter().map(|_| T::default()).collect()
}

impl SenderStates {
    pub fn new(
        workload: &Workload,
        accounts: Arc<Accounts>,
        shard: Partition,
        initial_senders: Option<Vec<(u64, u64)>>,
    ) -> Self {
        let count = workload.account_count;
        let has_reads = workload.traffic.iter().any(|each| each.kind == TrafficKind::BalanceRead);
        Self {
            accounts,
            shard,
            initial_senders,
            activities: create_table(shard.get_position(count) + 1),
            certified_credits: create_table(count as usize),
            signed_credits: (has_reads && shard.count == 1).then(|| create_table(count as usize)),
        }
    }

    /// Returns whether `sender` has a certificate after that of `slot`, which then needs no delivery.
    pub fn has_later_certificate(&self, sender: u32, slot: &Slot) -> bool {
        self.get_next_sequence(sender) > slot.sequence + 1
    }

    /// Returns a sender's balance and next sequence before the run.
    pub fn get_initial_state(&self, sender: u32) -> (u64, u64) {
        match &self.initial_senders {
            Some(senders) => senders[self.shard.get_position(sender)],
            None => (self.accounts.get_entry(sender).1, 0),
        }
    }

    /// Returns the sequence after a sender's last certified transfer.
    pub fn get_next_sequence(&self, sender: u32) -> Sequence {
        let certified_count = self.get_activity(sender).certified_count.load(Relaxed);
        Sequence(self.get_initial_state(sender).1 + u64::from(certified_count))
    }

    pub fn get_next_slot(&self, sender: u32) -> Slot {
        Slot { sender: self.accounts.get_address(sender), sequence: self.get_next_sequence(sender) }
    }

    /// Loads a sender's rows into the cache. In a loop of such calls, the cache misses overlap.
    pub fn preload_sender(&self, sender: u32) {
        black_box(self.get_next_slot(sender));
    }

    /// Like [`Self::preload_sender`], for the rows that a payment's certificate changes.
    pub fn preload_payment(&self, sender: Option<u32>, recipients: &[u32]) {
        black_box(sender.map(|sender| self.get_activity(sender).certified_count.load(Relaxed)));
        for account in recipients {
            black_box(self.certified_credits[*account as usize].load(Relaxed));
        }
    }

    /// Records a transfer that is about to be signed, unless certificates do not fund it.
    pub fn try_debit(&self, sender: u32, total: Amount) -> bool {
        let (activity, (balance, _)) = (self.get_activity(sender), self.get_initial_state(sender));
        let Some(debit) = activity.signed_debit.load(Relaxed).checked_add(total.0) else {
            return false;
        };
        // The credits are a cache miss, which nearly all senders avoid.
        let is_funded = debit <= balance
            || debit - balance <= self.certified_credits[sender as usize].load(Relaxed);
        if is_funded {
            activity.signed_debit.store(debit, Relaxed);
            activity.signed_count.fetch_add(1, Relaxed);
        }
        is_funded
    }

    /// Reverses [`Self::try_debit`] for a payment that has expired. A cancellation still uses its slot.
    pub fn refund_debit(&self, sender: u32, total: Amount, is_cancelled: bool) {
        let activity = self.get_activity(sender);
        activity.signed_debit.fetch_sub(total.0, Relaxed);
        match is_cancelled {
            true => self.record_certificate(sender),
            false => _ = activity.signed_count.fetch_sub(1, Relaxed),
        }
    }

    pub fn record_certificate(&self, sender: u32) {
        self.get_activity(sender).certified_count.fetch_add(1, Relaxed);
    }

    /// Must be called before the transfer is sent, so that no read can reflect it earlier.
    pub fn add_signed_credit(&self, account: u32, amount: Amount) {
        if let Some(credits) = &self.signed_credits {
            credits[account as usize].fetch_add(amount.0, SeqCst);
        }
    }

    pub fn add_certified_credit(&self, account: u32, amount: Amount) {
        self.certified_credits[account as usize].fetch_add(amount.0, Relaxed);
    }

    /// Returns a sender's balance before the run, plus the certified credits from this shard.
    pub fn get_certified_funds(&self, sender: u32) -> u64 {
        self.get_initial_state(sender).0 + self.certified_credits[sender as usize].load(Relaxed)
    }

    /// Returns a lower bound of a sender's balance after all transfers that [`Self::try_debit`] has recorded.
    pub fn get_remaining_funds(&self, sender: u32) -> Amount {
        let debit = self.get_activity(sender).signed_debit.load(Relaxed);
        Amount(self.get_certified_funds(sender) - debit)
    }

    /// Returns the range of states that an honest validator can report for `sender` now.
    pub fn get_read_bounds(&self, sender: u32, min_sequence: Sequence) -> ReadBounds {
        let (activity, (balance, sequence)) =
            (self.get_activity(sender), self.get_initial_state(sender));
        let max_balance = match &self.signed_credits {
            Some(credits) => balance.saturating_add(credits[sender as usize].load(SeqCst)),
            None => self.accounts.get_summary().supply.0,
        };
        ReadBounds {
            sequences: min_sequence
                ..=Sequence(sequence) + u64::from(activity.signed_count.load(Relaxed)),
            balances: balance.saturating_sub(activity.signed_debit.load(Relaxed))..=max_balance,
        }
    }

    fn get_activity(&self, sender: u32) -> &SenderActivity {
        &self.activities[self.shard.get_position(sender)]
    }
}

/// Credits may lag, so the lowest balance has every signed debit and no credit, and the highest has
/// every signed credit and no debit.
#[derive(Debug)]
pub struct ReadBounds {
    sequences: RangeInclusive<Sequence>,
    balances: RangeInclusive<u64>,
}

impl ReadBounds {
    pub fn contains(&self, state: &AccountState) -> bool {
        self.sequences.contains(&state.next_sequence) && self.balances.contains(&state.balance.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_certified_credits_fund_and_signed_ones_bound_reads() {
        let text = "name = 'a'\nseed = 1\naccounts = 9\nduration_s = 1\ninitial_balance = 10\n\
                    traffic = [{ name = 'reads', kind = 'balance_read', rate = 1 }]";
        let (workload, directory) =
            (Workload::from_toml(text).unwrap(), tempfile::tempdir().unwrap());
        let accounts =
            Accounts::open_or_create(&workload, &directory.path().join("genesis")).unwrap();
        let sender_states = SenderStates::new(&workload, Arc::new(accounts), Partition::ALL, None);

        assert!(sender_states.try_debit(8, Amount(7)));
        sender_states.add_signed_credit(8, Amount(5));
        let bounds = sender_states.get_read_bounds(8, Sequence::ZERO);
        assert_eq!((bounds.balances, bounds.sequences), (3..=15, Sequence::ZERO..=Sequence(1)));
        assert!(!sender_states.try_debit(8, Amount(4)));
        sender_states.add_certified_credit(8, Amount(5));
        assert!(!sender_states.try_debit(8, Amount(9)));
        assert!(sender_states.try_debit(8, Amount(8)));
    }
}
