//! Catch-up: sends the own validator every record of every peer's archive that it lacks.
//!
//! An [`ArchiveFollower`] lists and fetches the records. This module is its sink: it follows the own
//! validator's archive, and tells the follower which records are stored there.

mod archive_search;
mod own_archive;
mod polling;
mod window;

use std::{collections::BTreeMap, time::Duration};

use quorumpay_driver::ValidatorSet;
use quorumpay_follower::{
    ApplyBatch, ArchiveFollower, Chunk, Effect, FollowerConfig, ListOutcome, Listing,
    MAX_RESPONSE_DURATION, PAGE_INTERVAL, PAGE_LENGTH, SinkState,
};
use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, Committee, RecordId, ValidatorIndex,
    compact::CompactRecord,
    message::{ApplyResult, Response},
};
use rand::{Rng, seq::SliceRandom};

pub(crate) use self::own_archive::ArchiveRebuilt;
use self::{
    archive_search::ArchiveSearch, own_archive::OwnArchive, polling::PollingPolicy,
    window::IdWindow,
};
use crate::{
    context::{Context, RequestResult},
    cursors::CatchUpCursors,
    state_sync::Backlog,
};

/// Recovery stops waiting for a peer's queue that has not advanced for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// A peer counts as followed for this long without progress: above a rotation through 255 peers, 13 s.
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) enum RequestKind {
    ListOwn {
        acknowledged: Vec<RecordId>,
    },
    SearchOwn {
        peer: ValidatorIndex,
    },
    ListPeer,
    Fetch(Chunk),
    /// With the leaf count of each record.
    Apply(ApplyBatch, Vec<u16>),
    CompleteInitialCatchUp,
}

pub(crate) struct CatchUp {
    follower: ArchiveFollower,
    own_archive: OwnArchive,
    /// By validator index.
    searches: Vec<ArchiveSearch>,
    polling: PollingPolicy,
    /// Covers the records that the peers' cursors have skipped.
    checkpoint: CheckpointRank,
    /// The archive end in each peer's first list, until the initial catch-up is complete.
    initial_ends: Option<BTreeMap<ValidatorIndex, ArchivePosition>>,
}

impl CatchUp {
    pub(crate) fn new<K>(context: &mut Context<K>, cursors: &CatchUpCursors) -> Self {
        let (committee, now) = (context.network.get_committee(), context.timer.now);
        let mut peers: Vec<_> = context.iter_peers().collect();
        peers.shuffle(&mut context.random);
        let sources = peers.iter().map(|peer| (*peer, cursors.get_peer_cursor(*peer)));
        let mut follower = ArchiveFollower::new(now, FollowerConfig::default(), committee, sources);
        for peer in peers {
            follower.set_connected(peer, context.is_connected(peer));
        }
        follower.set_checkpoint(cursors.checkpoint);
        let window = IdWindow::new(context.id_window_length, context.random.random());
        Self {
            follower,
            own_archive: OwnArchive::new(cursors.own_cursor, window, now),
            searches: committee.iter_indexes().map(ArchiveSearch::new).collect(),
            polling: PollingPolicy::default(),
            checkpoint: cursors.checkpoint,
            initial_ends: Some(BTreeMap::new()),
        }
    }

    pub(crate) fn get_cursors(&self) -> CatchUpCursors {
        CatchUpCursors {
            own_cursor: self.own_archive.get_cursor(),
            peer_cursors: self.iter_listings().map(Listing::get_covered_cursor).collect(),
            checkpoint: self.checkpoint,
        }
    }

    /// Takes the own validator's newest checkpoint, which decreases only if its state was replaced.
    pub(crate) fn set_checkpoint(
        &mut self,
        checkpoint: CheckpointRank,
    ) -> Result<(), ArchiveRebuilt> {
        if checkpoint > self.checkpoint {
            self.checkpoint = checkpoint;
            self.follower.set_checkpoint(checkpoint);
        }
        (checkpoint == self.checkpoint).then_some(()).ok_or(ArchiveRebuilt)
    }

    pub(crate) fn classify_backlog(&self, committee: &Committee, now: Duration) -> Backlog {
        let pruned_count =
            self.iter_listings().filter(|listing| listing.needs_checkpoint()).count();
        // Half of the timeout, so that a short download ends before the relay is unready.
        let followed_count = (self.searches.iter())
            .filter(|search| self.is_following(search.peer, now + FOLLOW_TIMEOUT / 2))
            .count();
        // Otherwise an honest peer still has every missing record.
        if pruned_count > committee.get_max_faulty()
            || (pruned_count > 0 && followed_count < committee.get_quorum() - 1)
        {
            Backlog::Pruned
        } else if pruned_count > 0
            || self.iter_listings().any(|listing| listing.get_lag() > PAGE_LENGTH as u64)
        {
            Backlog::Long
        } else {
            Backlog::Short
        }
    }

    /// Returns the (f + 1)-th highest number of uncovered records among the peers.
    pub(crate) fn get_lag(&self, max_faulty: usize) -> u64 {
        let mut lags: Vec<_> = self.iter_listings().map(Listing::get_lag).collect();
        *lags.select_nth_unstable_by(max_faulty, |left, right| right.cmp(left)).1
    }

    pub(crate) fn get_missing_count(&self) -> usize {
        self.follower.get_missing_count()
    }

    /// Returns whether `peer`'s queue is advancing, and has not reached `position` yet. While the
    /// relay `is_receiving`, the ids or the records that advance it may be in transit.
    pub(crate) fn is_approaching(
        &self,
        peer: ValidatorIndex,
        position: ArchivePosition,
        now: Duration,
        is_receiving: bool,
    ) -> bool {
        let listing = self.follower.get_listing(peer);
        let is_waiting = listing.has_queued_records()
            || (listing.is_request_pending() && !listing.needs_checkpoint());
        let timeout =
            if is_receiving && is_waiting { MAX_RESPONSE_DURATION } else { PROGRESS_TIMEOUT };
        listing.get_covered_cursor().position < position
            && now < listing.get_progress_time() + timeout
    }

    pub(crate) fn is_following(&self, peer: ValidatorIndex, now: Duration) -> bool {
        let listing = self.follower.get_listing(peer);
        now < listing.get_progress_time().max(listing.get_covered_time()) + FOLLOW_TIMEOUT
    }

    pub(crate) fn handle_progress(&mut self, now: Duration, peer: ValidatorIndex) {
        self.follower.handle_progress(now, peer);
    }

    pub(crate) fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        self.follower.set_connected(peer, is_connected);
    }

    /// Prefetches only from `active` peers. Any other may need its CPU and link for its own catch-up.
    pub(crate) fn set_active_validators(&mut self, active: ValidatorSet) {
        self.follower.set_prefetching_sources(|peer| active.contains(peer));
    }

    pub(crate) fn poll(&mut self, context: &mut Context<impl From<RequestKind>>, is_paused: bool) {
        if let Some((request, acknowledged)) = self.own_archive.poll_request(&mut context.timer) {
            context.send_own_request(&request, RequestKind::ListOwn { acknowledged });
        }
        if self.own_archive.get_sync_time().is_none() {
            return;
        }
        self.polling
            .update_sample(self.own_archive.get_cursor().get_record_count(), context.timer.now);
        self.update_sink_state();
        let search_count = self.searches.iter().filter(|search| search.is_running()).count();
        for search in &mut self.searches {
            self.follower
                .set_paused(search.peer, is_paused || search.poll_pause(&mut context.timer));
        }
        self.follower.poll_records(&mut context.timer);
        self.follower.poll_lists(&mut context.timer, self.polling.get_rotation_interval());
        self.execute_effects(context);
        self.report_initial_catch_up(context);
        // All searches together read pages at the rate of all backlogs together.
        let interval = PAGE_INTERVAL * search_count as u32;
        for search in &mut self.searches {
            if let Some(request) = search.poll_request(&mut context.timer, interval) {
                context.send_own_request(&request, RequestKind::SearchOwn { peer: search.peer });
            }
        }
    }

    /// Sends an empty list of records once the own validator has what q - 1 peers first listed. Its
    /// readiness waits for that.
    fn report_initial_catch_up(&mut self, context: &mut Context<impl From<RequestKind>>) {
        let Some(ends) = &self.initial_ends else { return };
        let covered = ends.iter().filter(|(peer, end)| {
            self.follower.get_listing(**peer).get_covered_cursor().position >= **end
        });
        if covered.count() >= context.network.get_committee().get_quorum() - 1 {
            self.initial_ends = None;
            context.send_records(Vec::new(), RequestKind::CompleteInitialCatchUp);
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        kind: RequestKind,
        reply: RequestResult,
    ) -> Result<(), ArchiveRebuilt> {
        let now = context.timer.now;
        match kind {
            RequestKind::ListOwn { acknowledged } => {
                self.own_archive.handle_list(&mut self.follower, acknowledged, reply)?;
            }
            RequestKind::SearchOwn { peer } => {
                self.searches[usize::from(peer)].handle_list(
                    &mut self.follower,
                    reply.response,
                    now,
                );
            }
            RequestKind::ListPeer => self.handle_peer_list(now, reply),
            RequestKind::Fetch(chunk) => self.follower.handle_records(now, chunk, reply.response),
            RequestKind::Apply(batch, leaf_counts) => {
                self.handle_apply_results(context, batch, leaf_counts, reply.response)
            }
            RequestKind::CompleteInitialCatchUp => {}
        }
        self.execute_effects(context);
        Ok(())
    }

    fn handle_peer_list(&mut self, now: Duration, reply: RequestResult) {
        self.update_sink_state();
        let (peer, window) = (reply.validator, self.own_archive.get_window());
        let Some(Response::RecordIds(list)) = &reply.response else {
            return self.follower.handle_list_failure(peer);
        };
        if let Some(ends) = &mut self.initial_ends {
            ends.entry(peer).or_insert(list.archive_end);
        }
        let search = &mut self.searches[usize::from(peer)];
        match self.follower.handle_list(now, peer, list, |id| window.contains(id)) {
            ListOutcome::NothingQueued | ListOutcome::NeedsCheckpoint(_) => {}
            ListOutcome::RecordsQueued => {
                self.own_archive.schedule_list(now + self.polling.get_grace_period());
                search.start_aligned_search(self.follower.get_listing(peer));
            }
            ListOutcome::CursorReset => search.reset_positions(),
        }
    }

    fn handle_apply_results<K>(
        &mut self,
        context: &mut Context<K>,
        batch: ApplyBatch,
        leaf_counts: Vec<u16>,
        response: Option<Response>,
    ) {
        let results = match response {
            Some(Response::Applied(results)) => results,
            _ => Vec::new(),
        };
        for id in self.follower.handle_apply_results(context.timer.now, batch, &results) {
            self.own_archive.acknowledge_record(id);
        }
        for (result, leaf_count) in results.into_iter().zip(leaf_counts) {
            match result {
                ApplyResult::Applied(_) => self.polling.count_supplied_record(leaf_count),
                ApplyResult::Duplicate(_) => context.statistics.duplicate_record_count += 1,
                _ => {}
            }
        }
    }

    fn execute_effects(&mut self, context: &mut Context<impl From<RequestKind>>) {
        for effect in self.follower.take_effects() {
            match effect {
                Effect::List { source, request } => {
                    context.send_request(source, &request, RequestKind::ListPeer);
                }
                Effect::Fetch { source, request, chunk } => {
                    context.send_request(source, &request, RequestKind::Fetch(chunk));
                }
                Effect::Apply { records, batch } => {
                    let leaf_counts = records
                        .iter()
                        .map(|(_, bytes)| CompactRecord::read_leaf_count(bytes).unwrap_or(0))
                        .collect();
                    context.send_records(records, RequestKind::Apply(batch, leaf_counts));
                }
                Effect::Fetched { record_count, byte_count } => {
                    context.statistics.fetched_record_count += record_count as u64;
                    context.statistics.fetched_byte_count += byte_count as u64;
                }
                Effect::Fault { source, .. } => context.record_peer_failure(source),
                Effect::DuplicateLimitReached { source } => {
                    let window_start = self.own_archive.get_window().get_start_position();
                    let search = &mut self.searches[usize::from(source)];
                    search.start_full_search(self.follower.get_listing(source), window_start);
                }
            }
        }
    }

    fn update_sink_state(&mut self) {
        self.follower.set_sink_state(SinkState {
            record_count: self.own_archive.get_cursor().get_record_count(),
            grace_period: self.polling.get_grace_period(),
            sync_time: self.own_archive.get_sync_time().unwrap_or_default(),
        });
    }

    /// Iterates by validator index.
    fn iter_listings(&self) -> impl Iterator<Item = &Listing> {
        self.searches.iter().map(|search| self.follower.get_listing(search.peer))
    }
}
