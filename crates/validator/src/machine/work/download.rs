//! Verifies and stores the chunks of a checkpoint that the relay downloads.

use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use quorumpay_checkpoint::{CheckpointStore, CheckpointWriter};
use quorumpay_protocol::{
    Network,
    checkpoint::{CheckpointCertificate, Chunk, Row},
};

pub(crate) type DownloadResult = anyhow::Result<(Arc<DownloadFile>, DownloadStep)>;

pub(crate) enum DownloadStep {
    Created,
    /// The index and the verified rows of a chunk.
    Chunk(u32, Vec<Row>),
    InvalidChunk,
    Stored,
}

/// Workers verify its chunks in parallel, and write them in turn.
pub(crate) struct DownloadFile {
    /// It is verified.
    pub certificate: CheckpointCertificate,
    /// `None` once the file is finished.
    writer: Mutex<Option<CheckpointWriter>>,
}

impl DownloadFile {
    pub fn create(
        store: &CheckpointStore,
        network: &Network,
        certificate: CheckpointCertificate,
    ) -> DownloadResult {
        certificate.verify(network.get_committee())?;
        let writer = Mutex::new(Some(store.create_writer()?));
        Ok((Self { certificate, writer }.into(), DownloadStep::Created))
    }

    pub fn insert_chunk(self: Arc<Self>, chunk: &Chunk) -> DownloadResult {
        let Ok((rows, root)) = chunk.verify(&self.certificate.checkpoint) else {
            return Ok((self, DownloadStep::InvalidChunk));
        };
        if let Some(writer) = &mut *self.writer.lock() {
            writer.insert_verified_chunk(chunk, root)?;
        }
        Ok((self, DownloadStep::Chunk(chunk.index, rows)))
    }

    pub fn finish(self: Arc<Self>, store: &CheckpointStore) -> DownloadResult {
        let writer = self.writer.lock().take().context("the file is already finished")?;
        store.insert_file(writer.finish()?, self.certificate.clone())?;
        Ok((self, DownloadStep::Stored))
    }
}
