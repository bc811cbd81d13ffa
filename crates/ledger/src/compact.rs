//! The stored form of transfers: local account indexes instead of addresses, about 15 bytes each.
//!
//! ```text
//! transfer = account varint(sequence) varint(output count) { account amount memo }
//! account  = varint(index + 1) | 0x00 address      an address only if the account was unknown
//! ```

use std::io;

use borsh::BorshDeserialize;
use quorumpay_protocol::{
    Address, Amount, Memo, Output, Outputs, Slot, Transfer,
    codec::{encode_into, read_varint, reject, write_varint},
};

use crate::{
    LoadError,
    resolve::{Resolution, ResolvedTransfer},
    table::{AccountIndex, AccountTable, PREFETCH_GROUP_LENGTH},
};

/// A little below the size of a payment between two accounts of a large table.
const TYPICAL_TRANSFER_BYTES: usize = 12;

#[inline]
fn push_varint(value: u64, bytes: &mut Vec<u8>) {
    write_varint(&value, bytes).expect("writing to a vector cannot fail");
}

#[inline]
fn push_account(account: Option<AccountIndex>, address: &Address, bytes: &mut Vec<u8>) {
    match account {
        Some(AccountIndex(index)) => push_varint(u64::from(index) + 1, bytes),
        None => encode_into(&(0u8, address), bytes),
    }
}

pub(crate) fn push_transfer(resolved: &ResolvedTransfer, bytes: &mut Vec<u8>) {
    let slot = resolved.transfer.get_slot();
    push_account(resolved.sender, &slot.sender, bytes);
    push_varint(slot.sequence, bytes);
    push_varint(resolved.recipients.len() as u64, bytes);
    for (output, account) in resolved.transfer.get_outputs().iter().zip(resolved.recipients) {
        push_account(*account, &output.recipient, bytes);
        encode_into(&(output.amount, &output.memo), bytes);
    }
}

/// Decodes transfers up to the end of `bytes`, and restores their addresses from `table`.
pub(crate) fn expand_transfers(
    table: &AccountTable,
    mut bytes: &[u8],
) -> Result<(Vec<Transfer>, Resolution), LoadError> {
    let mut transfers = Vec::with_capacity(bytes.len() / TYPICAL_TRANSFER_BYTES);
    let mut accounts = Vec::with_capacity(2 * transfers.capacity());
    while !bytes.is_empty() {
        transfers.push(read_transfer(&mut bytes, table.len(), &mut accounts)?);
    }
    // The addresses are read in a pass of their own, so that their cache misses overlap.
    let mut addresses = transfers.iter_mut().flat_map(Transfer::iter_addresses_mut);
    for group in accounts.chunks(PREFETCH_GROUP_LENGTH) {
        table.prefetch(group.iter().flatten().copied());
        for (account, address) in group.iter().zip(&mut addresses) {
            *address = account.map_or(*address, |account| table[account].get_address());
        }
    }
    drop(addresses);
    Ok((transfers, Resolution(accounts)))
}

/// Reads a transfer and appends its accounts to `accounts`. An account's address is left zero.
#[inline]
fn read_transfer(
    bytes: &mut &[u8],
    account_count: u32,
    accounts: &mut Vec<Option<AccountIndex>>,
) -> io::Result<Transfer> {
    let mut read_address = |bytes: &mut &[u8]| {
        let account = read_varint::<u32>(bytes)?.checked_sub(1);
        accounts.push(account.map(AccountIndex));
        match account {
            None => Address::deserialize(bytes),
            Some(index) if index < account_count => Ok(Address([0; 32])),
            Some(index) => Err(reject(format!("account index {index} is not in the table"))),
        }
    };
    let slot = Slot { sender: read_address(bytes)?, sequence: read_varint(bytes)? };
    let mut outputs = Outputs::new();
    for _ in 0..read_varint::<u16>(bytes)? {
        let recipient = read_address(bytes)?;
        let (amount, memo) = <(Amount, Memo)>::deserialize(bytes)?;
        outputs.push(Output { recipient, amount, memo });
    }
    Transfer::new(slot, outputs).map_err(reject)
}
