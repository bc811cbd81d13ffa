//! The process: one delivery task for each endpoint.

use std::{
    collections::HashSet, fs::DirBuilder, num::NonZeroUsize, os::unix::fs::DirBuilderExt, sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{FutureExt, StreamExt, future::try_join_all, stream};
use quorumpay_indexer_client::schema::MAX_STREAM_ADDRESSES;
use quorumpay_protocol::{Address, Network, SigningKey};
use quorumpay_service::{
    AccessToken, AdminServer, Readiness, abort_on_panic, init_logging, read_unix_time,
    start_runtime, wait_for_shutdown,
};
use quorumpay_wallet::{Indexers, StreamStart, VerifiedEvent, VerifiedFeed};
use tokio::task::JoinSet;

use crate::{
    Config,
    backfill::MAX_CONCURRENT_ADDRESSES,
    config::IndexerConfig,
    credit_counts::CreditCounter,
    delivery::Delivery,
    endpoint::Endpoint,
    feed::{Batch, read_batches, wait_for_event},
    outbox::Outbox,
};

/// Runs until SIGINT or SIGTERM. `key` is that of the configuration's `wallet`.
pub fn run(config: Config, key: Option<SigningKey>) -> Result<()> {
    init_logging(&config.log)?;
    abort_on_panic();
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    start_runtime("webhooks", core_count)?.block_on(run_endpoints(config, key))
}

/// Stores the start of each endpoint that has none, and the addresses of each outbox of release 0.5.0. Returns
/// their names. Only this skips payments.
pub fn initialize_outboxes(config: &Config, key: Option<SigningKey>) -> Result<Vec<String>> {
    start_runtime("webhooks", 1)?.block_on(async {
        let (source, endpoints) = PaymentSource::load(config, key)?;
        let mut names = Vec::new();
        for endpoint in endpoints {
            let mut task = source.open_task(config, endpoint)?;
            if task.cursor.is_none() {
                if config.start == StreamStart::Latest {
                    let event = source.open_latest_feed().read_event().await;
                    task.store_start(event.context("cannot find the end of the feed")?)?;
                }
                names.push(task.name);
            } else if task.is_upgraded {
                let complete_address =
                    |address| Batch { completed_address: Some(address), ..Batch::default() };
                let batches = task.added_addresses.into_iter().map(complete_address).collect();
                task.delivery.commit_batches(batches).context(task.failure)?;
                names.push(task.name);
            }
        }
        Ok(names)
    })
}

async fn run_endpoints(config: Config, key: Option<SigningKey>) -> Result<()> {
    let (shutdown, readiness) = (wait_for_shutdown().boxed().shared(), Readiness::new());
    let (source, endpoints) = PaymentSource::load(&config, key)?;
    let _admin = AdminServer::start(&config.admin, readiness.clone()).await?;
    let opened = endpoints.into_iter().map(|endpoint| source.open_task(&config, endpoint));
    let (opened, mut tasks) = (opened.collect::<Result<Vec<_>>>()?, JoinSet::new());
    let (unstarted, started): (Vec<_>, Vec<_>) = (opened.into_iter())
        .partition(|task| task.cursor.is_none() && config.start == StreamStart::Latest);
    for task in started {
        tasks.spawn(source.clone().run_task(task, shutdown.clone()));
    }
    let starts = try_join_all(unstarted.into_iter().map(|task| source.start_without_init(task)));
    let Some(started) = (tokio::select! {
        result = starts => Some(result?),
        () = shutdown.clone() => None,
    }) else {
        return tasks.join_all().await.into_iter().collect();
    };
    for task in started {
        tasks.spawn(source.clone().run_task(task, shutdown.clone()));
    }
    readiness.set_ready();
    tracing::info!(
        address_count = source.addresses.len(),
        endpoint_count = tasks.len(),
        "following the feed"
    );
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    Ok(())
}

/// What all endpoints follow.
#[derive(Clone)]
struct PaymentSource {
    network: Arc<Network>,
    indexers: Indexers,
    addresses: Arc<[Address]>,
}

/// An endpoint with its open outbox.
struct EndpointTask {
    name: String,
    /// The context of an error of the outbox.
    failure: String,
    delivery: Delivery,
    cursor: Option<String>,
    start_time_ms: i64,
    added_addresses: HashSet<Address>,
    /// Whether release 0.5.0 has last used the outbox.
    is_upgraded: bool,
}

impl EndpointTask {
    fn store_start(&mut self, event: VerifiedEvent) -> Result<()> {
        self.cursor = Some(event.cursor.clone());
        self.delivery.commit_batches(vec![event.into()]).context(self.failure.clone())
    }
}

impl PaymentSource {
    fn load(config: &Config, key: Option<SigningKey>) -> Result<(Self, Vec<Endpoint>)> {
        let network =
            Arc::new(Network::load(&config.network).context("configuration key `network`")?);
        let (indexers, addresses) = select_feed(config, &network, key)?;
        let endpoints = load_endpoints(config, &network)?;
        Ok((Self { network, indexers, addresses: addresses.into() }, endpoints))
    }

    fn open_task(&self, config: &Config, endpoint: Endpoint) -> Result<EndpointTask> {
        let (directory, name) = (&config.data_directory, endpoint.name.clone());
        (DirBuilder::new().recursive(true).mode(0o700).create(directory))
            .with_context(|| format!("cannot create {} (`data_directory`)", directory.display()))?;
        let file_name = format!("{name}.redb");
        let failure = format!("cannot use the outbox {}", directory.join(&file_name).display());
        let default_time_ms = match config.start {
            StreamStart::Oldest => 0,
            StreamStart::Latest => read_unix_time().as_millis() as i64,
        };
        let open = || -> Result<_> {
            let outbox = Outbox::open(directory, &file_name, self.network.get_id())?;
            let is_upgraded = outbox.is_of_release_0_5()?;
            let (start_time_ms, added_addresses) =
                outbox.update_addresses(&self.addresses, default_time_ms)?;
            let cursor = outbox.read_cursor()?;
            let delivery = Delivery::new(self.network.clone(), endpoint, outbox)?;
            let failure = failure.clone();
            Ok(EndpointTask {
                name,
                failure,
                delivery,
                cursor,
                start_time_ms,
                added_addresses,
                is_upgraded,
            })
        };
        open().context(failure)
    }

    fn open_latest_feed(&self) -> VerifiedFeed<Indexers> {
        VerifiedFeed::new(self.indexers.clone(), &self.addresses, None, StreamStart::Latest)
    }

    /// A lost outbox looks like a new one, so `latest` may skip nothing here: no address may have a credit.
    async fn start_without_init(&self, mut task: EndpointTask) -> Result<EndpointTask> {
        let event = wait_for_event(&mut self.open_latest_feed(), &task.name, || {}).await;
        let counter = CreditCounter::new(&self.indexers);
        let mut results = stream::iter(self.addresses.iter().copied())
            .map(|address| counter.has_any_credit(address))
            .buffer_unordered(MAX_CONCURRENT_ADDRESSES);
        while let Some(has_credit) = results.next().await {
            ensure!(
                !has_credit,
                "endpoint {:?} has no cursor in `data_directory`, and `start = \"latest\"` would skip \
                 payments. Mount that volume. If the outbox is lost, set `start = \"oldest\"`. If the \
                 endpoint is new, run `quorumpay webhooks init`",
                task.name
            );
        }
        task.store_start(event).map(|()| task)
    }

    async fn run_task(self, task: EndpointTask, shutdown: impl Future<Output = ()>) -> Result<()> {
        let EndpointTask {
            name, failure, delivery, cursor, start_time_ms, added_addresses, ..
        } = task;
        let feed =
            VerifiedFeed::new(self.indexers.clone(), &self.addresses, cursor, StreamStart::Oldest);
        let batches = read_batches(feed, &self.indexers, &added_addresses, start_time_ms, &name);
        delivery.run(batches, shutdown).await.context(failure)
    }
}

fn load_endpoints(config: &Config, network: &Network) -> Result<Vec<Endpoint>> {
    ensure!(!config.endpoints.is_empty(), "the configuration has no `[[endpoints]]`");
    let (mut names, mut endpoints) = (HashSet::new(), Vec::new());
    for entry in &config.endpoints {
        ensure!(names.insert(&entry.name), "two endpoints have the name {:?}", entry.name);
        let endpoint = Endpoint::new(entry, network.get_file().allow_plaintext);
        endpoints.push(endpoint.with_context(|| format!("endpoint {:?}", entry.name))?);
    }
    Ok(endpoints)
}

fn select_feed(
    config: &Config,
    network: &Arc<Network>,
    key: Option<SigningKey>,
) -> Result<(Indexers, Vec<Address>)> {
    let load_entry = |IndexerConfig { url, token_file }: &IndexerConfig| {
        let token = token_file.as_ref().map(|path| {
            AccessToken::load(path)
                .with_context(|| format!("cannot use {} (`token_file`)", path.display()))
        });
        Ok((url.clone(), token.transpose()?.map(|token| token.get_text().into())))
    };
    let indexers = match config.indexers.iter().map(load_entry).collect::<Result<Vec<_>>>()? {
        entries if entries.is_empty() => Indexers::new(network.clone())?,
        entries => Indexers::from_urls(network.clone(), entries)?,
    };
    match (key, config.addresses.len()) {
        (Some(key), 0) => {
            let address = Address::from(&key);
            Ok((indexers.with_signer(address, Arc::new(key)), vec![address]))
        }
        (None, 1..=MAX_STREAM_ADDRESSES) => {
            let addresses = config.addresses.iter().map(|text| network.parse_address(text));
            Ok((
                indexers,
                addresses.collect::<Result<_, _>>().context("configuration key `addresses`")?,
            ))
        }
        _ => bail!(
            "the configuration needs either `wallet`, or 1 to {MAX_STREAM_ADDRESSES} `addresses`"
        ),
    }
}
