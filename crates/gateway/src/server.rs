//! Start-up, the binary interface, and shutdown.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
use quorumpay_client::{
    ConnectedDriver,
    stream::{GATEWAY_OPTIONS, decode_frame},
};
use quorumpay_http::HttpListener;
use quorumpay_protocol::{Network, SigningKey};
use quorumpay_service::{
    AdminServer, Readiness, abort_on_panic, count_client_descriptors, init_logging, load_key_file,
    raise_open_file_limit, start_runtime, wait_for_shutdown,
};
use quorumpay_transport::{AcceptedConnection, ConnectionPool, Listener, ListenerOptions};
use tokio::{
    runtime::Handle,
    task::JoinSet,
    time::{Instant, sleep},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    Config, GatewayHandle,
    admission::Admission,
    engine::Engine,
    http::{HttpConfig, build_router},
    session::{GatewayState, Sink},
    verifier::start_verifiers,
};

/// Longer than the driver's deadline, so that every admitted operation is answered.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval between checks while draining, and the time that the last frames get to leave.
const FLUSH_DELAY: Duration = Duration::from_millis(50);

/// Runs a gateway until SIGINT or SIGTERM. The paths in `config` must be resolved.
pub fn run(config: Config) -> anyhow::Result<()> {
    init_logging(&config.log)?;
    abort_on_panic();
    let network = Arc::new(Network::load(&config.network).context("configuration key `network`")?);
    let key = load_key_file(&config.key).context("configuration key `key`")?;
    let http_runtime =
        config.http.as_ref().map(|_| start_runtime("http", config.get_http_threads()));
    let http_runtime = http_runtime.transpose()?;
    start_runtime("worker", config.get_worker_threads())?.block_on(async {
        let (shutdown, readiness) = (wait_for_shutdown(), Readiness::new());
        let _admin = AdminServer::start(&config.admin, readiness.clone()).await?;
        let http_runtime =
            http_runtime.as_ref().map_or_else(Handle::current, |own| own.handle().clone());
        let mut gateway = Gateway::start(&config, network, &key, readiness, &http_runtime)?;
        let (address, http_address) = (gateway.get_address(), gateway.get_http_address());
        tracing::info!(%address, ?http_address, "gateway is listening");
        tokio::select! {
            () = shutdown => gateway.shut_down().await,
            result = &mut gateway.engine_task => result.context("the engine task failed")?,
        }
        Ok(())
    })
}

/// A running gateway. Dropping it stops it at once, as a crash would.
pub struct Gateway {
    address: SocketAddr,
    handle: GatewayHandle,
    draining: CancellationToken,
    engine_task: AbortOnDropHandle<()>,
    _accept_task: AbortOnDropHandle<()>,
    http_address: Option<SocketAddr>,
    _http_task: Option<AbortOnDropHandle<()>>,
}

impl Gateway {
    /// Starts a gateway on the current Tokio runtime. Of the files in `config`, it reads only those
    /// of `http.tls`.
    ///
    /// HTTP requests run on `http_runtime`. On the driver's own, each vote would queue behind thousands
    /// of them, and the admission window would shrink for that delay.
    pub fn start(
        config: &Config,
        network: Arc<Network>,
        key: &SigningKey,
        readiness: Readiness,
        http_runtime: &Handle,
    ) -> anyhow::Result<Self> {
        let (listener, shared_pool) = bind_listener(config, key)?;
        let admission = Admission::new(config.get_max_in_flight());
        let state = Arc::new(GatewayState::new(admission));
        let (job_sender, jobs) = start_verifiers(config.get_verifier_threads(), &network, &state)
            .context("cannot start the verifier threads")?;
        // The first verification builds the keys' table, which must not delay the first payments.
        network.get_committee().get_prepared_keys().verify_batch(&[]);
        let draining = CancellationToken::new();
        let driver_config = config.to_driver_config(network.get_file().gateways.len());
        let engine = Engine {
            driver: ConnectedDriver::start(network.clone(), driver_config, Some(key)),
            jobs,
            state: state.clone(),
            max_faulty: network.get_committee().get_max_faulty(),
            quorum: network.get_committee().get_quorum(),
            readiness,
            draining: draining.clone(),
        };
        let handle = GatewayHandle::new(network, state, job_sender);
        let address = listener.local_address();
        let accept = accept_connections(listener, handle.clone(), draining.clone());
        let http = config.http.as_ref().map(|config| {
            let (handle, _context) = (handle.clone(), http_runtime.enter());
            HttpListener::bind(config, build_router(config)?, move || handle.create_client())
        });
        let mut http = http.transpose()?;
        if let Some((http, pool)) = http.as_mut().zip(shared_pool) {
            http.share_pool(pool);
        }
        Ok(Self {
            http_address: http.as_ref().map(HttpListener::get_address),
            _http_task: (http.map(|http| http_runtime.spawn(http.run(draining.clone()))))
                .map(AbortOnDropHandle::new),
            address,
            handle,
            draining,
            engine_task: AbortOnDropHandle::new(tokio::spawn(engine.run())),
            _accept_task: AbortOnDropHandle::new(tokio::spawn(accept)),
        })
    }

    /// Returns the address of the binary interface.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the address of the HTTP API, if it is enabled.
    pub fn get_http_address(&self) -> Option<SocketAddr> {
        self.http_address
    }

    pub fn get_handle(&self) -> &GatewayHandle {
        &self.handle
    }

    /// Stops listening, sheds new operations so that clients fail over, and finishes admitted ones.
    pub async fn shut_down(self) {
        let admission = &self.handle.state.admission;
        admission.close();
        self.draining.cancel();
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        while admission.get_in_flight() > 0 && Instant::now() < deadline {
            sleep(FLUSH_DELAY).await;
        }
        sleep(FLUSH_DELAY).await;
    }
}

/// Returns limits under which new clients are refused before the descriptors run out, so that the
/// gateway can still reconnect to validators, and a refused client fails over without a timeout.
fn build_listener_options(open_file_limit: u64) -> ListenerOptions {
    ListenerOptions::new(GATEWAY_OPTIONS).fit_descriptors(count_client_descriptors(open_file_limit))
}

/// Binds the binary interface, and leaves descriptors for the HTTP API. If the API's limit would take
/// more than half of them, it also returns a pool for both, so that either can use them all.
fn bind_listener(
    config: &Config,
    key: &SigningKey,
) -> anyhow::Result<(Listener, Option<Arc<ConnectionPool>>)> {
    let open_file_limit = raise_open_file_limit().context("cannot raise the open file limit")?;
    let descriptor_count = count_client_descriptors(open_file_limit);
    let http_count = config.http.as_ref().map_or(0, HttpConfig::get_max_connections);
    let is_pool_shared = http_count > descriptor_count / 2;
    let options = build_listener_options(open_file_limit);
    let options = if is_pool_shared {
        ListenerOptions { max_connections: http_count, ..options }.fit_descriptors(descriptor_count)
    } else {
        options.fit_descriptors(descriptor_count - http_count)
    };
    tracing::info!(
        open_file_limit,
        options.max_connections,
        is_pool_shared,
        "set the connection limit"
    );
    let listener =
        Listener::bind(config.listen, key, options).context("configuration key `listen`")?;
    let shared_pool = is_pool_shared.then(|| listener.get_pool().clone());
    Ok((listener, shared_pool))
}

/// Owns the connection tasks, which end with it.
async fn accept_connections(
    mut listener: Listener,
    handle: GatewayHandle,
    draining: CancellationToken,
) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            connection = listener.accept() => {
                connections.spawn(serve_connection(connection, handle.create_client()));
            }
            Some(_) = connections.join_next() => {}
            () = draining.cancelled() => break,
        }
        handle.state.telemetry.connections.set(connections.len() as f64);
    }
    drop(listener);
    while connections.join_next().await.is_some() {}
}

async fn serve_connection(connection: AcceptedConnection, handle: GatewayHandle) {
    let AcceptedConnection { mut receiver, sender, peer_address, .. } = connection;
    let session = handle.open_session(Sink::Stream(sender));
    let error = loop {
        match receiver.receive().await.map(|frame| decode_frame(&frame)) {
            Ok(Ok(operations)) => handle.submit_operations(&session, operations),
            Ok(Err(error)) => break error.to_string(),
            Err(error) => break error.to_string(),
        }
    };
    tracing::debug!(%peer_address, error, "client disconnected");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_cannot_take_the_reserved_descriptors() {
        let get_limits = |open_file_limit| {
            let options = build_listener_options(open_file_limit);
            (options.max_connections, options.max_pending_handshakes)
        };
        assert_eq!(get_limits(20_000), (18_450, 1230));
        assert_eq!(get_limits(1 << 20), (32_768, 4096));
        assert_eq!(get_limits(100), (1, 1));
    }
}
