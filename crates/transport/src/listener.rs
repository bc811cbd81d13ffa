//! The server's side of the handshake, and admission.
//!
//! A client's key is unknown until its handshake completes. The connection limit therefore applies
//! after the handshake, and stalled handshakes are evicted, so that neither established nor
//! half-open connections can keep a listed key out.

use std::{
    collections::{HashMap, VecDeque},
    io,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use quorumpay_crypto::SigningKey;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    ConnectionOptions, FrameReceiver, FrameSender, ListenerOptions, PublicKey, TransportError,
    connection::start_connection, frame::KEEPALIVE, tls,
};

/// Holds all clients of a gateway when they reconnect at once. The kernel caps it at
/// `net.core.somaxconn`.
const BACKLOG_LENGTH: u32 = 65_535;
/// The pause after a failed `accept`, which would otherwise spin while descriptors are exhausted.
pub const ACCEPT_ERROR_BACKOFF: Duration = Duration::from_millis(100);
/// A handshake is not evicted before this age: one intercontinental round trip, with headroom.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(500);
/// Admitted connections that await [`Listener::accept`]. Further ones wait as pending handshakes.
const ACCEPT_QUEUE_LENGTH: usize = 1024;

/// A connection whose client is admitted.
pub struct AcceptedConnection {
    /// The key that the client proved, or `None` for an anonymous client.
    pub peer_key: Option<PublicKey>,
    pub peer_address: SocketAddr,
    pub receiver: FrameReceiver,
    pub sender: FrameSender,
}

/// Accepts connections and performs their handshakes in background tasks. Dropping it stops
/// listening, and leaves accepted connections open.
pub struct Listener {
    local_address: SocketAddr,
    connections: mpsc::Receiver<AcceptedConnection>,
    accept_task: AbortOnDropHandle<()>,
}

impl Listener {
    /// Listens on `address`. Must be called within a Tokio runtime.
    pub fn bind(
        address: SocketAddr,
        identity: &SigningKey,
        options: ListenerOptions,
    ) -> Result<Self, TransportError> {
        let (socket, local_address) = bind_socket(address)
            .map_err(|error| TransportError::Bind { address, error: Arc::new(error) })?;
        let (connection_sender, connections) = mpsc::channel(ACCEPT_QUEUE_LENGTH);
        let create_reservation =
            |key: &PublicKey| (*key, Arc::new(Semaphore::new(options.connections_per_listed_key)));
        let acceptor = Arc::new(Acceptor {
            tls: tls::build_server_config(identity, options.connection.protocol).into(),
            options: options.connection,
            shared_permits: Arc::new(Semaphore::new(options.max_connections)),
            reserved_permits: options.listed_keys.iter().map(create_reservation).collect(),
            runtimes: options.runtimes,
            connections: connection_sender,
        });
        let accept_task = tokio::spawn(acceptor.run(socket, options.max_pending_handshakes));
        Ok(Self { local_address, connections, accept_task: AbortOnDropHandle::new(accept_task) })
    }

    /// Returns the bound address, with the port that the kernel chose if port 0 was requested.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the next admitted connection. Cancel-safe. Failed handshakes are only logged.
    pub async fn accept(&mut self) -> AcceptedConnection {
        match self.connections.recv().await {
            Some(connection) => connection,
            // The accept task ends only when the runtime shuts down.
            None => std::future::pending().await,
        }
    }

    /// Stops listening and, unlike a drop, waits until the address can be bound again.
    pub async fn close(self) {
        self.accept_task.abort();
        self.accept_task.await.ok();
    }
}

/// Listens on `address` with a long backlog, and returns the socket with its actual address.
pub fn bind_socket(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let local_address = socket.local_addr()?;
    Ok((socket.listen(BACKLOG_LENGTH)?, local_address))
}

struct Acceptor {
    tls: TlsAcceptor,
    options: ConnectionOptions,
    shared_permits: Arc<Semaphore>,
    reserved_permits: HashMap<PublicKey, Arc<Semaphore>>,
    runtimes: HashMap<PublicKey, Handle>,
    connections: mpsc::Sender<AcceptedConnection>,
}

impl Acceptor {
    async fn run(self: Arc<Self>, listener: TcpListener, max_pending_handshakes: usize) {
        // Each handshake with the time from which it may be evicted, oldest first.
        let mut handshakes = VecDeque::<(Instant, AbortOnDropHandle<()>)>::new();
        loop {
            let (socket, peer_address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_ERROR_BACKOFF).await;
                    continue;
                }
            };
            // Without listed keys no handshake can succeed now, and refused clients keep retrying.
            if self.reserved_permits.is_empty() && self.shared_permits.available_permits() == 0 {
                continue;
            }
            while handshakes.pop_front_if(|(_, task)| task.is_finished()).is_some() {}
            if handshakes.len() >= max_pending_handshakes
                && let Some((eviction_time, oldest_task)) = handshakes.pop_front()
            {
                // The timeout drops the handle, which aborts the handshake.
                timeout_at(eviction_time, oldest_task).await.ok();
            }
            let task = tokio::spawn(self.clone().admit_client(socket, peer_address));
            handshakes.push_back((Instant::now() + MIN_EVICTION_AGE, AbortOnDropHandle::new(task)));
        }
    }

    async fn admit_client(self: Arc<Self>, socket: TcpStream, peer_address: SocketAddr) {
        let handshake_timeout = self.options.handshake_timeout;
        let result = timeout(handshake_timeout, self.perform_handshake(socket, peer_address)).await;
        match result.unwrap_or(Err(TransportError::HandshakeTimeout(handshake_timeout))) {
            // A send fails only after the listener is dropped.
            Ok(connection) => drop(self.connections.send(connection).await),
            Err(error) => tracing::debug!(%peer_address, %error, "client not admitted"),
        }
    }

    async fn perform_handshake(
        &self,
        socket: TcpStream,
        peer_address: SocketAddr,
    ) -> Result<AcceptedConnection, TransportError> {
        let protocol = self.options.protocol;
        socket.set_nodelay(true)?;
        let handshake = self.tls.accept(socket).await;
        let mut stream =
            handshake.map_err(|error| tls::classify_handshake_error(error, protocol))?;
        tls::check_protocol(stream.get_ref().1, protocol)?;
        let peer_key = tls::get_peer_key(stream.get_ref().1);
        let Some(permit) = self.acquire_permit(peer_key) else {
            stream.shutdown().await?;
            return Err(TransportError::Refused);
        };
        stream.write_all(&KEEPALIVE).await?;
        stream.flush().await?;
        let (mut socket, tls) = stream.into_inner();
        let runtime = peer_key.and_then(|key| self.runtimes.get(&key));
        let _context = runtime.map(Handle::enter);
        if runtime.is_some() {
            socket = TcpStream::from_std(socket.into_std()?)?;
        }
        let (receiver, sender) = start_connection(socket, tls.into(), Some(permit), self.options);
        Ok(AcceptedConnection { peer_key, peer_address, receiver, sender })
    }

    fn acquire_permit(&self, peer_key: Option<PublicKey>) -> Option<OwnedSemaphorePermit> {
        let reserved_permits = peer_key.and_then(|key| self.reserved_permits.get(&key));
        reserved_permits
            .into_iter()
            .chain([&self.shared_permits])
            .find_map(|permits| permits.clone().try_acquire_owned().ok())
    }
}
