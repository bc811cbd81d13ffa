//! The crate's error type.

use std::io;

use quorumpay_protocol::{CertificateError, StateRoot, checkpoint::ChunkError};
use quorumpay_storage::StorageError;

pub type Result<T> = std::result::Result<T, CheckpointError>;

#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    InvalidCertificate(CertificateError),
    #[error("chunk {index} is invalid: {error}")]
    InvalidChunk { index: u32, error: ChunkError },
    #[error("chunk {0} is missing")]
    MissingChunk(u32),
    #[error("the chunks have the root {actual}, expected {expected}")]
    WrongRoot { expected: StateRoot, actual: StateRoot },
}

impl From<io::Error> for CheckpointError {
    fn from(error: io::Error) -> Self {
        Self::Storage(error.into())
    }
}
