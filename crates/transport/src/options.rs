//! Limits and timeouts.

use std::{collections::HashMap, fmt, sync::Arc, time::Duration};

use tokio::runtime::Handle;

use crate::{ConnectionPool, DEFAULT_MAX_BUFFERED_BYTES, PublicKey, TrustedProxies};

/// The settings of one end of a connection.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionOptions {
    /// The protocol's name and version, such as `quorumpay-validator/1`. Both ends must agree.
    pub protocol: &'static str,
    /// The longest payload that this end receives. A longer one closes the connection.
    pub max_frame_length: usize,
    /// The send queue admits a frame of any length while it holds fewer bytes than this.
    pub max_queued_bytes: usize,
    /// Covers the TCP and TLS handshakes and admission, but not name resolution.
    pub handshake_timeout: Duration,
    /// A keepalive is sent when nothing else was sent for this long. It must be well below the
    /// peer's `receive_timeout`.
    pub keepalive_interval: Duration,
    /// `receive` closes the connection when no byte has arrived for this long.
    pub receive_timeout: Duration,
    /// The connection is closed when the socket accepts no byte for this long. It also bounds the
    /// flush after a local close.
    pub send_timeout: Duration,
    /// The connection is closed when one frame takes this long to arrive, or to leave.
    pub frame_timeout: Duration,
    /// Whether this end sends with BBR, whatever the system's congestion control is. A listener always does
    /// for its `listed_keys`.
    pub selects_bbr: bool,
    /// Whether an outgoing connection ends with a reset, also when its process is killed. The kernel otherwise
    /// retransmits unacknowledged bytes for minutes after that.
    pub resets_on_close: bool,
    /// Between its attempts, a link of [`Links`](crate::Links) waits at least as long as its slowest failed
    /// handshake has taken, up to this.
    pub max_busy_backoff: Duration,
}

impl ConnectionOptions {
    /// Returns the default queue bound and timeouts for `protocol`.
    pub const fn new(protocol: &'static str, max_frame_length: usize) -> Self {
        Self {
            protocol,
            max_frame_length,
            // Half a second of a gateway's 15 MB/s to one validator.
            max_queued_bytes: 8 << 20,
            handshake_timeout: Duration::from_secs(5),
            // A relay lists each of 39 peers every 2 s, so its connections need no keepalive.
            keepalive_interval: Duration::from_millis(2500),
            // Tolerates a peer that stalls for four seconds.
            receive_timeout: Duration::from_millis(6500),
            // Longer than `receive_timeout`, because a live peer stops reading as backpressure.
            send_timeout: Duration::from_secs(10),
            // The longest frame, of 6 MiB, takes 50 s at 1 Mbit/s.
            frame_timeout: Duration::from_secs(60),
            // For gateways, whose rate survives packet loss with it. Other clients send little, and may lack the
            // kernel module (journal/lossy-routes.md).
            selects_bbr: false,
            resets_on_close: false,
            max_busy_backoff: Duration::ZERO,
        }
    }
}

/// Gives unlisted clients that have proved a key other pools than the listener's own.
pub trait PoolSelector: Send + Sync {
    /// Returns the pools in which to try to admit a client with `key`, in order.
    fn list_pools(&self, key: &PublicKey, public: &Arc<ConnectionPool>)
    -> Vec<Arc<ConnectionPool>>;
}

impl fmt::Debug for dyn PoolSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PoolSelector")
    }
}

/// The settings of a [`Listener`](crate::Listener).
#[derive(Clone, Debug)]
pub struct ListenerOptions {
    /// The settings of each accepted connection.
    pub connection: ConnectionOptions,
    /// The limit on open connections, not counting those reserved for `listed_keys`. At the limit, one
    /// that has sent no frame for `keepalive_interval` counts as idle.
    pub max_connections: usize,
    /// The limit on the receive buffers and send queues of those connections together.
    pub max_buffered_bytes: usize,
    /// Clients whose reserved connections are outside both limits, and are never evicted.
    pub listed_keys: Vec<PublicKey>,
    /// The runtimes that serve the connections of these clients, in place of the listener's own.
    pub runtimes: HashMap<PublicKey, Handle>,
    /// Without one, every unlisted client is in the listener's own pool.
    pub pool_selector: Option<Arc<dyn PoolSelector>>,
    /// The number of connections reserved for each listed key.
    pub connections_per_listed_key: usize,
    /// The limit on concurrent handshakes. At the limit, a stalled one is evicted.
    pub max_pending_handshakes: usize,
    /// Performs the handshakes, so that a burst of them does not delay established connections.
    pub handshake_runtime: Option<Handle>,
    /// Their connections start with a PROXY protocol header, and count for the client that it names.
    pub trusted_proxies: TrustedProxies,
}

impl ListenerOptions {
    /// Returns the default limits, with no listed keys.
    pub fn new(connection: ConnectionOptions) -> Self {
        Self {
            connection,
            // A gateway's 25,000 clients, with headroom.
            max_connections: 32_768,
            max_buffered_bytes: DEFAULT_MAX_BUFFERED_BYTES,
            listed_keys: Vec::new(),
            runtimes: HashMap::new(),
            pool_selector: None,
            // Covers replicas that share a key, and half-open connections that await their timeout.
            connections_per_listed_key: 64,
            // At most 64 KiB of handshake messages each: 256 MiB.
            max_pending_handshakes: 4096,
            handshake_runtime: None,
            trusted_proxies: TrustedProxies::default(),
        }
    }

    /// Lowers the limits to `descriptor_count` sockets in all, of which handshakes get at most a sixteenth
    /// and `listed_keys` at most a quarter. No limit falls below 1.
    #[must_use]
    pub fn fit_descriptors(mut self, descriptor_count: usize) -> Self {
        let lower = |limit: &mut usize, bound: usize| *limit = bound.max(1).min(*limit);
        let key_count = self.listed_keys.len();
        lower(&mut self.max_pending_handshakes, descriptor_count.div_ceil(16));
        lower(&mut self.connections_per_listed_key, descriptor_count / 4 / key_count.max(1));
        let reserved = self.max_pending_handshakes + self.connections_per_listed_key * key_count;
        lower(&mut self.max_connections, descriptor_count.saturating_sub(reserved));
        self
    }
}
