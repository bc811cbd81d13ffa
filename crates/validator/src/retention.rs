//! Deletes the oldest segments of the record archive while the archives exceed their limit.
//!
//! | a segment stays while | because |
//! | --- | --- |
//! | the second-newest checkpoint does not cover it | a peer can obtain its transfers in no other way |
//! | it holds the last record of the durable snapshot, or a later one | a restart verifies that record, and appends from there |
//! | a consumer lacks it, or no consumer stores all transfers | history would be lost |
//!
//! An explicit limit permits that loss: always without consumers, and otherwise on a nearly full disk.
//!
//! A segment of the lock archive is deleted once the durable snapshot refers to none of its entries.

use std::ops::Range;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use parking_lot::Mutex;
use quorumpay_ledger::{CheckpointTable, CoveredPrefix};
use quorumpay_storage::{Archive, ArchiveReader, Disk, StorageError};

use crate::{Consumer, Settings};

/// Pruning leaves the archives within this fraction of their limit.
const SEGMENTS_PER_LIMIT: u64 = 32;
/// About a minute of the peak. Freeing the blocks of a larger file would delay a commit's sync.
const MAX_SEGMENT_BYTES: u64 = 256 << 20;
/// The default limit follows the free space, which may be 0 for a while.
const MIN_DEFAULT_SEGMENT_BYTES: u64 = 1 << 20;
/// One step deletes smaller segments together, up to this size. A step for each would need more syncs
/// than a slow disk completes.
const PRUNING_STEP_BYTES: u64 = MIN_DEFAULT_SEGMENT_BYTES;
/// A new segment of the lock archive is at least this fraction of the archive.
const LOCK_SEGMENT_DIVISOR: u64 = 16;
/// A disk is nearly full below this multiple of `min_free_bytes`. The default gives 4 GiB, which holds
/// a checkpoint and a snapshot of 40 million accounts.
const NEARLY_FULL_FACTOR: u64 = 16;
/// It is also nearly full without room for one signed checkpoint and one in progress. A validator that
/// cannot store a checkpoint could never prune its later records.
const RESERVED_CHECKPOINT_COUNT: u64 = 2;
/// The thresholds of [`PruningWait`] count in this fraction of `min_free_bytes`.
pub(crate) const RESERVE_DIVISOR: u64 = 4;

/// Whether a nearly full archive disk waits for the two checkpoints that let pruning free it. The validator
/// then stops voting early, because signers must exchange their last records, and the second checkpoint
/// needs a new transfer. Checkpoints may use all but a quarter of `min_free_bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PruningWait {
    None,
    /// The own relay's records still leave room for a checkpoint.
    WithCatchUp,
    CheckpointsOnly,
}

pub(crate) const HISTORY_ADVICE: &str = "records are deleted only after an exporter or indexer in \
    `history_keys` has stored them, or if `archive_limit_bytes` is set";
const UNFILTERED_CONSUMER: &str =
    "an exporter, or an indexer without `accounts` or `partition`, in `history_keys`";

#[derive(Default)]
struct Bounds {
    covered: CoveredPrefix,
    /// The value of `covered` after one more checkpoint.
    next_covered: CoveredPrefix,
    checkpoint_bytes: u64,
    snapshot_record_count: u64,
    /// The entries of the lock archive to which the snapshot may refer.
    snapshot_locks: Range<u64>,
    consumers: Vec<Arc<Consumer>>,
    has_warned: bool,
}

impl Bounds {
    /// Returns the end of the prefix that the consumers permit to prune, and the name of the slowest.
    fn find_slowest_consumer(&self, has_explicit_limit: bool) -> Option<(u64, &str)> {
        let consumers = Vec::from_iter(
            self.consumers.iter().map(|each| (each.get_stored_prefix(), each.get_name())),
        );
        let positions = consumers.iter().map(|(last, name)| (last.end.0, *name));
        let are_all_filtered = consumers.iter().all(|(last, _)| last.is_filtered);
        let absent_consumer =
            (!has_explicit_limit && are_all_filtered).then_some((0, UNFILTERED_CONSUMER));
        positions.chain(absent_consumer).min()
    }
}

/// Any thread may move its bounds, and the maintenance thread prunes.
pub struct Retention {
    records: ArchiveReader,
    locks: ArchiveReader,
    disk: Arc<dyn Disk>,
    limit_bytes: Option<u64>,
    min_free_bytes: u64,
    segment_bytes: AtomicU64,
    bounds: Mutex<Bounds>,
}

impl Retention {
    pub(crate) fn new(
        archives: [&Archive; 2],
        disk: Arc<dyn Disk>,
        settings: &Settings,
    ) -> Result<Self, StorageError> {
        let [records, locks] = archives.map(Archive::get_reader);
        let retention = Self {
            records,
            locks,
            disk,
            limit_bytes: settings.archive_limit_bytes,
            min_free_bytes: settings.min_free_bytes,
            segment_bytes: AtomicU64::default(),
            bounds: Mutex::default(),
        };
        retention.update_limit(retention.disk.get_free_bytes()?);
        Ok(retention)
    }

    /// Keeps every record that the consumer with the key `name` has not acknowledged.
    pub fn add_consumer(&self, name: &str) -> Result<Arc<Consumer>, StorageError> {
        let consumer = Arc::new(Consumer::open(self.disk.clone(), name)?);
        self.bounds.lock().consumers.push(consumer.clone());
        Ok(consumer)
    }

    /// Takes the checkpoints of a durable state, and the size of a checkpoint of that state.
    pub(crate) fn record_commit(&self, checkpoints: CheckpointTable, checkpoint_bytes: u64) {
        let mut bounds = self.bounds.lock();
        bounds.covered = checkpoints.get_prunable_prefix();
        bounds.next_covered = checkpoints.find_prefix(checkpoints.get_newest()).unwrap_or_default();
        bounds.checkpoint_bytes = checkpoint_bytes;
    }

    pub(crate) fn get_checkpoint_bytes(&self) -> u64 {
        self.bounds.lock().checkpoint_bytes
    }

    pub(crate) fn set_snapshot_record_count(&self, record_count: u64) {
        self.bounds.lock().snapshot_record_count = record_count;
    }

    pub(crate) fn set_snapshot_locks(&self, entries: Range<u64>) {
        self.bounds.lock().snapshot_locks = entries;
    }

    /// A backup keeps all segments of the lock archive open, so they grow with it.
    pub(crate) fn get_lock_segment_bytes(&self) -> u64 {
        let proportional_bytes = self.locks.get_byte_count() / LOCK_SEGMENT_DIVISOR;
        self.get_segment_bytes().max(proportional_bytes)
    }

    /// Returns whether a new snapshot would let pruning advance.
    pub(crate) fn needs_snapshot(&self) -> bool {
        let bounds = self.bounds.lock();
        bounds.covered.end.0 > bounds.snapshot_record_count
    }

    pub(crate) fn get_segment_bytes(&self) -> u64 {
        self.segment_bytes.load(SeqCst)
    }

    /// Deletes the oldest segment, or several small ones, if that is necessary and allowed. Returns whether it did.
    pub fn prune_segment(&self) -> Result<bool, StorageError> {
        let consumers = self.bounds.lock().consumers.clone();
        consumers.iter().for_each(|consumer| consumer.save_version());
        // The tag makes a start refuse an older snapshot, which may refer to the pruned entries.
        let locks = self.bounds.lock().snapshot_locks.clone();
        if self.locks.prune(locks.start, locks.end)? {
            return Ok(true);
        }
        let (used_bytes, free_bytes) = (self.get_used_bytes(), self.disk.get_free_bytes()?);
        let limit_bytes = self.update_limit(free_bytes);
        let mut bounds = self.bounds.lock();
        let reserved_bytes =
            self.min_free_bytes.saturating_add(RESERVED_CHECKPOINT_COUNT * bounds.checkpoint_bytes);
        let nearly_full_bytes =
            (self.min_free_bytes.saturating_mul(NEARLY_FULL_FACTOR)).max(reserved_bytes);
        // A disk that other files fill is no reason to delete a history that is small beside its free space.
        let is_nearly_full = free_bytes < nearly_full_bytes.min(used_bytes / 4);

        let CoveredPrefix { checkpoint, end } = bounds.covered;
        let safe_end = end.0.min(bounds.snapshot_record_count.saturating_sub(1));
        let (end, blocker) = bounds
            .find_slowest_consumer(self.limit_bytes.is_some())
            .filter(|(position, _)| *position < safe_end)
            .map_or_else(
                || (safe_end, "checkpoints".to_owned()),
                |(position, name)| (position, name.to_owned()),
            );
        let required_bytes = used_bytes.saturating_sub(self.count_prunable_bytes(end));
        metrics::gauge!("quorumpay_validator_archive_bytes").set(used_bytes as f64);
        metrics::gauge!("quorumpay_validator_archive_required_bytes").set(required_bytes as f64);
        metrics::gauge!("quorumpay_validator_archive_limit_bytes").set(limit_bytes as f64);
        // The two thresholds differ, so that one episode gives one warning.
        let threshold_bytes = if bounds.has_warned { limit_bytes / 4 } else { limit_bytes / 2 };
        let is_high = required_bytes > threshold_bytes;
        let had_warned = std::mem::replace(&mut bounds.has_warned, is_high);
        drop(bounds);
        if is_high && !had_warned {
            tracing::warn!(
                required_bytes,
                limit_bytes,
                waiting_for = blocker,
                "over half of `archive_limit_bytes` cannot be pruned yet; {HISTORY_ADVICE}"
            );
        }

        // A small history must not keep the validator from voting or from storing a checkpoint either.
        let may_prune_for_space = self.may_prune_for_space(used_bytes);
        let lacks_reserve = free_bytes / 2 < self.min_free_bytes || free_bytes < reserved_bytes;
        let is_nearly_full = is_nearly_full || (may_prune_for_space && lacks_reserve);
        let step_bytes = used_bytes.saturating_sub(limit_bytes).min(PRUNING_STEP_BYTES);
        if (used_bytes > limit_bytes || is_nearly_full)
            && self.records.prune_segments(end, checkpoint.0, step_bytes)?
        {
            return Ok(true);
        }
        let is_lost = self.limit_bytes.is_some()
            && is_nearly_full
            && self.records.prune(safe_end, checkpoint.0)?;
        if is_lost {
            tracing::error!(
                free_bytes,
                consumer = blocker,
                "the archive's disk is nearly full; pruned records that a consumer has not stored"
            );
        }
        Ok(is_lost)
    }

    /// Returns [`PruningWait::None`] unless new checkpoints are necessary and sufficient to free the disk.
    pub(crate) fn get_pruning_wait(&self) -> Result<PruningWait, StorageError> {
        let (used_bytes, free_bytes) = (self.get_used_bytes(), self.disk.get_free_bytes()?);
        let bounds = self.bounds.lock();
        let (payment_threshold, catch_up_threshold) = self.compute_thresholds(&bounds);
        let missing_bytes = payment_threshold.saturating_sub(free_bytes);
        if missing_bytes == 0
            || !(self.may_prune_for_space(used_bytes) || free_bytes < used_bytes / 4)
        {
            return Ok(PruningWait::None);
        }
        let consumer = bounds.find_slowest_consumer(self.limit_bytes.is_some());
        let last_position = self.records.get_length().saturating_sub(1);
        let end = consumer.map_or(last_position, |(position, _)| position.min(last_position));
        let is_waiting = self.count_prunable_bytes(end.min(bounds.covered.end.0)) < missing_bytes
            && self.count_prunable_bytes(end) >= missing_bytes;
        Ok(match is_waiting {
            false => PruningWait::None,
            true if free_bytes >= catch_up_threshold => PruningWait::WithCatchUp,
            true => PruningWait::CheckpointsOnly,
        })
    }

    /// Returns the free bytes above the threshold of [`PruningWait::CheckpointsOnly`], or `None` below it.
    pub(crate) fn get_catch_up_headroom(&self) -> Result<Option<u64>, StorageError> {
        let (_, catch_up_threshold) = self.compute_thresholds(&self.bounds.lock());
        Ok(self.disk.get_free_bytes()?.checked_sub(catch_up_threshold))
    }

    /// Returns the free bytes below which a [`PruningWait`] stops payments, and those for catch-up.
    fn compute_thresholds(&self, bounds: &Bounds) -> (u64, u64) {
        let step_bytes = self.min_free_bytes / RESERVE_DIVISOR;
        let mut reserved_bytes = bounds.checkpoint_bytes;
        if bounds.covered == CoveredPrefix::default() {
            // The next checkpoint replaces no file, so only its pruning makes room for the one after it.
            let pruned_bytes = self.count_prunable_bytes(bounds.next_covered.end.0);
            reserved_bytes += bounds.checkpoint_bytes.saturating_sub(pruned_bytes);
        }
        let payment_threshold = self.min_free_bytes.saturating_add(step_bytes + reserved_bytes);
        (payment_threshold, 2 * step_bytes + reserved_bytes)
    }

    fn may_prune_for_space(&self, used_bytes: u64) -> bool {
        self.limit_bytes.is_none_or(|limit_bytes| used_bytes > limit_bytes)
    }

    /// Returns the size of the record segments below position `end`.
    fn count_prunable_bytes(&self, end: u64) -> u64 {
        let segments = self.records.list_segments();
        let prunable = segments.iter().take_while(|segment| segment.entries.end <= end);
        prunable.map(|segment| segment.byte_count).sum()
    }

    fn get_used_bytes(&self) -> u64 {
        self.records.get_byte_count() + self.locks.get_byte_count()
    }

    /// Returns the limit, and derives the segment size from it. The default is half of the space that no
    /// other file uses.
    fn update_limit(&self, free_bytes: u64) -> u64 {
        let (limit_bytes, min_segment_bytes) = match self.limit_bytes {
            Some(limit_bytes) => (limit_bytes, 0),
            None => (free_bytes.midpoint(self.get_used_bytes()), MIN_DEFAULT_SEGMENT_BYTES),
        };
        let segment_bytes = limit_bytes / SEGMENTS_PER_LIMIT;
        self.segment_bytes.store(segment_bytes.clamp(min_segment_bytes, MAX_SEGMENT_BYTES), SeqCst);
        limit_bytes
    }
}
