//! Keeps a validator stopped once it has proven to be a duplicate, whatever supervises it.

use std::{fs::File, path::PathBuf};

use anyhow::Result;

use crate::Config;

const MARKER_NAME: &str = "duplicate-instance";

/// The error with which the later of two processes that share a key exits.
#[derive(Debug, thiserror::Error)]
#[error(
    "stopped, because another process with this validator's key started earlier and was running at the \
     same time. To run this copy instead, stop the other one for good, and delete {} and \
     the `watermark` beside it, so that it recovers the other's votes",
    marker_path.display()
)]
pub struct DuplicateInstanceError {
    marker_path: PathBuf,
}

/// Fails if [`record_duplicate`] has left its marker beside the key.
pub(super) fn check_not_duplicate(config: &Config) -> Result<()> {
    let marker_path = config.key.with_file_name(MARKER_NAME);
    anyhow::ensure!(!marker_path.exists(), DuplicateInstanceError { marker_path });
    Ok(())
}

pub(super) fn record_duplicate(config: &Config) -> DuplicateInstanceError {
    let marker_path = config.key.with_file_name(MARKER_NAME);
    tracing::error!("another process with this validator's key is running; stopping");
    if let Err(error) = File::create(&marker_path) {
        tracing::warn!(%error, "cannot create {}", marker_path.display());
    }
    DuplicateInstanceError { marker_path }
}
