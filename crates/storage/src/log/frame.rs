//! The frame that holds one commit, and the reader that follows frames across segments.
//!
//! A frame is a header, the payload, and zeros up to a multiple of [`BLOCK_SIZE`]. It follows its
//! predecessor directly or starts the next segment. Its checksum is seeded with its predecessor's,
//! so it is valid only after the exact history that it was written after. Stale frames in recycled
//! segments therefore need no erasing. Nor do frames behind a damaged one: the damaged frame's
//! replacement has another nonce, and so another checksum, even if it has the same payload.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::CommitPosition;
use super::segments::get_segment_name;
use crate::disk::{AlignedBuffer, open_if_present, try_read_at};
use crate::format::{Magic, check_payload_size, compute_checksum, correct_flipped_bit};
use crate::{BLOCK_SIZE, Disk, File, MAX_PAYLOAD_SIZE, OpenMode, Result};

const MAGIC: Magic = *b"QPLF";
const HEADER_SIZE: usize = 32;
const CHECKSUM_SIZE: usize = size_of::<u64>();

#[derive(BorshSerialize, BorshDeserialize)]
struct FrameHeader {
    /// Covers the rest of the header and the payload.
    checksum: u64,
    magic: Magic,
    payload_length: u32,
    commit_count: u64,
    nonce: u64,
}

impl FrameHeader {
    /// Returns `None` unless `bytes` are a header of the commit after `previous`.
    fn decode(bytes: &[u8], previous: CommitPosition) -> Option<Self> {
        borsh::from_slice(bytes).ok().filter(|header: &Self| {
            header.magic == MAGIC && header.commit_count == previous.commit_count.wrapping_add(1)
        })
    }

    /// Reads the frame with this header at `start` into `frame`. Returns false if its length is invalid.
    fn read_frame(
        &self,
        file: &dyn File,
        start: CommitPosition,
        frame: &mut Vec<u8>,
    ) -> Result<bool> {
        if self.payload_length as usize > MAX_PAYLOAD_SIZE {
            return Ok(false);
        }
        frame.resize(HEADER_SIZE + self.payload_length as usize, 0);
        Ok(try_read_at(file, frame, start.offset)?)
    }
}

fn is_frame_intact(frame: &[u8], previous: CommitPosition) -> bool {
    let (checksum, rest) = frame.split_at(CHECKSUM_SIZE);
    checksum == compute_checksum(previous.checksum, rest).to_le_bytes()
}

/// Returns the bytes that a commit with `payload_length` bytes takes in the log.
pub fn get_frame_size(payload_length: usize) -> usize {
    (HEADER_SIZE + payload_length).next_multiple_of(BLOCK_SIZE)
}

/// Encodes the commit that follows `previous`. Returns the frame and its checksum.
pub(super) fn encode_frame<'a>(
    buffer: &'a mut AlignedBuffer,
    previous: CommitPosition,
    nonce: u64,
    payload: &[u8],
) -> Result<(&'a [u8], u64)> {
    let header = FrameHeader {
        checksum: 0,
        magic: MAGIC,
        payload_length: check_payload_size(payload)?,
        commit_count: previous.commit_count.wrapping_add(1),
        nonce,
    };
    let frame = buffer.get_slice(get_frame_size(payload.len()));
    let payload_end = HEADER_SIZE + payload.len();
    header.serialize(&mut &mut frame[..HEADER_SIZE])?;
    frame[HEADER_SIZE..payload_end].copy_from_slice(payload);
    frame[payload_end..].fill(0);
    let checksum = compute_checksum(previous.checksum, &frame[CHECKSUM_SIZE..payload_end]);
    frame[..CHECKSUM_SIZE].copy_from_slice(&checksum.to_le_bytes());
    Ok((frame, checksum))
}

/// A verified frame.
pub(crate) struct LogFrame<'a> {
    /// The position just after the frame.
    pub(crate) end: CommitPosition,
    /// The offset of the frame in the segment `end.segment`.
    pub(crate) offset: u64,
    /// The header and the payload, without the padding.
    pub(crate) bytes: &'a [u8],
}

impl<'a> LogFrame<'a> {
    pub(crate) fn get_payload(&self) -> &'a [u8] {
        &self.bytes[HEADER_SIZE..]
    }
}

/// Reads the chain of intact frames that follows a position.
pub(crate) struct FrameReader {
    disk: Arc<dyn Disk>,
    position: CommitPosition,
    /// The segment that holds `position`, if it exists.
    segment: Option<Box<dyn File>>,
    buffer: Vec<u8>,
    /// The segment and offset of a frame that has the next commit count but fails its checksum.
    damaged_frame: Option<(u64, u64)>,
}

impl FrameReader {
    pub(crate) fn open(disk: Arc<dyn Disk>, position: CommitPosition) -> Result<Self> {
        let segment = open_if_present(&*disk, &get_segment_name(position.segment), OpenMode::Read)?;
        Ok(Self { disk, position, segment, buffer: Vec::new(), damaged_frame: None })
    }

    pub(super) fn get_position(&self) -> CommitPosition {
        self.position
    }

    pub(super) fn get_damaged_frame(&self) -> Option<(u64, u64)> {
        self.damaged_frame
    }

    /// Returns the next frame, or `None` at the end of the chain.
    pub(crate) fn read_frame(&mut self) -> Result<Option<LogFrame<'_>>> {
        self.damaged_frame = None;
        let mut start = self.position;
        let mut checksum = self.load_frame(None, start)?;
        if checksum.is_none() {
            start = start.move_to_next_segment();
            let name = get_segment_name(start.segment);
            if let Some(next_segment) = open_if_present(&*self.disk, &name, OpenMode::Read)? {
                checksum = self.load_frame(Some(&*next_segment), start)?;
                if checksum.is_some() {
                    self.segment = Some(next_segment);
                }
            }
        }
        Ok(checksum.map(|checksum| {
            let frame_size = get_frame_size(self.buffer.len() - HEADER_SIZE);
            self.position = start.move_past_frame(frame_size, checksum);
            LogFrame { end: self.position, offset: start.offset, bytes: &self.buffer }
        }))
    }

    /// Loads the frame at `start` of `next_segment`, or else of the current segment, into the
    /// buffer. Returns its checksum if it continues the chain.
    fn load_frame(
        &mut self,
        next_segment: Option<&dyn File>,
        start: CommitPosition,
    ) -> Result<Option<u64>> {
        let Some(file) = next_segment.or(self.segment.as_deref()) else { return Ok(None) };
        let mut header_bytes = [0; HEADER_SIZE];
        if !try_read_at(file, &mut header_bytes, start.offset)? {
            return Ok(None);
        }
        let Some(header) = FrameHeader::decode(&header_bytes, start) else { return Ok(None) };
        if header.read_frame(file, start, &mut self.buffer)? && is_frame_intact(&self.buffer, start)
        {
            return Ok(Some(header.checksum));
        }
        self.damaged_frame.get_or_insert((start.segment, start.offset));
        Ok(None)
    }

    /// Durably corrects one flipped bit in the frame that [`Self::read_frame`] has not found, and
    /// returns whether it did.
    pub(super) fn correct_next_frame(&mut self) -> Result<bool> {
        for start in [self.position, self.position.move_to_next_segment()] {
            let name = get_segment_name(start.segment);
            if let Some(file) = open_if_present(&*self.disk, &name, OpenMode::Write)?
                && let Some(index) = load_corrected_frame(&*file, start, &mut self.buffer)?
            {
                file.write_all_at(&self.buffer[index..=index], start.offset + index as u64)?;
                file.sync()?;
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Loads the frame at `start` into `frame` if it has one flipped bit, and returns the index of that byte.
fn load_corrected_frame(
    file: &dyn File,
    start: CommitPosition,
    frame: &mut Vec<u8>,
) -> Result<Option<usize>> {
    let mut header_bytes = [0; HEADER_SIZE];
    if !try_read_at(file, &mut header_bytes, start.offset)? {
        return Ok(None);
    }
    // The header determines how many bytes the checksum covers.
    let file_length = file.get_length()?;
    let load_frame = |header_bytes: &[u8], frame: &mut Vec<u8>| {
        let header = FrameHeader::decode(header_bytes, start)
            .filter(|header| u64::from(header.payload_length) < file_length);
        let is_loaded =
            header.is_some_and(|header| header.read_frame(file, start, frame).unwrap_or(false));
        if is_loaded {
            frame[..HEADER_SIZE].copy_from_slice(header_bytes);
        }
        is_loaded
    };
    let header_index = correct_flipped_bit(&mut header_bytes, |header_bytes| {
        load_frame(header_bytes, frame) && is_frame_intact(frame, start)
    });
    if header_index.is_some() || !load_frame(&header_bytes, frame) {
        return Ok(header_index);
    }
    Ok(correct_flipped_bit(frame, |frame| is_frame_intact(frame, start)))
}
