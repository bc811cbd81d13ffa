//! A record in a segment file: a directory, and blocks that are read and verified one at a time.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use metrics::counter;
use quorumpay_protocol::{ChainHash, Output, RecordId, codec};
use quorumpay_storage::File;

use super::{
    Header, LogEntry,
    chunk::{CHUNK_LENGTH, Chunk, PackedChunk, build_chunks, iter_slices},
};
use crate::store::{
    Position, Result, StoreError,
    blocks::{append_block, read_block},
};

/// No block has the position of these outputs, because a chunk includes them.
const DIRECTORY_OUTPUT: usize = 1;
const HEADER_OUTPUT: usize = 2;

/// Where a record's directory is. Its blocks precede that.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub offset: u64,
    pub length: u32,
}

impl Location {
    pub const BYTES: usize = 12;
}

/// For each block in ascending order, its position within the record, and the distance from its start to the
/// directory.
type Directory = Vec<(u32, u32)>;

/// Returns the bytes of the record `number`, and the location of its directory in them.
pub fn encode_record(number: u64, chain: ChainHash, entry: &LogEntry) -> (Vec<u8>, Location) {
    let (mut bytes, mut starts) = (Vec::new(), Vec::new());
    let mut start_block = |bytes: &Vec<u8>, transfer_index, output_index| {
        starts.push((Position::new(0, transfer_index, output_index).0 as u32, bytes.len()));
        Position::new(number, transfer_index, output_index).0
    };
    let mut chunks = build_chunks(&entry.record).into_iter().map(PackedChunk::new);
    for (index, transfer) in entry.record.record.transfers.iter().enumerate() {
        if index % CHUNK_LENGTH == 0 {
            let seed = start_block(&bytes, index, 0);
            append_block(&mut bytes, seed, &chunks.next().expect("each transfer has a chunk"));
        }
        if index == 0 {
            let seed = start_block(&bytes, 0, HEADER_OUTPUT);
            append_block(&mut bytes, seed, &(entry.listed_id, Header::new(chain, entry)));
        }
        for (start, outputs) in iter_slices(transfer) {
            let seed = start_block(&bytes, index, start);
            append_block(&mut bytes, seed, outputs);
        }
    }
    let offset = bytes.len();
    let directory: Directory =
        starts.into_iter().map(|(key, start)| (key, (offset - start) as u32)).collect();
    append_block(&mut bytes, Position::new(number, 0, DIRECTORY_OUTPUT).0, &directory);
    let location = Location { offset: offset as u64, length: (bytes.len() - offset) as u32 };
    (bytes, location)
}

pub struct RecordReader {
    number: u64,
    file: Arc<dyn File>,
    directory_offset: u64,
    directory: Directory,
}

impl RecordReader {
    pub fn open(
        number: u64,
        file: Arc<dyn File>,
        Location { offset, length }: Location,
    ) -> Result<Self> {
        let position = Position::new(number, 0, DIRECTORY_OUTPUT);
        Ok(Self {
            directory: read_value(&*file, offset, length, position)?,
            number,
            file,
            directory_offset: offset,
        })
    }

    /// Also returns the id under which a source has listed the record.
    pub(super) fn read_header(&self) -> Result<(RecordId, Header)> {
        self.read_block(0, HEADER_OUTPUT)
    }

    /// Returns the chunk that holds the transfer at `transfer_index`.
    pub fn read_chunk(&self, transfer_index: usize) -> Result<Chunk> {
        self.read_block(transfer_index - transfer_index % CHUNK_LENGTH, 0)
            .map(PackedChunk::into_chunk)
    }

    pub fn read_outputs(&self, transfer_index: usize, start: usize) -> Result<Vec<Output>> {
        self.read_block(transfer_index, start)
    }

    fn read_block<T: BorshDeserialize>(
        &self,
        transfer_index: usize,
        output_index: usize,
    ) -> Result<T> {
        let position = Position::new(self.number, transfer_index, output_index);
        let key = Position::new(0, transfer_index, output_index).0 as u32;
        let index = self.directory.binary_search_by_key(&key, |(key, _)| *key);
        let index = index.or(Err(StoreError::MissingPayment(position)))?;
        let distance = self.directory[index].1;
        let length = distance - self.directory.get(index + 1).map_or(0, |(_, next)| *next);
        read_value(&*self.file, self.directory_offset - u64::from(distance), length, position)
    }
}

fn read_value<T: BorshDeserialize>(
    file: &dyn File,
    offset: u64,
    length: u32,
    position: Position,
) -> Result<T> {
    /// Above the largest block, so that a damaged location allocates little.
    const MAX_BLOCK_BYTES: u32 = 1 << 20;
    counter!("quorumpay_indexer_read_bytes_total").increment(length.into());
    let bytes = read_block(file, offset, length.min(MAX_BLOCK_BYTES) as usize, position.0)?;
    Ok(codec::decode(&bytes.ok_or(StoreError::DamagedRecord(position.get_record_number()))?)?)
}
