//! The watermark: the durable log position, stored outside the data directory.
//!
//! The file has two blocks. Generation N overwrites block N mod 2, so a torn write leaves the
//! previous generation intact. Only an advance along one log is written that way. Any other change
//! replaces the whole file, so a damaged copy never brings back another log or incarnation.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{CommitPosition, migrations::decode_earlier_copy};
use crate::disk::{AlignedBuffer, read_file, replace_file};
use crate::format::{WATERMARK_MAGIC, decode_envelope, decode_header, encode_envelope};
use crate::{BLOCK_SIZE, Disk, File, OpenMode, Result, StorageError};

/// The name of the watermark's file, in the directory of the key.
pub const WATERMARK_NAME: &str = "watermark";
const COPY_COUNT: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Watermark {
    pub(super) position: CommitPosition,
    /// See [`Log::set_incarnation`](super::Log::set_incarnation).
    #[borsh(serialize_with = "write_incarnation", deserialize_with = "read_incarnation")]
    pub(super) incarnation: Option<u64>,
    /// See [`Log::set_owner`](super::Log::set_owner).
    pub(super) owner: Option<u64>,
}

/// An incarnation that fits in 32 bits keeps the encoding of an `Option<u32>`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum EncodedIncarnation {
    Absent,
    Short(u32),
    Long(u64),
}

fn write_incarnation(incarnation: &Option<u64>, writer: &mut impl io::Write) -> io::Result<()> {
    use EncodedIncarnation::{Absent, Long, Short};
    incarnation
        .map_or(Absent, |value| value.try_into().map_or(Long(value), Short))
        .serialize(writer)
}

fn read_incarnation(reader: &mut impl io::Read) -> io::Result<Option<u64>> {
    EncodedIncarnation::deserialize_reader(reader).map(Into::into)
}

impl From<EncodedIncarnation> for Option<u64> {
    fn from(encoded: EncodedIncarnation) -> Self {
        match encoded {
            EncodedIncarnation::Absent => None,
            EncodedIncarnation::Short(value) => Some(value.into()),
            EncodedIncarnation::Long(value) => Some(value),
        }
    }
}

/// The newest intact copy in the file.
#[derive(Clone, Copy)]
pub(super) struct StoredWatermark {
    generation: u64,
    pub(super) value: Watermark,
    pub(super) is_other_copy_damaged: bool,
    is_other_copy_equal: bool,
}

/// Returns `None` if the file is missing or has no intact copy.
pub(super) fn read_watermark(disk: &dyn Disk) -> Result<Option<StoredWatermark>> {
    let contents = read_file(disk, WATERMARK_NAME)?.unwrap_or_default();
    let mut copies: Vec<(u64, Watermark)> = Vec::new();
    for block in contents.chunks(BLOCK_SIZE).take(COPY_COUNT) {
        match decode_copy(block) {
            Err(error) if error.is_data_loss() => {}
            result => copies.push(result?),
        }
    }
    let is_other_copy_damaged = copies.len() < COPY_COUNT;
    let is_other_copy_equal = matches!(copies[..], [(_, first), (_, second)] if first == second);
    let newest = copies.into_iter().max_by_key(|(generation, _)| *generation);
    Ok(newest.map(|(generation, value)| StoredWatermark {
        generation,
        value,
        is_other_copy_damaged,
        is_other_copy_equal,
    }))
}

pub(super) fn decode_copy(block: &[u8]) -> Result<(u64, Watermark)> {
    decode_header(block, |block| {
        decode_envelope(WATERMARK_MAGIC, WATERMARK_NAME, block)
            .or_else(|_| decode_earlier_copy(block))
    })
}

pub(super) struct WatermarkWriter {
    disk: Arc<dyn Disk>,
    /// `None` if the next write must replace the file.
    file: Option<Box<dyn File>>,
    generation: u64,
    value: Option<Watermark>,
    buffer: AlignedBuffer,
}

impl WatermarkWriter {
    /// Continues after `stored`, without modifying the file.
    pub(super) fn open(disk: Arc<dyn Disk>, stored: Option<StoredWatermark>) -> Result<Self> {
        let file = stored.map(|_| disk.open_file(WATERMARK_NAME, OpenMode::Direct)).transpose()?;
        let generation = stored.map_or(0, |stored| stored.generation);
        let value = stored.map(|stored| stored.value);
        Ok(Self { disk, file, generation, value, buffer: AlignedBuffer::default() })
    }

    pub(super) fn get_value(&self) -> Option<Watermark> {
        self.value
    }

    pub(super) fn is_file_replaced(&self) -> Result<bool> {
        super::is_file_replaced(self.file.as_deref(), &*self.disk, WATERMARK_NAME)
    }

    pub(super) fn is_file_reachable(&self) -> bool {
        super::is_file_reachable(self.file.as_deref(), &*self.disk, WATERMARK_NAME)
    }

    /// Makes the next write replace both copies.
    pub(super) fn close_file(&mut self) {
        self.file = None;
    }

    /// Makes `value` the durable watermark. After a failed write, the next one goes to the same block.
    pub(super) fn write_value(&mut self, value: Watermark) -> Result<()> {
        if self.value.is_some_and(|old| old.incarnation != value.incarnation) {
            self.close_file();
        }
        if let Some(file) = &self.file {
            let generation = self.generation.wrapping_add(1);
            let block = self.buffer.get_slice(BLOCK_SIZE);
            encode_copy(block, generation, value);
            file.write_all_at(block, generation % COPY_COUNT as u64 * BLOCK_SIZE as u64)?;
            file.sync().map_err(StorageError::from_sync_error)?;
            self.generation = generation;
        } else {
            self.create_file(value)?;
        }
        self.value = Some(value);
        Ok(())
    }

    /// [`Self::write_value`] for a position that need not advance, where a torn copy would be a loss.
    /// Only on a full disk is it written in place, after `previous`, the position one frame earlier.
    pub(super) fn replace_value(
        &mut self,
        value: Watermark,
        previous: CommitPosition,
    ) -> Result<()> {
        self.close_file();
        match self.write_value(value) {
            Err(error) if error.is_disk_full() => {
                self.disk.sync_directory()?;
                let stored = read_watermark(&*self.disk)?.ok_or(error)?;
                // The copies must stay at most one frame apart.
                if stored.value.position.commit_count < previous.commit_count {
                    self.overwrite_value(stored, Watermark { position: previous, ..value })?;
                    return self.write_value(value);
                }
                self.overwrite_value(stored, value)
            }
            result => result,
        }
    }

    /// Makes `value` durable in place. It overwrites a copy only if the other one is before `value`.
    fn overwrite_value(&mut self, stored: StoredWatermark, value: Watermark) -> Result<()> {
        *self = Self::open(self.disk.clone(), Some(stored))?;
        if stored.value == value {
            if let Some(file) = self.file.as_ref().filter(|_| stored.is_other_copy_equal) {
                return file.sync().map_err(StorageError::from_sync_error);
            }
            // The write repeats the newest generation.
            self.generation = stored.generation.wrapping_sub(1);
        }
        self.write_value(value)
    }

    fn create_file(&mut self, value: Watermark) -> Result<()> {
        let mut contents = [0; COPY_COUNT * BLOCK_SIZE];
        for (generation, block) in (0..).zip(contents.chunks_mut(BLOCK_SIZE)) {
            encode_copy(block, generation, value);
            self.generation = generation;
        }
        replace_file(&*self.disk, WATERMARK_NAME, &contents)?;
        self.file = Some(self.disk.open_file(WATERMARK_NAME, OpenMode::Direct)?);
        Ok(())
    }
}

pub(super) fn encode_copy(block: &mut [u8], generation: u64, value: Watermark) {
    let envelope = encode_envelope(WATERMARK_MAGIC, &(generation, value));
    block[..envelope.len()].copy_from_slice(&envelope);
}
