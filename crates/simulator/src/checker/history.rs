//! A reference ledger for one validator, which keeps the state after every record.
//!
//! The states form a tree, because a rolled-back disk continues from an earlier one. The archive's
//! chain hash identifies the state that a restarted validator must have.

use foldhash::HashMap;
use quorumpay_ledger::Ledger;
use quorumpay_protocol::{AccountState, Address, Amount, Hash, Slot, Transfer};

use super::{Checked, require};
use crate::scenario::Scenario;

/// An index into the states of one validator. A state has a higher id than its ancestors.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StateId(usize);

const GENESIS: StateId = StateId(0);

struct State {
    parent: Option<StateId>,
    accounts: Vec<AccountState>,
}

pub struct History {
    addresses: Vec<Address>,
    account_indexes: HashMap<Address, usize>,
    states: Vec<State>,
    states_by_chain: HashMap<Hash, StateId>,
    current: StateId,
    durable: StateId,
    /// For each account, the maximum of each field over all states that were ever durable.
    maxima: Vec<AccountState>,
}

impl History {
    pub fn new(scenario: &Scenario) -> Self {
        let create_account =
            |units: &u64| AccountState { balance: Amount(*units), ..Default::default() };
        let accounts: Vec<_> = scenario.balances.iter().map(create_account).collect();
        Self {
            addresses: scenario.addresses.clone(),
            account_indexes: scenario.addresses.iter().copied().zip(0..).collect(),
            maxima: accounts.clone(),
            states: vec![State { parent: None, accounts }],
            states_by_chain: HashMap::from_iter([(Hash::default(), GENESIS)]),
            current: GENESIS,
            durable: GENESIS,
        }
    }

    /// Applies certified transfers, each of which must be next and funded.
    pub fn apply_record(&mut self, chain: Hash, transfers: &[Transfer]) -> Checked {
        let mut accounts = self.states[self.current.0].accounts.clone();
        for transfer in transfers {
            let (slot, outputs) = (transfer.get_slot(), transfer.get_outputs());
            let sender = &mut accounts[self.account_indexes[&slot.sender]];
            let total: u64 = outputs.iter().map(|output| output.amount.0).sum();
            require!(
                sender.next_sequence == slot.sequence && sender.balance.0 >= total,
                LedgerRules,
                "a debit of {total} for {slot:?} was applied to {sender:?}"
            );
            sender.balance.0 -= total;
            sender.next_sequence += 1;
            for output in outputs {
                let recipient = &mut accounts[self.account_indexes[&output.recipient]];
                recipient.balance.0 += output.amount.0;
                recipient.credit_count += 1;
            }
        }
        // A recovery may repeat the records of a log that later returns.
        self.current = *self.states_by_chain.entry(chain).or_insert_with(|| {
            self.states.push(State { parent: Some(self.current), accounts });
            StateId(self.states.len() - 1)
        });
        Ok(())
    }

    pub fn compare_ledger(&self, validator: usize, ledger: &Ledger) -> Checked {
        let expected = &self.states[self.current.0].accounts;
        for (index, actual) in ledger.get_accounts().read_states(&self.addresses).iter().enumerate()
        {
            require!(
                *actual == expected[index],
                LedgerRules,
                "account {index} of validator {validator} is {actual:?}, expected {:?}",
                expected[index]
            );
        }
        Ok(())
    }

    pub fn get_current_state(&self) -> StateId {
        self.current
    }

    pub fn set_durable_state(&mut self, state: StateId) {
        let new_states: Vec<_> =
            self.iter_ancestors(state).take_while(|id| *id != self.durable).collect();
        for id in new_states {
            for (maximum, account) in self.maxima.iter_mut().zip(&self.states[id.0].accounts) {
                maximum.balance = maximum.balance.max(account.balance);
                maximum.next_sequence = maximum.next_sequence.max(account.next_sequence);
                maximum.credit_count = maximum.credit_count.max(account.credit_count);
            }
        }
        self.durable = state;
    }

    pub fn forget_durable_state(&mut self) -> StateId {
        std::mem::replace(&mut self.durable, GENESIS)
    }

    /// Continues from the state that `ledger` was rebuilt to, which must include the durable one.
    pub fn restore_state(&mut self, validator: usize, ledger: &Ledger) -> Checked {
        let cursor = ledger.get_log().get_archive_cursor();
        let restored = self.states_by_chain.get(&cursor.chain.0).copied();
        require!(
            restored.is_some_and(|state| self.iter_ancestors(state).any(|id| id == self.durable)),
            Durability,
            "validator {validator} restarted at {cursor:?}, which lacks a committed record"
        );
        self.current = restored.unwrap_or(GENESIS);
        self.set_durable_state(self.current);
        self.compare_ledger(validator, ledger)
    }

    /// Returns whether one durable state has all of `accounts`.
    pub fn has_durable_state(&self, addresses: &[Address], accounts: &[AccountState]) -> bool {
        self.iter_ancestors(self.durable).any(|id| {
            addresses
                .iter()
                .map(|address| self.get_account(id, address))
                .eq(accounts.iter().copied())
        })
    }

    /// Returns whether `transfer` is next and funded in a durable state.
    pub fn was_spendable(&self, transfer: &Transfer) -> bool {
        let slot = transfer.get_slot();
        self.iter_ancestors(self.durable).map(|id| self.get_account(id, &slot.sender)).any(
            |account| {
                account.next_sequence == slot.sequence && account.balance >= transfer.get_total()
            },
        )
    }

    pub fn is_applied(&self, slot: &Slot) -> bool {
        self.get_account(self.durable, &slot.sender).next_sequence > slot.sequence
    }

    pub fn get_maxima(&self, address: &Address) -> AccountState {
        self.maxima[self.account_indexes[address]]
    }

    fn get_account(&self, state: StateId, address: &Address) -> AccountState {
        let index = self.account_indexes.get(address);
        index.map(|index| self.states[state.0].accounts[*index]).unwrap_or_default()
    }

    /// Iterates from `state` back to the genesis.
    fn iter_ancestors(&self, state: StateId) -> impl Iterator<Item = StateId> + '_ {
        std::iter::successors(Some(state), |id| self.states[id.0].parent)
    }
}
