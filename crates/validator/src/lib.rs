//! The QuorumPay validator. It only listens: it never opens a connection.
//!
//! [`Validator`] is the logic, without I/O. [`LedgerStore`] makes its commits durable, and
//! [`Maintenance`] does the slow disk work beside that. [`run`] gives each of them a thread;
//! the testkit calls them in turn.

mod admin;
mod config;
mod consumer;
mod directories;
mod disks;
mod last_paths;
mod lost_files;
mod machine;
mod maintenance;
mod migrations;
mod retention;
mod round_robin;
mod scrub;
mod server;
mod shed_file;
mod standby;
mod start;
mod store;

pub use admin::{
    StoredState, check_config, check_directories, clear_duplicate, create_backup, initialize,
    restore_backup,
};
pub use config::{Config, PublicKey, choose_worker_count};
pub use consumer::Consumer;
pub use disks::{Directory, Disks, OpenError};
pub use lost_files::FileLoss;
pub use machine::{
    Action, ClientId, Commit, Completion, ConnectionId, Effect, Event, IncomingRequest, Job, Load,
    RequestSource, Role, RoutedResponse, Settings, TrafficClass, Validator,
};
pub use maintenance::{Maintenance, SnapshotRequest};
pub use quorumpay_ledger::MAX_RECENT_LOCK_AGE;
pub use quorumpay_ledger::OpeningAllowance;
pub use retention::{PruningWait, Retention};
pub use scrub::{ScrubHost, Scrubber, Stopped};
pub use server::{run, run_from_file};
pub use standby::Standby;
pub use start::LossPolicy;
pub use store::{Committed, LedgerStore, LoggedCommit, ValidatorComponents};
