//! Index entries, and their encoding in pages.

use std::io;

use borsh::BorshDeserialize;
use quorumpay_protocol::codec::{read_varint, write_varint};

use crate::store::{Position, blocks::CHECKSUM_BYTES};

pub const PAGE_BYTES: usize = 4096;
/// A tag, a key, a number and a position.
const MAX_ENTRY_BYTES: usize = 1 + 14 + 10 + 10;
/// The bits of a tag beside the kind. A page is padded with zeros, and no tag is zero.
const HAS_HIGH: u8 = 1 << 3;
const HAS_LOW: u8 = 1 << 4;
const HAS_NUMBER: u8 = 1 << 5;
const HAS_POSITION: u8 = 1 << 6;

/// What an entry maps. All kinds share one order, so an account's key is stored once for all its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// The start of a transfer id to the transfer's last output.
    #[default]
    TransferId = 1,
    /// The start of a listed record id to the record.
    RecordId,
    /// A sender and a sequence to the transfer's last output.
    Debit,
    /// A sender and a vote time to the transfer's last output, or a sender's reference to one output.
    DatedDebit,
    /// A recipient to a payment.
    Credit,
    /// A recipient or its reference, and a vote time, to a payment.
    DatedCredit,
}

impl Kind {
    const ALL: [Self; 6] = [
        Self::TransferId,
        Self::RecordId,
        Self::Debit,
        Self::DatedDebit,
        Self::Credit,
        Self::DatedCredit,
    ];

    fn is_dated(self) -> bool {
        matches!(self, Self::DatedDebit | Self::DatedCredit)
    }
}

/// 96 bits of an account's hash, or 48 bits of an id. Packing keeps an entry at 32 bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(Rust, packed(4))]
pub struct Key {
    high: u64,
    low: u32,
}

impl Key {
    /// `digest` is salted with a secret, so only chance can give two accounts one key: 2^-37 among a billion.
    pub fn from_digest(digest: &[u8; 32]) -> Self {
        let (high, low) = <(u64, u32)>::deserialize(&mut &digest[..]).expect("a hash has 32 bytes");
        Self { high, low }
    }

    /// Ids can share a key, so a lookup compares each candidate with the log.
    pub fn from_id(id: &[u8; 32]) -> Self {
        Self { high: Self::from_digest(id).high >> 16, low: 0 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub key: Key,
    pub kind: Kind,
    /// A sequence, a vote time in milliseconds, or 0.
    pub number: u64,
    pub position: Position,
}

/// Encodes ascending entries, each relative to the previous one.
#[derive(Default)]
pub struct PageCodec {
    previous: Entry,
    time_ms: u64,
}

impl PageCodec {
    /// Returns whether `page` may lack room for another entry.
    pub fn is_full(page: &[u8]) -> bool {
        page.len() + MAX_ENTRY_BYTES + CHECKSUM_BYTES > PAGE_BYTES
    }

    pub fn append_entry(&mut self, page: &mut Vec<u8>, entry: Entry) {
        let (previous, tag_index) = (self.previous, page.len());
        page.push(entry.kind as u8);
        let base = if entry.kind.is_dated() { self.time_ms } else { 0 };
        let append_field = |page: &mut Vec<u8>, flag, value: u64| {
            if value != 0 {
                page[tag_index] |= flag;
                write_varint(&value, page).expect("a vector accepts every write");
            }
        };
        append_field(page, HAS_HIGH, entry.key.high.wrapping_sub(previous.key.high));
        if entry.key.low != previous.key.low {
            page[tag_index] |= HAS_LOW;
            page.extend(entry.key.low.to_le_bytes());
        }
        append_field(page, HAS_NUMBER, encode_difference(entry.number, base));
        if entry.position != previous.position {
            page[tag_index] |= HAS_POSITION;
            let numbers = [entry, previous].map(|entry| entry.position.get_record_number());
            for value in [encode_difference(numbers[0], numbers[1]), entry.position.pack_indexes()]
            {
                write_varint(&value, page).expect("a vector accepts every write");
            }
        }
        self.advance(entry);
    }

    /// Decodes the next entry of `page`, or returns `None` at its end.
    pub fn read_entry(&mut self, page: &mut &[u8]) -> io::Result<Option<Entry>> {
        let Some(&tag @ 1..) = page.split_off_first() else { return Ok(None) };
        let kind = Kind::ALL.get(usize::from(tag % HAS_HIGH).wrapping_sub(1));
        let kind = *kind.ok_or(io::ErrorKind::InvalidData)?;
        let read_field =
            |page: &mut &[u8], flag| if tag & flag == 0 { Ok(0) } else { read_varint(page) };
        let Entry { mut key, mut position, .. } = self.previous;
        key.high = key.high.wrapping_add(read_field(page, HAS_HIGH)?);
        if tag & HAS_LOW != 0 {
            key.low = u32::deserialize(page)?;
        }
        let base = if kind.is_dated() { self.time_ms } else { 0 };
        let number = decode_difference(read_field(page, HAS_NUMBER)?, base);
        if tag & HAS_POSITION != 0 {
            let record_number = decode_difference(read_varint(page)?, position.get_record_number());
            position = Position::unpack_indexes(record_number, read_varint(page)?);
        }
        self.advance(Entry { key, kind, number, position });
        Ok(Some(self.previous))
    }

    fn advance(&mut self, entry: Entry) {
        self.previous = entry;
        if entry.kind.is_dated() {
            self.time_ms = entry.number;
        }
    }
}

/// The zigzag encoding of `value - base`.
fn encode_difference(value: u64, base: u64) -> u64 {
    let difference = value.wrapping_sub(base).cast_signed();
    ((difference << 1) ^ (difference >> 63)).cast_unsigned()
}

fn decode_difference(encoded: u64, base: u64) -> u64 {
    base.wrapping_add((encoded >> 1) ^ (encoded & 1).wrapping_neg())
}
