//! The process: the store, the leases and the HTTP listener.

use std::{net::SocketAddr, num::NonZeroUsize, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use quorumpay_http::{BodyReader, HttpListener};
use quorumpay_protocol::Network;
use quorumpay_service::{
    AccessToken, AdminServer, Readiness, abort_on_panic, create_private_file, init_logging,
    load_key_file, load_or_generate_key_file, start_runtime, wait_for_shutdown,
};
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{
    Config, KeySource, SeedKeys,
    account::Accounts,
    http::{Api, build_router},
    ownership::{renew_leases, resume_accounts},
    store::{
        BatchedStore, Database, EmbeddedDatabase, Identity, Instance, PostgresDatabase,
        RollbackDetector, Watermarks, load_root_certificates,
    },
};

const FORMAT_VERSION: u32 = 1;
/// The time for open requests, and then for the release of the leases.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs a service with the keys of `seed_file` until SIGINT or SIGTERM. The paths in `config` must be resolved.
pub fn run(config: Config) -> Result<()> {
    init_logging(&config.log)?;
    abort_on_panic();
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let runtime = start_runtime("wallet-service", core_count)?;
    let result = runtime.block_on(async {
        let (shutdown, readiness) = (wait_for_shutdown(), Readiness::new());
        let _admin = AdminServer::start(&config.admin, readiness.clone()).await?;
        let seed = load_key_file(&config.seed_file).context("configuration key `seed_file`")?;
        let service = WalletService::start(&config, Arc::new(SeedKeys(seed)), readiness).await?;
        tracing::info!(address = %service.get_address(), "wallet service is listening");
        shutdown.await;
        service.stop().await;
        Ok(())
    });
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

/// Creates an empty store for `keys`, or else for those of `seed_file`. It generates that file and
/// `token_file` unless they exist.
pub async fn initialize_store(config: &Config, keys: Option<&dyn KeySource>) -> Result<()> {
    let network = load_network(config)?;
    let database = open_database(config, String::new(), true)?;
    ensure!(
        database.read_identity().await?.is_none(),
        "the store exists, and is never overwritten"
    );
    let identity = match keys {
        Some(keys) => build_identity(&network, keys),
        None => build_identity(&network, &SeedKeys(load_or_generate_key_file(&config.seed_file)?)),
    };
    database.initialize_store(identity).await?;
    if !config.token_file.try_exists()? {
        create_private_file(&config.token_file, &(hex::encode(rand::random::<[u8; 32]>()) + "\n"))
            .with_context(|| {
                format!("cannot create {} (`token_file`)", config.token_file.display())
            })?;
    }
    Ok(())
}

fn load_network(config: &Config) -> Result<Network> {
    Network::load(&config.network).context("configuration key `network`")
}

fn build_identity(network: &Network, keys: &dyn KeySource) -> Identity {
    let network_id = network.get_id().to_string();
    Identity { format_version: FORMAT_VERSION, network_id, keys: keys.get_identity() }
}

/// `url` is this instance's.
fn open_database(config: &Config, url: String, may_create: bool) -> Result<Arc<dyn Database>> {
    Ok(match (&config.data_directory, &config.postgres) {
        (Some(directory), None) => {
            Arc::new(EmbeddedDatabase::open(directory, may_create).with_context(|| {
                format!("cannot open {} (`data_directory`)", directory.display())
            })?)
        }
        (None, Some(postgres)) => {
            let instance =
                Instance { id: rand::random(), url, lease_timeout: config.get_lease_timeout() };
            Arc::new(PostgresDatabase::new(postgres, instance)?)
        }
        _ => bail!("the configuration needs exactly one of `data_directory` and `[postgres]`"),
    })
}

async fn check_identity(database: &dyn Database, actual: Identity) -> Result<()> {
    let Identity { format_version, network_id, keys } = database.read_identity().await?.context(
        "the store is not initialized; run `quorumpay wallet-service init` once, before the first start",
    )?;
    ensure!(
        format_version == FORMAT_VERSION,
        "the store has format version {format_version}, expected {FORMAT_VERSION}"
    );
    ensure!(
        network_id == actual.network_id,
        "the store belongs to network {network_id}, but `network` has the id {}",
        actual.network_id
    );
    ensure!(keys == actual.keys, "the store belongs to the {keys}, not to the {}", actual.keys);
    Ok(())
}

fn open_watermarks(config: &Config, identity: &Identity, min_count: usize) -> Result<Watermarks> {
    let directory = config.get_watermark_directory();
    let open_files = || {
        let watermarks = Watermarks::open(&directory, identity, min_count)?;
        if let Some(data_directory) = &config.data_directory {
            ensure!(
                !directory.canonicalize()?.starts_with(data_directory.canonicalize()?),
                "it is inside `data_directory`, whose backup would replace it"
            );
        }
        Ok(watermarks)
    };
    open_files()
        .with_context(|| format!("cannot use {} (`watermark_directory`)", directory.display()))
}

fn build_advertised_url(config: &Config, address: SocketAddr) -> Result<String> {
    let Some(postgres) = &config.postgres else { return Ok(String::new()) };
    let Some(url) = &postgres.advertised_url else {
        ensure!(
            !address.ip().is_unspecified(),
            "`http.listen` is {address}, so the other instances need `postgres.advertised_url`"
        );
        return Ok(format!(
            "{}://{address}",
            if config.http.tls.is_some() { "https" } else { "http" }
        ));
    };
    ensure!(
        reqwest::Url::parse(url).is_ok_and(|url| ["http", "https"].contains(&url.scheme())),
        "`postgres.advertised_url` is {url:?}, expected a URL such as \"https://wallets-1.example:8443\""
    );
    Ok(url.trim_end_matches('/').into())
}

fn build_peer_client(config: &Config) -> Result<reqwest::Client> {
    let roots = config.postgres.as_ref().map(load_root_certificates).transpose()?;
    let roots = roots.iter().flatten().map(|root| reqwest::Certificate::from_der(root));
    let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    // The other instance closes a connection after the same idle time.
    let builder = builder.pool_idle_timeout(config.http.get_timeout() / 2);
    Ok(builder.tls_certs_only(roots.collect::<Result<Vec<_>, _>>()?).build()?)
}

/// A running service. Dropping it is like a crash.
pub struct WalletService {
    address: SocketAddr,
    accounts: Arc<Accounts>,
    draining: CancellationToken,
    http_task: JoinSet<()>,
    ownership_tasks: JoinSet<()>,
}

impl WalletService {
    /// Opens the store, and starts the tasks on the current Tokio runtime. It does not read `seed_file`.
    pub async fn start(
        config: &Config,
        keys: Arc<dyn KeySource>,
        readiness: Readiness,
    ) -> Result<Self> {
        let network = Arc::new(load_network(config)?);
        network.get_committee().get_prepared_keys().enable_cache();
        // The store needs the listener's address, and the listener's clients need the store.
        let api = Arc::new(std::sync::OnceLock::<Arc<Api>>::new());
        let listener = HttpListener::bind(&config.build_http_config(), build_router(), {
            let api = api.clone();
            move || api.get().expect("the listener runs after the API is set").clone()
        })?;
        let address = listener.get_address();
        let database = open_database(config, build_advertised_url(config, address)?, false)?;
        check_identity(&*database, build_identity(&network, &*keys)).await?;
        let token = AccessToken::load(&config.token_file).with_context(|| {
            format!("cannot use {} (`token_file`)", config.token_file.display())
        })?;
        let (body_reader, peer_client) =
            (BodyReader::new(config.http.get_timeout()), build_peer_client(config)?);
        database.register_instance().await?;
        let watermarks = spawn_blocking({
            let (config, identity) = (config.clone(), build_identity(&network, &*keys));
            let min_count = RollbackDetector::count_watermarks(&*database);
            move || open_watermarks(&config, &identity, min_count)
        });
        let (watermarks, wait) = (watermarks.await??, config.get_verification_timeout());
        let (detector, rollback) =
            RollbackDetector::start(database.clone(), watermarks, wait).await?;
        let (store, max_worker_count) =
            (BatchedStore::start(database, &detector), config.get_max_active_accounts());
        let accounts = Arc::new(Accounts::new(network, store, keys, max_worker_count));
        accounts.set_rollback(rollback);
        api.get_or_init(|| {
            Api { accounts: accounts.clone(), token, body_reader, peer_client }.into()
        });
        let (mut http_task, mut ownership_tasks) = (JoinSet::new(), JoinSet::new());
        ownership_tasks.spawn(renew_leases(
            accounts.clone(),
            detector,
            config.get_lease_timeout(),
            readiness,
        ));
        ownership_tasks.spawn(resume_accounts(accounts.clone()));
        ownership_tasks.spawn({
            let accounts = accounts.clone();
            async move { accounts.routes.probe_gateways().await }
        });
        let draining = CancellationToken::new();
        http_task.spawn(listener.run(draining.clone()));
        Ok(Self { address, accounts, draining, http_task, ownership_tasks })
    }

    /// Returns the address of the HTTP API.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Every accepted payment is durable, so this only answers open requests, and releases the leases.
    pub async fn stop(mut self) {
        self.draining.cancel();
        self.ownership_tasks.shutdown().await;
        timeout(SHUTDOWN_TIMEOUT, self.http_task.join_next()).await.ok();
        // The release vouches for every answer of this instance, so none may follow it.
        self.http_task.shutdown().await;
        self.accounts.shutdown.cancel();
        timeout(SHUTDOWN_TIMEOUT, self.accounts.store.database.release_leases()).await.ok();
    }
}

impl Drop for WalletService {
    fn drop(&mut self) {
        self.accounts.shutdown.cancel();
    }
}
