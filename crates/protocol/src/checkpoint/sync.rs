//! The messages with which a relay hands a checkpoint of other validators to its own.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{CheckpointCertificate, Chunk};
use crate::CheckpointRank;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncInput {
    Poll,
    /// Makes this the target, if it is valid and newer than the validator's checkpoint.
    Start(CheckpointCertificate),
    /// A chunk of the target. The validator installs that once it has all chunks, in any order.
    Chunk(Chunk),
    /// Continues the download that a restart has interrupted. Answered by [`crate::message::Response::Download`].
    Resume,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncStatus {
    /// The newest checkpoint that the validator's durable state is known to include.
    pub checkpoint: CheckpointRank,
    pub applied_count: u64,
    /// The checkpoint that it is receiving, or is about to install.
    pub target: Option<CheckpointRank>,
}
