//! The quorum driver: a deterministic state machine that turns operations into requests to
//! validators, and their responses into replies.
//!
//! The gateway, the direct client, the relay and the simulator all run it. The caller passes in
//! operations, responses and connection changes, calls [`Driver::poll`] after any of them and at
//! [`Driver::get_next_timeout`], and sends the frames in order. Time is a monotonic duration since
//! the Unix epoch. The caller bounds the operations in flight; everything else is bounded here.
//!
//! A transfer moves through these modules:
//!
//! ```text
//! transfers -> batcher -> voting (round, tally, views) -> delivery, cache
//!     ^                      |
//!     +---- retry, lookups <-+  uncertified, with hints
//! ```

mod activity;
mod answers;
mod batcher;
mod cache;
mod config;
mod delivery;
mod double_votes;
mod driver;
mod health;
mod lookups;
mod operation;
mod outbox;
mod queries;
mod rate_limit;
mod reads;
mod reply;
mod round;
mod tally;
mod transfers;
mod validator_set;
mod verifier;
mod views;
mod voting;

pub use config::{DriverConfig, SpareVotes};
pub use driver::Driver;
pub use operation::{Operation, VerifiedOperation, build_read_request, verify_operations};
pub use outbox::{BatchStatistics, DriverOutput, RequestFrame};
pub use reply::{
    CertifiedTransfer, Completion, Failure, Outcome, PendingReason, Refusal, Reply, SlotReport,
};
pub use validator_set::ValidatorSet;
pub use verifier::{Verifier, remove_forged_reads};
