//! Accepts connections within the limits, and serves HTTP/1.1 on them, over TLS if configured.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
use axum::Router;
use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use metrics::{counter, gauge};
use quorumpay_service::{count_client_descriptors, raise_open_file_limit, read_file};
use quorumpay_transport::{
    Buffer, ConnectionPool, Meter, SENT_BYTES_METRIC, accept_socket, bind_socket,
};
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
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
};
use tower::{Layer, ServiceExt};
use tower_http::cors::CorsLayer;

use crate::{
    HttpConfig, TlsConfig,
    clients::{ClientContext, Clients, REFILL_TIME},
    metering::serve_metered_request,
    router::{add_version_header, build_cors_layer, route_request},
};

/// A connection's read buffer, and so the limit on a request's headers.
const MAX_BUFFER_BYTES: usize = 16 << 10;
/// A chain of RSA certificates has about 2 KiB for each, and a bundle of all public roots 250 KiB.
const MAX_PEM_BYTES: usize = 1 << 20;

/// A bound socket. Each request carries its `Arc<ClientContext<H>>` as an extension.
pub struct HttpListener<H> {
    socket: TcpListener,
    address: SocketAddr,
    pool: Arc<ConnectionPool>,
    clients: Clients<H>,
    server: Arc<Server>,
}

/// What a connection task needs.
struct Server {
    router: Router,
    cors: CorsLayer,
    tls: Option<TlsAcceptor>,
    timeout: Duration,
}

impl<H: Send + Sync + 'static> HttpListener<H> {
    /// Calls `create_handle` once for each new client.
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
        let tls = config.tls.as_ref().map(load_tls_acceptor).transpose()?;
        let cors = build_cors_layer(config)?;
        let server = Server { router, cors, tls, timeout: config.get_timeout() };
        let (socket, address) = bind_socket(config.listen)
            .with_context(|| format!("cannot listen on {} (`http.listen`)", config.listen))?;
        let open_file_limit =
            raise_open_file_limit().context("cannot raise the open file limit")?;
        let pool = config.create_pool(count_client_descriptors(open_file_limit));
        let clients = Clients::new(config, create_handle);
        Ok(Self { socket, address, pool, clients, server: server.into() })
    }

    /// Admits connections to the `pool` of another port, in place of its own.
    pub fn share_pool(&mut self, pool: Arc<ConnectionPool>) {
        self.pool = pool;
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Accepts connections until `draining` is cancelled. It owns their tasks, which end with it.
    pub async fn run(mut self, draining: CancellationToken) {
        let open_gauge = gauge!("quorumpay_http_connections");
        let mut connections = JoinSet::new();
        let mut sweeps = interval(REFILL_TIME);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                () = draining.cancelled() => break,
                _ = sweeps.tick() => self.clients.remove_idle(),
                Some(_) = connections.join_next() => {}
                (socket, peer) = accept_socket(&self.socket) => {
                    if self.start_connection(socket, peer, &mut connections).await.is_none() {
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
        &mut self,
        socket: TcpStream,
        peer: SocketAddr,
        tasks: &mut JoinSet<()>,
    ) -> Option<()> {
        let (client, permit) = self.clients.admit_connection(peer.ip())?;
        let lease = self.pool.admit_connection(peer.ip()).await?;
        let (server, meter) = (self.server.clone(), lease.get_meter().clone());
        tasks.spawn(async move {
            let connection = Box::pin(server.serve_socket(socket, client, meter.clone()));
            let connection = meter.run_within_budget(connection);
            if let Some(Err(error)) = lease.run_until_evicted(connection).await {
                tracing::debug!(%peer, %error, "HTTP connection failed");
            }
            drop(permit);
        });
        Some(())
    }
}

impl Server {
    async fn serve_socket<H: Send + Sync + 'static>(
        &self,
        socket: TcpStream,
        client: Arc<ClientContext<H>>,
        meter: Arc<Meter>,
    ) -> anyhow::Result<()> {
        socket.set_nodelay(true)?;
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
                self.serve_requests(stream, client, meter.clone()).await
            }
            None => self.serve_requests(socket, client, meter).await,
        }
    }

    async fn serve_requests<H: Send + Sync + 'static>(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        client: Arc<ClientContext<H>>,
        meter: Arc<Meter>,
    ) -> anyhow::Result<()> {
        let service = service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(client.clone());
            let route = async |request| Ok(route_request(&self.router, request).await);
            let service =
                self.cors.layer(tower::service_fn(route)).map_response(add_version_header);
            serve_metered_request(service, request, meter.clone())
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(self.timeout);
        // Without `writev`, hyper may copy a response into a buffer that no meter counts.
        builder.max_buf_size(MAX_BUFFER_BYTES).writev(true);
        Ok(builder.serve_connection(TokioIo::new(stream), service).await?)
    }
}

fn load_tls_acceptor(TlsConfig { certificate, key }: &TlsConfig) -> anyhow::Result<TlsAcceptor> {
    let read_pem = |path| anyhow::Ok(read_file(path, MAX_PEM_BYTES)?);
    let chain = read_pem(certificate)
        .and_then(|pem| Ok(CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>()?))
        .with_context(|| {
            format!("cannot read {} (`http.tls.certificate`)", certificate.display())
        })?;
    let key = read_pem(key)
        .and_then(|pem| Ok(PrivateKeyDer::from_pem_slice(&pem)?))
        .with_context(|| format!("cannot read {} (`http.tls.key`)", key.display()))?;
    let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("`http.tls.key` is not the key of `http.tls.certificate`")?;
    config.alpn_protocols = vec![b"http/1.1".into()];
    Ok(Arc::new(config).into())
}
