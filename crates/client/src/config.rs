//! A client's settings.

use std::time::Duration;

use quorumpay_protocol::SigningKey;
use tokio::sync::mpsc::UnboundedSender;

/// How operations reach the validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Through the gateways of the network file, with failover.
    Gateways,
    /// To every validator, without a gateway.
    Direct,
}

#[derive(Clone, Debug)]
pub struct ClientConfig {
    pub route: Route,
    /// How long an operation is resent, unchanged, before its last non-terminal reply is returned.
    /// Through gateways, the time that a large request or reply is in transit does not count, and a
    /// resend that is in flight at the end is awaited.
    pub timeout: Duration,
    /// The key that servers see. `None` is anonymous.
    pub identity: Option<SigningKey>,
    /// The index of the gateway that gets every operation while it answers. With `None`, each
    /// account's address selects its gateway, which then has that account's recent certificates.
    pub home_gateway: Option<usize>,
    /// With `false`, a gateway's `overloaded` is returned at once, for a caller that has its own
    /// retry budget.
    pub resend_overloaded: bool,
    /// With `false`, a gateway's `pending` is returned at once.
    pub resend_pending: bool,
    /// Gets an operation's tag each time that a gateway sheds it and it stays open.
    pub overload_observer: Option<UnboundedSender<u64>>,
    /// The bits of the caller's tags that gateways get in their tags: none. The other bits are a counter, so
    /// these must be the highest, and few enough that it does not wrap while an operation is open.
    pub sent_tag_mask: u64,
}

impl ClientConfig {
    pub fn new(route: Route) -> Self {
        let timeout = Duration::from_secs(10);
        Self {
            route,
            timeout,
            identity: None,
            home_gateway: None,
            resend_overloaded: true,
            resend_pending: true,
            overload_observer: None,
            sent_tag_mask: 0,
        }
    }
}
