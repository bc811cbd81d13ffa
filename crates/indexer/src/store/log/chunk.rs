//! How a record's transfers are divided into blocks of bounded size.
//!
//! A chunk has consecutive transfers with their first outputs, and everything that would otherwise
//! need the rest of the record: ids, dates and Merkle paths. Further outputs are in slices. So one
//! payment costs at most a chunk and a slice, whatever the size of its transfer and its record.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::{Itertools, izip};
use jiff::Timestamp;
use quorumpay_protocol::{
    Hash, HashedRecord, NetworkId, Output, Outputs, Transfer, TransferId,
    codec::{read_varint, write_varint},
};

use crate::{
    store::{Result, StoreError},
    vote_time::{SortedVotes, to_timestamp},
};

/// About 3 KB of single payments.
pub const CHUNK_LENGTH: usize = 32;
/// Limits a chunk's outputs to 14 KB, and the blocks of a record to one for five payments.
const HEAD_LENGTH: usize = 4;
/// At most 3.4 KB of outputs.
const SLICE_LENGTH: usize = 32;

/// Up to [`CHUNK_LENGTH`] consecutive transfers of one record.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// The hashes that cover the other leaves of the batch.
    pub cover: Vec<Hash>,
    pub transfers: Vec<StoredTransfer>,
}

/// A chunk in a segment. The transfers of a batch mostly share their vote time, so each has only its offset.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PackedChunk {
    base_time_ms: u64,
    chunk: Chunk,
}

impl PackedChunk {
    pub fn new(mut chunk: Chunk) -> Self {
        let times_ms = chunk.transfers.iter().map(|stored| stored.vote_time_ms);
        let base_time_ms = times_ms.min().unwrap_or(0);
        chunk.transfers.iter_mut().for_each(|stored| stored.vote_time_ms -= base_time_ms);
        Self { base_time_ms, chunk }
    }

    pub fn into_chunk(self) -> Chunk {
        let Self { base_time_ms, mut chunk } = self;
        chunk.transfers.iter_mut().for_each(|stored| stored.vote_time_ms += base_time_ms);
        chunk
    }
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

    /// Returns the whole transfer. `read_slice` gets the index of a slice's first output.
    pub fn build_transfer(
        &self,
        read_slice: impl Fn(usize) -> Result<Vec<Output>>,
    ) -> Result<Transfer> {
        let mut outputs = Outputs::from(self.head.get_outputs());
        for start in self.iter_slice_starts() {
            outputs.extend(read_slice(start)?);
        }
        Transfer::from_certified_parts(*self.head.get_slot(), outputs, self.head.get_randomness())
            .map_err(StoreError::from_corruption)
    }

    /// Iterates over the index of the first output of each slice.
    pub fn iter_slice_starts(&self) -> impl Iterator<Item = usize> + use<> {
        (HEAD_LENGTH..self.count_outputs()).step_by(SLICE_LENGTH)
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

/// Iterates over the slices of `transfer`, each with the index of its first output.
pub fn iter_slices(transfer: &Transfer) -> impl Iterator<Item = (usize, &[Output])> {
    let outputs = transfer.get_outputs().get(HEAD_LENGTH..).unwrap_or_default();
    (HEAD_LENGTH..).step_by(SLICE_LENGTH).zip(outputs.chunks(SLICE_LENGTH))
}

/// Returns the index of the first output in the slice of `output_index`, unless the head has it.
pub fn find_slice_start(output_index: usize) -> Option<usize> {
    Some(output_index - output_index.checked_sub(HEAD_LENGTH)? % SLICE_LENGTH)
}
