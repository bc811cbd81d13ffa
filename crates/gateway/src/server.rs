//! Start-up, the binary interface, and shutdown.

use std::{
    hash::{BuildHasher, RandomState},
    net::SocketAddr,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use futures::future::{OptionFuture, join};
use quorumpay_client::{
    Failure, Reply, ValidatorLinks,
    stream::{
        GATEWAY_OPTIONS, PROBE_FRAME, STATISTICS_FRAME, decode_known_keys, decode_operations,
    },
};
use quorumpay_http::HttpListener;
use quorumpay_protocol::{Network, SigningKey};
use quorumpay_service::{
    AdminServer, Readiness, abort_on_panic, count_client_descriptors, init_logging, load_key_file,
    lower_thread_priority, raise_open_file_limit, start_runtime, wait_for_shutdown,
};
use quorumpay_transport::{
    AcceptedConnection, ConnectionPool, FrameBudget, Listener, ListenerOptions, identify_source,
};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::{mpsc, watch},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    Config, GatewayHandle,
    engine::Engine,
    http::{HttpConfig, build_router},
    ingress::{Forwarder, select_batchers},
    machine::GatewayMachine,
    replies::ReplySender,
    session::{Origin, ReplyAddress, Sink},
    telemetry::Telemetry,
};

/// Longer than the driver's deadline, so that every admitted operation is answered.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// The time that the last frames get to leave.
const FLUSH_DELAY: Duration = Duration::from_millis(50);
/// Frames and calls that wait for the engine: those of a few polls.
const MAX_QUEUED_SUBMISSIONS: usize = 256;
/// A connection with more unread replies than this has its operations shed, so that 25,000 slow readers
/// cannot each fill a whole send queue.
const MAX_UNREAD_BYTES: usize = 512 << 10;

/// Each thread completes about 5,000 handshakes per second.
const HANDSHAKE_THREAD_COUNT: usize = 2;
/// A handshake thread gets a quarter of a core that it shares with a worker.
const HANDSHAKE_NICENESS: i32 = 5;
/// The clients' frames that await the engine: 50 ms of payments at its highest rate. A read that is shed takes dozens
/// of times its length until its reply is encoded.
const MAX_DECODED_FRAME_BYTES: usize = 2 << 20;

/// On the workers, each vote would queue behind the handshakes of a burst (journal/reconnection-storms.md).
static HANDSHAKE_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(HANDSHAKE_THREAD_COUNT).thread_name("handshakes").enable_time();
    builder.on_thread_start(|| lower_thread_priority(HANDSHAKE_NICENESS));
    builder.build().expect("the process can start threads")
});

/// Runs a gateway until SIGINT or SIGTERM. The paths in `config` must be resolved.
pub fn run(config: Config) -> anyhow::Result<()> {
    init_logging(&config.log)?;
    abort_on_panic();
    let network = Arc::new(Network::load(&config.network).context("configuration key `network`")?);
    let key = load_key_file(&config.key).context("configuration key `key`")?;
    let http_runtime =
        config.http.as_ref().map(|_| start_runtime("http", config.get_http_threads()));
    let http_runtime = http_runtime.transpose()?;
    let engine_runtime = start_engine_runtime(config.get_verifier_threads())?;
    let link_runtime = start_runtime("links", config.get_link_threads())?;
    let runtime = start_runtime("worker", config.get_worker_threads())?;
    let result = runtime.block_on(async {
        let (shutdown, readiness) = (wait_for_shutdown(), Readiness::new());
        let _admin = AdminServer::start(&config.admin, readiness.clone()).await?;
        let runtimes = Runtimes {
            engine: engine_runtime.handle().clone(),
            links: link_runtime.handle().clone(),
            http: http_runtime.as_ref().map_or_else(Handle::current, |own| own.handle().clone()),
        };
        let mut gateway = Gateway::start(&config, network, &key, readiness.clone(), &runtimes)?;
        let (address, http_address) = (gateway.get_address(), gateway.get_http_address());
        tracing::info!(%address, ?http_address, "gateway is listening");
        let shutdown = async {
            shutdown.await;
            readiness.report_shutdown();
            sleep(Duration::from_millis(config.shutdown_delay_ms.unwrap_or(0).into())).await;
        };
        tokio::select! {
            () = shutdown => gateway.shut_down().await,
            result = &mut gateway.engine_task => result.context("the engine task failed")?,
        }
        Ok(())
    });
    // The engine ends first, because it polls timers of the others. Dropping those would wait for name lookups.
    drop(engine_runtime);
    [link_runtime, runtime].into_iter().for_each(Runtime::shutdown_background);
    result
}

/// Returns a runtime with one worker, whose blocking threads are the verifiers.
fn start_engine_runtime(verifier_count: usize) -> std::io::Result<Runtime> {
    let (mut builder, is_first) = (Builder::new_multi_thread(), AtomicBool::new(true));
    builder.worker_threads(1).max_blocking_threads(verifier_count).enable_time();
    builder.thread_name_fn(move || {
        if is_first.swap(false, Ordering::Relaxed) { "engine" } else { "verifier" }.into()
    });
    builder.build()
}

/// Where a gateway's tasks run, except those of the binary interface. On shared threads, each vote would queue behind
/// thousands of clients' requests, and each certificate behind the writes of a batch (journal/gateway-threads.md).
pub struct Runtimes {
    /// The state machine, which is one task, and its verification jobs, which are blocking tasks.
    pub engine: Handle,
    /// The connections to the validators.
    pub links: Handle,
    pub http: Handle,
}

impl From<Handle> for Runtimes {
    fn from(shared: Handle) -> Self {
        Self { engine: shared.clone(), links: shared.clone(), http: shared }
    }
}

/// A running gateway. Dropping it stops it at once, as a crash would.
pub struct Gateway {
    address: SocketAddr,
    handle: GatewayHandle,
    draining: CancellationToken,
    engine_task: AbortOnDropHandle<()>,
    _accept_task: AbortOnDropHandle<()>,
    http_address: Option<SocketAddr>,
    http_task: Option<AbortOnDropHandle<()>>,
}

impl Gateway {
    /// Starts a gateway whose binary interface runs on the current Tokio runtime. Of the files in `config`, it reads
    /// only those of `http.tls`.
    pub fn start(
        config: &Config,
        network: Arc<Network>,
        key: &SigningKey,
        readiness: Readiness,
        runtimes: &Runtimes,
    ) -> anyhow::Result<Self> {
        let batchers = select_batchers(&network, config.batchers.as_deref(), &key.get_public_key())
            .context("configuration key `batchers`")?;
        let forwarder = (!batchers.targets.is_empty()).then(|| {
            let endpoints = Vec::from_iter(batchers.targets.iter().map(|entry| &entry.endpoint));
            tracing::info!(?endpoints, "forwarding to batchers");
            Forwarder::start(network.clone(), batchers.targets, key)
        });
        let (listener, shared_pool) = bind_listener(config, key)?;
        // The first verification builds the keys' table, which must not delay the first payments.
        network.get_committee().get_prepared_keys().verify_batch(&[]);
        let draining = CancellationToken::new();
        let (submission_sender, submissions) = mpsc::channel(MAX_QUEUED_SUBMISSIONS);
        let links = {
            let _context = runtimes.links.enter();
            ValidatorLinks::start(&network, Some(key)).poll_key_changes(network.clone())
        };
        let telemetry = Telemetry::new(network.get_committee());
        let engine = Engine {
            network: network.clone(),
            machine: GatewayMachine::new(
                network.clone(),
                config.to_driver_config(batchers.batching_count),
                config.get_max_in_flight(),
                ReplyAddress::get_stream_tag,
                rand::random(),
            ),
            links,
            forwarder,
            submissions,
            verifier_thread_count: config.get_verifier_threads(),
            replies: ReplySender::start(telemetry.slow_reader_disconnects.clone()),
            telemetry,
            readiness,
        };
        let handle = GatewayHandle::new(network, submission_sender);
        let address = listener.get_local_address();
        let voter_statistics = engine.telemetry.voter_statistics.subscribe();
        let accept =
            accept_connections(listener, handle.clone(), voter_statistics, draining.clone());
        let http = config.http.as_ref().map(|config| {
            let (handle, _context) = (handle.clone(), runtimes.http.enter());
            HttpListener::bind(config, build_router(config), move || handle.create_client())
        });
        let mut http = http.transpose()?;
        if let Some((http, pool)) = http.as_mut().zip(shared_pool) {
            http.share_pool(pool);
        }
        Ok(Self {
            http_address: http.as_ref().map(HttpListener::get_address),
            http_task: (http.map(|http| runtimes.http.spawn(http.run(draining.clone()))))
                .map(AbortOnDropHandle::new),
            address,
            handle,
            draining,
            engine_task: AbortOnDropHandle::new(runtimes.engine.spawn(engine.run())),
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
        self.draining.cancel();
        let responses = OptionFuture::from(self.http_task);
        timeout(DRAIN_TIMEOUT, join(self.handle.drain_operations(), responses)).await.ok();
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
    let options = ListenerOptions {
        handshake_runtime: Some(HANDSHAKE_RUNTIME.handle().clone()),
        trusted_proxies: config.trusted_proxies.clone(),
        ..build_listener_options(open_file_limit)
    };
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
    voter_statistics: watch::Receiver<Bytes>,
    draining: CancellationToken,
) {
    let (mut connections, budget, hasher) =
        (JoinSet::new(), FrameBudget::new(MAX_DECODED_FRAME_BYTES), RandomState::new());
    let connection_count = metrics::gauge!("quorumpay_gateway_connections");
    loop {
        tokio::select! {
            connection = listener.accept() => {
                let source_hash = hasher.hash_one(identify_source(connection.peer_address.ip()));
                let client = handle.create_source_client(source_hash);
                connections.spawn(serve_connection(connection, client, voter_statistics.clone(), budget.clone()));
            }
            Some(_) = connections.join_next() => {}
            () = draining.cancelled() => break,
        }
        connection_count.set(connections.len() as f64);
    }
    drop(listener);
    while connections.join_next().await.is_some() {}
}

async fn serve_connection(
    connection: AcceptedConnection,
    handle: GatewayHandle,
    voter_statistics: watch::Receiver<Bytes>,
    budget: FrameBudget,
) {
    let AcceptedConnection { mut receiver, sender, peer_address, peer_key } = connection;
    let origin = Origin::classify_peer(handle.get_network(), peer_key);
    let session = handle.open_session(Sink::Stream(sender.clone()), origin);
    let mut is_first_frame = true;
    let error = loop {
        let frame = match receiver.receive().await {
            Ok(frame) => frame,
            Err(error) => break error.to_string(),
        };
        if std::mem::take(&mut is_first_frame)
            && let Some(keys) = decode_known_keys(&frame)
        {
            session.record_known_keys(keys);
            continue;
        }
        let immediate_reply = match &frame[..] {
            PROBE_FRAME => Some(PROBE_FRAME.into()),
            STATISTICS_FRAME => Some(voter_statistics.borrow().clone()),
            _ => None,
        };
        if let Some(reply) = immediate_reply {
            match sender.try_send(reply) {
                Ok(()) => continue,
                Err(error) => break error.to_string(),
            }
        }
        let permit = budget.acquire_permit(&frame).await;
        let (operations, unknown_tag) = match decode_operations(&frame) {
            Ok(decoded) => decoded,
            Err(error) => break error.to_string(),
        };
        if let Some(tag) = unknown_tag {
            session.send_replies([(tag, Reply::Failed(Failure::Unsupported))].into_iter());
        }
        if sender.get_queued_bytes() <= MAX_UNREAD_BYTES {
            handle.submit_operations(session.clone(), operations, permit).await;
        } else {
            let shed =
                operations.iter().map(|(tag, operation)| (*tag, operation.to_overloaded_reply()));
            session.send_replies(shed);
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
