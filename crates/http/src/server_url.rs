//! The base URL of a gateway or an indexer. Its user information, path and query may hold secrets.

use base64::{Engine, prelude::BASE64_STANDARD};
use percent_encoding::percent_decode_str;
use quorumpay_protocol::{Partition, PartitionError, access::Audience};
use url::{Host, Url};

/// Replaces `Authorization` for a QuorumPay credential, where a proxy needs that header for itself.
pub const CREDENTIAL_HEADER: &str = "quorumpay-authorization";

/// A shorter part of a URL is no key, and replacing it would garble a message.
const MIN_SECRET_BYTES: usize = 8;

/// No variant quotes the URL.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UrlError {
    #[error("the URL is malformed: {0}")]
    Malformed(#[from] url::ParseError),
    #[error("the URL does not start with https:// or http://")]
    UnsupportedScheme,
    #[error("the URL has a fragment; write `#` in a password or an API key as %23")]
    Fragment,
    #[error(
        "the URL has `@` after its host; write `/`, `?` and `@` in a password as %2F, %3F and %40"
    )]
    MisplacedUserInformation,
    #[error("the URL has a malformed `#partition=`: {0}")]
    Partition(#[from] PartitionError),
    #[error(
        "plain HTTP to a host outside loopback exposes payments and credentials; use https://, or \
         set `allow_plaintext = true` in the network file"
    )]
    Plaintext,
}

/// It has no `Debug` or `Display`, so that no message can quote it. Messages use [`redact_url`].
#[derive(Clone)]
pub struct ServerUrl {
    /// Without user information.
    url: Url,
    basic_authorization: Option<String>,
    /// The parts that a server may quote, longest first.
    secrets: Vec<String>,
}

impl ServerUrl {
    /// Without `allow_plaintext`, an `http://` URL must name `localhost` or a loopback address.
    pub fn parse(text: &str, allow_plaintext: bool) -> Result<Self, UrlError> {
        let mut url = parse_http_url(text)?;
        if url.scheme() == "http" && !has_loopback_host(&url) && !allow_plaintext {
            return Err(UrlError::Plaintext);
        }
        let user_information = format!("{}:{}", url.username(), url.password().unwrap_or_default());
        let basic_authorization = (user_information != ":").then(|| {
            let bytes = Vec::from_iter(percent_decode_str(&user_information));
            format!("Basic {}", BASE64_STANDARD.encode(bytes))
        });
        let values = url.query().unwrap_or_default().split('&');
        let values = values.map(|pair| pair.split_once('=').map_or(pair, |(_, value)| value));
        let parts = (url.path().split('/').chain(values).chain([url.username()]))
            .chain(url.password())
            .chain(basic_authorization.iter().filter_map(|text| text.strip_prefix("Basic ")))
            .flat_map(|part| [part.into(), percent_decode_str(part).decode_utf8_lossy().into()]);
        let mut secrets =
            Vec::from_iter(parts.filter(|part: &String| part.len() >= MIN_SECRET_BYTES));
        secrets.sort_by_key(|part| std::cmp::Reverse(part.len()));
        remove_user_information(&mut url);
        Ok(Self { url, basic_authorization, secrets })
    }

    pub fn is_plaintext(&self) -> bool {
        self.url.scheme() == "http"
    }

    /// Returns what a signed query for this server names.
    pub fn compute_audience(&self) -> Audience {
        Audience::from_origin(&self.url.origin().ascii_serialization())
    }

    /// A request to loopback must bypass the proxy that the environment names, which may be remote.
    pub fn is_loopback(&self) -> bool {
        has_loopback_host(&self.url)
    }

    /// Returns the settings of a client for this URL. It follows no redirect, which would take the credentials along.
    #[cfg(feature = "client")]
    pub fn configure_client(&self) -> reqwest::ClientBuilder {
        let builder = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        let builder = if self.is_loopback() { builder.no_proxy() } else { builder };
        // Loading the system's root certificates fails on a machine that has none.
        if self.is_plaintext() { builder.tls_certs_only([]) } else { builder }
    }

    /// Removes this URL's path, query and their parts from `text`, in which a server may have quoted the request.
    pub fn redact_text(&self, text: &str) -> String {
        let text = match self.url.query() {
            None | Some("") => text.into(),
            Some(query) => text.replace(query, "..."),
        };
        let text = match self.url.path().trim_end_matches('/') {
            "" => text,
            prefix => text.replace(&format!("{prefix}/v1/"), "/.../v1/"),
        };
        self.secrets.iter().fold(text, |text, secret| text.replace(secret, "..."))
    }

    /// Returns the URL without its user information, for a request to that URL itself.
    pub fn get_request_target(&self) -> &str {
        self.url.as_str()
    }

    /// Returns the URL of `route`, which is the text after `/v1/` and may have a query.
    pub fn build_request_url(&self, route: &str) -> String {
        let base = self.url[..url::Position::AfterPath].trim_end_matches('/');
        let separator = if route.contains('?') { '&' } else { '?' };
        match self.url.query().filter(|query| !query.is_empty()) {
            Some(query) => format!("{base}/v1/{route}{separator}{query}"),
            None => format!("{base}/v1/{route}"),
        }
    }

    /// Returns the headers for the URL's user information and for a QuorumPay `credential`.
    pub fn build_headers(&self, credential: Option<String>) -> Vec<(&'static str, String)> {
        let values = self.basic_authorization.clone().into_iter().chain(credential);
        ["authorization", CREDENTIAL_HEADER].into_iter().zip(values).collect()
    }
}

/// Returns the scheme, host and port of `text`, and `/...` in place of a path or a query.
pub fn redact_url(text: &str) -> String {
    let Ok(url) = parse_http_url(text) else { return "(invalid URL)".into() };
    let suffix = if url.path() == "/" && url.query().is_none() { "" } else { "/..." };
    format!("{}{suffix}", url.origin().ascii_serialization())
}

/// Returns `text` without its user information and query, or `None` if it is invalid. The path stays,
/// because a server may be under a prefix.
pub fn remove_credentials(text: &str) -> Option<String> {
    let mut url = parse_http_url(text).ok()?;
    if url.username().is_empty() && url.password().is_none() && url.query().is_none() {
        return Some(text.into());
    }
    remove_user_information(&mut url);
    url.set_query(None);
    let partition = text.find(Partition::URL_MARKER).map_or("", |index| &text[index..]);
    Some(format!("{}{partition}", url.as_str().trim_end_matches('/')))
}

fn remove_user_information(url: &mut Url) {
    url.set_username("").and(url.set_password(None)).expect("an HTTP URL has a host");
}

/// Returns whether an unescaped `/` or `?` may have ended the user information early, so that the host
/// and the port are a part of it. A path such as `https://chat.example/a@b` is ordinary.
fn has_misplaced_user_information(url: &Url) -> bool {
    url[url::Position::BeforePath..].contains('@')
        && (url.port().is_some()
            || !url.username().is_empty()
            || url.domain().is_some_and(|domain| !domain.contains('.')))
}

fn has_loopback_host(url: &Url) -> bool {
    match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.to_canonical().is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    }
}

/// The result lacks an indexer's partition, which only selects the server.
fn parse_http_url(mut text: &str) -> Result<Url, UrlError> {
    if let Some((base, partition)) = text.split_once(Partition::URL_MARKER) {
        partition.parse::<Partition>()?;
        text = base;
    }
    let url = Url::parse(text)?;
    match url.scheme() {
        "http" | "https" if url.fragment().is_some() => Err(UrlError::Fragment),
        "http" | "https" if has_misplaced_user_information(&url) => {
            Err(UrlError::MisplacedUserInformation)
        }
        "http" | "https" => Ok(url),
        _ => Err(UrlError::UnsupportedScheme),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_needs_loopback_or_allow_plaintext() {
        for host in ["127.0.0.1:80", "127.8.0.1", "LOCALHOST", "[::1]", "[::ffff:127.0.0.1]"] {
            assert_eq!(ServerUrl::parse(&format!("http://{host}"), false).err(), None, "{host}");
        }
        for host in ["192.0.2.1", "0.0.0.0", "localhost.example", "127.0.0.1@pay.example", "[::]"] {
            let error = ServerUrl::parse(&format!("HTTP://{host}"), false).err();
            assert_eq!(error, Some(UrlError::Plaintext), "{host}");
            assert_eq!(ServerUrl::parse(&format!("http://{host}"), true).err(), None);
            assert_eq!(ServerUrl::parse(&format!("https://{host}"), false).err(), None);
        }
    }

    #[test]
    fn partition_is_checked_and_is_no_part_of_a_request() {
        let url = ServerUrl::parse("https://pay.example/?key=1#partition=0000-3fff", false);
        assert_eq!(url.unwrap().build_request_url("x"), "https://pay.example/v1/x?key=1");
        let error = ServerUrl::parse("https://pay.example#partition=1/4", false).err();
        assert_eq!(error, Some(UrlError::Partition(PartitionError)));
    }

    #[test]
    fn request_keeps_the_path_and_the_query_and_moves_the_password_to_a_header() {
        let url = ServerUrl::parse("https://shop:p%40ss@pay.example/a/?key=1", false).unwrap();
        assert_eq!(url.build_request_url("x"), "https://pay.example/a/v1/x?key=1");
        assert_eq!(url.build_request_url("x?n=2"), "https://pay.example/a/v1/x?n=2&key=1");
        assert_eq!(
            url.build_headers(Some("query".into())),
            [("authorization", "Basic c2hvcDpwQHNz".into()), (CREDENTIAL_HEADER, "query".into())]
        );
        let url = ServerUrl::parse("https://pay.example", false).unwrap();
        assert_eq!(url.build_request_url("x"), "https://pay.example/v1/x");
        assert_eq!(url.build_headers(Some("query".into())), [("authorization", "query".into())]);
    }

    #[test]
    fn redacted_text_has_no_part_of_the_url() {
        let text = "https://shop:password-1@pay.example/v3/path%20secret?a=1&key=query-secret";
        let url = ServerUrl::parse(text, false).unwrap();
        let message =
            "v3: path secret, path%20secret, query-secret, password-1, c2hvcDpwYXNzd29yZC0x";
        assert_eq!(url.redact_text(message), "v3: ..., ..., ..., ..., ...");
    }

    #[test]
    fn published_url_has_no_credentials() {
        for (text, expected) in [
            ("https://pay.example/a/", "https://pay.example/a/"),
            ("https://shop:secret@pay.example", "https://pay.example"),
            (
                "https://pay.example/a?key=1#partition=0000-3fff",
                "https://pay.example/a#partition=0000-3fff",
            ),
        ] {
            assert_eq!(remove_credentials(text).unwrap(), expected);
        }
    }

    #[test]
    fn redacted_url_has_only_the_origin() {
        for (text, expected) in [
            ("https://pay.example:8443/", "https://pay.example:8443"),
            ("https://secret:secret@pay.example", "https://pay.example"),
            ("https://pay.example/v3/secret", "https://pay.example/..."),
            ("https://pay.example?api_key=secret", "https://pay.example/..."),
            ("shop:secret@pay.example", "(invalid URL)"),
            ("https://shop:1#secret@pay.example", "(invalid URL)"),
            ("https://shop:secret/@pay.example", "(invalid URL)"),
            ("https://shop:123/secret@pay.example", "(invalid URL)"),
            ("https://shop:a@b.c?secret@pay.example", "(invalid URL)"),
            ("https://secret/secret@pay.example", "(invalid URL)"),
            ("https://pay.example/a@b", "https://pay.example/..."),
        ] {
            assert_eq!(redact_url(text), expected);
        }
    }
}
