//! Checks of what validators and gateways tell clients about accounts.

use std::{collections::BTreeMap, time::Duration};

use quorumpay_protocol::{
    AccountState, Address, Amount, IndexSet, Sequence, Slot,
    preflight::{MIN_LATE_LOCK_AGE, Predicate, PreflightBatch},
};

use super::{Checked, Checker, history::StateId, require};
use crate::Counter;

/// The time and the validator's durable state at the arrival of a request.
#[derive(Clone, Copy)]
pub struct RequestPoint {
    time: Duration,
    state: StateId,
}

impl Checker {
    pub fn get_request_point(&self, validator: usize) -> RequestPoint {
        RequestPoint {
            time: self.now,
            state: self.validators[validator].history.get_durable_state(),
        }
    }

    /// Returns the least sum of the balance and the late credits of `address` that `validator` has had since `arrival`,
    /// and whether any credit is late. A lock counts if it was late at the arrival.
    fn compute_min_funds(
        &self,
        validator: usize,
        address: &Address,
        arrival: RequestPoint,
    ) -> (Amount, bool) {
        let state = &self.validators[validator];
        let mut credits = BTreeMap::new();
        for accepted in &state.accepted {
            let slot = accepted.transfer.get_slot();
            let outputs = accepted.transfer.get_outputs().iter();
            let credit: u64 =
                outputs.filter(|each| each.recipient == *address).map(|each| each.amount.0).sum();
            if credit > 0
                && accepted.time + MIN_LATE_LOCK_AGE <= arrival.time
                && !self.has_owner_signed_twice(slot)
            {
                credits.insert(*slot, credit);
            }
        }
        let sums = state.history.iter_durable_states(arrival.state).map(|id| {
            let late = credits.iter().filter(|(slot, _)| {
                state.history.get_account(id, &slot.sender).next_sequence == slot.sequence
            });
            let late_total: u64 = late.map(|(_, credit)| credit).sum();
            (Amount(state.history.get_account(id, address).balance.0 + late_total), late_total > 0)
        });
        sums.min().expect("the durable state follows that at the arrival")
    }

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

    /// Checks that an honest validator has stored what it accepts in a preflight, and understates no funds.
    pub fn check_preflight_answer(
        &mut self,
        validator: usize,
        batch: &PreflightBatch,
        refused: &IndexSet,
        arrival: RequestPoint,
    ) -> Checked {
        let history = &self.validators[validator].history;
        for (first_index, preflight) in batch.iter_indexed() {
            for (offset, address) in preflight.iter_addresses().enumerate() {
                let is_refused = refused.contains(first_index + offset);
                if let Some(Predicate::MaxBalance(bound)) =
                    preflight.get_predicate().filter(|_| offset == 0)
                {
                    let (funds, has_late_credit) =
                        self.compute_min_funds(validator, address, arrival);
                    require!(
                        is_refused || funds <= bound,
                        DurableReads,
                        "validator {validator} accepted the bound {bound} for {address:?}, which has {funds} with its late credits"
                    );
                    let is_checked = has_late_credit && !is_refused;
                    self.coverage.add(Counter::BoundsWithLateCredits, is_checked.into());
                    continue;
                }
                if is_refused {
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
                    Some(Predicate::Granted(_) | Predicate::MaxBalance(_)) => false,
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
