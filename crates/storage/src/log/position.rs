//! The position of a commit in the log.

use borsh::{BorshDeserialize, BorshSerialize};

/// A commit boundary of one particular log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitPosition {
    pub(super) commit_count: u64,
    /// Chained over the log id and all frames up to here.
    pub(super) checksum: u64,
    pub(crate) segment: u64,
    pub(super) offset: u64,
}

impl CommitPosition {
    /// Returns the number of non-empty commits since the log was created or reset.
    pub fn get_commit_count(&self) -> u64 {
        self.commit_count
    }

    /// Segment 0 has no file, so the first commit starts segment 1, which can be prepared.
    pub(super) fn new_initial(log_id: u64) -> Self {
        Self { commit_count: 0, checksum: log_id, segment: 0, offset: 0 }
    }

    pub(super) fn move_to_next_segment(self) -> Self {
        Self { segment: self.segment.saturating_add(1), offset: 0, ..self }
    }

    pub(super) fn move_past_frame(self, frame_size: usize, checksum: u64) -> Self {
        let commit_count = self.commit_count.wrapping_add(1);
        Self { commit_count, checksum, offset: self.offset + frame_size as u64, ..self }
    }
}
