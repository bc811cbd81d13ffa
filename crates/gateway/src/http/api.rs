//! The state of the HTTP handlers.

use quorumpay_http::BodyReader;

use super::votes::VoteCache;

/// What all requests share.
pub struct Api {
    pub bodies: BodyReader,
    pub votes: VoteCache,
}
