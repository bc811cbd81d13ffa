//! The stored form of transfers: local account indexes instead of addresses, about 15 bytes each.
//!
//! ```text
//! transfer = account varint(sequence) varint(output count) { account amount memo }
//! account  = varint(index + 1) | 0x00 address      an address only if the account was unknown
//! ```

use borsh::BorshDeserialize;
use quorumpay_protocol::{
    Address, Amount, Memo, Output, Outputs, Slot, Transfer,
    codec::{encode_into, read_varint, reject, write_varint},
};

use crate::{
    LoadError,
    resolve::{Resolution, ResolvedTransfer},
    table::{Account, AccountIndex, AccountTable},
};

fn push_varint(value: u64, bytes: &mut Vec<u8>) {
    write_varint(&value, bytes).expect("writing to a vector cannot fail");
}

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
    bytes: &[u8],
) -> Result<(Vec<Transfer>, Resolution), LoadError> {
    // The first pass only collects the indexes, so that their cache misses can overlap.
    let mut resolution = Resolution::default();
    let transfer_count = decode_transfers(bytes, table.len(), drop, |account| {
        resolution.0.push(account);
        Address([0; 32])
    })?;
    let mut addresses = table.read_many(&resolution.0, Account::get_address).into_iter();
    let mut transfers = Vec::with_capacity(transfer_count);
    let get_address = |_| addresses.next().flatten().unwrap_or(Address([0; 32]));
    decode_transfers(bytes, table.len(), |transfer| transfers.push(transfer), get_address)?;
    Ok((transfers, resolution))
}

/// Passes each transfer to `consume` and each account to `get_address`, and returns the count.
fn decode_transfers(
    mut bytes: &[u8],
    account_count: u32,
    mut consume: impl FnMut(Transfer),
    mut get_address: impl FnMut(Option<AccountIndex>) -> Address,
) -> std::io::Result<usize> {
    let mut read_address = |bytes: &mut &[u8]| match read_varint::<u32>(bytes)? {
        0 => {
            get_address(None);
            Address::deserialize(bytes)
        }
        number if number <= account_count => Ok(get_address(Some(AccountIndex(number - 1)))),
        number => Err(reject(format!("account index {} is not in the table", number - 1))),
    };
    let mut count = 0;
    while !bytes.is_empty() {
        let slot = Slot { sender: read_address(&mut bytes)?, sequence: read_varint(&mut bytes)? };
        let mut outputs = Outputs::new();
        for _ in 0..read_varint::<u16>(&mut bytes)? {
            let recipient = read_address(&mut bytes)?;
            let (amount, memo) = <(Amount, Memo)>::deserialize(&mut bytes)?;
            outputs.push(Output { recipient, amount, memo });
        }
        consume(Transfer::new(slot, outputs).map_err(reject)?);
        count += 1;
    }
    Ok(count)
}
