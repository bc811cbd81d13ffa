//! Checkpoint files. A [`CheckpointWriter`] stores computed or downloaded chunks, a certificate turns
//! the result into a [`CheckpointFile`], and a [`CheckpointStore`] keeps a validator's newest files.
//!
//! A file verifies with the network file alone. All I/O goes through [`quorumpay_storage::Disk`].

mod error;
mod file;
mod layout;
mod store;
mod writer;

pub use error::{CheckpointError, Result};
pub use file::CheckpointFile;
pub use store::CheckpointStore;
pub use writer::{CheckpointWriter, PartialDownload, UncertifiedFile};
