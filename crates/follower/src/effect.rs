//! The follower's outputs.

use quorumpay_protocol::{RecordId, ValidatorIndex, message::Request};

use crate::{fetch::Chunk, pipeline::ApplyBatch};

/// The caller answers each of the first three exactly once, also after a timeout or a disconnection.
pub enum Effect {
    /// Send `request` to `source`, and then call `handle_list` or `handle_list_failure`.
    List { source: ValidatorIndex, request: Request },
    /// Send `request` to `source`, and then call `handle_records`.
    Fetch { source: ValidatorIndex, request: Request, chunk: Chunk },
    /// Have the sink verify each record against its id and apply it, after those of all earlier
    /// batches. Then call `handle_apply_results`.
    Apply { records: Vec<(RecordId, Vec<u8>)>, batch: ApplyBatch },
    /// A fetch has ended. This is for statistics.
    Fetched { record_count: usize, byte_count: usize },
    /// The follower has already limited what `fault` costs.
    Fault { source: ValidatorIndex, fault: SourceFault },
    /// `source` is rate limited, because the sink already had the transfers of its records.
    DuplicateLimitReached { source: ValidatorIndex },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SourceFault {
    #[error("a request timed out, was rejected, or got a response that does not answer it")]
    RequestFailed,
    #[error("the archive's chain hash has changed; listing it from the start")]
    ArchiveChanged,
    #[error("a record is invalid, differs from the listed id, or is out of causal order")]
    InvalidRecord,
}
