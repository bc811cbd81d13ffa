//! The certified checkpoints that the state includes, and how much of the record archive each covers.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{ArchivePosition, CheckpointRank};

/// Pruning needs two. With two more, a recovery that outlasts three checkpoint intervals still needs
/// no second download.
const MAX_PREFIX_COUNT: usize = 4;

/// States that `checkpoint` includes every transfer of the records below `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoveredPrefix {
    pub checkpoint: CheckpointRank,
    pub end: ArchivePosition,
}

/// States that the archive lacks transfers of `checkpoint`, on which records from `position` depend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Installation {
    pub checkpoint: CheckpointRank,
    pub position: ArchivePosition,
}

/// The default value holds the genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointTable {
    /// Newest first.
    prefixes: [CoveredPrefix; MAX_PREFIX_COUNT],
    pub(crate) installation: Installation,
}

impl CheckpointTable {
    /// Returns the newest checkpoint that the state is known to include.
    pub fn get_newest(&self) -> CheckpointRank {
        self.prefixes[0].checkpoint
    }

    pub fn get_last_installation(&self) -> Installation {
        self.installation
    }

    /// Returns the prefix of the second-newest checkpoint. A peer that installs either of the two
    /// checkpoints that validators store needs no earlier record.
    pub fn get_prunable_prefix(&self) -> CoveredPrefix {
        self.prefixes[1]
    }

    /// Returns the prefix that no recovery reads.
    pub fn get_oldest_prefix(&self) -> CoveredPrefix {
        self.prefixes[MAX_PREFIX_COUNT - 1]
    }

    /// Returns the longest prefix that `checkpoint` is known to cover.
    pub fn find_prefix(&self, checkpoint: CheckpointRank) -> Option<CoveredPrefix> {
        self.prefixes.into_iter().find(|prefix| prefix.checkpoint <= checkpoint)
    }

    /// Returns whether `checkpoint` is the newest now, and was not before.
    pub(crate) fn insert_prefix(
        &mut self,
        checkpoint: CheckpointRank,
        end: ArchivePosition,
    ) -> bool {
        let previous = self.prefixes[0];
        let is_newer = checkpoint > previous.checkpoint;
        if is_newer {
            self.prefixes.rotate_right(1);
            self.prefixes[0] = CoveredPrefix { checkpoint, end: end.max(previous.end) };
        }
        is_newer
    }
}
