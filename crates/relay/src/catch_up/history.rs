//! Compares a peer's queue with the part of the own archive that is older than the id window.
//!
//! A peer that was down for long, or rebuilt its archive, lists records that the own validator
//! applied long ago. They look missing until fetching them yields duplicates. A search then reads
//! the own archive backwards until it meets them. Archives have nearly the same order, so each later
//! page of that peer needs only a few own pages near the previous match.

use std::time::Duration;

use foldhash::HashSet;
use quorumpay_protocol::{
    RecordId, ValidatorIndex,
    message::{Request, Response},
};

use super::{PAGE_LENGTH, Purpose, missing::MissingRecords, peer_archive::PeerArchive};
use crate::context::Context;

/// The distance, in pages, from the previous match within which the next match is expected.
const ALIGNED_PAGE_RANGE: u64 = 2;

/// One peer's position in the old part of the own archive.
#[derive(Default)]
pub(super) struct History {
    search: Option<Search>,
    /// The highest own page in which the last search matched.
    aligned_page: Option<u64>,
    /// The peer's records below this position have had a search of the whole history.
    searched_count: u64,
}

struct Search {
    unmatched_ids: HashSet<RecordId>,
    page: u64,
    /// Where the search ends if nothing has matched. After a match, it ends at a page without one.
    last_page: u64,
    /// `None` while a request is in flight.
    read_time: Option<Duration>,
}

impl History {
    /// The peer is neither listed nor fetched from during a search.
    pub(super) fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    /// Follows a reset of the peer's cursor.
    pub(super) fn forget_positions(&mut self) {
        (self.aligned_page, self.searched_count) = (None, 0);
    }

    /// Searches everything below `window_start`, at most once for each of the peer's records.
    pub(super) fn start_full_search(&mut self, peer: &PeerArchive, window_start: u64) {
        let is_new = peer.get_covered_cursor().record_count >= self.searched_count;
        if is_new && window_start > 0 && !self.is_searching() {
            self.searched_count = peer.get_listed_count();
            self.start_search(peer, (window_start - 1) / PAGE_LENGTH as u64, 0);
        }
    }

    /// Searches near the previous match, if there was one.
    pub(super) fn start_aligned_search(&mut self, peer: &PeerArchive) {
        if let Some(page) = self.aligned_page.filter(|_| !self.is_searching()) {
            let last_page = page.saturating_sub(ALIGNED_PAGE_RANGE);
            self.start_search(peer, page + ALIGNED_PAGE_RANGE, last_page);
        }
    }

    fn start_search(&mut self, peer: &PeerArchive, page: u64, last_page: u64) {
        let unmatched_ids = peer.queue.iter().map(|record| record.id).collect();
        self.search =
            Some(Search { unmatched_ids, page, last_page, read_time: Some(Duration::ZERO) });
        self.aligned_page = None;
    }

    /// Reads the next page, `interval` after the previous one.
    pub(super) fn poll(&mut self, context: &mut Context, peer: ValidatorIndex, interval: Duration) {
        if let Some(search) = &mut self.search
            && search.read_time.take_if(|time| context.is_due(*time + interval)).is_some()
        {
            let (start, limit) = (search.page * PAGE_LENGTH as u64, PAGE_LENGTH as u16);
            let request = Request::ListRecords { start, limit };
            context.send_own_request(&request, Purpose::ListHistory { peer });
        }
    }

    pub(super) fn handle_list(
        &mut self,
        missing: &mut MissingRecords,
        response: Option<Response>,
        now: Duration,
    ) {
        let Some(search) = &mut self.search else { return };
        search.read_time = Some(now);
        let Some(Response::RecordIds(list)) = response else { return };
        let mut has_match = false;
        for id in &list.ids {
            if search.unmatched_ids.remove(id) {
                missing.remove(id);
                has_match = true;
            }
        }
        let is_finished = if has_match {
            self.aligned_page.get_or_insert(search.page);
            search.unmatched_ids.is_empty()
        } else {
            self.aligned_page.is_some() || search.page <= search.last_page
        };
        match search.page.checked_sub(1).filter(|_| !is_finished) {
            Some(page) => search.page = page,
            None => self.search = None,
        }
    }
}
