//! Limits and timeouts.

use std::{collections::HashMap, time::Duration};

use tokio::runtime::Handle;

use crate::PublicKey;

/// The settings of one end of a connection.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionOptions {
    /// The protocol's name and version, such as `quorumpay-validator/1`. Both ends must agree.
    pub protocol: &'static str,
    /// The longest payload that this end receives. A longer one closes the connection.
    pub max_frame_length: usize,
    /// The send queue admits a frame of any length while it holds fewer bytes than this.
    pub max_queued_bytes: usize,
    /// Covers name resolution, the TCP and TLS handshakes, and admission.
    pub handshake_timeout: Duration,
    /// A keepalive is sent when nothing else was sent for this long. It must be well below the
    /// peer's `receive_timeout`.
    pub keepalive_interval: Duration,
    /// `receive` closes the connection when no byte has arrived for this long.
    pub receive_timeout: Duration,
    /// The connection is closed when the socket accepts no byte for this long. It also bounds the
    /// flush after a local close.
    pub send_timeout: Duration,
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
        }
    }
}

/// The settings of a [`Listener`](crate::Listener).
#[derive(Clone, Debug)]
pub struct ListenerOptions {
    /// The settings of each accepted connection.
    pub connection: ConnectionOptions,
    /// The limit on open connections, not counting those reserved for `listed_keys`.
    pub max_connections: usize,
    /// Clients that are admitted even when `max_connections` is reached.
    pub listed_keys: Vec<PublicKey>,
    /// The runtimes that serve the connections of these clients, in place of the listener's own.
    pub runtimes: HashMap<PublicKey, Handle>,
    /// The number of connections reserved for each listed key.
    pub connections_per_listed_key: usize,
    /// The limit on concurrent handshakes. At the limit, the oldest one is evicted.
    pub max_pending_handshakes: usize,
}

impl ListenerOptions {
    /// Returns the default limits, with no listed keys.
    pub fn new(connection: ConnectionOptions) -> Self {
        Self {
            connection,
            // A gateway's 25,000 clients, with headroom.
            max_connections: 32_768,
            listed_keys: Vec::new(),
            runtimes: HashMap::new(),
            // Covers replicas that share a key, and half-open connections that await their timeout.
            connections_per_listed_key: 64,
            // At most 64 KiB of handshake messages each: 256 MiB.
            max_pending_handshakes: 4096,
        }
    }
}
