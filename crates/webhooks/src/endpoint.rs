//! One signed request to an endpoint.

use std::{ops::RangeInclusive, path::Path, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use hmac::{Hmac, KeyInit, Mac};
use quorumpay_http::{AccessFailure, ServerUrl};
use quorumpay_service::{read_file, read_unix_time};
use reqwest::{
    StatusCode,
    header::{CONTENT_TYPE, RETRY_AFTER, USER_AGENT},
};
use sha2::Sha256;

use crate::{config::EndpointConfig, message::Message};

/// The specification recommends 15 to 30 s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Shorter than [`REQUEST_TIMEOUT`], so that a silent host differs from a slow handler.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The time without requests after a failed connection.
const UNREACHABLE_PAUSE: Duration = Duration::from_secs(1);
const SECRET_PREFIX: &str = "whsec_";
const SECRET_LENGTHS: RangeInclusive<usize> = 24..=64;
const MAX_SECRET_FILE_BYTES: usize = 1024;
const DEFAULT_CONCURRENT_REQUESTS: usize = 16;
/// A response is read only so that its connection can be reused.
const MAX_RESPONSE_BYTES: usize = 64 << 10;

pub enum Outcome {
    Delivered,
    /// The endpoint has answered 410, and so accepts no more webhooks.
    Gone,
    /// `pause` applies to all requests to the endpoint. It is `None` if the message may be the cause.
    Failed {
        cause: String,
        pause: Option<Duration>,
    },
}

pub struct Endpoint {
    pub name: String,
    pub max_concurrent_requests: usize,
    url: ServerUrl,
    http: reqwest::Client,
    keys: Vec<Hmac<Sha256>>,
}

impl Endpoint {
    pub fn new(config: &EndpointConfig, allow_plaintext: bool) -> Result<Self> {
        let EndpointConfig { name, url, secret_file, max_concurrent_requests } = config;
        let is_name_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        ensure!(
            (1..=64).contains(&name.len()) && name.bytes().all(is_name_byte),
            "`name` must have 1 to 64 lowercase letters, digits, `-` or `_`"
        );
        let url = ServerUrl::parse(url, allow_plaintext).context("`url`")?;
        let keys = load_secrets(secret_file)
            .with_context(|| format!("cannot use {} (`secret_file`)", secret_file.display()))?;
        Ok(Self {
            name: name.clone(),
            max_concurrent_requests: max_concurrent_requests
                .map_or(DEFAULT_CONCURRENT_REQUESTS, |count| count.get().into()),
            http: url
                .configure_client()
                .connect_timeout(CONNECT_TIMEOUT)
                .timeout(REQUEST_TIMEOUT)
                .build()?,
            url,
            keys,
        })
    }

    pub async fn send_message(&self, message: Message) -> Outcome {
        let timestamp = read_unix_time().as_secs();
        let mut request = (self.http.post(self.url.get_request_target()))
            .header(CONTENT_TYPE, "application/json")
            // Some firewalls refuse a request without it.
            .header(USER_AGENT, "quorumpay-webhooks")
            .header("webhook-id", &message.id)
            .header("webhook-timestamp", timestamp)
            .header("webhook-signature", self.sign_message(&message, timestamp));
        for (name, value) in self.url.build_headers(None) {
            request = request.header(name, value);
        }
        let mut response = match request.body(message.body).send().await {
            Ok(response) => response,
            Err(error) => {
                let pause = error.is_connect().then_some(UNREACHABLE_PAUSE);
                // The URL may hold an API key.
                let cause = format!("{:#}", anyhow!(error.without_url()));
                return Outcome::Failed { cause, pause };
            }
        };
        let mut byte_count = 0;
        while byte_count <= MAX_RESPONSE_BYTES
            && let Ok(Some(chunk)) = response.chunk().await
        {
            byte_count += chunk.len();
        }
        match response.status() {
            status if status.is_success() => Outcome::Delivered,
            StatusCode::GONE => Outcome::Gone,
            status => {
                let get_header = |name: &str| response.headers().get(name)?.to_str().ok();
                let failure = AccessFailure::from_response(status.as_u16(), get_header);
                // A proxy answers 502 or 504 if a handler crashes or hangs on one message.
                let may_be_message =
                    matches!(status, StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT)
                        && !response.headers().contains_key(RETRY_AFTER);
                let pause =
                    failure.filter(|_| !may_be_message).and_then(|each| each.get_retry_delay());
                Outcome::Failed { cause: format!("HTTP status {status}"), pause }
            }
        }
    }

    fn sign_message(&self, Message { id, body }: &Message, timestamp: u64) -> String {
        let signatures = self.keys.iter().map(|key| {
            let mac = key.clone().chain_update(format!("{id}.{timestamp}.")).chain_update(body);
            format!("v1,{}", BASE64_STANDARD.encode(mac.finalize().into_bytes()))
        });
        Vec::from_iter(signatures).join(" ")
    }
}

/// No error quotes a secret.
fn load_secrets(path: &Path) -> Result<Vec<Hmac<Sha256>>> {
    let bytes = read_file(path, MAX_SECRET_FILE_BYTES)?;
    let parse_secret = |word: &str| {
        let secret = BASE64_STANDARD.decode(word.strip_prefix(SECRET_PREFIX)?).ok()?;
        Hmac::new_from_slice(&secret).ok().filter(|_| SECRET_LENGTHS.contains(&secret.len()))
    };
    let text = String::from_utf8_lossy(&bytes);
    let keys: Option<Vec<_>> = text.split_whitespace().map(parse_secret).collect();
    keys.filter(|keys| !keys.is_empty())
        .context("expected lines with `whsec_` and 24 to 64 random bytes in base64")
}
