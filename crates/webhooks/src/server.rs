//! The process: one delivery task for each endpoint.

use std::{
    collections::HashSet,
    fs::{DirBuilder, File},
    num::NonZeroUsize,
    os::unix::fs::DirBuilderExt,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use quorumpay_indexer_client::schema::MAX_STREAM_ADDRESSES;
use quorumpay_protocol::{Address, Network, SigningKey};
use quorumpay_service::{
    AccessToken, AdminServer, Readiness, abort_on_panic, init_logging, start_runtime,
    wait_for_shutdown,
};
use quorumpay_wallet::{Indexers, VerifiedFeed};
use tokio::task::JoinSet;

use crate::{
    Config, config::IndexerConfig, delivery::Delivery, endpoint::Endpoint, outbox::Outbox,
};

/// Runs until SIGINT or SIGTERM. `key` is that of the configuration's `wallet`.
pub fn run(config: Config, key: Option<SigningKey>) -> Result<()> {
    init_logging(&config.log)?;
    abort_on_panic();
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    start_runtime("webhooks", core_count)?.block_on(run_endpoints(config, key))
}

async fn run_endpoints(config: Config, key: Option<SigningKey>) -> Result<()> {
    let (shutdown, readiness) = (wait_for_shutdown().boxed().shared(), Readiness::new());
    let network = Arc::new(Network::load(&config.network).context("configuration key `network`")?);
    let (indexers, addresses) = select_feed(&config, &network, key)?;
    let endpoints = load_endpoints(&config, &network)?;
    let _admin = AdminServer::start(&config.admin, readiness.clone()).await?;
    let directory = &config.data_directory;
    (DirBuilder::new().recursive(true).mode(0o700).create(directory))
        .with_context(|| format!("cannot create {} (`data_directory`)", directory.display()))?;
    let mut tasks = JoinSet::new();
    for endpoint in endpoints {
        let path = directory.join(format!("{}.redb", endpoint.name));
        let failure = format!("cannot use the outbox {}", path.display());
        let outbox = Outbox::open(&path, network.get_id()).context(failure.clone())?;
        File::open(directory)?.sync_all()?;
        let feed =
            VerifiedFeed::new(indexers.clone(), &addresses, outbox.read_cursor()?, config.start);
        let delivery = Delivery::new(network.clone(), endpoint, outbox).context(failure.clone())?;
        tasks.spawn(delivery.run(feed, shutdown.clone()).map(|result| result.context(failure)));
    }
    readiness.set_ready();
    tracing::info!(
        address_count = addresses.len(),
        endpoint_count = tasks.len(),
        "following the feed"
    );
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    Ok(())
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
