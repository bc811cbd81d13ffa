//! Batches: unrelated transfers under one Merkle root, so that a validator signs once for all.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchId, CertificateError, Domain, Hash, HintList, IndexSet, NetworkId, RecordId,
    SignedTransfer, Transfer, TransferId, VoteList, codec, compute_transfer_ids,
    limits::{MAX_BATCH_OUTPUTS, MAX_BATCH_TRANSFERS},
    merkle::MerkleTree,
};

/// At least one signed transfer, within the batch bounds of [`crate::limits`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Batch {
    pub transfers: Vec<SignedTransfer>,
}

impl Batch {
    pub fn compute_ids(&self, network_id: &NetworkId) -> Vec<TransferId> {
        compute_transfer_ids(network_id, self.transfers.iter().map(|signed| &signed.transfer))
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let transfers: Vec<SignedTransfer> = codec::read_list(reader)?;
        check_batch_size(transfers.iter().map(|signed| &signed.transfer))?;
        Ok(Self { transfers })
    }
}

/// A batch with its coordinate hints.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct HintedBatch {
    pub batch: Arc<Batch>,
    pub hints: HintList,
}

impl BorshDeserialize for HintedBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let batch = Arc::new(Batch::deserialize_reader(reader)?);
        Ok(Self { hints: HintList::read(reader, batch.transfers.len())?, batch })
    }
}

/// The transfers at `indexes` of a batch of `leaf_count`, and the hashes that cover its other leaves.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartialBatch {
    pub leaf_count: u16,
    pub indexes: IndexSet,
    #[borsh(deserialize_with = "codec::read_list")]
    pub cover: Vec<Hash>,
    /// One transfer for each of `indexes`, in order.
    pub batch: Arc<Batch>,
    /// Votes on the same batch. A transfer that f + 1 of them accept is admitted whatever its recipients.
    pub endorsements: VoteList,
}

impl PartialBatch {
    /// Selects `indexes`, of which there is at least one, from the `whole` batch that built `tree`.
    pub fn new(whole: &Batch, tree: &BatchTree, indexes: IndexSet) -> Self {
        let transfers = indexes.iter().map(|index| whole.transfers[index].clone()).collect();
        Self {
            leaf_count: tree.get_leaf_count(),
            cover: tree.get_cover(indexes.iter()),
            indexes,
            batch: Arc::new(Batch { transfers }),
            endorsements: VoteList::default(),
        }
    }

    /// Builds the tree from the `ids` of the transfers. It fails if the fields do not fit together.
    pub fn build_tree(&self, ids: &[TransferId]) -> Result<BatchTree, CertificateError> {
        let leaf_count = usize::from(self.leaf_count);
        // This also rejects `CONFIRMATION_FLAG`.
        if leaf_count > MAX_BATCH_TRANSFERS {
            return Err(CertificateError::LeafOutOfRange { leaf_count });
        }
        BatchTree::build_partial(self.leaf_count, &self.indexes, ids, &self.cover)
    }
}

pub(crate) fn check_batch_size<'a>(
    transfers: impl Iterator<Item = &'a Transfer>,
) -> io::Result<()> {
    let output_count = transfers.map(|transfer| transfer.count_outputs()).reduce(|a, b| a + b);
    check_output_total(output_count.ok_or_else(|| codec::build_decode_error("batch is empty"))?)
}

#[inline]
pub(crate) fn check_output_total(output_count: usize) -> io::Result<()> {
    match output_count {
        ..=MAX_BATCH_OUTPUTS => Ok(()),
        count => Err(codec::build_decode_error(format!(
            "batch has {count} outputs, expected at most {MAX_BATCH_OUTPUTS}"
        ))),
    }
}

/// The bit of a `leaf_count` that marks a batch of [confirmations](crate::expiry::Confirmation). The batch
/// id covers it, so votes on confirmations never combine with votes on the same transfers.
pub const CONFIRMATION_FLAG: u16 = 1 << 15;

/// Returns the number of leaves that a `leaf_count` field states.
#[inline]
pub fn count_leaves(leaf_count: u16) -> u16 {
    leaf_count & !CONFIRMATION_FLAG
}

/// The Merkle tree over the transfer ids of a batch, or over some of them and their cover.
#[derive(Clone, Debug)]
pub struct BatchTree {
    tree: MerkleTree,
    leaf_count: u16,
    batch_id: BatchId,
}

impl BatchTree {
    /// Builds the tree of a whole batch.
    pub fn build(ids: &[TransferId]) -> Self {
        Self::build_with_flag(ids, 0)
    }

    /// Builds the tree of a batch that confirms the transfers with `ids`.
    pub(crate) fn build_confirmations(ids: &[TransferId]) -> Self {
        Self::build_with_flag(ids, CONFIRMATION_FLAG)
    }

    fn build_with_flag(ids: &[TransferId], flag: u16) -> Self {
        let tree = MerkleTree::build(Domain::BatchNode, ids.iter().map(|id| id.0));
        Self::from_tree(tree, ids.len() as u16 | flag)
    }

    /// Builds the tree from the `ids` of the transfers at `indexes`, and the cover of `indexes`.
    pub fn build_partial(
        leaf_count: u16,
        indexes: &IndexSet,
        ids: &[TransferId],
        cover: &[Hash],
    ) -> Result<Self, CertificateError> {
        let (index_count, transfer_count) = (indexes.len(), ids.len());
        if index_count != transfer_count {
            return Err(CertificateError::WrongTransferCount { index_count, transfer_count });
        }
        let leaves = indexes.iter().zip(ids.iter().map(|id| id.0)).collect();
        MerkleTree::build_partial(Domain::BatchNode, count_leaves(leaf_count).into(), leaves, cover)
            .map(|tree| Self::from_tree(tree, leaf_count))
    }

    fn from_tree(tree: MerkleTree, leaf_count: u16) -> Self {
        let batch_id = BatchId(Domain::Batch.hash(&[&leaf_count.to_le_bytes(), &tree.get_root()]));
        Self { tree, leaf_count, batch_id }
    }

    pub fn get_batch_id(&self) -> BatchId {
        self.batch_id
    }

    /// Returns the `leaf_count` field of the batch's records, which may have [`CONFIRMATION_FLAG`].
    pub fn get_leaf_count(&self) -> u16 {
        self.leaf_count
    }

    pub(crate) fn get_node(&self, height: usize, index: usize) -> Option<Hash> {
        self.tree.get_node(height, index)
    }

    /// Returns the hashes that cover the leaves outside `indexes`, which are ascending and among
    /// those that built the tree. For one index, that is its Merkle path.
    pub fn get_cover(&self, indexes: impl IntoIterator<Item = usize>) -> Vec<Hash> {
        self.tree.get_cover(indexes.into_iter())
    }
}

impl BatchId {
    /// Returns the id of the record that holds the transfers at `indexes`.
    pub fn compute_record_id(&self, indexes: &IndexSet) -> RecordId {
        RecordId(Domain::Record.hash(&[&self.0, &codec::encode(indexes)]))
    }
}
