//! The server's side of the handshake, and admission.
//!
//! A client's key is unknown until its handshake completes. So handshakes have a pool of their own, and
//! the connection limit applies after them: neither established nor half-open connections can keep a
//! listed key out.

use std::{collections::HashMap, net::SocketAddr, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::RwLock;
use quorumpay_crypto::SigningKey;
use rustls::ServerConfig;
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
use tokio_rustls::LazyConfigAcceptor;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    ConnectionOptions, ConnectionPool, FrameReceiver, FrameSender, ListenerOptions, Meter,
    PoolLimits, PoolSelector, PublicKey, TransportError, TrustedProxies, accept_socket,
    bind_socket, connection::start_connection, frame::KEEPALIVE, read_proxy_header,
    socket::limit_unsent_bytes, tls, tls_session::Admission,
};

/// A handshake is stalled once it has waited this long for its client: one intercontinental round trip, with headroom.
/// On a port without listed keys, it can stall only before its ClientHello is complete.
const STALL_DURATION: Duration = Duration::from_millis(500);
/// A burst waits in the kernel's backlog for at most this long. Then its excess is refused, so that a
/// client behind it still has more than half of its `handshake_timeout`.
const MAX_BACKLOG_DELAY: Duration = Duration::from_secs(2);
/// Admitted connections that await [`Listener::accept`]. Further ones wait as pending handshakes.
const ACCEPT_QUEUE_LENGTH: usize = 1024;

/// A connection whose client is admitted.
pub struct AcceptedConnection {
    /// The key that the client proved, or `None` for an anonymous client.
    pub peer_key: Option<PublicKey>,
    /// Behind a trusted proxy, the address that it has named.
    pub peer_address: SocketAddr,
    pub receiver: FrameReceiver,
    pub sender: FrameSender,
}

/// Accepts connections and performs their handshakes in background tasks. Dropping it stops
/// listening, and leaves accepted connections open.
pub struct Listener {
    local_address: SocketAddr,
    pool: Arc<ConnectionPool>,
    reservations: Arc<RwLock<Reservations>>,
    /// The connections of all listed keys together, and of one.
    reserved_limits: (usize, usize),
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
        let key_limit = options.connections_per_listed_key;
        let reservations = Reservations::new(&options.listed_keys, key_limit, options.runtimes);
        let reservations = Arc::new(RwLock::new(reservations));
        let pool = ConnectionPool::new(PoolLimits {
            max_connections: options.max_connections,
            max_buffered_bytes: options.max_buffered_bytes,
            min_idle_time: options.connection.keepalive_interval,
        });
        let acceptor = Arc::new(Acceptor {
            tls: tls::build_server_config(identity, options.connection.protocol),
            options: options.connection,
            pool: pool.clone(),
            reservations: reservations.clone(),
            has_keyed_clients: !options.listed_keys.is_empty() || options.pool_selector.is_some(),
            pool_selector: options.pool_selector,
            runtime: Handle::current(),
            handshake_runtime: options.handshake_runtime.unwrap_or_else(Handle::current),
            trusted_proxies: options.trusted_proxies,
            connections: connection_sender,
        });
        let accept_task = tokio::spawn(acceptor.run(socket, options.max_pending_handshakes));
        Ok(Self {
            local_address,
            pool,
            reservations,
            reserved_limits: (key_limit * options.listed_keys.len(), key_limit),
            connections,
            accept_task: AbortOnDropHandle::new(accept_task),
        })
    }

    /// Returns the bound address, with the port that the kernel chose if port 0 was requested.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the pool of the unlisted connections, which another port of the process may share.
    pub fn get_pool(&self) -> &Arc<ConnectionPool> {
        &self.pool
    }

    /// Replaces the options `listed_keys` and `runtimes` for later connections. The keys share the
    /// connections that were reserved at the start, because the descriptors are budgeted.
    pub fn set_listed_keys(&self, keys: &[PublicKey], runtimes: HashMap<PublicKey, Handle>) {
        let (total_limit, key_limit) = self.reserved_limits;
        let key_limit = (total_limit / keys.len().max(1)).min(key_limit).max(1);
        *self.reservations.write() = Reservations::new(keys, key_limit, runtimes);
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

struct Reservations {
    permits: HashMap<PublicKey, Arc<Semaphore>>,
    runtimes: HashMap<PublicKey, Handle>,
}

impl Reservations {
    fn new(keys: &[PublicKey], key_limit: usize, runtimes: HashMap<PublicKey, Handle>) -> Self {
        let permits = keys.iter().map(|key| (*key, Arc::new(Semaphore::new(key_limit))));
        Self { permits: permits.collect(), runtimes }
    }
}

struct Acceptor {
    tls: Arc<ServerConfig>,
    options: ConnectionOptions,
    pool: Arc<ConnectionPool>,
    pool_selector: Option<Arc<dyn PoolSelector>>,
    reservations: Arc<RwLock<Reservations>>,
    /// Whether a client's key can get it a connection outside `pool`.
    has_keyed_clients: bool,
    runtime: Handle,
    handshake_runtime: Handle,
    trusted_proxies: TrustedProxies,
    connections: mpsc::Sender<AcceptedConnection>,
}

impl Acceptor {
    async fn run(self: Arc<Self>, listener: TcpListener, max_pending_handshakes: usize) {
        let handshake_pool = ConnectionPool::for_handshakes(max_pending_handshakes, STALL_DURATION);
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
            if !self.has_keyed_clients && !self.pool.can_admit(peer_address.ip()) {
                continue;
            }
            while handshakes.try_join_next().is_some() {}
            let deadline = backlog_start_time + MAX_BACKLOG_DELAY;
            let lease = handshake_pool.admit_connection_until(peer_address.ip(), deadline).await;
            if let Some(lease) = lease {
                let meter = lease.get_meter().clone();
                let handshake = self.clone().admit_client(socket, peer_address, meter.clone());
                let handshake = meter.run_handshake(Box::pin(handshake));
                handshakes.spawn_on(lease.run_until_evicted(handshake), &self.handshake_runtime);
            }
        }
    }

    async fn admit_client(
        self: Arc<Self>,
        socket: TcpStream,
        peer_address: SocketAddr,
        meter: Arc<Meter>,
    ) {
        let handshake_timeout = self.options.handshake_timeout;
        let handshake = self.perform_handshake(socket, peer_address, &meter);
        let result = timeout(handshake_timeout, handshake).await;
        match result.unwrap_or(Err(TransportError::HandshakeTimeout(handshake_timeout))) {
            // A send fails only after the listener is dropped.
            Ok(connection) => drop(self.connections.send(connection).await),
            Err(error) => tracing::debug!(%peer_address, %error, "client not admitted"),
        }
    }

    async fn perform_handshake(
        &self,
        mut socket: TcpStream,
        mut peer_address: SocketAddr,
        meter: &Meter,
    ) -> Result<AcceptedConnection, TransportError> {
        let protocol = self.options.protocol;
        socket.set_nodelay(true)?;
        if self.trusted_proxies.contains(peer_address.ip()) {
            peer_address = read_proxy_header(&mut socket).await?.unwrap_or(peer_address);
            meter.set_source(peer_address.ip());
        }
        // The TLS state takes kilobytes, which a silent client does not get.
        socket.peek(&mut [0]).await?;
        let classify_error = |error| tls::classify_handshake_error(error, protocol);
        let hello = LazyConfigAcceptor::new(Default::default(), socket).await;
        let hello = hello.map_err(classify_error)?;
        // In a burst the clients are slow too, and evicting what both sides have paid for would let none finish. A port
        // with listed keys has no such bursts, and must not let a flood hold its handshakes for longer.
        let _request = (!self.has_keyed_clients).then(|| meter.start_request());
        let mut stream = hello.into_stream(self.tls.clone()).await.map_err(classify_error)?;
        tls::check_protocol(stream.get_ref().1, protocol)?;
        let peer_key = tls::get_peer_key(stream.get_ref().1);
        let Some(admission) = self.acquire_admission(peer_key, peer_address).await else {
            stream.shutdown().await?;
            return Err(TransportError::Refused);
        };
        if matches!(admission, Admission::Listed { .. }) {
            limit_unsent_bytes(stream.get_ref().0)?;
        }
        stream.write_all(&KEEPALIVE).await?;
        stream.flush().await?;
        let (mut socket, tls) = stream.into_inner();
        let runtime = peer_key.and_then(|key| self.reservations.read().runtimes.get(&key).cloned());
        let _context = runtime.as_ref().unwrap_or(&self.runtime).enter();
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
        let permits = peer_key.and_then(|key| self.reservations.read().permits.get(&key).cloned());
        if let Some(permit) = permits.and_then(|permits| permits.try_acquire_owned().ok()) {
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
