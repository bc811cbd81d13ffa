//! A client of the indexer's API. Pages are the indexer's claims: only a certificate is proof.

mod source;
mod stream;

use std::{
    fmt::Display,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use quorumpay_http::{AccessFailure, ServerUrl, UrlError};
use quorumpay_protocol::{
    CertificateFile, Network, TransferId,
    access::{AccountQuery, QueryScope},
};
use reqwest::{RequestBuilder, StatusCode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::{sleep, timeout};

pub use self::{
    source::{FeedReader, IndexerClients},
    stream::FeedStream,
};
use crate::{
    Credential,
    filter::{DateRange, SearchFilter},
    schema::{AccountCounts, FeedPage, FinalTransfer, HistoryPage, TotalsPage},
};

/// Above the largest page with certificates.
const MAX_RESPONSE_BYTES: usize = 2 << 20;
/// 32 kbit/s. A lower rate is no progress, so that an indexer cannot hold a call with single bytes.
const MIN_BYTES_PER_SECOND: u64 = 4000;
/// Behind a load balancer, another attempt can reach the indexer that has issued the cursor.
const MAX_CURSOR_ATTEMPTS: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Url(#[from] UrlError),
    #[error(transparent)]
    Request(reqwest::Error),
    #[error(transparent)]
    Access(#[from] AccessFailure),
    #[error("no answer within {0:?}")]
    Timeout(Duration),
    #[error("the indexer answered {status} with code {code:?}: {detail:?}")]
    Problem { status: u16, code: String, detail: String },
    #[error("the response exceeds {MAX_RESPONSE_BYTES} bytes")]
    TooLarge,
    #[error("the indexer has ended the stream")]
    StreamEnded,
    #[error("the response with status {status} is malformed: {cause:?}")]
    Malformed { status: u16, cause: String },
}

impl ClientError {
    /// Returns whether the indexer states that the requested entries have expired.
    pub fn is_not_retained(&self) -> bool {
        matches!(self, Self::Problem { code, .. } if code == "not_retained")
    }
}

impl From<reqwest::Error> for ClientError {
    /// The URL may hold an API key.
    fn from(error: reqwest::Error) -> Self {
        Self::Request(error.without_url())
    }
}

#[derive(Deserialize)]
struct ProblemDocument {
    #[serde(default)]
    status: u16,
    code: String,
    detail: String,
}

#[derive(Serialize)]
struct PageQuery<'a> {
    cursor: Option<&'a str>,
    limit: usize,
    wait_ms: Option<u128>,
    certificates: Option<bool>,
}

#[derive(Clone)]
pub struct IndexerClient {
    http: reqwest::Client,
    base_url: ServerUrl,
    timeout: Duration,
    credential: Option<Credential>,
    /// Of all responses, because concurrent calls share one link.
    received_bytes: Arc<AtomicU64>,
}

impl IndexerClient {
    /// `timeout` bounds each call, with its retries after a rate limit and without its long poll.
    /// It restarts while the client's responses keep arriving. Plain HTTP must be on loopback.
    pub fn new(base_url: &str, timeout: Duration) -> Result<Self, ClientError> {
        Self::from_url(ServerUrl::parse(base_url, false)?, timeout)
    }

    /// Like [`Self::new`], but follows `allow_plaintext` of the network file.
    pub fn for_network(
        network: &Network,
        base_url: &str,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        Self::from_url(ServerUrl::parse(base_url, network.get_file().allow_plaintext)?, timeout)
    }

    fn from_url(base_url: ServerUrl, timeout: Duration) -> Result<Self, ClientError> {
        let http = base_url.configure_client().build()?;
        Ok(Self { http, base_url, timeout, credential: None, received_bytes: Arc::default() })
    }

    /// Sends `credential` with every further request. A public indexer needs none.
    pub fn set_credential(&mut self, credential: Credential) {
        self.credential = Some(credential);
    }

    /// Returns the scope of a query that opens an account's history only at this indexer.
    pub fn compute_history_scope(&self) -> QueryScope {
        QueryScope::HistoryAt(self.base_url.compute_audience())
    }

    /// Like [`Self::set_credential`], for a query with [`Self::compute_history_scope`].
    pub fn set_history_query(&mut self, query: AccountQuery) {
        self.set_credential(Credential::BoundQuery(query, self.base_url.compute_audience()));
    }

    /// Returns the numbers of transfers and credits of `address` that the indexer holds.
    pub async fn read_counts(&self, address: &str) -> Result<AccountCounts, ClientError> {
        self.fetch_json(&format!("{address}/counts"), (), self.timeout).await
    }

    /// Returns the credits of `address` after `cursor`. If there is none, it waits up to `wait`.
    pub async fn read_feed(
        &self,
        address: &str,
        cursor: Option<&str>,
        limit: usize,
        wait: Duration,
    ) -> Result<FeedPage, ClientError> {
        let query =
            PageQuery { cursor, limit, wait_ms: Some(wait.as_millis()), certificates: None };
        self.fetch_json(&format!("{address}/feed"), query, self.timeout + wait).await
    }

    /// Returns the debits and credits of `address` from `cursor`, newest first.
    pub async fn read_history(
        &self,
        address: &str,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<HistoryPage, ClientError> {
        let query = PageQuery { cursor, limit, wait_ms: None, certificates: None };
        self.fetch_json(&format!("{address}/history"), query, self.timeout).await
    }

    /// Like [`Self::read_history`], with unverified certificates. The page may end before `limit`.
    pub async fn read_certified_history(
        &self,
        address: &str,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<HistoryPage, ClientError> {
        let query = PageQuery { cursor, limit, wait_ms: None, certificates: Some(true) };
        self.fetch_json(&format!("{address}/history"), query, self.timeout).await
    }

    /// Returns the payments of `address` that match `filter`, newest first, with unverified certificates.
    pub async fn search_payments(
        &self,
        address: &str,
        filter: &SearchFilter,
        cursor: Option<&str>,
    ) -> Result<HistoryPage, ClientError> {
        self.fetch_json(&format!("{address}/search"), filter.list_parameters(cursor), self.timeout)
            .await
    }

    /// Returns the daily totals of `address` within `dates`, newest first.
    pub async fn read_totals(
        &self,
        address: &str,
        dates: &DateRange,
        cursor: Option<&str>,
    ) -> Result<TotalsPage, ClientError> {
        self.fetch_json(&format!("{address}/totals"), dates.list_parameters(cursor), self.timeout)
            .await
    }

    /// Returns the transfer that is final for `sequence` of `address`.
    pub async fn read_transfer(
        &self,
        address: &str,
        sequence: u64,
    ) -> Result<FinalTransfer, ClientError> {
        self.fetch_json(&format!("{address}/transfers/{sequence}"), (), self.timeout).await
    }

    /// Returns the unverified certificate of one output, which pays `address`.
    pub async fn read_payment_certificate(
        &self,
        address: &str,
        id: TransferId,
        output_index: u16,
    ) -> Result<CertificateFile, ClientError> {
        let query = [("account", address), ("output_index", &output_index.to_string())];
        let body =
            self.fetch_body(&format!("transfers/{id}/certificate"), query, self.timeout).await?;
        CertificateFile::decode(&body).map_err(|error| self.report_malformed(StatusCode::OK, error))
    }

    async fn fetch_json<T: DeserializeOwned>(
        &self,
        path: &str,
        query: impl Serialize,
        duration: Duration,
    ) -> Result<T, ClientError> {
        let body = self.fetch_body(&format!("accounts/{path}"), query, duration).await?;
        serde_json::from_slice(&body).map_err(|error| self.report_malformed(StatusCode::OK, error))
    }

    async fn fetch_body(
        &self,
        path: &str,
        query: impl Serialize,
        duration: Duration,
    ) -> Result<Vec<u8>, ClientError> {
        let url = self.base_url.build_request_url(path);
        let mut fetch = pin!(async {
            let mut attempt_count = 0;
            loop {
                let response = self.send_request(|| self.http.get(&url).query(&query)).await?;
                attempt_count += 1;
                match self.read_response(response).await {
                    Err(ClientError::Problem { code, .. })
                        if code == "unknown_cursor" && attempt_count < MAX_CURSOR_ATTEMPTS => {}
                    result => return result,
                }
            }
        });
        loop {
            let min_bytes = MIN_BYTES_PER_SECOND.saturating_mul(duration.as_secs().max(1));
            let earlier_bytes = self.received_bytes.load(Relaxed);
            if let Ok(result) = timeout(duration, &mut fetch).await {
                return result;
            }
            if self.received_bytes.load(Relaxed) - earlier_bytes < min_bytes {
                return Err(ClientError::Timeout(duration));
            }
        }
    }

    /// Sends a request with the credential, and repeats it after a rate limit.
    async fn send_request(
        &self,
        build_request: impl Fn() -> RequestBuilder,
    ) -> Result<reqwest::Response, ClientError> {
        loop {
            let mut request = build_request();
            let credential = self.credential.as_ref().map(Credential::to_string);
            for (name, value) in self.base_url.build_headers(credential) {
                request = request.header(name, value);
            }
            let response = request.send().await?;
            match find_access_failure(&response) {
                Some(AccessFailure::RateLimited { retry_delay }) => sleep(retry_delay).await,
                _ => return Ok(response),
            }
        }
    }

    async fn read_response(&self, mut response: reqwest::Response) -> Result<Vec<u8>, ClientError> {
        let (status, mut body) = (response.status(), Vec::new());
        while let Some(chunk) = response.chunk().await? {
            self.received_bytes.fetch_add(chunk.len() as u64, Relaxed);
            body.extend_from_slice(&chunk);
            if body.len() > MAX_RESPONSE_BYTES {
                return Err(ClientError::TooLarge);
            }
        }
        if status.is_success() {
            return Ok(body);
        }
        let ProblemDocument { code, detail, .. } =
            serde_json::from_slice(&body).map_err(|error| {
                match find_access_failure(&response) {
                    Some(failure) => failure.into(),
                    None => self.report_malformed(status, error),
                }
            })?;
        let detail = self.base_url.redact_text(&detail);
        Err(ClientError::Problem { status: status.as_u16(), code, detail })
    }

    fn report_malformed(&self, status: StatusCode, cause: impl Display) -> ClientError {
        let cause = self.base_url.redact_text(&cause.to_string());
        ClientError::Malformed { status: status.as_u16(), cause }
    }
}

fn find_access_failure(response: &reqwest::Response) -> Option<AccessFailure> {
    let get_header = |name: &str| response.headers().get(name)?.to_str().ok();
    AccessFailure::from_response(response.status().as_u16(), get_header)
}
