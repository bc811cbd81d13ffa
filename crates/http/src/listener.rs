//! Accepts connections within the limits, and serves HTTP/1.1 on them, over TLS if configured.

use std::{
    net::{IpAddr, SocketAddr},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use axum::{
    Router,
    body::{Body, HttpBody},
    response::IntoResponse,
};
use http_body_util::BodyExt;
use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use metrics::{counter, gauge};
use parking_lot::Mutex;
use quorumpay_service::{ReloadSignal, count_client_descriptors, raise_open_file_limit};
use quorumpay_transport::{
    Buffer, ConnectionPool, Meter, SENT_BYTES_METRIC, TrustedProxies, accept_socket, bind_socket,
    read_proxy_header,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{MissedTickBehavior, interval, timeout},
};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_util::{
    io::{InspectReader, InspectWriter},
    sync::CancellationToken,
    task::AbortOnDropHandle,
};
use tower::{Layer, ServiceExt};
use tower_http::cors::CorsLayer;

use crate::{
    HttpConfig, Problem, ProblemCode,
    clients::{AdmittedClient, Clients, REFILL_TIME},
    forwarding::find_client_address,
    metering::serve_metered_request,
    router::{add_version_header, build_cors_layer, route_request},
    tls::ServerCertificate,
};

/// A connection's read buffer, and so the limit on a request's headers.
const MAX_BUFFER_BYTES: usize = 16 << 10;

/// A bound socket. Each request carries its `Arc<ClientContext<H>>` as an extension.
pub struct HttpListener<H> {
    socket: TcpListener,
    address: SocketAddr,
    pool: Arc<ConnectionPool>,
    server: Arc<Server<H>>,
    _reload_task: Option<AbortOnDropHandle<()>>,
}

/// What a connection task needs.
struct Server<H> {
    router: Router,
    cors: CorsLayer,
    tls: Option<TlsAcceptor>,
    timeout: Duration,
    clients: Mutex<Clients<H>>,
    trusted_proxies: TrustedProxies,
    has_proxy_protocol: bool,
}

/// Whose requests a connection carries.
enum Peer<H> {
    Client(AdmittedClient<H>),
    /// A trusted proxy at this address, which has yet to name the client of the connection or of a request.
    Proxy(IpAddr),
}

impl<H: Send + Sync + 'static> HttpListener<H> {
    /// Calls `create_handle` once for each new client. From now on, SIGHUP reloads the files of `tls`.
    pub fn bind(
        config: &HttpConfig,
        router: Router,
        create_handle: impl Fn() -> H + Send + 'static,
    ) -> anyhow::Result<Self> {
        anyhow::ensure!(
            config.tls.is_some()
                || config.allow_plaintext
                || config.listen.ip().to_canonical().is_loopback(),
            "`http.listen` is {}, outside loopback, where plain HTTP exposes payments and \
             credentials; add `[http.tls]`, or set `http.allow_plaintext = true` behind a proxy \
             that terminates TLS",
            config.listen
        );
        anyhow::ensure!(
            !(config.proxy_protocol && config.trusted_proxies.is_empty()),
            "`http.proxy_protocol` needs the addresses of the proxies in `http.trusted_proxies`"
        );
        let certificate = config.tls.as_ref().map(ServerCertificate::load).transpose()?;
        let server = Server {
            router,
            cors: build_cors_layer(config)?,
            tls: certificate.clone().map(ServerCertificate::build_acceptor).transpose()?,
            timeout: config.get_timeout(),
            clients: Clients::new(config, create_handle).into(),
            trusted_proxies: config.trusted_proxies.clone(),
            has_proxy_protocol: config.proxy_protocol,
        };
        let (socket, address) = bind_socket(config.listen)
            .with_context(|| format!("cannot listen on {} (`http.listen`)", config.listen))?;
        let open_file_limit =
            raise_open_file_limit().context("cannot raise the open file limit")?;
        let pool = config.create_pool(count_client_descriptors(open_file_limit));
        let _reload_task = certificate.map(|certificate| {
            let reloads = ReloadSignal::install_handler()
                .run_reloads("`http.tls`", move || certificate.reload_files());
            AbortOnDropHandle::new(tokio::spawn(reloads))
        });
        Ok(Self { socket, address, pool, server: server.into(), _reload_task })
    }

    /// Admits connections to the `pool` of another port, in place of its own.
    pub fn share_pool(&mut self, pool: Arc<ConnectionPool>) {
        self.pool = pool;
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Accepts connections until `draining` is cancelled, and returns when their open requests are answered.
    /// It owns their tasks, which end with it.
    pub async fn run(self, draining: CancellationToken) {
        let open_gauge = gauge!("quorumpay_http_connections");
        let mut connections = JoinSet::new();
        let mut sweeps = interval(REFILL_TIME);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                () = draining.cancelled() => break,
                _ = sweeps.tick() => self.server.clients.lock().remove_idle(),
                Some(_) = connections.join_next() => {}
                (socket, peer) = accept_socket(&self.socket) => {
                    if self.start_connection(socket, peer, &draining, &mut connections).await.is_none() {
                        counter!("quorumpay_http_refused_connections_total").increment(1);
                    }
                }
            }
            open_gauge.set(connections.len() as f64);
        }
        drop(self.socket);
        while connections.join_next().await.is_some() {}
    }

    /// Closes a connection that is not admitted at once, since answering it would cost a handshake, and
    /// then returns `None`.
    async fn start_connection(
        &self,
        socket: TcpStream,
        peer: SocketAddr,
        draining: &CancellationToken,
        tasks: &mut JoinSet<()>,
    ) -> Option<()> {
        let client = match self.server.trusted_proxies.contains(peer.ip()) {
            true => Peer::Proxy(peer.ip()),
            false => Peer::Client(self.server.clients.lock().admit_connection(peer.ip())?),
        };
        // Each poll of a token takes its lock.
        let draining = draining.child_token();
        let lease = self.pool.admit_connection(peer.ip()).await?;
        let (server, meter) = (self.server.clone(), lease.get_meter().clone());
        tasks.spawn(async move {
            let connection = Box::pin(server.serve_socket(socket, client, meter.clone(), draining));
            let connection = meter.run_within_budget(connection);
            if let Some(Err(error)) = lease.run_until_evicted(connection).await {
                tracing::debug!(%peer, %error, "HTTP connection failed");
            }
        });
        Some(())
    }
}

impl<H: Send + Sync + 'static> Server<H> {
    async fn serve_socket(
        &self,
        mut socket: TcpStream,
        mut peer: Peer<H>,
        meter: Arc<Meter>,
        draining: CancellationToken,
    ) -> anyhow::Result<()> {
        socket.set_nodelay(true)?;
        if let Peer::Proxy(proxy) = peer
            && self.has_proxy_protocol
        {
            let named = timeout(self.timeout, read_proxy_header(&mut socket)).await??;
            let client = self.admit_named_client(named.map_or(proxy, |named| named.ip()), &meter);
            peer = Peer::Client(client.context("the client has `max_client_connections`")?);
        }
        let mut socket = TimeoutWriter::new(socket);
        socket.set_timeout(Some(self.timeout));
        let sent_bytes = counter!(SENT_BYTES_METRIC);
        let socket =
            InspectWriter::new(Box::pin(socket), |bytes| sent_bytes.increment(bytes.len() as u64));
        match &self.tls {
            Some(tls) => {
                let socket = InspectReader::new(socket, |ciphertext| {
                    meter.update_bytes(Buffer::Ciphertext, |count| count + ciphertext.len());
                });
                let stream = timeout(self.timeout, tls.accept(socket)).await??;
                let stream =
                    InspectReader::new(stream, |_| meter.update_bytes(Buffer::Ciphertext, |_| 0));
                self.serve_requests(stream, peer, meter.clone(), draining).await
            }
            None => self.serve_requests(socket, peer, meter, draining).await,
        }
    }

    fn admit_named_client(&self, address: IpAddr, meter: &Meter) -> Option<AdmittedClient<H>> {
        meter.set_source(address);
        self.clients.lock().admit_connection(address)
    }

    async fn serve_requests(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        peer: Peer<H>,
        meter: Arc<Meter>,
        draining: CancellationToken,
    ) -> anyhow::Result<()> {
        let route = async |mut request: axum::extract::Request| {
            // A forwarded request counts as a connection of its client.
            let (client, permit) = match &peer {
                Peer::Client((client, _)) => (client.clone(), None),
                Peer::Proxy(proxy) => {
                    let address =
                        find_client_address(request.headers(), *proxy, &self.trusted_proxies);
                    let Some((client, permit)) = self.admit_named_client(address, &meter) else {
                        let detail = "the client has `max_client_connections` open requests";
                        return Ok(Problem::new(ProblemCode::RateLimited, detail).into_response());
                    };
                    (client, Some(permit))
                }
            };
            request.extensions_mut().insert(client.clone());
            let response = route_request(&self.router, request).await;
            if permit.is_none() || response.body().size_hint().exact().is_some() {
                return Ok(response);
            }
            // A stream is an open request until its body is dropped.
            let admitted = (client, permit);
            Ok(response.map(|body| {
                Body::new(body.map_frame(move |frame| {
                    let _held = &admitted;
                    frame
                }))
            }))
        };
        let service = service_fn(|request: Request<Incoming>| {
            let service =
                self.cors.layer(tower::service_fn(route)).map_response(add_version_header);
            serve_metered_request(service, request, meter.clone())
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(self.timeout);
        // Without `writev`, hyper may copy a response into a buffer that no meter counts.
        builder.max_buf_size(MAX_BUFFER_BYTES).writev(true);
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        if let Some(result) = draining.run_until_cancelled(connection.as_mut()).await {
            return Ok(result?);
        }
        // An idle connection closes now, and another after its response, which has `Connection: close`.
        connection.as_mut().graceful_shutdown();
        Ok(connection.await?)
    }
}
