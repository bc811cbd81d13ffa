//! Charges requests and responses to their connection's share of the memory budget.

use std::{convert::Infallible, sync::Arc};

use axum::{
    body::{Body, Bytes, HttpBody, to_bytes},
    response::Response,
};
use http_body_util::BodyExt;
use hyper::{Request, body::Incoming};
use quorumpay_transport::{Buffer, Meter};
use tower::{Service, ServiceExt};

/// Routes `request`, with `meter` as an extension for the reader of its body. That body stays charged
/// until the handler returns, which holds its parsed form, and the response until it is written.
pub async fn serve_metered_request(
    service: impl Service<Request<Body>, Response = Response, Error = Infallible>,
    mut request: Request<Incoming>,
    meter: Arc<Meter>,
) -> Result<Response, axum::Error> {
    meter.record_request();
    // A long poll waits for the server. A request whose body stalls must still become idle.
    let _open_request = request.body().is_end_stream().then(|| meter.start_request());
    meter.wait_for_memory().await;
    request.extensions_mut().insert(meter.clone());
    let Ok(response) = service.oneshot(request.map(Body::new)).await;
    meter.update_bytes(Buffer::Receive, |_| 0);
    let (head, body) = response.into_parts();
    if body.size_hint().exact().is_none() {
        return Ok(Response::from_parts(head, meter_stream(body, meter.clone())));
    }
    // Any other body is one buffer, so nothing is copied.
    let body = ChargedBytes::new(to_bytes(body, usize::MAX).await?, meter.clone());
    Ok(Response::from_parts(head, Body::from(Bytes::from_owner(body))))
}

/// Charges each frame of `body` until it is written. A frame counts as a request against idleness.
fn meter_stream(body: Body, meter: Arc<Meter>) -> Body {
    Body::new(body.map_frame(move |frame| {
        meter.record_request();
        frame.map_data(|bytes| Bytes::from_owner(ChargedBytes::new(bytes, meter.clone())))
    }))
}

/// A response's body, which is charged until it is dropped.
struct ChargedBytes {
    bytes: Bytes,
    meter: Arc<Meter>,
}

impl ChargedBytes {
    fn new(bytes: Bytes, meter: Arc<Meter>) -> Self {
        meter.update_bytes(Buffer::Send, |byte_count| byte_count + bytes.len());
        Self { bytes, meter }
    }
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for ChargedBytes {
    fn drop(&mut self) {
        self.meter.update_bytes(Buffer::Send, |byte_count| byte_count - self.bytes.len());
    }
}
