//! The state of one account, packed into the half of a cache line that its address leaves.

use bytemuck::{Pod, Zeroable};
use quorumpay_protocol::{AccountState, Amount};

/// Properties of an account that would otherwise cost a lookup in another structure.
#[derive(Clone, Copy)]
pub enum Flag {
    HasArchivedSlot = 1,
    /// The snapshot in progress already holds the account, ahead of its scan.
    IsSaved = 2,
    /// The next slot may have been applied here before a disk loss.
    MayBeStale = 4,
    /// The archived slot has an equivocation proof.
    HasProof = 8,
    /// A transfer of this sender may be deferred. No other sender has one.
    MayHaveDeferred = 16,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Account {
    pub balance: u64,
    pub next_sequence: u64,
    /// 48 bits last for 300 years at 30,000 credits per second.
    credit_count: [u8; 6],
    /// 40 bits number more records than a petabyte holds.
    last_record: [u8; 5],
    flags: u8,
    /// The key of the account's recent lock plus one, or zero.
    recent_lock: u32,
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
        AccountState { balance, next_sequence: self.next_sequence, credit_count }
    }

    pub fn set_state(&mut self, state: &AccountState) {
        (self.balance, self.next_sequence) = (state.balance.0, state.next_sequence);
        self.credit_count = narrow(state.credit_count);
    }

    pub fn add_credit(&mut self, amount: Amount) {
        self.balance += amount.0;
        self.credit_count = narrow(widen(self.credit_count) + 1);
    }

    /// Returns the archive position of the record with the account's last debit, if it has one.
    pub fn get_last_record(&self) -> u64 {
        widen(self.last_record)
    }

    pub fn set_last_record(&mut self, position: u64) {
        self.last_record = narrow(position);
    }

    pub fn get_recent_lock(&self) -> Option<usize> {
        (self.recent_lock as usize).checked_sub(1)
    }

    /// Replaces the key of the recent lock, and returns the previous one.
    pub fn replace_recent_lock(&mut self, key: Option<usize>) -> Option<usize> {
        let previous = self.get_recent_lock();
        self.recent_lock = key.map_or(0, |key| key as u32 + 1);
        previous
    }

    pub fn has_flag(&self, flag: Flag) -> bool {
        self.flags & flag as u8 != 0
    }

    pub fn set_flag(&mut self, flag: Flag) {
        self.flags |= flag as u8;
    }

    /// Clears `flag`, and returns whether it was set. It does not dirty the cache line otherwise.
    pub fn take_flag(&mut self, flag: Flag) -> bool {
        let was_set = self.has_flag(flag);
        if was_set {
            self.flags &= !(flag as u8);
        }
        was_set
    }
}
