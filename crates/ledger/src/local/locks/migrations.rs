//! The migrations of the ledger's snapshots, which all concern locks. The log entries of earlier releases
//! need none.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{LockPosition, TransferId, compact::AccountIndex};

use super::{
    packed::PackedSlot,
    slot::{ArchivedSlot, Fingerprint, FingerprintKey},
    table::{LockTable, pack_slot},
};
use crate::replicated::AccountStore;

/// The second half of a fingerprint of release 0.3.0, until a start computes it from the lock archive.
pub(super) const ABSENT_FINGERPRINT_HALF: [u8; 16] = [0; 16];
/// Replaces [`ABSENT_FINGERPRINT_HALF`] once the lock's entry may be another validator's copy.
pub(super) const LOST_FINGERPRINT_HALF: [u8; 16] = [0xff; 16];

pub(super) fn get_stored_prefix(fingerprint: &Fingerprint) -> &[u8] {
    let mut halves = [ABSENT_FINGERPRINT_HALF, LOST_FINGERPRINT_HALF].into_iter();
    halves.find_map(|half| fingerprint.strip_suffix(&half)).unwrap_or(fingerprint)
}

/// A [`PackedSlot`] in a snapshot of release 0.3.0, with half of its fingerprint.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct TruncatedSlot {
    fingerprint: [u8; 16],
    bits: u128,
}

impl From<TruncatedSlot> for PackedSlot {
    fn from(truncated: TruncatedSlot) -> Self {
        let mut fingerprint = Fingerprint::default();
        fingerprint[..16].copy_from_slice(&truncated.fingerprint);
        Self { fingerprint, bits: truncated.bits }
    }
}

/// An archived slot in a snapshot of format 1.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Format1Slot {
    state: Format1State,
    entry: Option<LockPosition>,
    proof: Option<[LockPosition; 2]>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Format1State {
    Unlocked,
    Locked(TransferId),
    Abstaining,
}

impl Format1Slot {
    /// Returns `None` for a slot that no release writes.
    pub fn to_packed(&self, key: &FingerprintKey) -> Option<PackedSlot> {
        let mut slot = ArchivedSlot { entry: self.entry, proof: self.proof, ..Default::default() };
        match (&self.state, self.entry) {
            (Format1State::Unlocked, None) => {}
            (Format1State::Locked(id), Some(_)) => slot.fingerprint = key.compute_fingerprint(id),
            (Format1State::Abstaining, _) => slot.is_abstaining = true,
            _ => return None,
        }
        PackedSlot::new(&slot)
    }
}

/// Which of the accounts whose locks a recovery has inherited a snapshot lists.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum WithheldListing {
    /// Before release 0.4.0.
    Absent,
    /// Release 0.4.0 omitted those with an equivocation proof when it loaded an earlier snapshot.
    Unproven,
    Complete,
}

impl LockTable {
    /// Withholds each locked account that `listing` may omit.
    pub fn withhold_unlisted_accounts(
        &self,
        accounts: &mut AccountStore,
        listing: WithheldListing,
    ) {
        if listing != WithheldListing::Complete {
            self.withhold_locked_accounts(accounts, listing == WithheldListing::Unproven);
        }
    }

    /// Completes each half fingerprint of release 0.3.0 for whose entry `read_id` returns a matching id.
    pub fn complete_fingerprints(
        &mut self,
        accounts: &mut AccountStore,
        read_id: impl Fn(LockPosition) -> Option<TransferId>,
    ) {
        let complete_slot = |account| {
            let slot = self.get_archived_slot(accounts, account)?;
            let prefix = slot.fingerprint.strip_suffix(&ABSENT_FINGERPRINT_HALF)?;
            let fingerprint = self.fingerprint_key.compute_fingerprint(&read_id(slot.entry?)?);
            // A stale entry of the archive must not change the lock.
            let is_locked_id = fingerprint.starts_with(prefix);
            is_locked_id.then(|| (account, pack_slot(&ArchivedSlot { fingerprint, ..slot })))
        };
        let slots = self.iter_archived_accounts(AccountIndex(0)).filter_map(complete_slot);
        for (account, packed) in Vec::from_iter(slots) {
            self.set_archived_slot(accounts, account, packed);
        }
    }
}
