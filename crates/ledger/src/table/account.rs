//! The state of one account, packed into the half of a cache line that its address leaves.

use bytemuck::{Pod, Zeroable};
use quorumpay_protocol::{AccountState, Amount, ArchivePosition, Sequence};

use super::annotations::Annotations;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Account {
    pub balance: u64,
    next_sequence: u64,
    /// 48 bits last for 300 years at 30,000 credits per second.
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
        let (balance, credit_count) = (Amount(self.balance), widen(self.credit_count));
        AccountState { balance, next_sequence: self.get_next_sequence(), credit_count }
    }

    pub fn set_state(&mut self, state: &AccountState) {
        self.balance = state.balance.0;
        self.next_sequence = state.next_sequence.0;
        self.credit_count = narrow(state.credit_count);
    }

    pub fn get_next_sequence(&self) -> Sequence {
        Sequence(self.next_sequence)
    }

    pub fn advance_sequence(&mut self) {
        self.next_sequence += 1;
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
