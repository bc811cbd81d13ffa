//! The client side of QuorumPay.

pub mod driver;
mod operation;
mod reply;

pub use operation::{Operation, VerifiedOperation, verify_operations};
pub use reply::{
    CertifiedTransfer, Completion, Failure, Outcome, PendingReason, Refusal, Reply, SlotReport,
};
