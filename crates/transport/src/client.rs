//! The client's side of the handshake.

use std::{
    io::{self, ErrorKind},
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use quorumpay_crypto::SigningKey;
use rustls::ClientConfig;
use tokio::{
    io::AsyncReadExt,
    net::{TcpStream, lookup_host},
    time::timeout,
};
use tokio_rustls::TlsConnector;

use crate::{
    ConnectionOptions, FrameReceiver, FrameSender, PublicKey, TransportError,
    connection::start_connection, frame::KEEPALIVE, socket::limit_unsent_bytes, tls,
    tls_session::Admission,
};

/// How long one address of a name is tried alone, as RFC 8305 recommends.
const ADDRESS_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// By default, glibc waits 5 s for each silent one of three name servers, and tries them twice.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);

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
    connect_after_lookup(endpoint, lookup_host(endpoint), config, options).await
}

async fn connect_after_lookup(
    endpoint: &str,
    lookup: impl Future<Output = io::Result<impl Iterator<Item = SocketAddr>>>,
    config: Arc<ClientConfig>,
    options: ConnectionOptions,
) -> Result<(FrameReceiver, FrameSender), TransportError> {
    let build_error =
        |error| TransportError::Connect { endpoint: endpoint.to_owned(), error: Arc::new(error) };
    let addresses = (timeout(LOOKUP_TIMEOUT, lookup).await)
        .unwrap_or_else(|_| Err(io::Error::new(ErrorKind::TimedOut, "the name lookup timed out")))
        .map_err(build_error)?;
    // Boxed so that the caller's task does not keep the handshake's kilobytes of state for life.
    let handshake = Box::pin(async {
        let socket = connect_any_address(addresses, TcpStream::connect).await;
        perform_handshake(socket.map_err(build_error)?, config, options).await
    });
    timeout(options.handshake_timeout, handshake)
        .await
        .map_err(|_| TransportError::HandshakeTimeout(options.handshake_timeout))?
}

async fn perform_handshake(
    socket: TcpStream,
    config: Arc<ClientConfig>,
    options: ConnectionOptions,
) -> Result<(FrameReceiver, FrameSender), TransportError> {
    socket.set_nodelay(true)?;
    limit_unsent_bytes(&socket)?;
    if options.resets_on_close {
        socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    }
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

/// Returns the first connection, or the last error. The attempts overlap, because an address that
/// drops packets would otherwise take the whole handshake timeout from the others.
async fn connect_any_address<T, F: Future<Output = io::Result<T>>>(
    mut addresses: impl Iterator<Item = SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let mut attempts = FuturesUnordered::new();
    let mut last_error = io::Error::new(ErrorKind::NotFound, "the name has no address");
    loop {
        attempts.extend(addresses.next().map(&connect));
        match timeout(ADDRESS_ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Listener, ListenerOptions};

    #[tokio::test]
    async fn name_lookup_does_not_count_against_the_handshake_timeout() {
        let (key, options) = (SigningKey::from_seed(&[1; 32]), ConnectionOptions::new("test/1", 1));
        let address = (Ipv4Addr::LOCALHOST, 0).into();
        let mut listener = Listener::bind(address, &key, ListenerOptions::new(options)).unwrap();
        let address = listener.get_local_address();
        let _server = tokio::spawn(async move { (listener.accept().await, listener) });
        let lookup = async {
            tokio::time::pause();
            tokio::time::sleep(2 * options.handshake_timeout).await;
            tokio::time::resume();
            Ok([address].into_iter())
        };
        let config = tls::build_client_config(key.get_public_key(), None, options.protocol);
        connect_after_lookup("validator.example:1", lookup, config, options).await.unwrap();
    }

    #[tokio::test]
    async fn silent_and_refusing_addresses_do_not_hide_a_working_one() {
        let connect = |address: SocketAddr| async move {
            match address.port() {
                1 => std::future::pending().await,
                2 => Err(ErrorKind::ConnectionRefused.into()),
                port => Ok(port),
            }
        };
        let connect_ports = async |ports: &[u16]| {
            let addresses = ports.iter().map(|port| (Ipv4Addr::LOCALHOST, *port).into());
            connect_any_address(addresses, connect).await.map_err(|error| error.kind())
        };
        assert_eq!(connect_ports(&[1, 2, 3]).await, Ok(3));
        assert_eq!(connect_ports(&[2, 2]).await, Err(ErrorKind::ConnectionRefused));
        assert_eq!(connect_ports(&[]).await, Err(ErrorKind::NotFound));
    }
}
