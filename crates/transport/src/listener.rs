//! The server's side of the handshake, and admission.
//!
//! A client's key is unknown until its handshake completes. So handshakes have a pool of their own, and
//! the connection limit applies after them: neither established nor half-open connections can keep a
//! listed key out.

use std::{collections::HashMap, net::SocketAddr, sync::Arc, time::Duration};

use futures::FutureExt;
use quorumpay_crypto::SigningKey;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Semaphore, mpsc},
    task::{
        JoinSet,
        coop::{consume_budget, unconstrained},
    },
    time::{Instant, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    ConnectionOptions, ConnectionPool, FrameReceiver, FrameSender, ListenerOptions, PoolLimits,
    PoolSelector, PublicKey, TransportError, accept_socket, bind_socket,
    connection::start_connection, frame::KEEPALIVE, tls, tls_session::Admission,
};

/// A handshake counts as stalled at this age: one intercontinental round trip, with headroom.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(500);
/// A burst waits in the kernel's backlog for at most this long. Then its excess is refused, so that a
/// client behind it still has more than half of its `handshake_timeout`.
const MAX_BACKLOG_DELAY: Duration = Duration::from_secs(2);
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
    pool: Arc<ConnectionPool>,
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
        let pool = ConnectionPool::new(PoolLimits {
            max_connections: options.max_connections,
            max_buffered_bytes: options.max_buffered_bytes,
            min_idle_time: options.connection.keepalive_interval,
        });
        let acceptor = Arc::new(Acceptor {
            tls: tls::build_server_config(identity, options.connection.protocol).into(),
            options: options.connection,
            pool: pool.clone(),
            reserved_permits: options.listed_keys.iter().map(create_reservation).collect(),
            pool_selector: options.pool_selector,
            runtimes: options.runtimes,
            connections: connection_sender,
        });
        let accept_task = tokio::spawn(acceptor.run(socket, options.max_pending_handshakes));
        Ok(Self {
            local_address,
            pool,
            connections,
            accept_task: AbortOnDropHandle::new(accept_task),
        })
    }

    /// Returns the bound address, with the port that the kernel chose if port 0 was requested.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the pool of the unlisted connections, which another port of the process may share.
    pub fn get_pool(&self) -> &Arc<ConnectionPool> {
        &self.pool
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

struct Acceptor {
    tls: TlsAcceptor,
    options: ConnectionOptions,
    pool: Arc<ConnectionPool>,
    pool_selector: Option<Arc<dyn PoolSelector>>,
    reserved_permits: HashMap<PublicKey, Arc<Semaphore>>,
    runtimes: HashMap<PublicKey, Handle>,
    connections: mpsc::Sender<AcceptedConnection>,
}

impl Acceptor {
    async fn run(self: Arc<Self>, listener: TcpListener, max_pending_handshakes: usize) {
        let handshake_pool =
            ConnectionPool::for_handshakes(max_pending_handshakes, MIN_EVICTION_AGE);
        let mut handshakes = JoinSet::new();
        let mut backlog_start_time = Instant::now();
        loop {
            consume_budget().await;
            let (socket, peer_address) = match unconstrained(listener.accept()).now_or_never() {
                Some(Ok(queued)) => queued,
                _ => {
                    let accepted = accept_socket(&listener).await;
                    backlog_start_time = Instant::now();
                    accepted
                }
            };
            // Without listed keys the handshake cannot succeed now, and refused clients keep retrying.
            if self.reserved_permits.is_empty()
                && self.pool_selector.is_none()
                && !self.pool.can_admit(peer_address.ip())
            {
                continue;
            }
            while handshakes.try_join_next().is_some() {}
            let deadline = backlog_start_time + MAX_BACKLOG_DELAY;
            let lease = handshake_pool.admit_connection_until(peer_address.ip(), deadline).await;
            if let Some(lease) = lease {
                let handshake = Box::pin(self.clone().admit_client(socket, peer_address));
                handshakes.spawn(lease.run_until_evicted(handshake));
            }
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
        let Some(admission) = self.acquire_admission(peer_key, peer_address).await else {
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
        let (receiver, sender) = start_connection(socket, tls.into(), admission, self.options);
        Ok(AcceptedConnection { peer_key, peer_address, receiver, sender })
    }

    async fn acquire_admission(
        &self,
        peer_key: Option<PublicKey>,
        peer_address: SocketAddr,
    ) -> Option<Admission> {
        let reserved_permits = peer_key.and_then(|key| self.reserved_permits.get(&key));
        if let Some(permit) =
            reserved_permits.and_then(|permits| permits.clone().try_acquire_owned().ok())
        {
            return Some(Admission::Listed { _permit: permit });
        }
        let pools = match self.pool_selector.as_ref().zip(peer_key) {
            Some((selector, key)) => selector.list_pools(&key, &self.pool),
            None => vec![self.pool.clone()],
        };
        for pool in pools {
            if let Some(lease) = pool.admit_connection(peer_address.ip()).await {
                return Some(Admission::Pooled(lease));
            }
        }
        None
    }
}
