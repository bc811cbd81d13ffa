//! The vote rule for the requests of an expiry. It is evaluated for a stored request too,
//! because a recovery may have added one that excludes it.
//!
//! | request | a validator refuses it if it stores |
//! | --- | --- |
//! | transfer | a suspension or a revocation, besides what [`super::decide_vote`] refuses |
//! | suspension, or revocation without a proof | a lock or an abstention |
//! | proven revocation | a reinstatement with its lock |
//! | reinstatement | a revocation or a cancellation, besides what [`super::decide_vote`] refuses |
//! | reinstated transfer | what [`super::decide_vote`] refuses |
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
        ExpiryRequest::Suspension(_) | ExpiryRequest::Revocation(_) => is_locked,
        // A faulty reporter can state a reinstatement without a transfer that the owner could confirm.
        ExpiryRequest::ProvenRevocation(_) => is_locked && stored.is_reinstated,
        ExpiryRequest::Reinstatement(_) => stored.is_revoked() || stored.cancellation.is_some(),
        ExpiryRequest::ReinstatedTransfer(_) => false,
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
