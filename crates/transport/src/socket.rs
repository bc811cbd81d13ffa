//! Socket options and listening sockets.

use std::{io, net::SocketAddr, os::fd::AsFd, time::Duration};

use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    time::sleep,
};

/// Holds all clients of a gateway when they reconnect at once. The kernel caps it at
/// `net.core.somaxconn`.
const BACKLOG_LENGTH: u32 = 65_535;
/// The pause after a failed `accept`, which would otherwise spin while descriptors are exhausted.
const ACCEPT_ERROR_BACKOFF: Duration = Duration::from_millis(100);
/// The unsent bytes that the kernel holds for a connection: a millisecond at 1 Gbit/s. By default it
/// holds 4 MiB, which are outside every budget, and which an urgent frame cannot overtake. Bytes in
/// flight do not count.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The same for an unlisted client, which may never read. Linux exceeds either limit by a segment or more, and the
/// client's window adds to that (journal/bugs/unread-socket-exceeds-its-limit.md).
const MAX_UNLISTED_UNSENT_BYTES: u32 = 32 << 10;

/// Sets the limit of an outgoing connection or of a listed client.
pub(crate) fn limit_unsent_bytes(socket: &impl AsFd) -> io::Result<()> {
    SockRef::from(socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)
}

/// Listens on `address` with a long backlog, and returns the socket with its actual address.
pub fn bind_socket(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit the option.
    SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNLISTED_UNSENT_BYTES)?;
    socket.bind(address)?;
    let local_address = socket.local_addr()?;
    Ok((socket.listen(BACKLOG_LENGTH)?, local_address))
}

/// Returns the next connection and its peer's address. Cancel-safe. Failures are only logged.
pub async fn accept_socket(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_ERROR_BACKOFF).await;
    }
}
