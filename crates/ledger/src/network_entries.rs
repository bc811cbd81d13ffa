//! Stores the entries that concern the whole network, such as the issuer's orders.

use quorumpay_protocol::{EntryError, NetworkEntry, NetworkEntryTable};

use crate::{format::LogEntry, ledger::Ledger};

impl Ledger {
    pub fn get_network_entries(&self) -> &NetworkEntryTable {
        &self.local.network_entries
    }

    /// Verifies and stores those of `entries` that have an effect, up to the first invalid one.
    pub fn adopt_network_entries(
        &mut self,
        entries: impl IntoIterator<Item = NetworkEntry>,
    ) -> Result<(), EntryError> {
        for entry in entries {
            if self.local.network_entries.adopt_entry(&self.network, &entry)? {
                self.local.log.append_entry(&LogEntry::NetworkEntry(entry));
            }
        }
        Ok(())
    }
}
