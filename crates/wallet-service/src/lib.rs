//! The wallet service: one [`WalletMachine`](quorumpay_wallet::WalletMachine) for each account that has
//! work, over one store and one set of connections.
//!
//! ```text
//! HTTP API --> owner of the account's partition --> account worker --> gateways
//!                (this instance, or another)              `--> group commits --> embedded store or PostgreSQL
//! ```
//!
//! A worker answers a call or performs an action only after the commit of its step. That commit succeeds only
//! if the instance holds the partition's lease, and the account has the version that the worker has read. A step
//! without changes checks that version before it answers.

mod account;
mod config;
mod error;
mod http;
mod keys;
mod ownership;
mod routes;
mod server;
mod store;

pub use config::{Config, PostgresConfig};
pub use error::{ErrorCode, ServiceError};
pub use http::{build_openapi_document, schema};
pub use keys::{AccountKeyHandle, KeySource, SeedKeys};
pub use server::{WalletService, initialize_store, run};
pub use store::PaymentStatus;
