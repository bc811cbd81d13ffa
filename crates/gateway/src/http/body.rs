//! Reads JSON request bodies within bounds on size, time and total memory.

use std::time::Duration;

use axum::{
    Json,
    body::{Body, HttpBody},
    extract::Request,
    http::header::CONTENT_TYPE,
};
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use tokio::{sync::Semaphore, time::timeout};

use super::problem::{Problem, ProblemCode};

/// Twice the largest transfer: 4,096 outputs of up to 280 bytes of JSON each, with indentation.
const MAX_BODY_BYTES: usize = 2 << 20;
/// This much of each body needs no budget, so that slow uploads cannot exclude ordinary payments.
const UNBUDGETED_BYTES: usize = 8 << 10;
/// The memory for the rest of all bodies that are being received: 128 of the largest.
const BUDGET_BYTES: usize = 256 << 20;

pub struct BodyReader {
    timeout: Duration,
    /// One permit for each byte.
    budget: Semaphore,
}

impl BodyReader {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, budget: Semaphore::new(BUDGET_BYTES) }
    }

    pub async fn read_json<T: DeserializeOwned>(&self, request: Request) -> Result<T, Problem> {
        let content_type =
            request.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
        let media_type = content_type.and_then(|value| value.split(';').next()).unwrap_or_default();
        if !media_type.trim().eq_ignore_ascii_case("application/json") {
            let detail = format!("Content-Type is {media_type:?}, expected \"application/json\"");
            return Err(Problem::new(ProblemCode::UnsupportedMediaType, detail));
        }
        let bytes = timeout(self.timeout, self.read_bytes(request.into_body())).await;
        let bytes = bytes.map_err(|_| {
            let detail = format!("the body did not arrive within {:?}", self.timeout);
            Problem::new(ProblemCode::RequestTimeout, detail)
        })??;
        let Json(value) = Json::from_bytes(&bytes)
            .map_err(|error| Problem::new(ProblemCode::InvalidRequest, error.body_text()))?;
        Ok(value)
    }

    /// Charges bytes to the budget as they arrive, so that a declared length reserves nothing.
    async fn read_bytes(&self, mut body: Body) -> Result<Vec<u8>, Problem> {
        let mut bytes = Vec::new();
        let mut permit = self.budget.try_acquire_many(0).expect("the semaphore is never closed");
        loop {
            if body.size_hint().lower().saturating_add(bytes.len() as u64) > MAX_BODY_BYTES as u64 {
                let detail = format!("the body exceeds the limit of {MAX_BODY_BYTES} bytes");
                return Err(Problem::new(ProblemCode::TooLarge, detail));
            }
            let Some(frame) = body.frame().await else { return Ok(bytes) };
            let frame = frame.map_err(|error| Problem::new(ProblemCode::InvalidRequest, error))?;
            bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
            let charge = bytes.len().saturating_sub(UNBUDGETED_BYTES + permit.num_permits());
            permit.merge(self.budget.try_acquire_many(charge as u32).map_err(|_| {
                Problem::new(ProblemCode::Overloaded, "too many large bodies are being received")
            })?);
        }
    }
}
