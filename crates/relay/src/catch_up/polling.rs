//! The grace period and the rotation interval of catch-up.
//!
//! A validator declines a live record that depends on many records which it lacks. At a high rate
//! of transfers, the records of one grace period are enough for that, so a relay that always waited
//! would keep its validator behind permanently. While the relay supplies much of what the validator
//! applies, it therefore neither waits nor lists at its usual interval.

use std::time::Duration;

/// A gateway's certificate reaches all validators within this time, so an earlier fetch would only
/// race it. It exceeds the spread of one-way delays between regions, 75 ms.
const GRACE_PERIOD: Duration = Duration::from_millis(100);
/// One peer is listed in each interval. Two thirds of the peers hold any certificate that a gateway
/// delivered, so a missed one is usually noticed within two intervals.
const ROTATION_INTERVAL: Duration = Duration::from_millis(50);
/// About the time that a fetch and its application take.
const LAGGING_ROTATION_INTERVAL: Duration = Duration::from_millis(10);
/// Covers a grace period and a rotation interval.
const SAMPLE_DURATION: Duration = Duration::from_millis(200);
/// The validator is lagging after a sample in which the relay has supplied at least this many
/// records, and at least one in this many of all that the validator applied.
const LAGGING_THRESHOLD: u64 = 8;

#[derive(Default)]
pub(super) struct PollingPolicy {
    is_lagging: bool,
    sample_end_time: Duration,
    sample_start_count: u64,
    supplied_count: u64,
}

impl PollingPolicy {
    /// Counts a record that the validator has applied from the relay, and lacked before.
    ///
    /// A batch of one is no sign of lag: any sender can certify one, and deliver it to few validators.
    pub(super) fn count_supplied_record(&mut self, leaf_count: u16) {
        self.supplied_count += u64::from(leaf_count > 1);
    }

    /// Ends the sample if it is due. `record_count` is the length of the own archive.
    pub(super) fn update_sample(&mut self, record_count: u64, now: Duration) {
        if now >= self.sample_end_time {
            let growth = record_count.saturating_sub(self.sample_start_count);
            *self = Self {
                is_lagging: self.supplied_count
                    >= LAGGING_THRESHOLD.max(growth / LAGGING_THRESHOLD),
                sample_end_time: now + SAMPLE_DURATION,
                sample_start_count: record_count,
                supplied_count: 0,
            };
        }
    }

    /// Returns how long a listed record must stay missing before it is fetched.
    pub(super) fn get_grace_period(&self) -> Duration {
        if self.is_lagging { Duration::ZERO } else { GRACE_PERIOD }
    }

    pub(super) fn get_rotation_interval(&self) -> Duration {
        if self.is_lagging { LAGGING_ROTATION_INTERVAL } else { ROTATION_INTERVAL }
    }
}
