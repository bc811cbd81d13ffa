//! One JSON request to a gateway or an indexer, within bounds on time and size.

use std::{
    fmt::Display,
    time::{Duration, UNIX_EPOCH},
};

use quorumpay_http::{AccessFailure, ServerUrl, VERSION_HEADER, redact_url, schema::Integer};
use quorumpay_protocol::{
    Address, Hash, Network, Sequence, Signature, SigningKey,
    access::{AccountQuery, QueryScope},
};
use quorumpay_wallet_core::{RequestError, SIGNER_TIMEOUT, sign_account_query};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    host::{Host, Id, Request, Response},
    link::Link,
};

const UNAUTHORIZED: u16 = 401;
/// Bounds the delay by a gateway that keeps asking for queries for other times.
const CLOCK_RETRY_TIMEOUT: Duration = Duration::from_secs(15);

/// The codes of the SDK's own failures. A wallet acts on them, so no server may state one.
const LOCAL_CODES: [&str; 4] = ["signer_failed", "unreachable", "invalid_reply", "reply_too_large"];

/// Signs for one account.
#[derive(Clone)]
pub enum Signer {
    Key(SigningKey),
    /// The application's own signer of `wallet`.
    External {
        host: Host,
        wallet: Id,
        address: Address,
    },
}

impl Signer {
    pub fn get_address(&self) -> Address {
        match self {
            Self::Key(key) => key.into(),
            Self::External { address, .. } => *address,
        }
    }

    pub async fn sign_digest(&self, digest: Hash) -> Result<Signature, String> {
        let (host, wallet) = match self {
            Self::Key(key) => return Ok(key.sign(&digest)),
            Self::External { host, wallet, .. } => (host, *wallet),
        };
        let response = host.send_request(Request::Sign { wallet, digest: digest.into() });
        match host.run_until(host.get_time() + SIGNER_TIMEOUT, response).await {
            Some(Response::Signature(bytes)) => (bytes[..].try_into())
                .map_err(|_| format!("the signature has {} bytes, expected 64", bytes.len())),
            Some(response) => Err(response.describe_failure()),
            None => Err(format!("no signature after {SIGNER_TIMEOUT:?}")),
        }
    }
}

pub fn format_authorization(query: AccountQuery) -> String {
    format!("{} {query}", AccountQuery::SCHEME)
}

#[derive(Deserialize)]
struct Problem {
    code: String,
    detail: String,
    verifier_time: Option<Integer>,
}

#[derive(Default)]
pub struct HttpResponse {
    pub status: u16,
    pub headers: Vec<(String, String)>,
    pub body: Vec<u8>,
}

impl HttpResponse {
    /// Returns the time for which a gateway needs a slot's query.
    fn parse_verifier_time(&self) -> Option<Duration> {
        let body = (self.status == UNAUTHORIZED).then_some(&self.body)?;
        Some(Duration::from_secs(serde_json::from_slice::<Problem>(body).ok()?.verifier_time?.0))
    }

    fn get_header(&self, name: &str) -> Option<&str> {
        self.headers.iter().find(|(other, _)| other == name).map(|(_, value)| value.as_str())
    }

    fn get_server_time(&self) -> Option<Duration> {
        httpdate::parse_http_date(self.get_header("date")?).ok()?.duration_since(UNIX_EPOCH).ok()
    }
}

#[derive(Clone, Copy)]
pub struct Transport<'a> {
    pub link: &'a Link,
    pub host: &'a Host,
    pub network: &'a Network,
    pub url: &'a str,
    pub timeout: Duration,
    /// The most by which a response may be longer than its request.
    pub max_extra_bytes: usize,
    /// Indexers have none.
    pub protocol_version: Option<&'static str>,
}

impl Transport<'_> {
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, RequestError> {
        self.get_json_with_credential(path, None).await
    }

    pub async fn get_json_with_credential<T: DeserializeOwned>(
        &self,
        path: &str,
        credential: Option<String>,
    ) -> Result<T, RequestError> {
        self.parse_response(self.exchange_bytes(path, None, credential).await?)
    }

    pub async fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: impl Serialize,
    ) -> Result<T, RequestError> {
        let body = serde_json::to_string(&body).expect("every schema has a JSON form");
        self.parse_response(self.exchange_bytes(path, Some(body), None).await?)
    }

    /// Sends the account's signed query for its slot `sequence`.
    pub async fn get_private_json<T: DeserializeOwned>(
        &self,
        path: &str,
        signer: &Signer,
        sequence: Sequence,
    ) -> Result<T, RequestError> {
        let send_at = |time| async move {
            let (network_id, address) = (self.network.get_id(), signer.get_address());
            let scope = QueryScope::Slot(sequence);
            let query = sign_account_query(network_id, address, scope, time, |digest| {
                signer.sign_digest(digest)
            });
            self.exchange_bytes(path, None, Some(format_authorization(query.await?))).await
        };
        let mut response = send_at(self.host.get_unix_time()).await?;
        // A device with a wrong clock must still pay. The server could keep a query for a future time,
        // but that opens no more than the slot's signed transfer does, which never expires.
        if let Some(time) = response.get_server_time().filter(|_| response.status == UNAUTHORIZED)
            && response.parse_verifier_time().is_none()
        {
            response = send_at(time).await?;
        }
        // The gateway and each validator may need a query for its own clock.
        let deadline = self.host.get_time() + CLOCK_RETRY_TIMEOUT;
        for _ in 0..=self.network.get_committee().get_size() {
            let can_retry = self.host.get_time() < deadline;
            let Some(time) = response.parse_verifier_time().filter(|_| can_retry) else { break };
            response = send_at(time).await?;
        }
        self.parse_response(response)
    }

    pub fn report_invalid(&self, cause: impl Display) -> RequestError {
        self.report_error("invalid_reply", cause)
    }

    pub fn report_error(&self, code: &str, cause: impl Display) -> RequestError {
        let cause = self.redact_text(cause.to_string());
        RequestError::new(code, format_args!("{}: {cause}", redact_url(self.url)))
    }

    pub fn parse_url(&self) -> Result<ServerUrl, RequestError> {
        ServerUrl::parse(self.url, self.network.get_file().allow_plaintext)
            .map_err(|error| self.report_error("unreachable", error))
    }

    /// A URL that does not parse has sent no request, so `text` cannot quote one.
    fn redact_text(&self, text: String) -> String {
        ServerUrl::parse(self.url, true).map(|url| url.redact_text(&text)).unwrap_or(text)
    }

    pub fn parse_response<T: DeserializeOwned>(
        &self,
        response: HttpResponse,
    ) -> Result<T, RequestError> {
        let status = response.status;
        let report_malformed = |error| {
            self.report_invalid(format_args!(
                "malformed response with HTTP status {status}: {error}"
            ))
        };
        let body = if response.body.is_empty() { b"null" } else { &response.body[..] };
        let problem = (!(200..300).contains(&status)).then(|| serde_json::from_slice(body));
        let problem: Option<Problem> = problem.transpose().map_err(report_malformed)?;
        let version = response.get_header(VERSION_HEADER).unwrap_or("2 or older");
        if let Some(expected) = self.protocol_version.filter(|expected| *expected != version) {
            let cause = format!("it has protocol version {version}, and this SDK needs {expected}");
            return Err(self.report_error("unsupported_version", cause));
        }
        // The problem `superseded` has the certificate of the slot.
        match problem.filter(|problem| problem.code != "superseded") {
            Some(Problem { code, .. }) if LOCAL_CODES.contains(&&*code) => {
                Err(self.report_invalid(format_args!("no server has the problem code {code:?}")))
            }
            Some(Problem { code, detail, .. }) => {
                Err(RequestError::new(&code, format_args!("{:?}", self.redact_text(detail))))
            }
            None => serde_json::from_slice(body).map_err(report_malformed),
        }
    }

    /// Fails if a provider or a proxy has answered in place of the server, which always states its version.
    pub fn check_access(&self, response: HttpResponse) -> Result<HttpResponse, RequestError> {
        let failure =
            AccessFailure::from_response(response.status, |name| response.get_header(name));
        let Some(failure) = failure.filter(|_| response.get_header(VERSION_HEADER).is_none())
        else {
            return Ok(response);
        };
        let error = self.report_error(failure.get_code(), failure);
        if let Some(delay) = failure.get_retry_delay() {
            self.link.start_pause(self.host.get_time() + delay, error.clone());
        }
        Err(error)
    }

    pub fn build_request(
        &self,
        path: &str,
        body: Option<String>,
        credential: Option<String>,
    ) -> Result<Request, RequestError> {
        let server_url = self.parse_url()?;
        let mut headers = server_url.build_headers(credential);
        let other_headers = [
            self.protocol_version.map(|version| (VERSION_HEADER, version.into())),
            body.as_ref().map(|_| ("content-type", "application/json".into())),
        ];
        headers.extend(other_headers.into_iter().flatten());
        let (url, is_loopback) = (server_url.build_request_url(path), server_url.is_loopback());
        Ok(Request::Http { url, is_loopback, headers, body })
    }

    async fn exchange_bytes(
        &self,
        path: &str,
        body: Option<String>,
        credential: Option<String>,
    ) -> Result<HttpResponse, RequestError> {
        let sent_length = body.as_ref().map_or(0, String::len);
        let http_request = self.build_request(path, body, credential)?;
        let request = self.link.open_request(sent_length as u64);
        let mut request = (self.host.run_until(self.host.get_time() + self.timeout, request).await)
            .ok_or_else(|| self.report_error("unreachable", "earlier requests are unanswered"))?;
        let start_time = self.host.get_time();
        if let Some((_, error)) = self.link.get_pause(start_time) {
            return Err(error);
        }
        let mut responses = self.host.start_request(http_request);
        let (mut response, max_length) =
            (HttpResponse::default(), sent_length + self.max_extra_bytes);
        while response.body.len() <= max_length {
            let length = response.body.len();
            let transmission_time = request.compute_transmission_time(length as u64);
            let timeout = self.timeout + transmission_time;
            match self.host.run_until(start_time + timeout, responses.receive_next()).await {
                Some(Response::Head { status, headers }) => {
                    (response.status, response.headers) = (status, headers)
                }
                Some(Response::Chunk(chunk)) => {
                    request.record_download(chunk.len() as u64);
                    response.body.extend_from_slice(&chunk);
                }
                Some(Response::Done) => return self.check_access(response),
                Some(other) => {
                    return Err(self.report_error("unreachable", other.describe_failure()));
                }
                None if request.compute_transmission_time(length as u64) > transmission_time => {}
                None => {
                    let cause = format!("{length} bytes arrived in {timeout:.1?}");
                    return Err(self.report_error("unreachable", cause));
                }
            }
        }
        Err(self.report_error("reply_too_large", format_args!("it sent over {max_length} bytes")))
    }
}
