//! Follows one validator's archive: lists its record ids, and fetches the records that no other
//! source has delivered.
//!
//! The cursor passes an id only when the store holds that record. Each source has its own cursor, so
//! one that stalls, omits or lies hides nothing that another one lists.

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use futures::future::try_join_all;
use metrics::{Gauge, counter, gauge};
use quorumpay_client::{ConnectionError, ValidatorConnection};
use quorumpay_protocol::{
    CertificateError, EncodedRecord, HashedRecord, Network, RecordId, ValidatorIndex,
    codec::DecodeError,
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
    message::{Rejection, Request, Response},
    recovery::ArchiveCursor,
};
use quorumpay_service::{Backoff, Clock};
use rayon::prelude::*;
use tokio::time::{Instant, error::Elapsed, sleep, sleep_until, timeout};

use crate::{
    sources::Sources,
    store::{Store, StoreError},
};

/// The time between two lists. It also limits a source to 40,960 listed ids per second.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A slower source continues without the fetch lock, so this bounds how long it delays the others.
const FETCH_LOCK_TIMEOUT: Duration = Duration::from_millis(400);
/// Concurrent fetches, of half of [`TARGET_LIST_BYTES`] each: 90,000 transfers per round trip.
const MAX_CONCURRENT_FETCHES: usize = 16;
const MAX_FETCH_LENGTH: usize = MAX_LIST_LENGTH / MAX_CONCURRENT_FETCHES;
/// After a restart, the follower lists this much of the archive again.
const CURSOR_SAVE_INTERVAL: Duration = Duration::from_secs(5);
const FAULT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(30));

/// The archive position and the id of a record that the store lacks.
type MissingRecord = (u64, RecordId);

#[derive(Debug, thiserror::Error)]
enum FollowError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Connection(#[from] ConnectionError),
    #[error("no response within {REQUEST_TIMEOUT:?}")]
    Timeout(#[from] Elapsed),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("the response does not answer the request")]
    UnexpectedResponse,
    #[error("the first {0} records of the archive have changed; listing it from the start")]
    ArchiveChanged(u64),
    #[error(transparent)]
    MalformedRecord(#[from] DecodeError),
    #[error(transparent)]
    InvalidRecord(#[from] CertificateError),
    #[error("received record {actual}, expected {expected}")]
    WrongRecord { expected: RecordId, actual: RecordId },
}

pub struct Follower {
    sources: Arc<Sources>,
    validator: ValidatorIndex,
    /// The store holds every record of the archive before it.
    cursor: ArchiveCursor,
    saved_cursor: ArchiveCursor,
    save_time: Instant,
    /// Records per fetch, adapted to the size of the last records.
    fetch_length: usize,
    lag_gauge: Gauge,
}

impl Follower {
    pub fn new(sources: Arc<Sources>, validator: ValidatorIndex) -> Result<Self, StoreError> {
        let cursor = sources.store.get_log().load_source_cursor(validator)?;
        Ok(Self {
            sources,
            validator,
            cursor,
            saved_cursor: cursor,
            save_time: Instant::now(),
            fetch_length: 1,
            lag_gauge: gauge!("quorumpay_indexer_lag_records", "source" => validator.to_string()),
        })
    }

    /// Follows the source through all of its failures. Returns only when the store fails.
    pub async fn run(mut self) -> StoreError {
        let (clock, mut backoff, source) = (Clock::new(), FAULT_BACKOFF, self.validator);
        let error_counter =
            counter!("quorumpay_indexer_source_errors_total", "source" => source.to_string());
        loop {
            let connect = ValidatorConnection::connect_as_delegate(
                &self.sources.network,
                source,
                &self.sources.credential,
            );
            let Ok(Ok(connection)) = timeout(REQUEST_TIMEOUT, connect).await else {
                self.sources.update_readiness(source, false);
                sleep(RECONNECT_DELAY).await;
                continue;
            };
            let Err(error) = self.follow_archive(connection).await;
            if let FollowError::Store(error) = error {
                return error;
            }
            tracing::warn!(%source, %error, "source failed");
            error_counter.increment(1);
            self.sources.update_readiness(source, false);
            backoff.record_failure(clock.now());
            sleep_until(clock.to_instant(backoff.get_end_time())).await;
        }
    }

    async fn follow_archive(
        &mut self,
        connection: ValidatorConnection,
    ) -> Result<Infallible, FollowError> {
        loop {
            let next_poll_time = Instant::now() + POLL_INTERVAL;
            let lag = self.index_page(&connection).await?;
            self.sources.update_readiness(self.validator, lag == 0);
            self.save_cursor().await?;
            sleep_until(next_poll_time).await;
        }
    }

    /// Indexes the next page of the archive, and returns how many records the source claims after it.
    async fn index_page(&mut self, connection: &ValidatorConnection) -> Result<u64, FollowError> {
        let start = self.cursor.record_count;
        let request = Request::ListRecords { start, limit: MAX_LIST_LENGTH as u16 };
        let Response::RecordIds(list) = send_request(connection, request).await? else {
            return Err(FollowError::UnexpectedResponse);
        };
        if list.start != self.cursor {
            self.cursor = ArchiveCursor::default();
            return Err(FollowError::ArchiveChanged(start));
        }
        let listed = (start..).zip(list.ids.iter().copied()).collect();
        let mut missing = self.remove_stored(listed).await?;
        while let Some((position, _)) = missing.first() {
            self.lag_gauge.set(list.record_count.saturating_sub(*position) as f64);
            missing = self.index_records(connection, missing).await?;
        }
        list.ids.iter().for_each(|id| self.cursor.advance(id));
        let lag = list.record_count.saturating_sub(self.cursor.record_count);
        self.lag_gauge.set(lag as f64);
        Ok(lag)
    }

    /// Fetches, verifies and commits a prefix of `missing`, and returns the rest.
    async fn index_records(
        &mut self,
        connection: &ValidatorConnection,
        missing: Vec<MissingRecord>,
    ) -> Result<Vec<MissingRecord>, FollowError> {
        let mut guard = Some(self.sources.fetch_lock.lock().await);
        let mut missing = self.remove_stored(missing).await?;
        if missing.is_empty() {
            return Ok(missing);
        }
        let records = {
            let mut fetch = pin!(fetch_records(connection, &missing, self.fetch_length));
            match timeout(FETCH_LOCK_TIMEOUT, &mut fetch).await {
                Ok(result) => result?,
                Err(_) => {
                    guard = None;
                    fetch.await?
                }
            }
        };
        let byte_count: usize = records.iter().map(|record| record.0.len()).sum();
        let fetch_length = TARGET_LIST_BYTES / 2 * records.len() / byte_count.max(1);
        self.fetch_length = fetch_length.clamp(1, MAX_FETCH_LENGTH);
        let (rest, network) = (missing.split_off(records.len()), self.sources.network.clone());
        let commit = move |store: &Store| {
            let pairs = records.par_iter().zip(missing);
            let verified = pairs.map(|(record, (_, id))| verify_record(&network, record, id));
            Ok::<_, FollowError>(store.commit_records(verified.collect::<Result<_, _>>()?)?)
        };
        self.sources.store.run_blocking(commit).await?;
        drop(guard);
        Ok(rest)
    }

    async fn remove_stored(
        &self,
        records: Vec<MissingRecord>,
    ) -> Result<Vec<MissingRecord>, StoreError> {
        let filter = move |store: &Store| {
            let mut missing = Vec::new();
            for (position, id) in records {
                missing.extend((!store.get_log().contains_record(&id)?).then_some((position, id)));
            }
            Ok(missing)
        };
        self.sources.store.run_blocking(filter).await
    }

    async fn save_cursor(&mut self) -> Result<(), StoreError> {
        let (validator, cursor) = (self.validator, self.cursor);
        if cursor == self.saved_cursor || Instant::now() < self.save_time {
            return Ok(());
        }
        (self.saved_cursor, self.save_time) = (cursor, Instant::now() + CURSOR_SAVE_INTERVAL);
        let save = move |store: &Store| store.get_log().save_source_cursor(validator, cursor);
        self.sources.store.run_blocking(save).await
    }
}

/// Returns the records of a prefix of `missing`: at least one, if `missing` has any.
async fn fetch_records(
    connection: &ValidatorConnection,
    missing: &[MissingRecord],
    fetch_length: usize,
) -> Result<Vec<EncodedRecord>, FollowError> {
    let chunks = missing.chunks(fetch_length).take(MAX_CONCURRENT_FETCHES);
    let fetches = chunks.clone().map(|chunk| {
        let positions = chunk.iter().map(|(position, _)| *position).collect();
        send_request(connection, Request::FetchRecords(positions))
    });
    let mut records = Vec::new();
    for (response, chunk) in try_join_all(fetches).await?.into_iter().zip(chunks) {
        match response {
            Response::Records(prefix) if (1..=chunk.len()).contains(&prefix.len()) => {
                let is_truncated = prefix.len() < chunk.len();
                records.extend(prefix);
                if is_truncated {
                    break;
                }
            }
            _ => return Err(FollowError::UnexpectedResponse),
        }
    }
    Ok(records)
}

async fn send_request(
    connection: &ValidatorConnection,
    request: Request,
) -> Result<Response, FollowError> {
    match timeout(REQUEST_TIMEOUT, connection.send_request(request)).await?? {
        Response::Rejected(rejection) => Err(rejection.into()),
        response => Ok(response),
    }
}

fn verify_record(
    network: &Network,
    record: &EncodedRecord,
    expected: RecordId,
) -> Result<HashedRecord, FollowError> {
    let hashed = record.decode()?.verify(network)?;
    match hashed.compute_id() {
        actual if actual == expected => Ok(hashed),
        actual => Err(FollowError::WrongRecord { expected, actual }),
    }
}
