//! What differs between the follower's users.

use std::time::Duration;

use quorumpay_protocol::{
    ArchivePosition,
    limits::MAX_LIST_LENGTH,
    message::{Request, Response},
};
use quorumpay_sansio::Backoff;

/// The ids that one `ListRecords` request asks for.
pub const PAGE_LENGTH: usize = MAX_LIST_LENGTH;
/// The interval between pages of all backlogs together: 1.6 million ids/s. Catching up 2 million
/// transfers/s from 27 sources lists about 0.5 million.
pub const PAGE_INTERVAL: Duration = Duration::from_micros(2500);
/// How long a response that keeps arriving is awaited: the transport's limit for one frame. At
/// 2 Mbit/s, it covers eight copies of the largest record.
pub const MAX_RESPONSE_DURATION: Duration = Duration::from_secs(60);

/// The default is for a sink that is a validator.
#[derive(Clone, Copy, Debug)]
pub struct FollowerConfig {
    pub record_form: RecordForm,
    /// Whether the sink can use a record only after everything that its source applied before it.
    pub needs_causal_order: bool,
    /// A source is listed only while another page fits into a queue of this many pages.
    pub max_queued_pages: usize,
    /// The minimum time between two lists of one source.
    pub min_list_interval: Duration,
    pub max_fetches_per_source: usize,
    /// The limit on the time for which one source's fetch may block another source's queue.
    pub max_hedge_delay: Duration,
    /// The suspension of a source after an invalid response, and after a reset of its cursor.
    pub fault_backoff: Backoff,
}

impl Default for FollowerConfig {
    fn default() -> Self {
        Self {
            record_form: RecordForm::Compact,
            needs_causal_order: true,
            // At 72 bytes for each queue entry and about 100 for each missing record, a flooding
            // source occupies 2.8 MB. Three pages last for a second at 2 million transfers/s, which
            // covers the pipeline and the listing of the sink's own archive.
            max_queued_pages: 4,
            min_list_interval: Duration::ZERO,
            max_fetches_per_source: 1,
            max_hedge_delay: Duration::MAX,
            fault_backoff: Backoff::new(Duration::from_secs(1), Duration::from_secs(60)),
        }
    }
}

/// The encoding in which records are fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordForm {
    /// That of `CompactRecord`. Decoding it needs the accounts that earlier records open.
    Compact,
    /// That of `CompactRecord`, with no address truncated.
    Untruncated,
    /// That of `EncodedRecord`.
    Full,
}

impl RecordForm {
    pub(crate) fn build_request(self, positions: Vec<ArchivePosition>) -> Request {
        match self {
            Self::Compact => Request::FetchCompactRecords(positions),
            Self::Untruncated | Self::Full => Request::FetchRecords(positions),
        }
    }

    /// Returns no records if `response` is of another kind.
    pub(crate) fn extract_records(self, response: Option<Response>) -> Vec<Vec<u8>> {
        match (self, response) {
            (Self::Compact, Some(Response::CompactRecords(records))) => {
                records.into_iter().map(|record| record.0).collect()
            }
            (Self::Full, Some(Response::Records(records))) => {
                records.into_iter().map(|record| record.0).collect()
            }
            (Self::Untruncated, Some(Response::Records(records))) => {
                let records = records.iter().map_while(|record| record.decode().ok());
                records.map(|record| record.encode_compact(&[]).0).collect()
            }
            _ => Vec::new(),
        }
    }
}

/// The progress of a sink that also receives records from elsewhere, as a validator does from
/// gateways. With the default, a missing record is fetched at once.
#[derive(Clone, Copy, Debug)]
pub struct SinkState {
    /// The number of records in the sink, which bounds the length of a plausible backlog.
    pub record_count: u64,
    /// How long a newly listed record must stay missing before it is fetched.
    pub grace_period: Duration,
    /// The follower has been told of every record that the sink held at this time.
    pub sync_time: Duration,
}

impl Default for SinkState {
    fn default() -> Self {
        Self { record_count: 0, grace_period: Duration::ZERO, sync_time: Duration::MAX }
    }
}
