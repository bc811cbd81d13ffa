//! The frames of one gateway over its HTTP API, as one request for each operation.
//!
//! | a request | the router sees |
//! | --- | --- |
//! | is refused by a rate limit | `overloaded` |
//! | reaches no server behind a proxy | `unreachable` |
//! | fails otherwise | a disconnection, until a probe succeeds |
//!
//! Until the `Retry-After` time of the first two, operations get the same reply without a request.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use quorumpay_http::AccessFailure;
use quorumpay_sansio::Backoff;
use quorumpay_transport::LinkEvent;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::http_api::{HttpApi, HttpError};
use crate::{
    Failure, Operation, Outcome, PendingReason, Reply,
    stream::{FrameBuilder, KNOWN_KEYS_PREFIX, PROBE_FRAME, TaggedOperation, decode_frame},
};

/// Each takes a connection. Further operations are shed.
const MAX_OPEN_REQUESTS: usize = 128;
/// The slowest link carries a shorter request in 0.5 s.
const MIN_UPLOAD_BYTES: usize = 8 << 10;
/// Jitter multiplies each delay by 1 to 2.
const PROBE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));

enum TaskResult {
    Probe(Result<(), HttpError>),
    Request { operation: Box<TaggedOperation>, is_upload: bool, result: Result<Bytes, HttpError> },
}

pub struct HttpLink {
    api: HttpApi,
    /// The open requests while it is connected, and otherwise one probe.
    tasks: JoinSet<TaskResult>,
    events: VecDeque<LinkEvent>,
    is_connected: bool,
    failure_count: u32,
    /// The end of the latest `Retry-After`, and its cause.
    pause: Option<(Instant, AccessFailure)>,
    /// The open requests of at least [`MIN_UPLOAD_BYTES`].
    upload_count: usize,
    has_unanswered_probe: bool,
    has_download_progress: Arc<AtomicBool>,
}

impl HttpLink {
    pub fn start(api: HttpApi) -> Self {
        let mut link = Self {
            api,
            tasks: JoinSet::new(),
            events: VecDeque::new(),
            is_connected: false,
            failure_count: 0,
            pause: None,
            upload_count: 0,
            has_unanswered_probe: false,
            has_download_progress: Arc::default(),
        };
        link.schedule_probe(Duration::ZERO);
        link
    }

    pub fn is_connected(&self) -> bool {
        self.is_connected
    }

    pub fn send_frame(&mut self, frame: &[u8]) {
        // Each request has a header in place of the known keys.
        if !self.is_connected || frame.starts_with(KNOWN_KEYS_PREFIX) {
            return;
        }
        if frame == PROBE_FRAME {
            self.has_unanswered_probe = true;
            return;
        }
        for (tag, operation) in decode_frame(frame).expect("the router encodes operations") {
            match self.pause.filter(|(end_time, _)| Instant::now() < *end_time) {
                Some((_, failure)) => self.refuse_operation((tag, operation), Some(failure)),
                None if self.tasks.len() >= MAX_OPEN_REQUESTS => {
                    self.refuse_operation((tag, operation), None)
                }
                None => self.start_request((tag, operation)),
            }
        }
    }

    /// Ends the open requests, so that none of them arrives after an outage.
    pub fn abort_requests(&mut self) {
        if self.is_connected && !self.tasks.is_empty() {
            self.close_requests();
            self.events.push_back(LinkEvent::Connected(0));
        }
    }

    /// Returns whether a request or a reply is in transit. An upload shows no progress, so it always counts.
    pub fn take_progress(&self) -> bool {
        self.has_download_progress.swap(false, Relaxed) || self.upload_count > 0
    }

    /// A failed attempt to connect is a `Disconnected` event too.
    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<LinkEvent> {
        loop {
            if let Some(event) = self.events.pop_front() {
                return Poll::Ready(event);
            }
            // A real probe would count against the rate limit, and would not follow the requests on their
            // connections. The router's timeout for a reply detects a silent gateway.
            if self.upload_count == 0 && std::mem::take(&mut self.has_unanswered_probe) {
                return Poll::Ready(LinkEvent::Frame(0, Bytes::from_static(PROBE_FRAME)));
            }
            // A task is cancelled only when the runtime shuts down.
            let Some(Ok(result)) = ready!(self.tasks.poll_join_next(context)) else {
                return Poll::Pending;
            };
            self.handle_result(result);
        }
    }

    fn handle_result(&mut self, result: TaskResult) {
        match result {
            TaskResult::Probe(Err(error)) if !self.start_pause(&error) => {
                self.handle_failure(&error)
            }
            // While a provider asks for a pause, its replies say more than a disconnection.
            TaskResult::Probe(_) => {
                self.is_connected = true;
                self.events.push_back(LinkEvent::Connected(0));
            }
            TaskResult::Request { operation, is_upload, result } => {
                self.upload_count -= usize::from(is_upload);
                match result {
                    Ok(frame) => {
                        self.failure_count = 0;
                        self.events.push_back(LinkEvent::Frame(0, frame));
                    }
                    Err(error) if self.start_pause(&error) => {
                        self.refuse_operation(*operation, self.pause.map(|(_, failure)| failure))
                    }
                    Err(error) => self.handle_failure(&error),
                }
            }
        }
    }

    /// Returns whether `error` asks for a pause.
    fn start_pause(&mut self, error: &HttpError) -> bool {
        let HttpError::Access(failure) = error else { return false };
        let Some(delay) = failure.get_retry_delay() else { return false };
        let end_time = Instant::now() + delay;
        self.pause = (self.pause.filter(|(earlier_end, _)| *earlier_end > end_time))
            .or(Some((end_time, *failure)));
        true
    }

    fn handle_failure(&mut self, error: &HttpError) {
        tracing::debug!(%error, "a gateway's HTTP API failed");
        self.close_requests();
        let delay = PROBE_BACKOFF.get_delay(self.failure_count);
        (self.is_connected, self.failure_count) = (false, self.failure_count.saturating_add(1));
        self.schedule_probe(rand::random_range(delay..=2 * delay));
    }

    fn close_requests(&mut self) {
        (self.tasks, self.upload_count, self.has_unanswered_probe) = (JoinSet::new(), 0, false);
        self.events.push_back(LinkEvent::Disconnected(0));
    }

    fn schedule_probe(&mut self, delay: Duration) {
        let api = self.api.clone();
        self.tasks.spawn(async move {
            sleep(delay).await;
            TaskResult::Probe(api.send_probe().await)
        });
    }

    fn start_request(&mut self, operation: TaggedOperation) {
        let frame = Bytes::from(quorumpay_protocol::codec::encode(&operation));
        let is_upload = frame.len() >= MIN_UPLOAD_BYTES;
        self.upload_count += usize::from(is_upload);
        let (api, has_progress) = (self.api.clone(), self.has_download_progress.clone());
        self.tasks.spawn(async move {
            let result = api.exchange_frame(frame, || has_progress.store(true, Relaxed)).await;
            has_progress.store(false, Relaxed);
            TaskResult::Request { operation: operation.into(), is_upload, result }
        });
    }

    fn refuse_operation(
        &mut self,
        (tag, operation): TaggedOperation,
        cause: Option<AccessFailure>,
    ) {
        let reply = match (cause, &operation) {
            (Some(AccessFailure::Unavailable { .. }), Operation::Submit { .. }) => {
                Reply::Outcome(Outcome::Pending(PendingReason::Unreachable))
            }
            (Some(AccessFailure::Unavailable { .. }), _) => Reply::Failed(Failure::Unreachable),
            _ => operation.to_overloaded_reply(),
        };
        let mut builder = FrameBuilder::default();
        builder.push_replies([(tag, reply)]);
        self.events
            .extend(builder.take_frames().into_iter().map(|frame| LinkEvent::Frame(0, frame)));
    }
}
