//! How a record's transfers are divided into values of bounded size.
//!
//! A chunk has consecutive transfers with their first outputs, and everything that would otherwise
//! need the rest of the record: ids, dates and Merkle paths. Further outputs are in segments. So one
//! payment costs at most a chunk and a segment, whatever the size of its transfer and its record.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::{Itertools, izip};
use jiff::Timestamp;
use quorumpay_protocol::{
    Hash, HashedRecord, NetworkId, Output, Outputs, Transfer, TransferId,
    codec::{read_varint, write_varint},
};

use crate::vote_time::{SortedVotes, to_timestamp};

/// About 3 KB of single payments, which is within one block.
pub const CHUNK_LENGTH: usize = 32;
/// Limits a chunk's outputs to 14 KB, and the inserts of a commit to one for five payments.
const HEAD_LENGTH: usize = 4;
/// At most 3.4 KB of outputs, which is within one block.
const SEGMENT_LENGTH: usize = 32;

/// Up to [`CHUNK_LENGTH`] consecutive transfers of one record.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// The hashes that cover the other leaves of the batch.
    pub cover: Vec<Hash>,
    pub transfers: Vec<StoredTransfer>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoredTransfer {
    /// The transfer, cut to [`HEAD_LENGTH`] outputs.
    pub head: Transfer,
    /// The id and the output count of a transfer that was cut.
    whole: Option<(TransferId, u16)>,
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub vote_time_ms: u64,
}

impl StoredTransfer {
    fn new(transfer: &Transfer, id: TransferId, vote_time_ms: u64) -> Self {
        let outputs = transfer.get_outputs();
        let head: Outputs = outputs.iter().take(HEAD_LENGTH).cloned().collect();
        let head =
            Transfer::from_certified_parts(*transfer.get_slot(), head, transfer.get_randomness());
        Self {
            head: head.expect("a prefix of outputs is valid"),
            whole: (outputs.len() > HEAD_LENGTH).then_some((id, outputs.len() as u16)),
            vote_time_ms,
        }
    }

    pub fn compute_id(&self, network_id: &NetworkId) -> TransferId {
        self.whole.map_or_else(|| self.head.compute_id(network_id), |(id, _)| id)
    }

    pub fn count_outputs(&self) -> usize {
        self.whole.map_or(self.head.count_outputs(), |(_, count)| count.into())
    }

    pub fn get_vote_time(&self) -> Timestamp {
        to_timestamp(self.vote_time_ms)
    }

    /// Iterates over the index of the first output of each segment.
    pub fn iter_segment_starts(&self) -> impl Iterator<Item = usize> + use<> {
        (HEAD_LENGTH..self.count_outputs()).step_by(SEGMENT_LENGTH)
    }
}

/// Returns the chunks of a verified record.
pub fn build_chunks(HashedRecord { record, ids, tree }: &HashedRecord) -> Vec<Chunk> {
    let votes = SortedVotes::new(&record.votes);
    let leaves = izip!(record.indexes.iter(), &record.transfers, ids).collect_vec();
    let chunks = leaves.chunks(CHUNK_LENGTH).map(|leaves| {
        let transfers = leaves.iter().map(|&(index, transfer, id)| {
            StoredTransfer::new(transfer, *id, votes.find_median_time_ms(index))
        });
        let cover = tree.get_cover(leaves.iter().map(|(index, ..)| *index));
        Chunk { cover, transfers: transfers.collect() }
    });
    chunks.collect()
}

/// Iterates over the segments of `transfer`, each with the index of its first output.
pub fn iter_segments(transfer: &Transfer) -> impl Iterator<Item = (usize, &[Output])> {
    let outputs = transfer.get_outputs().get(HEAD_LENGTH..).unwrap_or_default();
    (HEAD_LENGTH..).step_by(SEGMENT_LENGTH).zip(outputs.chunks(SEGMENT_LENGTH))
}

/// Returns the index of the first output in the segment of `output_index`, unless the head has it.
pub fn find_segment_start(output_index: usize) -> Option<usize> {
    Some(output_index - output_index.checked_sub(HEAD_LENGTH)? % SEGMENT_LENGTH)
}
