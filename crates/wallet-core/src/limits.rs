//! The bounds of a wallet's queues.

/// Ten times a large payroll. The queue is in memory, at up to 300 bytes per payment.
pub const MAX_QUEUED_PAYMENTS: usize = 1_000_000;

/// Received certificates share one stored value, which this keeps to 28 MB at most.
pub(crate) const MAX_RECEIVED_CERTIFICATES: usize = 64;

/// The lookups of one batch, and one commit: at a round trip of 80 ms, an indexer's default rate limit.
pub const MAX_FETCHED_CERTIFICATES: usize = 32;
