//! Reads whole inputs of a bounded size.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

/// Reads the file at `path` as [`read_to_limit`] does. It reads nothing of one that is known to be too long.
pub fn read_file(path: &Path, max_bytes: usize) -> io::Result<Vec<u8>> {
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    if file.metadata()?.is_file() {
        check_length(file.metadata()?.len(), max_bytes)?;
    }
    read_to_limit(file, max_bytes, &mut bytes)?;
    Ok(bytes)
}

/// Appends all of `reader` to `bytes`, or fails with [`io::ErrorKind::FileTooLarge`] after
/// `max_bytes + 1` bytes. It ignores the length in the metadata, which a pipe or a device lacks.
pub fn read_to_limit(reader: impl Read, max_bytes: usize, bytes: &mut Vec<u8>) -> io::Result<()> {
    check_length(reader.take(max_bytes as u64 + 1).read_to_end(bytes)? as u64, max_bytes)
}

fn check_length(byte_count: u64, max_bytes: usize) -> io::Result<()> {
    if byte_count > max_bytes as u64 {
        let message = format!("the file exceeds the limit of {max_bytes} bytes");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    Ok(())
}
