//! A reference ledger for one validator, which keeps the state after every record.
//!
//! The states form a tree, because a rolled-back disk continues from an earlier one. The archive's
//! chain hash and the last installed checkpoint identify the state that a restarted validator must have.

use foldhash::HashMap;
use quorumpay_ledger::{Installation, Ledger};
use quorumpay_protocol::{AccountState, Address, Amount, Hash, Slot, Transfer};

use super::{Checked, require};
use crate::scenario::Scenario;

/// An index into the states of one validator. A state has a higher id than its ancestors.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StateId(usize);

const GENESIS: StateId = StateId(0);

/// The chain hash of the archive, and the last installation.
type StateKey = (Hash, Installation);

struct State {
    key: StateKey,
    children: Vec<StateId>,
    parent: Option<StateId>,
    accounts: Vec<AccountState>,
}

pub struct History {
    addresses: Vec<Address>,
    account_indexes: HashMap<Address, usize>,
    states: Vec<State>,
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
            states: vec![State {
                key: StateKey::default(),
                children: Vec::new(),
                parent: None,
                accounts,
            }],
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
        self.advance_state((chain, self.states[self.current.0].key.1), accounts);
        Ok(())
    }

    pub fn install_checkpoint(&mut self, installation: Installation, accounts: Vec<AccountState>) {
        self.advance_state((self.states[self.current.0].key.0, installation), accounts);
    }

    fn advance_state(&mut self, key: StateKey, accounts: Vec<AccountState>) {
        let (parent, new_id) = (self.current, StateId(self.states.len()));
        // A recovery may repeat the records of a log that later returns.
        let mut children = self.states[parent.0].children.iter().copied();
        self.current = children.find(|child| self.states[child.0].key == key).unwrap_or(new_id);
        if self.current == new_id {
            self.states[parent.0].children.push(new_id);
            self.states.push(State { key, children: Vec::new(), parent: Some(parent), accounts });
        }
    }

    pub fn get_current_accounts(&self) -> &[AccountState] {
        &self.states[self.current.0].accounts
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

    pub fn get_durable_state(&self) -> StateId {
        self.durable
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
        let key = (cursor.chain.0, ledger.get_checkpoints().get_last_installation());
        let restored = (0..self.states.len()).map(StateId).find(|state| {
            self.states[state.0].key == key
                && self.iter_ancestors(*state).any(|id| id == self.durable)
        });
        require!(
            restored.is_some(),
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
        self.account_indexes.get(address).map(|index| self.maxima[*index]).unwrap_or_default()
    }

    /// Iterates from the durable state back to its ancestor `start`.
    pub fn iter_durable_states(&self, start: StateId) -> impl Iterator<Item = StateId> + '_ {
        self.iter_ancestors(self.durable).take_while(move |id| *id >= start)
    }

    pub fn get_account(&self, state: StateId, address: &Address) -> AccountState {
        let index = self.account_indexes.get(address);
        index.map(|index| self.states[state.0].accounts[*index]).unwrap_or_default()
    }

    /// Iterates from `state` back to the genesis.
    fn iter_ancestors(&self, state: StateId) -> impl Iterator<Item = StateId> + '_ {
        std::iter::successors(Some(state), |id| self.states[id.0].parent)
    }
}
