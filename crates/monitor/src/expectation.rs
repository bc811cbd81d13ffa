//! The ledger that certificates imply, in the form that validators report to an audit.
//!
//! The audit checksum is linear in an account's state. So a ledger is 2 KB however many accounts it
//! has, and the ledgers of separate threads and machines add up without sharing any account.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    AccountState, Address, Amount, Transfer, message::compute_audit_checksum,
};
use serde::{Deserialize, Serialize};

const BUCKET_COUNT: usize = 256;

/// The state of all accounts, or the change that some transfers make to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct LedgerSummary {
    /// The seed of the checksums. Only summaries with equal seeds compare and add up.
    pub seed: u64,
    pub applied_count: u64,
    pub balance_sum: Amount,
    /// For each of the 256 buckets, the wrapping sum of [`compute_audit_checksum`].
    pub checksums: Vec<u64>,
}

impl LedgerSummary {
    /// Returns the summary of no accounts and no transfers.
    pub fn new(seed: u64) -> Self {
        Self { seed, applied_count: 0, balance_sum: Amount::ZERO, checksums: vec![0; BUCKET_COUNT] }
    }

    /// Adds an account that has `balance` at genesis.
    pub fn add_genesis_account(&mut self, address: &Address, balance: Amount) {
        self.balance_sum.0 += balance.0;
        self.add_state(address, &AccountState { balance, ..AccountState::default() });
    }

    /// Applies a certified transfer. The caller applies each slot once.
    pub fn apply_transfer(&mut self, transfer: &Transfer) {
        self.applied_count += 1;
        for change in transfer.iter_balance_changes() {
            let mut state = AccountState::default();
            change.add_to(&mut state);
            self.add_state(change.address, &state);
        }
    }

    /// Adds the transfers of `change`, which has the same seed and leaves the supply as it is.
    pub fn add_change(&mut self, change: &Self) {
        self.applied_count += change.applied_count;
        for (sum, term) in self.checksums.iter_mut().zip(&change.checksums) {
            *sum = sum.wrapping_add(*term);
        }
    }

    fn add_state(&mut self, address: &Address, state: &AccountState) {
        let (bucket, checksum) = compute_audit_checksum(self.seed, address, state);
        let sum = &mut self.checksums[usize::from(bucket)];
        *sum = sum.wrapping_add(checksum);
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{Sequence, testing::TestNetwork};

    use super::*;

    fn summarize_states(states: [(u64, u64, u64); 3]) -> Vec<u64> {
        let mut summary = LedgerSummary::new(7);
        for (account, (balance, sequence, credit_count)) in states.into_iter().enumerate() {
            let (balance, next_sequence) = (Amount(balance), Sequence(sequence));
            let state = AccountState { balance, next_sequence, credit_count };
            summary.add_state(&TestNetwork::derive_address(account), &state);
        }
        summary.checksums
    }

    #[test]
    fn separate_changes_add_up_to_the_final_state() {
        let network = TestNetwork::new(4, &[10, 10]);
        let initial = summarize_states([(10, 0, 0), (10, 0, 0), (0, 0, 0)]);
        let mut total = LedgerSummary { checksums: initial, ..LedgerSummary::new(7) };
        for (sender, outputs) in [(0, [(1, 3), (2, 4)]), (1, [(2, 1), (2, 1)])] {
            let mut change = LedgerSummary::new(7);
            change.apply_transfer(&network.sign_transfer(sender, 0, &outputs).transfer);
            total.add_change(&change);
        }
        assert_eq!(total.applied_count, 2);
        assert_eq!(total.checksums, summarize_states([(3, 1, 0), (11, 1, 1), (6, 0, 3)]));
        assert_ne!(total.checksums, summarize_states([(4, 1, 0), (10, 1, 1), (6, 0, 3)]));
    }
}
