//! Reads and rejects the input files of `quorumpay bench`.

use std::path::Path;

use quorumpay_harness::workload::Workload;

use crate::error::{CommandError, CommandResult, ErrorKind};

/// A report or a file of shard results: a day of twenty sources at 500 bytes per second each, rounded up.
pub(super) const MAX_INPUT_BYTES: usize = 1 << 30;

pub(super) fn load_workload(path: &Path) -> CommandResult<Workload> {
    Workload::load(path).map_err(reject_input)
}

pub(super) fn reject_input(error: impl std::fmt::Display) -> CommandError {
    CommandError::new(ErrorKind::InvalidInput, error)
}
