//! Writes a checkpoint under a temporary name, which it loses once it has a certificate.

use std::{collections::BTreeMap, sync::Arc};

use quorumpay_protocol::{
    Hash, StateRoot,
    checkpoint::{Checkpoint, CheckpointCertificate, Chunk, EncodedRows, Row},
};
use quorumpay_storage::{Disk, File, OpenMode};

use crate::{
    CheckpointError, CheckpointFile, Result,
    layout::{ChunkEntry, Footer, build_tree},
};

/// Stores the chunks of one checkpoint. Dropping it removes the file.
pub struct CheckpointWriter {
    disk: Arc<dyn Disk>,
    temporary_name: String,
    file: Box<dyn File>,
    file_length: u64,
    chunks: BTreeMap<u32, ChunkEntry>,
}

impl CheckpointWriter {
    pub fn create(disk: Arc<dyn Disk>, temporary_name: String) -> Result<Self> {
        let file = disk.open_file(&temporary_name, OpenMode::Create)?;
        Ok(Self { disk, temporary_name, file, file_length: 0, chunks: BTreeMap::new() })
    }

    /// Appends the next chunk of a checkpoint that the caller computes.
    pub fn append_rows(&mut self, rows: &[Row]) -> Result<()> {
        let (index, rows) = (self.chunks.len() as u32, EncodedRows::new(rows));
        let root =
            rows.compute_root().map_err(|error| CheckpointError::InvalidChunk { index, error })?;
        self.write_chunk(index, &rows, root)
    }

    /// Verifies and stores a downloaded chunk. Chunks may repeat and come in any order, and the writer
    /// stays usable after [`CheckpointError::InvalidChunk`].
    pub fn insert_chunk(&mut self, checkpoint: &Checkpoint, chunk: &Chunk) -> Result<()> {
        let index = chunk.index;
        let (_, root) = chunk
            .verify(checkpoint)
            .map_err(|error| CheckpointError::InvalidChunk { index, error })?;
        self.insert_verified_chunk(chunk, root)
    }

    /// [`Self::insert_chunk`] for a caller that has `root` from [`Chunk::verify`].
    pub fn insert_verified_chunk(
        &mut self,
        Chunk { index, rows, .. }: &Chunk,
        root: Hash,
    ) -> Result<()> {
        if self.has_chunk(*index) { Ok(()) } else { self.write_chunk(*index, rows, root) }
    }

    pub fn has_chunk(&self, index: u32) -> bool {
        self.chunks.contains_key(&index)
    }

    pub fn finish(self) -> Result<UncertifiedFile> {
        let chunks: Vec<_> = self.chunks.values().copied().collect();
        let root = build_tree(&chunks)?.get_root();
        Ok(UncertifiedFile { writer: self, chunks, root })
    }

    /// Syncs each chunk, so that a commit on the same disk never waits for more than one.
    fn write_chunk(&mut self, index: u32, rows: &EncodedRows, root: Hash) -> Result<()> {
        let entry = ChunkEntry { offset: self.file_length, length: rows.0.len() as u32, root };
        self.file.write_all_at(&rows.0, entry.offset)?;
        self.file.sync()?;
        self.file_length += u64::from(entry.length);
        self.chunks.insert(index, entry);
        Ok(())
    }
}

impl Drop for CheckpointWriter {
    fn drop(&mut self) {
        // A certified file has lost this name. After any other failure, the next start removes it.
        let _ = self.disk.remove_file(&self.temporary_name);
    }
}

/// Complete rows that wait for their certificate. Dropping it removes the file.
pub struct UncertifiedFile {
    writer: CheckpointWriter,
    chunks: Vec<ChunkEntry>,
    root: StateRoot,
}

impl UncertifiedFile {
    pub fn get_root(&self) -> StateRoot {
        self.root
    }

    /// Durably turns this into the file `name`. The caller has verified `certificate`.
    pub(crate) fn certify(
        self,
        certificate: CheckpointCertificate,
        name: String,
    ) -> Result<CheckpointFile> {
        let Self { writer, chunks, .. } = self;
        let footer = Footer { certificate, chunks };
        let tree = footer.build_certified_tree()?;
        writer.file.write_all_at(&footer.encode(writer.file_length), writer.file_length)?;
        writer.file.sync()?;
        writer.disk.rename_file(&writer.temporary_name, &name)?;
        writer.disk.sync_directory()?;
        Ok(CheckpointFile {
            file: writer.disk.open_file(&name, OpenMode::Read)?,
            name,
            footer,
            tree,
        })
    }
}
