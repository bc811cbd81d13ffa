//! The header with which a client and a server state their protocol version.

use axum::{
    extract::Request,
    http::{HeaderName, HeaderValue},
    middleware::Next,
    response::{IntoResponse, Response},
};

use crate::{
    problem::{Problem, ProblemCode},
    schema::VoteEncoding,
};

pub const PROTOCOL_HEADER: HeaderName = HeaderName::from_static("quorumpay-protocol");
pub const PROTOCOL_VERSION: &str = "3";

/// Refuses a request of another version before it has any effect, and adds the header to the response.
pub(crate) async fn negotiate_version(mut request: Request, next: Next) -> Response {
    let encoding = match request.headers().get(PROTOCOL_HEADER) {
        None => Ok(VoteEncoding::Expanded),
        Some(version) if version == PROTOCOL_VERSION => Ok(VoteEncoding::Shared),
        Some(version) => Err(format!(
            "the client speaks protocol version {version:?}, and this server version \
             {PROTOCOL_VERSION}; upgrade the older one"
        )),
    };
    let response = match encoding {
        Ok(encoding) => {
            request.extensions_mut().insert(encoding);
            next.run(request).await
        }
        Err(detail) => Problem::new(ProblemCode::UnsupportedVersion, detail).into_response(),
    };
    ([(PROTOCOL_HEADER, HeaderValue::from_static(PROTOCOL_VERSION))], response).into_response()
}
