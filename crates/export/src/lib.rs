//! The export: a validator's records and checkpoints in a directory or an S3-compatible store, where
//! they outlive its pruning. Each object verifies against the network file alone.
//!
//! ```text
//! validator --> exporter --> records/GROUP/NUMBER                  --> indexer, `exporter verify`
//!                            checkpoints/TRANSFER_COUNT/{INDEX,certificate}
//! ```

mod checkpoints;
mod config;
mod health;
mod identity;
mod records;
mod segment;
mod server;
mod skipped;
mod source;
mod store;
mod verify;
mod volume;
mod watermark;

pub use config::Config;
pub use identity::initialize_store;
pub use segment::{InvalidSegment, SegmentStore};
pub use server::{run, run_export};
pub use source::Source;
pub use store::{ObjectStore, StoreConfig};
pub use verify::{Discontinuity, ExportSummary, verify_export};
pub use volume::DataLayout;
pub use watermark::StoreWatermark;
