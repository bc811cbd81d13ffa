//! The client side of QuorumPay.

#[allow(dead_code)] // Read by the driver, which the next commit adds.
mod operation;
mod reply;

pub use operation::{Operation, VerifiedOperation, verify_operations};
pub use reply::{
    CertifiedTransfer, Completion, Failure, Outcome, PendingReason, Refusal, Reply, SlotReport,
};
