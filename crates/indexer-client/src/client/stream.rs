//! One connection to the streaming feed.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt, TryStreamExt,
    future::ready,
    stream::{BoxStream, try_unfold},
};
use reqwest::{StatusCode, header::CONTENT_TYPE};
use sse_stream::{Sse, SseStream};
use tokio::time::timeout;

use super::{
    ClientError, IndexerClient, MAX_RESPONSE_BYTES, MIN_BYTES_PER_SECOND, ProblemDocument,
};
use crate::schema::{FeedEvent, HEARTBEAT_INTERVAL, PAYMENTS_EVENT, PROBLEM_EVENT, StreamRequest};

/// Extends the timeout of a request, for the upload and the verification of one address.
const TIME_PER_ADDRESS: Duration = Duration::from_micros(500);

/// The events of one connection. [`FeedReader`](crate::FeedReader) reconnects.
pub struct FeedStream {
    client: IndexerClient,
    events: BoxStream<'static, Result<Sse, sse_stream::Error>>,
    /// The bytes that have arrived since the previous event.
    pending_bytes: Arc<AtomicUsize>,
}

impl IndexerClient {
    /// Opens a stream of the payments to the addresses of `request`.
    pub async fn open_stream(&self, request: &StreamRequest) -> Result<FeedStream, ClientError> {
        let url = self.base_url.build_request_url("feed/stream");
        let body = serde_json::to_vec(request).expect("the request has only string keys");
        let build_request =
            || self.http.post(&url).header(CONTENT_TYPE, "application/json").body(body.clone());
        let connect = async {
            let response = self.send_request(build_request).await?;
            match response.status() {
                StatusCode::OK => Ok(response),
                status => {
                    self.read_response(response).await?;
                    Err(self.report_malformed(status, "expected a stream"))
                }
            }
        };
        let duration = self.timeout + TIME_PER_ADDRESS * request.addresses.len() as u32;
        let response =
            timeout(duration, connect).await.or(Err(ClientError::Timeout(duration)))??;
        let pending_bytes = Arc::<AtomicUsize>::default();
        let state = (response, pending_bytes.clone());
        let chunks = try_unfold(state, async |(mut response, pending_bytes)| {
            if pending_bytes.load(Relaxed) > MAX_RESPONSE_BYTES {
                return Err(io::Error::other(ClientError::TooLarge));
            }
            let chunk = response.chunk().await.map_err(ClientError::from);
            let Some(chunk) = chunk.map_err(io::Error::other)? else { return Ok(None) };
            pending_bytes.fetch_add(chunk.len(), Relaxed);
            Ok(Some((chunk, (response, pending_bytes))))
        });
        // Other events restart no timeout.
        let is_known = |message: &Sse| {
            ready(matches!(message.event.as_deref(), Some(PAYMENTS_EVENT | PROBLEM_EVENT)))
        };
        let events = SseStream::from_bytes_stream(chunks).try_filter(is_known).boxed();
        Ok(FeedStream { client: self.clone(), events, pending_bytes })
    }
}

impl FeedStream {
    /// Returns the next event. After an error the stream is unusable. Cancelling the call loses no event.
    pub async fn read_event(&mut self) -> Result<FeedEvent, ClientError> {
        let Sse { event, data, .. } = self.read_message().await?;
        let data = data.unwrap_or_default();
        let report_malformed = |error| self.client.report_malformed(StatusCode::OK, error);
        if event.as_deref() == Some(PAYMENTS_EVENT) {
            return serde_json::from_str(&data).map_err(report_malformed);
        }
        let ProblemDocument { status, code, detail } =
            serde_json::from_str(&data).map_err(report_malformed)?;
        let detail = self.client.base_url.redact_text(&detail);
        Err(ClientError::Problem { status, code, detail })
    }

    async fn read_message(&mut self) -> Result<Sse, ClientError> {
        let duration = self.client.timeout + HEARTBEAT_INTERVAL;
        let message = loop {
            let earlier_bytes = self.pending_bytes.load(Relaxed);
            if let Ok(message) = timeout(duration, self.events.next()).await {
                break message.ok_or(ClientError::StreamEnded)?;
            }
            let byte_count = (self.pending_bytes.load(Relaxed) - earlier_bytes) as u64;
            if byte_count < MIN_BYTES_PER_SECOND.saturating_mul(duration.as_secs()) {
                return Err(ClientError::Timeout(duration));
            }
        };
        self.pending_bytes.store(0, Relaxed);
        message.map_err(|error| match error {
            sse_stream::Error::Body(cause) => {
                let cause = cause.downcast::<io::Error>().ok();
                cause.and_then(|cause| cause.downcast().ok()).unwrap_or(ClientError::StreamEnded)
            }
            error => self.client.report_malformed(StatusCode::OK, error),
        })
    }
}
