//! The cursor of a stream, which indexers issue and readers check.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{Address, codec};
use xxhash_rust::xxh3::xxh3_64;

/// Distinguishes it from the cursor of a page.
const CURSOR_VERSION: u8 = 2;

/// What a reader has received.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamCursor {
    /// Every payment before this position in the log with `chain`.
    pub next: u64,
    /// The start of the chain hash of the records that have a position before `next`.
    pub chain: [u8; 8],
    /// The run of the indexer that has issued the cursor. It identifies the log after those records expire.
    pub session_id: u64,
    /// Every payment that a quorum had applied at this time.
    pub complete_time_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamCursorError {
    Malformed,
    /// The checksum differs.
    OtherStream,
}

impl StreamCursor {
    /// Returns the text form. That of a stream of one account by its own route is bound to `account`.
    pub fn encode(&self, account: Option<Address>) -> String {
        let checksum = xxh3_64(&codec::encode(&(self, account)));
        hex::encode(codec::encode(&(CURSOR_VERSION, self, checksum)))
    }

    pub fn decode(text: &str, account: Option<Address>) -> Result<Self, StreamCursorError> {
        let decoded = hex::decode(text).ok().and_then(|bytes| codec::decode(&bytes).ok());
        match decoded {
            Some::<(u8, Self, u64)>((CURSOR_VERSION, cursor, _)) => {
                let is_intact = cursor.encode(account).eq_ignore_ascii_case(text);
                is_intact.then_some(cursor).ok_or(StreamCursorError::OtherStream)
            }
            _ => Err(StreamCursorError::Malformed),
        }
    }
}
