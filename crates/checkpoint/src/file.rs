//! Reads a certified checkpoint.

use quorumpay_protocol::{
    Committee,
    checkpoint::{Checkpoint, CheckpointCertificate, Chunk, ChunkTree, EncodedRows, Row},
};
use quorumpay_storage::{Disk, File, OpenMode};

use crate::{CheckpointError, Result, layout::Footer};

/// An open, immutable checkpoint file. It stays readable after the file is removed.
pub struct CheckpointFile {
    pub(crate) name: String,
    pub(crate) file: Box<dyn File>,
    pub(crate) footer: Footer,
    pub(crate) tree: ChunkTree,
}

impl CheckpointFile {
    /// Opens the file `name` and verifies its certificate. It reads no chunk.
    pub fn open(disk: &dyn Disk, name: &str, committee: &Committee) -> Result<Self> {
        let file = disk.open_file(name, OpenMode::Read)?;
        let footer = Footer::read_from(&*file, name)?;
        footer.certificate.verify(committee).map_err(CheckpointError::InvalidCertificate)?;
        Ok(Self { name: name.into(), file, tree: footer.build_certified_tree()?, footer })
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_certificate(&self) -> &CheckpointCertificate {
        &self.footer.certificate
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.footer.certificate.checkpoint
    }

    /// Reads a chunk for a receiver that verifies it.
    pub fn read_chunk(&self, index: u32) -> Result<Chunk> {
        let entry = self.footer.chunks.get(index as usize);
        let entry = entry.ok_or(CheckpointError::MissingChunk(index))?;
        let mut bytes = vec![0; entry.length as usize];
        self.file.read_exact_at(&mut bytes, entry.offset)?;
        Ok(Chunk { index, rows: EncodedRows(bytes), path: self.tree.get_path(index) })
    }

    /// Reads the rows of a chunk, and verifies them against the certified root.
    pub fn read_rows(&self, index: u32) -> Result<Vec<Row>> {
        let verified = self.read_chunk(index)?.verify(self.get_checkpoint());
        Ok(verified.map_err(|error| CheckpointError::InvalidChunk { index, error })?.0)
    }
}
