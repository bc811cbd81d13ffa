//! A validator's durable state and the rules that change it, without I/O.
//!
//! Every method that changes the [`Ledger`] also appends to its [`Changes`]. The caller makes those
//! durable before it reveals anything that it has read from the ledger. After a restart, a
//! [`LedgerLoader`] rebuilds the same state from the genesis, the last snapshot and the later log.
//!
//! Each module imports only from the rows above it.
//!
//! | module | job |
//! | --- | --- |
//! | `rules` | the vote rule and the apply rule, as pure functions |
//! | `error`, `batch` | load errors, and a batch with its transfer ids |
//! | `format`, `table` | the log's encoding; the memory layout and hash index of the accounts |
//! | `lock_entry` | the encoding of the lock archive |
//! | `replicated` | state that is equal at validators that have applied the same certificates |
//! | `prepared`, `precheck` | the work on a list of transfers that any thread can do |
//! | `local` | state that depends on what this validator received, and in which order |
//! | `voting`, `applying`, `snapshot`, `converter`, `importer` | operations that span components |
//! | `ledger` | the owner of the components |
//! | `loader` | snapshot loading and log replay |
//! | `cut` | the accounts at a checkpoint |

mod applying;
mod batch;
mod converter;
mod cut;
mod error;
mod expiring;
mod format;
mod importer;
mod installation;
mod ledger;
mod loader;
mod local;
mod lock_entry;
mod log_summary;
mod network_entries;
mod precheck;
mod prepared;
mod proposing;
mod replicated;
mod rules;
mod snapshot;
mod table;
mod voting;

pub use quorumpay_protocol::compact::AccountIndex;

pub use crate::{
    applying::RecordSource,
    batch::HashedBatch,
    converter::{RecordConverter, encode_archived_record},
    cut::{CutError, CutState, RowSorter},
    error::{Inconsistency, LoadError},
    expiring::VerifiedExpiries,
    importer::{ImportError, RecordImporter},
    installation::InstallationPlan,
    ledger::{Counts, Ledger},
    loader::LedgerLoader,
    local::{
        change_log::{ArchiveEntry, ChangeLog, Changes, LockArchiveCursor},
        checkpoints::{CheckpointTable, CoveredPrefix, Installation},
        incarnations::IncarnationTable,
        locks::{
            ArchivedTransfer, LateCredits, ListedExpiry, LockIdentity, LockReader, LockedId,
            MAX_RECENT_LOCK_AGE, RecentLock, SlotEntries, SlotLocation, StoredEntries,
            TransferLocation,
        },
        openings::OpeningAllowance,
    },
    lock_entry::{LockEntryFormat, decode_lock_entry, read_lock_entry, read_lock_sender},
    log_summary::LogSummary,
    precheck::{PrecheckResult, mark_invalid_recipients},
    prepared::PreparedTransfers,
    replicated::{AccountStore, ResolvedAccounts},
    snapshot::count_base_rows,
    table::{AccountFinder, AccountView, SharedAccountFinder, get_loader_count},
};
