//! Extracts one certificate from a record by hashing only the **block** of its transfer: an aligned subtree
//! of [`BLOCK_LENGTH`] leaves.
//!
//! The record's cover has the missing nodes inside the block and above it. The other nodes of the Merkle path
//! follow from the roots of the record's blocks, which take 2 bytes per transfer.

use crate::{
    BatchTree, Certificate, CertificateError, Domain, FinalityProof, Hash, IndexSet, NetworkId,
    Transfer, compact::RecordHeader, compute_transfer_ids, count_leaves, merkle::MerkleTree,
};

const BLOCK_HEIGHT: usize = 4;
/// The lanes of the SHA-256 kernel.
pub const BLOCK_LENGTH: usize = 1 << BLOCK_HEIGHT;

/// The root of each block in which a record has a transfer, in order.
pub struct BlockRoots(pub Box<[Hash]>);

impl BlockRoots {
    /// `indexes` are the record's, and among those that built `tree`. Returns `None` if they number at most
    /// [`BLOCK_LENGTH`].
    pub fn new(tree: &BatchTree, indexes: &IndexSet) -> Option<Self> {
        if indexes.len() <= BLOCK_LENGTH {
            return None;
        }
        let roots =
            list_blocks(indexes).into_iter().map(|block| tree.get_node(BLOCK_HEIGHT, block));
        roots.collect::<Option<_>>().map(Self)
    }
}

/// The part of a record from which the certificate of one transfer is built.
pub struct RecordBlock {
    /// That of the whole record.
    pub header: RecordHeader,
    /// The leaf index of the transfer.
    pub index: usize,
    /// The record's transfers in the block of `index`.
    pub transfers: Vec<Transfer>,
}

impl RecordBlock {
    /// Returns the certificate of the transfer at `index`. `roots` belong to the same record.
    pub fn extract_certificate(
        self,
        network_id: &NetworkId,
        roots: &BlockRoots,
    ) -> Result<Certificate, CertificateError> {
        let Self { header: RecordHeader { leaf_count, indexes, cover, votes }, index, transfers } =
            self;
        let (block, width) = (index / BLOCK_LENGTH, usize::from(count_leaves(leaf_count)));
        let start = block * BLOCK_LENGTH;
        let offsets = (0..BLOCK_LENGTH).filter(|offset| indexes.contains(start + offset));
        let transfer = (offsets.clone().zip(&transfers))
            .find(|(offset, _)| start + offset == index && index < width)
            .ok_or(CertificateError::LeafOutOfRange { leaf_count: width })?
            .1
            .clone();
        let (block_cover, upper_cover) = split_cover(&cover, &indexes, width, block)
            .ok_or(CertificateError::WrongPathLength { hash_count: cover.len() })?;
        let ids = compute_transfer_ids(network_id, &transfers);
        let lower_tree = MerkleTree::build_partial(
            Domain::BatchNode,
            BLOCK_LENGTH.min(width - start),
            offsets.zip(ids.iter().map(|id| id.0)).collect(),
            &block_cover,
        )?;
        let upper_tree = MerkleTree::build_partial(
            Domain::BatchNode,
            width.div_ceil(BLOCK_LENGTH),
            list_blocks(&indexes).into_iter().zip(roots.0.iter().copied()).collect(),
            upper_cover,
        )?;
        let mut path = lower_tree.get_cover([index - start].into_iter());
        path.extend(upper_tree.get_cover([block].into_iter()));
        let proof =
            FinalityProof { leaf_count, index: index as u16, path, votes, key_changes: Vec::new() };
        Ok(Certificate { transfer, proof })
    }
}

/// Returns the blocks that contain one of `indexes`, ascending.
fn list_blocks(indexes: &IndexSet) -> Vec<usize> {
    let runs = indexes.iter_runs();
    let mut blocks = Vec::from_iter(
        runs.flat_map(|run| run.start / BLOCK_LENGTH..run.end.div_ceil(BLOCK_LENGTH)),
    );
    blocks.dedup();
    blocks
}

/// Returns the hashes of the `cover` of `indexes` that are inside `block`, and those from the level of the
/// blocks' roots upwards. Returns `None` if `cover` is too short.
fn split_cover<'a>(
    mut cover: &'a [Hash],
    indexes: &IndexSet,
    mut width: usize,
    block: usize,
) -> Option<(Vec<Hash>, &'a [Hash])> {
    let (mut runs, mut block_cover) = (Vec::from_iter(indexes.iter_runs()), Vec::new());
    for height in 0..BLOCK_HEIGHT {
        // Only the ends of a maximal run of known nodes can lack a sibling.
        for run in &runs {
            let left = (run.start % 2 == 1).then(|| run.start - 1);
            let right = (run.end % 2 == 1 && run.end < width).then_some(run.end);
            for sibling in left.into_iter().chain(right) {
                let hash = *cover.split_off_first()?;
                block_cover.extend((sibling >> (BLOCK_HEIGHT - height) == block).then_some(hash));
            }
        }
        runs.iter_mut().for_each(|run| *run = run.start / 2..run.end.div_ceil(2));
        runs.dedup_by(|next, previous| {
            let is_adjacent = next.start <= previous.end;
            if is_adjacent {
                previous.end = next.end;
            }
            is_adjacent
        });
        width = width.div_ceil(2);
    }
    Some((block_cover, cover))
}

#[cfg(all(test, feature = "testing"))]
mod tests {
    use super::*;
    use crate::{VoteList, testing::TestNetwork};

    #[test]
    fn certificate_equals_that_of_the_whole_tree() {
        let test = TestNetwork::new(4, &[1]);
        let network_id = test.network.get_id();
        let all_transfers = Vec::from_iter(
            (0..257).map(|number| test.sign_transfer(0, number, &[(0, 1)]).transfer),
        );
        let filters: [fn(usize) -> bool; 5] = [
            |_| true,
            |index| index % 2 == 0,
            |index| index % 7 != 0 && index / 64 != 1,
            |index| index * index % 11 < 4,
            |index| index % 37 > 20,
        ];
        for leaf_count in [17, 32, 33, 100, 129, 255, 256, 257] {
            let ids = compute_transfer_ids(network_id, &all_transfers[..leaf_count]);
            let tree = BatchTree::build(&ids);
            for filter in filters {
                let indexes: IndexSet = (0..leaf_count).filter(|index| filter(*index)).collect();
                let roots = BlockRoots::new(&tree, &indexes);
                assert_eq!(roots.is_some(), indexes.len() > BLOCK_LENGTH);
                let Some(roots) = roots else { continue };
                for index in indexes.iter() {
                    let header = RecordHeader {
                        leaf_count: leaf_count as u16,
                        indexes: indexes.clone(),
                        cover: tree.get_cover(indexes.iter()),
                        votes: VoteList::default(),
                    };
                    let transfers = (indexes.iter())
                        .filter(|other| other / BLOCK_LENGTH == index / BLOCK_LENGTH)
                        .map(|other| all_transfers[other].clone());
                    let block = RecordBlock { header, index, transfers: transfers.collect() };
                    let transfer = all_transfers[index].clone();
                    let expected = Certificate::new(transfer, &tree, index, VoteList::default());
                    assert_eq!(block.extract_certificate(network_id, &roots), Ok(expected));
                }
            }
        }
    }
}
