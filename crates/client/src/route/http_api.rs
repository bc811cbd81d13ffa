//! One request to a gateway's `/v1/operations`.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use quorumpay_http::{AccessFailure, PROTOCOL_VERSION, ServerUrl, UrlError, VERSION_HEADER};
use quorumpay_protocol::{Network, limits::MAX_FRAME_BYTES};
use reqwest::{StatusCode, header::CONTENT_TYPE};

use crate::stream::{CLIENT_OPTIONS, KEY_CHANGE_COUNT_HEADER, PROBE_FRAME};

/// Covers a name lookup, and the handshakes of a proxy and of TLS.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// No variant quotes the URL, which may hold credentials.
#[derive(Debug, thiserror::Error)]
pub enum HttpError {
    #[error(transparent)]
    Url(#[from] UrlError),
    #[error(transparent)]
    Access(#[from] AccessFailure),
    #[error("{}", describe_root_cause(.0))]
    Request(reqwest::Error),
    #[error(
        "it answers /v1/operations with HTTP status {0}; check its URL, or upgrade it to release 0.5.0"
    )]
    Status(u16),
    #[error("the response is not from a gateway")]
    Malformed,
}

impl From<reqwest::Error> for HttpError {
    fn from(error: reqwest::Error) -> Self {
        Self::Request(error.without_url())
    }
}

/// The outer errors of a request name only the step that failed.
fn describe_root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), describe_root_cause)
}

/// Clones share their connections.
#[derive(Clone)]
pub struct HttpApi {
    client: reqwest::Client,
    url: ServerUrl,
    /// Without it, each response has all of the gateway's key changes.
    pub network: Option<Arc<Network>>,
}

impl HttpApi {
    pub fn new(url: ServerUrl) -> Result<Self, HttpError> {
        // After a normal close, the kernel would still deliver an expired transfer.
        let builder =
            url.configure_client().connect_timeout(CONNECT_TIMEOUT).tcp_linger(Duration::ZERO);
        Ok(Self {
            client: builder.timeout(CLIENT_OPTIONS.frame_timeout).build()?,
            url,
            network: None,
        })
    }

    /// Succeeds if a gateway answers.
    pub async fn send_probe(&self) -> Result<(), HttpError> {
        let reply = self.exchange_frame(Bytes::from_static(PROBE_FRAME), || {}).await?;
        (reply == PROBE_FRAME).then_some(()).ok_or(HttpError::Malformed)
    }

    /// Returns the frame that answers `frame`, and calls `report_progress` for each part of it.
    pub async fn exchange_frame(
        &self,
        frame: Bytes,
        report_progress: impl Fn(),
    ) -> Result<Bytes, HttpError> {
        let mut request = (self.client.post(self.url.build_request_url("operations")))
            .header(CONTENT_TYPE, "application/octet-stream")
            .header(VERSION_HEADER, PROTOCOL_VERSION);
        let count =
            self.network.as_ref().map(|network| network.get_committee().count_key_changes());
        if let Some(count @ 1..) = count {
            request = request.header(KEY_CHANGE_COUNT_HEADER, count);
        }
        for (name, value) in self.url.build_headers(None) {
            request = request.header(name, value);
        }
        let mut response = request.body(frame).send().await?;
        if response.status() != StatusCode::OK {
            let get_header = |name: &str| response.headers().get(name)?.to_str().ok();
            let status = response.status().as_u16();
            let failure = AccessFailure::from_response(status, get_header);
            return Err(failure.map_or(HttpError::Status(status), HttpError::Access));
        }
        let mut reply = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            reply.extend_from_slice(&chunk);
            if reply.len() > MAX_FRAME_BYTES {
                return Err(HttpError::Malformed);
            }
            report_progress();
        }
        Ok(reply.into())
    }
}
