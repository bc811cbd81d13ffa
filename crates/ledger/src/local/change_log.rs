//! The changes that have yet to reach the disk, and the ends of the log and of both archives.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    ChainHash, Hash, LockPosition, LogPosition, RecordId, SignedTransfer, TransferId, codec,
    recovery::ArchiveCursor,
};

use crate::{
    format::{FORMAT_VERSION, LogEntry, strip_version},
    lock_entry::LockEntryFormat,
    replicated::AccountStore,
};

/// The payload of about 8,000 payments.
const MAX_RESERVED_LOG_BYTES: usize = 1 << 20;

/// An entry of the record archive or of the lock archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveEntry {
    /// The record id, or the id of the locked transfer.
    pub id: Hash,
    /// The chain hash up to and including this entry.
    pub chain: Hash,
    pub payload: Vec<u8>,
}

/// What must reach the disk. Only `log` needs a sync: its replay produces the rest again.
#[derive(Debug, Default)]
pub struct Changes {
    /// One payload for the write-ahead log, or nothing.
    pub log: Vec<u8>,
    pub records: Vec<ArchiveEntry>,
    pub locks: Vec<ArchiveEntry>,
}

impl Changes {
    /// Returns the number of `records` that the replay of the log payload `log` produces.
    pub fn count_records(log: &[u8]) -> u64 {
        let (mut bytes, mut count) = (strip_version(log).unwrap_or_default(), 0);
        while let Ok(entry) = LogEntry::deserialize(&mut bytes) {
            count += u64::from(matches!(entry, LogEntry::Apply { .. }));
        }
        count
    }

    pub fn is_empty(&self) -> bool {
        self.log.is_empty() && self.records.is_empty() && self.locks.is_empty()
    }
}

/// A position in the lock archive.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct LockArchiveCursor {
    #[borsh(deserialize_with = "codec::read_lock_position")]
    pub position: LockPosition,
    /// The chain hash of the transfer ids before `position`.
    pub chain: ChainHash,
}

/// The part of a [`ChangeLog`] that a snapshot stores.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct EndPositions {
    log_position: LogPosition,
    record_archive: ArchiveCursor,
    lock_archive: LockArchiveCursor,
}

/// Collects [`Changes`]. Its positions include the changes that are not durable yet.
#[derive(Default)]
pub struct ChangeLog {
    changes: Changes,
    /// The transfers of `changes.locks`, whose payloads are empty until they are taken.
    archived_transfers: Vec<SignedTransfer>,
    ends: EndPositions,
}

impl ChangeLog {
    /// Returns the number of lock and expiry entries in the log, which each vote signs.
    ///
    /// Only a vote or a recovery advances it. Any entry that others can cause before the start-up check
    /// would let a rolled-back log overtake the votes that it has lost.
    pub fn get_position(&self) -> LogPosition {
        self.ends.log_position
    }

    /// Returns the end of the record archive.
    pub fn get_archive_cursor(&self) -> ArchiveCursor {
        self.ends.record_archive
    }

    /// Returns the end of the lock archive. Its entries after a snapshot may differ after a restart.
    pub fn get_lock_archive_cursor(&self) -> LockArchiveCursor {
        self.ends.lock_archive
    }

    /// Returns what has changed since the last [`crate::Ledger::take_changes`].
    pub fn get_changes(&self) -> &Changes {
        &self.changes
    }

    pub(crate) fn from_end_positions(ends: EndPositions) -> Self {
        Self { ends, ..Self::default() }
    }

    pub(crate) fn get_end_positions(&self) -> EndPositions {
        self.ends
    }

    pub(crate) fn take_changes(&mut self, accounts: &AccountStore) -> Changes {
        if !self.archived_transfers.is_empty() {
            let transfers = std::mem::take(&mut self.archived_transfers);
            let payloads =
                LockEntryFormat::Compact.encode_payloads(&accounts.create_finder(), &transfers);
            self.changes
                .locks
                .iter_mut()
                .zip(payloads)
                .for_each(|(entry, payload)| entry.payload = payload);
        }
        // The next payload is about as long, and growing it would copy it twice on average.
        let log = Vec::with_capacity((self.changes.log.len() / 2 * 3).min(MAX_RESERVED_LOG_BYTES));
        std::mem::replace(&mut self.changes, Changes { log, ..Changes::default() })
    }

    pub(crate) fn append_entry(&mut self, entry: &LogEntry) {
        if self.changes.log.is_empty() {
            self.changes.log.push(FORMAT_VERSION);
        }
        codec::encode_into(entry, &mut self.changes.log);
        self.advance_position(entry);
    }

    /// Moves the log position past `entry`, which was appended or replayed.
    pub(crate) fn advance_position(&mut self, entry: &LogEntry) {
        if let LogEntry::Lock(_) | LogEntry::Expiries(_) | LogEntry::CountedNetworkEntry(_) = entry
        {
            self.ends.log_position += 1;
        }
    }

    pub(crate) fn archive_record(&mut self, id: RecordId, payload: Vec<u8>) {
        let archive = &mut self.ends.record_archive;
        archive.advance(&id);
        self.changes.records.push(ArchiveEntry { id: id.0, chain: archive.chain.0, payload });
    }

    /// Appends `transfer` to the lock archive, and returns its position there.
    pub(crate) fn archive_transfer(
        &mut self,
        id: TransferId,
        transfer: &SignedTransfer,
    ) -> LockPosition {
        let LockArchiveCursor { position, chain } = self.ends.lock_archive;
        let (id, chain) = LockEntryFormat::Compact.link_entry(chain, id);
        self.ends.lock_archive =
            LockArchiveCursor { position: position + 1, chain: ChainHash(chain) };
        self.changes.locks.push(ArchiveEntry { id, chain, payload: Vec::new() });
        self.archived_transfers.push(transfer.clone());
        position
    }
}
