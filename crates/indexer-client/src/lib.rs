//! The client of an indexer's HTTP API, with the credentials and JSON bodies that the server shares.

mod client;
mod credential;
pub mod schema;

pub use client::{ClientError, IndexerClient};
pub use credential::Credential;
