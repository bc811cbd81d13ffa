//! A network on one machine, in which every validator, relay and gateway is its own process.
//!
//! The cluster's directory has `network.toml` and one subdirectory for each process, with its key,
//! configuration, log and data. Starting on the same directory again resumes the network.

mod admin;
mod layout;
mod parent;
mod ports;
mod process;
mod usage;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures::future::{join_all, select_all};
use quorumpay_protocol::{Network, genesis::GenesisSummary};
use quorumpay_storage::FileLock;
use tokio::time::{Instant, sleep, timeout};

use self::{layout::Layout, ports::Ports};
pub use self::{
    parent::{bind_to_parent, spawn_child},
    process::Process,
    usage::Usage,
};
use crate::{
    deployment::{KeySource, create_directory},
    process_id::ProcessId,
    workload::Fault,
};

/// The name of the network file in a cluster's directory.
pub const NETWORK_FILE_NAME: &str = "network.toml";

/// Covers 40 validators that load 40 million accounts each on one machine.
const READY_TIMEOUT: Duration = Duration::from_secs(180);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What [`LocalCluster::start`] starts.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `quorumpay` executable.
    pub executable: PathBuf,
    pub directory: PathBuf,
    pub validator_count: usize,
    pub gateway_count: usize,
    pub keys: KeySource,
    pub genesis_path: PathBuf,
    pub genesis: GenesisSummary,
    /// The first of consecutive ports: validators, gateways, their HTTP APIs, and then the
    /// administrative servers. With `None` the kernel chooses free ports.
    pub base_port: Option<u16>,
    /// The faults that will be injected. Only what they may partition, delay or make dishonest gets
    /// a proxy.
    pub faults: Vec<Fault>,
}

impl ClusterOptions {
    /// Returns the options of a cluster with two gateways, random keys, free ports and no faults.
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
            keys: KeySource::Random,
            genesis_path: genesis_path.into(),
            genesis,
            base_port: None,
            faults: Vec::new(),
        }
    }
}

/// The running processes. They end when this value is dropped, or when this process ends.
pub struct LocalCluster {
    network: Arc<Network>,
    network_path: PathBuf,
    processes: Vec<Process>,
    _ports: Ports,
    _lock: FileLock,
}

impl LocalCluster {
    /// Starts every process, and waits until all validators vote and the gateways are connected.
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        quorumpay_service::raise_open_file_limit()?;
        create_directory(&options.directory)?;
        let lock = FileLock::acquire(&options.directory)?;
        let mut ports = Ports::new(options.base_port);
        let layout = Layout::create(&options, &mut ports)?;
        let cluster = Self {
            network: Arc::new(layout.write_files()?),
            network_path: options.directory.join(NETWORK_FILE_NAME),
            processes: layout.into_processes(),
            _ports: ports,
            _lock: lock,
        };
        cluster.processes.iter().try_for_each(Process::start)?;
        cluster.wait_until_ready().await?;
        Ok(cluster)
    }

    /// Returns the network as a client sees it.
    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    pub fn get_network_path(&self) -> &Path {
        &self.network_path
    }

    /// Returns the validators, then the gateways, then the relays.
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

    /// Returns the data directory of the validator at `index`.
    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        layout::get_data_directory(self.get_process(ProcessId::validator(index)).get_setup())
    }

    /// Waits until every process that is running is ready. A relay is ready when its validator is.
    pub async fn wait_until_ready(&self) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        let is_running = |id| self.get_process(id).get_pid().is_some();
        for process in &self.processes {
            let id = process.get_id();
            if id == ProcessId::relay(id.index) && !is_running(ProcessId::validator(id.index)) {
                continue;
            }
            while is_running(id)
                && let Err(reason) = process.check_ready().await
            {
                self.check_processes()?;
                if Instant::now() >= deadline {
                    let log = process.describe_log();
                    bail!("{id} is not ready after {READY_TIMEOUT:?} ({reason}); {log}");
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        self.check_processes()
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

    /// Returns what each process has used since the cluster started.
    pub async fn sample_usage(&self) -> Vec<(ProcessId, Usage)> {
        let sample = async |process: &Process| (process.get_id(), process.sample_usage().await);
        join_all(self.processes.iter().map(sample)).await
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
