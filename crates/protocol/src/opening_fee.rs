//! The fee for opening accounts. An account takes memory at every validator for ever.
//!
//! The fee is an ordinary last output. It affects which transfers a validator locks, and never how a
//! certificate is verified or applied.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Address, Amount, Memo, Output, Transfer};

/// What a network charges for each recipient that has no account.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct OpeningFee {
    pub amount: Amount,
    /// Receives the fees, and owes none. Without it, no fee can be paid.
    pub account: Option<Address>,
}

impl OpeningFee {
    /// 0.01 coins. The 155 million accounts that fill 16 GB then cost 1.55 million coins.
    pub const DEFAULT_AMOUNT: Amount = Amount(10_000);
    /// Distinguishes the output that a wallet adds from a payment. Validators ignore it.
    pub const MEMO: &str = "quorumpay:opening-fee";

    /// Returns whether `sender` opens any number of accounts without a fee.
    pub fn is_exempt(&self, sender: &Address) -> bool {
        self.amount == Amount::ZERO || self.account.as_ref() == Some(sender)
    }

    /// Returns the last output of a transfer from `sender` to `opening_count` distinct recipients
    /// without an account, or `None` if there is nothing to pay. The amount saturates.
    pub fn build_output(&self, sender: &Address, opening_count: usize) -> Option<Output> {
        Some(Output {
            recipient: self.account.filter(|_| opening_count > 0 && !self.is_exempt(sender))?,
            amount: Amount(self.amount.0.saturating_mul(opening_count as u64)),
            memo: Memo::new(Self::MEMO.as_bytes()).expect("the memo is within MAX_MEMO_BYTES"),
        })
    }

    /// Returns how many openings `transfer` pays for. That of the fee account needs no fee.
    pub fn count_paid_openings(&self, transfer: &Transfer) -> u64 {
        if self.is_exempt(&transfer.get_slot().sender) {
            return u64::MAX;
        }
        let last = transfer.iter_credits().next_back();
        let fee = last.filter(|credit| Some(*credit.address) == self.account);
        fee.map_or(0, |credit| credit.amount.0 / self.amount.0)
    }
}

impl Transfer {
    /// Returns the payments, and the amount of a further output with [`OpeningFee::MEMO`] or zero.
    pub fn split_opening_fee(&self) -> (&[Output], Amount) {
        match self.get_outputs() {
            [payments @ .., fee]
                if !payments.is_empty() && fee.memo.as_bytes() == OpeningFee::MEMO.as_bytes() =>
            {
                (payments, fee.amount)
            }
            payments => (payments, Amount::ZERO),
        }
    }
}
