//! The streaming feed: server-sent events with the payments to one account or to a set.

use std::{convert::Infallible, num::NonZeroU32, sync::Arc, time::Duration};

use axum::{
    Extension,
    extract::{
        Path, Query, Request,
        rejection::{PathRejection, QueryRejection},
    },
    http::HeaderMap,
    response::{IntoResponse, Response, Sse, sse::Event},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use futures::{StreamExt, stream};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use quorumpay_http::{BodyReader, EmptyQuery, Problem, ProblemCode, schema::FieldError};
use quorumpay_indexer_client::{
    StreamCursor,
    schema::{
        FeedEvent, HEARTBEAT_INTERVAL, MAX_STREAM_ADDRESSES, PAYMENTS_EVENT, PROBLEM_EVENT,
        StreamRequest, StreamStart,
    },
};
use quorumpay_protocol::Address;
use quorumpay_service::read_unix_time;
use serde::Deserialize;
use tokio::{
    sync::{Mutex, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};
use utoipa::IntoParams;

use super::{
    access::Resource,
    api::{Api, IndexerContext, OPERATIONS_PER_LOOKUP},
    conversion::convert_payment,
};
use crate::store::{CursorError, HistoryStore, QueryError, StreamAccounts};

/// The payments per second that one client's streams deliver, which takes about a third of a core. It is
/// separate from `max_client_rate`, so that the client's history queries do not slow its feeds.
const MAX_CLIENT_RATE: NonZeroU32 = NonZeroU32::new(200_000).unwrap();
/// The cost of one read apart from its payments, as a number of delivered payments.
const READ_COST: usize = 20;
/// The cost of verifying a signed query, in the same unit.
const QUERY_COST: usize = 10;
/// The addresses that are parsed and authorized in one step of at most 50 ms.
const ADDRESSES_PER_STEP: usize = 1000;
/// The addresses of all open streams, which then take up to 300 MB.
const MAX_TOTAL_ADDRESSES: usize = 40 * MAX_STREAM_ADDRESSES;
/// Lets a client open a stream before the indexer has noticed the end of the previous ones.
const MAX_CLIENT_ADDRESSES: usize = 4 * MAX_STREAM_ADDRESSES;
/// An address and its signed query take under 290 bytes.
const MAX_BODY_BYTES: usize = 296 * MAX_STREAM_ADDRESSES;

/// The limits of one client's streams.
pub(crate) struct StreamLimits {
    body_timeout: Duration,
    limiter: DefaultDirectRateLimiter,
    /// A read is charged after it ends, so the reads of one client take turns.
    read_lock: Mutex<()>,
    client_addresses: Arc<Semaphore>,
    total_addresses: Arc<Semaphore>,
}

impl StreamLimits {
    pub fn new(body_timeout: Duration) -> Self {
        Self {
            body_timeout,
            limiter: RateLimiter::direct(Quota::per_second(MAX_CLIENT_RATE)),
            read_lock: Mutex::default(),
            client_addresses: Semaphore::new(MAX_CLIENT_ADDRESSES).into(),
            total_addresses: Semaphore::new(MAX_TOTAL_ADDRESSES).into(),
        }
    }

    /// Returns the limits of another client.
    pub fn create_client_limits(&self) -> Self {
        Self { total_addresses: self.total_addresses.clone(), ..Self::new(self.body_timeout) }
    }

    /// Waits until the client's rate permits `cost`.
    async fn charge_work(&self, cost: usize) {
        let cost = NonZeroU32::new(cost.min(MAX_CLIENT_RATE.get() as usize) as u32);
        let Some(cost) = cost else { return };
        self.limiter.until_n_ready(cost).await.expect("`cost` is within the burst");
    }

    fn reserve_addresses(&self, count: usize) -> Result<[OwnedSemaphorePermit; 2], Problem> {
        let reserve = |permits: &Arc<Semaphore>, code, owner, limit| {
            permits.clone().try_acquire_many_owned(count as u32).map_err(|_| {
                Problem::new(
                    code,
                    format!("the streams of {owner} are limited to {limit} addresses"),
                )
            })
        };
        Ok([
            reserve(
                &self.client_addresses,
                ProblemCode::RateLimited,
                "one client",
                MAX_CLIENT_ADDRESSES,
            )?,
            reserve(
                &self.total_addresses,
                ProblemCode::Overloaded,
                "all clients",
                MAX_TOTAL_ADDRESSES,
            )?,
        ])
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StreamParameters {
    /// The `cursor` of the last event that was processed, from any indexer. The header `Last-Event-ID`
    /// overrides it.
    cursor: Option<String>,
    /// Where to start without a cursor: `oldest`.
    start: Option<StreamStart>,
    /// Whether each payment comes with its certificate: false.
    certificates: Option<bool>,
}

/// Stream an account's incoming payments
///
/// Sends `payments` events, whose id is their `cursor`. A `problem` event ends the stream, as when the
/// signed query expires. Reconnect with the last cursor, at this indexer or another.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/feed/stream",
    params(("address" = String, Path, description = "A bech32m address"), StreamParameters),
    responses((
        status = OK,
        description = "Server-sent events with this data",
        body = FeedEvent,
        content_type = "text/event-stream",
    )),
)]
pub async fn stream_account(
    Extension(client): Extension<IndexerContext>,
    headers: HeaderMap,
    address: Result<Path<String>, PathRejection>,
    parameters: Result<Query<StreamParameters>, QueryRejection>,
) -> Result<Response, Problem> {
    let (api, Query(parameters)) = (client.handle.clone(), parameters?);
    client.charge_operations(OPERATIONS_PER_LOOKUP)?;
    let account = api.parse_address(&address?)?;
    api.access.authorize_request(&headers, Resource::Account(account))?;
    let last_id = headers.get("last-event-id").map(|id| id.to_str().unwrap_or_default());
    let cursor = last_id.or(parameters.cursor.as_deref());
    let subscription = Subscription {
        accounts: Arc::new(StreamAccounts([account].into_iter().collect())),
        cursor_account: Some(account),
        has_certificates: parameters.certificates == Some(true),
        expiry: api.access.find_expiry(&headers),
        _permits: None,
        api,
    };
    subscription.start_stream(cursor, parameters.start.unwrap_or_default()).await
}

/// Stream the incoming payments of a set of accounts
///
/// The events are those of one account's stream. Each connection registers its addresses anew, so any
/// indexer can serve it.
#[utoipa::path(
    post,
    path = "/v1/feed/stream",
    request_body = StreamRequest,
    responses((
        status = OK,
        description = "Server-sent events with this data",
        body = FeedEvent,
        content_type = "text/event-stream",
    )),
)]
pub async fn stream_accounts(
    Extension(client): Extension<IndexerContext>,
    query: EmptyQuery,
    request: Request,
) -> Result<Response, Problem> {
    query?;
    client.charge_operations(OPERATIONS_PER_LOOKUP)?;
    let (api, headers) = (client.handle.clone(), request.headers().clone());
    let limits = &api.stream_limits;
    let reader = BodyReader::new(limits.body_timeout).with_max_bytes(MAX_BODY_BYTES);
    let StreamRequest { addresses, signed_queries, cursor, start, certificates } =
        reader.read_json(request).await?;
    let (count, query_count) = (addresses.len(), signed_queries.len());
    if !(1..=MAX_STREAM_ADDRESSES).contains(&count) {
        let detail = format!("has {count} entries, expected 1 to {MAX_STREAM_ADDRESSES}");
        Err(FieldError::new("addresses", detail))?;
    }
    if ![0, count].contains(&query_count) {
        let detail =
            format!("has {query_count} entries, expected one for each of {count} addresses");
        Err(FieldError::new("signed_queries", detail))?;
    }
    let mut expiry = None;
    if signed_queries.is_empty() {
        let resource = match &addresses[..] {
            [address] => Resource::Account(api.parse_address(address)?),
            _ => Resource::AllAccounts,
        };
        api.access.authorize_request(&headers, resource)?;
        expiry = api.access.find_expiry(&headers);
    }
    let permits = limits.reserve_addresses(count)?;
    let (mut accounts, texts) = (Vec::new(), Arc::new((addresses, signed_queries)));
    for first in (0..count).step_by(ADDRESSES_PER_STEP) {
        let indexes = first..count.min(first + ADDRESSES_PER_STEP);
        limits.charge_work(indexes.len() * if query_count > 0 { QUERY_COST } else { 1 }).await;
        let (step_api, texts) = (api.clone(), texts.clone());
        let authorize_step = move |_: &HistoryStore| {
            let authorize =
                |index| authorize_address(&step_api, index, &texts.0[index], texts.1.get(index));
            indexes.map(authorize).collect::<Result<Vec<_>, _>>()
        };
        for (account, query_expiry) in api.store.run_query(authorize_step).await? {
            accounts.push(account);
            expiry = expiry.into_iter().chain(query_expiry).min();
        }
    }
    let subscription = Subscription {
        accounts: Arc::new(StreamAccounts(accounts.into_iter().collect())),
        cursor_account: None,
        has_certificates: certificates,
        expiry,
        _permits: Some(permits),
        api,
    };
    subscription.start_stream(cursor.as_deref(), start).await
}

/// Returns the account at `index` of a request, and when its signed query expires.
fn authorize_address(
    api: &Api,
    index: usize,
    address: &str,
    signed_query: Option<&String>,
) -> Result<(Address, Option<Duration>), Problem> {
    let account = api.network.parse_address(address).map_err(|error| {
        Problem::new(ProblemCode::InvalidRequest, format!("addresses[{index}]: {error}"))
    })?;
    let expiry = signed_query.map_or(Ok(None), |query| api.access.authorize_query(query, &account));
    let expiry = expiry.map_err(|error| {
        Problem::new(ProblemCode::Unauthorized, format!("signed_queries[{index}]: {error}"))
    })?;
    Ok((account, expiry))
}

/// An authorized request.
struct Subscription {
    api: Arc<Api>,
    accounts: Arc<StreamAccounts>,
    cursor_account: Option<Address>,
    has_certificates: bool,
    /// The Unix time at which the first signed query expires.
    expiry: Option<Duration>,
    _permits: Option<[OwnedSemaphorePermit; 2]>,
}

/// What changes between the events of a stream.
#[derive(Clone, Copy)]
struct StreamState {
    cursor: StreamCursor,
    heartbeat_time: Instant,
    /// The time of a checkpoint of which no credit is missing. Only another comparison changes that.
    complete_checkpoint_s: Option<u64>,
    /// For the first event.
    has_expired_credits: bool,
}

impl Subscription {
    async fn start_stream(
        self,
        cursor: Option<&str>,
        start: StreamStart,
    ) -> Result<Response, Problem> {
        let cursor = cursor.map(|text| StreamCursor::decode(text, self.cursor_account));
        let cursor = cursor.transpose().map_err(CursorError::from)?;
        let accounts = self.accounts.clone();
        let resolve = move |store: &HistoryStore| {
            let is_oldest = cursor.is_none() && start == StreamStart::Oldest;
            Ok::<_, QueryError>(StreamState {
                cursor: store.resolve_stream_cursor(&accounts, cursor, start)?,
                heartbeat_time: Instant::now(),
                complete_checkpoint_s: None,
                has_expired_credits: is_oldest && store.has_expired_credits(&accounts),
            })
        };
        let state = self.api.store.run_feed_read(resolve).await?;
        let draining = self.api.draining.clone().cancelled_owned();
        let events = stream::unfold(Some((self, state)), async |stream| {
            let (subscription, mut state) = stream?;
            Some(match subscription.wait_for_event(&mut state).await {
                Ok(event) => (event, Some((subscription, state))),
                Err(problem) => (build_event(PROBLEM_EVENT, &problem), None),
            })
        });
        let events = Sse::new(events.take_until(draining).map(Ok::<_, Infallible>));
        // Without this header, nginx holds events back until its buffer is full.
        Ok(([("x-accel-buffering", "no")], events).into_response())
    }

    /// Returns the next payments, or an event without any once the heartbeat is due.
    async fn wait_for_event(&self, state: &mut StreamState) -> Result<Event, Problem> {
        loop {
            // Subscribing first means that a credit is either in the batch or ends the wait.
            let credit = self.api.store.subscribe_to_stream(&self.accounts);
            match self.read_event(state).await? {
                (Some(event), _) => return Ok(event),
                (None, true) => {}
                (None, false) => tokio::select! {
                    () = credit => {}
                    () = sleep_until(state.heartbeat_time) => {}
                },
            }
        }
    }

    /// Reads one batch. Returns its event if that is due, and whether the log has more.
    async fn read_event(&self, state: &mut StreamState) -> Result<(Option<Event>, bool), Problem> {
        let _turn = self.api.stream_limits.read_lock.lock().await;
        if self.expiry.is_some_and(|expiry| read_unix_time() >= expiry) {
            let detail = "a signed query has expired; reconnect with a new one and the last cursor";
            return Err(Problem::new(ProblemCode::Unauthorized, detail));
        }
        let Self { cursor_account, has_certificates, .. } = *self;
        let (api, accounts, mut next) = (self.api.clone(), self.accounts.clone(), *state);
        let read_batch = move |store: &HistoryStore| {
            let is_current = api.sources.is_current();
            let batch = store.read_stream_batch(&accounts, next.cursor, has_certificates)?;
            next.cursor = batch.cursor;
            let is_due = !batch.payments.is_empty() || Instant::now() >= next.heartbeat_time;
            if !is_due {
                return Ok::<_, Problem>((None, next, batch.has_more, batch.cost));
            }
            let comparison = store.get_log().load_comparison()?;
            let has_missing_credits = comparison.incomplete_account_count > 0
                && next.complete_checkpoint_s != Some(comparison.time_s)
                && store.has_missing_credits(&accounts);
            next.complete_checkpoint_s = (!has_missing_credits).then_some(comparison.time_s);
            next.heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
            let payments =
                batch.payments.into_iter().map(|item| convert_payment(&api.network, item));
            let files = batch.certificate_files.iter().map(|file| BASE64_STANDARD.encode(file));
            let data = FeedEvent {
                payments: payments.collect(),
                certificate_files: files.collect(),
                cursor: batch.cursor.encode(cursor_account),
                is_current,
                has_missing_credits,
                has_expired_credits: std::mem::take(&mut next.has_expired_credits),
            };
            let event = build_event(PAYMENTS_EVENT, &data).id(data.cursor);
            Ok((Some(event), next, batch.has_more, batch.cost))
        };
        let (event, next, has_more, cost) = self.api.store.run_feed_read(read_batch).await?;
        *state = next;
        self.api.stream_limits.charge_work(READ_COST + cost).await;
        Ok((event, has_more))
    }
}

fn build_event(name: &str, data: &impl serde::Serialize) -> Event {
    Event::default().event(name).data(serde_json::to_string(data).expect("all keys are strings"))
}
