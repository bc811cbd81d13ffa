//! Stores the entries that concern the whole network, such as the issuer's orders.

use quorumpay_protocol::{EntryError, NetworkEntry, NetworkEntryTable};

use crate::{format::LogEntry, ledger::Ledger};

impl Ledger {
    pub fn get_network_entries(&self) -> &NetworkEntryTable {
        &self.local.network_entries
    }

    /// Gives the committee the stored key changes, and stores those that it has from elsewhere, such as the
    /// network file. A view may name any key of the committee, so a restart must know them all.
    pub fn merge_key_changes(&mut self) -> Result<(), EntryError> {
        let committee = self.network.get_committee();
        for (_, entry) in self.local.network_entries.iter_entries(0) {
            if let NetworkEntry::KeyChange(change) = entry {
                committee.add_key_change(&change)?;
            }
        }
        let changes = committee.list_key_changes();
        self.adopt_network_entries(changes.into_iter().map(NetworkEntry::KeyChange))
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
