//! Catch-up: hands the own validator every record of every peer's archive that it lacks.
//!
//! Each peer has a cursor and a bounded queue of the listed records that are missing. The queues
//! advance independently over one shared table, so a faulty peer blocks only its own queue, and a
//! record is fetched once however many peers list it.

mod fetch;
mod handover;
mod history;
mod missing;
mod own_archive;
mod pace;
mod peer_archive;
mod window;

use std::{collections::BTreeSet, time::Duration};

use foldhash::HashSet;
use quorumpay_protocol::{
    RecordId, ValidatorIndex,
    limits::MAX_LIST_LENGTH,
    message::{ApplyResult, Response},
};
use rand::{Rng, seq::SliceRandom};

use self::{
    fetch::Fetcher,
    handover::{Handover, SentRecord},
    history::History,
    missing::{MissingRecords, Stage},
    own_archive::OwnArchive,
    pace::Pace,
    peer_archive::{ListOutcome, PeerArchive},
    window::IdWindow,
};
use crate::{
    Checkpoint,
    context::{Context, Reply},
};

/// The ids that one `ListRecords` request asks for.
const PAGE_LENGTH: usize = MAX_LIST_LENGTH;
/// The interval between pages of all backlogs together, and of all history searches together:
/// 1.6 million ids/s. Catching up 2 million transfers/s from 27 peers lists about 0.5 million.
const PAGE_INTERVAL: Duration = Duration::from_micros(2500);
/// A peer's queue that has not advanced for this long is not worth waiting for.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum Purpose {
    ListOwn {
        acknowledged: Vec<RecordId>,
    },
    ListPeer,
    ListHistory {
        peer: ValidatorIndex,
    },
    Fetch(Vec<RecordId>),
    /// `source` is the peer in whose order the records were sent.
    Apply {
        source: ValidatorIndex,
        records: Vec<SentRecord>,
    },
}

/// The own archive is no longer the one that the cursors were computed for.
pub(crate) struct ArchiveRebuilt;

struct Peer {
    archive: PeerArchive,
    fetcher: Fetcher,
    history: History,
    /// Every record below this position of the peer's archive is sent or applied.
    head_position: u64,
}

pub(crate) struct CatchUp {
    own_archive: OwnArchive,
    /// By validator index. The own validator's entry is not in `rotation`, and stays empty.
    peers: Vec<Peer>,
    /// The peers in a random order, so that faulty ones are not adjacent.
    rotation: Vec<usize>,
    next_list_turn: usize,
    next_fetch_turn: usize,
    rotation_time: Duration,
    missing: MissingRecords,
    handover: Handover,
    pace: Pace,
}

impl CatchUp {
    pub(crate) fn new(context: &mut Context, checkpoint: &Checkpoint) -> Self {
        let indexes = context.network.get_committee().iter_indexes();
        let peers = indexes.clone().map(|index| Peer {
            archive: PeerArchive::new(index, checkpoint.get_peer_cursor(index), context.now),
            fetcher: Fetcher::new(),
            history: History::default(),
            head_position: 0,
        });
        let peers: Vec<_> = peers.collect();
        let mut rotation: Vec<_> =
            indexes.filter(|index| *index != context.own_validator).map(usize::from).collect();
        rotation.shuffle(&mut context.random);
        let window = IdWindow::new(context.id_window_length, context.random.random());
        Self {
            own_archive: OwnArchive::new(checkpoint.own_cursor, window, context.now),
            missing: MissingRecords::new(peers.len()),
            peers,
            rotation,
            next_list_turn: 0,
            next_fetch_turn: 0,
            rotation_time: Duration::ZERO,
            handover: Handover::default(),
            pace: Pace::default(),
        }
    }

    pub(crate) fn get_checkpoint(&self) -> Checkpoint {
        let peer_cursors = self.peers.iter().map(|peer| peer.archive.get_covered_cursor());
        Checkpoint {
            own_cursor: self.own_archive.get_cursor(),
            peer_cursors: peer_cursors.collect(),
        }
    }

    /// Returns the (f + 1)-th highest number of uncovered records among the peers.
    pub(crate) fn get_lag(&self, max_faulty: usize) -> u64 {
        let mut lags: Vec<_> = self.peers.iter().map(|peer| peer.archive.get_lag()).collect();
        *lags.select_nth_unstable_by(max_faulty, |left, right| right.cmp(left)).1
    }

    pub(crate) fn get_missing_count(&self) -> usize {
        self.missing.len()
    }

    /// Returns whether `peer`'s queue is advancing, and has not reached `position` yet.
    pub(crate) fn is_approaching(
        &self,
        peer: ValidatorIndex,
        position: u64,
        now: Duration,
    ) -> bool {
        let archive = &self.peers[usize::from(peer)].archive;
        archive.get_covered_cursor().record_count < position
            && now < archive.progress_time + PROGRESS_TIMEOUT
    }

    pub(crate) fn handle_connected(&mut self, peer: ValidatorIndex) {
        self.peers[usize::from(peer)].archive.has_backlog = true;
    }

    pub(crate) fn poll(&mut self, context: &mut Context) {
        self.own_archive.poll(context);
        if let Some(sync_time) = self.own_archive.get_sync_time() {
            self.pace.update_sample(self.own_archive.get_cursor().record_count, context.now);
            self.transfer_records(context, sync_time);
            self.list_backlogs(context);
            self.list_next_peer(context);
        }
    }

    fn transfer_records(&mut self, context: &mut Context, sync_time: Duration) {
        let first_turn = self.next_fetch_turn;
        for turn in (first_turn..self.rotation.len()).chain(0..first_turn) {
            let Peer { archive, fetcher, history, head_position } =
                &mut self.peers[self.rotation[turn]];
            archive.pop_covered_records(&self.missing, context.now);
            if archive.queue.is_empty() || history.is_searching() || !fetcher.is_trusted(context) {
                continue;
            }
            self.handover.poll(context, &mut self.missing, archive, head_position);
            if fetcher.poll(context, &mut self.missing, archive, *head_position, sync_time) {
                self.next_fetch_turn = turn + 1;
            }
        }
    }

    fn list_backlogs(&mut self, context: &mut Context) {
        let compute_interval = |is_active: &dyn Fn(&Peer) -> bool| {
            let active = self.rotation.iter().filter(|index| is_active(&self.peers[**index]));
            PAGE_INTERVAL * active.count() as u32
        };
        let search_interval = compute_interval(&|peer| peer.history.is_searching());
        let list_interval = compute_interval(&|peer| {
            peer.archive.has_backlog && context.is_connected(peer.archive.index)
        });
        for index in &self.rotation {
            let Peer { archive, history, .. } = &mut self.peers[*index];
            if history.is_searching() {
                history.poll(context, archive.index, search_interval);
            } else if archive.has_backlog
                && archive.can_list(context)
                && context.is_due(archive.list_time + list_interval)
            {
                archive.request_list(context);
            }
        }
    }

    fn list_next_peer(&mut self, context: &mut Context) {
        if !context.is_due(self.rotation_time) {
            return;
        }
        self.rotation_time = context.now + self.pace.get_rotation_interval();
        context.wake_at(self.rotation_time);
        let first_turn = self.next_list_turn;
        for turn in (first_turn..self.rotation.len()).chain(0..first_turn) {
            let peer = &mut self.peers[self.rotation[turn]];
            if !peer.history.is_searching() && peer.archive.can_list(context) {
                self.next_list_turn = turn + 1;
                return peer.archive.request_list(context);
            }
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context,
        purpose: Purpose,
        reply: Reply,
    ) -> Result<(), ArchiveRebuilt> {
        let missing = &mut self.missing;
        match purpose {
            Purpose::ListOwn { acknowledged } => {
                self.own_archive.handle_list(missing, acknowledged, reply)?;
            }
            Purpose::ListPeer => self.handle_peer_list(context, reply),
            Purpose::ListHistory { peer } => {
                let history = &mut self.peers[usize::from(peer)].history;
                history.handle_list(missing, reply.response, context.now);
            }
            Purpose::Fetch(ids) => {
                let fetcher = &mut self.peers[usize::from(reply.validator)].fetcher;
                if fetcher.handle_records(context, missing, &ids, reply) {
                    self.peers.iter_mut().for_each(|peer| peer.fetcher.position = 0);
                }
            }
            Purpose::Apply { source, records } => {
                self.handle_apply_results(context, source, &records, reply.response);
            }
        }
        Ok(())
    }

    fn handle_peer_list(&mut self, context: &mut Context, reply: Reply) {
        let peer = &mut self.peers[usize::from(reply.validator)];
        peer.archive.is_listing = false;
        let Some(Response::RecordIds(list)) = reply.response else {
            return context.record_peer_failure(reply.validator);
        };
        let grace_end_time = context.now + self.pace.get_grace_period();
        let (own_archive, missing) = (&self.own_archive, &mut self.missing);
        match peer.archive.handle_list(own_archive, missing, &list, context.now, grace_end_time) {
            ListOutcome::NothingMissing => {}
            ListOutcome::RecordsQueued => {
                self.own_archive.schedule_list(grace_end_time);
                peer.history.start_aligned_search(&peer.archive);
            }
            ListOutcome::CursorReset => {
                context.record_peer_failure(reply.validator);
                peer.history.forget_positions();
                (peer.head_position, peer.fetcher.position) = (0, 0);
                let queued = self.peers.iter().flat_map(|peer| &peer.archive.queue);
                let queued_ids: HashSet<_> = queued.map(|record| record.id).collect();
                self.missing.retain(|id| queued_ids.contains(id));
            }
        }
    }

    fn handle_apply_results(
        &mut self,
        context: &mut Context,
        source: ValidatorIndex,
        records: &[SentRecord],
        response: Option<Response>,
    ) {
        self.handover.finish_request();
        let results = match response {
            Some(Response::Applied(results)) => results,
            _ => Vec::new(),
        };
        let (mut has_failure, mut liars) = (false, BTreeSet::new());
        for (index, record) in records.iter().enumerate() {
            let result = results.get(index).copied();
            if result.and_then(|result| result.get_applied_id()) == Some(record.id) {
                self.missing.set_stage(&record.id, Stage::Acknowledged);
                self.own_archive.acknowledge_record(record.id);
                if let Some(ApplyResult::Duplicate(_)) = result {
                    self.record_duplicate(context, record);
                } else {
                    self.pace.count_supplied_record();
                    self.peers[usize::from(record.server)].fetcher.record_useful(record.byte_count);
                }
                continue;
            }
            has_failure = true;
            self.missing.set_sent(&record.id, false);
            let is_first_failure = self.handover.record_failure(context.now);
            let liar = match result {
                None => None,
                // The validator has checked the id, so the bytes are right and the order is not.
                Some(ApplyResult::Deferred(_) | ApplyResult::Declined) => {
                    is_first_failure.then_some(source)
                }
                Some(_) => Some(record.server),
            };
            liars.extend(liar);
        }
        for liar in liars {
            self.peers[usize::from(liar)].fetcher.record_lie(context, liar);
            self.missing.discard_buffered_records(liar);
        }
        if has_failure {
            for peer in &mut self.peers {
                (peer.head_position, peer.fetcher.position) = (0, 0);
            }
        }
    }

    fn record_duplicate(&mut self, context: &mut Context, record: &SentRecord) {
        context.statistics.duplicate_record_count += 1;
        let peer = &mut self.peers[usize::from(record.server)];
        if peer.fetcher.record_duplicate(record.byte_count, context.now) {
            let window_start = self.own_archive.get_window().get_start_position();
            peer.history.start_full_search(&peer.archive, window_start);
        }
    }
}
