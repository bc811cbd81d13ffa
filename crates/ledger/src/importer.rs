//! Restores the truncated addresses of records that another validator has exported, on any thread.

use std::collections::HashMap;

use quorumpay_protocol::{
    Address, KeyPrefix, Record, Transfer, codec::DecodeError, compact::CompactRecord,
};

use crate::{prepared::PreparedTransfers, replicated::ResolvedAccounts, table::AccountFinder};

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The import may succeed once earlier records are applied.
    #[error("no account has one of the record's address prefixes")]
    UnknownPrefix,
}

/// Imports consecutive records, of which a later one may use an account that an earlier one opens.
#[derive(Default)]
pub struct RecordImporter {
    /// The full addresses of the records so far that had no account.
    new_addresses: HashMap<KeyPrefix, Address>,
}

impl RecordImporter {
    /// It verifies nothing: a wrongly resolved prefix gives a record whose votes do not certify it.
    pub fn import_record(
        &mut self,
        finder: &AccountFinder,
        compact: &CompactRecord,
    ) -> Result<(Record, PreparedTransfers), ImportError> {
        let (mut record, is_truncated) = compact.decode()?;
        let view = finder.get_view();
        let resolved =
            ResolvedAccounts::from_truncated(view, iter_addresses(&mut record), &is_truncated);
        let entries = iter_addresses(&mut record).zip(is_truncated).zip(&resolved.0);
        let mut is_restored = true;
        for ((address, is_truncated), _) in entries.filter(|(_, account)| account.is_none()) {
            if !is_truncated {
                self.new_addresses.insert(*address.get_key_prefix(), *address);
            } else if let Some(opened) = self.new_addresses.get(address.get_key_prefix()) {
                *address = *opened;
            } else {
                is_restored = false;
            }
        }
        if !is_restored {
            return Err(ImportError::UnknownPrefix);
        }
        let prepared =
            PreparedTransfers::from_resolved(view, record.transfers.iter(), resolved, |_, _| {});
        Ok((record, prepared))
    }
}

fn iter_addresses(record: &mut Record) -> impl Iterator<Item = &mut Address> {
    record.transfers.iter_mut().flat_map(Transfer::iter_addresses_mut)
}
