//! A set of numbers that is stored as its ranges.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;

pub type NumberSet = rangemap::RangeSet<u64>;

/// Writes the ranges without their count, so `set` must be the last field of its value.
pub fn write_ranges(set: &NumberSet, writer: &mut impl io::Write) -> io::Result<()> {
    set.iter().try_for_each(|range| range.serialize(writer))
}

/// Reads ranges up to the end of the value.
pub fn read_ranges(reader: &mut impl io::Read) -> io::Result<NumberSet> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    let read_range = |bytes| match <(u64, u64)>::try_from_slice(bytes)? {
        (start, end) if start < end => Ok(start..end),
        (start, end) => Err(io::Error::other(format!("the range {start}..{end} is empty"))),
    };
    bytes.chunks(2 * size_of::<u64>()).map(read_range).try_collect()
}
