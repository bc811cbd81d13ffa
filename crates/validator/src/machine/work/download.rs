//! Verifies and stores the chunks of a checkpoint that the relay downloads.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Context;
use parking_lot::Mutex;
use quorumpay_checkpoint::{CheckpointStore, CheckpointWriter, PartialDownload};
use quorumpay_protocol::{
    Network,
    checkpoint::{CheckpointCertificate, Chunk, Row},
};

pub(crate) type DownloadResult = anyhow::Result<(Arc<DownloadFile>, DownloadStep)>;

/// The file of an interrupted download, and the rows of its chunks.
pub(crate) type ResumedDownload = (Arc<DownloadFile>, BTreeMap<u32, Vec<Row>>);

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
        let writer = Mutex::new(Some(store.start_download(&certificate)?));
        Ok((Self { certificate, writer }.into(), DownloadStep::Created))
    }

    pub fn resume(store: &CheckpointStore, network: &Network) -> Option<ResumedDownload> {
        let result = store.resume_download(network.get_committee());
        let PartialDownload { certificate, writer, mut chunks } = result
            .inspect_err(|error| tracing::warn!(%error, "cannot resume a download"))
            .ok()??;
        // The arrival of the last chunk finishes the file.
        if chunks.len() == certificate.checkpoint.get_chunk_count() as usize {
            chunks.pop_last();
        }
        Some((Self { certificate, writer: Some(writer).into() }.into(), chunks))
    }

    pub fn keep_file(&self) {
        self.writer.lock().iter_mut().for_each(CheckpointWriter::keep_file);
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
