//! Errors of connections and send queues.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use crate::PublicKey;

/// The reason why a connection could not be established, or has ended.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransportError {
    #[error("cannot listen on {address}: {error}")]
    Bind { address: SocketAddr, error: Arc<io::Error> },
    #[error("cannot connect to {endpoint}: {error}")]
    Connect { endpoint: String, error: Arc<io::Error> },
    #[error("the handshake did not complete within {0:?}")]
    HandshakeTimeout(Duration),
    #[error("the server's key is {}, expected {}", hex::encode(.actual), hex::encode(.expected))]
    ServerKeyMismatch { expected: PublicKey, actual: PublicKey },
    #[error(
        "this side speaks {expected} and the peer does not: check its endpoint and its version"
    )]
    ProtocolMismatch { expected: &'static str },
    #[error("the server refused the connection after the handshake: it is at its connection limit")]
    Refused,
    #[error("the peer sent a frame of {length} bytes, the maximum is {max_length}")]
    FrameTooLong { length: usize, max_length: usize },
    #[error("the peer sent nothing for {0:?}")]
    ReceiveTimeout(Duration),
    #[error("the peer read nothing for {0:?}")]
    SendTimeout(Duration),
    #[error("a frame was not transferred within {0:?}")]
    FrameTimeout(Duration),
    #[error("the connection was evicted at the limit on connections or on their memory")]
    Evicted,
    #[error("the peer closed the connection")]
    ClosedByPeer,
    #[error("the connection was closed locally")]
    ClosedLocally,
    #[error("the connection was aborted locally")]
    Aborted,
    #[error("TLS error: {0}")]
    Tls(rustls::Error),
    #[error("socket error: {0}")]
    Io(Arc<io::Error>),
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> Self {
        match error.downcast::<rustls::Error>() {
            Ok(tls_error) => Self::Tls(tls_error),
            Err(error) => Self::Io(Arc::new(error)),
        }
    }
}

/// The reason why a frame was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the send queue is full")]
    Full,
    #[error("the connection is closed")]
    Closed,
}
