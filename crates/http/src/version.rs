//! The header with which a client and a server state their protocol version.

use axum::http::{HeaderMap, HeaderName};

use crate::{
    PROTOCOL_VERSION, VERSION_HEADER,
    problem::{Problem, ProblemCode},
    schema::VoteEncoding,
};

pub const PROTOCOL_HEADER: HeaderName = HeaderName::from_static(VERSION_HEADER);

/// Returns the form of votes that a request's client decodes, or refuses another version.
pub(crate) fn negotiate_version(headers: &HeaderMap) -> Result<VoteEncoding, Problem> {
    match headers.get(PROTOCOL_HEADER) {
        None => Ok(VoteEncoding::Expanded),
        Some(version) if version == PROTOCOL_VERSION => Ok(VoteEncoding::Shared),
        Some(version) => {
            let detail = format!(
                "the client speaks protocol version {version:?}, and this server version \
                 {PROTOCOL_VERSION}; upgrade the older one"
            );
            Err(Problem::new(ProblemCode::UnsupportedVersion, detail))
        }
    }
}
