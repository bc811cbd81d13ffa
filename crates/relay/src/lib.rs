//! The relay: the client that each operator runs beside its validator, which opens no connection.
//!
//! | module | job |
//! | --- | --- |
//! | `recovery` | carries the messages of the validator's start-up check and of its recovery |
//! | `catch_up` | hands it the records of other validators' archives that it lacks |
//! | `checkpoints` | carries cuts to it, and collects the signatures of checkpoints |
//! | `abandoned` | completes its old locks, or proves that their sender equivocated |
//! | `expiry` | completes its stored cancellations and confirmations, and finds revoked transfers |
//! | `network_entries` | hands its network-wide entries to the other validators |
//! | `repair` | hands it copies of the records and checkpoint chunks that its disk has damaged |
//!
//! [`Relay`] is the deterministic state machine, and [`run`] the process around it. No safety
//! property depends on a relay: the validator verifies everything that it is handed.

mod abandoned;
mod catch_up;
mod checkpoints;
mod config;
mod context;
mod cursors;
mod delegation;
mod double_signing;
mod expiry;
mod key_changes;
mod network_entries;
mod rank;
mod recovery;
mod relay;
mod repair;
mod server;
mod state_sync;
mod statistics;
mod vote_set;

pub use config::Config;
pub use context::{Options, OutgoingFrame};
pub use cursors::CatchUpCursors;
pub use relay::Relay;
pub use server::{ServerError, run, serve};
pub use statistics::Statistics;
