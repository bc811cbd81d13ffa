//! The driver's settings.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::CoordinateHints;

#[derive(Clone, Copy, Debug)]
pub struct DriverConfig {
    pub spare_votes: SpareVotes,
    /// The batching delay under load. Batches skip multiples of it while validators queue requests.
    pub batch_delay: Duration,
    /// The time after which an operation is answered with `pending` or a failure.
    pub timeout: Duration,
    /// The same for a transfer whose retry meets a sequence gap. Its sender may have the only certificate of the
    /// predecessor. A driver whose caller resubmits nothing sets it to [`Duration::MAX`].
    pub sequence_gap_timeout: Duration,
    /// The time that one output can take to reach all validators, by which it extends the lifetime
    /// of its batch or proposal. It is zero on a server's link.
    pub output_upload_time: Duration,
    /// The outputs of recent final transfers that are kept for resubmissions, at about 270 bytes
    /// each.
    pub cached_outputs: usize,
    /// Gateways use [`CoordinateHints::OnDemand`]; a wallet's batches are too short to gain from hints.
    pub coordinate_hints: CoordinateHints,
    /// Whether vote requests and preflights truncate the addresses of existing accounts, which saves a third of their
    /// bytes. Gateways turn it on; a wallet would only risk a round trip (journal/address-prefixes.md).
    pub truncates_addresses: bool,
    /// Whether the driver requests each validator's status periodically, for
    /// [`Driver::get_active_validators`](crate::Driver::get_active_validators) and the base latency.
    /// Servers turn it on; a wallet has no use for it.
    pub monitors_activity: bool,
    /// Whether a backlog of long replies cancels the deferred requests. Gateways turn it on; validators
    /// defer the requests of no other client (journal/explicit-messages.md).
    pub cancels_deferred_requests: bool,
    /// Whether the driver asks each validator for its release, once per connection. Gateways turn it on for their
    /// metrics; no other client has a use for it.
    pub requests_releases: bool,
}

impl Default for DriverConfig {
    fn default() -> Self {
        Self {
            spare_votes: SpareVotes::default(),
            batch_delay: Duration::from_millis(5),
            // A client can try a second gateway within the 5 s in which every payment must finish.
            timeout: Duration::from_secs(2),
            // Another gateway's delivery waits for its next batch, which is at most 40 ms away.
            sequence_gap_timeout: Duration::from_millis(100),
            output_upload_time: Duration::ZERO,
            cached_outputs: 16_384,
            coordinate_hints: CoordinateHints::Never,
            truncates_addresses: false,
            monitors_activity: false,
            cancels_deferred_requests: false,
            requests_releases: false,
        }
    }
}

/// A connection closes if one frame takes longer.
const MAX_UPLOAD_TIME: Duration = Duration::from_secs(60);

pub fn estimate_upload_time(output_upload_time: Duration, output_count: usize) -> Duration {
    MAX_UPLOAD_TIME.min(output_upload_time * output_count as u32)
}

/// How many validators beyond a quorum are asked at first. In a file it is a number or `"all"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", expecting = "a number from 0 to 255, or \"all\"")]
pub enum SpareVotes {
    /// Ask every validator. It saves one round trip at the moment when more than three validators
    /// fail, and at n = 40 costs a third more signature checks than the default. Use it where
    /// validators have CPU to spare (journal/thrifty-voting.md).
    All,
    #[serde(untagged)]
    Count(u8),
}

impl Default for SpareVotes {
    fn default() -> Self {
        Self::Count(3)
    }
}
