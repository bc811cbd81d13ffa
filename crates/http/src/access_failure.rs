//! The responses with which a provider, a proxy or a load balancer keeps a request from its server.

use std::time::Duration;

/// A load balancer retries a failed backend only after some time, and a restart takes about this long.
const DEFAULT_RESTART_DELAY: Duration = Duration::from_millis(250);
/// Most limits count requests per second.
const DEFAULT_RATE_LIMIT_DELAY: Duration = Duration::from_secs(1);
/// A longer `Retry-After` would leave a client without its only server after one wrong response.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessFailure {
    #[error(
        "access is denied with HTTP status {status}; check the credentials in the URL and those of the proxy"
    )]
    Unauthorized { status: u16 },
    #[error("a rate limit refuses requests for {retry_delay:?}")]
    RateLimited { retry_delay: Duration },
    #[error("a proxy reaches no server, and answers with HTTP status {status}")]
    Unavailable { status: u16, retry_delay: Duration },
}

impl AccessFailure {
    /// `get_header` returns a header of the response by its name in lower case.
    pub fn from_response<'a>(
        status: u16,
        get_header: impl Fn(&str) -> Option<&'a str>,
    ) -> Option<Self> {
        let get_delay = |default: Duration| {
            parse_retry_after(&get_header)
                .unwrap_or(default)
                .clamp(DEFAULT_RESTART_DELAY, MAX_RETRY_DELAY)
        };
        match status {
            401 | 403 | 407 => Some(Self::Unauthorized { status }),
            429 => Some(Self::RateLimited { retry_delay: get_delay(DEFAULT_RATE_LIMIT_DELAY) }),
            502..=504 => {
                Some(Self::Unavailable { status, retry_delay: get_delay(DEFAULT_RESTART_DELAY) })
            }
            _ => None,
        }
    }

    /// Returns how long the server must get no request, or `None` if a retry would not help.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        match self {
            Self::Unauthorized { .. } => None,
            Self::RateLimited { retry_delay } | Self::Unavailable { retry_delay, .. } => {
                Some(*retry_delay)
            }
        }
    }

    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Unauthorized { .. } => "unauthorized",
            Self::RateLimited { .. } => "rate_limited",
            Self::Unavailable { .. } => "unreachable",
        }
    }
}

/// A date counts from the response's own, because the client's clock may be wrong.
fn parse_retry_after<'a>(get_header: impl Fn(&str) -> Option<&'a str>) -> Option<Duration> {
    let parse_date = |name| httpdate::parse_http_date(get_header(name)?).ok();
    let seconds = get_header("retry-after")?.parse().ok().map(Duration::from_secs);
    seconds.or_else(|| parse_date("retry-after")?.duration_since(parse_date("date")?).ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_delay_follows_the_header_within_bounds() {
        for (status, retry_after, expected_ms) in [
            (429, None, Some(1000)),
            (429, Some("7"), Some(7000)),
            (429, Some("0"), Some(250)),
            (429, Some("soon"), Some(1000)),
            (429, Some("18446744073709551615"), Some(60_000)),
            (503, Some("Sun, 06 Nov 1994 08:49:40 GMT"), Some(3000)),
            (502, None, Some(250)),
            (401, Some("7"), None),
        ] {
            let get_header = |name: &str| match name {
                "date" => Some("Sun, 06 Nov 1994 08:49:37 GMT"),
                _ => retry_after,
            };
            let failure = AccessFailure::from_response(status, get_header).unwrap();
            assert_eq!(failure.get_retry_delay(), expected_ms.map(Duration::from_millis));
        }
        assert_eq!(AccessFailure::from_response(404, |_| None), None);
    }
}
