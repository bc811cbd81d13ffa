//! Lists one source's record ids, checks their chain hash, and queues those that the sink lacks.

use std::{collections::VecDeque, mem, time::Duration};

use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, RecordId, ValidatorIndex,
    message::{RecordIds, Request},
    recovery::ArchiveCursor,
};
use quorumpay_sansio::{BackoffTimer, Timer};

use crate::{
    config::{FollowerConfig, PAGE_LENGTH, SinkState},
    missing::MissingRecords,
};

/// After a shorter list, the source is listed only in its turn of the rotation.
const MIN_BACKLOG_LIST_LENGTH: usize = 256;

pub(crate) struct QueuedRecord {
    /// The cursor just before the record.
    pub(crate) cursor: ArchiveCursor,
    pub(crate) id: RecordId,
}

/// What a list of ids did to its source's queue.
#[derive(Debug, PartialEq, Eq)]
pub enum ListOutcome {
    NothingQueued,
    RecordsQueued,
    /// The archive was rebuilt or the source is faulty. It is listed again from position 0.
    CursorReset,
    /// The source has pruned the cursor, or has installed a checkpoint after it. The cursor stays until
    /// the sink has this checkpoint.
    NeedsCheckpoint(CheckpointRank),
}

/// The follower's progress in one source's archive.
pub struct Listing {
    pub(crate) source: ValidatorIndex,
    /// The listed records that were missing, in the source's order, from the first that still is.
    pub(crate) queue: VecDeque<QueuedRecord>,
    pub(crate) is_connected: bool,
    pub(crate) has_backlog: bool,
    pub(crate) is_request_pending: bool,
    /// Whether the cursor has been reset since the pending request.
    is_request_obsolete: bool,
    pub(crate) request_time: Duration,
    /// The newest checkpoint that the sink has.
    pub(crate) checkpoint: CheckpointRank,
    /// The checkpoint that the last list needed.
    needed_checkpoint: CheckpointRank,
    needs_causal_order: bool,
    progress_time: Duration,
    covered_time: Duration,
    /// The end of the listed ids.
    cursor: ArchiveCursor,
    /// The number of ids that were listed since the archive last changed its chain hash.
    listed_count: u64,
    /// The archive's end, as the source last claimed it.
    claimed_end: ArchivePosition,
    max_queue_length: usize,
    min_interval: Duration,
    /// Each reset lets a source have its whole archive listed again.
    reset_backoff: BackoffTimer,
}

impl Listing {
    pub(crate) fn new(config: &FollowerConfig, source: ValidatorIndex, now: Duration) -> Self {
        Self {
            source,
            queue: VecDeque::new(),
            is_connected: false,
            has_backlog: true,
            is_request_pending: false,
            is_request_obsolete: false,
            request_time: Duration::ZERO,
            checkpoint: CheckpointRank::ZERO,
            needed_checkpoint: CheckpointRank::ZERO,
            needs_causal_order: config.needs_causal_order,
            progress_time: now,
            covered_time: Duration::ZERO,
            cursor: ArchiveCursor::default(),
            listed_count: 0,
            claimed_end: ArchivePosition::ZERO,
            max_queue_length: config.max_queued_pages * PAGE_LENGTH,
            min_interval: config.min_list_interval,
            reset_backoff: BackoffTimer::new(config.fault_backoff),
        }
    }

    /// Returns the end of the prefix whose records the sink holds. A later follower can start there.
    pub fn get_covered_cursor(&self) -> ArchiveCursor {
        self.queue.front().map_or(self.cursor, |record| record.cursor)
    }

    /// Returns when the covered cursor last advanced, or the follower was created.
    pub fn get_progress_time(&self) -> Duration {
        self.progress_time
    }

    /// Returns when a list last showed that the sink holds the whole archive.
    pub fn get_covered_time(&self) -> Duration {
        self.covered_time
    }

    pub fn get_listed_end(&self) -> ArchivePosition {
        self.cursor.position
    }

    /// Returns how many records the source claims beyond the covered cursor.
    pub fn get_lag(&self) -> u64 {
        self.get_covered_cursor().position.count_records_until(self.claimed_end)
    }

    /// Returns whether the source can be followed only from a checkpoint that the sink lacks.
    pub fn needs_checkpoint(&self) -> bool {
        self.needed_checkpoint > self.checkpoint
    }

    pub fn is_request_pending(&self) -> bool {
        self.is_request_pending
    }

    pub fn has_queued_records(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn iter_queued_ids(&self) -> impl Iterator<Item = RecordId> {
        self.queue.iter().map(|record| record.id)
    }

    /// Iterates over the queued records from `position` of the archive.
    pub(crate) fn iter_from(
        &self,
        position: ArchivePosition,
    ) -> impl Iterator<Item = (ArchivePosition, &RecordId)> {
        let index = self.queue.partition_point(|record| record.cursor.position < position);
        self.queue.range(index..).map(|record| (record.cursor.position, &record.id))
    }

    pub(crate) fn pop_covered_records(&mut self, missing: &MissingRecords, now: Duration) {
        while self.queue.pop_front_if(|record| missing.get(&record.id).is_none()).is_some() {
            self.progress_time = now;
        }
    }

    pub(crate) fn reset_cursor(&mut self, cursor: ArchiveCursor) {
        self.cursor = cursor;
        self.is_request_obsolete = self.is_request_pending;
        self.needed_checkpoint = CheckpointRank::ZERO;
        self.has_backlog = true;
        self.queue.clear();
    }

    /// Returns whether the source may be listed now.
    pub(crate) fn poll_ready(&self, timer: &mut Timer) -> bool {
        let ready_time =
            self.reset_backoff.get_end_time().max(self.request_time + self.min_interval);
        !self.is_request_pending
            && self.is_connected
            && self.queue.len() + PAGE_LENGTH <= self.max_queue_length
            && timer.poll_deadline(ready_time)
    }

    pub(crate) fn start_request(&mut self, now: Duration) -> Request {
        self.is_request_pending = true;
        self.is_request_obsolete = false;
        self.has_backlog = false;
        self.request_time = now;
        Request::ListRecords {
            start: self.cursor.position,
            // The ids would be discarded, and would delay the checkpoint's download.
            limit: if self.needs_checkpoint() { 0 } else { PAGE_LENGTH as u16 },
            checkpoint: self.checkpoint,
        }
    }

    /// Returns whether `list` starts after the cursor, and the sink's checkpoint covers the difference.
    pub(crate) fn can_skip_to(&self, list: &RecordIds) -> bool {
        !self.is_request_obsolete
            && list.start.position > self.cursor.position
            && (CheckpointRank(1)..=self.checkpoint).contains(&list.checkpoint)
    }

    pub(crate) fn handle_list(
        &mut self,
        now: Duration,
        list: &RecordIds,
        sink: &SinkState,
        is_stored: impl Fn(&RecordId) -> bool,
        missing: &mut MissingRecords,
    ) -> ListOutcome {
        if mem::take(&mut self.is_request_obsolete) {
            return ListOutcome::NothingQueued;
        }
        self.claimed_end = list.archive_end;
        let is_needed = self.needs_causal_order || list.start.position > self.cursor.position;
        self.needed_checkpoint = if is_needed { list.checkpoint } else { CheckpointRank::ZERO };
        if self.needs_checkpoint() {
            return ListOutcome::NeedsCheckpoint(list.checkpoint);
        }
        if list.start != self.cursor {
            self.reset_backoff.record_failure(now);
            self.listed_count = 0;
            return ListOutcome::CursorReset;
        }
        let old_length = self.queue.len();
        if old_length == 0 && !list.ids.is_empty() {
            self.progress_time = now;
        }
        for id in &list.ids {
            if !is_stored(id) {
                missing.insert(*id, now + sink.grace_period);
                self.queue.push_back(QueuedRecord { cursor: self.cursor, id: *id });
            }
            self.cursor.advance(id);
        }
        if self.get_lag() == 0 {
            self.covered_time = now;
        }
        // Stored ids never fill the queue, so this is what stops an endless list of them. An honest
        // archive that is this much longer than the sink's is still listed in its turn.
        self.listed_count += list.ids.len() as u64;
        self.has_backlog = list.ids.len() >= MIN_BACKLOG_LIST_LENGTH
            && self.cursor.position < list.archive_end
            && self.listed_count < 2 * sink.record_count + self.max_queue_length as u64;
        if self.queue.len() > old_length {
            ListOutcome::RecordsQueued
        } else {
            ListOutcome::NothingQueued
        }
    }
}
