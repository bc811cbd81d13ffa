//! Runs an [`ArchiveFollower`] over connections to the sources, with the store as its sink.
//!
//! A cursor passes an id only when the store holds that record. Each source has its own cursor, so
//! one that stalls, omits or lies hides nothing that another one lists.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use metrics::{Counter, Gauge, counter, gauge};
use parking_lot::Mutex;
use quorumpay_client::{ConnectionError, ValidatorConnection};
use quorumpay_follower::{
    ArchiveFollower, Chunk, Effect, FollowerConfig, ListOutcome, MAX_RESPONSE_DURATION, RecordForm,
    SourceFault,
};
use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, RecordId, ValidatorIndex,
    message::{Rejection, Request, Response},
    recovery::ArchiveCursor,
};
use quorumpay_sansio::{Backoff, BackoffTimer, Timer};
use quorumpay_service::Clock;
use rand::seq::SliceRandom;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout},
};

use crate::{
    acknowledgment::{Outcome, acknowledge_records},
    ingest::{IngestJob, IngestResult},
    resubmission::{Confirmations, ConnectionId},
    sources::Sources,
    store::StoreError,
};

/// The time between two lists of a source. It also limits a source to 40,960 listed ids per second.
const LIST_INTERVAL: Duration = Duration::from_millis(100);
/// The minimum time between the starts of two jobs. Each costs a sync and wakes every worker, and
/// without this limit each list of each source would cause two.
const JOB_INTERVAL: Duration = Duration::from_millis(20);
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// The wait for a response, or for its next bytes.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a slow source can delay the others: over two wide-area round trips.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// The sources share this many concurrent fetches, with at least one each: about 150,000 transfers
/// per round trip.
const CONCURRENT_FETCHES: usize = 16;
/// After a restart, this much of each archive is listed again.
const CURSOR_SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// Delays a source's pruning by far less than a checkpoint interval.
const ACKNOWLEDGMENT_INTERVAL: Duration = Duration::from_secs(2);
const FAULT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(30));

#[derive(Debug, thiserror::Error)]
enum SourceError {
    #[error(transparent)]
    Connection(#[from] ConnectionError),
    #[error("no progress for {REQUEST_TIMEOUT:?}, or no response within {MAX_RESPONSE_DURATION:?}")]
    Timeout,
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Fault(#[from] SourceFault),
}

/// The result of a task.
enum Event {
    Connected(ValidatorIndex, Option<ValidatorConnection>),
    /// The response to a fetch of the chunk, or to a list request if there is no chunk.
    Response(ValidatorIndex, Option<Chunk>, Box<Result<Response, SourceError>>),
    Acknowledged(ValidatorIndex, Option<ConnectionId>, Result<Outcome, StoreError>),
    Ingested(Result<IngestResult, StoreError>),
}

/// The progress of one attempt to reach the end of a source's archive.
#[derive(PartialEq, Eq)]
enum Attempt {
    Ended,
    Listing,
    Fetching,
}

struct Link {
    connection: Option<Arc<ValidatorConnection>>,
    connection_id: Option<ConnectionId>,
    /// When the last list was requested.
    list_time: Instant,
    /// The ids of this connection's last list whose numbers in the log are not known yet.
    listed_ids: Vec<RecordId>,
    /// Notified when part of a response has arrived.
    progress: Arc<Notify>,
    backoff: BackoffTimer,
    attempt: Attempt,
    saved_cursor: ArchiveCursor,
    /// When the next acknowledgment may start. `None` while one is in progress.
    acknowledgment_time: Option<Duration>,
    /// The last position that the source has accepted, and the connection. Its restart forgets the position.
    acknowledged: Option<(ArchivePosition, Option<ConnectionId>)>,
    is_store_refused: bool,
    refusal_gauge: Gauge,
    lag_gauge: Gauge,
    error_counter: Counter,
}

pub struct Follower {
    sources: Arc<Sources>,
    confirmations: Arc<Mutex<Confirmations>>,
    archives: ArchiveFollower,
    links: BTreeMap<ValidatorIndex, Link>,
    tasks: FuturesUnordered<BoxFuture<'static, Event>>,
    next_job: IngestJob,
    /// One job runs at a time, so no commit outdates a lookup before its result is handled.
    is_job_running: bool,
    next_job_time: Duration,
    clock: Clock,
    save_time: Duration,
}

impl Follower {
    pub fn new(
        sources: Arc<Sources>,
        mut validators: Vec<ValidatorIndex>,
        confirmations: Arc<Mutex<Confirmations>>,
    ) -> Result<Self, StoreError> {
        let mut links = BTreeMap::new();
        for &source in &validators {
            let labels = [("source", source.to_string())];
            let link = Link {
                connection: None,
                connection_id: None,
                list_time: Instant::now(),
                listed_ids: Vec::new(),
                progress: Arc::default(),
                backoff: BackoffTimer::new(FAULT_BACKOFF),
                attempt: Attempt::Ended,
                saved_cursor: sources.store.get_log().load_source_cursor(source)?,
                acknowledgment_time: Some(Duration::ZERO),
                acknowledged: None,
                is_store_refused: false,
                refusal_gauge: gauge!("quorumpay_indexer_store_refused", &labels),
                lag_gauge: gauge!("quorumpay_indexer_lag_records", &labels),
                error_counter: counter!("quorumpay_indexer_source_errors_total", &labels),
            };
            links.insert(source, link);
        }
        let config = build_follower_config(links.len());
        validators.shuffle(&mut rand::rng());
        let cursors = validators.into_iter().map(|source| (source, links[&source].saved_cursor));
        let (clock, committee) = (Clock::new(), sources.network.get_committee());
        Ok(Self {
            archives: ArchiveFollower::new(clock.now(), config, committee, cursors),
            sources,
            confirmations,
            links,
            tasks: FuturesUnordered::new(),
            next_job: IngestJob::default(),
            is_job_running: false,
            next_job_time: Duration::ZERO,
            clock,
            save_time: Duration::ZERO,
        })
    }

    /// Follows the sources through all of their failures. Returns only when the store fails.
    pub async fn run(mut self) -> StoreError {
        for source in Vec::from_iter(self.links.keys().copied()) {
            self.connect_source(source, self.clock.now());
        }
        loop {
            let deadline = self.poll_archives();
            let mut next_event = tokio::select! {
                Some(event) = self.tasks.next() => Some(event),
                () = sleep_until(self.clock.to_instant(deadline)) => None,
            };
            while let Some(event) = next_event {
                if let Err(error) = self.handle_event(event) {
                    return error;
                }
                next_event = self.tasks.next().now_or_never().flatten();
            }
        }
    }

    /// Starts the tasks that are due, and returns when to poll next.
    fn poll_archives(&mut self) -> Duration {
        let mut timer = Timer::new(self.clock.now());
        for (source, link) in &self.links {
            if link.connection.as_deref().is_some_and(ValidatorConnection::take_response_progress) {
                self.archives.handle_progress(timer.now, *source);
                link.progress.notify_waiters();
            }
        }
        self.archives.poll_records(&mut timer);
        self.report_progress(timer.now);
        self.archives.poll_lists(&mut timer, LIST_INTERVAL / self.links.len() as u32);
        self.execute_effects();
        if !self.is_job_running
            && !self.next_job.is_empty()
            && timer.poll_deadline(self.next_job_time)
        {
            self.next_job_time = timer.now + JOB_INTERVAL;
            self.is_job_running = true;
            let job = mem::take(&mut self.next_job);
            let (store, network) = (self.sources.store.clone(), self.sources.network.clone());
            self.tasks.push(Box::pin(async move {
                Event::Ingested(store.run_blocking(move |store| job.execute(&network, store)).await)
            }));
        }
        timer.get_next_timeout().expect("`poll_lists` arms the timer")
    }

    /// Updates the metrics and the readiness, and queues the cursors that are due to be saved.
    fn report_progress(&mut self, now: Duration) {
        let is_save_due = now >= self.save_time;
        for (&source, link) in &mut self.links {
            let listing = self.archives.get_listing(source);
            link.lag_gauge.set(listing.get_lag() as f64);
            if link.attempt == Attempt::Fetching && !listing.has_queued_records() {
                link.attempt = Attempt::Ended;
                self.sources.update_readiness(source, listing.get_lag() == 0);
            }
            if is_save_due && link.saved_cursor != listing.get_covered_cursor() {
                link.saved_cursor = listing.get_covered_cursor();
                self.next_job.cursors.push((source, link.saved_cursor));
                self.save_time = now + CURSOR_SAVE_INTERVAL;
            }
        }
    }

    fn execute_effects(&mut self) {
        for effect in self.archives.take_effects() {
            match effect {
                Effect::List { source, request } => {
                    self.get_link(source).attempt = Attempt::Listing;
                    self.get_link(source).list_time = Instant::now();
                    self.send_request(source, request, None);
                }
                Effect::Fetch { source, request, chunk } => {
                    self.send_request(source, request, Some(chunk))
                }
                Effect::Apply { records, batch } => self.next_job.batches.push((batch, records)),
                Effect::Fault { source, fault } => self.handle_error(source, fault.into()),
                Effect::Fetched { .. } | Effect::DuplicateLimitReached { .. } => {}
            }
        }
    }

    fn handle_event(&mut self, event: Event) -> Result<(), StoreError> {
        let now = self.clock.now();
        match event {
            Event::Connected(source, Some(connection)) => {
                self.get_link(source).connection = Some(connection.into());
                let id = self.confirmations.lock().open_connection(source);
                self.get_link(source).connection_id = Some(id);
                self.archives.set_connected(source, true);
            }
            Event::Connected(source, None) => {
                self.sources.update_readiness(source, false);
                self.connect_source(source, now + RECONNECT_DELAY);
            }
            Event::Response(source, chunk, result) => {
                match (chunk, result.map_err(|error| self.handle_error(source, error)).ok()) {
                    (Some(chunk), response) => self.archives.handle_records(now, chunk, response),
                    (None, Some(Response::RecordIds(list))) => {
                        self.record_omission(source, list.checkpoint)?;
                        self.acknowledge_records(now, source, list.start);
                        self.record_list(source, &list.ids);
                        self.next_job.lists.push((source, list))
                    }
                    (None, _) => self.archives.handle_list_failure(source),
                }
            }
            Event::Acknowledged(source, connection_id, result) => {
                self.finish_acknowledgment(now, source, connection_id, result?)
            }
            Event::Ingested(result) => self.finish_job(now, result?),
        }
        self.execute_effects();
        Ok(())
    }

    /// Keeps `ids` for their confirmation, unless an earlier connection has listed them.
    fn record_list(&mut self, source: ValidatorIndex, ids: &[RecordId]) {
        let link = self.get_link(source);
        if let Link { attempt: Attempt::Listing, connection_id: Some(id), list_time, .. } = *link {
            link.listed_ids = ids.into();
            self.confirmations.lock().record_response(id, list_time);
        }
    }

    /// Saves that `source` omits records which `checkpoint` covers, before its cursor can pass them.
    fn record_omission(
        &self,
        source: ValidatorIndex,
        checkpoint: CheckpointRank,
    ) -> Result<(), StoreError> {
        if checkpoint == CheckpointRank::ZERO {
            return Ok(());
        }
        self.sources.update_completeness(|state, _| state.handle_omission(source, checkpoint))
    }

    /// Lets a source with this indexer in its `history_keys` prune up to `list_start`, if the store has
    /// all of that. The source has just sent the cursor, so it is not one of an earlier archive.
    fn acknowledge_records(
        &mut self,
        now: Duration,
        source: ValidatorIndex,
        list_start: ArchiveCursor,
    ) {
        let is_covered = list_start == self.archives.get_listing(source).get_covered_cursor();
        let (store, link) = (self.sources.store.clone(), self.get_link(source));
        let (end, connection_id) = (list_start.position, link.connection_id);
        if is_covered
            && link.acknowledged != Some((end, connection_id))
            && let Some(connection) = link.connection.clone()
            && link.acknowledgment_time.take_if(|time| now >= *time).is_some()
        {
            self.tasks.push(Box::pin(async move {
                let result = acknowledge_records(&store, source, &connection, end).await;
                Event::Acknowledged(source, connection_id, result)
            }));
        }
    }

    /// A refusal does not affect the readiness, because any faulty source can send one.
    fn finish_acknowledgment(
        &mut self,
        now: Duration,
        source: ValidatorIndex,
        connection_id: Option<ConnectionId>,
        outcome: Outcome,
    ) {
        let link = self.get_link(source);
        link.acknowledgment_time = Some(now + ACKNOWLEDGMENT_INTERVAL);
        match outcome {
            Outcome::Accepted(end) => {
                (link.acknowledged, link.is_store_refused) = (Some((end, connection_id)), false)
            }
            Outcome::Refused => {
                link.error_counter.increment(1);
                if !mem::replace(&mut link.is_store_refused, true) {
                    tracing::error!(%source, "pruning waits for another store: {}", Rejection::WrongStore);
                }
            }
            Outcome::Ignored => {}
        }
        link.refusal_gauge.set(u8::from(link.is_store_refused));
    }

    fn finish_job(
        &mut self,
        now: Duration,
        IngestResult { batches, lists, numbers }: IngestResult,
    ) {
        self.is_job_running = false;
        for link in self.links.values_mut() {
            let Some(connection_id) = link.connection_id else { continue };
            let known_ids = link.listed_ids.extract_if(.., |id| numbers.contains_key(id));
            self.confirmations
                .lock()
                .confirm_records(connection_id, known_ids.filter_map(|id| numbers[&id]));
        }
        for (batch, results) in batches {
            for id in self.archives.handle_apply_results(now, batch, &results) {
                self.archives.mark_stored(&id);
            }
        }
        for (source, list) in lists {
            let outcome =
                self.archives.handle_list(now, source, &list, |id| numbers.contains_key(id));
            if let ListOutcome::NeedsCheckpoint(_) = outcome {
                self.archives.reset_cursor(source, list.start);
            }
            let link = self.get_link(source);
            if link.attempt == Attempt::Listing {
                link.attempt = Attempt::Fetching;
            }
        }
    }

    /// Disconnects `source` for a backoff delay. It is then listed from its covered cursor again,
    /// because it may have rebuilt its archive.
    fn handle_error(&mut self, source: ValidatorIndex, error: SourceError) {
        let now = self.clock.now();
        let link = self.get_link(source);
        if link.connection.take().is_none() {
            return;
        }
        tracing::warn!(%source, %error, "source failed");
        link.error_counter.increment(1);
        link.attempt = Attempt::Ended;
        link.backoff.record_failure(now);
        let connect_time = link.backoff.get_end_time();
        link.listed_ids.clear();
        if let Some(id) = link.connection_id.take() {
            self.confirmations.lock().close_connection(id);
        }
        self.sources.update_readiness(source, false);
        self.archives.set_connected(source, false);
        self.archives.reset_cursor(source, self.archives.get_listing(source).get_covered_cursor());
        self.connect_source(source, connect_time);
    }

    fn connect_source(&mut self, source: ValidatorIndex, time: Duration) {
        let (sources, time) = (self.sources.clone(), self.clock.to_instant(time));
        self.tasks.push(Box::pin(async move {
            sleep_until(time).await;
            Event::Connected(source, sources.connect_source(source).await)
        }));
    }

    fn send_request(&mut self, source: ValidatorIndex, request: Request, chunk: Option<Chunk>) {
        let connection = self
            .get_link(source)
            .connection
            .clone()
            .expect("only a connected source gets requests");
        let progress = self.get_link(source).progress.clone();
        let wait_for_silence =
            async move { while timeout(REQUEST_TIMEOUT, progress.notified()).await.is_ok() {} };
        let exchange = async move {
            let response = tokio::select! {
                biased;
                response = connection.send_request(request) => response?,
                _ = timeout(MAX_RESPONSE_DURATION, wait_for_silence) => return Err(SourceError::Timeout),
            };
            match response {
                Response::Rejected(rejection) => Err(rejection.into()),
                response => Ok(response),
            }
        };
        self.tasks
            .push(Box::pin(async move { Event::Response(source, chunk, exchange.await.into()) }));
    }

    fn get_link(&mut self, source: ValidatorIndex) -> &mut Link {
        self.links.get_mut(&source).expect("every source has a link")
    }
}

fn build_follower_config(source_count: usize) -> FollowerConfig {
    FollowerConfig {
        record_form: RecordForm::Full,
        needs_causal_order: false,
        // `handle_error` resets cursors, and relies on an empty queue while a list is pending.
        max_queued_pages: 1,
        min_list_interval: LIST_INTERVAL,
        max_fetches_per_source: CONCURRENT_FETCHES.div_ceil(source_count),
        max_hedge_delay: MAX_HEDGE_DELAY,
        fault_backoff: FAULT_BACKOFF,
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{message::RecordIds, testing::TestNetwork};

    use super::*;

    #[test]
    #[should_panic(expected = "known issue: each silent source adds a hedge delay")]
    fn known_issue_silent_sources_with_consecutive_turns_delay_a_record() {
        const ROUND_TRIP: Duration = Duration::from_millis(150);
        let keys = TestNetwork::new(40, &[1]);
        let (committee, start) = (keys.network.get_committee(), ArchiveCursor::default());
        let cursors = committee.iter_indexes().map(|source| (source, start));
        let mut archives =
            ArchiveFollower::new(Duration::ZERO, build_follower_config(40), committee, cursors);
        let (ids, archive_end) = (vec![RecordId([1; 32])], ArchivePosition(1));
        let list = RecordIds { start, ids, archive_end, checkpoint: CheckpointRank::ZERO };
        for source in committee.iter_indexes() {
            archives.set_connected(source, true);
            archives.handle_list(Duration::ZERO, source, &list, |_| false);
        }
        let (mut now, mut honest_fetch_times) = (Duration::ZERO, Vec::new());
        while honest_fetch_times.first().is_none_or(|time| now < *time + ROUND_TRIP) {
            assert!(now < 14 * MAX_HEDGE_DELAY);
            archives.poll_records(&mut Timer::new(now));
            for effect in archives.take_effects() {
                let Effect::Fetch { source, request: Request::FetchRecords(_), .. } = effect else {
                    continue;
                };
                let is_honest = usize::from(source) >= committee.get_max_faulty();
                honest_fetch_times.extend(is_honest.then_some(now));
            }
            now += Duration::from_millis(10);
        }
        assert_eq!(honest_fetch_times.len(), 1, "duplicate downloads at {honest_fetch_times:?}");
        assert!(
            now < 3 * MAX_HEDGE_DELAY,
            "known issue: each silent source adds a hedge delay: {now:?}"
        );
    }
}
