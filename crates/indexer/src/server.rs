//! The process: the store, the follower of the sources, and the HTTP listener.

use std::{net::SocketAddr, num::NonZeroUsize, sync::Arc, time::Duration};

use anyhow::Context;
use quorumpay_client::DelegateCredential;
use quorumpay_export::{ObjectStore, SegmentStore};
use quorumpay_http::HttpListener;
use quorumpay_protocol::{Network, ValidatorIndex};
use quorumpay_service::{
    AdminServer, Readiness, abort_on_panic, init_logging, raise_open_file_limit, wait_for_shutdown,
};
use tokio::{sync::watch, task::JoinSet, time::timeout};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    Config,
    follower::Follower,
    gaps::GapTracker,
    http::{Api, access::AccessPolicy, build_router},
    parquet::ParquetWriter,
    retention::Retention,
    sources::Sources,
    store::{HistoryStore, StoreError},
};

/// Verification and duplicate detection take under two cores at the peak rate. The other threads
/// shorten each commit.
const MAX_WORKER_THREADS: usize = 8;
/// Each blocking thread runs one read of the store. Further requests wait in the runtime's queue,
/// which the limit on connections bounds.
const MAX_BLOCKING_THREADS: usize = 64;
/// The time that the answers to interrupted long polls get to leave.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(200);

/// Runs an indexer until SIGINT or SIGTERM. The paths in `config` must be resolved.
pub fn run(config: Config) -> anyhow::Result<()> {
    init_logging(&config.log)?;
    abort_on_panic();
    let network = Arc::new(Network::load(&config.network).context("configuration key `network`")?);
    raise_open_file_limit().context("cannot raise the open file limit")?;
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let thread_count = core_count.min(MAX_WORKER_THREADS);
    rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global()?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(thread_count).max_blocking_threads(MAX_BLOCKING_THREADS);
    builder.enable_all().build()?.block_on(async {
        let (shutdown, readiness) = (wait_for_shutdown(), Readiness::new());
        let _admin = AdminServer::start(&config.admin, readiness.clone()).await?;
        let indexer = Indexer::start(&config, network, readiness)?;
        tracing::info!(address = %indexer.get_address(), "indexer is listening");
        indexer.run_until(shutdown).await
    })
}

/// A running indexer. Dropping it aborts its tasks.
pub struct Indexer {
    address: SocketAddr,
    draining: CancellationToken,
    /// These tasks end only when the store fails.
    tasks: JoinSet<StoreError>,
    http_task: AbortOnDropHandle<()>,
}

impl Indexer {
    /// Opens the store, which blocks, and starts the tasks on the current Tokio runtime.
    pub fn start(
        config: &Config,
        network: Arc<Network>,
        readiness: Readiness,
    ) -> anyhow::Result<Self> {
        let credential = DelegateCredential::load(&config.key, network.get_committee())
            .context("configuration key `key`")?;
        metrics::gauge!("quorumpay_indexer_delegation_expiry_time_seconds")
            .set(credential.delegation.body.expires_at as f64);
        let validators = config.list_sources(network.get_committee())?;
        let access = AccessPolicy::load(config, *network.get_id())?;
        let filter = config.parse_filter(&network)?;
        let store = HistoryStore::open(config, *network.get_id(), filter).with_context(|| {
            format!("cannot open {} (`data_directory`)", config.data_directory.display())
        })?;
        let (store, draining) = (Arc::new(store), CancellationToken::new());
        let sources = Arc::new(Sources::new(
            network.clone(),
            store.clone(),
            credential,
            validators.len(),
            readiness,
        )?);
        let api =
            Api { network, store, sources: sources.clone(), access, draining: draining.clone() };
        let (router, api) = (build_router(), Arc::new(api));
        let listener = HttpListener::bind(&config.http, router, move || api.clone())?;
        let tasks = start_tasks(config, sources, validators)?;
        let address = listener.get_address();
        let http_task = AbortOnDropHandle::new(tokio::spawn(listener.run(draining.clone())));
        Ok(Self { address, draining, tasks, http_task })
    }

    /// Returns the address of the HTTP API.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until `shutdown` completes or the store fails. Every commit is already durable, so
    /// a shutdown only answers the open long polls.
    pub async fn run_until(mut self, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
        tokio::select! {
            () = shutdown => {}
            Some(error) = self.tasks.join_next() => return Err(error?).context("the store failed"),
        }
        self.draining.cancel();
        self.tasks.shutdown().await;
        timeout(DRAIN_TIMEOUT, self.http_task).await.ok();
        Ok(())
    }
}

/// Starts the tasks that write to the store or read its log.
fn start_tasks(
    config: &Config,
    sources: Arc<Sources>,
    validators: Vec<ValidatorIndex>,
) -> anyhow::Result<JoinSet<StoreError>> {
    let mut tasks = JoinSet::new();
    let (written_count, released_count) =
        watch::channel(if config.parquet.is_some() { 0 } else { u64::MAX });
    metrics::counter!("quorumpay_indexer_parquet_errors_total").increment(0);
    if let Some(parquet) = &config.parquet {
        let objects =
            ObjectStore::open_or_create(parquet).context("configuration table `parquet`")?;
        let (network, store) = (sources.network.clone(), sources.store.clone());
        let interval = config.get_parquet_interval();
        tasks.spawn(ParquetWriter { network, store, objects, interval, written_count }.run());
    }
    let open_export = |export| {
        let objects = ObjectStore::open(export).context("configuration table `exports`")?;
        anyhow::Ok(SegmentStore { objects, network: sources.network.clone() })
    };
    let exports = config.exports.iter().map(open_export).collect::<Result<_, _>>()?;
    let retention = config.get_retention().map(|duration| Retention::new(duration, released_count));
    let follower = Follower::new(sources.clone(), validators.clone())?;
    let tracker = GapTracker { sources, validators, exports, retention };
    tasks.spawn(async move {
        match tracker.fill_new_store().await {
            Ok(()) => {
                tokio::select! { error = follower.run() => error, error = tracker.run() => error }
            }
            Err(error) => error,
        }
    });
    Ok(tasks)
}
