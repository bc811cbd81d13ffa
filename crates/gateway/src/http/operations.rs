//! The route that carries the binary interface through HTTP proxies.

use std::sync::Arc;

use axum::{
    Extension,
    extract::{Request, State},
    http::header::CONTENT_TYPE,
    response::IntoResponse,
};
use quorumpay_client::{
    Failure, Reply,
    stream::{FrameBuilder, KEY_CHANGE_COUNT_HEADER, PROBE_FRAME, decode_operations},
};
use quorumpay_http::{EmptyQuery, Problem, ProblemCode};

use super::{api::Api, client::GatewayContext};

/// Execute an operation of the stream protocol
///
/// The body is a frame with one operation, or a probe. The response is a frame with all of its replies.
#[utoipa::path(
    post,
    path = "/v1/operations",
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, description = "The replies", content_type = "application/octet-stream")),
)]
pub async fn execute_frame(
    State(api): State<Arc<Api>>,
    Extension(client): Extension<Arc<GatewayContext>>,
    query: EmptyQuery,
    request: Request,
) -> Result<impl IntoResponse, Problem> {
    client.charge_operations(1)?;
    query?;
    let header = request.headers().get(KEY_CHANGE_COUNT_HEADER);
    let known_count = header.and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(0);
    let frame = api.bodies.read_bytes(request).await?;
    let headers = [(CONTENT_TYPE, "application/octet-stream")];
    if frame == PROBE_FRAME {
        return Ok((headers, frame));
    }
    let (mut operations, unknown_tag) = decode_operations(&frame)
        .map_err(|error| Problem::new(ProblemCode::InvalidRequest, error))?;
    let (tag, replies) = match (operations.pop(), unknown_tag) {
        (Some((tag, operation)), None) if operations.is_empty() => {
            (tag, client.handle.collect_replies(operation).await)
        }
        (None, Some(tag)) => (tag, vec![Reply::Failed(Failure::Unsupported)]),
        _ => {
            let detail = "the body must have exactly one operation";
            return Err(Problem::new(ProblemCode::InvalidRequest, detail));
        }
    };
    let mut builder = FrameBuilder::default();
    let committee = client.handle.get_network().get_committee();
    if committee.count_key_changes() > known_count {
        builder.push_key_changes(committee, 0, &Default::default());
    }
    builder.push_replies(replies.into_iter().map(|reply| (tag, reply)));
    Ok((headers, builder.take_frames().concat()))
}
