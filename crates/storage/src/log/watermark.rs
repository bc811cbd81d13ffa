//! The watermark: the durable log position, stored outside the data directory.
//!
//! The file has two blocks. Generation N overwrites block N mod 2, so a torn write leaves the
//! previous generation intact. Generations order the copies, because a position decreases after a
//! loss of data.

use std::sync::Arc;

use super::CommitPosition;
use crate::disk::{AlignedBuffer, read_file, replace_file};
use crate::format::{Magic, decode_envelope, encode_envelope};
use crate::{BLOCK_SIZE, Disk, File, OpenMode, Result};

/// The name of the watermark's file, in the directory of the key.
pub const WATERMARK_NAME: &str = "watermark";
const MAGIC: Magic = *b"QPWM";
const COPY_COUNT: usize = 2;

/// The newest intact copy in the file.
#[derive(Clone, Copy)]
pub(super) struct StoredWatermark {
    generation: u64,
    pub(super) position: CommitPosition,
    pub(super) is_other_copy_damaged: bool,
}

/// Returns `None` if the file is missing or has no intact copy.
pub(super) fn read_watermark(disk: &dyn Disk) -> Result<Option<StoredWatermark>> {
    let contents = read_file(disk, WATERMARK_NAME)?.unwrap_or_default();
    let mut copies: Vec<(u64, CommitPosition)> = Vec::new();
    for block in contents.chunks(BLOCK_SIZE).take(COPY_COUNT) {
        match decode_envelope(MAGIC, WATERMARK_NAME, block) {
            Err(error) if error.is_data_loss() => {}
            result => copies.push(result?),
        }
    }
    let is_other_copy_damaged = copies.len() < COPY_COUNT;
    let newest = copies.into_iter().max_by_key(|(generation, _)| *generation);
    Ok(newest.map(|(generation, position)| StoredWatermark {
        generation,
        position,
        is_other_copy_damaged,
    }))
}

pub(super) struct WatermarkWriter {
    disk: Arc<dyn Disk>,
    /// `None` until the file has an intact copy.
    file: Option<Box<dyn File>>,
    generation: u64,
    buffer: AlignedBuffer,
}

impl WatermarkWriter {
    /// Continues after `stored`, without modifying the file.
    pub(super) fn open(disk: Arc<dyn Disk>, stored: Option<StoredWatermark>) -> Result<Self> {
        let file = stored.map(|_| disk.open_file(WATERMARK_NAME, OpenMode::Direct)).transpose()?;
        let generation = stored.map_or(COPY_COUNT as u64 - 1, |stored| stored.generation);
        Ok(Self { disk, file, generation, buffer: AlignedBuffer::default() })
    }

    /// Makes `position` the durable watermark.
    pub(super) fn write_position(&mut self, position: CommitPosition) -> Result<()> {
        let Some(file) = &self.file else { return self.create_file(position) };
        self.generation = self.generation.wrapping_add(1);
        let block = self.buffer.get_slice(BLOCK_SIZE);
        encode_copy(block, self.generation, position);
        file.write_all_at(block, self.generation % COPY_COUNT as u64 * BLOCK_SIZE as u64)?;
        Ok(file.sync()?)
    }

    fn create_file(&mut self, position: CommitPosition) -> Result<()> {
        let mut contents = [0; COPY_COUNT * BLOCK_SIZE];
        for (generation, block) in (0..).zip(contents.chunks_mut(BLOCK_SIZE)) {
            encode_copy(block, generation, position);
        }
        replace_file(&*self.disk, WATERMARK_NAME, &contents)?;
        self.file = Some(self.disk.open_file(WATERMARK_NAME, OpenMode::Direct)?);
        Ok(())
    }
}

fn encode_copy(block: &mut [u8], generation: u64, position: CommitPosition) {
    let envelope = encode_envelope(MAGIC, &(generation, position));
    block[..envelope.len()].copy_from_slice(&envelope);
}
