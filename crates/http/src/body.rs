//! Reads JSON request bodies within bounds on size, time and total memory.

use std::{sync::Arc, time::Duration};

use axum::{Json, body::HttpBody, extract::Request, http::header::CONTENT_TYPE};
use http_body_util::BodyExt;
use quorumpay_transport::{Buffer, Meter};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use crate::problem::{Problem, ProblemCode};

/// Twice the largest transfer: 4,096 outputs of up to 280 bytes of JSON each, with indentation.
const MAX_BODY_BYTES: usize = 2 << 20;
/// Each received byte extends the timeout by its duration at 64 kbit/s, as it does in the SDKs.
const TIME_PER_BYTE: Duration = Duration::from_micros(125);

pub struct BodyReader {
    timeout: Duration,
    max_bytes: usize,
}

impl BodyReader {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, max_bytes: MAX_BODY_BYTES }
    }

    pub fn with_max_bytes(self, max_bytes: usize) -> Self {
        Self { max_bytes, ..self }
    }

    pub async fn read_json<T: DeserializeOwned>(&self, request: Request) -> Result<T, Problem> {
        let content_type =
            request.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
        let media_type = content_type.and_then(|value| value.split(';').next()).unwrap_or_default();
        if !media_type.trim().eq_ignore_ascii_case("application/json") {
            let detail = format!("Content-Type is {media_type:?}, expected \"application/json\"");
            return Err(Problem::new(ProblemCode::UnsupportedMediaType, detail));
        }
        let bytes = self.read_bytes(request).await?;
        let Json(value) = Json::from_bytes(&bytes)
            .map_err(|error| Problem::new(ProblemCode::InvalidRequest, error.body_text()))?;
        Ok(value)
    }

    /// Allocates for bytes as they arrive, so that a declared length reserves nothing.
    pub async fn read_bytes(&self, request: Request) -> Result<Vec<u8>, Problem> {
        let (head, mut body) = request.into_parts();
        let meter: &Arc<Meter> = head.extensions.get().expect("the listener attaches a meter");
        let (start_time, mut bytes) = (Instant::now(), Vec::new());
        loop {
            if body.size_hint().lower().saturating_add(bytes.len() as u64) > self.max_bytes as u64 {
                let detail = format!("the body exceeds the limit of {} bytes", self.max_bytes);
                return Err(Problem::new(ProblemCode::TooLarge, detail));
            }
            let limit = self.timeout + TIME_PER_BYTE * bytes.len() as u32;
            let frame = timeout_at(start_time + limit, body.frame()).await.map_err(|_| {
                let detail = format!("the body did not arrive within {limit:?}");
                Problem::new(ProblemCode::RequestTimeout, detail)
            })?;
            let Some(frame) = frame else { return Ok(bytes) };
            let frame = frame.map_err(|error| Problem::new(ProblemCode::InvalidRequest, error))?;
            bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
            meter.update_bytes(Buffer::Receive, |_| bytes.capacity());
            meter.wait_for_memory().await;
        }
    }
}
