//! The unit of the store's files: a value and its checksum.

use std::io::ErrorKind;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::codec;
use quorumpay_storage::File;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Result;

pub const CHECKSUM_BYTES: usize = size_of::<u64>();
const LENGTH_BYTES: usize = size_of::<u64>();
/// A commit's sync waits for at most this much of a background write.
const SYNC_STEP_BYTES: usize = 4 << 20;
/// Far above the size of a commit at the peak rate.
const MAX_SEARCHED_BYTES: u64 = 64 << 20;
/// The consecutive frames that damage may cover: a megabyte of the smallest commits.
const MAX_DAMAGED_FRAMES: u64 = 1 << 14;

/// Appends the checksum of `bytes[start..]`. `seed` names the block, so that it is valid nowhere else.
pub fn append_checksum(bytes: &mut Vec<u8>, start: usize, seed: u64) {
    bytes.extend(xxh3_64_with_seed(&bytes[start..], seed).to_le_bytes());
}

pub fn append_block(bytes: &mut Vec<u8>, seed: u64, value: &(impl BorshSerialize + ?Sized)) {
    let start = bytes.len();
    codec::encode_into(value, bytes);
    append_checksum(bytes, start, seed);
}

/// Returns a block that starts with its length, and has the bytes that `append_payload` adds.
pub fn build_frame(seed: u64, append_payload: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = vec![0; LENGTH_BYTES];
    append_payload(&mut bytes);
    append_checksum(&mut bytes, LENGTH_BYTES, seed);
    let length = (bytes.len() - LENGTH_BYTES) as u64;
    bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    bytes
}

/// Returns the payload of the block of `length` bytes at `offset`, or `None` if that is short or damaged.
pub fn read_block(
    file: &dyn File,
    offset: u64,
    length: usize,
    seed: u64,
) -> Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; length];
    match file.read_exact_at(&mut bytes, offset) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
        result => result?,
    }
    let is_intact = is_intact(&bytes, seed);
    bytes.truncate(length.saturating_sub(CHECKSUM_BYTES));
    Ok(is_intact.then_some(bytes))
}

fn is_intact(block: &[u8], seed: u64) -> bool {
    block.split_last_chunk().is_some_and(|(payload, checksum)| {
        xxh3_64_with_seed(payload, seed) == u64::from_le_bytes(*checksum)
    })
}

/// An intact result of [`build_frame`].
pub struct Frame {
    pub payload: Vec<u8>,
    pub end: u64,
}

impl Frame {
    /// Returns the frame at `offset`, or `None` if that is short or damaged.
    pub fn read(file: &dyn File, offset: u64, seed: u64) -> Result<Option<Self>> {
        let start = get_payload_offset(offset);
        let Some(max_length) = file.get_length()?.checked_sub(start) else { return Ok(None) };
        let mut length = [0; LENGTH_BYTES];
        file.read_exact_at(&mut length, offset)?;
        let length = u64::from_le_bytes(length);
        if length > max_length {
            return Ok(None);
        }
        let payload = read_block(file, start, length as usize, seed)?;
        Ok(payload.map(|payload| Self { payload, end: start + length }))
    }

    /// Returns whether a frame with `seed` may follow the damaged one at `offset`. It does not search a long remainder.
    pub fn may_follow(file: &dyn File, offset: u64, seed: u64) -> Result<bool> {
        let length = file.get_length()? - offset;
        if length > MAX_SEARCHED_BYTES {
            return Ok(true);
        }
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, offset)?;
        let find_block = |start: usize| {
            let (length, rest) = bytes[start..].split_first_chunk()?;
            rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)
        };
        // The next frame may be damaged too. An unwritten length is zero.
        let ends_early = find_block(0)
            .is_some_and(|block| !block.is_empty() && LENGTH_BYTES + block.len() < bytes.len());
        // So may several, and the intact last one then has a later seed.
        let is_last_frame = |start: usize| {
            let block =
                find_block(start).filter(|each| start + LENGTH_BYTES + each.len() == bytes.len());
            block.is_some_and(|block| {
                (seed..seed + MAX_DAMAGED_FRAMES).any(|seed| is_intact(block, seed))
            })
        };
        Ok(ends_early
            || (0..bytes.len()).any(is_last_frame)
            || (0..bytes.len()).filter_map(find_block).any(|block| is_intact(block, seed)))
    }

    pub fn decode<T: BorshDeserialize>(&self) -> Result<T> {
        Ok(codec::decode(&self.payload)?)
    }
}

pub fn get_payload_offset(frame_offset: u64) -> u64 {
    frame_offset + LENGTH_BYTES as u64
}

/// Writes a new file from its start, and syncs it in steps.
pub struct SequentialWriter {
    file: Box<dyn File>,
    offset: u64,
    buffer: Vec<u8>,
}

impl SequentialWriter {
    pub fn new(file: Box<dyn File>) -> Self {
        Self { file, offset: 0, buffer: Vec::new() }
    }

    pub fn get_length(&self) -> u64 {
        self.offset + self.buffer.len() as u64
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= SYNC_STEP_BYTES {
            self.sync_buffer()?;
        }
        Ok(())
    }

    /// Returns the file, whose contents are durable.
    pub fn finish(mut self) -> Result<Box<dyn File>> {
        self.sync_buffer().map(|()| self.file)
    }

    fn sync_buffer(&mut self) -> Result<()> {
        self.file.write_all_at(&self.buffer, self.offset)?;
        self.offset = self.get_length();
        self.buffer.clear();
        Ok(self.file.sync()?)
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_storage::{Disk, MemoryMachine, OpenMode};

    use super::*;

    #[test]
    fn intact_frame_after_several_zeroed_ones_is_found() {
        let file = MemoryMachine::new(0).create_disk().open_file("log", OpenMode::Create).unwrap();
        let frames =
            Vec::from_iter((0..5).map(|seed| build_frame(seed, |bytes| bytes.extend([9; 50]))));
        file.write_all_at(&vec![0; frames[..4].concat().len()], 0).unwrap();
        assert!(!Frame::may_follow(&*file, 0, 1).unwrap());
        file.write_all_at(&frames[4], file.get_length().unwrap()).unwrap();
        assert!(Frame::may_follow(&*file, 0, 1).unwrap());
    }
}
