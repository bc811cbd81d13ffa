//! Detects a locked account: its key has signed two transfers for the next slot, and neither gets a quorum.
//!
//! Only the account's own signatures prove such a conflict. One of its transfers may still complete, so the
//! account counts as locked only if the validators' locks exclude a quorum for each. If that rests on a
//! gateway's count or on abstentions, the wallet must also have submitted both in vain.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_driver::{Outcome, Refusal};
use quorumpay_protocol::{Network, Sequence, SignedTransfer, TransferId};

use super::{ActionResult, RestoreState, WalletMachine, state_query::VerifiedAccountState};
use crate::{Store, WalletError};

/// Two transfers that the account's key has signed for its next sequence.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[error(
    "its key has signed two transfers for sequence {sequence}, {} and {}, as when two wallets pay at once",
    transfer_ids[0],
    transfer_ids[1]
)]
pub struct Conflict {
    pub sequence: Sequence,
    pub transfer_ids: [TransferId; 2],
}

/// What a state query shows about a conflict in the account's next slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LockStatus {
    /// No quorum is at the slot, or a gateway may be hiding a transfer.
    Unknown,
    /// There is no conflict, or a quorum has locked one of its transfers, which relays then complete.
    Unlocked,
    /// One of the transfers may still get a quorum.
    Contested(Conflict),
    /// For each transfer, more than n − q validators report a lock on another.
    Locked(Conflict),
}

/// The submissions of a contested slot's transfers. They can span state queries, because a refusal changes
/// the wallet's route.
#[derive(Default)]
pub(super) struct ConflictCheck {
    conflict: Option<Conflict>,
    /// The transfers that are not refused yet. The last is submitted first.
    unrefused: Vec<SignedTransfer>,
    is_submission_due: bool,
    is_submitting: bool,
    has_new_refusal: bool,
}

impl VerifiedAccountState {
    /// Returns whether a transfer gets a quorum if every validator without a known lock accepts it. A gateway
    /// refuses such a transfer too while one of those votes is overdue, so refusals then prove nothing.
    fn is_quorum_possible(&self, network: &Network) -> bool {
        let committee = network.get_committee();
        let undecided_count = committee.get_size() - self.locked_count;
        (self.max_lock_count)
            .map_or(undecided_count > 0, |count| count + undecided_count >= committee.get_quorum())
    }

    pub(super) fn get_lock_status(&self, network: &Network) -> LockStatus {
        let committee = network.get_committee();
        let quorum = committee.get_quorum();
        let max_lock_count = self.lock_counts.iter().copied().max().unwrap_or_default();
        let opposing_count = self.lock_counts.iter().sum::<usize>() - max_lock_count;
        match &self.transfers[..] {
            _ if self.balances.len() < quorum => LockStatus::Unknown,
            [first, second, ..]
                if max_lock_count < quorum && self.locked_count > committee.get_max_faulty() =>
            {
                let mut transfer_ids =
                    [first, second].map(|signed| signed.transfer.compute_id(network.get_id()));
                transfer_ids.sort();
                let conflict =
                    Conflict { sequence: first.transfer.get_slot().sequence, transfer_ids };
                match opposing_count > committee.get_size() - quorum {
                    true => LockStatus::Locked(conflict),
                    false => LockStatus::Contested(conflict),
                }
            }
            _ if self.disclosed_count < quorum => LockStatus::Unknown,
            _ => LockStatus::Unlocked,
        }
    }
}

impl<S: Store> WalletMachine<S> {
    /// Returns the conflict that has locked the account, until the wallet learns that its slot is used.
    pub fn get_account_lock(&self) -> Option<&Conflict> {
        self.state.get_account_lock().filter(|_| !self.is_next_slot_used())
    }

    /// Replaces the advice to restore the wallet if the account is locked.
    pub fn explain_error(&self, error: WalletError) -> WalletError {
        error.with_account_lock(self.get_account_lock())
    }

    /// Takes a state query of the open slot. Returns true if a conflict has stopped the wallet, or its
    /// transfers are submitted next.
    pub(super) fn handle_conflict(&mut self, verified: &VerifiedAccountState) -> bool {
        // A cancellation's check makes no payment.
        let (may_submit, check) = (!self.is_checking_copies(), &mut self.conflict_check);
        let conflict = match verified.get_lock_status(&self.network) {
            LockStatus::Unknown => return false,
            LockStatus::Unlocked => {
                *check = ConflictCheck::default();
                return false;
            }
            LockStatus::Locked(conflict) => conflict,
            // The second transfer could take the votes that the first needs.
            LockStatus::Contested(_) if verified.is_quorum_possible(&self.network) => {
                let (unrefused, is_submission_due) = (verified.transfers[..1].to_vec(), may_submit);
                *check = ConflictCheck { unrefused, is_submission_due, ..ConflictCheck::default() };
                self.needs_state_query |= may_submit;
                return false;
            }
            LockStatus::Contested(conflict) => {
                let is_new = check.conflict.replace(conflict.clone()).as_ref() != Some(&conflict);
                if is_new {
                    check.unrefused = verified.transfers[..2].iter().rev().cloned().collect();
                }
                if !check.unrefused.is_empty() {
                    // After a failure that is no refusal, the wallet goes on as without a conflict.
                    let has_progress = std::mem::take(&mut check.has_new_refusal) || is_new;
                    check.is_submission_due = may_submit;
                    self.needs_state_query |= may_submit;
                    return may_submit && has_progress;
                }
                conflict
            }
        };
        self.conflict_check = ConflictCheck::default();
        self.mark_outdated();
        self.state.set_pending(verified.transfers[0].clone());
        self.state.set_account_lock(conflict);
        self.restore = RestoreState::Needed;
        true
    }

    /// Returns the next transfer of a contested slot, which the caller submits.
    pub(super) fn take_contested_transfer(&mut self) -> Option<SignedTransfer> {
        let (slot, check) = (self.get_next_slot(), &mut self.conflict_check);
        let is_due = std::mem::take(&mut check.is_submission_due);
        let signed =
            check.unrefused.last().filter(|signed| is_due && *signed.transfer.get_slot() == slot);
        check.is_submitting = signed.is_some();
        signed.cloned()
    }

    /// Only a refusal of the first transfer permits the second, because a gateway's count may be false.
    pub(super) fn record_contested_result(&mut self, result: &ActionResult) {
        let is_refusal = match result {
            ActionResult::Submit(outcome) => {
                matches!(outcome, Outcome::Refused(Refusal::Equivocation(_)))
            }
            ActionResult::Failed(error) => error.code == "equivocation",
            _ => false,
        };
        let check = &mut self.conflict_check;
        if std::mem::take(&mut check.is_submitting) && is_refusal {
            check.unrefused.pop();
            (check.is_submission_due, check.has_new_refusal) = (true, true);
        }
    }
}
