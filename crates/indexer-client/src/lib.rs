//! The client of an indexer's HTTP API, with the credentials and JSON bodies that the server shares.
//!
//! Without the feature `client` it has no I/O, and the SDKs supply an [`IndexerSource`].

#[cfg(feature = "client")]
mod client;
mod credential;
mod feed_reader;
pub mod filter;
mod reader_cursor;
pub mod schema;
mod stream_cursor;
mod verified;
pub mod vote_time;

#[cfg(feature = "client")]
pub use client::{ClientError, FeedReader, FeedStream, IndexerClient, IndexerClients};
pub use credential::Credential;
pub use feed_reader::{FailoverReader, FeedSource};
pub use stream_cursor::{StreamCursor, StreamCursorError};
pub use verified::{
    HistoryVerifier, IndexerSource, VerifiedEvent, VerifiedFeed, VerifiedHistory, VerifiedPayment,
};
