//! The indexer: it follows the validators' archives, verifies every record, and serves account
//! history, certificates and feeds of incoming payments. No payment waits for it.
//!
//! ```text
//! validators --> one follower each --> store --> HTTP API --> IndexerClient
//! exports ------> backfill ------------^   `--> Parquet files
//! ```
//!
//! Archives order and group the same transfers differently. The store gives each slot one position,
//! in the order of arrival, and shows it only once it is durable. A cursor is such a position.

mod acknowledgment;
mod backfill;
mod checkpoint_download;
mod completeness;
mod config;
mod follower;
mod gaps;
pub mod http;
mod ingest;
mod number_set;
mod parquet;
mod progress;
mod resubmission;
mod retention;
mod server;
mod sources;
mod store;

pub use config::Config;
use quorumpay_indexer_client::vote_time;
pub use server::{Indexer, initialize_store, run};
