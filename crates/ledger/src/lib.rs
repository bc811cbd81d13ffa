//! A validator's durable state and the rules that change it, without I/O.
//!
//! Every method that changes the [`Ledger`] also appends to its [`Changes`]. The caller makes those
//! durable before it reveals anything that it has read from the ledger. After a restart, the
//! genesis, the last snapshot and the later log payloads rebuild the same state.

mod apply;
mod compact;
mod deferred;
mod locks;
mod log;
mod query;
mod resolve;
mod roster;
mod snapshot;
mod table;
mod vote;

use std::{collections::VecDeque, io::Read, sync::Arc};

pub use quorumpay_protocol::compact::AccountIndex;
use quorumpay_protocol::{
    Address, Network, NetworkId, codec::DecodeError, genesis::GenesisError, recovery::ArchiveCursor,
};

pub use crate::{
    apply::RecordSource,
    compact::RecordConverter,
    locks::{Proposal, RecentLock, TransferLocation},
    log::{ArchiveEntry, Changes, decode_lock_entry},
    query::{Counts, SlotLocation},
    resolve::Resolution,
    roster::Roster,
    table::get_loader_count,
    vote::Screening,
};
use crate::{
    deferred::DeferredSet, locks::Locks, log::LoggedLocks, snapshot::SnapshotScan,
    table::AccountTable,
};

/// Why stored bytes do not rebuild a ledger.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("the genesis file or the snapshot lists the address {0:?} twice")]
    RepeatedAddress(Address),
    #[error("stored data has format version {0}, expected {expected}", expected = log::FORMAT_VERSION)]
    UnsupportedVersion(u8),
    #[error(
        "stored data belongs to the network {actual}, but the network file has the id {expected}"
    )]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("stored data is corrupt: {0}")]
    Malformed(#[from] DecodeError),
    #[error("stored data does not fit the state before it: {0}")]
    Inconsistent(&'static str),
}

impl From<std::io::Error> for LoadError {
    fn from(error: std::io::Error) -> Self {
        Self::Malformed(error.into())
    }
}

/// Accounts, locks, deferred transfers and the view of one validator.
pub struct Ledger {
    network: Arc<Network>,
    accounts: AccountTable,
    locks: Locks,
    deferred: DeferredSet,
    /// Whether live records with blocked transfers are declined. It need not be durable.
    is_far_behind: bool,
    roster: Roster,
    archive: ArchiveCursor,
    applied_count: u64,
    /// The number of lock entries in the log, which each vote reports.
    log_position: u64,
    snapshot: Option<SnapshotScan>,
    /// Empty except during a replay.
    replayed_locks: VecDeque<LoggedLocks>,
    changes: Changes,
}

impl Ledger {
    /// Builds the state before the first transfer from the network's genesis file.
    pub fn from_genesis(network: Arc<Network>, genesis: impl Read) -> Result<Self, LoadError> {
        let accounts = AccountTable::from_genesis(genesis, &network.get_file().genesis)?;
        Ok(Self {
            network,
            accounts,
            locks: Locks::default(),
            deferred: DeferredSet::default(),
            is_far_behind: false,
            roster: Roster::default(),
            archive: ArchiveCursor::default(),
            applied_count: 0,
            log_position: 0,
            snapshot: None,
            replayed_locks: VecDeque::new(),
            changes: Changes::default(),
        })
    }

    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Returns the end of the record archive, with the records in [`Self::get_changes`].
    pub fn get_archive_cursor(&self) -> ArchiveCursor {
        self.archive
    }

    /// Returns the end of the lock archive. Its entries after a snapshot may differ after a restart.
    pub fn get_lock_archive_cursor(&self) -> ArchiveCursor {
        self.locks.archive
    }

    /// Returns the number of lock entries in the log.
    pub fn get_log_position(&self) -> u64 {
        self.log_position
    }

    /// Returns what has changed since the last [`Self::take_changes`].
    pub fn get_changes(&self) -> &Changes {
        &self.changes
    }

    pub fn take_changes(&mut self) -> Changes {
        std::mem::take(&mut self.changes)
    }
}
