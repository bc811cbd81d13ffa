//! The violations of the transfer format.

use crate::limits::{MAX_MEMO_BYTES, MAX_OUTPUTS};

/// A transfer that violates a rule of the format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error("transfer kind {0} is unknown")]
    UnknownKind(u32),
    #[error("transfer has {0} outputs, expected 1 to {MAX_OUTPUTS}")]
    InvalidOutputCount(usize),
    #[error("output {0} has an amount of zero")]
    ZeroAmount(usize),
    #[error("the sum of the output amounts exceeds 64 bits")]
    TotalOverflow,
    #[error("memo has {0} bytes, the limit is {MAX_MEMO_BYTES}")]
    MemoTooLong(usize),
    #[error("a transfer with {0} outputs takes a seed, not a nonce")]
    UnexpectedNonce(usize),
    #[error("a transfer with one output takes a nonce, not a seed")]
    UnexpectedSeed,
    #[error("a transfer of kind 2 has {0} outputs, expected 0")]
    CancellationWithOutputs(u16),
    #[error("a signed transfer has kind 2, which only a certificate may have")]
    UnexpectedCancellation,
}

#[inline]
pub(crate) fn check_output_count(count: usize) -> Result<(), TransferError> {
    (1..=MAX_OUTPUTS).contains(&count).then_some(()).ok_or(TransferError::InvalidOutputCount(count))
}
