//! Writes a checkpoint under a temporary name, which it loses once it has a certificate.
//!
//! The file of a download starts with its certificate, and each chunk's rows follow their index and path. So it
//! can be continued after a restart. Each of those frames has a `u32` length before it.

use std::{collections::BTreeMap, sync::Arc};

use quorumpay_protocol::{
    Committee, Hash, StateRoot,
    checkpoint::{Checkpoint, CheckpointCertificate, Chunk, EncodedRows, Row},
    codec,
    limits::MAX_FRAME_BYTES,
};
use quorumpay_storage::{Disk, File, Magic, OpenMode, decode_envelope, encode_envelope};

use crate::{
    CheckpointError, CheckpointFile, Result,
    layout::{ChunkEntry, Footer, build_tree},
};

const DOWNLOAD_MAGIC: Magic = *b"QPCD";

/// An interrupted download, with the verified rows of each stored chunk.
pub struct PartialDownload {
    pub certificate: CheckpointCertificate,
    pub writer: CheckpointWriter,
    pub chunks: BTreeMap<u32, Vec<Row>>,
}

/// Returns the certificate of a download's `file`, unverified, and the offset of its first chunk.
pub(crate) fn read_download_header(file: &dyn File) -> Option<(CheckpointCertificate, u64)> {
    let (frame, end) = read_frame(file, 0)?;
    Some((decode_envelope(DOWNLOAD_MAGIC, "download", &frame).ok()?, end))
}

/// Also returns the frame's end.
fn read_frame(file: &dyn File, offset: u64) -> Option<(Vec<u8>, u64)> {
    let mut length = [0; size_of::<u32>()];
    file.read_exact_at(&mut length, offset).ok()?;
    let start = offset + length.len() as u64;
    let length =
        Some(u32::from_le_bytes(length) as usize).filter(|length| *length <= MAX_FRAME_BYTES)?;
    let mut frame = vec![0; length];
    file.read_exact_at(&mut frame, start).ok()?;
    Some((frame, start + length as u64))
}

/// Stores the chunks of one checkpoint. Dropping it removes the file.
pub struct CheckpointWriter {
    disk: Arc<dyn Disk>,
    temporary_name: String,
    file: Box<dyn File>,
    file_length: u64,
    chunks: BTreeMap<u32, ChunkEntry>,
    is_download: bool,
    keeps_file: bool,
}

impl CheckpointWriter {
    pub fn create(disk: Arc<dyn Disk>, temporary_name: String) -> Result<Self> {
        let file = disk.open_file(&temporary_name, OpenMode::Create)?;
        Ok(Self::new(disk, temporary_name, file))
    }

    fn new(disk: Arc<dyn Disk>, temporary_name: String, file: Box<dyn File>) -> Self {
        let (file_length, chunks, is_download, keeps_file) = Default::default();
        Self { disk, temporary_name, file, file_length, chunks, is_download, keeps_file }
    }

    /// Precedes the first chunk, and makes the file one that [`Self::resume_download`] can continue.
    pub(crate) fn start_download(&mut self, certificate: &CheckpointCertificate) -> Result<()> {
        self.is_download = true;
        self.write_frame(&encode_envelope(DOWNLOAD_MAGIC, certificate))?;
        Ok(self.disk.sync_directory()?)
    }

    /// Keeps the chunks before the first invalid one. Without a valid certificate, it removes the file.
    pub(crate) fn resume_download(
        disk: Arc<dyn Disk>,
        temporary_name: String,
        committee: &Committee,
    ) -> Result<Option<PartialDownload>> {
        let file = disk.open_file(&temporary_name, OpenMode::Write)?;
        let (mut writer, mut chunks) = (Self::new(disk, temporary_name, file), BTreeMap::new());
        let header = read_download_header(&*writer.file);
        let Some((certificate, end)) = header.filter(|(each, _)| each.verify(committee).is_ok())
        else {
            return Ok(None);
        };
        (writer.is_download, writer.file_length) = (true, end);
        while let Some((frame, end)) = read_frame(&*writer.file, writer.file_length)
            && let Ok((index, path, rows)) = codec::decode(&frame)
            && let chunk = (Chunk { index, rows, path })
            && let Ok((rows, root)) = chunk.verify(&certificate.checkpoint)
        {
            writer.file_length = end;
            writer.record_chunk(index, &chunk.rows, root);
            chunks.insert(index, rows);
        }
        writer.file.set_length(writer.file_length)?;
        Ok(Some(PartialDownload { certificate, writer, chunks }))
    }

    /// Leaves the file to the next start, if the writer is dropped.
    pub fn keep_file(&mut self) {
        self.keeps_file = true;
    }

    /// Appends the next chunk of a checkpoint that the caller computes.
    pub fn append_rows(&mut self, rows: &[Row]) -> Result<()> {
        let (index, rows) = (self.chunks.len() as u32, EncodedRows::new(rows));
        let root =
            rows.compute_root().map_err(|error| CheckpointError::InvalidChunk { index, error })?;
        self.write_bytes(&rows.0)?;
        self.record_chunk(index, &rows, root);
        Ok(())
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
        Chunk { index, rows, path }: &Chunk,
        root: Hash,
    ) -> Result<()> {
        if !self.has_chunk(*index) {
            match self.is_download {
                true => self.write_frame(&codec::encode(&(index, path, rows)))?,
                false => self.write_bytes(&rows.0)?,
            }
            self.record_chunk(*index, rows, root);
        }
        Ok(())
    }

    pub fn has_chunk(&self, index: u32) -> bool {
        self.chunks.contains_key(&index)
    }

    pub fn finish(self) -> Result<UncertifiedFile> {
        let chunks: Vec<_> = self.chunks.values().copied().collect();
        let root = build_tree(&chunks)?.get_root();
        Ok(UncertifiedFile { writer: self, chunks, root })
    }

    fn write_frame(&mut self, frame: &[u8]) -> Result<()> {
        self.write_bytes(&[&(frame.len() as u32).to_le_bytes(), frame].concat())
    }

    /// Syncs each chunk, so that a commit on the same disk never waits for more than one.
    fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all_at(bytes, self.file_length)?;
        self.file.sync()?;
        self.file_length += bytes.len() as u64;
        Ok(())
    }

    /// `rows` are the last bytes that were written.
    fn record_chunk(&mut self, index: u32, rows: &EncodedRows, root: Hash) {
        let length = rows.0.len() as u32;
        self.chunks.insert(
            index,
            ChunkEntry { offset: self.file_length - u64::from(length), length, root },
        );
    }
}

impl Drop for CheckpointWriter {
    fn drop(&mut self) {
        // A certified file has lost this name. After any other failure, the next start removes it.
        if !self.keeps_file {
            let _ = self.disk.remove_file(&self.temporary_name);
        }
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
