//! The 48 bytes of an archived slot, in memory and in a snapshot.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{LockPosition, LogPosition};

use super::slot::{ArchivedSlot, Fingerprint};

/// Numbers more entries of the lock archive than 4 PB hold.
const POSITION_BITS: u32 = 44;
const POSITION_MASK: u128 = (1 << POSITION_BITS) - 1;
const IS_ABSTAINING: u128 = 1 << (2 * POSITION_BITS);
/// Without it, the proof's first transfer directly precedes its second in the archive.
const PROOF_STARTS_WITH_ENTRY: u128 = IS_ABSTAINING << 1;
const LOG_POSITION_SHIFT: u32 = 2 * POSITION_BITS + 2;
const OMITS_LOCK_VOTE: u128 = 1 << 127;
/// 4 years at 1,000 votes per second. A lower value than the true one only lengthens reports.
const MAX_LOG_POSITION: u64 = ((OMITS_LOCK_VOTE - 1) >> LOG_POSITION_SHIFT) as u64;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct PackedSlot {
    pub(super) fingerprint: Fingerprint,
    /// From the low bits: the entry and the proof's second position, each plus one or else zero, two
    /// flags, the log position, and the third flag.
    pub(super) bits: u128,
}

const _: () = assert!(size_of::<PackedSlot>() == 48);

impl PackedSlot {
    /// Returns `None` if a position is too large, or the proof is neither the entry and another transfer,
    /// nor two consecutive transfers.
    pub(super) fn new(slot: &ArchivedSlot) -> Option<Self> {
        let encode = |position: Option<LockPosition>| {
            position.map_or(0, |position| u128::from(position.0) + 1)
        };
        let mut bits = encode(slot.entry)
            | encode(slot.proof.map(|[_, second]| second)) << POSITION_BITS
            | u128::from(slot.log_position.0.min(MAX_LOG_POSITION)) << LOG_POSITION_SHIFT;
        if slot.is_abstaining {
            bits |= IS_ABSTAINING;
        }
        if slot.omits_lock_vote {
            bits |= OMITS_LOCK_VOTE;
        }
        if slot.proof.is_some_and(|[first, _]| Some(first) == slot.entry) {
            bits |= PROOF_STARTS_WITH_ENTRY;
        }
        let packed = Self { fingerprint: slot.fingerprint, bits };
        (ArchivedSlot { log_position: slot.log_position, ..packed.unpack() } == *slot)
            .then_some(packed)
    }

    pub(super) fn unpack(self) -> ArchivedSlot {
        let decode = |bits: u128| ((bits & POSITION_MASK) as u64).checked_sub(1).map(LockPosition);
        let entry = decode(self.bits);
        let first = entry.filter(|_| self.bits & PROOF_STARTS_WITH_ENTRY != 0);
        ArchivedSlot {
            is_abstaining: self.bits & IS_ABSTAINING != 0,
            omits_lock_vote: self.bits & OMITS_LOCK_VOTE != 0,
            fingerprint: self.fingerprint,
            entry,
            proof: decode(self.bits >> POSITION_BITS)
                .map(|second| [first.unwrap_or(LockPosition(second.0.saturating_sub(1))), second]),
            log_position: LogPosition((self.bits >> LOG_POSITION_SHIFT) as u64 & MAX_LOG_POSITION),
        }
    }

    /// Returns a member of a free list.
    pub(super) fn from_next_free_key(key: usize) -> Self {
        Self { bits: key as u128, ..Self::default() }
    }

    pub(super) fn get_next_free_key(self) -> usize {
        self.bits as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_positions_round_trip_and_other_shapes_are_rejected() {
        const MAX: u64 = POSITION_MASK as u64 - 1;
        for (entry, proof, is_valid) in [
            (Some(0), None, true),
            (None, Some([0, 1]), true),
            (Some(5), Some([5, MAX]), true),
            (Some(MAX), Some([7, 8]), true),
            (Some(MAX + 1), None, false),
            (Some(5), Some([5, MAX + 1]), false),
            (Some(5), Some([7, 9]), false),
        ] {
            let slot = ArchivedSlot {
                is_abstaining: proof.is_some(),
                omits_lock_vote: entry.is_some(),
                fingerprint: [7; 32],
                entry: entry.map(LockPosition),
                proof: proof.map(|positions| positions.map(LockPosition)),
                log_position: LogPosition(u64::MAX),
            };
            let expected = ArchivedSlot { log_position: LogPosition(MAX_LOG_POSITION), ..slot };
            assert_eq!(
                PackedSlot::new(&slot).map(PackedSlot::unpack),
                is_valid.then_some(expected)
            );
        }
    }
}
