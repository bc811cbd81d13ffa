//! Follows one peer's archive, and queues the records that the own validator may lack.

use std::{collections::VecDeque, time::Duration};

use quorumpay_protocol::{
    RecordId, ValidatorIndex,
    message::{RecordIds, Request},
    recovery::ArchiveCursor,
};
use quorumpay_service::Backoff;

use super::{PAGE_LENGTH, Purpose, missing::MissingRecords, own_archive::OwnArchive};
use crate::context::Context;

/// A peer is listed only while a page fits below this bound. At 72 bytes for each entry and about
/// 100 for each missing record, a flooding peer occupies 2.8 MB. The other three pages last for
/// a second at 2 million transfers/s, which covers the pipeline and the listing of the own archive.
const MAX_QUEUE_LENGTH: usize = 4 * PAGE_LENGTH;
/// A shorter list does not earn the peer another request out of turn.
const MIN_BACKLOG_LIST_LENGTH: usize = 256;
/// Each reset lets a peer have its whole archive listed again.
const RESET_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

pub(super) struct QueuedRecord {
    /// The cursor just before the record, so `record_count` is its position.
    pub(super) cursor: ArchiveCursor,
    pub(super) id: RecordId,
}

/// What a list of ids did to the queue.
#[derive(PartialEq, Eq)]
pub(super) enum ListOutcome {
    NothingMissing,
    RecordsQueued,
    /// The archive was rebuilt or the peer lies. It is followed again from the start.
    CursorReset,
}

pub(super) struct PeerArchive {
    pub(super) index: ValidatorIndex,
    /// The listed records that were missing, in the peer's order, from the first that still is.
    pub(super) queue: VecDeque<QueuedRecord>,
    /// When the covered cursor last advanced, or following began.
    pub(super) progress_time: Duration,
    pub(super) has_backlog: bool,
    pub(super) is_listing: bool,
    pub(super) list_time: Duration,
    /// The end of the listed ids.
    cursor: ArchiveCursor,
    /// The archive's length, as the peer last claimed it.
    claimed_count: u64,
    reset_backoff: Backoff,
}

impl PeerArchive {
    pub(super) fn new(index: ValidatorIndex, cursor: ArchiveCursor, now: Duration) -> Self {
        Self {
            index,
            queue: VecDeque::new(),
            progress_time: now,
            has_backlog: true,
            is_listing: false,
            list_time: Duration::ZERO,
            cursor,
            claimed_count: 0,
            reset_backoff: RESET_BACKOFF,
        }
    }

    /// Returns the end of the prefix whose records the own archive covers.
    pub(super) fn get_covered_cursor(&self) -> ArchiveCursor {
        self.queue.front().map_or(self.cursor, |record| record.cursor)
    }

    pub(super) fn get_listed_count(&self) -> u64 {
        self.cursor.record_count
    }

    pub(super) fn get_lag(&self) -> u64 {
        self.claimed_count.saturating_sub(self.get_covered_cursor().record_count)
    }

    /// Iterates over the queued records from `position` of the archive.
    pub(super) fn iter_from(&self, position: u64) -> impl Iterator<Item = (u64, &RecordId)> {
        let index = self.queue.partition_point(|record| record.cursor.record_count < position);
        self.queue.range(index..).map(|record| (record.cursor.record_count, &record.id))
    }

    pub(super) fn pop_covered_records(&mut self, missing: &MissingRecords, now: Duration) {
        while self.queue.pop_front_if(|record| missing.get(&record.id).is_none()).is_some() {
            self.progress_time = now;
        }
    }

    pub(super) fn can_list(&self, context: &mut Context) -> bool {
        !self.is_listing
            && context.is_connected(self.index)
            && self.queue.len() + PAGE_LENGTH <= MAX_QUEUE_LENGTH
            && context.is_due(self.reset_backoff.get_end_time())
    }

    pub(super) fn request_list(&mut self, context: &mut Context) {
        (self.is_listing, self.has_backlog, self.list_time) = (true, false, context.now);
        let (start, limit) = (self.cursor.record_count, PAGE_LENGTH as u16);
        context.send_request(self.index, &Request::ListRecords { start, limit }, Purpose::ListPeer);
    }

    pub(super) fn handle_list(
        &mut self,
        own_archive: &OwnArchive,
        missing: &mut MissingRecords,
        list: &RecordIds,
        now: Duration,
        grace_end_time: Duration,
    ) -> ListOutcome {
        self.claimed_count = list.record_count;
        if list.start != self.cursor {
            (self.cursor, self.has_backlog) = (ArchiveCursor::default(), true);
            self.queue.clear();
            self.reset_backoff.record_failure(now);
            return ListOutcome::CursorReset;
        }
        let old_length = self.queue.len();
        if old_length == 0 && !list.ids.is_empty() {
            self.progress_time = now;
        }
        for id in &list.ids {
            if !own_archive.get_window().contains(id) {
                missing.insert(*id, grace_end_time);
                self.queue.push_back(QueuedRecord { cursor: self.cursor, id: *id });
            }
            self.cursor.advance(id);
        }
        // Known ids never fill the queue, so this is what stops an endless list of them. An honest
        // archive that is this much longer than the own one is still listed in its turn.
        let plausible_count = 2 * own_archive.get_cursor().record_count + MAX_QUEUE_LENGTH as u64;
        self.has_backlog = list.ids.len() >= MIN_BACKLOG_LIST_LENGTH
            && self.cursor.record_count < list.record_count.min(plausible_count);
        if self.queue.len() > old_length {
            ListOutcome::RecordsQueued
        } else {
            ListOutcome::NothingMissing
        }
    }
}
