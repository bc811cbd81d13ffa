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
//! transfers, attempts -> batcher -> voting --certified--> delivery, cache
//!     ^                               |
//!     +------- retry, lookups <-------+  refused by more than f
//! ```
//!
//! Delay never creates work. `peers` holds each validator's windows, and `round` chooses whom to ask.

mod acceptor_answers;
mod answers;
mod attempts;
mod batcher;
mod cache;
mod candidate;
mod certificate_search;
mod config;
mod context;
mod coordinate_hints;
mod delivery;
mod driver;
mod late_records;
mod lookups;
mod operation;
mod output;
mod peers;
mod prefixes;
mod preflights;
mod queries;
mod rate_window;
mod reads;
mod reply;
mod request;
mod round;
mod slot_proofs;
mod transfers;
mod validator_set;
mod verifier;
mod voting;

pub use candidate::TransferClass;
pub use config::{DriverConfig, SpareVotes, estimate_upload_time};
pub use coordinate_hints::{CoordinateHints, HintPolicy};
pub use driver::Driver;
pub use operation::{
    Operation, VerifiedOperation, build_read_request, check_address_count, verify_operations,
};
pub use output::{BatchStatistics, DriverOutput, FrameKind, RecordStatistics, RequestFrame};
pub use quorumpay_protocol::preflight::compute_medians;
pub use rate_window::{QUEUEING_ALLOWANCE, RateWindow};
pub use reply::{
    CertifiedTransfer, Completion, ExpiryOutcome, Failure, Outcome, PendingReason, Refusal, Reply,
    SlotReport,
};
pub use validator_set::ValidatorSet;
pub use verifier::{Verifier, remove_forged_reads, remove_forged_statements};
pub use voting::views::Announcements;
