//! The process: the store, the follower of the sources, and the HTTP listener.

use std::{net::SocketAddr, num::NonZeroUsize, sync::Arc, time::Duration};

use anyhow::Context;
use quorumpay_client::{DelegateCredential, KeyFollower};
use quorumpay_export::ObjectStore;
use quorumpay_http::HttpListener;
use quorumpay_protocol::{Network, ValidatorIndex};
use quorumpay_service::{
    AdminServer, Readiness, abort_on_panic, count_client_descriptors, init_logging,
    raise_open_file_limit, wait_for_shutdown,
};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    Config,
    acknowledgment::{advance_watermark, maintain_watermark},
    backfill::ExportReader,
    follower::Follower,
    gaps::GapTracker,
    http::{Api, StreamLimits, VerificationState, access::AccessPolicy, build_router},
    parquet::{LAYOUT, ParquetWriter},
    progress::record_progress,
    resubmission::{BacklogSettler, RecordLister, Resubmitter},
    retention::Retention,
    sources::Sources,
    store::{HistoryStore, OpenMode, StoreError, count_store_descriptors, create_query_pool},
};

/// Verification and duplicate detection take under two cores at the peak rate. The other threads
/// shorten each commit.
const MAX_WORKER_THREADS: usize = 8;
/// Each blocking thread runs one operation on the store. Feeds take at most a quarter of them.
const MAX_BLOCKING_THREADS: usize = 64;
/// The time that the answers to interrupted long polls get to leave.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(200);
/// The time that the store gets to finish its work. The next start repeats the rest.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a change of the metadata stays unsynced without a commit.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);

/// Runs an indexer until SIGINT or SIGTERM. The paths in `config` must be resolved.
pub fn run(config: Config) -> anyhow::Result<()> {
    init_logging(&config.log)?;
    abort_on_panic();
    let network = Arc::new(Network::load(&config.network).context("configuration key `network`")?);
    raise_open_file_limit().context("cannot raise the open file limit")?;
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let thread_count = core_count.min(MAX_WORKER_THREADS);
    rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global()?;
    create_query_pool()?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(thread_count).max_blocking_threads(MAX_BLOCKING_THREADS);
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(async {
        let (shutdown, readiness) = (wait_for_shutdown(), Readiness::new());
        let _admin = AdminServer::start(&config.admin, readiness.clone()).await?;
        let indexer = Indexer::start(&config, network, readiness)?;
        tracing::info!(address = %indexer.get_address(), "indexer is listening");
        indexer.run_until(shutdown).await
    });
    // Dropping the runtime would wait for name lookups.
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

/// Creates an empty store. With `is_adoption`, it gives an existing store a new identity instead.
pub fn initialize_store(
    config: &Config,
    network: &Network,
    is_adoption: bool,
) -> anyhow::Result<()> {
    let mode = if is_adoption { OpenMode::Adopt } else { OpenMode::Create };
    let store = open_store(config, network, mode)?;
    config.locate_watermark().save_version(store.get_log().load_store_version(None)?)
}

fn open_store(config: &Config, network: &Network, mode: OpenMode) -> anyhow::Result<HistoryStore> {
    HistoryStore::open(config, *network.get_id(), config.parse_filter(network)?, mode).with_context(
        || format!("cannot open {} (`data_directory`)", config.data_directory.display()),
    )
}

/// A running indexer. Dropping it aborts its tasks.
pub struct Indexer {
    address: SocketAddr,
    draining: CancellationToken,
    /// These tasks end only when the store fails.
    tasks: JoinSet<StoreError>,
    http_task: AbortOnDropHandle<()>,
    _key_follower: KeyFollower,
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
        let validators = config.list_sources(network.get_committee())?;
        let access = Arc::new(AccessPolicy::load(config, &network)?);
        let mut store = open_store(config, &network, OpenMode::Run)?;
        let watermark = config.locate_watermark();
        match watermark.check_version(store.get_log().load_store_version(None)?) {
            Ok(()) if watermark.is_absent() => {}
            Ok(()) => advance_watermark(&store, &watermark)?,
            Err(error) => {
                tracing::error!("{error:#}");
                store.is_outdated = true;
            }
        }
        let (store, draining) = (Arc::new(store), CancellationToken::new());
        let sources = Arc::new(Sources::new(
            network.clone(),
            store.clone(),
            credential,
            &validators,
            readiness,
        )?);
        let api = Api {
            network,
            store,
            sources: sources.clone(),
            access: access.clone(),
            stream_limits: StreamLimits::new(config.http.get_timeout()).into(),
            verification: VerificationState::new(config.http.get_timeout()).into(),
            draining: draining.clone(),
        };
        let mut listener =
            HttpListener::bind(&config.http, build_router(), move || api.create_client_state())?;
        // Resubmissions, state reads and a checkpoint's download each have their own connections to the validators.
        let open_file_limit = raise_open_file_limit()?;
        let own_count = count_store_descriptors(open_file_limit)
            + 3 * sources.network.get_committee().get_size() as u64;
        let client_count = count_client_descriptors(open_file_limit.saturating_sub(own_count));
        listener.share_pool(config.http.create_pool(client_count));
        let _key_follower = KeyFollower::start_periodic(sources.network.clone());
        let mut tasks = start_tasks(config, sources, validators)?;
        if !config.public && config.urls.is_none() {
            tasks.spawn(access.clone().follow_network_file(config.network.clone()));
        }
        let address = listener.get_address();
        access.add_listening_address(address, config.http.tls.is_some());
        let http_task = AbortOnDropHandle::new(tokio::spawn(listener.run(draining.clone())));
        Ok(Self { address, draining, tasks, http_task, _key_follower })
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
    metrics::gauge!("quorumpay_indexer_overdue_records").set(0);
    if let Some(parquet) = &config.parquet {
        let objects = ObjectStore::open_or_create(parquet, LAYOUT)
            .context("configuration table `parquet`")?;
        let (network, store) = (sources.network.clone(), sources.store.clone());
        let interval = config.get_parquet_interval();
        tasks.spawn(ParquetWriter { network, store, objects, interval, written_count }.run());
    }
    let open_export = |export| {
        let reader = ExportReader::new(sources.store.clone(), sources.network.clone(), export);
        reader.map(Arc::new).context("configuration table `exports`")
    };
    let exports: Vec<_> = config.exports.iter().map(open_export).collect::<Result<_, _>>()?;
    for export in &exports {
        tasks.spawn(export.clone().run());
    }
    if !sources.store.is_outdated {
        let (store, max_faulty) =
            (sources.store.clone(), sources.network.get_committee().get_max_faulty());
        tasks.spawn(maintain_watermark(
            store,
            config.locate_watermark(),
            validators.len(),
            max_faulty,
        ));
    }
    tasks.spawn(maintain_log(sources.store.clone()));
    tasks.spawn(sources.clone().monitor_readiness());
    tasks.spawn(sources.clone().reload_credential(config.key.clone()));
    let resubmitter = Resubmitter::new(sources.network.clone(), sources.store.clone())?;
    tasks.spawn(record_progress(sources.clone(), resubmitter.released_count.subscribe()));
    let released_counts = vec![released_count, resubmitter.released_count.subscribe()];
    let start_retention = |duration| Retention::new(&sources.store, duration, released_counts);
    let retention = config.get_retention().map(start_retention).transpose()?;
    let follower =
        Follower::new(sources.clone(), validators.clone(), resubmitter.confirmations.clone())?;
    let backlog = BacklogSettler::new(resubmitter.confirmations.clone());
    let confirmations = resubmitter.confirmations.clone();
    let listing = RecordLister { sources: sources.clone(), confirmations }.run(validators.clone());
    let tracker = GapTracker { sources, validators, exports, retention, backlog };
    tasks.spawn(async move {
        match tracker.fill_new_store().await {
            Ok(()) => {
                tokio::select! {
                    error = follower.run() => error,
                    error = tracker.run() => error,
                    error = resubmitter.run() => error,
                    never = listing => match never {},
                }
            }
            Err(error) => error,
        }
    });
    Ok(tasks)
}

async fn maintain_log(store: Arc<HistoryStore>) -> StoreError {
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        if let Err(error) = store.run_blocking(HistoryStore::maintain_log).await {
            return error;
        }
    }
}
