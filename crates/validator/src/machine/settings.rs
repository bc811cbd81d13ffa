//! The parameters of one validator.

use std::time::Duration;

use quorumpay_ledger::OpeningAllowance;
use quorumpay_protocol::{Network, SigningKey, limits::MAX_LIST_LENGTH};
use quorumpay_storage::LogConfig;

use super::client::TrafficClass;

/// Replaying this much log takes about a second.
const MIN_SNAPSHOT_INTERVAL_BYTES: u64 = 256 << 20;
/// A snapshot takes at most about this much per account, so it never writes more than the log.
const SNAPSHOT_INTERVAL_BYTES_PER_ACCOUNT: u64 = 16;
/// Covers what the admitted requests can still write after the disk is found full, plus a second
/// of the highest write rate, which is longer than the time between two checks.
const DEFAULT_MIN_FREE_BYTES: u64 = 256 << 20;
/// A validator with an empty disk replays up to this much history, which at 200,000 transfers per second
/// takes about 45 s. Checkpoints of 40 million accounts then write 5 MB/s on average.
const DEFAULT_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(300);
/// A small state is then read once an hour, and a large one continuously.
const DEFAULT_SCRUB_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Clone, Debug)]
pub struct Settings {
    pub key: SigningKey,
    /// The threads for [`TrafficClass::Gateway`], and for [`TrafficClass::Relay`]. The others get a fraction, and
    /// every class but the first at least one.
    pub worker_count: usize,
    pub snapshot_interval_bytes: u64,
    /// Whether accounts that are opened later lengthen the interval, as those of the genesis do.
    pub scales_snapshot_interval: bool,
    /// Above zero.
    pub checkpoint_interval: Duration,
    pub min_free_bytes: u64,
    /// `None` is half of the space that no other file uses, and keeps every unacknowledged record.
    pub archive_limit_bytes: Option<u64>,
    pub opening_allowance: OpeningAllowance,
    /// The most accounts in one page of a recovery report: 1 to [`MAX_LIST_LENGTH`].
    pub report_page_length: usize,
    pub scrub_interval: Duration,
    pub log: LogConfig,
}

impl Settings {
    /// Returns the defaults for one worker.
    pub fn new(network: &Network, key: SigningKey) -> Self {
        let account_count = network.get_file().genesis.account_count;
        let interval = account_count.saturating_mul(SNAPSHOT_INTERVAL_BYTES_PER_ACCOUNT);
        Self {
            key,
            worker_count: 1,
            snapshot_interval_bytes: interval.max(MIN_SNAPSHOT_INTERVAL_BYTES),
            scales_snapshot_interval: false,
            checkpoint_interval: DEFAULT_CHECKPOINT_INTERVAL,
            min_free_bytes: DEFAULT_MIN_FREE_BYTES,
            archive_limit_bytes: None,
            opening_allowance: OpeningAllowance::default(),
            report_page_length: MAX_LIST_LENGTH,
            scrub_interval: DEFAULT_SCRUB_INTERVAL,
            log: LogConfig::default(),
        }
    }

    /// Returns how many threads run the jobs of `class`.
    pub fn get_worker_count(&self, class: TrafficClass) -> usize {
        match class {
            TrafficClass::Gateway => self.worker_count,
            TrafficClass::Relay => self.worker_count.max(1),
            TrafficClass::Public
            | TrafficClass::GatewayQuery
            | TrafficClass::Query
            | TrafficClass::PublicQuery => self.worker_count.div_ceil(4).max(1),
        }
    }
}

/// The log bytes between two snapshots.
#[derive(Clone, Copy)]
pub(crate) struct SnapshotInterval {
    min_bytes: u64,
    bytes_per_account: u64,
}

impl SnapshotInterval {
    pub fn new(settings: &Settings) -> Self {
        let bytes_per_account =
            if settings.scales_snapshot_interval { SNAPSHOT_INTERVAL_BYTES_PER_ACCOUNT } else { 0 };
        Self { min_bytes: settings.snapshot_interval_bytes, bytes_per_account }
    }

    pub fn get_bytes(self, account_count: u64) -> u64 {
        self.min_bytes.max(account_count * self.bytes_per_account)
    }
}
