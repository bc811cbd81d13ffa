//! Follows the own validator's archive, to learn which records it has.
//!
//! A record stops being missing only when the own cursor covers it. Peers' cursors therefore stay
//! valid for as long as the archive has the own cursor as a prefix, which the chain hash shows.

use std::{mem, time::Duration};

use quorumpay_protocol::{
    RecordId,
    message::{RecordIds, Request, Response},
    recovery::ArchiveCursor,
};

use super::{ArchiveRebuilt, PAGE_LENGTH, Purpose, missing::MissingRecords, window::IdWindow};
use crate::context::{Context, Reply};

/// The interval while some record is missing. It adds to the grace period.
const BUSY_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

enum Phase {
    /// Checks the checkpoint's cursor.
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
    has_backlog: bool,
    list_time: Duration,
}

impl OwnArchive {
    pub(super) fn new(cursor: ArchiveCursor, window: IdWindow, now: Duration) -> Self {
        Self {
            phase: Phase::Verifying,
            cursor,
            window,
            acknowledged: Vec::new(),
            is_listing: false,
            has_backlog: false,
            list_time: now,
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
        self.has_backlog = true;
    }

    pub(super) fn poll(&mut self, context: &mut Context, missing: &MissingRecords) {
        let is_idle = self.get_sync_time().is_some() && missing.len() == 0;
        let due_time = self.list_time + if is_idle { IDLE_INTERVAL } else { BUSY_INTERVAL };
        if self.is_listing || !(self.has_backlog || context.is_due(due_time)) {
            return;
        }
        (self.is_listing, self.has_backlog, self.list_time) = (true, false, context.now);
        let (start, limit) = match self.phase {
            Phase::Verifying => (self.cursor.record_count, 0),
            Phase::Loading(cursor) => (cursor.record_count, PAGE_LENGTH as u16),
            Phase::Following(_) => (self.cursor.record_count, PAGE_LENGTH as u16),
        };
        let purpose = Purpose::ListOwn { acknowledged: mem::take(&mut self.acknowledged) };
        context.send_own_request(&Request::ListRecords { start, limit }, purpose);
    }

    pub(super) fn handle_list(
        &mut self,
        missing: &mut MissingRecords,
        acknowledged: Vec<RecordId>,
        reply: Reply,
    ) -> Result<(), ArchiveRebuilt> {
        self.is_listing = false;
        let Some(Response::RecordIds(RecordIds { start, ids, record_count })) = reply.response
        else {
            self.acknowledged.extend(acknowledged);
            self.has_backlog = false;
            return Ok(());
        };
        let is_continuous = match self.phase {
            Phase::Loading(cursor) => start.record_count == cursor.record_count,
            Phase::Verifying | Phase::Following(_) => start == self.cursor,
        };
        if !is_continuous {
            return Err(ArchiveRebuilt);
        }
        if let Phase::Verifying = self.phase {
            let record_count = self.window.restart(record_count);
            self.phase = Phase::Loading(ArchiveCursor { record_count, ..start });
            self.has_backlog = true;
            return Ok(());
        }
        let mut cursor = start;
        for id in &ids {
            self.window.insert(id, cursor.record_count);
            missing.remove(id);
            cursor.advance(id);
        }
        if cursor.record_count < record_count {
            match &mut self.phase {
                Phase::Loading(loaded) => *loaded = cursor,
                _ => self.cursor = cursor,
            }
            self.acknowledged.extend(acknowledged);
            self.has_backlog = !ids.is_empty();
            return Ok(());
        }
        (self.phase, self.cursor) = (Phase::Following(reply.send_time), cursor);
        for id in &acknowledged {
            self.window.insert(id, cursor.record_count);
            missing.remove(id);
        }
        Ok(())
    }
}
