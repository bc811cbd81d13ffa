//! A file of checksummed chunks, which is written once and read in order.
//!
//! It is an envelope, padded to [`HEADER_SIZE`], then chunks of `length: u32`, `checksum: u64` and the
//! bytes, then an end marker and a parity trailer, which releases up to 0.2.0 omit. Checksums are chained
//! from the header's, so reordered chunks are detected.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::{SYNC_STEP_SIZE, try_read_at};
use crate::error::ignore_data_loss;
use crate::format::{
    Magic, append_encoded, check_payload_size, compute_checksum, decode_envelope, encode_envelope,
};
use crate::parity::{CorrectedFile, Parity};
use crate::{BLOCK_SIZE, Disk, File, MAX_PAYLOAD_SIZE, OpenMode, Result, StorageError};

const HEADER_SIZE: usize = 64;
const CHUNK_HEADER_SIZE: usize = 12;
/// The length field of the end marker.
const END_MARKER: u32 = u32::MAX;
/// Marks the length field of the footer, an optional last chunk that the reader returns separately.
const FOOTER_FLAG: u32 = 1 << 31;
/// A repair reads the damaged chunk once for each of its blocks, which takes 10 s at this size.
const MAX_REPAIRED_CHUNK_SIZE: usize = 16 << 20;

fn chain_checksum(previous: u64, length: u32, chunk: &[u8]) -> u64 {
    compute_checksum(previous ^ u64::from(length), chunk)
}

pub(crate) struct ChunkFileWriter {
    /// `None` after a failed write or sync.
    file: Option<Box<dyn File>>,
    file_length: u64,
    buffer: Vec<u8>,
    checksum: u64,
    parity: Parity,
}

impl ChunkFileWriter {
    pub fn create(
        disk: &dyn Disk,
        name: &str,
        magic: Magic,
        header: &impl BorshSerialize,
    ) -> Result<Self> {
        let mut buffer = encode_envelope(magic, header);
        buffer.resize(HEADER_SIZE, 0);
        let file = Some(disk.open_file(name, OpenMode::Create)?);
        Ok(Self {
            file,
            file_length: 0,
            checksum: compute_checksum(0, &buffer),
            buffer,
            parity: Parity::new(),
        })
    }

    /// Blocks while full buffers are synced, so dirty pages never accumulate.
    pub fn append_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        self.append_with_length(check_payload_size(chunk)?, chunk)
    }

    pub fn append_footer(&mut self, footer: &[u8]) -> Result<()> {
        self.append_with_length(check_payload_size(footer)? | FOOTER_FLAG, footer)
    }

    /// Syncs the complete file, and returns the checksum that covers all of its chunks.
    pub fn finish(&mut self) -> Result<u64> {
        let checksum = self.checksum;
        self.append_with_length(END_MARKER, &[])?;
        self.parity.add_bytes(&self.buffer, self.file_length);
        self.buffer.extend(self.parity.build_trailer(self.file_length + self.buffer.len() as u64));
        self.write_buffer()?;
        Ok(checksum)
    }

    pub fn get_length(&self) -> u64 {
        self.file_length
    }

    fn append_with_length(&mut self, length: u32, chunk: &[u8]) -> Result<()> {
        self.checksum = chain_checksum(self.checksum, length, chunk);
        append_encoded(&mut self.buffer, &(length, self.checksum));
        for part in chunk.chunks(SYNC_STEP_SIZE) {
            self.buffer.extend_from_slice(part);
            if self.buffer.len() >= SYNC_STEP_SIZE {
                self.parity.add_bytes(&self.buffer, self.file_length);
                self.write_buffer()?;
            }
        }
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<()> {
        let file = self.file.take().ok_or(StorageError::Poisoned("snapshot writer"))?;
        file.write_all_at(&self.buffer, self.file_length)?;
        file.sync()?;
        self.file = Some(file);
        self.file_length += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}

pub(crate) struct ChunkFileReader {
    pub name: String,
    pub file: Box<dyn File>,
    /// The chunk that was read last.
    pub chunk: Vec<u8>,
    /// Empty until the last chunk has been read.
    pub footer: Vec<u8>,
    /// Covers the chunks that have been read.
    pub checksum: u64,
    offset: u64,
}

impl ChunkFileReader {
    /// Also returns the header of `file`.
    pub fn open<T: BorshDeserialize>(
        name: String,
        file: Box<dyn File>,
        magic: Magic,
    ) -> Result<(Self, T)> {
        let mut bytes = [0; HEADER_SIZE];
        if !try_read_at(&*file, &mut bytes, 0).map_err(StorageError::from_read_error)? {
            return Err(StorageError::new_corrupt(&name, 0));
        }
        let header = decode_envelope(magic, &name, &bytes)?;
        let (offset, checksum) = (HEADER_SIZE as u64, compute_checksum(0, &bytes));
        Ok((Self { name, file, chunk: Vec::new(), footer: Vec::new(), checksum, offset }, header))
    }

    /// Reads the next chunk into `chunk`, or returns false after the last. A damaged or truncated
    /// file gives [`StorageError::Corrupt`].
    pub fn read_chunk(&mut self) -> Result<bool> {
        loop {
            let (length, checksum) = self.read_chunk_header()?;
            let size = if length == END_MARKER { 0 } else { (length & !FOOTER_FLAG) as usize };
            let start = self.offset + CHUNK_HEADER_SIZE as u64;
            let end = start + size as u64;
            if size > MAX_PAYLOAD_SIZE || end > self.file.get_length()? {
                return Err(self.build_corruption_error());
            }
            self.chunk.resize(size, 0);
            self.file
                .read_exact_at(&mut self.chunk, start)
                .map_err(StorageError::from_read_error)?;
            if chain_checksum(self.checksum, length, &self.chunk) != checksum {
                return Err(self.build_corruption_error());
            }
            if length == END_MARKER {
                return Ok(false);
            }
            (self.offset, self.checksum) = (end, checksum);
            if length < FOOTER_FLAG {
                return Ok(true);
            }
            self.footer.clone_from(&self.chunk);
        }
    }

    pub fn verify_remaining_chunks(&mut self) -> Result<()> {
        while self.read_chunk()? {}
        Ok(())
    }

    /// Reads the footer, and of the chunks before it only their headers.
    pub fn skip_chunks(&mut self) -> Result<()> {
        while let (length @ ..FOOTER_FLAG, checksum) = self.read_chunk_header()? {
            self.offset += CHUNK_HEADER_SIZE as u64 + u64::from(length);
            self.checksum = checksum;
        }
        self.read_chunk().map(drop)
    }

    pub fn build_corruption_error(&self) -> StorageError {
        StorageError::new_corrupt(&self.name, self.offset)
    }

    fn read_chunk_header(&self) -> Result<(u32, u64)> {
        let mut header = [0; CHUNK_HEADER_SIZE];
        if !try_read_at(&*self.file, &mut header, self.offset)
            .map_err(StorageError::from_read_error)?
        {
            return Err(self.build_corruption_error());
        }
        Ok(borsh::from_slice(&header)?)
    }
}

/// Rebuilds the one damaged block of the file `name`, whose header is a `T`, and returns whether it did.
/// It writes nothing unless the whole file then passes its checksums.
pub(crate) fn repair_file<T: BorshDeserialize>(
    disk: &dyn Disk,
    name: &str,
    magic: Magic,
) -> Result<bool> {
    let file: Arc<dyn File> = disk.open_file(name, OpenMode::Write)?.into();
    let mut view = CorrectedFile { file, error_pattern: Parity::new(), block_offset: 0 };
    let open_reader = |view: &CorrectedFile| {
        let opened = ChunkFileReader::open::<T>(name.to_owned(), Box::new(view.clone()), magic);
        ignore_data_loss(opened.map(|(reader, _)| reader))
    };
    // A reader stays before the chunk that has failed. `None` stands for a damaged header.
    let mut reader = open_reader(&view)?;
    let mut damaged = 0..1;
    if let Some(reader) = &mut reader {
        if ignore_data_loss(reader.verify_remaining_chunks())?.is_some() {
            return Ok(false);
        }
        let size = Some(reader.chunk.len()).filter(|size| *size <= MAX_REPAIRED_CHUNK_SIZE);
        damaged = reader.offset..reader.offset + (CHUNK_HEADER_SIZE + size.unwrap_or(0)) as u64;
    }
    view.error_pattern = Parity::from_file(&*view.file)?;
    let first_block = damaged.start - damaged.start % BLOCK_SIZE as u64;
    for block_offset in (first_block..damaged.end.min(view.get_length()?)).step_by(BLOCK_SIZE) {
        view.block_offset = block_offset;
        // Most candidates fail at the damaged chunk. Its checksum also depends on the header.
        if let Some(reader) = reader.as_mut().filter(|_| block_offset > 0) {
            reader.file = Box::new(view.clone());
            if ignore_data_loss(reader.read_chunk())?.is_none() {
                continue;
            }
        }
        if let Some(mut whole) = open_reader(&view)?
            && ignore_data_loss(whole.verify_remaining_chunks())?.is_some()
        {
            view.write_correction()?;
            return Ok(true);
        } else if block_offset > 0 {
            break;
        }
    }
    Ok(false)
}
