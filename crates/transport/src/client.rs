//! The client's side of the handshake.

use std::{io::ErrorKind, net::Ipv4Addr, sync::Arc};

use quorumpay_crypto::SigningKey;
use rustls::ClientConfig;
use tokio::{io::AsyncReadExt, net::TcpStream, time::timeout};
use tokio_rustls::TlsConnector;

use crate::{
    ConnectionOptions, FrameReceiver, FrameSender, PublicKey, TransportError,
    connection::start_connection, frame::KEEPALIVE, tls, tls_session::Admission,
};

/// Connects to `endpoint` (`host:port`), which must prove `server_key`. With an `identity`, the
/// server learns the client's key. Returns once the server has admitted the client.
pub async fn connect(
    endpoint: &str,
    server_key: PublicKey,
    identity: Option<&SigningKey>,
    options: ConnectionOptions,
) -> Result<(FrameReceiver, FrameSender), TransportError> {
    let config = tls::build_client_config(server_key, identity, options.protocol);
    connect_with_config(endpoint, config, options).await
}

pub(crate) async fn connect_with_config(
    endpoint: &str,
    config: Arc<ClientConfig>,
    options: ConnectionOptions,
) -> Result<(FrameReceiver, FrameSender), TransportError> {
    // Boxed so that the caller's task does not keep the handshake's kilobytes of state for life.
    let handshake = Box::pin(perform_handshake(endpoint, config, options));
    timeout(options.handshake_timeout, handshake)
        .await
        .map_err(|_| TransportError::HandshakeTimeout(options.handshake_timeout))?
}

async fn perform_handshake(
    endpoint: &str,
    config: Arc<ClientConfig>,
    options: ConnectionOptions,
) -> Result<(FrameReceiver, FrameSender), TransportError> {
    let socket = TcpStream::connect(endpoint).await.map_err(|error| TransportError::Connect {
        endpoint: endpoint.to_owned(),
        error: Arc::new(error),
    })?;
    socket.set_nodelay(true)?;
    // The server name is neither sent nor verified: the key identifies the server.
    let mut stream = TlsConnector::from(config)
        .connect(Ipv4Addr::UNSPECIFIED.into(), socket)
        .await
        .map_err(|error| tls::classify_handshake_error(error, options.protocol))?;
    tls::check_protocol(stream.get_ref().1, options.protocol)?;

    let mut admission = KEEPALIVE;
    stream.read_exact(&mut admission).await.map_err(|error| match error.kind() {
        ErrorKind::UnexpectedEof => TransportError::Refused,
        _ => error.into(),
    })?;
    if admission != KEEPALIVE {
        return Err(TransportError::ProtocolMismatch { expected: options.protocol });
    }
    let (socket, tls) = stream.into_inner();
    Ok(start_connection(socket, tls.into(), Admission::Outgoing, options))
}
