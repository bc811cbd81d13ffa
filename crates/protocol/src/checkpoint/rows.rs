//! The rows of a checkpoint in address order, their Merkle tree, and the chunks that carry them.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::HashBatch;

use super::Checkpoint;
use crate::{
    AccountState, Address, CheckpointRank, Domain, Hash, StateRoot,
    codec::{self, DecodeError, read_list},
    merkle::MerkleTree,
};

/// The rows of each chunk but the last: about 700 KB. As a power of two, it makes a chunk a subtree.
pub const CHUNK_ROWS: usize = 1 << 14;

/// One leaf of a checkpoint. An account whose state is the default has no row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub address: Address,
    pub state: AccountState,
}

/// Why rows are not part of a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChunkError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("a chunk has no row, or more than {CHUNK_ROWS}")]
    InvalidRowCount,
    #[error("the rows and their Merkle path do not give the root {0}")]
    WrongRoot(StateRoot),
}

impl Checkpoint {
    pub fn get_rank(&self) -> CheckpointRank {
        CheckpointRank(self.transfer_count)
    }

    pub fn get_chunk_count(&self) -> u32 {
        self.row_count.div_ceil(CHUNK_ROWS as u32)
    }

    /// Checks that `path` leads to the root from `node`, the one at `index` of a level of `width`.
    fn check_path(
        &self,
        width: u32,
        index: u32,
        node: Hash,
        path: &[Hash],
    ) -> Result<(), ChunkError> {
        let nodes = vec![(index as usize, node)];
        let tree = MerkleTree::build_partial(Domain::RowNode, width as usize, nodes, path);
        let is_valid = tree.is_ok_and(|tree| tree.get_root() == self.root.0);
        is_valid.then_some(()).ok_or(ChunkError::WrongRoot(self.root))
    }
}

/// The concatenated encodings of the rows of one chunk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncodedRows(pub Vec<u8>);

impl EncodedRows {
    pub fn new(rows: &[Row]) -> Self {
        let mut bytes = Vec::with_capacity(size_of_val(rows));
        rows.iter().for_each(|row| codec::encode_into(row, &mut bytes));
        Self(bytes)
    }

    pub fn decode(&self) -> Result<Vec<Row>, ChunkError> {
        Ok(self.decode_tree()?.0)
    }

    /// Returns the root of the chunk's subtree.
    pub fn compute_root(&self) -> Result<Hash, ChunkError> {
        Ok(self.decode_tree()?.1.get_root())
    }

    fn decode_tree(&self) -> Result<(Vec<Row>, MerkleTree), ChunkError> {
        let capacity = CHUNK_ROWS.min(self.0.len() / size_of::<Address>());
        let (mut rows, mut leaves) =
            (Vec::with_capacity(capacity), HashBatch::with_capacity(capacity));
        let mut rest = &self.0[..];
        while !rest.is_empty() && rows.len() < CHUNK_ROWS {
            let start = rest;
            rows.push(Row::deserialize(&mut rest).map_err(DecodeError::from)?);
            leaves.push(&[&[Domain::Row as u8], &start[..start.len() - rest.len()]]);
        }
        if rows.is_empty() || !rest.is_empty() {
            return Err(ChunkError::InvalidRowCount);
        }
        Ok((rows, MerkleTree::build(Domain::RowNode, leaves.finish().into_iter())))
    }
}

/// The levels of a checkpoint's tree from the roots of its chunks upward.
pub struct ChunkTree(MerkleTree);

impl ChunkTree {
    /// Returns `None` if `chunk_roots` is empty.
    pub fn build(chunk_roots: impl ExactSizeIterator<Item = Hash>) -> Option<Self> {
        (chunk_roots.len() > 0).then(|| Self(MerkleTree::build(Domain::RowNode, chunk_roots)))
    }

    pub fn get_root(&self) -> StateRoot {
        StateRoot(self.0.get_root())
    }

    /// Returns [`Chunk::path`] for an `index` below the chunk count.
    pub fn get_path(&self, index: u32) -> Vec<Hash> {
        self.0.get_cover([index as usize].into_iter())
    }
}

/// The rows from `index * CHUNK_ROWS`. Each chunk verifies alone, so each may come from another peer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    pub index: u32,
    pub rows: EncodedRows,
    /// The Merkle path from the chunk's subtree to the root.
    #[borsh(deserialize_with = "read_list")]
    pub path: Vec<Hash>,
}

impl Chunk {
    /// Returns the rows and the root of their subtree, if they are those of `checkpoint` at `index`.
    pub fn verify(&self, checkpoint: &Checkpoint) -> Result<(Vec<Row>, Hash), ChunkError> {
        let (rows, tree) = self.rows.decode_tree()?;
        checkpoint.check_path(
            checkpoint.get_chunk_count(),
            self.index,
            tree.get_root(),
            &self.path,
        )?;
        Ok((rows, tree.get_root()))
    }

    /// Returns the proof for `address`, if this verified chunk has its row.
    pub fn prove_row(&self, address: &Address) -> Option<RowProof> {
        let (rows, tree) = self.rows.decode_tree().ok()?;
        let offset = rows.binary_search_by_key(address, |row| row.address).ok()?;
        let path = [tree.get_cover([offset].into_iter()), self.path.clone()].concat();
        Some(RowProof {
            index: self.index * CHUNK_ROWS as u32 + offset as u32,
            row: rows[offset],
            path,
        })
    }
}

/// One row and its Merkle path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowProof {
    pub index: u32,
    pub row: Row,
    #[borsh(deserialize_with = "read_list")]
    pub path: Vec<Hash>,
}

impl RowProof {
    pub fn verify(&self, checkpoint: &Checkpoint) -> Result<(), ChunkError> {
        let leaf = EncodedRows::new(&[self.row]).compute_root()?;
        checkpoint.check_path(checkpoint.row_count, self.index, leaf, &self.path)
    }
}
