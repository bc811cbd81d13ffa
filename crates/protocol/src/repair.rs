//! The messages with which a relay replaces data that its validator has found damaged.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ArchivePosition, EncodedRecord, RecordId, Slot, StateRoot, checkpoint::Chunk, codec::read_list,
    message::SlotStatus,
};

/// Damaged data of which other validators may have a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Damage {
    /// The id is unknown if the damage is in the index.
    Record {
        position: ArchivePosition,
        id: Option<RecordId>,
    },
    Chunk {
        root: StateRoot,
        index: u32,
    },
    /// A transfer of the lock or of the proof of an open slot.
    Lock(Slot),
}

/// Another validator's copy. The validator verifies it, and ignores it unless that data is damaged.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Replacement {
    Record(ArchivePosition, EncodedRecord),
    Chunk(StateRoot, Chunk),
    Lock(Slot, SlotStatus),
    /// All of a run of adjacent records whose ids are unknown.
    Records(ArchivePosition, #[borsh(deserialize_with = "read_list")] Vec<EncodedRecord>),
}
