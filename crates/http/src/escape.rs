//! Escapes control and format characters in every JSON response, which `curl` prints to a terminal.

use std::borrow::Cow;

use axum::{
    body::{Body, to_bytes},
    http::{
        StatusCode,
        header::{CONTENT_LENGTH, CONTENT_TYPE},
    },
    response::Response,
};
use quorumpay_service::escape_controls;

/// Returns `response` with a body of the same JSON value. A body without such characters is not copied.
pub async fn escape_json_body(response: Response) -> Result<Response, StatusCode> {
    let content_type = response.headers().get(CONTENT_TYPE);
    if !content_type.is_some_and(|value| value.as_bytes().ends_with(b"json")) {
        return Ok(response);
    }
    let (mut parts, body) = response.into_parts();
    // A JSON body is already in memory, as one frame.
    let bytes = to_bytes(body, usize::MAX).await.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    let body = match str::from_utf8(&bytes).map(escape_controls) {
        Ok(Cow::Owned(escaped)) => {
            parts.headers.insert(CONTENT_LENGTH, escaped.len().into());
            Body::from(escaped)
        }
        _ => Body::from(bytes),
    };
    Ok(Response::from_parts(parts, body))
}
