//! Converts between the compact form of transfers and their addresses, on any thread.

use quorumpay_protocol::{
    ArchivePosition, BLOCK_LENGTH, Record, RecordBlock, Slot, Transfer,
    compact::{
        AccountIndex, AccountIndexes, CompactRecord, RecordHeader, push_transfer, read_transfer,
        skip_transfer,
    },
};

use crate::{
    error::LoadError,
    format::{encode_record_entry, split_record_entry, strip_version},
    replicated::{AccountStore, ResolvedAccounts},
    table::{AccountFinder, AddressReader, PREFETCH_GROUP_LENGTH, prefetch},
};

/// A little below the size of a payment between two accounts of a large table.
const TYPICAL_TRANSFER_BYTES: usize = 16;

/// Converts records without the ledger. It knows the accounts that existed when it was created, and
/// so covers every archive entry up to then.
pub struct RecordConverter {
    addresses: AddressReader,
    genesis_count: u32,
}

impl RecordConverter {
    pub fn new(accounts: &AccountStore) -> Self {
        Self {
            addresses: accounts.get_table().get_address_reader().clone(),
            genesis_count: accounts.get_genesis_count(),
        }
    }

    /// Returns the `sender` for [`Self::expand_block`], and the result of [`AccountStore::find_last_record`].
    pub fn locate_slot(
        accounts: &AccountStore,
        slot: &Slot,
    ) -> Option<(AccountIndex, ArchivePosition)> {
        accounts.get_table().find(&slot.sender).zip(accounts.find_last_record(slot))
    }

    /// Restores the record that an entry of the record archive holds.
    pub fn expand_record(&self, payload: &[u8]) -> Result<Record, LoadError> {
        Ok(self.decode_record(payload)?.0)
    }

    /// Restores only the block with `slot` from an entry of the record archive, or returns `None` if the record
    /// lacks that slot. `sender` is the index of the slot's account.
    pub fn expand_block(
        &self,
        payload: &[u8],
        slot: &Slot,
        sender: AccountIndex,
    ) -> Result<Option<RecordBlock>, LoadError> {
        let (header, mut bytes) = split_record_entry(payload)?;
        let (account_count, mut accounts) = (self.addresses.len(), Vec::new());
        let (mut block, mut block_bytes, mut found_index) = (0, bytes, None);
        for index in header.indexes.iter() {
            if index / BLOCK_LENGTH != block {
                (block, block_bytes) = (index / BLOCK_LENGTH, bytes);
            }
            accounts.clear();
            let stored = skip_transfer(&mut bytes, account_count, &mut accounts)?;
            if stored.sequence == slot.sequence
                && accounts[0].map_or(stored.sender == slot.sender, |account| account == sender)
            {
                found_index = Some(index);
                break;
            }
        }
        let Some(index) = found_index else { return Ok(None) };
        accounts.clear();
        let mut transfers = (block * BLOCK_LENGTH..(block + 1) * BLOCK_LENGTH)
            .filter(|index| header.indexes.contains(*index))
            .map(|_| read_transfer(&mut block_bytes, account_count, &mut accounts))
            .collect::<Result<Vec<_>, _>>()?;
        restore_addresses(&self.addresses, &mut transfers, &accounts);
        Ok(Some(RecordBlock { header, index, transfers }))
    }

    /// Returns the length of the entry of the record archive with which `bytes` start.
    pub fn measure_record(&self, bytes: &[u8]) -> Result<usize, LoadError> {
        let (header, mut rest) = split_record_entry(bytes)?;
        for _ in 0..header.indexes.len() {
            read_transfer(&mut rest, self.addresses.len(), &mut Vec::new())?;
        }
        Ok(bytes.len() - rest.len())
    }

    /// Converts an entry of the record archive for a [`crate::RecordImporter`]. It truncates the address of
    /// each account that predates the record and has a unique prefix, except in an opened account's first
    /// transfer. That often follows the opening so closely that the importer has not yet applied it.
    pub fn export_record(&self, payload: &[u8]) -> Result<CompactRecord, LoadError> {
        let (record, accounts) = self.decode_record(payload)?;
        let is_unique = |account| !self.addresses.has_ambiguous_prefix(account);
        let mut is_truncated: Vec<_> =
            accounts.iter().map(|account| account.is_some_and(is_unique)).collect();
        let mut sender_offset = 0;
        for transfer in &record.transfers {
            let is_opened =
                accounts[sender_offset].is_some_and(|index| index.0 >= self.genesis_count);
            is_truncated[sender_offset] &= !is_opened || transfer.get_slot().sequence.0 > 0;
            sender_offset += 1 + transfer.count_outputs();
        }
        Ok(record.encode_compact(&is_truncated))
    }

    fn decode_record(&self, payload: &[u8]) -> Result<(Record, AccountIndexes), LoadError> {
        let (mut record, accounts) =
            Record::decode_compact(strip_version(payload)?, self.addresses.len())?;
        restore_addresses(&self.addresses, &mut record.transfers, &accounts);
        Ok((record, accounts))
    }
}

/// Encodes an applied `record` as the payload of an entry of the record archive.
pub fn encode_archived_record(finder: &AccountFinder, record: Record) -> Vec<u8> {
    let addresses = record.transfers.iter().flat_map(Transfer::iter_addresses);
    let accounts = finder.get_view().find_many(addresses.map(|address| (address, false)));
    let Record { leaf_count, indexes, cover, votes, transfers } = record;
    let (mut accounts, mut bytes) = (accounts.into_iter(), Vec::new());
    transfers.iter().for_each(|transfer| push_transfer(transfer, &mut accounts, &mut bytes));
    encode_record_entry(&RecordHeader { leaf_count, indexes, cover, votes }, &bytes)
}

/// Decodes transfers up to the end of `bytes`, and restores their addresses.
pub(crate) fn expand_transfers(
    store: &AccountStore,
    mut bytes: &[u8],
) -> Result<(Vec<Transfer>, ResolvedAccounts), LoadError> {
    let addresses = store.get_table().get_address_reader();
    let mut transfers = Vec::with_capacity(bytes.len() / TYPICAL_TRANSFER_BYTES);
    let mut accounts = Vec::with_capacity(2 * transfers.capacity());
    while !bytes.is_empty() {
        transfers.push(read_transfer(&mut bytes, addresses.len(), &mut accounts)?);
    }
    restore_addresses(addresses, &mut transfers, &accounts);
    Ok((transfers, ResolvedAccounts(accounts)))
}

/// Sets the address of each of `accounts` that has an index. It is a pass of its own, so that the
/// cache misses overlap.
fn restore_addresses(
    addresses: &AddressReader,
    transfers: &mut [Transfer],
    accounts: &[Option<AccountIndex>],
) {
    let mut targets = transfers.iter_mut().flat_map(Transfer::iter_addresses_mut);
    for group in accounts.chunks(PREFETCH_GROUP_LENGTH) {
        prefetch(group.iter().flatten().map(|account| addresses.get_address(*account)));
        for (account, target) in group.iter().zip(&mut targets) {
            if let Some(account) = account {
                *target = *addresses.get_address(*account);
            }
        }
    }
}
