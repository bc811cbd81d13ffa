//! The vote rule for revocations, cancellations and confirmations. It is evaluated for a stored request too,
//! because a recovery may have added one that excludes it.
//!
//! | request | a validator refuses it if it stores |
//! | --- | --- |
//! | transfer | a revocation, besides what [`super::decide_vote`] refuses |
//! | revocation | a lock or an abstention |
//! | cancellation | a confirmation |
//! | confirmation | a cancellation, besides what [`super::decide_vote`] refuses |

use quorumpay_protocol::{
    AccountState,
    expiry::{ExpiryRequest, SlotExpiry},
    message::RefusalReason,
};

/// Returns the reason, if any, to refuse a verified `request`. `is_locked` and `stored` belong to the
/// sender's next slot.
pub fn find_expiry_refusal(
    request: &ExpiryRequest,
    sender: &AccountState,
    is_locked: bool,
    stored: &SlotExpiry,
) -> Option<RefusalReason> {
    let is_excluded = match request {
        ExpiryRequest::Revocation(_) => is_locked,
        ExpiryRequest::Cancellation(_) => stored.confirmation.is_some(),
        ExpiryRequest::Confirmation(_) => stored.cancellation.is_some(),
    };
    match sender.next_sequence.get_distance_from(request.get_slot().sequence) {
        None => Some(RefusalReason::SequenceGap),
        // Anyone could otherwise have requests stored, and cancellations applied, for any number of keys.
        Some(0) if *sender == AccountState::default() => Some(RefusalReason::InsufficientFunds),
        Some(0) => is_excluded.then_some(RefusalReason::Conflict),
        Some(1) => Some(RefusalReason::Applied),
        Some(2..) => Some(RefusalReason::AppliedEarlier),
    }
}
