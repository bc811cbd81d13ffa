//! The state of one account, packed into the half of a cache line that its address leaves.

use bytemuck::{Pod, Zeroable};
use quorumpay_protocol::{AccountState, Amount, ArchivePosition, Sequence};

use super::annotations::{Annotations, Flag};

/// The bit of `credit_count` that holds [`Account::is_slot_used`].
const SLOT_USED_BIT: u64 = 1 << 47;

/// What any thread can read of an account: its values at one instant, which need not be durable yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountView {
    pub state: AccountState,
    /// Whether the next slot has had a lock, an abstention or an equivocation proof.
    pub is_slot_used: bool,
    /// Whether a recovery has inherited the lock, so that clients get only a minimum sequence.
    pub is_withheld: bool,
}

impl AccountView {
    /// Returns the state for a client's read. See [`crate::Ledger::set_recovering`].
    pub fn get_public_state(&self) -> AccountState {
        match self.is_withheld {
            true => AccountState::new_withheld(self.state.next_sequence),
            false => self.state,
        }
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Account {
    pub balance: u64,
    next_sequence: u64,
    /// 47 bits last for 150 years at 30,000 credits per second.
    credit_count: [u8; 6],
    /// 40 bits number more records than a petabyte holds.
    last_record: [u8; 5],
    pub annotations: Annotations,
}

fn widen<const N: usize>(bytes: [u8; N]) -> u64 {
    let mut wide = [0; 8];
    wide[..N].copy_from_slice(&bytes);
    u64::from_le_bytes(wide)
}

fn narrow<const N: usize>(value: u64) -> [u8; N] {
    *value.to_le_bytes().first_chunk().expect("N is at most 8")
}

impl Account {
    pub fn get_state(&self) -> AccountState {
        let (balance, credit_count) =
            (Amount(self.balance), widen(self.credit_count) & !SLOT_USED_BIT);
        AccountState { balance, next_sequence: self.get_next_sequence(), credit_count }
    }

    pub fn get_view(&self) -> AccountView {
        AccountView {
            state: self.get_state(),
            is_slot_used: self.is_slot_used(),
            is_withheld: self.annotations.has_flag(Flag::MayBeStale),
        }
    }

    /// Unlike the flags of the lock table, this stays set while a lock moves to the archive, and is cleared
    /// in the same write as the slot's debit.
    pub fn is_slot_used(&self) -> bool {
        widen(self.credit_count) & SLOT_USED_BIT != 0
    }

    pub fn set_slot_used(&mut self, is_used: bool) {
        let count = self.get_state().credit_count;
        self.credit_count = narrow(count | if is_used { SLOT_USED_BIT } else { 0 });
    }

    pub fn set_state(&mut self, state: &AccountState) {
        self.balance = state.balance.0;
        self.next_sequence = state.next_sequence.0;
        let slot_bit = widen(self.credit_count) & SLOT_USED_BIT;
        self.credit_count = narrow(state.credit_count & !SLOT_USED_BIT | slot_bit);
    }

    pub fn get_next_sequence(&self) -> Sequence {
        Sequence(self.next_sequence)
    }

    pub fn advance_sequence(&mut self) {
        self.next_sequence += 1;
        self.set_slot_used(false);
    }

    pub fn add_credit(&mut self, amount: Amount) {
        self.balance = self.balance.checked_add(amount.0).expect("no balance exceeds the supply");
        self.credit_count = narrow(widen(self.credit_count) + 1);
    }

    /// Returns the archive position of the record with the account's last debit, if it has one.
    pub fn get_last_record(&self) -> ArchivePosition {
        ArchivePosition(widen(self.last_record))
    }

    pub fn set_last_record(&mut self, position: ArchivePosition) {
        self.last_record = narrow(position.0);
    }
}
