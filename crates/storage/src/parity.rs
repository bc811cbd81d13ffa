//! A trailer from which any one block of an immutable file can be rebuilt.
//!
//! The trailer has [`BLOCK_SIZE`] bytes, and makes the XOR of the file's blocks zero. After damage
//! within one block, that XOR is the error pattern. The file's own checksums identify the block.

use std::{io, sync::Arc};

use crate::disk::{SYNC_STEP_SIZE, read_with_zeroed_blocks};
use crate::{BLOCK_SIZE, File};

/// The XOR of a file's blocks.
#[derive(Clone)]
pub(crate) struct Parity(Box<[u8; BLOCK_SIZE]>);

impl Parity {
    pub fn new() -> Self {
        Self(Box::new([0; BLOCK_SIZE]))
    }

    /// An unreadable block counts as zeros.
    pub fn from_file(file: &dyn File) -> io::Result<Self> {
        let (mut parity, length) = (Self::new(), file.get_length()?);
        for offset in (0..length).step_by(SYNC_STEP_SIZE) {
            let mut bytes = vec![0; (length - offset).min(SYNC_STEP_SIZE as u64) as usize];
            read_with_zeroed_blocks(file, &mut bytes, offset, |_| true)?;
            parity.add_bytes(&bytes, offset);
        }
        Ok(parity)
    }

    /// Includes the `bytes` at `offset` of the file.
    pub fn add_bytes(&mut self, bytes: &[u8], offset: u64) {
        let start = offset as usize % BLOCK_SIZE;
        let (head, blocks) = bytes.split_at(bytes.len().min(BLOCK_SIZE - start));
        xor_bytes(&mut self.0[start..], head);
        blocks.chunks(BLOCK_SIZE).for_each(|block| xor_bytes(&mut *self.0, block));
    }

    /// Returns the trailer that follows the `file_length` included bytes.
    pub fn build_trailer(&self, file_length: u64) -> Vec<u8> {
        let (tail, head) = self.0.split_at(file_length as usize % BLOCK_SIZE);
        [head, tail].concat()
    }
}

fn xor_bytes(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

/// A view of `file` in which reads of the block at `block_offset` are XORed with `error_pattern`.
#[derive(Clone)]
pub(crate) struct CorrectedFile {
    pub file: Arc<dyn File>,
    pub error_pattern: Parity,
    pub block_offset: u64,
}

impl CorrectedFile {
    /// Durably writes the corrected block. A torn write leaves damage in that block only.
    pub fn write_correction(self) -> io::Result<()> {
        let length = (self.get_length()? - self.block_offset).min(BLOCK_SIZE as u64);
        let mut block = vec![0; length as usize];
        self.read_exact_at(&mut block, self.block_offset)?;
        self.write_all_at(&block, self.block_offset)?;
        self.sync()
    }
}

impl File for CorrectedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        read_with_zeroed_blocks(&*self.file, buffer, offset, |block| block == self.block_offset)?;
        let start = offset.max(self.block_offset);
        if let Some(target) = buffer.get_mut((start - offset) as usize..)
            && let Some(source) = self.error_pattern.0.get((start - self.block_offset) as usize..)
        {
            xor_bytes(target, source);
        }
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn get_id(&self) -> io::Result<(u64, u64)> {
        self.file.get_id()
    }

    fn get_link_count(&self) -> io::Result<u64> {
        self.file.get_link_count()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }
}
