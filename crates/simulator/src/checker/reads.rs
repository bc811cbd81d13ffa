//! Checks of what validators and gateways tell clients about accounts.

use quorumpay_protocol::{
    AccountState, Address, IndexSet, Sequence, Slot,
    preflight::{Predicate, PreflightBatch},
};

use super::{Checked, Checker, require};
use crate::Counter;

impl Checker {
    /// Checks a read as it leaves an honest validator.
    pub fn check_read(
        &mut self,
        validator: usize,
        addresses: &[Address],
        accounts: &[AccountState],
    ) -> Checked {
        let state = &mut self.validators[validator];
        for (address, account) in
            addresses.iter().zip(accounts).filter(|(_, account)| account.is_withheld())
        {
            require!(
                account.next_sequence <= state.history.get_maxima(address).next_sequence,
                DurableReads,
                "validator {validator} reported {account:?}, whose sequence it has never stored"
            );
            let slot = Slot { sender: *address, sequence: account.next_sequence };
            require!(
                state.inherited_slots.contains(&slot),
                DurableReads,
                "validator {validator} withholds {slot:?}, which it has not inherited"
            );
        }
        let (addresses, accounts): &(Vec<Address>, Vec<AccountState>) =
            &(addresses.iter().zip(accounts)).filter(|(_, account)| !account.is_withheld()).unzip();
        require!(
            state.history.has_durable_state(addresses, accounts),
            DurableReads,
            "validator {validator} reported {accounts:?}, which is no state on its disk"
        );
        for (address, account) in addresses.iter().zip(accounts) {
            let previous = state.reported_sequences.insert(*address, account.next_sequence);
            require!(
                previous <= Some(account.next_sequence),
                DurableReads,
                "validator {validator} reported {account:?} after sequence {previous:?}"
            );
        }
        self.coverage.increment(Counter::CheckedReads);
        Ok(())
    }

    /// Checks that an honest validator has stored what it accepts in a preflight.
    pub fn check_preflight_answer(
        &mut self,
        validator: usize,
        batch: &PreflightBatch,
        refused: &IndexSet,
    ) -> Checked {
        let history = &self.validators[validator].history;
        for (first_index, preflight) in batch.iter_indexed() {
            for (offset, address) in preflight.iter_addresses().enumerate() {
                if refused.contains(first_index + offset) {
                    continue;
                }
                let (predicate, maxima) = (
                    preflight.get_predicate().filter(|_| offset == 0),
                    history.get_maxima(address),
                );
                let is_stored = match predicate {
                    None => maxima != AccountState::default(),
                    Some(Predicate::MinSequence(sequence) | Predicate::Report(sequence)) => {
                        maxima.next_sequence >= sequence
                    }
                    Some(Predicate::Unlocked { sequence, balance, .. }) => {
                        maxima.next_sequence >= sequence && maxima.balance >= balance
                    }
                    Some(Predicate::Granted(_)) => false,
                    // An upper bound claims no stored state.
                    Some(Predicate::MaxBalance(_)) => true,
                    Some(Predicate::State(state)) => {
                        history.has_durable_state(&[*address], &[state])
                    }
                };
                require!(
                    is_stored,
                    DurableReads,
                    "validator {validator} accepted {predicate:?} for {address:?}, and has stored at most {maxima:?}"
                );
            }
        }
        self.coverage.increment(Counter::CheckedPreflightAnswers);
        Ok(())
    }

    /// Checks that no field of a quorum read exceeds what an honest validator has stored.
    pub fn check_quorum_read(
        &mut self,
        address: &Address,
        min_sequence: Sequence,
        read: &AccountState,
    ) -> Checked {
        let maxima = || self.validators.iter().map(|state| state.history.get_maxima(address));
        require!(
            read.next_sequence >= min_sequence
                && maxima().any(|maximum| read.next_sequence <= maximum.next_sequence)
                && maxima().any(|maximum| read.balance <= maximum.balance)
                && maxima().any(|maximum| read.credit_count <= maximum.credit_count),
            DurableReads,
            "a quorum read of {address:?} with min_sequence {min_sequence} returned {read:?}"
        );
        self.coverage.increment(Counter::QuorumReads);
        Ok(())
    }

    /// Checks that a quorum can have applied `slot`, if every compromised validator claims so.
    pub fn check_spendable(&mut self, slot: &Slot) -> Checked {
        let validators = self.validators.iter().zip(&self.is_compromised);
        let applied = validators.filter(|(state, is_compromised)| {
            !**is_compromised
                && state.history.get_maxima(&slot.sender).next_sequence > slot.sequence
        });
        let applied_count = applied.count();
        require!(
            applied_count >= self.honest_quorum,
            DurableReads,
            "{slot:?} is called spendable, and {applied_count} honest validators have applied it"
        );
        self.coverage.increment(Counter::SpendableNotifications);
        Ok(())
    }
}
