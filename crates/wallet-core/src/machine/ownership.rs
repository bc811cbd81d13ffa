//! A slot has at most one owner: a store that signs its transfer without an [agreement](super::agreement).
//!
//! | the previous slot | the slot is |
//! | --- | --- |
//! | does not exist | owned by the store that has generated the key |
//! | has a certified transfer with a claim | owned by the store that has built that transfer |
//! | has any other certificate | shared |
//!
//! A copy of the owner, which has another [identity](Store::get_identity), is no owner.
//!
//! A store that neither owns the slot nor has the proof that it is shared builds no transfer for it. It fences the
//! slot: its [revocation](super::revocation) ends in a certificate, and a cancellation leaves the next slot shared.
//! An owner closes its slot in the same way before it reports a payment as unpaid, unless it knows that it has no
//! newer copy. `quorumpay_model::ownership` checks these rules.

use std::time::Duration;

use quorumpay_protocol::Sequence;

use super::{RestoreState, WalletMachine, devices::has_claim};
use crate::Store;

/// A store claims the next slot once it has built this many consecutive certified transfers. The store of a
/// generated key starts with this count, and an owner never has a lower one.
pub(super) const CLAIM_THRESHOLD: u8 = 3;

/// A busy owner leaves one of this many slots shared. No fence reaches a slot in time, but its ballot then shows it the
/// other devices' requests for a pause.
const SHARED_SLOT_INTERVAL: u64 = 128;
/// An owner is busy if it builds a transfer within this time of the last. A longer gap has room for a fence.
const BUSY_GAP: Duration = Duration::from_secs(2);

/// How a store may use its next slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotAccess {
    /// No other store builds a transfer for the slot.
    Owned,
    /// Every store agrees with the others before it signs.
    Shared,
    /// Another store may own the slot.
    Foreign,
}

impl<S: Store> WalletMachine<S> {
    /// Makes the wallet agree on every transfer and claim no slot until it is closed, as a store with a number
    /// from [`Self::set_device`] always does. A copy of the store that pays at the same time then cannot lock the
    /// account. It is off by default, because it adds up to three round trips to each transfer. Turn it on for a
    /// store that users copy. See `journal/slot-ownership.md`.
    pub fn require_agreement(&mut self) {
        self.is_agreement_required = true;
    }

    pub fn get_slot_access(&self) -> SlotAccess {
        // No claim shows that the original of a store at the first slot skips the agreement.
        let may_agree =
            self.is_agreement_required && self.state.header.next_sequence == Sequence::ZERO;
        match self.get_original_slot_access() {
            SlotAccess::Owned if !self.state.is_original() && !may_agree => SlotAccess::Foreign,
            access => access,
        }
    }

    /// Returns the access of this store, or of the one from which it was copied.
    fn get_original_slot_access(&self) -> SlotAccess {
        let last = self.state.get_last_certificate().map(|last| &last.transfer);
        if last.is_some_and(|transfer| !has_claim(transfer)) {
            SlotAccess::Shared
        } else if self.state.get_own_transfer_count() == CLAIM_THRESHOLD
            && !last.is_some_and(|transfer| self.is_from_other_device(transfer))
        {
            SlotAccess::Owned
        } else {
            SlotAccess::Foreign
        }
    }

    /// Returns whether a transfer that the wallet builds now may claim the slot after its own. The devices of release
    /// 0.4.0 agree but ignore claims, and all have chosen numbers.
    fn is_claiming(&self) -> bool {
        self.state.get_own_transfer_count() == CLAIM_THRESHOLD
            && self.state.is_original()
            && !self.is_agreement_required
            && self.state.get_requested_device().is_none()
            && self.state.is_number_automatic()
    }

    /// Takes the transfer that the wallet builds now, and returns whether it has a claim.
    pub(super) fn choose_claim(&mut self) -> bool {
        let now = self.action_start_time;
        let is_busy = self.last_build_time.replace(now).is_some_and(|time| now < time + BUSY_GAP);
        let is_shared =
            (self.state.header.next_sequence.0 + 1).is_multiple_of(SHARED_SLOT_INTERVAL);
        self.is_claiming() && !(is_busy && is_shared)
    }

    pub(super) fn can_skip_agreement(&self) -> bool {
        self.is_claiming() && self.get_slot_access() == SlotAccess::Owned
    }

    /// Returns whether the check for a newer copy must close the next slot. An owner's transfer is in no ballot,
    /// and a silent validator, a Byzantine validator or a gateway can hold it, so no replies prove its absence. A wallet that
    /// always agrees closes it only for a payment.
    pub(super) fn may_have_owning_copy(&self) -> bool {
        self.get_original_slot_access() == SlotAccess::Owned
            && self.state.get_requested_device().is_none()
            && self.state.is_number_automatic()
            && self.can_check_close_slot()
            && !(self.is_agreement_required && self.state.queue.get_cancelling_keys().is_empty())
    }

    pub(super) fn can_check_close_slot(&self) -> bool {
        self.can_revoke() && !self.copy_check.is_read_only
    }

    /// Returns whether that check needs only a preflight before it closes the slot. Every validator's lock and
    /// proposal could reveal a copy that signs a cancelled payment again, but no copy signs an expired one.
    pub(super) fn is_checking_by_preflight(&self) -> bool {
        self.is_checking_copies()
            && self.restore == RestoreState::NotNeeded
            && self.may_have_owning_copy()
            && self.state.get_open_transfer().is_none()
            && !self.state.is_revoked()
            && self.state.queue.has_overdue_payments()
    }

    /// Ends the check for a newer copy by a certificate for the next slot.
    pub(super) fn close_owned_slot(&mut self) {
        self.revoke_next_slot();
        self.revoker.start_attempts();
        self.copy_check.record_revocation(self.state.header.next_sequence);
    }

    /// Returns whether the ballot that is due would propose a new transfer for a foreign slot. Any store may
    /// complete a proposal, because its author signs no other transfer.
    pub(super) fn needs_fence(&self) -> bool {
        self.get_slot_access() == SlotAccess::Foreign
            && self.state.get_proposal().is_none()
            && !self.needs_proposal_search()
    }

    /// Takes a slot that a certificate has closed. `is_own` tells whether this store has built its transfer.
    pub(super) fn record_author(&mut self, is_own: bool) {
        // A claim that a copy has inherited gives the next slot to its original.
        let is_shared = self.get_original_slot_access() == SlotAccess::Shared;
        if is_shared && !self.state.is_original() {
            self.state.adopt_identity();
        }
        let count = if is_own { self.state.get_own_transfer_count() + 1 } else { 0 };
        self.state.set_own_transfer_count(count.min(CLAIM_THRESHOLD));
    }
}
