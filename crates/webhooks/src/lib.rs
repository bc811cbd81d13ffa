//! Follows the feed of indexers, and sends each verified payment to the operator's endpoints as
//! [Standard Webhooks](https://www.standardwebhooks.com) specifies.
//!
//! Each endpoint has its own feed, cursor and outbox, so one that fails delays no other.

mod backfill;
mod config;
mod credit_counts;
mod delivery;
mod endpoint;
mod feed;
mod message;
mod outbox;
mod schedule;
mod server;

pub use config::Config;
pub use server::{initialize_outboxes, run};
