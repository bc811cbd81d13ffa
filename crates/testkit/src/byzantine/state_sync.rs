//! False chunks, checkpoint lists and claims of pruning.

use quorumpay_protocol::{CheckpointRank, message::Response};
use rand::{Rng, seq::IndexedMutRandom};

use super::mutator::{Context, Mutation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkMutation {
    /// Has no chunk, and lists no checkpoint.
    Omit,
    Empty,
    Truncate,
    /// Flips a bit of a chunk's rows, and raises the transfer count of each listed checkpoint.
    Alter,
    /// Labels the chunk with its neighbor's index.
    ChangeIndex,
}

impl ChunkMutation {
    pub const ALL: [Self; 5] =
        [Self::Omit, Self::Empty, Self::Truncate, Self::Alter, Self::ChangeIndex];
}

impl Mutation for ChunkMutation {
    fn apply_to(&self, response: &mut Response, Context { random, .. }: &mut Context) {
        match (self, response) {
            (Self::Omit, Response::Checkpoints(certificates)) => certificates.clear(),
            (Self::Alter, Response::Checkpoints(certificates)) => {
                certificates.iter_mut().for_each(|each| each.checkpoint.transfer_count = u64::MAX)
            }
            (Self::Omit, Response::Chunk(chunk)) => *chunk = None,
            (Self::Empty, Response::Chunk(Some(chunk))) => chunk.rows.0.clear(),
            (Self::Truncate, Response::Chunk(Some(chunk))) => {
                chunk.rows.0.truncate(chunk.rows.0.len() / 2)
            }
            (Self::Alter, Response::Chunk(Some(chunk))) => {
                chunk.rows.0.choose_mut(random).into_iter().for_each(|byte| *byte ^= 1)
            }
            (Self::ChangeIndex, Response::Chunk(Some(chunk))) => chunk.index ^= 1,
            _ => {}
        }
    }
}

/// Claims to have pruned the listed records, by the first checkpoint or by one that cannot exist.
#[derive(Clone, Copy, Debug)]
pub struct PruningMutation;

impl Mutation for PruningMutation {
    fn apply_to(&self, response: &mut Response, Context { random, .. }: &mut Context) {
        let Response::RecordIds(list) = response else { return };
        list.ids.drain(..).for_each(|id| list.start.advance(&id));
        list.checkpoint = CheckpointRank(if random.random() { 1 } else { u64::MAX });
    }
}
