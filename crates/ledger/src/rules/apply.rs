//! The apply rule: apply a certified transfer when its sequence is the account's next and the
//! balance covers it, and otherwise defer it until the missing certificates arrive.
//!
//! The rule reads only replicated state, so no lock can affect it. Only the debit of a slot lowers
//! the sender's balance or passes that slot, and a slot has at most one certified transfer. So
//! applying one certificate never disables another, and every delivery order ends in the same state.

use std::cmp::Ordering;

use quorumpay_protocol::{AccountState, SlotOperation, Transfer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ApplyDecision {
    /// Debit the sender and credit the recipients, in one step.
    Apply,
    /// An earlier debit or a credit of the sender is missing.
    Defer,
    AlreadyApplied,
}

/// Decides on a certified `transfer`. A `sender` without an account has the default state.
#[inline]
pub fn decide_apply(transfer: &Transfer, sender: &AccountState) -> ApplyDecision {
    let is_funded = match transfer.get_operation() {
        SlotOperation::Payment(body) => body.get_total() <= sender.balance,
        // Its voters had the account, so the credit that opens it is on its way.
        SlotOperation::Cancellation => *sender != AccountState::default(),
    };
    match transfer.get_slot().sequence.cmp(&sender.next_sequence) {
        Ordering::Less => ApplyDecision::AlreadyApplied,
        Ordering::Equal if is_funded => ApplyDecision::Apply,
        Ordering::Equal | Ordering::Greater => ApplyDecision::Defer,
    }
}
