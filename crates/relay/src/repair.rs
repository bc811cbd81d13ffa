//! Fetches other validators' copies of the records, locks and checkpoint chunks that the own one has found
//! damaged. Each attempt takes a random item to a random peer, so neither can block the others.

use std::time::Duration;

use quorumpay_follower::PAGE_LENGTH;
use quorumpay_protocol::{
    ArchivePosition, ChainHash, CheckpointRank, EncodedRecord, RecordId, Slot, StateRoot,
    ValidatorIndex,
    access::SlotQuery,
    codec::get_encoded_length,
    limits::MAX_FRAME_BYTES,
    message::{RecordIds, Request, Response},
    repair::{Damage, Replacement},
};
use quorumpay_sansio::Backoff;
use rand::seq::IndexedRandom;

use crate::context::{Context, RequestResult};

/// The pause while no peer can help with any of the damage.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Limits the search for a record that no peer has to 100 KB/s.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(5));
/// Archives have nearly the same order, so a record is about as far from the end in each. A search
/// covers half a million records on either side of that position.
const MAX_SEARCHED_PAGES: u64 = 256;
/// The index records of three blocks. A search computes this many hashes for each listed id.
const MAX_RUN_LENGTH: usize = 129;
/// The copies of a run share one frame.
const MAX_RUN_BYTES: usize = MAX_FRAME_BYTES - 1024;

type NextRequest = (ValidatorIndex, (Request, RequestKind));

pub(crate) enum RequestKind {
    /// With the damage that the request's replacement is for.
    Repair(Option<Damage>),
    /// These three ask the own validator for the neighbors of a run whose ids are lost.
    PreviousChain(RecordLocation),
    NextRecord(RecordLocation, ChainHash),
    NextChain(RecordLocation, ChainHash, RecordId),
    Search(RecordSearch),
    /// With the run's position at the peer, and the copies that have arrived.
    FetchRecord(RecordSearch, ArchivePosition, Vec<EncodedRecord>),
    FetchLock(Slot),
    FetchChunk(StateRoot, u32),
}

#[derive(Clone, Copy)]
pub(crate) struct RecordLocation {
    position: ArchivePosition,
    /// The number of records from `position` to the end of the own archive.
    distance: u64,
    /// The length of the run from `position`.
    count: usize,
}

#[derive(Clone, Copy)]
enum SearchKey {
    Id(RecordId),
    /// The chain hashes before the run, and after its successor.
    Neighbors {
        previous_chain: ChainHash,
        next_id: RecordId,
        next_chain: ChainHash,
    },
}

impl SearchKey {
    fn matches_ids(&self, ids: &[RecordId]) -> bool {
        match self {
            Self::Id(expected) => ids == [*expected],
            Self::Neighbors { previous_chain, next_id, next_chain } => {
                ids.iter().chain([next_id]).fold(*previous_chain, |chain, id| chain.extend(id))
                    == *next_chain
            }
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct RecordSearch {
    location: RecordLocation,
    key: SearchKey,
    /// The number of the first page, once the end of the peer's archive is known.
    first_page: Option<u64>,
    page_count: u64,
}

impl RecordSearch {
    /// Returns the first request of a search at a random peer.
    fn start<K>(
        context: &mut Context<K>,
        location: RecordLocation,
        key: SearchKey,
    ) -> Option<NextRequest> {
        let search = Self { location, key, first_page: None, page_count: 0 };
        Some((choose_peer(context)?, (build_list_request(0, 0), RequestKind::Search(search))))
    }

    /// Returns the request for the rest of the run at `start` of the peer's archive.
    fn build_fetch(
        self,
        start: ArchivePosition,
        copies: Vec<EncodedRecord>,
    ) -> (Request, RequestKind) {
        let positions = (copies.len()..self.location.count).map(|offset| start + offset as u64);
        (Request::FetchRecords(positions.collect()), RequestKind::FetchRecord(self, start, copies))
    }

    /// Returns the request that follows `list`. Pages alternate between both sides of the first.
    fn handle_list(mut self, list: &RecordIds) -> Option<(Request, RequestKind)> {
        let count = self.location.count;
        if let Some(offset) = list.ids.windows(count).position(|ids| self.key.matches_ids(ids)) {
            return Some(self.build_fetch(list.start.position + offset as u64, Vec::new()));
        }
        // Pages overlap, so that one has the whole run.
        let (end, length) = (list.archive_end.0, (PAGE_LENGTH + 1 - count) as u64);
        let first_page =
            *self.first_page.get_or_insert(end.saturating_sub(self.location.distance) / length);
        while self.page_count < MAX_SEARCHED_PAGES {
            self.page_count += 1;
            let page = match self.page_count % 2 {
                0 => first_page.checked_sub(self.page_count / 2),
                _ => Some(first_page + self.page_count / 2),
            };
            if let Some(start) = page.map(|page| page * length).filter(|start| *start < end) {
                return Some((build_list_request(start, PAGE_LENGTH), RequestKind::Search(self)));
            }
        }
        None
    }
}

#[derive(Default)]
pub(crate) struct RepairClient {
    poll_time: Duration,
    is_attempt_running: bool,
    failure_count: u32,
}

impl RepairClient {
    pub(crate) fn poll(&mut self, context: &mut Context<impl From<RequestKind>>) {
        if !self.is_attempt_running && context.timer.poll_deadline(self.poll_time) {
            self.is_attempt_running = true;
            context.send_own_request(&Request::Repair(None), RequestKind::Repair(None));
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        kind: RequestKind,
        RequestResult { validator, response, .. }: RequestResult,
    ) {
        let own_validator = context.own_validator;
        let submit_copy = |damage, replacement| {
            Some((
                own_validator,
                (Request::Repair(Some(replacement)), RequestKind::Repair(Some(damage))),
            ))
        };
        let next = match (kind, response) {
            (RequestKind::Repair(Some(damage)), Some(Response::Damage { items, .. }))
                if !items.contains(&damage) =>
            {
                self.failure_count = 0;
                Some((own_validator, (Request::Repair(None), RequestKind::Repair(None))))
            }
            (RequestKind::Repair(None), response) => {
                let Some(first) = response.and_then(|response| start_attempt(context, response))
                else {
                    *self =
                        Self { poll_time: context.timer.now + POLL_INTERVAL, ..Self::default() };
                    return;
                };
                Some(first)
            }
            (RequestKind::PreviousChain(location), Some(Response::RecordIds(list))) => {
                let request =
                    Request::FetchRecords(vec![location.position + location.count as u64]);
                Some((
                    own_validator,
                    (request, RequestKind::NextRecord(location, list.start.chain)),
                ))
            }
            (RequestKind::NextRecord(location, chain), Some(Response::Records(mut records))) => {
                records.pop().and_then(|record| {
                    let hashed =
                        record.decode().ok()?.compute_hashes(context.network.get_id()).ok()?;
                    let kind = RequestKind::NextChain(location, chain, hashed.compute_id());
                    let end = location.position.0 + location.count as u64 + 1;
                    Some((own_validator, (build_list_request(end, 0), kind)))
                })
            }
            (
                RequestKind::NextChain(location, previous_chain, next_id),
                Some(Response::RecordIds(list)),
            ) => {
                let key =
                    SearchKey::Neighbors { previous_chain, next_id, next_chain: list.start.chain };
                RecordSearch::start(context, location, key)
            }
            (RequestKind::Search(search), Some(Response::RecordIds(list))) => {
                search.handle_list(&list).map(|request| (validator, request))
            }
            (
                RequestKind::FetchRecord(search, start, mut copies),
                Some(Response::Records(records)),
            ) if !records.is_empty() => {
                copies.extend(records);
                let RecordLocation { position, count, .. } = search.location;
                match search.key {
                    _ if get_encoded_length(&copies) > MAX_RUN_BYTES || copies.len() > count => {
                        None
                    }
                    _ if copies.len() < count => {
                        Some((validator, search.build_fetch(start, copies)))
                    }
                    SearchKey::Id(id) => submit_copy(
                        Damage::Record { position, id: Some(id) },
                        Replacement::Record(position, copies.remove(0)),
                    ),
                    SearchKey::Neighbors { .. } => submit_copy(
                        Damage::Record { position, id: None },
                        Replacement::Records(position, copies),
                    ),
                }
            }
            (RequestKind::FetchLock(slot), Some(Response::Slots(mut statuses))) => {
                statuses.pop().and_then(|status| {
                    submit_copy(Damage::Lock(slot), Replacement::Lock(slot, status))
                })
            }
            (RequestKind::FetchChunk(root, index), Some(Response::Chunk(Some(chunk)))) => {
                submit_copy(Damage::Chunk { root, index }, Replacement::Chunk(root, chunk))
            }
            _ => None,
        };
        if let Some((validator, (request, kind))) = next {
            return context.send_request(validator, &request, kind);
        }
        self.is_attempt_running = false;
        self.poll_time = context.timer.now + RETRY_BACKOFF.get_delay(self.failure_count);
        self.failure_count = self.failure_count.saturating_add(1);
    }
}

/// Returns the first request for one item of the own validator's `response`, if it has any.
fn start_attempt<K>(context: &mut Context<K>, response: Response) -> Option<NextRequest> {
    let Response::Damage { items, archive_end } = response else { return None };
    // Only the intact index records of both neighbors identify a run.
    let runs = items.chunk_by(|left, right| match *left {
        Damage::Record { position, id: None } => {
            *right == Damage::Record { position: position + 1, id: None }
        }
        _ => false,
    });
    let repairable = Vec::from_iter(runs.filter(|run| run.len() <= MAX_RUN_LENGTH));
    let run = repairable.choose(&mut context.random)?;
    match run[0] {
        Damage::Record { position, id } => {
            let distance = position.count_records_until(archive_end);
            let location = RecordLocation { position, distance, count: run.len() };
            match id {
                Some(id) => RecordSearch::start(context, location, SearchKey::Id(id)),
                None => {
                    let request = build_list_request(position.0, 0);
                    Some((context.own_validator, (request, RequestKind::PreviousChain(location))))
                }
            }
        }
        Damage::Lock(slot) => {
            let request = Request::QuerySlots(vec![SlotQuery { slot, proof: None }]);
            Some((choose_peer(context)?, (request, RequestKind::FetchLock(slot))))
        }
        Damage::Chunk { root, index } => {
            let request =
                (Request::FetchChunk { root, index }, RequestKind::FetchChunk(root, index));
            Some((choose_peer(context)?, request))
        }
    }
}

fn choose_peer<K>(context: &mut Context<K>) -> Option<ValidatorIndex> {
    let peers = Vec::from_iter(context.iter_peers().filter(|peer| context.is_connected(*peer)));
    peers.choose(&mut context.random).copied()
}

fn build_list_request(start: u64, limit: usize) -> Request {
    let (start, limit) = (ArchivePosition(start), limit as u16);
    Request::ListRecords { start, limit, checkpoint: CheckpointRank::ZERO }
}
