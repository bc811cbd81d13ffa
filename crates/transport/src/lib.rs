//! Framed TLS 1.3 connections between peers that are identified by Ed25519 public keys.
//!
//! A server binds a [`Listener`]. A client calls [`connect`] for one connection, or starts
//! [`Links`] for a set of connections that reconnect by themselves. A [`ConnectionPool`] bounds what
//! untrusted clients hold, on a listener and on the HTTP ports alike.
//!
//! # Wire format
//!
//! 1. A TLS 1.3 handshake with raw public keys (RFC 7250). The client pins the server's key, and
//!    may prove a key of its own. ALPN carries the protocol's name and version.
//! 2. The server admits the client with a keepalive, or refuses it by closing the connection.
//! 3. Frames in both directions: a `u32` little-endian length, then the payload. An empty frame is
//!    a keepalive, and is never delivered.
//!
//! A connection delivers a prefix of the frames that were sent, in order. Nothing is acknowledged
//! or retransmitted across connections.

mod client;
mod congestion_control;
mod connection;
mod error;
mod frame;
mod frame_budget;
#[cfg(feature = "testing")]
pub mod fuzzing;
mod links;
mod listener;
mod options;
mod pool;
mod proxies;
mod receiver;
mod sender;
mod shared_task;
mod socket;
mod tls;
mod tls_session;
mod writer;

pub use client::connect;
pub use error::{SendError, TransportError};
pub use frame_budget::{FrameBudget, FramePermit};
pub use links::{LinkEvent, LinkEvents, Links, Peer, limit_events};
pub use listener::{AcceptedConnection, Listener};
pub use options::{ConnectionOptions, ListenerOptions, PoolSelector};
pub use pool::{
    Buffer, ConnectionPool, DEFAULT_MAX_BUFFERED_BYTES, Lease, Meter, PoolLimits, identify_source,
};
pub use proxies::{TrustedProxies, read_proxy_header};
pub use receiver::FrameReceiver;
pub use sender::FrameSender;
pub use socket::{accept_socket, bind_socket};
pub use tls::PRIVATE_KEY_PREFIX;

/// An Ed25519 public key.
pub type PublicKey = [u8; 32];
pub use tls_session::SENT_BYTES_METRIC;
