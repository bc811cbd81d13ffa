//! Checkpoints: the state after one set of transfers, as a Merkle root that a quorum has signed.

mod certificate;
mod rows;
mod signing;
mod sync;

pub use self::{
    certificate::{
        Checkpoint, CheckpointCertificate, CheckpointSignature, CheckpointVersion, SignerView,
    },
    rows::{CHUNK_ROWS, Chunk, ChunkError, ChunkTree, EncodedRows, Row, RowProof},
    signing::{
        CheckpointInput, CheckpointProgress, CheckpointTask, CheckpointVote, Cut, CutAnswer,
        CutQuery,
    },
    sync::{SyncInput, SyncStatus},
};
