//! The canonical encoding: Borsh, plus minimal LEB128 integers where bytes per transfer matter.
//!
//! Each value has exactly one encoding, and decoding rejects trailing bytes. The exception is
//! [`VoteList`](crate::VoteList), whose expanded form stays readable.

use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ArchivePosition, LockPosition, LogPosition, Sequence,
    limits::{MAX_ARCHIVE_LENGTH, MAX_LIST_LENGTH, MAX_VALIDATORS},
};

/// Bytes that are not the canonical encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(String);

impl From<Error> for DecodeError {
    fn from(error: Error) -> Self {
        Self(error.to_string())
    }
}

/// Returns the encoding of `value`.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(get_encoded_length(value));
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value` to `bytes`.
pub fn encode_into(value: &(impl BorshSerialize + ?Sized), bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("writing to a vector cannot fail");
}

/// Returns the length of the encoding of `value`.
pub fn get_encoded_length(value: &(impl BorshSerialize + ?Sized)) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}

/// Decodes a value that spans all of `bytes`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> std::result::Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
}

/// Builds the error that a decoder returns for a violated rule.
#[cold]
pub fn build_decode_error(reason: impl ToString) -> Error {
    Error::new(ErrorKind::InvalidData, reason.to_string())
}

/// Writes an unsigned LEB128 integer.
#[inline]
pub fn write_varint(value: &(impl Copy + Into<u64>), writer: &mut impl Write) -> Result<()> {
    let mut value: u64 = (*value).into();
    while value >= 0x80 {
        writer.write_all(&[value as u8 | 0x80])?;
        value >>= 7;
    }
    writer.write_all(&[value as u8])
}

/// Reads an unsigned LEB128 integer, and rejects one that is padded or does not fit in `T`.
#[inline]
pub fn read_varint<T: TryFrom<u64>>(reader: &mut impl Read) -> Result<T> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let mut byte = [0];
        reader.read_exact(&mut byte)?;
        let [byte] = byte;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            if (byte == 0 && shift > 0) || (shift == 63 && byte > 1) {
                break;
            }
            return T::try_from(value)
                .map_err(|_| build_decode_error(format!("varint {value} is too large")));
        }
    }
    Err(build_decode_error("varint is padded or longer than 64 bits"))
}

/// Writes a sequence as a varint.
#[inline]
pub(crate) fn write_sequence(sequence: &Sequence, writer: &mut impl Write) -> Result<()> {
    write_varint(&sequence.0, writer)
}

#[inline]
pub(crate) fn read_sequence(reader: &mut impl Read) -> Result<Sequence> {
    read_varint(reader).map(Sequence)
}

/// Writes a log position as a varint.
pub(crate) fn write_log_position(position: &LogPosition, writer: &mut impl Write) -> Result<()> {
    write_varint(&position.0, writer)
}

pub(crate) fn read_log_position(reader: &mut impl Read) -> Result<LogPosition> {
    read_varint(reader).map(LogPosition)
}

/// Reads a record archive's position of at most [`MAX_ARCHIVE_LENGTH`].
pub fn read_position(reader: &mut impl Read) -> Result<ArchivePosition> {
    read_archive_length(reader).map(ArchivePosition)
}

/// Reads a lock archive's position of at most [`MAX_ARCHIVE_LENGTH`].
pub fn read_lock_position(reader: &mut impl Read) -> Result<LockPosition> {
    read_archive_length(reader).map(LockPosition)
}

fn read_archive_length(reader: &mut impl Read) -> Result<u64> {
    match u64::deserialize_reader(reader)? {
        position @ ..=MAX_ARCHIVE_LENGTH => Ok(position),
        position => Err(build_decode_error(format!(
            "archive position {position} exceeds {MAX_ARCHIVE_LENGTH}"
        ))),
    }
}

/// Reads a list of at most [`MAX_LIST_LENGTH`] items.
pub fn read_list<T: BorshDeserialize>(reader: &mut impl Read) -> Result<Vec<T>> {
    read_bounded_list(reader, MAX_LIST_LENGTH)
}

/// Reads a list with at most one item for each validator.
pub fn read_validator_list<T: BorshDeserialize, C: From<Vec<T>>>(
    reader: &mut impl Read,
) -> Result<C> {
    read_bounded_list(reader, MAX_VALIDATORS).map(C::from)
}

/// Reads the item count of a list, which is at most `limit`.
pub(crate) fn read_list_length(reader: &mut impl Read, limit: usize) -> Result<usize> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > limit {
        return Err(build_decode_error(format!("list has {length} items, the limit is {limit}")));
    }
    Ok(length)
}

pub(crate) fn read_bounded_list<T: BorshDeserialize>(
    reader: &mut impl Read,
    limit: usize,
) -> Result<Vec<T>> {
    let length = read_list_length(reader, limit)?;
    let mut items = Vec::with_capacity(length);
    for _ in 0..length {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items)
}
