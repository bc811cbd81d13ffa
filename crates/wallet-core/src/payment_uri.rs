//! Payment requests, as `quorumpay:` URIs.

use std::{collections::BTreeMap, fmt::Display, time::Duration};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use quorumpay_crypto::sha256;
use quorumpay_protocol::{Address, Amount, Memo, Network, Output};
use url::Url;

use crate::{Payment, PaymentRequest, payment::REQUEST_KEY_PREFIX};

const SCHEME: &str = "quorumpay";
/// Twice the longest URI that this module writes, which leaves room for other parameters.
const MAX_URI_BYTES: usize = 1024;
/// The end of the year 9999. A time in milliseconds exceeds it.
const MAX_EXPIRY_S: u64 = 253_402_300_799;
/// Tells test networks apart, which share their address prefix.
const NETWORK_TAG_BYTES: usize = 8;
const PARAMETERS: [&str; 4] = ["amount", "reference", "expires", "network"];
/// Starts the name of a parameter that a wallet must not ignore.
const REQUIRED_PREFIX: &str = "req-";
/// All but the unreserved characters of RFC 3986.
const ESCAPED_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid payment request: {0}")]
pub struct PaymentUriError(String);

fn report_invalid(cause: impl Display) -> PaymentUriError {
    PaymentUriError(cause.to_string())
}

/// A payee's request for one payment. Its recipient and its reference, which is the memo, identify it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentUri(PaymentRequest);

impl PaymentUri {
    /// `expires_at` is a Unix time, and is rounded down to seconds.
    pub fn new(
        recipient: Address,
        amount: Amount,
        reference: &str,
        expires_at: Option<Duration>,
    ) -> Result<Self, PaymentUriError> {
        let memo = Memo::new(reference.as_bytes()).ok().filter(|_| !reference.is_empty());
        let memo = memo.ok_or_else(|| {
            let length = reference.len();
            report_invalid(format_args!("`reference` has {length} bytes, expected 1 to 64"))
        })?;
        let expiry_s = expires_at.map(|time| time.as_secs());
        if let Some(time_s @ MAX_EXPIRY_S..) = expiry_s {
            let cause = format!("`expires` is {time_s}, expected a Unix time in seconds");
            return Err(report_invalid(cause));
        }
        // Without the amount and the deadline, so that a reissued request is not paid again.
        let hash = sha256(&[&recipient.0, reference.as_bytes()]);
        let key = format!("{REQUEST_KEY_PREFIX}{}", hex::encode(&hash[..16]))
            .parse()
            .map_err(report_invalid)?;
        let payment = Payment { key, output: Output { recipient, amount, memo } };
        payment.check_output().map_err(report_invalid)?;
        Ok(Self(PaymentRequest { payment, expires_at: expiry_s.map(Duration::from_secs) }))
    }

    pub fn parse(network: &Network, text: &str) -> Result<Self, PaymentUriError> {
        if text.len() > MAX_URI_BYTES {
            let cause = format!("it has {} bytes, the limit is {MAX_URI_BYTES}", text.len());
            return Err(report_invalid(cause));
        }
        let url =
            Url::parse(text).ok().filter(|url| url.scheme() == SCHEME && !url.has_authority());
        let url =
            url.ok_or(report_invalid("expected `quorumpay:ADDRESS?amount=...&reference=...`"))?;
        if url.fragment().is_some() {
            return Err(report_invalid("it has a fragment; write `#` in a value as %23"));
        }
        let values = collect_parameters(&url)?;
        let expected_tag = format_network_tag(network);
        if let Some(tag) =
            values.get("network").filter(|tag| !tag.eq_ignore_ascii_case(&expected_tag))
        {
            return Err(report_invalid(format_args!(
                "it belongs to another network: `network` is {tag:?}, expected {expected_tag:?}"
            )));
        }
        let get_value = |name: &str| {
            values.get(name).ok_or_else(|| report_invalid(format_args!("`{name}` is missing")))
        };
        let recipient = network.parse_address(url.path()).map_err(report_invalid)?;
        let amount = get_value("amount")?.parse().map_err(report_invalid)?;
        let parse_time = |text: &String| {
            text.parse().map(Duration::from_secs).map_err(|_| {
                report_invalid(format_args!(
                    "`expires` is {text:?}, expected a Unix time in seconds"
                ))
            })
        };
        let expires_at = values.get("expires").map(parse_time).transpose()?;
        Self::new(recipient, amount, get_value("reference")?, expires_at)
    }

    pub fn format(&self, network: &Network) -> String {
        let Output { recipient, amount, memo } = &self.0.payment.output;
        let (address, amount) = (network.format_address(recipient), amount.to_string());
        let amount = amount.trim_end_matches('0').trim_end_matches('.');
        let reference = percent_encode(memo.as_bytes(), ESCAPED_BYTES);
        let expiry = self.0.expires_at.map(|time| format!("&expires={}", time.as_secs()));
        let (expiry, tag) = (expiry.unwrap_or_default(), format_network_tag(network));
        format!("{SCHEME}:{address}?amount={amount}&reference={reference}{expiry}&network={tag}")
    }
}

/// The idempotency key is the same for every URI with this recipient and reference.
impl From<PaymentUri> for PaymentRequest {
    fn from(uri: PaymentUri) -> Self {
        uri.0
    }
}

/// Returns the values of the known parameters, by their names in lowercase.
fn collect_parameters(url: &Url) -> Result<BTreeMap<String, String>, PaymentUriError> {
    let mut values = BTreeMap::new();
    for (name, value) in url.query_pairs() {
        // The payee would not find the payment, and the original URI would pay it again under another key.
        if name == "REFERENCE"
            && value.contains(char::is_uppercase)
            && !value.contains(|each: char| each.is_ascii_lowercase())
        {
            return Err(report_invalid(format_args!(
                "`REFERENCE` is in uppercase, so its value {value:?} may have lost its letter case; \
                 expected the URI as the payee wrote it"
            )));
        }
        let name = name.to_ascii_lowercase();
        if name.starts_with(REQUIRED_PREFIX) {
            let cause = format!("it requires the parameter {name:?}, which this release lacks");
            return Err(report_invalid(cause));
        }
        if !PARAMETERS.contains(&name.as_str()) {
            continue;
        }
        if value.contains(char::REPLACEMENT_CHARACTER) {
            return Err(report_invalid(format_args!("`{name}` is not valid UTF-8")));
        }
        if values.insert(name.clone(), value.into_owned()).is_some() {
            return Err(report_invalid(format_args!("`{name}` occurs twice")));
        }
    }
    Ok(values)
}

fn format_network_tag(network: &Network) -> String {
    hex::encode(&network.get_id().0[..NETWORK_TAG_BYTES])
}
