//! The states of all accounts in 10 bytes each, by account index.

use std::collections::HashMap;

use quorumpay_protocol::{AccountState, Amount, Sequence, compact::AccountIndex};

/// The states of one allocation: 40 KB, so that the table grows without a copy.
pub const PAGE_LENGTH: usize = 1 << 12;

/// An account's state between two changes of a computation, when any field may be negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SignedState {
    pub balance: i128,
    pub next_sequence: i128,
    pub credit_count: i128,
}

impl SignedState {
    /// Returns `None` if a field is out of range.
    pub fn to_unsigned(self) -> Option<AccountState> {
        Some(AccountState {
            balance: Amount(self.balance.try_into().ok()?),
            next_sequence: Sequence(self.next_sequence.try_into().ok()?),
            credit_count: self.credit_count.try_into().ok()?,
        })
    }
}

impl From<AccountState> for SignedState {
    fn from(AccountState { balance, next_sequence, credit_count }: AccountState) -> Self {
        Self {
            balance: balance.0.into(),
            next_sequence: next_sequence.0.into(),
            credit_count: credit_count.into(),
        }
    }
}

/// Few states do not fit: the supply allows 65,536 balances of over 48 bits, and each of the others
/// has taken 65,536 payments.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(C, packed(2))]
struct PackedState {
    balance_low: u32,
    balance_high: u16,
    next_sequence: u16,
    credit_count: u16,
}

impl PackedState {
    /// Stands for a state in [`PackedStates::large`].
    const LARGE: Self =
        Self { balance_low: !0, balance_high: !0, next_sequence: !0, credit_count: !0 };

    #[inline]
    fn new(state: SignedState) -> Option<Self> {
        let packed = Self {
            balance_low: state.balance as u32,
            balance_high: (state.balance >> u32::BITS).try_into().ok()?,
            next_sequence: state.next_sequence.try_into().ok()?,
            credit_count: state.credit_count.try_into().ok()?,
        };
        (packed != Self::LARGE).then_some(packed)
    }
}

/// An account that was never set has the default state.
#[derive(Default)]
pub struct PackedStates {
    pages: Vec<Box<[PackedState]>>,
    large: HashMap<AccountIndex, SignedState>,
}

impl PackedStates {
    #[inline]
    pub fn get_state(&self, account: AccountIndex) -> SignedState {
        let index = account.0 as usize;
        match self.pages.get(index / PAGE_LENGTH).map(|page| page[index % PAGE_LENGTH]) {
            None => SignedState::default(),
            Some(PackedState::LARGE) => self.large[&account],
            Some(PackedState { balance_low, balance_high, next_sequence, credit_count }) => {
                SignedState {
                    balance: i128::from(balance_high) << u32::BITS | i128::from(balance_low),
                    next_sequence: next_sequence.into(),
                    credit_count: credit_count.into(),
                }
            }
        }
    }

    #[inline]
    pub fn set_state(&mut self, account: AccountIndex, state: SignedState) {
        let index = account.0 as usize;
        while self.pages.len() <= index / PAGE_LENGTH {
            self.pages.push(vec![PackedState::default(); PAGE_LENGTH].into());
        }
        let entry = &mut self.pages[index / PAGE_LENGTH][index % PAGE_LENGTH];
        if *entry == PackedState::LARGE {
            self.large.remove(&account);
        }
        *entry = PackedState::new(state).unwrap_or_else(|| {
            self.large.insert(account, state);
            PackedState::LARGE
        });
    }

    #[inline]
    pub fn update_state(&mut self, account: AccountIndex, update: impl FnOnce(&mut SignedState)) {
        let mut state = self.get_state(account);
        update(&mut state);
        self.set_state(account, state);
    }

    /// Returns whether [`SignedState::to_unsigned`] succeeds for every account.
    pub fn is_in_range(&self) -> bool {
        self.large.values().all(|state| state.to_unsigned().is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn states_at_the_limits_of_each_field_are_read_back() {
        let (mut states, account) = (PackedStates::default(), AccountIndex(PAGE_LENGTH as u32));
        let values = [-1, 0, 0xffff, 1 << 16, (1 << 48) - 1, 1 << 48, u64::MAX.into(), 1 << 64];
        for number in 0..values.len().pow(3) {
            let fields =
                [0, 1, 2].map(|digit| values[number / values.len().pow(digit) % values.len()]);
            let [balance, next_sequence, credit_count] = fields;
            let state = SignedState { balance, next_sequence, credit_count };
            states.set_state(account, state);
            assert_eq!(states.get_state(account), state);
            assert_eq!(
                states.is_in_range(),
                fields.iter().all(|field| (0..1 << 64).contains(field))
            );
        }
    }
}
