//! The follower's inputs, and the order in which it serves its sources.

use std::{
    collections::{BTreeSet, HashSet},
    mem,
    time::Duration,
};

use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, Committee, RecordId, ValidatorIndex,
    message::{ApplyResult, RecordIds, Response},
    recovery::ArchiveCursor,
};
use quorumpay_sansio::{BackoffTimer, Timer};

use crate::{
    config::{FollowerConfig, PAGE_INTERVAL, RecordForm, SinkState},
    downlink::Downlink,
    effect::{Effect, SourceFault},
    fetch::{Chunk, Fetcher},
    listing::{ListOutcome, Listing},
    missing::{MissingRecords, Stage},
    pipeline::{ApplyBatch, ApplyPipeline, SentRecord},
};

struct Source {
    listing: Listing,
    fetcher: Fetcher,
    /// Every record below this position of the source's archive is sent or applied.
    head_position: ArchivePosition,
    /// Until it ends, neither the source's records nor their order are used.
    suspension: BackoffTimer,
    is_paused: bool,
}

impl Source {
    /// Makes the next poll scan the queue from its first record.
    fn rewind_positions(&mut self) {
        self.head_position = ArchivePosition::ZERO;
        self.fetcher.position = ArchivePosition::ZERO;
    }
}

/// A deterministic state machine without I/O.
///
/// After any inputs and at the timer's timeout, call [`Self::poll_records`] and [`Self::poll_lists`],
/// and execute [`Self::take_effects`] in order. Methods panic if a source is outside the committee.
pub struct ArchiveFollower {
    /// By validator index. An entry that is not in `rotation` stays empty.
    sources: Vec<Source>,
    rotation: Vec<usize>,
    max_faulty: usize,
    /// The (f + 1)-th latest refill time of the sources' buckets for duplicates.
    honest_refill_time: Duration,
    next_list_turn: usize,
    next_fetch_turn: usize,
    rotation_time: Duration,
    sink: SinkState,
    missing: MissingRecords,
    downlink: Downlink,
    pipeline: ApplyPipeline,
    effects: Vec<Effect>,
}

impl ArchiveFollower {
    /// Follows each source of `cursors` from its cursor, once it is connected. Pass them in a random
    /// order, so that faulty sources do not have consecutive turns.
    pub fn new(
        now: Duration,
        config: FollowerConfig,
        committee: &Committee,
        cursors: impl IntoIterator<Item = (ValidatorIndex, ArchiveCursor)>,
    ) -> Self {
        let create_source = |index| Source {
            listing: Listing::new(&config, index, now),
            fetcher: Fetcher::new(&config),
            head_position: ArchivePosition::ZERO,
            suspension: BackoffTimer::new(config.fault_backoff),
            is_paused: false,
        };
        let mut sources: Vec<_> = committee.iter_indexes().map(create_source).collect();
        let mut rotation = Vec::new();
        for (source, cursor) in cursors {
            sources[usize::from(source)].listing.reset_cursor(cursor);
            rotation.push(usize::from(source));
        }
        Self {
            missing: MissingRecords::new(sources.len(), rotation.len()),
            downlink: Downlink::for_records(sources.len()),
            sources,
            rotation,
            max_faulty: committee.get_max_faulty(),
            honest_refill_time: Duration::ZERO,
            next_list_turn: 0,
            next_fetch_turn: 0,
            rotation_time: Duration::ZERO,
            sink: SinkState::default(),
            pipeline: ApplyPipeline::default(),
            effects: Vec::new(),
        }
    }

    pub fn get_listing(&self, source: ValidatorIndex) -> &Listing {
        &self.sources[usize::from(source)].listing
    }

    /// Returns the number of distinct listed records that are not marked as stored.
    pub fn get_missing_count(&self) -> usize {
        self.missing.len()
    }

    pub fn set_connected(&mut self, source: ValidatorIndex, is_connected: bool) {
        let listing = &mut self.sources[usize::from(source)].listing;
        listing.is_connected = is_connected;
        listing.has_backlog |= is_connected;
    }

    /// Records that part of a response from `source` arrived at `time`.
    pub fn handle_progress(&mut self, time: Duration, source: ValidatorIndex) {
        self.downlink.record_progress(time, source);
    }

    /// A paused source is neither listed nor fetched from.
    pub fn set_paused(&mut self, source: ValidatorIndex, is_paused: bool) {
        self.sources[usize::from(source)].is_paused = is_paused;
    }

    /// Any other source serves only the records that block the head of its queue, and a backlog only after a delay.
    pub fn set_prefetching_sources(&mut self, is_prefetching: impl Fn(ValidatorIndex) -> bool) {
        let is_enabled = |index: &usize| is_prefetching(ValidatorIndex(*index as u8));
        let has_prefetching_peer = self.rotation.iter().any(is_enabled);
        for index in &self.rotation {
            let fetcher = &mut self.sources[*index].fetcher;
            fetcher.is_prefetch_enabled = is_enabled(index);
            fetcher.has_prefetching_peer = has_prefetching_peer;
        }
    }

    pub fn set_sink_state(&mut self, sink: SinkState) {
        self.sink = sink;
    }

    /// States that the sink includes `checkpoint`, so that sources may skip the records that it covers.
    pub fn set_checkpoint(&mut self, checkpoint: CheckpointRank) {
        for source in &mut self.sources {
            let listing = &mut source.listing;
            let is_waiting = listing.has_queued_records() || listing.needs_checkpoint();
            if mem::replace(&mut listing.checkpoint, checkpoint) < checkpoint && is_waiting {
                listing.reset_cursor(listing.get_covered_cursor());
                source.suspension.reset();
                source.rewind_positions();
            }
        }
        self.remove_unqueued_records();
    }

    /// States that the sink holds the record `id`, so that the covered cursors may pass it.
    pub fn mark_stored(&mut self, id: &RecordId) {
        self.missing.remove(id);
    }

    /// Discards the queue of `source`. Its next list must start at `cursor`.
    pub fn reset_cursor(&mut self, source: ValidatorIndex, cursor: ArchiveCursor) {
        let source = &mut self.sources[usize::from(source)];
        let had_queued_records = source.listing.has_queued_records();
        source.listing.reset_cursor(cursor);
        source.rewind_positions();
        if had_queued_records {
            self.remove_unqueued_records();
        }
    }

    fn remove_unqueued_records(&mut self) {
        let queued_ids: HashSet<_> =
            self.sources.iter().flat_map(|source| source.listing.iter_queued_ids()).collect();
        self.missing.retain(|id| queued_ids.contains(id));
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        mem::take(&mut self.effects)
    }

    /// Advances the covered cursors, sends fetched records to the sink, and starts fetches.
    pub fn poll_records(&mut self, timer: &mut Timer) {
        let missing = &mut self.missing;
        for turn in (self.next_fetch_turn..self.rotation.len()).chain(0..self.next_fetch_turn) {
            let Source { listing, fetcher, head_position, suspension, is_paused } =
                &mut self.sources[self.rotation[turn]];
            listing.pop_covered_records(missing, timer.now);
            if !listing.has_queued_records()
                || *is_paused
                || !timer.poll_deadline(suspension.get_end_time())
            {
                continue;
            }
            self.pipeline.poll(timer, missing, listing, head_position, |records, batch| {
                self.effects.push(Effect::Apply { records, batch });
            });
            if !fetcher.poll_duplicate_budget(timer, self.honest_refill_time) {
                continue;
            }
            let chunk = fetcher.poll_chunk(
                timer,
                missing,
                &mut self.downlink,
                listing,
                *head_position,
                self.sink.sync_time,
            );
            if let Some((chunk, request)) = chunk {
                self.effects.push(Effect::Fetch { source: listing.source, request, chunk });
                self.next_fetch_turn = turn + 1;
            }
        }
    }

    /// Lists each source that has a backlog, and one source in each `rotation_interval`. A caller
    /// that obtains the lists itself omits this call.
    pub fn poll_lists(&mut self, timer: &mut Timer, rotation_interval: Duration) {
        let listings = self.rotation.iter().map(|index| &self.sources[*index].listing);
        let backlogs = listings.filter(|listing| listing.has_backlog && listing.is_connected);
        let backlog_interval = PAGE_INTERVAL * backlogs.count() as u32;
        let mut request_list = |listing: &mut Listing, now| {
            let request = listing.start_request(now);
            self.effects.push(Effect::List { source: listing.source, request });
        };
        for index in &self.rotation {
            let Source { listing, is_paused, .. } = &mut self.sources[*index];
            if !*is_paused
                && listing.has_backlog
                && listing.poll_ready(timer)
                && timer.poll_deadline(listing.request_time + backlog_interval)
            {
                request_list(listing, timer.now);
            }
        }
        if !timer.poll_deadline(self.rotation_time) {
            return;
        }
        self.rotation_time = timer.now + rotation_interval;
        timer.arm_timeout(self.rotation_time);
        for turn in (self.next_list_turn..self.rotation.len()).chain(0..self.next_list_turn) {
            let Source { listing, is_paused, .. } = &mut self.sources[self.rotation[turn]];
            if !*is_paused && listing.poll_ready(timer) {
                self.next_list_turn = turn + 1;
                return request_list(listing, timer.now);
            }
        }
    }

    /// Queues the ids of `list` for which `is_stored` is false.
    pub fn handle_list(
        &mut self,
        now: Duration,
        source: ValidatorIndex,
        list: &RecordIds,
        is_stored: impl Fn(&RecordId) -> bool,
    ) -> ListOutcome {
        let listing = &mut self.sources[usize::from(source)].listing;
        listing.is_request_pending = false;
        if listing.can_skip_to(list) {
            self.reset_cursor(source, list.start);
        }
        let listing = &mut self.sources[usize::from(source)].listing;
        let outcome = listing.handle_list(now, list, &self.sink, is_stored, &mut self.missing);
        if outcome == ListOutcome::CursorReset {
            self.effects.push(Effect::Fault { source, fault: SourceFault::ArchiveChanged });
            self.reset_cursor(source, ArchiveCursor::default());
        }
        outcome
    }

    /// Ends a list request that has timed out or was not answered with a list.
    pub fn handle_list_failure(&mut self, source: ValidatorIndex) {
        self.sources[usize::from(source)].listing.is_request_pending = false;
        self.effects.push(Effect::Fault { source, fault: SourceFault::RequestFailed });
    }

    /// Buffers the records of `response`, which is `None` after a timeout or a disconnection.
    pub fn handle_records(&mut self, now: Duration, chunk: Chunk, response: Option<Response>) {
        let source = chunk.source;
        if chunk.ids.is_empty() {
            let probe = &mut self.sources[usize::from(source)].fetcher.probe;
            return probe.handle_response(now, chunk.send_time, response);
        }
        let is_answered =
            matches!(response, Some(Response::Records(_) | Response::CompactRecords(_)));
        let mut records = chunk.form.extract_records(response);
        let may_be_pruned = is_answered && records.is_empty();
        if !(1..=chunk.ids.len()).contains(&records.len()) {
            self.effects.push(Effect::Fault { source, fault: SourceFault::RequestFailed });
            records.clear();
        }
        let byte_count = records.iter().map(Vec::len).sum();
        self.effects.push(Effect::Fetched { record_count: records.len(), byte_count });
        let fetcher = &mut self.sources[usize::from(source)].fetcher;
        if fetcher.handle_records(now, &mut self.missing, &mut self.downlink, chunk, records) {
            self.sources
                .iter_mut()
                .for_each(|source| source.fetcher.position = ArchivePosition::ZERO);
        }
        if may_be_pruned {
            // Only a list from before these records names the checkpoint that has replaced them.
            self.reset_cursor(source, self.get_listing(source).get_covered_cursor());
        }
    }

    /// Takes the sink's `results` for a prefix of `batch`; the other records are sent again. Returns
    /// the ids of the applied records, for a later [`Self::mark_stored`].
    pub fn handle_apply_results(
        &mut self,
        now: Duration,
        batch: ApplyBatch,
        results: &[ApplyResult],
    ) -> Vec<RecordId> {
        self.pipeline.finish_batch();
        let (mut applied_ids, mut faulty_sources) = (Vec::new(), BTreeSet::new());
        for (index, record) in batch.records.iter().enumerate() {
            let result = results.get(index);
            if result.and_then(ApplyResult::get_applied_id) == Some(record.id) {
                self.acknowledge_record(
                    now,
                    record,
                    matches!(result, Some(ApplyResult::Duplicate(_))),
                );
                applied_ids.push(record.id);
                continue;
            }
            self.missing.set_sent(&record.id, false);
            let is_first_failure = self.pipeline.record_failure(now);
            let form = self.sources[usize::from(record.server)].fetcher.get_record_form(now);
            faulty_sources.extend(match result {
                None => None,
                Some(ApplyResult::Deferred(_) | ApplyResult::Declined) if !is_first_failure => None,
                // An unknown prefix may be the fault of either source. Full addresses show of which.
                Some(ApplyResult::Declined)
                    if record.server != batch.source && form == RecordForm::Compact =>
                {
                    self.refetch_untruncated(now, record.server);
                    None
                }
                // The order is wrong, or the source that gave it has also served the bytes.
                Some(ApplyResult::Deferred(_) | ApplyResult::Declined) => Some(batch.source),
                Some(_) => Some(record.server),
            });
        }
        for source in faulty_sources {
            self.record_invalid_response(now, source);
        }
        if applied_ids.len() < batch.records.len() {
            self.sources.iter_mut().for_each(Source::rewind_positions);
        }
        applied_ids
    }

    fn acknowledge_record(&mut self, now: Duration, record: &SentRecord, is_duplicate: bool) {
        self.missing.set_stage(&record.id, Stage::Acknowledged);
        let fetcher = &mut self.sources[usize::from(record.server)].fetcher;
        if !is_duplicate {
            fetcher.record_useful(record.byte_count);
        } else if fetcher.record_duplicate(record.byte_count, now) {
            self.effects.push(Effect::DuplicateLimitReached { source: record.server });
            let fetchers = self.rotation.iter().map(|index| &self.sources[*index].fetcher);
            let mut times = Vec::from_iter(fetchers.map(|fetcher| fetcher.duplicate_refill_time));
            let index = times.len().saturating_sub(self.max_faulty + 1);
            self.honest_refill_time = *times.select_nth_unstable(index).1;
        }
    }

    /// Suspends a source that served another record than it listed, or listed a non-causal order.
    fn record_invalid_response(&mut self, now: Duration, source: ValidatorIndex) {
        let suspension = &mut self.sources[usize::from(source)].suspension;
        if now >= suspension.get_end_time() {
            suspension.record_failure(now);
            self.effects.push(Effect::Fault { source, fault: SourceFault::InvalidRecord });
        }
        self.refetch_untruncated(now, source);
    }

    fn refetch_untruncated(&mut self, now: Duration, source: ValidatorIndex) {
        self.sources[usize::from(source)].fetcher.disable_prefixes(now);
        self.missing.discard_buffered_records(source);
    }
}
