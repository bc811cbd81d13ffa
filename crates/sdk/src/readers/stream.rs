//! One connection to the streaming feed. A host has no flow control, so a task buffers the response, and
//! closes the connection when the application falls behind.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::poll_fn};
use quorumpay_indexer_client::schema::{
    FeedEvent, HEARTBEAT_INTERVAL, PAYMENTS_EVENT, PROBLEM_EVENT, StreamRequest,
};
use quorumpay_wallet_core::RequestError;
use sse_stream::SseStream;
use tokio::sync::mpsc;

use crate::{
    client::MAX_RESPONSE_BYTES,
    host::{Host, Response, Responses},
    transport::{HttpResponse, Transport},
};

/// Each has about 1 MB at most.
const MAX_BUFFERED_EVENTS: usize = 32;
/// 64 kbit/s.
const TIME_PER_BYTE: Duration = Duration::from_micros(125);
/// The pause before each probe of an indexer that has not answered the request for a stream yet.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A server-sent event's name and data, or why the connection has ended.
type Message = Result<(String, String), String>;

pub struct EventStream {
    messages: mpsc::Receiver<Message>,
    /// The bytes that have arrived since the previous event.
    pending_bytes: Arc<AtomicUsize>,
}

impl EventStream {
    pub async fn open(
        transport: Transport<'_>,
        request: &StreamRequest,
        credential: Option<String>,
    ) -> Result<Self, RequestError> {
        let body = serde_json::to_string(request).expect("the request has only string keys");
        // It extends the timeout of a probe that shares a slow link with the upload.
        let _upload = transport.link.open_request(body.len() as u64).await;
        tokio::select! {
            biased;
            result = Self::send_request(transport, body, credential) => result,
            error = wait_until_silent(transport) => Err(error),
        }
    }

    async fn send_request(
        transport: Transport<'_>,
        body: String,
        credential: Option<String>,
    ) -> Result<Self, RequestError> {
        let deadline =
            transport.host.get_time() + transport.timeout + TIME_PER_BYTE * body.len() as u32;
        let request = transport.build_request("feed/stream", Some(body), credential)?;
        let (mut responses, mut failure) =
            (transport.host.start_request(request), HttpResponse::default());
        while failure.body.len() <= MAX_RESPONSE_BYTES {
            match transport.host.run_until(deadline, responses.receive_next()).await {
                Some(Response::Head { status: 200, .. }) => {
                    return Ok(Self::start(transport.host, responses));
                }
                Some(Response::Head { status, headers }) => {
                    (failure.status, failure.headers) = (status, headers)
                }
                Some(Response::Chunk(chunk)) => failure.body.extend_from_slice(&chunk),
                Some(Response::Done) => {
                    transport.parse_response::<()>(transport.check_access(failure)?)?;
                    break;
                }
                other => {
                    let cause = other
                        .map_or("no answer within the timeout".into(), Response::describe_failure);
                    return Err(transport.report_error("unreachable", cause));
                }
            }
        }
        Err(transport.report_invalid("expected a stream"))
    }

    fn start(host: &Host, responses: Responses) -> Self {
        let ((sender, messages), pending_bytes) =
            (mpsc::channel(MAX_BUFFERED_EVENTS), Arc::default());
        let byte_counter = Arc::clone(&pending_bytes);
        host.spawn_task(async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                () = forward_messages(responses, &sender, &byte_counter) => {}
            }
        });
        Self { messages, pending_bytes }
    }

    /// Returns `None` after the buffered events if the buffer has overflowed.
    pub async fn read_event(
        &mut self,
        transport: Transport<'_>,
    ) -> Result<Option<FeedEvent>, RequestError> {
        let Transport { host, timeout, .. } = transport;
        let base_deadline = host.get_time() + timeout + HEARTBEAT_INTERVAL;
        loop {
            let deadline = base_deadline + TIME_PER_BYTE * self.pending_bytes.load(Relaxed) as u32;
            let (name, data) = match host.run_until(deadline, self.messages.recv()).await {
                Some(Some(message)) => {
                    message.map_err(|cause| transport.report_error("unreachable", cause))?
                }
                Some(None) => return Ok(None),
                None if host.get_time()
                    < base_deadline + TIME_PER_BYTE * self.pending_bytes.load(Relaxed) as u32 =>
                {
                    continue;
                }
                None => return Err(transport.report_error("unreachable", "the stream is silent")),
            };
            // A problem document needs no more than a status that is not a success.
            let status = if name == PAYMENTS_EVENT { 200 } else { 500 };
            let response = HttpResponse { status, headers: Vec::new(), body: data.into() };
            return transport.parse_response(response).map(Some);
        }
    }
}

/// An upload shows no progress, and may take minutes. So small requests, to which any answer suffices, test
/// the indexer meanwhile.
async fn wait_until_silent(transport: Transport<'_>) -> RequestError {
    loop {
        transport.host.sleep_until(transport.host.get_time() + PROBE_INTERVAL).await;
        match transport.get_json::<()>("feed/stream").await {
            Err(error) if error.code == "unreachable" => return error,
            _ => {}
        }
    }
}

/// Returns after an error, or when `sender` is full.
async fn forward_messages(
    mut responses: Responses,
    sender: &mpsc::Sender<Message>,
    pending_bytes: &AtomicUsize,
) {
    let chunks = poll_fn(|context| {
        responses.poll_next(context).map(|response| match response {
            Response::Chunk(chunk)
                if pending_bytes.fetch_add(chunk.len(), Relaxed) <= MAX_RESPONSE_BYTES =>
            {
                Some(Ok::<_, Infallible>(bytes::Bytes::from(chunk.into_vec())))
            }
            _ => None,
        })
    });
    let mut events = std::pin::pin!(SseStream::from_bytes_stream(chunks));
    loop {
        let message = match events.next().await {
            Some(Ok(event)) => match event.event {
                Some(name) if [PAYMENTS_EVENT, PROBLEM_EVENT].contains(&&*name) => {
                    Ok((name, event.data.unwrap_or_default()))
                }
                // It neither fills the buffer nor restarts the timeout.
                _ => continue,
            },
            Some(Err(error)) => Err(format!("the stream is malformed: {error}")),
            None => Err("the stream has ended, or an event is too large".into()),
        };
        pending_bytes.store(0, Relaxed);
        let is_last = message.is_err();
        if sender.try_send(message).is_err() || is_last {
            return;
        }
    }
}
