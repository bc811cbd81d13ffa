//! Reads and repairs around blocks that the device cannot read.

use std::io;

use super::{BLOCK_SIZE, File};

pub(crate) fn is_unreadable(read_error: &io::Error) -> bool {
    read_error.kind() == io::ErrorKind::InvalidData
}

/// [`File::read_exact_at`], with zeros for each unreadable block whose offset `is_zeroed` accepts.
pub(crate) fn read_with_zeroed_blocks(
    file: &dyn File,
    buffer: &mut [u8],
    offset: u64,
    is_zeroed: impl Fn(u64) -> bool,
) -> io::Result<()> {
    match file.read_exact_at(buffer, offset) {
        Err(error) if is_unreadable(&error) => {}
        result => return result,
    }
    for block_offset in iter_block_offsets(offset, buffer.len()) {
        let start = block_offset.max(offset);
        let end = buffer.len().min((block_offset + BLOCK_SIZE as u64 - offset) as usize);
        let part = &mut buffer[(start - offset) as usize..end];
        match file.read_exact_at(part, start) {
            Err(error) if is_unreadable(&error) && is_zeroed(block_offset) => part.fill(0),
            result => result?,
        }
    }
    Ok(())
}

/// Durably writes `bytes` at `offset`. A part of an unreadable block cannot be written, so the rest
/// of such a block becomes zeros, even beyond the end of the file.
pub fn overwrite_damaged_bytes(file: &dyn File, bytes: &[u8], offset: u64) -> io::Result<()> {
    if file.write_all_at(bytes, offset).is_err() {
        for block_offset in iter_block_offsets(offset, bytes.len()) {
            if file.read_exact_at(&mut [0], block_offset).is_err_and(|error| is_unreadable(&error))
            {
                file.write_all_at(&[0; BLOCK_SIZE], block_offset)?;
            }
        }
        file.write_all_at(bytes, offset)?;
    }
    file.sync()
}

fn iter_block_offsets(offset: u64, length: usize) -> impl Iterator<Item = u64> {
    (offset - offset % BLOCK_SIZE as u64..offset + length as u64).step_by(BLOCK_SIZE)
}
