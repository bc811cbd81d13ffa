//! The compact form of transfers: account indexes instead of addresses, about 19 bytes each.
//!
//! ```text
//! transfer = account varint(sequence) varint(shape) [nonce | seed] { account amount memo }
//! account  = varint(index + 1) | 0x00 address
//! ```
//!
//! The shape is `kind * 8192 + output count`, so each transfer states its kind, and kind 0 has the bytes
//! of format version 1. The usual shape, kind 1 with one output, is written as 0 to save a byte.
//!
//! A validator's log and archive use its own indexes. On the wire the only index is 0, which
//! stands for the next [`KeyPrefix`](crate::KeyPrefix) of a list after the transfers.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Address, Amount, Hash, IndexSet, KEY_PREFIX_BYTES, Memo, Output, Outputs, Randomness, Record,
    Slot, SlotOperation, Transfer, TransferHeader, TransferKind, VoteList,
    batch::check_output_total,
    codec::{
        self, DecodeError, build_decode_error, encode_into, read_list, read_sequence, read_varint,
        write_varint,
    },
    transfer_kind::PAYMENT_SHAPE,
};

/// An account's position in a validator's table. The genesis accounts come first, in the order of
/// the genesis file. Validators number the later accounts differently.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct AccountIndex(
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")] pub u32,
);

/// For each transfer of a list, the sender's index and then each recipient's. `None` stands for an
/// account that is written as its address.
pub type AccountIndexes = Vec<Option<AccountIndex>>;

/// What precedes the transfers of a compact record.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RecordHeader {
    pub leaf_count: u16,
    pub indexes: IndexSet,
    #[borsh(deserialize_with = "read_list")]
    pub cover: Vec<Hash>,
    pub votes: VoteList,
}

/// A [`RecordHeader`], one compact transfer for each of its indexes, and the prefix of each truncated
/// address. A relay forwards it without decoding it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactRecord(pub Vec<u8>);

impl CompactRecord {
    /// Reads the number of the batch's leaves from the start of `bytes`, and ignores the rest.
    pub fn read_leaf_count(mut bytes: &[u8]) -> Option<u16> {
        u16::deserialize(&mut bytes).ok().map(crate::count_leaves)
    }

    /// The inverse of [`Record::encode_compact`]. A truncated address is its prefix followed by zeros.
    pub fn decode(&self) -> Result<(Record, Vec<bool>), DecodeError> {
        let mut bytes = &self.0[..];
        let (mut record, accounts) = read_record(&mut bytes, 1)?;
        let is_truncated: Vec<bool> = accounts.iter().map(Option::is_some).collect();
        let addresses = record.transfers.iter_mut().flat_map(Transfer::iter_addresses_mut);
        for (address, _) in addresses.zip(&is_truncated).filter(|(_, flag)| **flag) {
            io::Read::read_exact(&mut bytes, &mut address.0[..KEY_PREFIX_BYTES])?;
        }
        check_end(bytes).map(|()| (record, is_truncated))
    }
}

impl Record {
    /// `is_truncated` has a flag for each transfer's sender and then each recipient. Addresses beyond its
    /// end are written in full.
    pub fn encode_compact(&self, is_truncated: &[bool]) -> CompactRecord {
        let mut bytes = codec::encode(&(self.leaf_count, &self.indexes, &self.cover, &self.votes));
        let mut accounts = is_truncated.iter().map(|flag| flag.then_some(AccountIndex(0)));
        for transfer in &self.transfers {
            push_transfer(transfer, &mut accounts, &mut bytes);
        }
        let addresses = self.transfers.iter().flat_map(Transfer::iter_addresses);
        for (address, _) in addresses.zip(is_truncated).filter(|(_, flag)| **flag) {
            bytes.extend_from_slice(address.get_key_prefix());
        }
        CompactRecord(bytes)
    }

    /// Decodes a record of a validator's own archive, whose account indexes are below `account_count`. The
    /// address of each account with an index is left zero.
    pub fn decode_compact(
        mut bytes: &[u8],
        account_count: u32,
    ) -> Result<(Self, AccountIndexes), DecodeError> {
        let decoded = read_record(&mut bytes, account_count)?;
        check_end(bytes).map(|()| decoded)
    }
}

fn read_record(
    bytes: &mut &[u8],
    account_count: u32,
) -> Result<(Record, AccountIndexes), DecodeError> {
    let RecordHeader { leaf_count, indexes, cover, votes } = RecordHeader::deserialize(bytes)?;
    let transfer_count = indexes.len();
    let mut transfers = Vec::with_capacity(transfer_count.min(bytes.len()));
    let mut accounts = Vec::with_capacity(2 * transfers.capacity());
    for _ in 0..transfer_count {
        transfers.push(read_transfer(bytes, account_count, &mut accounts)?);
        check_output_total(accounts.len() - transfers.len())?;
    }
    Ok((Record { leaf_count, indexes, cover, votes, transfers }, accounts))
}

fn check_end(rest: &[u8]) -> Result<(), DecodeError> {
    match rest.len() {
        0 => Ok(()),
        length => Err(build_decode_error(format!("{length} bytes follow the record")).into()),
    }
}

#[inline]
fn push_varint(value: u64, bytes: &mut Vec<u8>) {
    write_varint(&value, bytes).expect("writing to a vector cannot fail");
}

/// Appends `transfer` to `bytes`, and takes the index of each of its addresses from `accounts`.
#[inline]
pub fn push_transfer(
    transfer: &Transfer,
    mut accounts: impl Iterator<Item = Option<AccountIndex>>,
    bytes: &mut Vec<u8>,
) {
    let mut push_account = |address: &Address, bytes: &mut Vec<u8>| match accounts.next().flatten()
    {
        Some(AccountIndex(index)) => push_varint(u64::from(index) + 1, bytes),
        None => encode_into(&(0u8, address), bytes),
    };
    let TransferHeader { kind, slot, output_count } = transfer.get_header();
    let shape = kind.get_shape(output_count);
    push_account(&slot.sender, bytes);
    push_varint(slot.sequence.0, bytes);
    push_varint(if shape == PAYMENT_SHAPE { 0 } else { shape.into() }, bytes);
    kind.write_nonce(bytes).expect("writing to a vector cannot fail");
    let body = match transfer.get_operation() {
        SlotOperation::Payment(body) => body,
        SlotOperation::Cancellation => return,
    };
    if let Some(seed) = body.get_seed() {
        bytes.extend_from_slice(seed);
    }
    for output in body.get_outputs() {
        push_account(&output.recipient, bytes);
        encode_into(&(output.amount, &output.memo), bytes);
    }
}

/// Reads a transfer whose account indexes are below `account_count`, and appends them to `accounts`.
/// The address of each account with an index is left zero.
#[inline]
pub fn read_transfer(
    bytes: &mut &[u8],
    account_count: u32,
    accounts: &mut AccountIndexes,
) -> io::Result<Transfer> {
    let sender = read_account(bytes, account_count, accounts)?;
    let sequence = read_sequence(bytes)?;
    let (randomness, output_count) = read_shape(bytes)?;
    let mut outputs = Outputs::new();
    for _ in 0..output_count {
        let recipient = read_account(bytes, account_count, accounts)?;
        let (amount, memo) = (Amount::deserialize(bytes)?, Memo::deserialize(bytes)?);
        outputs.push(Output { recipient: Address(*recipient), amount, memo });
    }
    let slot = Slot { sender: Address(*sender), sequence };
    Transfer::from_certified_parts(slot, outputs, randomness).map_err(build_decode_error)
}

/// Consumes a transfer like [`read_transfer`] without building it, and returns its slot.
#[inline]
pub fn skip_transfer(
    bytes: &mut &[u8],
    account_count: u32,
    accounts: &mut AccountIndexes,
) -> io::Result<Slot> {
    let sender = read_account(bytes, account_count, accounts)?;
    let sequence = read_sequence(bytes)?;
    for _ in 0..read_shape(bytes)?.1 {
        read_account(bytes, account_count, accounts)?;
        Amount::deserialize(bytes)?;
        let memo_length = u8::deserialize(bytes)?;
        bytes.split_off(..usize::from(memo_length)).ok_or(io::ErrorKind::UnexpectedEof)?;
    }
    Ok(Slot { sender: Address(*sender), sequence })
}

/// Reads the shape and the nonce or seed, and returns the latter with the output count.
#[inline(always)]
fn read_shape(bytes: &mut &[u8]) -> io::Result<(Randomness, u16)> {
    let shape = match read_varint(bytes)? {
        0 => PAYMENT_SHAPE,
        PAYMENT_SHAPE => {
            return Err(build_decode_error("kind 1 with one output needs the shape 0"));
        }
        shape => shape,
    };
    let (kind, output_count) = TransferKind::split_shape(shape, bytes)?;
    Ok((kind.read_randomness(bytes)?, output_count))
}

/// Returns the address by reference, because moving it out of a `Result` stalls store forwarding.
#[inline(always)]
fn read_account<'a>(
    bytes: &mut &'a [u8],
    account_count: u32,
    accounts: &mut AccountIndexes,
) -> io::Result<&'a [u8; 32]> {
    let account = read_varint::<u32>(bytes)?.checked_sub(1);
    accounts.push(account.map(AccountIndex));
    match account {
        None => {
            let address;
            (address, *bytes) = bytes.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
            Ok(address)
        }
        Some(index) if index < account_count => Ok(&[0; 32]),
        Some(index) => Err(build_decode_error(format!(
            "account index {index} is not below the account count {account_count}"
        ))),
    }
}
