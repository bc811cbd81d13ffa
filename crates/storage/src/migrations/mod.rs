//! Resolves what an interrupted recovery or restore of release 0.4.0 or earlier has left. Those releases had no
//! generations, and renamed or linked the files that they replaced.

mod restore_state;
mod retained;

pub use restore_state::{RestoreState, open_reverted_view};
pub use retained::RetainedFiles;
