//! How an exporter or indexer permits pruning, and proves that its store has what it has acknowledged.
//!
//! Each acknowledgment of a position has two steps. The client presents the store's [`StoreVersion`].
//! Only if the validator accepts that, the client durably stores the next version, and sends it with the
//! position. So a copy that lacks an acknowledged record has an earlier version, and cannot advance it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ArchivePosition;

/// Identifies a store and its copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreId {
    /// The Unix time at which the operator chose this store to replace any other with its key, or 0.
    pub adoption_time_ms: u64,
    pub nonce: [u8; 16],
}

impl StoreId {
    /// Returns the id of a store that replaces no other.
    pub fn new(nonce: [u8; 16]) -> Self {
        Self { adoption_time_ms: 0, nonce }
    }

    /// Returns the id of a store that replaces each one that was adopted before `unix_time`.
    pub fn new_adopted(nonce: [u8; 16], unix_time: Duration) -> Self {
        Self { adoption_time_ms: unix_time.as_millis() as u64, nonce }
    }
}

/// The state of a store with respect to one validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreVersion {
    pub id: StoreId,
    pub counter: u64,
    /// Distinguishes two copies that have advanced from one version.
    pub nonce: u64,
}

impl StoreVersion {
    pub fn new(id: StoreId) -> Self {
        Self { id, counter: 0, nonce: 0 }
    }

    /// The validator must have accepted `self`, and `nonce` must be random.
    #[must_use]
    pub fn create_next(self, nonce: u64) -> Self {
        Self { counter: self.counter + 1, nonce, ..self }
    }

    /// Returns whether a validator whose last accepted version is `accepted` accepts `self`. The counter is
    /// more than one ahead only if the validator's file has been rolled back.
    pub fn can_follow(self, accepted: Self) -> bool {
        match self.id == accepted.id {
            true => self == accepted || self.counter > accepted.counter,
            false => self.id.adoption_time_ms > accepted.id.adoption_time_ms,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgment {
    pub version: StoreVersion,
    /// The store durably has the archive's records before this position. `None` in the first step.
    pub end: Option<ArchivePosition>,
    /// Whether the store has only the transfers of some accounts.
    pub is_filtered: bool,
}
