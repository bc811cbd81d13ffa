//! The client of an indexer's HTTP API, with the credentials and JSON bodies that the server shares.

mod client;
mod credential;
mod feed_reader;
pub mod schema;

pub use client::{ClientError, FeedStream, IndexerClient};
pub use credential::Credential;
pub use feed_reader::FeedReader;
