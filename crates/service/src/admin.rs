//! The administrative HTTP server. It has no authentication, so it listens on loopback by default.
//!
//! | path | response |
//! | --- | --- |
//! | `/metrics` | the `metrics` facade's values, in the Prometheus text format |
//! | `/health` | 200 while the process runs |
//! | `/ready` | 200, or 503 with the reason |

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Router,
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    routing::get,
};
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use parking_lot::Mutex;
use quorumpay_transport::{ConnectionPool, PoolLimits, accept_socket, bind_socket};
use serde::{Deserialize, Serialize};
use tokio::{net::TcpListener, task::JoinSet};

use crate::ReloadSignal;

/// Bucket bounds of histograms whose name ends in `_seconds`, finest around the latency targets.
const DURATION_BUCKETS: &[f64] = &[
    0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.025, 0.035,
    0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 120.0,
];
/// Other histograms hold counts and sizes. Their bucket bounds are 1, 2, 4, up to 2^24.
const MAX_SIZE_BUCKET_EXPONENT: i32 = 24;
/// The recorder keeps raw histogram samples until a scrape or an upkeep, so this bounds its memory.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A scraper and a few probes. A new connection replaces the oldest connection, so none needs a timeout, and
/// each buffers at most one page.
const POOL_LIMITS: PoolLimits = PoolLimits {
    max_connections: 16,
    max_buffered_bytes: usize::MAX,
    min_idle_time: Duration::ZERO,
};
const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The process's recorder, which all of its admin servers share.
static RECORDER: LazyLock<PrometheusHandle> = LazyLock::new(|| {
    let size_buckets: Vec<f64> =
        (0..=MAX_SIZE_BUCKET_EXPONENT).map(|exponent| 2f64.powi(exponent)).collect();
    PrometheusBuilder::new()
        .set_buckets(&size_buckets)
        .and_then(|builder| {
            builder.set_buckets_for_metric(Matcher::Suffix("_seconds".into()), DURATION_BUCKETS)
        })
        .and_then(PrometheusBuilder::install_recorder)
        .expect("the bucket lists are not empty, and no other recorder is installed")
});

/// The `[admin]` table of a configuration file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdminConfig {
    /// Defaults to a free loopback port, which is logged.
    pub listen: SocketAddr,
}

impl Default for AdminConfig {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 0).into() }
    }
}

/// The admin server's address cannot be bound.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address} (`admin.listen`): {error}")]
pub struct AdminError {
    address: SocketAddr,
    error: io::Error,
}

/// Whether the process should receive traffic. Clones share one state.
#[derive(Clone, Debug)]
pub struct Readiness {
    not_ready_reason: Arc<Mutex<Option<String>>>,
    is_shutting_down: Arc<AtomicBool>,
}

impl Readiness {
    /// Starts as not ready, with the reason `starting`.
    pub fn new() -> Self {
        Self {
            not_ready_reason: Arc::new(Mutex::new(Some("starting".into()))),
            is_shutting_down: Arc::default(),
        }
    }

    /// Makes `/ready` answer 200.
    pub fn set_ready(&self) {
        *self.not_ready_reason.lock() = None;
    }

    /// Makes `/ready` answer 503 with `reason`.
    pub fn set_not_ready(&self, reason: impl Into<String>) {
        *self.not_ready_reason.lock() = Some(reason.into());
    }

    /// Makes `/ready` answer 503 for good.
    pub fn report_shutdown(&self) {
        self.is_shutting_down.store(true, Relaxed);
    }

    /// Returns `None` if the process is ready.
    pub fn get_not_ready_reason(&self) -> Option<String> {
        if self.is_shutting_down.load(Relaxed) {
            return Some("shutting down".into());
        }
        self.not_ready_reason.lock().clone()
    }
}

impl Default for Readiness {
    fn default() -> Self {
        Self::new()
    }
}

/// A running admin server. Dropping it stops listening.
#[must_use = "the server stops when it is dropped"]
pub struct AdminServer {
    local_address: SocketAddr,
    _tasks: JoinSet<()>,
}

impl AdminServer {
    /// Installs the metrics recorder and starts serving. Call it before creating metric handles:
    /// one that is created earlier records nothing.
    ///
    /// From now on SIGHUP does not end the process, even if it has nothing to reload.
    pub async fn start(config: &AdminConfig, readiness: Readiness) -> Result<Self, AdminError> {
        ReloadSignal::install_handler();
        let add_address = |error| AdminError { address: config.listen, error };
        let (listener, local_address) = bind_socket(config.listen).map_err(add_address)?;
        let recorder = LazyLock::force(&RECORDER);
        let get_metrics = async |State(readiness): State<Readiness>| {
            let is_ready = readiness.get_not_ready_reason().is_none();
            metrics::gauge!("quorumpay_ready").set(u8::from(is_ready));
            ([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], RECORDER.render())
        };
        let router = Router::new()
            .route("/metrics", get(get_metrics))
            .route("/health", get("ok\n"))
            .route("/ready", get(get_readiness))
            .with_state(readiness);

        let mut tasks = JoinSet::new();
        tasks.spawn(serve_connections(listener, router));
        tasks.spawn(async {
            loop {
                tokio::time::sleep(UPKEEP_INTERVAL).await;
                recorder.run_upkeep();
            }
        });
        tracing::info!(address = %local_address, "admin server is listening");
        Ok(Self { local_address, _tasks: tasks })
    }

    /// Returns the bound address, with the port that the kernel chose if port 0 was requested.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }
}

/// Owns the connection tasks, which end with it.
async fn serve_connections(listener: TcpListener, router: Router) {
    let (pool, mut connections) = (ConnectionPool::new(POOL_LIMITS), JoinSet::new());
    loop {
        let (socket, peer_address) = accept_socket(&listener).await;
        while connections.try_join_next().is_some() {}
        if let Some(lease) = pool.admit_connection(peer_address.ip()).await {
            let service = TowerToHyperService::new(router.clone());
            let connection = http1::Builder::new().serve_connection(TokioIo::new(socket), service);
            connections.spawn(lease.run_until_evicted(connection));
        }
    }
}

async fn get_readiness(State(readiness): State<Readiness>) -> (StatusCode, String) {
    match readiness.get_not_ready_reason() {
        None => (StatusCode::OK, "ready\n".into()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}
