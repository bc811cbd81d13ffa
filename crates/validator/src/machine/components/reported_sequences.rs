//! The sequences in recent replies to reads, so that a job that another has overtaken reports no lower one.

use std::hash::BuildHasher;

use foldhash::{HashMap, fast::RandomState};
use quorumpay_protocol::{Address, Sequence};

/// Clearing a map takes time in proportion to its capacity, and growing one takes far longer.
const MAX_IDLE_CAPACITY: usize = 1 << 14;

/// A keyed hash of an address, which a worker computes, and that account's next sequence. A collision only
/// repeats a read.
pub(super) type HashedSequence = (u64, Sequence);

#[derive(Clone, Default)]
pub(super) struct SequenceHasher(RandomState);

impl SequenceHasher {
    pub fn hash_address(&self, address: &Address, sequence: Sequence) -> HashedSequence {
        (self.0.hash_one(address), sequence)
    }
}

/// The index of the half of [`ReportedSequences`] that was current when a job started.
#[derive(Clone, Copy)]
pub(crate) struct Generation(usize);

/// Holds at least what was recorded since the oldest running job started. A half is cleared, and becomes the
/// current one, when all its jobs have finished.
#[derive(Default)]
pub(super) struct ReportedSequences {
    halves: [Half; 2],
    current_index: usize,
    pub hasher: SequenceHasher,
}

#[derive(Default)]
struct Half {
    sequences: HashMap<u64, Sequence>,
    running_count: usize,
}

impl ReportedSequences {
    pub fn start_job(&mut self) -> Generation {
        self.halves[self.current_index].running_count += 1;
        Generation(self.current_index)
    }

    /// Returns whether a recorded sequence exceeds that of the same address in `sequences`.
    pub fn exceeds_any(&self, sequences: &[HashedSequence]) -> bool {
        self.halves.iter().filter(|half| !half.sequences.is_empty()).any(|half| {
            sequences.iter().any(|(hash, sequence)| half.sequences.get(hash) > Some(sequence))
        })
    }

    pub fn record_sequences(&mut self, sequences: &[HashedSequence]) {
        if self.halves.iter().all(|half| half.running_count == 0) {
            return;
        }
        for (hash, sequence) in sequences.iter().filter(|(_, sequence)| *sequence > Sequence::ZERO)
        {
            let recorded = self.halves[self.current_index].sequences.entry(*hash);
            recorded
                .and_modify(|recorded| *recorded = *sequence.max(recorded))
                .or_insert(*sequence);
        }
    }

    pub fn finish_job(&mut self, Generation(index): Generation) {
        self.halves[index].running_count -= 1;
        for _ in 0..2 {
            let previous = &mut self.halves[1 - self.current_index];
            if previous.running_count == 0 {
                previous.sequences.clear();
                previous.sequences.shrink_to(MAX_IDLE_CAPACITY);
                self.current_index = 1 - self.current_index;
            }
        }
    }
}
