//! Follows the own validator's archive, to learn which records it has.
//!
//! A record stops being missing only when the own cursor covers it. Peers' cursors therefore stay
//! valid for as long as the archive has the own cursor as a prefix, which the chain hash shows.

use std::{mem, time::Duration};

use quorumpay_follower::{ArchiveFollower, PAGE_LENGTH};
use quorumpay_protocol::{
    CheckpointRank, RecordId,
    message::{RecordIds, Rejection, Request, Response},
    recovery::ArchiveCursor,
};
use quorumpay_sansio::Timer;

use super::window::IdWindow;
use crate::context::RequestResult;

/// The interval after a failed request, and before the first one.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The interval while no grace period ends.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// The own archive is no longer the one that the cursors were computed for.
pub(crate) struct ArchiveRebuilt;

enum Phase {
    /// Checks the saved cursor.
    Verifying,
    /// Fills the window from the given cursor. The chain hash of the first cursor is unknown.
    Loading(ArchiveCursor),
    /// Holds the send time of the last request that reached the end of the archive.
    Following(Duration),
}

pub(super) struct OwnArchive {
    phase: Phase,
    cursor: ArchiveCursor,
    window: IdWindow,
    /// Applied records that no request sent since has covered. The archive may hold them under
    /// other ids, or from long ago.
    acknowledged: Vec<RecordId>,
    is_listing: bool,
    /// When the next request is due.
    list_time: Duration,
    /// When the grace period of the newest missing record ends.
    grace_end_time: Duration,
}

impl OwnArchive {
    pub(super) fn new(cursor: ArchiveCursor, window: IdWindow, now: Duration) -> Self {
        Self {
            phase: Phase::Verifying,
            cursor,
            window,
            acknowledged: Vec::new(),
            is_listing: false,
            list_time: now + RETRY_INTERVAL,
            grace_end_time: Duration::ZERO,
        }
    }

    pub(super) fn get_cursor(&self) -> ArchiveCursor {
        self.cursor
    }

    pub(super) fn get_window(&self) -> &IdWindow {
        &self.window
    }

    /// Returns a time at which the archive had nothing beyond the cursor, once the window is filled.
    pub(super) fn get_sync_time(&self) -> Option<Duration> {
        match self.phase {
            Phase::Following(time) => Some(time),
            Phase::Verifying | Phase::Loading(_) => None,
        }
    }

    pub(super) fn acknowledge_record(&mut self, id: RecordId) {
        self.acknowledged.push(id);
        self.list_time = Duration::ZERO;
    }

    /// Schedules the request that shows which records have arrived by `grace_end_time`.
    pub(super) fn schedule_list(&mut self, grace_end_time: Duration) {
        self.grace_end_time = self.grace_end_time.max(grace_end_time);
        self.list_time = self.list_time.min(grace_end_time);
    }

    /// Returns the request that is due, and the acknowledged records that its response will cover.
    pub(super) fn poll_request(&mut self, timer: &mut Timer) -> Option<(Request, Vec<RecordId>)> {
        if self.is_listing || !timer.poll_deadline(self.list_time) {
            return None;
        }
        self.is_listing = true;
        let is_in_grace = self.grace_end_time > timer.now;
        self.list_time = if is_in_grace { self.grace_end_time } else { timer.now + IDLE_INTERVAL };
        let (start, limit) = match self.phase {
            Phase::Verifying => (self.cursor.position, 0),
            Phase::Loading(cursor) => (cursor.position, PAGE_LENGTH as u16),
            Phase::Following(_) => (self.cursor.position, PAGE_LENGTH as u16),
        };
        Some((
            Request::ListRecords { start, limit, checkpoint: CheckpointRank::ZERO },
            mem::take(&mut self.acknowledged),
        ))
    }

    pub(super) fn handle_list(
        &mut self,
        follower: &mut ArchiveFollower,
        acknowledged: Vec<RecordId>,
        reply: RequestResult,
    ) -> Result<(), ArchiveRebuilt> {
        self.is_listing = false;
        if reply.response == Some(Response::Rejected(Rejection::Unreadable)) {
            // The window only saves fetches. Past the cursor, damage hides whether the archive is the same.
            let Phase::Loading(cursor) = &mut self.phase else { return Err(ArchiveRebuilt) };
            cursor.position += PAGE_LENGTH as u64;
        }
        let Some(Response::RecordIds(RecordIds { start, ids, archive_end, .. })) = reply.response
        else {
            self.acknowledged.extend(acknowledged);
            self.list_time = reply.send_time + RETRY_INTERVAL;
            return Ok(());
        };
        let is_continuous = match self.phase {
            // Pruning moves `start`. That is harmless unless it hides the chain hash of the cursor.
            // A skipped page may extend beyond the archive's end.
            Phase::Loading(cursor) => {
                start.position >= cursor.position.min(archive_end.max(self.cursor.position))
            }
            Phase::Verifying if self.cursor == ArchiveCursor::default() => true,
            Phase::Verifying | Phase::Following(_) => start == self.cursor,
        };
        if !is_continuous {
            return Err(ArchiveRebuilt);
        }
        if let Phase::Verifying = self.phase {
            let position = self.window.restart(archive_end);
            self.phase = Phase::Loading(ArchiveCursor { position, ..start });
            self.list_time = Duration::ZERO;
            return Ok(());
        }
        let mut cursor = start;
        for id in &ids {
            self.window.insert(id, cursor.position);
            follower.mark_stored(id);
            cursor.advance(id);
        }
        if cursor.position < archive_end {
            match &mut self.phase {
                Phase::Loading(loaded) => *loaded = cursor,
                _ => self.cursor = cursor,
            }
            self.acknowledged.extend(acknowledged);
            self.list_time =
                if ids.is_empty() { reply.send_time + RETRY_INTERVAL } else { Duration::ZERO };
            return Ok(());
        }
        (self.phase, self.cursor) = (Phase::Following(reply.send_time), cursor);
        for id in &acknowledged {
            self.window.insert(id, cursor.position);
            follower.mark_stored(id);
        }
        Ok(())
    }
}
