//! A network on one machine, in which every validator, relay and gateway is its own process.
//!
//! The cluster's directory has `network.toml` and one subdirectory for each process, with its key,
//! configuration, log and data. Starting on the same directory again resumes the network.

mod admin;
mod layout;
mod links;
mod parent;
mod ports;
mod process;
mod usage;
mod wallet_service;

use std::{
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_all};
use quorumpay_client::DelegateCredential;
use quorumpay_monitor::audit::AUDITOR_KEY_NAME;
use quorumpay_protocol::{Amount, Network, OpeningFee, ValidatorIndex, genesis::GenesisSummary};
use quorumpay_storage::FileLock;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

pub use self::{
    admin::{fetch_page, sum_metric},
    links::Impairment,
    parent::{bind_to_parent, spawn_child},
    ports::Ports,
    process::Process,
    usage::Usage,
    wallet_service::{SEED_FILE_NAME, SERVICE_DIRECTORY_NAME, ServiceProcess},
};
use self::{layout::Layout, links::Links};
use crate::{
    deployment::{KeySource, create_directory},
    faults::assign_targets,
    process_id::ProcessId,
    workload::{Behavior, Fault, Role},
};

/// The name of the network file in a cluster's directory.
pub const NETWORK_FILE_NAME: &str = "network.toml";
/// The name of the directory of a validator's log, snapshots and archives, within its own.
const DATA_DIRECTORY_NAME: &str = "data";

/// Covers 40 validators that load 40 million accounts each on one machine.
const READY_TIMEOUT: Duration = Duration::from_secs(180);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECTED_VALIDATORS_METRIC: &str = "quorumpay_gateway_connected_validators";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What [`LocalCluster::start`] starts.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `quorumpay` executable.
    pub executable: PathBuf,
    pub directory: PathBuf,
    pub validator_count: usize,
    pub gateway_count: usize,
    /// The number of first gateways that are batchers. `None` leaves the gateways' default.
    pub batcher_count: Option<usize>,
    pub indexer_count: usize,
    pub keys: KeySource,
    pub genesis_path: PathBuf,
    pub genesis: GenesisSummary,
    pub opening_fee: OpeningFee,
    /// The first of consecutive ports: validators, gateways, their HTTP APIs, indexers, and then the
    /// administrative servers. With `None` the kernel chooses free ports.
    pub base_port: Option<u16>,
    /// The faults that will be injected. Only what they may partition, delay or make dishonest gets
    /// a proxy.
    pub faults: Vec<Fault>,
    /// Seeds the choice of the faults' targets.
    pub fault_seed: u64,
    /// Limits the log that each new validator preallocates.
    pub max_log_bytes: u64,
    /// Further keys for every validator's configuration file.
    pub validator_settings: toml::Table,
    /// Serves the HTTP APIs over TLS, with the certificate that the generator derives from this seed.
    pub http_tls_seed: Option<u64>,
}

impl ClusterOptions {
    /// Returns the options of a cluster with two gateways, random keys and free ports, and without
    /// indexers, faults or an opening fee.
    pub fn new(
        executable: impl Into<PathBuf>,
        directory: impl Into<PathBuf>,
        validator_count: usize,
        genesis_path: impl Into<PathBuf>,
        genesis: GenesisSummary,
    ) -> Self {
        Self {
            executable: executable.into(),
            directory: directory.into(),
            validator_count,
            gateway_count: 2,
            batcher_count: None,
            indexer_count: 0,
            keys: KeySource::Random,
            genesis_path: genesis_path.into(),
            genesis,
            opening_fee: OpeningFee { amount: Amount::ZERO, account: None },
            base_port: None,
            faults: Vec::new(),
            fault_seed: 0,
            max_log_bytes: 0,
            validator_settings: toml::Table::new(),
            http_tls_seed: None,
        }
    }

    fn count_processes(&self, role: Role) -> usize {
        match role {
            Role::Validator | Role::Relay => self.validator_count,
            Role::Gateway => self.gateway_count,
            Role::Indexer => self.indexer_count,
        }
    }
}

/// The running processes. They end when this value is dropped, or when this process ends.
pub struct LocalCluster {
    options: ClusterOptions,
    network: Arc<Network>,
    direct_network: Network,
    network_path: PathBuf,
    processes: Vec<Process>,
    links: Links,
    byzantine: watch::Sender<Vec<ValidatorIndex>>,
    ports: Ports,
    _lock: FileLock,
}

impl LocalCluster {
    /// Starts every process, and waits until all validators vote and the gateways are connected.
    pub async fn start(mut options: ClusterOptions) -> Result<Self> {
        quorumpay_service::raise_open_file_limit()?;
        create_directory(&options.directory)?;
        let lock = FileLock::acquire(&options.directory)?;
        let mut rng = ChaCha8Rng::seed_from_u64(options.fault_seed);
        options.faults =
            assign_targets(&options.faults, |role| options.count_processes(role), &mut rng);
        let (mut ports, mut links) = (Ports::new(options.base_port), Links::default());
        let mut layout = Layout::create(&options, &mut ports)?;
        let cluster = Self {
            direct_network: layout.build_direct_network()?,
            network: Arc::new(layout.write_files(&mut links)?),
            network_path: options.directory.join(NETWORK_FILE_NAME),
            processes: layout.into_processes()?,
            options,
            links,
            byzantine: watch::Sender::default(),
            ports,
            _lock: lock,
        };
        for index in 0..cluster.options.indexer_count {
            cluster.get_process(ProcessId::indexer(index)).initialize_store()?;
        }
        cluster.processes.iter().try_for_each(Process::start)?;
        cluster.wait_until_ready().await?;
        Ok(cluster)
    }

    /// Returns the network as a client sees it.
    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Returns the network with the processes' own endpoints, which no partition or delay affects.
    pub fn get_direct_network(&self) -> &Network {
        &self.direct_network
    }

    pub fn load_auditor_credential(&self) -> Result<DelegateCredential> {
        let key_path = self.options.directory.join(AUDITOR_KEY_NAME);
        Ok(DelegateCredential::load(&key_path, self.get_network().get_committee())?)
    }

    /// Returns the options, in which some faults have had their targets drawn.
    pub fn get_options(&self) -> &ClusterOptions {
        &self.options
    }

    pub fn get_network_path(&self) -> &Path {
        &self.network_path
    }

    /// Returns the validators, then the gateways, then the relays, then the indexers.
    pub fn get_processes(&self) -> &[Process] {
        &self.processes
    }

    /// # Panics
    ///
    /// Panics if the cluster has no such process.
    pub fn get_process(&self, id: ProcessId) -> &Process {
        let process = self.processes.iter().find(|process| process.get_id() == id);
        process.unwrap_or_else(|| panic!("the cluster has no {id}"))
    }

    /// Waits until every process that is running is ready, and every gateway is connected to every
    /// validator that is running.
    pub async fn wait_until_ready(&self) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        for process in &self.processes {
            while let Err(reason) = self.check_ready(process).await {
                self.check_processes()?;
                if Instant::now() >= deadline {
                    let (id, log) = (process.get_id(), process.describe_log());
                    bail!("{id} is not ready after {READY_TIMEOUT:?} ({reason}); {log}");
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        self.check_processes()
    }

    async fn check_ready(&self, process: &Process) -> Result<()> {
        let is_up =
            |index: &usize| self.get_process(ProcessId::validator(*index)).get_pid().is_some();
        match process.get_id() {
            _ if process.get_pid().is_none() => Ok(()),
            // A relay is ready only when its validator is.
            ProcessId { role: Role::Relay, index } if !is_up(&index) => Ok(()),
            ProcessId { role: Role::Gateway, .. } => {
                let expected = (0..self.options.validator_count).filter(is_up).count();
                let connected = process.fetch_metric(CONNECTED_VALIDATORS_METRIC).await?;
                ensure!(connected as usize == expected, "connected to {connected} of {expected}");
                Ok(())
            }
            _ => process.check_ready().await,
        }
    }

    /// Fails, with the end of its log, if a process has exited without being told to.
    pub fn check_processes(&self) -> Result<()> {
        self.processes.iter().try_for_each(Process::check_exit)
    }

    /// Completes when [`LocalCluster::check_processes`] fails.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        let failures = self.processes.iter().map(|process| Box::pin(process.wait_for_failure()));
        select_all(failures).await.0
    }

    /// Awaits `task`. Fails as soon as a process exits, or the resident set of one has exceeded
    /// `max_rss_bytes`, in which case that process is killed.
    pub async fn run_with_memory_cap<T>(
        &self,
        max_rss_bytes: u64,
        task: impl Future<Output = T>,
    ) -> Result<T> {
        let mut task = pin!(task);
        loop {
            let output = timeout(POLL_INTERVAL, &mut task).await;
            for process in &self.processes {
                process.check_exit()?;
                let (id, rss_bytes) = (process.get_id(), process.measure_peak_rss_bytes());
                if rss_bytes > max_rss_bytes {
                    process.kill().await?;
                    bail!("{id} had {rss_bytes} resident bytes, the cap is {max_rss_bytes}");
                }
            }
            if let Ok(output) = output {
                return Ok(output);
            }
        }
    }

    /// Returns what each process has used since the cluster started.
    pub async fn sample_usage(&self) -> Vec<(ProcessId, Usage)> {
        let sample = async |process: &Process| (process.get_id(), process.sample_usage().await);
        join_all(self.processes.iter().map(sample)).await
    }

    /// Partitions or delays a possible target of such a fault in the options. For a validator, that
    /// includes its relay's traffic with the other validators.
    pub fn set_impairment(&self, process: ProcessId, impairment: Impairment) {
        self.links.set_impairment(process, impairment);
    }

    /// Makes a possible target of a Byzantine fault in the options lie, or with `None` be honest.
    pub fn set_behavior(&self, index: usize, behavior: Option<Behavior>) -> Result<()> {
        self.get_process(ProcessId::validator(index)).set_behavior(behavior)?;
        let validator = ValidatorIndex(index.try_into()?);
        self.byzantine.send_modify(|validators| {
            validators.retain(|other| *other != validator);
            validators.extend(behavior.map(|_| validator));
        });
        Ok(())
    }

    /// Follows the validators that are lying at each moment.
    pub fn watch_byzantine(&self) -> watch::Receiver<Vec<ValidatorIndex>> {
        self.byzantine.subscribe()
    }

    /// Shuts every process down gracefully. Fails if one has exited before, or has to be killed.
    pub async fn stop(self) -> Result<()> {
        let exits = join_all(self.processes.iter().map(Process::terminate));
        let result = timeout(SHUTDOWN_TIMEOUT, exits).await.with_context(|| {
            let running = self.processes.iter().filter(|process| process.get_pid().is_some());
            let names: Vec<_> = running.map(|process| process.get_id().to_string()).collect();
            format!("{} ignored SIGTERM for {SHUTDOWN_TIMEOUT:?}", names.join(", "))
        });
        result?.into_iter().collect()
    }
}
