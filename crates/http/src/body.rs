//! Reads JSON request bodies within bounds on size, time and total memory.

use std::{sync::Arc, time::Duration};

use axum::{Json, body::HttpBody, extract::Request, http::header::CONTENT_TYPE};
use http_body_util::BodyExt;
use quorumpay_transport::{Buffer, Meter};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::problem::{Problem, ProblemCode};

/// Twice the largest transfer: 4,096 outputs of up to 280 bytes of JSON each, with indentation.
const MAX_BODY_BYTES: usize = 2 << 20;

pub struct BodyReader {
    timeout: Duration,
}

impl BodyReader {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout }
    }

    pub async fn read_json<T: DeserializeOwned>(&self, request: Request) -> Result<T, Problem> {
        let content_type =
            request.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
        let media_type = content_type.and_then(|value| value.split(';').next()).unwrap_or_default();
        if !media_type.trim().eq_ignore_ascii_case("application/json") {
            let detail = format!("Content-Type is {media_type:?}, expected \"application/json\"");
            return Err(Problem::new(ProblemCode::UnsupportedMediaType, detail));
        }
        let bytes = timeout(self.timeout, self.read_bytes(request)).await;
        let bytes = bytes.map_err(|_| {
            let detail = format!("the body did not arrive within {:?}", self.timeout);
            Problem::new(ProblemCode::RequestTimeout, detail)
        })??;
        let Json(value) = Json::from_bytes(&bytes)
            .map_err(|error| Problem::new(ProblemCode::InvalidRequest, error.body_text()))?;
        Ok(value)
    }

    /// Allocates for bytes as they arrive, so that a declared length reserves nothing.
    async fn read_bytes(&self, request: Request) -> Result<Vec<u8>, Problem> {
        let (head, mut body) = request.into_parts();
        let meter: &Arc<Meter> = head.extensions.get().expect("the listener attaches a meter");
        let mut bytes = Vec::new();
        loop {
            if body.size_hint().lower().saturating_add(bytes.len() as u64) > MAX_BODY_BYTES as u64 {
                let detail = format!("the body exceeds the limit of {MAX_BODY_BYTES} bytes");
                return Err(Problem::new(ProblemCode::TooLarge, detail));
            }
            let Some(frame) = body.frame().await else { return Ok(bytes) };
            let frame = frame.map_err(|error| Problem::new(ProblemCode::InvalidRequest, error))?;
            bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
            meter.update_bytes(Buffer::Receive, |_| bytes.capacity());
            meter.wait_for_memory().await;
        }
    }
}
