//! The ways in which a validator can lie.
//!
//! A [`Mutation`] changes one kind of response, and leaves every other kind as it is. A
//! [`ResponseMutator`] holds a validator's key: it applies a mutation and signs the result, or forges
//! a response without a validator. Callers decide only which mutation to apply, and when.

mod archive;
mod checkpoints;
mod mutator;
mod preflights;
mod reads;
mod recovery;
mod scripted_archive;
mod state_sync;
mod votes;

pub use self::{
    archive::{IdListMutation, LockListMutation, RecordMutation},
    checkpoints::CheckpointMutation,
    mutator::{Context, Interceptor, Mutation, ResponseMutator, SigningContext, corrupt_signature},
    preflights::PreflightMutation,
    reads::ReadMutation,
    recovery::{AttestationMutation, ReportMutation},
    scripted_archive::serve_archive,
    state_sync::{ChunkMutation, PruningMutation},
    votes::{REFUSAL_REASONS, VoteMutation},
};
