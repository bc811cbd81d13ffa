//! The checksum and the versioned envelope that all file formats share.
//!
//! An envelope is `magic: [u8; 4]`, `version: u32`, `body length: u32`, a Borsh body, and a
//! checksum of all preceding bytes. Integers are little-endian.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Result, StorageError};

/// The bound on a log payload, a snapshot chunk and an archive payload: an order of magnitude above
/// the largest group commit. It limits the allocation that a corrupt length field can cause.
pub const MAX_PAYLOAD_SIZE: usize = 512 << 20;

/// The search for a flipped bit hashes the bytes once for each bit: about 2 s for a full batch of
/// 80 KB, and a minute at this size.
const MAX_SEARCHED_BYTES: usize = 512 << 10;
/// One sector.
const MAX_HEADER_SIZE: usize = 512;

pub(crate) const LOG_HEADER_MAGIC: Magic = *b"QPLH";
pub(crate) const WATERMARK_MAGIC: Magic = *b"QPWM";
pub(crate) const MANIFEST_MAGIC: Magic = *b"QPBK";

/// Identifies the type of an envelope's body.
pub type Magic = [u8; 4];

/// Returns the version that is written, and the highest that is read.
///
/// Every release reads the log's header and the watermark, or a backup's manifest, before it writes.
/// Their version thus stands for all of a validator's files, and rises with any change to those.
fn get_format_version(magic: Magic) -> u32 {
    match magic {
        LOG_HEADER_MAGIC | WATERMARK_MAGIC | MANIFEST_MAGIC => 4,
        _ => 1,
    }
}

/// Returns the XXH3-64 hash of `bytes`. Passing the previous checksum as `seed` forms a chain.
pub(crate) fn compute_checksum(seed: u64, bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot_with_seed(seed, bytes)
}

/// Returns the length field for `payload`.
pub(crate) fn check_payload_size(payload: &[u8]) -> Result<u32> {
    if payload.len() > MAX_PAYLOAD_SIZE {
        return Err(StorageError::PayloadTooLarge(payload.len()));
    }
    Ok(payload.len() as u32)
}

/// Appends the Borsh encoding of `value` to `output`.
pub(crate) fn append_encoded(output: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(output).expect("writing to a vector cannot fail");
}

/// Returns the contents of a small file that holds `body`, with a version and a checksum.
pub fn encode_envelope(magic: Magic, body: &impl BorshSerialize) -> Vec<u8> {
    let (mut body_bytes, mut bytes) = (Vec::new(), Vec::new());
    append_encoded(&mut body_bytes, body);
    append_encoded(&mut bytes, &(magic, get_format_version(magic), body_bytes));
    bytes.extend(compute_checksum(0, &bytes).to_le_bytes());
    bytes
}

/// Decodes the envelope at the start of `bytes`, which were read from `file`.
pub fn decode_envelope<T: BorshDeserialize>(magic: Magic, file: &str, bytes: &[u8]) -> Result<T> {
    let new_corrupt = || StorageError::new_corrupt(file, 0);
    let mut rest = bytes;
    let (actual_magic, version, body_length) =
        <(Magic, u32, u32)>::deserialize(&mut rest).map_err(|_| new_corrupt())?;
    let (body, rest) = rest.split_at_checked(body_length as usize).ok_or_else(new_corrupt)?;
    let checksum = compute_checksum(0, &bytes[..bytes.len() - rest.len()]);
    if actual_magic != magic || !rest.starts_with(&checksum.to_le_bytes()) {
        return Err(new_corrupt());
    }
    let expected = get_format_version(magic);
    if !(1..=expected).contains(&version) {
        let file = file.to_owned();
        return Err(StorageError::UnsupportedVersion { file, expected, actual: version });
    }
    borsh::from_slice(body).map_err(|_| new_corrupt())
}

/// Flips the one bit of `bytes` after which `is_intact` holds, and returns the index of its byte.
/// With a 64-bit checksum, the chance of a false match is below 2^-42.
pub(crate) fn correct_flipped_bit(
    bytes: &mut [u8],
    mut is_intact: impl FnMut(&[u8]) -> bool,
) -> Option<usize> {
    let bit_count = if bytes.len() <= MAX_SEARCHED_BYTES { 8 * bytes.len() } else { 0 };
    for bit in 0..bit_count {
        let (index, mask) = (bit / 8, 1 << (bit % 8));
        bytes[index] ^= mask;
        if is_intact(bytes) {
            return Some(index);
        }
        bytes[index] ^= mask;
    }
    None
}

/// Applies `decode` to the envelope at the start of `bytes`, and tolerates one flipped bit.
pub(crate) fn decode_header<T>(bytes: &[u8], decode: impl Fn(&[u8]) -> Result<T>) -> Result<T> {
    let mut header = bytes[..bytes.len().min(MAX_HEADER_SIZE)].to_vec();
    let is_intact = |bytes: &[u8]| !decode(bytes).is_err_and(|error| error.is_data_loss());
    if !is_intact(&header) {
        correct_flipped_bit(&mut header, is_intact);
    }
    decode(&header)
}

/// Returns the file name `prefix` + `number`, padded so that names sort numerically.
pub(crate) fn format_numbered_name(prefix: &str, number: u64) -> String {
    format!("{prefix}{number:012}")
}

/// The inverse of [`format_numbered_name`].
pub(crate) fn parse_numbered_name(prefix: &str, name: &str) -> Option<u64> {
    let number = name.strip_prefix(prefix)?.parse().ok()?;
    (format_numbered_name(prefix, number) == name).then_some(number)
}
