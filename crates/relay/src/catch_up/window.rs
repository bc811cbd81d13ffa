//! A bounded set of the record ids that the own validator has applied most recently.

use std::{collections::HashSet, mem};

use quorumpay_protocol::{ArchivePosition, RecordId};
use siphasher::sip::SipHasher13;

/// Holds the last `capacity` to `2 * capacity` ids, in two generations.
///
/// It stores 64-bit SipHash fingerprints under a random key, so a peer cannot aim for a collision, and an
/// absent id is mistaken for one of two million with a probability of 10^-13.
pub(super) struct IdWindow {
    capacity: usize,
    hasher: SipHasher13,
    current: Generation,
    previous: Generation,
}

#[derive(Default)]
struct Generation {
    fingerprints: HashSet<u64>,
    /// The end of the own archive when the generation began.
    start_position: ArchivePosition,
}

impl IdWindow {
    pub(super) fn new(capacity: usize, key: u64) -> Self {
        let hasher = SipHasher13::new_with_keys(key, 0);
        Self { capacity, hasher, current: Generation::default(), previous: Generation::default() }
    }

    /// Empties the window, and returns the position from which to fill it from an archive that ends
    /// at `archive_end`.
    pub(super) fn restart(&mut self, archive_end: ArchivePosition) -> ArchivePosition {
        let start_position = archive_end.saturating_sub(self.capacity as u64);
        for generation in [&mut self.current, &mut self.previous] {
            *generation = Generation { start_position, ..Generation::default() };
        }
        start_position
    }

    /// Adds `id`, once every id below `position` of the own archive has been added.
    pub(super) fn insert(&mut self, id: &RecordId, position: ArchivePosition) {
        if self.current.fingerprints.len() >= self.capacity {
            mem::swap(&mut self.current, &mut self.previous);
            self.current.fingerprints.clear();
            self.current.start_position = position;
        }
        self.current.fingerprints.insert(self.hasher.hash(&id.0));
    }

    pub(super) fn contains(&self, id: &RecordId) -> bool {
        let fingerprint = self.hasher.hash(&id.0);
        [&self.current, &self.previous].iter().any(|set| set.fingerprints.contains(&fingerprint))
    }

    /// Returns the position from which the window holds every id of the own archive.
    pub(super) fn get_start_position(&self) -> ArchivePosition {
        self.previous.start_position
    }
}
