//! The position of a payment in one indexer's history.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::limits::{MAX_BATCH_TRANSFERS, MAX_OUTPUTS};

const INDEX_BITS: u32 = 12;
const INDEX_MASK: u64 = (1 << INDEX_BITS) - 1;
const _: () = assert!(MAX_BATCH_TRANSFERS <= 1 << INDEX_BITS && MAX_OUTPUTS <= 1 << INDEX_BITS);

/// A record's number in the log, a transfer's index in that record, and an output's index in that
/// transfer, from the high bits to the low. The 40 bits of the number last 17 years at 2,000
/// records per second.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Position(pub u64);

impl Position {
    pub fn new(record_number: u64, transfer_index: usize, output_index: usize) -> Self {
        let transfer = record_number * (1 << INDEX_BITS) + transfer_index as u64;
        Self(transfer * (1 << INDEX_BITS) + output_index as u64)
    }

    pub fn get_record_number(self) -> u64 {
        self.0 >> (2 * INDEX_BITS)
    }

    /// Returns the number of records that have a position before this one.
    pub fn count_preceding_records(self) -> u64 {
        self.0.div_ceil(1 << (2 * INDEX_BITS))
    }

    pub fn get_transfer_index(self) -> usize {
        ((self.0 >> INDEX_BITS) & INDEX_MASK) as usize
    }

    pub fn get_output_index(self) -> usize {
        (self.0 & INDEX_MASK) as usize
    }

    /// Returns both indexes as a number that is small for a transfer's first output.
    pub fn pack_indexes(self) -> u64 {
        ((self.get_output_index() << INDEX_BITS) | self.get_transfer_index()) as u64
    }

    pub fn unpack_indexes(record_number: u64, packed: u64) -> Self {
        Self::new(record_number, (packed & INDEX_MASK) as usize, (packed >> INDEX_BITS) as usize)
    }

    /// Returns the position of another output of the same transfer.
    pub fn with_output(self, output_index: usize) -> Self {
        Self::new(self.get_record_number(), self.get_transfer_index(), output_index)
    }
}
