//! Compares a peer's queue with the part of the own archive that is older than the id window.
//!
//! A peer that was down for long, or rebuilt its archive, lists records that the own validator
//! applied long ago. They look missing until fetching them yields duplicates. A search then reads
//! the own archive backwards until it finds them. Archives have nearly the same order, so each later
//! page of that peer needs only a few own pages near the previous match.

use std::{collections::HashSet, time::Duration};

use quorumpay_follower::{ArchiveFollower, Listing, PAGE_LENGTH};
use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, RecordId, ValidatorIndex,
    message::{Request, Response},
};
use quorumpay_sansio::Timer;

/// The distance, in pages, from the previous match within which the next match is expected.
const ALIGNED_PAGE_RANGE: u64 = 2;
/// How long a search pauses its peer. A sender can cause searches of the whole archive, for all peers.
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// One peer's position in the old part of the own archive.
pub(super) struct ArchiveSearch {
    pub(super) peer: ValidatorIndex,
    search: Option<Search>,
    /// The highest own page in which the last search matched.
    aligned_page: Option<u64>,
    /// The peer's records below this position have had a search of the whole history.
    searched_end: ArchivePosition,
}

struct Search {
    unmatched_ids: HashSet<RecordId>,
    pause_end_time: Option<Duration>,
    page: u64,
    /// Where the search ends if nothing has matched. After a match, it ends at a page without one.
    last_page: u64,
    /// `None` while a request is in flight.
    read_time: Option<Duration>,
}

impl ArchiveSearch {
    pub(super) fn new(peer: ValidatorIndex) -> Self {
        Self { peer, search: None, aligned_page: None, searched_end: ArchivePosition::ZERO }
    }

    /// Returns whether the peer is neither listed nor fetched from, because a search has just started.
    pub(super) fn poll_pause(&mut self, timer: &mut Timer) -> bool {
        let Some(search) = &mut self.search else { return false };
        !timer.poll_deadline(*search.pause_end_time.get_or_insert(timer.now + MAX_PAUSE))
    }

    pub(super) fn is_running(&self) -> bool {
        self.search.is_some()
    }

    /// Follows a reset of the peer's cursor.
    pub(super) fn reset_positions(&mut self) {
        self.aligned_page = None;
        self.searched_end = ArchivePosition::ZERO;
    }

    /// Searches everything below `window_start`, at most once for each of the peer's records.
    pub(super) fn start_full_search(&mut self, listing: &Listing, window_start: ArchivePosition) {
        let is_new = listing.get_covered_cursor().position >= self.searched_end;
        if is_new && window_start > ArchivePosition::ZERO && !self.is_running() {
            self.searched_end = listing.get_listed_end();
            self.start_search(listing, (window_start.0 - 1) / PAGE_LENGTH as u64, 0);
        }
    }

    /// Searches near the previous match, if there was one.
    pub(super) fn start_aligned_search(&mut self, listing: &Listing) {
        if let Some(page) = self.aligned_page.filter(|_| !self.is_running()) {
            let last_page = page.saturating_sub(ALIGNED_PAGE_RANGE);
            self.start_search(listing, page + ALIGNED_PAGE_RANGE, last_page);
        }
    }

    fn start_search(&mut self, listing: &Listing, page: u64, last_page: u64) {
        let unmatched_ids = listing.iter_queued_ids().collect();
        self.search = Some(Search {
            unmatched_ids,
            pause_end_time: None,
            page,
            last_page,
            read_time: Some(Duration::ZERO),
        });
        self.aligned_page = None;
    }

    /// Returns the request for the next page, `interval` after the previous page has arrived.
    pub(super) fn poll_request(
        &mut self,
        timer: &mut Timer,
        interval: Duration,
    ) -> Option<Request> {
        let search = self.search.as_mut()?;
        if !timer.poll_deadline(search.read_time? + interval) {
            return None;
        }
        search.read_time = None;
        let (start, limit) =
            (ArchivePosition(search.page * PAGE_LENGTH as u64), PAGE_LENGTH as u16);
        Some(Request::ListRecords { start, limit, checkpoint: CheckpointRank::ZERO })
    }

    pub(super) fn handle_list(
        &mut self,
        follower: &mut ArchiveFollower,
        response: Option<Response>,
        now: Duration,
    ) {
        let Some(search) = &mut self.search else { return };
        search.read_time = Some(now);
        let Some(Response::RecordIds(list)) = response else { return };
        let mut has_match = false;
        for id in &list.ids {
            if search.unmatched_ids.remove(id) {
                follower.mark_stored(id);
                has_match = true;
            }
        }
        let is_finished = if has_match {
            self.aligned_page.get_or_insert(search.page);
            search.unmatched_ids.is_empty()
        } else {
            self.aligned_page.is_some() || search.page <= search.last_page
        };
        let is_pruned = list.start.position.0 > search.page * PAGE_LENGTH as u64;
        match search.page.checked_sub(1).filter(|_| !is_finished && !is_pruned) {
            Some(page) => search.page = page,
            None => self.search = None,
        }
    }
}
