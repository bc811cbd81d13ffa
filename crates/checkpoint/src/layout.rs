//! A file is the chunks in any order, an envelope with a [`Footer`], and that envelope's offset as a
//! little-endian `u64`. The chunks need no checksum, because the certified root covers them.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Hash,
    checkpoint::{CheckpointCertificate, ChunkTree},
};
use quorumpay_storage::{File, Magic, StorageError, decode_envelope, encode_envelope};

use crate::{CheckpointError, Result};

const MAGIC: Magic = *b"QPCP";
/// 2^32 rows have 2^18 chunk entries of 44 bytes, and a certificate takes at most 350 KB.
const MAX_FOOTER_BYTES: u64 = 12 << 20;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkEntry {
    pub offset: u64,
    pub length: u32,
    pub root: Hash,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Footer {
    pub certificate: CheckpointCertificate,
    pub chunks: Vec<ChunkEntry>,
}

impl Footer {
    /// Returns the end of a file whose chunks end at `offset`.
    pub fn encode(&self, offset: u64) -> Vec<u8> {
        [&encode_envelope(MAGIC, self)[..], &offset.to_le_bytes()].concat()
    }

    pub fn read_from(file: &dyn File, name: &str) -> Result<Self> {
        let mut offset_bytes = [0; size_of::<u64>()];
        let end = file.get_length()?.saturating_sub(offset_bytes.len() as u64);
        let new_corrupt = || StorageError::Corrupt { file: name.into(), offset: end };
        if end > 0 {
            file.read_exact_at(&mut offset_bytes, end).map_err(StorageError::from_read_error)?;
        }
        let offset = u64::from_le_bytes(offset_bytes);
        let length = end.checked_sub(offset).filter(|length| *length <= MAX_FOOTER_BYTES);
        let mut bytes = vec![0; length.ok_or_else(new_corrupt)? as usize];
        file.read_exact_at(&mut bytes, offset).map_err(StorageError::from_read_error)?;
        let footer: Self = decode_envelope(MAGIC, name, &bytes)?;
        let is_inside =
            |chunk: &ChunkEntry| chunk.offset.saturating_add(chunk.length.into()) <= offset;
        Ok(footer.chunks.iter().all(is_inside).then_some(footer).ok_or_else(new_corrupt)?)
    }

    /// Returns the tree of the chunks, if it has the certified root.
    pub fn build_certified_tree(&self) -> Result<ChunkTree> {
        let tree = build_tree(&self.chunks)?;
        let (expected, actual) = (self.certificate.checkpoint.root, tree.get_root());
        (actual == expected).then_some(tree).ok_or(CheckpointError::WrongRoot { expected, actual })
    }
}

pub(crate) fn build_tree(chunks: &[ChunkEntry]) -> Result<ChunkTree> {
    ChunkTree::build(chunks.iter().map(|chunk| chunk.root)).ok_or(CheckpointError::MissingChunk(0))
}
