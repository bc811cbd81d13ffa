//! The vote rule: accept a transfer if its sequence is the account's next, the balance covers it,
//! the slot is unlocked or locked on the same id, and its signature is valid. Accepting locks the
//! slot; refusing never does. A sender without an account has the default state.

use quorumpay_protocol::{AccountState, Amount, SlotOperation, Transfer, message::RefusalReason};

/// The state of an account's next slot, relative to the offered transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockState {
    Unlocked,
    LockedOnSame,
    LockedOnOther,
    /// This validator may have voted for another transfer: recovery found conflicting locks, or the
    /// lock has a truncated fingerprint.
    Abstaining,
    /// The slot has a revocation, with or without a lock.
    Revoked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteDecision {
    LockAndAccept,
    /// The slot is already locked on this transfer.
    AcceptAgain,
    Refuse(RefusalReason),
}

/// Decides on a `transfer` whose signature is valid. `lock` belongs to the sender's next slot.
#[inline]
pub fn decide_vote(transfer: &Transfer, sender: &AccountState, lock: &LockState) -> VoteDecision {
    if let Some(reason) = find_account_refusal(transfer, sender) {
        return VoteDecision::Refuse(reason);
    }
    match lock {
        LockState::Unlocked => VoteDecision::LockAndAccept,
        LockState::LockedOnSame => VoteDecision::AcceptAgain,
        LockState::LockedOnOther | LockState::Abstaining | LockState::Revoked => {
            VoteDecision::Refuse(RefusalReason::Conflict)
        }
    }
}

/// Returns the reason, if any, to refuse `transfer` without verifying its signature.
///
/// A conflict is no such reason, because an equivocation proof needs a verified signature. The
/// transfer after a slot that may be locked passes too: a busy sender's next transfer arrives right behind
/// the certificate of the locked one, which is usually applied before [`decide_vote`] runs. Only public
/// state decides that, because a forged signature shows whether it was verified.
#[inline]
pub fn precheck_vote(transfer: &Transfer, sender: &AccountState) -> Option<RefusalReason> {
    let reason = find_account_refusal(transfer, sender)?;
    let may_follow_lock =
        sender.balance > Amount::ZERO && transfer.get_slot().sequence == sender.next_sequence + 1;
    (!may_follow_lock).then_some(reason)
}

#[inline]
fn find_account_refusal(transfer: &Transfer, sender: &AccountState) -> Option<RefusalReason> {
    let body = match transfer.get_operation() {
        SlotOperation::Payment(body) => body,
        // No decoder of a batch yields one.
        SlotOperation::Cancellation => return Some(RefusalReason::InsufficientFunds),
    };
    match sender.next_sequence.get_distance_from(transfer.get_slot().sequence) {
        None => Some(RefusalReason::SequenceGap),
        Some(0) if body.get_total() <= sender.balance => None,
        Some(0) => Some(RefusalReason::InsufficientFunds),
        Some(1) => Some(RefusalReason::Applied),
        Some(2..) => Some(RefusalReason::AppliedEarlier),
    }
}
