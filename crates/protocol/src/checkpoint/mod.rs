//! Checkpoints: the state after one set of transfers, as a Merkle root that a quorum has signed.

mod certificate;
mod rows;

pub use self::{
    certificate::{
        Checkpoint, CheckpointCertificate, CheckpointSignature, CheckpointVersion, SignerView,
    },
    rows::{CHUNK_ROWS, Chunk, ChunkError, ChunkTree, EncodedRows, Row, RowProof},
};
